#include "time/clock/bridges.h"

#include <algorithm>
#include <utility>

namespace framealign::timing {
namespace {

constexpr double kShortestSilence = 15;  // later fixes reach back over a shorter one by themselves
constexpr double kSettlingSeconds = 3;   // the first answers may have met the queue of a backlog

}  // namespace

bool Bridges::Bridge::holds() const {
  const double length = to.time - from.time;
  const double miss = std::abs(to.offset - from.offset - from.rate * length);
  return miss <= from.error.error + to.error.error + jumps + (from.error.growth + rate_jumps) * length;
}

void Bridges::add(const Pier& pier) {
  const double silence = last_ ? pier.time - last_->time : 0;
  if (silence > kShortestSilence && silence <= to_seconds(kLongestBridge)) {
    bridges_.push_back({*last_, pier, jumps_, rate_jumps_});
  } else if (last_ && !bridges_.empty() && jumps_ == 0) {
    Pier& end = bridges_.back().to;
    if (pier.time < end.time + kSettlingSeconds && pier.error.error < end.error.error * 3 / 4) end = pier;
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

std::optional<Fix::Value> Bridges::at(double moment) const {
  const auto bridge = std::ranges::find_if(
      bridges_, [&](const Bridge& each) { return each.from.time <= moment && moment <= each.to.time; });
  if (bridge == bridges_.end() || !bridge->holds()) return std::nullopt;
  const auto& [from, to, jumps, rate_jumps] = *bridge;
  const double share = (moment - from.time) / (to.time - from.time);
  // At worst the rate was at one extreme until this moment, and at the other after it.
  const double sag = (2 * kRateWander + rate_jumps) * share * (to.time - moment);
  const double bound = std::lerp(from.error.error, to.error.error, share) + jumps + sag;
  if (!(bound < kWidestBound)) return std::nullopt;
  return Fix::Value{.offset = std::lerp(from.offset, to.offset, share),
                    .bound = bound,
                    .steady_bound = bound,
                    .certified = true,
                    .limits = {{bound, bound}}};
}

}  // namespace framealign::timing
