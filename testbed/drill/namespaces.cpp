#include "testbed/drill/namespaces.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <future>

namespace framealign::drill {
namespace {

constexpr const char* kTunDevice = "/dev/net/tun";
constexpr uint32_t kNetmask = 0xffff0000;
constexpr int kQueuedPackets = 20'000;  // so that the switch's own lateness loses nothing

ifreq request_for(std::string_view device) {
  ifreq request{};
  device.copy(request.ifr_name, IFNAMSIZ - 1);
  return request;
}

bool set_address(int socket, std::string_view device, unsigned long command, uint32_t address) {
  ifreq request = request_for(device);
  const sockaddr_in value{.sin_family = AF_INET, .sin_addr = {htonl(address)}};
  std::memcpy(&request.ifr_addr, &value, sizeof value);
  return ioctl(socket, command, &request) == 0;
}

bool set_number(int socket, std::string_view device, unsigned long command, int number) {
  ifreq request = request_for(device);
  request.ifr_mtu = number;
  return ioctl(socket, command, &request) == 0;
}

bool set_flags(int descriptor, unsigned long command, std::string_view device, short flags) {
  ifreq request = request_for(device);
  request.ifr_flags = flags;
  return ioctl(descriptor, command, &request) == 0;
}

Result<Descriptor> add_cable(const std::string& device, uint32_t address) {
  Descriptor cable(open(kTunDevice, O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!cable) return failure("cannot open {}: {}", kTunDevice, errno_text());
  const Descriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const int handle = control.get();
  const bool made =
      set_flags(cable.get(), TUNSETIFF, device, IFF_TUN | IFF_NO_PI) && set_number(handle, device, SIOCSIFMTU, kMtu) &&
      set_address(handle, device, SIOCSIFADDR, address) && set_address(handle, device, SIOCSIFNETMASK, kNetmask) &&
      set_flags(handle, SIOCSIFFLAGS, "lo", IFF_UP) && set_flags(handle, SIOCSIFFLAGS, device, IFF_UP | IFF_NOARP);
  if (!made) return failure("cannot set up a tun device: {}", errno_text());
  set_number(handle, device, SIOCSIFTXQLEN, kQueuedPackets);  // some kernels let only root do this
  return cable;
}

Result<TestHost> move_thread_to_new_host(const std::vector<uint32_t>& addresses) {
  if (unshare(CLONE_NEWNET) != 0) return failure("cannot make a network namespace: {}", errno_text());
  auto network = Descriptor::open("/proc/thread-self/ns/net", O_RDONLY);
  if (!network) return tl::unexpected(network.error());
  TestHost host{std::move(*network)};
  for (const uint32_t address : addresses) {
    auto cable = add_cable(fmt::format("cable{}", host.cables.size()), address);
    if (!cable) return tl::unexpected(cable.error());
    host.cables.push_back(std::move(*cable));
  }
  return host;
}

Result<> write_own(const std::string& file, const std::string& text) {
  return Descriptor::open("/proc/self/" + file, O_WRONLY).and_then([&](const Descriptor& opened) {
    return opened.write(bytes_of(text));
  });
}

// As root there, so that the drill's processes keep the right to open its shared memory.
Result<> enter_user_namespace() {
  const uid_t user = geteuid();
  const gid_t group = getegid();
  if (unshare(CLONE_NEWUSER) != 0) return failure("cannot make a user namespace: {}", errno_text());
  return write_own("setgroups", "deny")
      .and_then([&] { return write_own("gid_map", fmt::format("0 {} 1", group)); })
      .and_then([&] { return write_own("uid_map", fmt::format("0 {} 1", user)); })
      .map_error([](const std::string& error) { return fmt::format("cannot set up a user namespace: {}", error); });
}

// There is no way back out of a namespace, so a child tries first. It says nothing if all went well.
Result<> try_in_child(bool own_user_namespace) {
  constexpr uint32_t kAnyAddress = 0x0a000001;
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return failure("cannot make a pipe: {}", errno_text());
  const Descriptor reading(ends[0]);
  Descriptor writing(ends[1]);
  const pid_t child = fork();
  if (child < 0) return failure("cannot start a process: {}", errno_text());
  if (child == 0) {
    const auto host = (own_user_namespace ? enter_user_namespace() : Result<>()).and_then([] {
      return move_thread_to_new_host({kAnyAddress});
    });
    _exit(host || writing.write(bytes_of(host.error())) ? 0 : 1);
  }
  writing = Descriptor();
  std::array<char, 512> complaint{};
  const size_t size = reading.read(std::as_writable_bytes(std::span(complaint))).value_or(0);
  int status = 0;
  while (waitpid(child, &status, 0) < 0 && errno == EINTR) continue;
  if (size > 0) return failure("it {}", std::string_view(complaint.data(), size));
  if (status != 0) return failure("the system ends a process that makes a namespace");
  return {};
}

}  // namespace

Result<TestHost> make_test_host(const std::vector<uint32_t>& addresses) {
  return std::async(std::launch::async, move_thread_to_new_host, addresses).get();
}

Result<> gain_right_to_make_networks() {
  if (try_in_child(false)) return {};
  return try_in_child(true).and_then(enter_user_namespace);
}

}  // namespace framealign::drill
