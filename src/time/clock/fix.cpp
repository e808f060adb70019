#include "time/clock/fix.h"

#include <ranges>

namespace framealign::timing {
namespace {

// Coasting may not vouch for a time that a changing rate could have put this far out. It stops short of 4 ms,
// since a witness may itself have started from a short coast.
constexpr double kWorstCoastingError = 3.4 * kMs;
constexpr double kLeastBound = 150 * kUs;
constexpr double kHistorySeconds = to_seconds(kLongestHindsight);
constexpr double kHindsightSeconds = 60;
constexpr double kCoastsBack = 2;
constexpr double kKeepEvery = 1;
constexpr double kLeastNews = 50 * kUs;

double with_rate_change(const Cone& cone, double distance) {
  return cone.error + std::min(cone.growth + kMaxRateChange * distance / 2, 2 * kMaxRate) * distance;
}

// The first answers may have been slow, and the moments before them are then better timed by those that followed.
Fix::Value best_of_the_first(const std::ranges::subrange<std::deque<Fix>::const_iterator>& fixes, double until,
                             double moment, Fix::Value best) {
  for (const Fix& fix : fixes) {
    if (fix.time >= until) break;
    if (const Fix::Value value = fix.at(moment); value.tight() && value.bound < best.bound) best = value;
  }
  return best;
}

}  // namespace

double Fix::witnessed_bound_at(double moment) const { return with_rate_change(witnessed, std::abs(moment - time)); }

double Fix::steady_rate_bound() const {
  return std::isfinite(coasting.error) ? std::min(witnessed.growth, coasting.growth) : witnessed.growth;
}

Fix::Value Fix::at(double moment) const {
  const double distance = std::abs(moment - time);
  const double estimate = offset + rate * (moment - time);
  const double bound = witnessed_bound_at(moment);
  const double coasted = coasting.error + coasting.growth * distance;
  const bool may_coast =
      coasted < kWidestBound && (bound < kWorstCoastingError || (moment < silent_until && moment > time - kCoastsBack));
  const double hard_bound = with_rate_change(measured, distance);
  const Span limits{{hard_bound - 2 * std::max(off_centre, 0.0), hard_bound + 2 * std::min(off_centre, 0.0)}};
  std::optional<Span> steady;
  if (const Span course = Span{}.shifted(-off_course).widened(coasted - std::abs(off_course)); course.meets(limits))
    steady = course.overlap(limits);
  if (!withdrawn && (bound < kWidestBound || may_coast)) {
    // A possible slew widens what a clock says of itself, but never costs it its lock.
    const Span slewed = if_slewed.widened(bound - witnessed.error);
    return {.offset = estimate,
            .bound = std::clamp(std::max(bound, slewed.reach_from(0)), kLeastBound, kWidestBound),
            .steady_bound = std::min(bound, coasted),
            .certified = true,
            .limits = limits.hull(slewed),
            .steady_limits = steady.value_or(limits)};
  }
  if (const double half = limits.half_width(); !withdrawn && may_be_loose && half < kWidestLooseBound) {
    return {.offset = estimate + limits.middle(),
            .bound = half,
            .steady_bound = half,
            .certified = true,
            .loose = true,
            .limits = {{half, half}},
            .steady_limits = steady.value_or(limits).shifted(-limits.middle())};
  }
  return {.offset = estimate, .bound = hard_bound, .steady_bound = hard_bound, .limits = limits};
}

// A moment is timed by the next fix that was kept. While the rate is little known, one from a second later would widen
// its bound by up to a millisecond, and so would one that is itself stale.
void FixHistory::update(const Fix& fix) {
  current_ = fix;
  if (!past_.empty()) {
    const Fix& last = past_.back();
    const bool is_news =
        fix.witnessed.error < std::min(last.witnessed_bound_at(fix.time) - kLeastNews, kWidestLooseBound);
    if (fix.time - last.time < kKeepEvery && !is_news) return;
  }
  past_.push_back(fix);
  while (past_.front().time < fix.time - kHistorySeconds) past_.pop_front();
}

void FixHistory::withdraw_since(double time, double now) {
  // Repeated steps share one marker, so that the history stays bounded.
  if (!past_.empty() && past_.back().withdrawn) past_.pop_back();
  Fix marker = current_;
  marker.offset += marker.rate * (now - marker.time);
  marker.time = now;
  past_.push_back(marker);
  for (auto fix = past_.rbegin(); fix != past_.rend() && fix->time > time; ++fix) fix->withdrawn = true;
}

Fix::Value FixHistory::at(double moment) const {
  if (past_.empty() || moment > past_.back().time) return current_.at(moment);
  const auto next = std::ranges::lower_bound(past_, moment, {}, &Fix::time);
  Fix::Value best = next->at(moment);
  const auto consider = [&](const Fix& fix) {
    const Fix::Value value = fix.at(moment);
    if (value.certified && (!best.certified || !value.loose || value.bound < best.bound)) best = value;
  };
  for (auto fix = next; !best.tight(); ++fix) {
    if (fix == past_.end()) {
      consider(current_);
      break;
    }
    if (fix->withdrawn || fix->time > moment + kHindsightSeconds) break;
    consider(*fix);
  }
  if (best.tight()) best = best_of_the_first({next, past_.end()}, past_.front().time + kKeepEvery, moment, best);
  // The next fix may have learned nothing, and its bound has then grown on the way there and on the way back.
  if (best.tight() && next != past_.begin()) {
    const Fix::Value then = std::prev(next)->at(moment);
    if (then.tight() && then.bound + std::abs(then.offset - best.offset) < best.bound) return then;
  }
  // A paused process makes no fixes, so its last one coasts, unless the answers after the pause speak against it.
  if (!best.tight() && next != past_.begin() && !next->withdrawn && next->time - moment > kCoastsBack) {
    const Fix& before = *std::prev(next);
    const Fix::Value later = current_.at(moment);
    const double difference = before.at(moment).offset - later.offset;
    if (difference <= later.limits.most[up] && -difference <= later.limits.most[down]) consider(before);
  }
  return best;
}

}  // namespace framealign::timing
