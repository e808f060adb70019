#include "media/timing/lateness_watch.h"

#include <algorithm>
#include <utility>

#include "media/timing/cadence.h"

namespace framealign::media {
namespace {

constexpr double kCrystalWander = 50e-6;
constexpr Duration kOnTime = 2ms;
// A busy spell gets this long to pass, but no longer than the pace has been measured for.
constexpr Duration kShortestSpell = 2s;
constexpr Duration kLongestSpell = 10s;
constexpr Duration kShortestStill = 1s;

Duration share_of(Duration span, double share) { return from_seconds(to_seconds(span) * share); }

}  // namespace

void LatenessWatch::Stretch::add(const Stretch& more) {
  nominal += more.nominal;
  taken += more.taken;
}

Duration LatenessWatch::Stretch::behind(const Pace& pace) const {
  return taken - nominal - share_of(nominal, pace.slowness);
}

void LatenessWatch::set_rate(FrameRate rate) {
  if (std::exchange(rate_, rate) != rate) steady_ = pending_ = {};
}

LatenessWatch::Pace LatenessWatch::pace() const {
  double least = -kMostCrystalError - (rate_.seconds == 1001 ? kNtsc : 0);
  double most = most_slowness(rate_.period());
  if (rate_.seconds == 100) {  // an unusual rate is only measured
    most = 2 * kNtsc + 1.0 / rate_.frames;
    least = -most;
  }
  if (steady_.nominal > 0ns) {
    const double measured = to_seconds(steady_.taken) / to_seconds(steady_.nominal) - 1;
    const double doubt = kCrystalWander + to_seconds(kOnTime) / to_seconds(steady_.nominal);
    const double likely = std::clamp(measured, least, most);
    least = std::max(least - kCrystalWander, likely - doubt);
    most = std::min(most + kCrystalWander, likely + doubt);
  }
  return {(least + most) / 2, (most - least) / 2};
}

// A screen may take up any phase after a still.
void LatenessWatch::pass_over(MachineTime stamp) {
  if (stamp == MachineTime{}) return;
  if (stamp - std::exchange(last_seen_, stamp) > std::max(kShortestStill, 2 * rate_.period())) last_.reset();
}

Duration LatenessWatch::add(MachineTime time) {
  pass_over(time);
  const std::optional<MachineTime> last = std::exchange(last_, time);
  const Pace its_pace = pace();
  if (last) {
    // Whole periods are frames that the camera left out.
    const Duration interval = time - *last;
    const Duration period = rate_.period() + share_of(rate_.period(), its_pace.slowness);
    const Duration slack = kOnTime + share_of(interval, its_pace.doubt);
    const int64_t fit = (std::max(owed_ + pending_.behind(its_pace), 0ns) + interval + slack) / period;
    pending_.add({rate_.period() * std::max<int64_t>(std::min(fit, (interval - slack) / period + 1), 1), interval});
  }
  const Duration behind = pending_.behind(its_pace);
  const bool has_lasted = pending_.nominal > std::clamp(steady_.nominal, kShortestSpell, kLongestSpell);
  if (std::chrono::abs(behind) <= share_of(pending_.nominal, its_pace.doubt)) {
    steady_.add(std::exchange(pending_, {}));
  } else if (has_lasted && std::chrono::abs(behind) > (owed_ == 0ns ? kOnTime : kOnTime / 2)) {
    owed_ = owed_ + behind > kOnTime ? owed_ + behind : 0ns;
    pending_ = {};
  }
  return std::max(owed_ + pending_.behind(its_pace), 0ns);
}

}  // namespace framealign::media
