#include "testbed/drill/packet_switch.h"

#include <fcntl.h>
#include <netinet/ip.h>
#include <poll.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <map>

#include "platform/io/real_host.h"

namespace framealign::drill {
namespace {

constexpr uint32_t kFirstAddress = 0x0ac80001;  // 10.200.0.1
constexpr Duration kLongestSleep = 20ms;        // a thread notices its end, or a new cable, only when it wakes
constexpr int kReadsInARow = 32;

uint32_t address_of(StationId station) {
  return kFirstAddress + (uint32_t{network_with(station)} << 16) + on_network(0, station);
}

}  // namespace

class PacketSwitch::Port {
 public:
  Port(const PacketSwitch& whole, StationId self, uint64_t seed)
      : switch_(whole),
        network_(network_with(self)),
        stations_(whole.stations_.at(network_)),
        self_(on_network(0, self)),
        random_(seed + self),
        last_due_(stations_.size()) {}

  void run(const std::stop_token& stop) {
    prctl(PR_SET_NAME, "drill-switch");
    prctl(PR_SET_TIMERSLACK, 1);
    pollfd cable{switch_.hosts_[self_].cables[network_].get(), POLLIN, 0};
    for (std::array<std::byte, kMtu> buffer{}; !stop.stop_requested();) {
      const Duration wait =
          held_.empty() ? kLongestSleep : std::clamp(held_.begin()->first - raw_now(), 0ns, kLongestSleep);
      const timespec timeout{0, wait.count()};
      ppoll(&cable, 1, &timeout, nullptr);
      for (int reads = 0; reads < kReadsInARow; ++reads) {
        const ssize_t size = read(cable.fd, buffer.data(), buffer.size());
        if (size <= 0) break;
        route(ByteView(buffer).first(static_cast<size_t>(size)));
      }
      release_due();
    }
  }

 private:
  struct Held {
    StationId to;
    std::vector<std::byte> bytes;
  };

  // Jitter may reorder probes, which may skip a queue, but not the packets of a link. Only a detour does that.
  void route(ByteView packet) {
    iphdr header{};
    if (packet.size() < sizeof header) return;
    std::memcpy(&header, packet.data(), sizeof header);
    const StationId to = ntohl(header.daddr) - address_of(on_network(network_, 0));
    if (header.version != IPVERSION || to >= stations_.size()) return;
    const Path path(stations_[self_], stations_[to]);
    const Duration now = raw_now();
    if (!path.admits_packet(random_, now)) return;
    const bool probe = header.protocol == IPPROTO_UDP && header.tos != 0;
    Duration due = path.transmit(now, packet.size()) + path.draw_delay(random_, probe);
    if (!probe) due = last_due_[to] = std::max(due, last_due_[to]);
    due += path.draw_detour(random_);
    if (due == now && (held_.empty() || held_.begin()->first > now)) return deliver(to, packet);
    held_.emplace(due, Held{to, {packet.begin(), packet.end()}});
  }

  void release_due() {
    for (const Duration now = raw_now(); !held_.empty() && held_.begin()->first <= now; held_.erase(held_.begin())) {
      const Held& packet = held_.begin()->second;
      if (!stations_[packet.to].wiring.load().dark) deliver(packet.to, packet.bytes);
    }
  }

  void deliver(StationId to, ByteView packet) const { std::ignore = switch_.hosts_[to].cables[network_].write(packet); }

  const PacketSwitch& switch_;
  Network network_;
  std::span<Station> stations_;
  StationId self_;
  std::mt19937_64 random_;
  std::multimap<Duration, Held> held_;
  std::vector<Duration> last_due_;  // at each station
};

Result<std::unique_ptr<PacketSwitch>> PacketSwitch::create(std::span<Station> stations, uint64_t seed,
                                                           std::span<Station> second) {
  auto made = std::make_unique<PacketSwitch>(stations, second);
  for (StationId station = 0; station < stations.size(); ++station) {
    auto host = made->make_host(station);
    if (!host) return tl::unexpected(host.error());
    made->hosts_.push_back(std::move(*host));
  }
  for (StationId station = 0; station < stations.size(); ++station) {
    for (const Network network : std::span(kNetworks).first(made->hosts_[station].cables.size())) {
      made->threads_.emplace_back([&whole = *made, self = on_network(network, station),
                                   seed](const std::stop_token& stop) { Port(whole, self, seed).run(stop); });
    }
  }
  return made;
}

Result<TestHost> PacketSwitch::make_host(StationId station) const {
  std::vector<uint32_t> addresses;
  for (const Network network : kNetworks) {
    if (!stations_.at(network).empty()) addresses.push_back(address_of(on_network(network, station)));
  }
  return make_test_host(addresses);
}

// All are told before any is waited for.
PacketSwitch::~PacketSwitch() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

std::string PacketSwitch::host_of(StationId station) {
  const uint32_t address = address_of(station);
  return fmt::format("{}.{}.{}.{}", address >> 24, (address >> 16) & 0xff, (address >> 8) & 0xff, address & 0xff);
}

// The new cable takes the old one's number, which the threads go on using.
Result<> PacketSwitch::reboot(StationId station) {
  return make_host(station).and_then([&](TestHost fresh) -> Result<> {
    TestHost& host = hosts_.at(station);
    for (size_t cable = 0; cable < host.cables.size(); ++cable) {
      if (dup3(fresh.cables[cable].get(), host.cables[cable].get(), O_CLOEXEC) < 0)
        return failure("cannot replace a cable: {}", errno_text());
    }
    host.network = std::move(fresh.network);
    return {};
  });
}

}  // namespace framealign::drill
