#include "playout/barrier/live/known_runs.h"

#include <algorithm>

#include "base/core/limits.h"
#include "playout/output/group.h"

namespace framealign {
namespace {

constexpr size_t kMaxRuns = 1024;  // remembered, or known to lie ahead
// A run can turn up after its successors, from a store that answers later or in a displaced agent's backlog.
constexpr uint32_t kSecondsToTurnUp = kDefaultHistory / 1s;

}  // namespace

void KnownRuns::note_run(RunId run, bool owed) {
  if (owed && run >= state_.progress.run && owed_ahead_.size() < kKeptRuns) owed_ahead_.insert(run);
  if (run > state_.progress.run) {
    const auto place = std::ranges::lower_bound(runs_ahead_, run);
    if (place != runs_ahead_.end() && *place == run) return;
    if (runs_ahead_.size() == kMaxRuns) return note_forgotten_runs();
    runs_ahead_.insert(place, run);
    return;
  }
  if (owed && run != 0 && run == unnamed_rest_.run) owed_rest_ = std::exchange(unnamed_rest_, {});
  // A displaced agent can come back with runs that began while it was cut off.
  const std::vector<RunId>& runs = state_.runs;
  if (run == state_.progress.run || runs.empty() || std::ranges::binary_search(runs, run)) return;
  // So can the backlog of a run before the first that we saw. Any other run that old is not ours.
  const bool ours = owed || tenure_of(run) == tenure_of(runs.front());
  if (run < state_.forgotten_before || (run < runs.front() && !ours)) return;
  remember_run(run);
  state_.strays.push_back(run);
}

void KnownRuns::keep_debts_before(RunId next) {
  while (!owed_ahead_.empty() && tenure_of(*owed_ahead_.begin()) < tenure_of(next)) {
    const RunId run = owed_ahead_.extract(owed_ahead_.begin()).value();
    if (run != 0 && run == unnamed_rest_.run) {
      owed_rest_ = std::exchange(unnamed_rest_, {});
    } else if (run > state_.progress.run && !std::ranges::binary_search(state_.runs, run)) {
      remember_run(run);
      state_.strays.push_back(run);
    }
  }
}

void KnownRuns::note_forgotten_runs() {
  if (std::ranges::count(state_.strays, Gap::kLaterRuns) == 0) state_.strays.push_back(Gap::kLaterRuns);
}

void KnownRuns::note_second_in_touch() {
  if (++seconds_in_touch_ % kSecondsToTurnUp != 0) return;
  const std::vector<RunId>& runs = state_.runs;
  forget_runs_before(std::exchange(next_forgetting_, runs.size() > kKeptRuns ? runs[runs.size() - kKeptRuns] : 0));
}

void KnownRuns::remember_run(RunId run) {
  std::vector<RunId>& runs = state_.runs;
  const auto place = std::ranges::lower_bound(runs, run);
  if (place == runs.end() || *place != run) runs.insert(place, run);
  if (runs.size() > kMaxRuns) forget_runs_before(runs[1]);
}

bool KnownRuns::was_released(RunId run) const { return std::ranges::count(released_runs_, run) > 0; }

void KnownRuns::forget_runs_before(RunId run) {
  std::erase_if(state_.runs, [&](RunId each) { return each < run; });
  state_.forgotten_before = std::max(state_.forgotten_before, run);
}

void KnownRuns::note_released(RunId run) {
  std::erase_if(released_runs_, [&](RunId each) { return each < state_.progress.run; });
  if (!was_released(run) && released_runs_.size() < kMaxRuns) released_runs_.push_back(run);
}

void KnownRuns::note_unreleased_tenure() { runs_may_turn_up_until_ = seconds_in_touch_ + kSecondsToTurnUp; }

bool KnownRuns::any_between(RunId after, RunId end) const {
  return std::ranges::any_of(runs_ahead_, [&](RunId run) { return after < run && run < end; });
}

// A tenure numbers its runs without holes, so each run that we have heard of vouches for those before it.
std::vector<RunId> KnownRuns::pass_between(RunId after, RunId end) {
  std::vector<RunId> passed;
  const auto pass = [&](RunId known, RunId known_end) {
    // Runs before the first that we saw were over before the subscription began.
    const bool first_seen = after == 0;
    for (RunId run = first_seen ? known : std::max(after + 1, first_run_of(tenure_of(known))); run < known_end; ++run) {
      passed.push_back(run);
      remember_run(run);
      after = run;
    }
  };
  for (const RunId run : runs_ahead_) {
    if (run < end) pass(run, run + 1);
  }
  pass(end, end);
  return passed;
}

}  // namespace framealign
