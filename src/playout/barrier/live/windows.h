#pragma once

#include <optional>

#include "playout/barrier/live/release_rules.h"
#include "playout/output/cursor.h"

namespace framealign {

// The times for which an output owes one camera's frames, through adds, drops and changes of era.
class Windows {
 public:
  enum class Phase : uint8_t {
    idle,     // it owes nothing
    joining,  // it is subscribed, and no group has said `added` yet
    on_air,
    leaving,   // a group will say `dropped` once the current bundle is through
    settling,  // it is dropped, and some of its frames have yet to be named
  };

  Windows(TrackState& state, const ReleaseRules& rules) : state_(state), rules_(rules) {}

  Phase phase() const {
    if (state_.windows.empty()) return Phase::idle;
    if (!state_.windows.back().open()) return Phase::settling;
    if (!state_.announced) return Phase::joining;
    return state_.drop_wanted ? Phase::leaving : Phase::on_air;
  }
  bool owes_nothing() const { return phase() == Phase::idle; }
  bool subscribed() const { return !owes_nothing() && phase() != Phase::settling; }
  bool has_closed_window() const { return !owes_nothing() && !state_.windows.front().open(); }

  void subscribe(ClusterTime from);
  void unsubscribe();
  void announce(ClusterTime instant);
  void drop(ClusterTime instant, uint32_t era);
  void retire_first();  // all its frames are accounted for
  void clear();
  void note_subscribed_by(uint32_t era) { began_by_era_ = era; }  // after a restart from a cursor
  void enter_era(ClusterTime present);
  bool stretch_window_over(const EntryHeader& next, ClusterTime present);  // whether an end has moved

  std::optional<ClusterTime> unannounced_start() const;
  const Window* first_window_in(ClusterTime after, ClusterTime before) const;
  bool may_be_subscribed_in(uint32_t era) const;
  bool is_below_its_start(uint32_t era, ClusterTime instant) const;
  bool may_have_retired_any() const { return may_have_retired_any_; }
  bool is_stretched() const { return stretched_from_ && has_closed_window(); }
  uint32_t dropped_in_era() const { return dropped_in_era_; }
  ClusterTime entered_era_at() const { return entered_era_at_; }

 private:
  TrackState& state_;  // of which it changes `windows`, `announced` and `drop_wanted`
  const ReleaseRules& rules_;
  bool may_have_retired_any_ = state_.progress.run != 0;  // a cursor does not say
  ClusterTime entered_era_at_{};
  uint32_t began_by_era_ = UINT32_MAX;         // the first window's start is no time of a later one
  uint32_t dropped_in_era_ = 0;                // the last closed window's end is a time of this era
  std::optional<ClusterTime> stretched_from_;  // its end, before stretch_window_over() moved it
};

}  // namespace framealign
