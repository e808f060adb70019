#pragma once

#include <set>
#include <vector>

#include "playout/output/cursor.h"

namespace framealign {

// The runs of one camera that an output has heard of, so that each that it gets nothing of is named once.
class KnownRuns {
 public:
  explicit KnownRuns(TrackState& state) : state_(state) {}

  // Some store holds entries of it. It is `owed` if they are known to reach into the subscription.
  void note_run(RunId run, bool owed = false);
  void note_forgotten_runs();  // there may have been some that no store can tell of
  // Call for each second in which enough stores are heard. Runs that were passed long before are then forgotten.
  void note_second_in_touch();
  void remember_run(RunId run);
  bool was_released(RunId run) const;
  void note_released(RunId run);  // the last of its tenure, so none of that can turn up later
  // By seq. Its source was displaced before the subscription began, but may yet send a backlog that reaches into it.
  void note_unnamed_rest(Position from) { unnamed_rest_ = from; }
  // The output passes to `next` before its subscription begins. Runs that stores have said reach into it are still
  // named.
  void keep_debts_before(RunId next);
  void forget_debts() { owed_ahead_.clear(); }
  std::optional<Position> take_owed_rest() { return std::exchange(owed_rest_, std::nullopt); }
  void note_unreleased_tenure();  // that the output has passed
  // Whether runs of such a tenure may still turn up. The caller answers for those.
  bool take_doubt() { return std::exchange(runs_may_turn_up_until_, 0) > seconds_in_touch_; }

  bool any_between(RunId after, RunId end) const;
  std::vector<RunId> pass_between(RunId after, RunId end);  // the caller names them
  std::optional<RunId> last_ahead() const {
    return runs_ahead_.empty() ? std::nullopt : std::optional(runs_ahead_.back());
  }
  void forget_ahead_through(RunId last) {
    std::erase_if(runs_ahead_, [&](RunId run) { return run <= last; });
  }

 private:
  void forget_runs_before(RunId run);

  TrackState& state_;                 // of which it changes `runs`, `strays` and `forgotten_before`
  std::vector<RunId> runs_ahead_;     // that some store holds entries of, in order
  std::vector<RunId> released_runs_;  // each is the last of its tenure; from the one that has been reached
  std::set<RunId> owed_ahead_;
  Position unnamed_rest_;
  std::optional<Position> owed_rest_;
  uint32_t seconds_in_touch_ = 0;
  RunId next_forgetting_ = 0;
  uint32_t runs_may_turn_up_until_ = 0;  // by `seconds_in_touch_`
};

}  // namespace framealign
