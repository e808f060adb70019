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
  std::map<Address, StationId> nodes;
  std::mt19937_64 random;

  Path path_to(StationId peer) const { return {stations[self], stations[peer]}; }
  // It grows whenever that path changes.
  uint64_t version_of_path_to(StationId peer) const {
    return stations[self].wiring.version() + stations[peer].wiring.version();
  }
  uint32_t power_losses(StationId station) const { return stations[station].wiring.load().power_losses; }

  // Nothing for a local socket, or for this station itself: that traffic crosses no network.
  std::optional<StationId> station_at(const Address& address) const {
    const auto found = nodes.find(address);
    return found == nodes.end() || found->second == self ? std::nullopt : std::optional(found->second);
  }

  void set(Timer& timer, Duration raw) const { timer.set(host.now() + (raw - raw_now())); }
};

}  // namespace framealign::drill
