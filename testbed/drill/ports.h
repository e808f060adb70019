#pragma once

#include <cstdint>
#include <vector>

#include "base/core/address.h"
#include "base/core/result.h"

namespace framealign::drill {

// Loopback ports that are free for TCP and UDP, and stay so while their node is down: they lie below the range that the
// kernel hands out, and other drills can see that they are taken.
class PortReservations {
 public:
  PortReservations() = default;
  PortReservations(const PortReservations&) = delete;
  PortReservations& operator=(const PortReservations&) = delete;
  ~PortReservations();

  Result<Address> reserve();

 private:
  std::vector<int> claims_;
};

}  // namespace framealign::drill
