#include "time/clock/offset_range.h"

namespace framealign::timing {
namespace {

constexpr double kUnknownOffset = 1e12;
constexpr double kLimitMemory = 64;  // an older limit says less about the rate than a newer one
constexpr double kLimitSpacing = 1;
constexpr double kSuddenJump = 500 * kUs;
constexpr double kSuddenRateChange = 200 * kPpm;

}  // namespace

OffsetRange::OffsetRange(double now)
    : now_(now), offset_{{kUnknownOffset, kUnknownOffset}}, if_slewed_(offset_), rate_{{kMaxRate, kMaxRate}} {}

void OffsetRange::advance(double now) {
  const double elapsed = now - now_;
  if (elapsed <= 0) return;
  now_ = now;
  for (const Direction direction : kDirections) {
    double& rate = rate_.most[direction];
    const double growth = std::min(rate + kMaxRateChange * elapsed / 2, kMaxRate) * elapsed;
    offset_.most[direction] += growth;
    if_slewed_.most[direction] += growth + kSlew * elapsed;
    rate = std::min(rate + kMaxRateChange * elapsed, kMaxRate);
  }
}

Span OffsetRange::slack() const {
  const Span widest = if_slewed_.hull(offset_);
  return {{widest.most[up] - offset_.most[up], widest.most[down] - offset_.most[down]}};
}

OffsetRange::Outcome OffsetRange::narrow(Direction direction, Point limit, double slack) {
  const double carried = (rate_.most[direction] + kSlew) * (now_ - limit.time);
  if_slewed_.most[direction] = std::min(if_slewed_.most[direction], limit.value + slack + carried);
  const Outcome outcome = try_to_narrow(direction, limit);
  if (outcome != Outcome::contradiction) return outcome;
  allow_for_sudden_rate_change();
  return try_to_narrow(direction, limit) == Outcome::contradiction ? Outcome::contradiction : Outcome::rate_changed;
}

void OffsetRange::narrow_rate(const Span& rate) {
  const Span both = rate_.overlap(rate);
  rate_ = both.half_width() >= 0 ? both : rate;
}

OffsetRange::Outcome OffsetRange::try_to_narrow(Direction direction, Point limit) {
  const Direction other = opposite(direction);
  const double age = now_ - limit.time;
  const double bend = kMaxRateChange * age * age / 2;
  if (limit.value - rate_.most[other] * age - bend >= offset_.most[direction]) return Outcome::nothing_new;

  const double rate_then = most_rate_at(direction, limit);
  const double offset = limit.value + rate_then * age + bend;
  const double rate = rate_then + kMaxRateChange * age;
  if (offset + offset_.most[other] < 0 || rate + rate_.most[other] < 0) return Outcome::contradiction;

  remember(direction, limit);
  rate_.most[direction] = std::min(rate_.most[direction], rate);
  if (offset >= offset_.most[direction]) return Outcome::nothing_new;
  offset_.most[direction] = offset;
  return Outcome::narrowed;
}

// The steepest climb from an earlier limit on the other side to this one.
double OffsetRange::most_rate_at(Direction direction, Point limit) const {
  double most = rate_.most[direction] + kMaxRateChange * (now_ - limit.time);
  for (const Point& earlier : limits_[opposite(direction)]) {
    const double gap = limit.time - earlier.time;
    if (gap > 0) most = std::min(most, (limit.value + earlier.value) / gap + kMaxRateChange * gap / 2);
  }
  return most;
}

void OffsetRange::remember(Direction direction, Point limit) {
  auto& limits = limits_[direction];
  if (limits.size() > 1 && limit.time < limits.back().time + kLimitSpacing) {
    const Point last = limits.back();
    if (limit.value >= last.value + sign_of(direction) * rate_.middle() * (limit.time - last.time)) return;
    if (std::floor(limit.time / kLimitSpacing) <= std::floor(last.time / kLimitSpacing)) limits.pop_back();
  }
  limits.push_back(limit);
  while (limits.front().time < limit.time - kLimitMemory) limits.pop_front();
}

void OffsetRange::allow_for_sudden_rate_change() { loosen(kSuddenJump, kSuddenRateChange); }

void OffsetRange::loosen(double jump, double rate_jump) {
  offset_ = offset_.widened(jump);
  if_slewed_ = if_slewed_.widened(jump);
  rate_ = rate_.widened(rate_jump);
  for (auto& limits : limits_) {
    for (Point& limit : limits) limit.value += jump + rate_jump * (now_ - limit.time);
  }
}

}  // namespace framealign::timing
