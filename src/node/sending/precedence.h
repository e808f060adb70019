#pragma once

#include <cstdint>

namespace framealign {

// What gives way to what when a node's wire is full. The higher goes first. Second copies of new frames never wait.
enum class Precedence : int32_t {
  none = 0,
  repair,
  replay,
  recorder,
  expiring,  // a recorder or replay whose next frames the ring is about to overwrite
  least_live,
};

// An output's padding finds out what its live frames could have, so it comes just after them.
constexpr Precedence precedence_of_padding(int8_t priority) {
  return static_cast<Precedence>(static_cast<int32_t>(Precedence::least_live) + 2 * (priority - INT8_MIN));
}
constexpr Precedence precedence_of_live(int8_t priority) {
  return static_cast<Precedence>(static_cast<int32_t>(precedence_of_padding(priority)) + 1);
}
constexpr bool is_live(Precedence precedence) { return precedence >= Precedence::least_live; }

}  // namespace framealign
