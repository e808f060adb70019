#pragma once

#include <cstdint>

namespace framealign {

// What gives way to what when a node's wire is full. The higher goes first. Second copies of new frames never wait.
enum class Precedence : uint16_t {
  none = 0,
  repair = 1,
  replay = 2,
  recorder = 3,
  expiring = 4,  // a recorder or replay whose next frames the ring is about to overwrite
  least_live = 5,
  most_live = least_live + 2 * UINT8_MAX + 1,  // two for each priority
};

// An output's padding finds out what its live frames could have, so it comes just after them.
constexpr Precedence precedence_of_padding(int8_t priority) {
  return static_cast<Precedence>(static_cast<int32_t>(Precedence::least_live) + 2 * (priority - INT8_MIN));
}
constexpr Precedence precedence_of_live(int8_t priority) {
  return static_cast<Precedence>(static_cast<int32_t>(precedence_of_padding(priority)) + 1);
}
static_assert(precedence_of_live(INT8_MAX) == Precedence::most_live);
constexpr bool is_live(Precedence precedence) { return precedence >= Precedence::least_live; }
// Of the output whose frames or padding have this one.
constexpr Precedence precedence_of_frames(Precedence precedence) {
  if (!is_live(precedence)) return precedence;
  const int32_t above_least = static_cast<int32_t>(precedence) - static_cast<int32_t>(Precedence::least_live);
  return precedence_of_live(static_cast<int8_t>(above_least / 2 + INT8_MIN));
}
static_assert(precedence_of_frames(precedence_of_padding(3)) == precedence_of_live(3));

}  // namespace framealign
