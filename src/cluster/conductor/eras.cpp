#include "cluster/conductor/eras.h"

namespace framealign::conductor {
namespace {

constexpr uint32_t kPromotedEvery = 16;
constexpr uint32_t kMembersApart = 128;

}  // namespace

bool is_promoted_era(uint32_t era) { return era % kPromotedEvery == 0; }

uint32_t next_elected_era(uint32_t highest_known) {
  return highest_known + (is_promoted_era(highest_known + 1) ? 2 : 1);
}

uint32_t next_promoted_era(uint32_t highest_known, size_t member) {
  uint32_t turn = highest_known / kPromotedEvery + 1;
  while (turn % kMembersApart != (member + 1) % kMembersApart) ++turn;
  return turn * kPromotedEvery;
}

bool may_be_led_by_order(uint32_t era, const View& view) {
  return is_promoted_era(era) && (view.era != era || view.handovers.items.empty());
}

}  // namespace framealign::conductor
