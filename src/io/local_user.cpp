#include "io/local_user.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <cstring>
#include <optional>

#include "files/descriptor.h"

namespace framealign::io {
namespace {

struct End {
  sa_family_t family = 0;
  uint16_t port = 0;
  in6_addr address{};
};

End end_of(int socket, int (*get_name)(int, sockaddr*, socklen_t*)) {
  sockaddr_in6 name{};
  socklen_t size = sizeof name;
  get_name(socket, reinterpret_cast<sockaddr*>(&name), &size);
  End end{name.sin6_family, name.sin6_port, name.sin6_addr};
  if (end.family == AF_INET)
    std::memcpy(&end.address, reinterpret_cast<char*>(&name) + offsetof(sockaddr_in, sin_addr), sizeof(in_addr));
  return end;
}

// See sock_diag(7). It gives the socket that would take a packet from `far` to `near`.
std::optional<inet_diag_msg> look_up(const End& near, const End& far) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{{.nlmsg_len = sizeof request, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
            {.sdiag_family = static_cast<uint8_t>(near.family), .sdiag_protocol = IPPROTO_TCP}};
  inet_diag_sockid& id = request.body.id;
  id = {.idiag_sport = near.port, .idiag_dport = far.port, .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  std::memcpy(&id.idiag_src, &near.address, sizeof near.address);
  std::memcpy(&id.idiag_dst, &far.address, sizeof far.address);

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

}  // namespace

bool can_tell_local_users() {
  static const bool can = [] {
    const Descriptor trial(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const sockaddr_in loopback{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    return trial && bind(trial.get(), reinterpret_cast<const sockaddr*>(&loopback), sizeof loopback) == 0 &&
           listen(trial.get(), 0) == 0 && look_up(end_of(trial.get(), getsockname), {});
  }();
  return can;
}

bool is_from_own_user(int socket) {
  if (!can_tell_local_users()) return true;
  const auto peer = look_up(end_of(socket, getpeername), end_of(socket, getsockname));
  // A socket that was closed has no inode, and shows as root's.
  return peer && peer->idiag_inode != 0 && peer->idiag_state != TCP_LISTEN &&
         (peer->idiag_uid == geteuid() || peer->idiag_uid == 0);
}

}  // namespace framealign::io
