#pragma once

#include <algorithm>

#include "base/wire/entry.h"
#include "playout/output/true_order.h"

namespace framealign {

// What is the same for all of an output's cameras.
struct ReleaseRules {
  ClusterTime sealed{};                       // nothing at or before this instant can be released any more
  Duration due_at_age = Duration::max();      // the output's delay
  Duration oldest_in_time = Duration::max();  // a frame that reached no store younger than this was late
  ClusterTime ages_unsure_through{};          // a store's word that such a frame came in time proves nothing
  uint32_t era = 0;                           // the only era that may be released, or 0 for any
  EraChange change;                           // and what it leaves to the era before
  uint32_t coming_era = 0;                    // and the one that the time is about to jump to
  uint32_t jumped_era = 0;  // its frames from before the jump are out of order, even until the skip is measured
  ClusterTime jumped_at{};
  TrueOrder order;
  uint32_t subscribing_era = 0;  // whose present the subscriptions start from, or 0 if they start at a given instant
  uint32_t present_era = 0;      // of a group's `due`
  bool decode_order = false;
  bool instant_picture = false;
  bool keep_doubtful = false;                              // unaligned frames that have a true bound, and are in time
  ClusterTime late_references_after = ClusterTime::max();  // frames that missed their groups still go to the decoders

  bool sent_late(const EntryHeader& frame) const { return std::chrono::microseconds(frame.age_us) > due_at_age; }
  bool vouch_for(const EntryHeader& frame) const { return frame.is_placed() && admit_era_of(frame); }
  bool admit_era_of(const EntryHeader& frame) const {
    const bool in_force =
        era == 0 || frame.era == era || frame.era == coming_era || change.leaves_to(frame.era, frame.instant);
    const bool backdated = (frame.era == jumped_era && frame.instant + kInstantGrain < jumped_at) ||
                           (frame.era == era && change.jumps && frame.instant + kInstantGrain < change.from);
    return in_force && !backdated && order.admits(frame);
  }
  // Whether such a frame may have been timed by an era that had ended. Otherwise we have merely gone past it.
  bool outlived_its_era(uint32_t its_era, ClusterTime instant) const {
    if (its_era >= era || (!change.jumps && change.leaves_to(its_era, instant))) return false;
    return !order.precedes_jumps(its_era, instant, jumped_era);
  }
};

inline bool is_guessed(const EntryHeader& entry) { return entry.kind == EntryKind::unsynced && !entry.is_placed(); }

// A guessed instant errs early.
inline ClusterTime latest_time_of(const EntryHeader& frame) {
  if (!is_guessed(frame)) return frame.instant;
  return std::max(frame.instant, frame.capture + std::chrono::microseconds(frame.bound_us));
}

}  // namespace framealign
