#pragma once

#include <map>
#include <optional>
#include <random>
#include <span>

#include "base/core/host.h"
#include "platform/io/real_host.h"
#include "testbed/drill/network.h"

namespace framealign::drill {

// One process's place in the scenario's network.
struct Vantage {
  Host& host;  // the real one
  std::span<Station> stations;
  StationId self = 0;
  std::map<Address, StationId> nodes;  // and relays
  std::mt19937_64 random;

  StationId facing(StationId peer) const { return on_network(network_with(peer), self); }
  Path path_to(StationId peer) const { return {stations[facing(peer)], stations[peer]}; }
  // Reading a whole path for each message would cost a node a tenth of its loop, so the caller keeps a version.
  bool path_is_clear(StationId peer, std::optional<uint64_t>& clear_at_version) const {
    const uint64_t version = stations[facing(peer)].version() + stations[peer].version();
    if (version != clear_at_version && !path_to(peer).clear()) return false;
    clear_at_version = version;
    return true;
  }
  uint32_t power_losses(StationId station) const { return stations[station].wiring.load().power_losses; }

  // Nothing for a local socket, or for this station itself: that traffic crosses no network.
  std::optional<StationId> station_at(const Address& address) const {
    const auto found = nodes.find(address);
    return found == nodes.end() || found->second == facing(found->second) ? std::nullopt : std::optional(found->second);
  }

  void set(Timer& timer, Duration raw) const { timer.set(host.now() + (raw - raw_now())); }
};

}  // namespace framealign::drill
