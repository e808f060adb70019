#pragma once

#include <span>
#include <vector>

#include "base/wire/entry.h"
#include "time/clock/day_map.h"
#include "time/clock/era_change.h"
#include "time/clock/probe_server.h"
#include "time/clock/skipped_time.h"

namespace framealign {

// Keeps an output's frames in true order across jumps of the time. A frame on the wrong side of one was timed by a
// machine that knew only one of the two eras. Where nobody measured a skip, it is taken to be as long as it can be.
//
// A call that changes it and has a result returns whether the frames in hand must be judged again.
class TrueOrder {
 public:
  bool learn(std::span<const Skip> published);
  bool learn_fresh_starts(const View& view);
  bool note_measured(const Skip& skip);  // by this output's own clock
  // These two are for a recorder. A live output has one era at a time, so unmeasured skips do not concern it.
  bool note_present(uint32_t era, ClusterTime now);
  void note_released(uint32_t era, ClusterTime instant);
  // These two are for a live output, which goes by its own rough idea of a skip until that is measured.
  bool end_eras_before(uint32_t era, ClusterTime instant);
  void begin_era_at(uint32_t era, ClusterTime instant) { entered_ = {era, instant}; }
  UsedTime last_released() const { return {released_era_, released_}; }

  bool admits(const EntryHeader& frame) const;
  bool reaches_back(const EntryHeader& frame) const;  // to before its era took over
  // These three concern an era that began below the former one's time, which its nodes had forgotten.
  bool overlaps_former_era(const EntryHeader& frame) const;
  bool is_overtaken(const EntryHeader& frame) const;  // it is of the former era, and the later has been released
  bool needs_measurement_from(uint32_t era) const;    // by a clock that is still in that one
  // Whether frames of an earlier era, which are truly later, may yet be admitted ahead of it.
  bool may_be_overtaken(const EntryHeader& frame, uint32_t earlier_era) const;
  // Whether this time of `era` was surely over before each later jump, of which the clock knows one into `jumped_era`.
  bool precedes_jumps(uint32_t era, ClusterTime time, uint32_t jumped_era) const;
  // An instant between two eras comes after all of the earlier one, so in true time it is where the later one begins.
  ClusterTime true_place_of(ClusterTime instant) const;
  SkippedTime skipped_between(ClusterTime from, ClusterTime until) const;

 private:
  bool is_live() const { return present_ == ClusterTime{}; }
  bool combine();
  bool is_of_another_history(const Skip& skip, ClusterTime time) const;
  bool is_of_a_forgotten_time(const EntryHeader& frame) const;
  bool is_overtaken_in(const Skip& skip, const EntryHeader& frame) const;
  bool is_unlisted(uint32_t era) const;
  bool is_before(const Skip& skip, const EntryHeader& frame) const;
  bool is_after(const Skip& skip, const EntryHeader& frame) const;

  std::vector<Skip> published_;
  std::vector<Skip> measured_;
  std::vector<Skip> skips_;      // both together
  uint32_t known_from_era_ = 0;  // the skips into earlier ones may have been forgotten
  ClusterTime present_{};
  uint32_t released_era_ = 0;
  ClusterTime released_{};
  UsedTime after_release_;  // the first reading since then, in the present era
  UsedTime coming_;         // with the last instant of the eras before it
  UsedTime entered_;        // with its first instant that follows what was released before
  std::vector<ClusterTime> fresh_starts_;
  std::vector<FirstEra> first_eras_;
};

}  // namespace framealign
