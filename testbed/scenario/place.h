#pragma once

#include <array>
#include <cstdint>

#include "base/core/time.h"

namespace framealign {

// In a show with buildings, racks 0 and 1 are those, and rack 2 is the place of the arbiters.
inline constexpr uint32_t kBuildings = 2;
inline constexpr uint32_t kPlaces = kBuildings + 1;

// Machines, outputs and recordings take turns between the buildings.
constexpr uint32_t building_of_client(uint32_t index) { return index % kBuildings; }

// Where a computer stands, and what the lines from there add to a packet's way. By default it is as near to all.
struct Place {
  uint32_t index = kPlaces;
  std::array<Duration, kPlaces + 1> delays{};

  Duration delay_to(const Place& other) const { return delays.at(other.index); }
};

}  // namespace framealign
