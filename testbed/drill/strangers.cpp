#include "testbed/drill/strangers.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/core/time.h"
#include "testbed/scenario/random.h"

namespace framealign::drill {
namespace {

constexpr Duration kRoundInterval = 250ms;
// A record header that promises 512 bytes of ClientHello.
constexpr auto kStalledHandshake = std::to_array<uint8_t>({0x16, 0x03, 0x01, 0x02, 0x00, 0x01});

enum class Manner : uint8_t { silent, stalling, noisy, count };

struct Stranger {
  uint16_t port = 0;
  Manner manner = Manner::silent;
  int socket = -1;
};

// Never waits: a node that is down or frozen leaves the attempt pending or failed, and the next round sees which.
void connect_anew(Stranger& stranger, Random& random) {
  stranger.socket = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  const sockaddr_in node{.sin_family = AF_INET, .sin_port = htons(stranger.port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  if (connect(stranger.socket, reinterpret_cast<const sockaddr*>(&node), sizeof node) != 0 && errno != EINPROGRESS) {
    return;
  }
  if (stranger.manner == Manner::stalling) {
    send(stranger.socket, kStalledHandshake.data(), kStalledHandshake.size(), MSG_NOSIGNAL);
  } else if (stranger.manner == Manner::noisy) {
    std::array<uint64_t, 128> noise{};
    std::ranges::generate(noise, [&] { return random.next(); });
    send(stranger.socket, noise.data(), sizeof noise, MSG_NOSIGNAL);
  }
}

bool still_open(const Stranger& stranger) {
  std::array<char, 1024> answer{};
  ssize_t size = 0;
  while ((size = recv(stranger.socket, answer.data(), answer.size(), 0)) > 0) continue;
  return size < 0 && errno == EAGAIN;
}

}  // namespace

Strangers::Strangers(std::span<const Address> nodes, size_t count) {
  std::vector<uint16_t> ports;
  for (const Address& node : nodes) ports.push_back(node.port);
  thread_ = std::jthread([this, ports, count](const std::stop_token& stop) { hold(stop, ports, count); });
}

void Strangers::hold(const std::stop_token& stop, const std::vector<uint16_t>& ports, size_t count) {
  std::vector<Stranger> strangers;
  for (size_t i = 0; i < count; ++i) {
    const size_t manner = i / ports.size() % static_cast<size_t>(Manner::count);
    strangers.push_back({ports[i % ports.size()], static_cast<Manner>(manner)});
  }
  Random random(count);
  while (!stop.stop_requested()) {
    for (Stranger& stranger : strangers) {
      if (stranger.socket >= 0 && still_open(stranger)) continue;
      if (stranger.socket >= 0) close(stranger.socket);
      connect_anew(stranger, random);
      ++connections_made_;
    }
    std::this_thread::sleep_for(kRoundInterval);
  }
  for (const Stranger& stranger : strangers) close(stranger.socket);
}

}  // namespace framealign::drill
