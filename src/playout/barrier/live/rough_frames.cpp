#include "playout/barrier/live/rough_frames.h"

#include "time/beat/instants.h"
#include "time/clock/era_change.h"

namespace framealign {

bool has_a_true_bound(const EntryHeader& frame) {
  constexpr Duration kLeastBoundOfAGuess = 1s;
  return std::chrono::microseconds(frame.bound_us) < kLeastBoundOfAGuess;
}

void place_if_rough(EntryHeader& frame, const View& view) {
  if (frame.kind != EntryKind::unsynced || frame.is_placed() || !has_a_true_bound(frame)) return;
  // Stores and credit go by the agent's instant, which errs early. An earlier one could be due before it was sent.
  const auto chosen = choose_instant(view, frame.rate, frame.capture, frame.capture, frame.instant + kInstantGrain);
  if (!chosen) return;
  frame.is_rough = true;
  frame.instant = instant_in_era(chosen->instant, frame.era);
  frame.tick = instant_in_era(std::max(chosen->tick, ClusterTime{}), frame.era);
}

}  // namespace framealign
