#include "platform/io/local_user.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <cstring>
#include <optional>

#include "base/files/descriptor.h"

namespace framealign::io {
namespace {

using End = asio::ip::udp::endpoint;  // an address and a port, for TCP too

End end_of(int socket, int (*get_name)(int, sockaddr*, socklen_t*)) {
  End end;
  auto size = static_cast<socklen_t>(end.capacity());
  get_name(socket, end.data(), &size);
  return end;
}

void copy_address(const End& end, void* into) {
  if (end.address().is_v4()) {
    std::memcpy(into, end.address().to_v4().to_bytes().data(), sizeof(in_addr));
  } else {
    std::memcpy(into, end.address().to_v6().to_bytes().data(), sizeof(in6_addr));
  }
}

// See sock_diag(7). It gives the socket that would take a packet from `far` to `near`.
std::optional<inet_diag_msg> look_up(uint8_t protocol, End near, End far) {
  if (protocol == IPPROTO_UDP) std::swap(near, far);  // the kernel reads the request that way round
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{{.nlmsg_len = sizeof request, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
            {.sdiag_family = static_cast<uint8_t>(near.protocol().family()), .sdiag_protocol = protocol}};
  inet_diag_sockid& id = request.body.id;
  id = {.idiag_sport = htons(near.port()),
        .idiag_dport = htons(far.port()),
        .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  copy_address(near, &id.idiag_src);
  copy_address(far, &id.idiag_dst);

  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } answer{};
  const Descriptor kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_SOCK_DIAG));
  const bool found = kernel && send(kernel.get(), &request, sizeof request, 0) == sizeof request &&
                     recv(kernel.get(), &answer, sizeof answer, 0) == sizeof answer &&
                     answer.header.nlmsg_type == SOCK_DIAG_BY_FAMILY;
  return found ? std::optional(answer.body) : std::nullopt;
}

bool finds_own_socket(int type, uint8_t protocol) {
  const Descriptor trial(socket(AF_INET, type | SOCK_CLOEXEC, 0));
  const End loopback(asio::ip::address_v4::loopback(), 0);
  return trial && bind(trial.get(), loopback.data(), static_cast<socklen_t>(loopback.size())) == 0 &&
         (type == SOCK_DGRAM || listen(trial.get(), 0) == 0) && look_up(protocol, end_of(trial.get(), getsockname), {});
}

// A socket that was closed has no inode, and shows as root's.
bool is_own(const std::optional<inet_diag_msg>& peer) {
  return peer && peer->idiag_inode != 0 && peer->idiag_state != TCP_LISTEN &&
         (peer->idiag_uid == geteuid() || peer->idiag_uid == 0);
}

}  // namespace

bool can_tell_local_users() {
  return finds_own_socket(SOCK_STREAM, IPPROTO_TCP) && finds_own_socket(SOCK_DGRAM, IPPROTO_UDP);
}

bool is_from_own_user(int tcp_socket) {
  return is_own(look_up(IPPROTO_TCP, end_of(tcp_socket, getpeername), end_of(tcp_socket, getsockname)));
}

bool is_from_own_user(const End& sender, const End& receiver) { return is_own(look_up(IPPROTO_UDP, sender, receiver)); }

}  // namespace framealign::io
