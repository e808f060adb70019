#include "testbed/drill/ports.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <random>

namespace framealign::drill {
namespace {

constexpr uint16_t kFirstPort = 12000;
constexpr uint16_t kLastPort = 28000;
constexpr int kAttempts = 200;

// Gives the bound socket, or -1.
template <class SocketAddress>
int bind_new(int family, int type, const SocketAddress& address) {
  const int descriptor = socket(family, type | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return -1;
  if (bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) return descriptor;
  close(descriptor);
  return -1;
}

bool is_free(uint16_t port, int type) {
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const int descriptor = bind_new(AF_INET, type, address);
  return descriptor >= 0 && close(descriptor) == 0;
}

// An abstract socket's name has one owner at a time, and vanishes with it.
int claim(uint16_t port) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "framealign-test-port-{}", port);
  return bind_new(AF_UNIX, SOCK_STREAM, address);
}

}  // namespace

PortReservations::~PortReservations() {
  for (const int descriptor : claims_) close(descriptor);
}

Result<Address> PortReservations::reserve() {
  std::random_device entropy;
  std::uniform_int_distribution<uint16_t> any_port(kFirstPort, kLastPort);
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    const uint16_t port = any_port(entropy);
    const int descriptor = claim(port);
    if (descriptor < 0) continue;
    if (is_free(port, SOCK_STREAM) && is_free(port, SOCK_DGRAM)) {
      claims_.push_back(descriptor);
      return Address{"127.0.0.1", port};
    }
    close(descriptor);
  }
  return failure("found no free loopback port from {} to {}", kFirstPort, kLastPort);
}

}  // namespace framealign::drill
