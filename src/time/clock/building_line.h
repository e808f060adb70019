#pragma once

#include <algorithm>

#include "base/core/time.h"

namespace framealign {

// What is declared of the lines between racks that stand in different buildings.
struct BuildingLine {
  Duration round_trip{};  // when idle, or less
  Duration asymmetry{};   // the most that its two directions differ

  Duration least_each_way() const { return std::max((round_trip - asymmetry) / 2, Duration::zero()); }
};

}  // namespace framealign
