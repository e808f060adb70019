#include "cluster/conductor/eras.h"

#include "time/clock/era_change.h"

namespace framealign::conductor {
namespace {

constexpr uint32_t kMembersApart = 128;
constexpr uint32_t kSecondsApart = 255;
constexpr uint32_t kFirstEras = kFirstFreshEra / kFirstEraStride - 1;
static_assert(kFirstFreshEra % kEraStride != 0);

}  // namespace

bool is_promoted_era(uint32_t era) { return era % kEraStride == 0; }

uint32_t next_elected_era(uint32_t highest_known) {
  uint32_t era = highest_known + 1;
  while (is_begun_afresh(era) || is_first_era(era) || is_promoted_era(era)) ++era;
  return era;
}

Lot Lot::of_seat(size_t seat, size_t seats, const std::optional<Address>& later_holder) {
  invariant(seat < seats);
  const auto lots = static_cast<uint32_t>(2 * seats);
  if (!later_holder) return {static_cast<uint32_t>(seat), lots};
  return {static_cast<uint32_t>(seats + seat), lots,
          static_cast<uint32_t>(hash_of(wire::encode(*later_holder)) % kSecondsApart)};
}

uint32_t next_begun_era(uint32_t highest_known, WallTime now, Lot lot) {
  const auto second = static_cast<uint32_t>(now.time_since_epoch() / 1s);
  if (highest_known == 0) return 1 + (1 + second % kFirstEras) * kFirstEraStride;
  uint32_t era = std::max(highest_known + 1, kFirstFreshEra);
  while (!is_begun_afresh(era) || era / kEraStride % lot.of != lot.own) ++era;
  era += (second + lot.shift) % kSecondsApart * lot.of * kEraStride;
  const bool looks_the_same = instant_in_era({}, era) == instant_in_era({}, highest_known);
  return looks_the_same ? era + lot.of * kEraStride : era;
}

uint32_t next_promoted_era(uint32_t highest_known, size_t member) {
  uint32_t turn = highest_known / kEraStride + 1;
  while (turn % kMembersApart != (member + 1) % kMembersApart) ++turn;
  return turn * kEraStride;
}

bool may_be_led_by_order(uint32_t era, const View& view) {
  return is_promoted_era(era) && (view.era != era || view.handovers.empty());
}

}  // namespace framealign::conductor
