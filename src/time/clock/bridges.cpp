#include "time/clock/bridges.h"

#include <algorithm>
#include <tuple>

#include "time/clock/line_log.h"

namespace framealign::timing {
namespace {

constexpr double kShortestSilence = 15;  // later fixes reach back over a shorter one by themselves
constexpr double kSettlingSeconds = 3;   // the first answers may have met the queue of a backlog

}  // namespace

// Infinite unless the later fix falls where coasting predicted.
double Bridges::Bridge::bound_at(double moment) const {
  const double length = to.time - from.time;
  const double miss = std::abs(to.offset - from.offset - from.rate * length);
  const double share = (moment - from.time) / length;
  const auto bound_with = [&](double shift, double turn) {
    if (miss > from.error.error + to.error.error + shift + (from.error.growth + turn) * length) return Cone{}.error;
    // At worst the rate was at one extreme until this moment, and at the other after it.
    const double sag = (2 * kRateWander + turn) * share * (to.time - moment);
    return std::lerp(from.error.error, to.error.error, share) + shift + sag;
  };
  const double announced = bound_with(jumps, rate_jumps);
  if (!bend) return announced;
  return std::min(announced, bound_with(*bend + rate_jumps * to_seconds(LineLog::kLongestGap), 0));
}

void Bridges::add(const Pier& pier) {
  const double silence = last_ ? pier.time - last_->time : 0;
  if (silence > kShortestSilence && silence <= to_seconds(kLongestBridge)) {
    bridges_.push_back({*last_, pier, jumps_, rate_jumps_});
  } else if (last_ && !bridges_.empty() && jumps_ == 0) {
    const Bridge last = bridges_.back();
    if (pier.time < last.to.time + kSettlingSeconds && pier.error.error < last.to.error.error * 3 / 4) {
      if (!last.bend) bridges_.pop_back();  // what a node has said holds only up to the earlier pier
      bridges_.push_back({last.from, pier, last.jumps, last.rate_jumps});
    }
  }
  while (!bridges_.empty() && bridges_.front().to.time < pier.time - to_seconds(kLongestHindsight))
    bridges_.pop_front();
  last_ = pier;
  jumps_ = rate_jumps_ = 0;
}

void Bridges::allow_for_handover(double jump, double rate_jump) {
  jumps_ += jump;
  rate_jumps_ += rate_jump;
}

void Bridges::forget_last_pier() { last_.reset(); }

std::optional<Bridges::Pier> Bridges::in_question(double now) const {
  if (bridges_.empty()) return std::nullopt;
  const Bridge& last = bridges_.back();
  return last.jumps > 0 && !last.bend && now < last.to.time + kSettlingSeconds ? std::optional(last.from)
                                                                               : std::nullopt;
}

void Bridges::note_bend(double asked, double bend) {
  if (bridges_.empty() || asked < bridges_.back().to.time) return;
  bridges_.back().bend = std::min(bridges_.back().bend.value_or(bend), bend);
}

std::optional<Fix::Value> Bridges::at(double moment) const {
  double bound = kWidestBound;
  std::optional<double> offset;
  for (const Bridge& bridge : bridges_) {
    const auto& [from, to] = std::tie(bridge.from, bridge.to);
    if (moment < from.time || moment > to.time || !(bridge.bound_at(moment) < bound)) continue;
    bound = bridge.bound_at(moment);
    offset = std::lerp(from.offset, to.offset, (moment - from.time) / (to.time - from.time));
  }
  if (!offset) return std::nullopt;
  return Fix::Value{
      .offset = *offset, .bound = bound, .steady_bound = bound, .certified = true, .limits = {{bound, bound}}};
}

}  // namespace framealign::timing
