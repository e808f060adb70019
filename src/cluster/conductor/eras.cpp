#include "cluster/conductor/eras.h"

#include "time/clock/era_change.h"

namespace framealign::conductor {
namespace {

constexpr uint32_t kMembersApart = 128;
constexpr uint32_t kSecondsApart = 255;
constexpr uint32_t kFirstEras = kFirstFreshEra / kFirstEraStride - 1;
constexpr uint32_t kLots = 32;
static_assert(kInstantGrain.count() % (int64_t{kLots} * kEraStride) == 0);

constexpr bool is_contested_era(uint32_t era) { return era % kEraStride == kEraStride - 1; }
constexpr bool is_in_lot(uint32_t era, Lot lot) { return era / kEraStride % kLots == lot.own; }
static_assert(kFirstFreshEra % kEraStride != 0 && !is_contested_era(kFirstFreshEra));

uint32_t second_of(WallTime now) { return static_cast<uint32_t>(now.time_since_epoch() / 1s); }

uint32_t draw(bool (*is_of_its_kind)(uint32_t), uint32_t highest_known, WallTime now, Lot lot) {
  uint32_t era = highest_known + 1;
  while (!is_of_its_kind(era) || !is_in_lot(era, lot)) ++era;
  era += (second_of(now) + lot.shift) % kSecondsApart * kLots * kEraStride;
  const bool looks_the_same = instant_in_era({}, era) == instant_in_era({}, highest_known);
  return looks_the_same ? era + kLots * kEraStride : era;
}

}  // namespace

bool is_promoted_era(uint32_t era) { return era % kEraStride == 0; }

uint32_t next_elected_era(uint32_t highest_known) {
  uint32_t era = highest_known + 1;
  while (is_begun_afresh(era) || is_first_era(era) || is_promoted_era(era) || is_contested_era(era)) ++era;
  return era;
}

Lot Lot::of(size_t seat, size_t seats, Holding holding) {
  invariant(seat < seats);
  const size_t turns = kLots / seats;
  return {static_cast<uint32_t>(holding.turn % turns * seats + seat),
          holding.turn == 0 ? 0 : static_cast<uint32_t>(holding.holder % kSecondsApart)};
}

uint32_t next_contested_era(uint32_t highest_known, WallTime now, Lot lot) {
  return draw(is_contested_era, highest_known, now, lot);
}

uint32_t next_begun_era(uint32_t highest_known, WallTime now, Lot lot) {
  if (highest_known == 0) return 1 + (1 + second_of(now) % kFirstEras) * kFirstEraStride;
  return draw(is_begun_afresh, highest_known, now, lot);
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
