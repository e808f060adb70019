#include "playout/barrier/live/windows.h"

#include <algorithm>
#include <utility>

#include "playout/output/timing.h"

namespace framealign {
namespace {

constexpr size_t kMaxWindows = 256;

}  // namespace

void Windows::subscribe(ClusterTime from) {
  state_.drop_wanted = false;
  if (subscribed()) return;
  if (owes_nothing()) began_by_era_ = UINT32_MAX;
  if (!owes_nothing() && state_.windows.back().to > from) {
    state_.windows.back().to = from;
    dropped_in_era_ = 0;
  }
  stretched_from_.reset();
  if (state_.windows.size() == kMaxWindows) {
    state_.windows[1].from = state_.windows[0].from;  // so it names a few frames that it need not
    state_.windows.erase(state_.windows.begin());
  }
  state_.windows.push_back({from});
  state_.announced = false;
}

void Windows::unsubscribe() {
  if (!subscribed()) return;
  state_.drop_wanted = state_.announced;
  if (!std::exchange(state_.announced, true)) state_.windows.pop_back();
}

void Windows::announce(ClusterTime instant) {
  state_.windows.back().from = instant;
  if (state_.windows.size() == 1) began_by_era_ = std::max(rules_.present_era, rules_.coming_era);
  state_.announced = true;
}

void Windows::drop(ClusterTime instant, uint32_t era) {
  invariant(phase() == Phase::leaving);
  state_.windows.back().to = rules_.order.true_place_of(instant);
  state_.drop_wanted = false;
  dropped_in_era_ = era;
  stretched_from_.reset();
}

void Windows::retire_first() {
  invariant(has_closed_window());
  may_have_retired_any_ = true;
  state_.windows.erase(state_.windows.begin());
}

void Windows::clear() {
  state_.windows.clear();
  state_.drop_wanted = false;
}

std::optional<ClusterTime> Windows::unannounced_start() const {
  return state_.announced ? std::nullopt : std::optional(state_.windows.back().from);
}

// A machine may have entered the era before we did, so frames from before the last drop can have any instant up to now.
void Windows::enter_era(ClusterTime present) {
  std::vector<Window>& windows = state_.windows;
  if (!owes_nothing() && !subscribed()) {
    windows.back().to = std::max(stretched_from_.value_or(windows.back().to), present);
  } else if (!state_.announced && windows.size() > 1) {
    Window& dropped = windows[windows.size() - 2];
    dropped.to = std::max(dropped.to, present);
    windows.back().from = std::max(windows.back().from, dropped.to);
  }
  entered_era_at_ = present;
  stretched_from_.reset();
}

// A frame that a later era has stamped, but not vouched for, may have been captured before its camera was dropped. That
// era's present is surely after the drop, and so is the first frame that is vouched for.
bool Windows::stretch_window_over(const EntryHeader& next, ClusterTime present) {
  std::vector<Window>& windows = state_.windows;
  const auto later = std::ranges::upper_bound(windows, next.instant, {}, &Window::from);
  if (later == windows.begin() || std::prev(later)->open() || next.kind == EntryKind::end) return false;
  ClusterTime& to = std::prev(later)->to;
  const ClusterTime before = to;
  if (rules_.vouch_for(next)) {
    if (later == windows.end() && stretched_from_ && next.instant >= *stretched_from_) {
      to = std::min(to, next.instant);
      stretched_from_.reset();
    }
  } else if (later != windows.end()) {
    to = std::max(to, later->from);
  } else if (next.era > dropped_in_era_) {
    stretched_from_ = stretched_from_.value_or(to);
    const bool era_is_known = next.era <= rules_.present_era;
    to = std::max(to, era_is_known ? present : next.instant + kEncoderAllowance);
    if (era_is_known) dropped_in_era_ = rules_.present_era;
  }
  return to != before;
}

const Window* Windows::first_window_in(ClusterTime after, ClusterTime before) const {
  const auto found = std::ranges::find_if(
      state_.windows, [&](const Window& window) { return after < window.to - 1ns && window.from < before; });
  return found == state_.windows.end() ? nullptr : &*found;
}

// A machine that has not heard of a new era stamps its frames before every subscription that began in it.
bool Windows::may_be_subscribed_in(uint32_t era) const { return era < rules_.subscribing_era && !owes_nothing(); }

// An era that nobody told of our times may have begun below them, so its frames only seem to precede the subscription.
bool Windows::is_below_its_start(uint32_t era, ClusterTime instant) const {
  return era > began_by_era_ && !owes_nothing() && instant < state_.windows.front().from;
}

}  // namespace framealign
