#include "media/timing/cadence.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <utility>
#include <vector>

namespace framealign::media {
namespace {

constexpr size_t kMaxStamps = 2048;
constexpr size_t kLeastForAForm = 512;
constexpr Duration kUsualDelay = 1500us;
constexpr Duration kPrompt = 500us;
constexpr size_t kPromptOneIn = 6;
constexpr int kMostDrift = 1000;           // one part in this many
constexpr Duration kLeastStep = 12us;      // over a tick of 90 kHz
constexpr Duration kShortestPeriod = 2ms;  // closer stamps are from a burst
constexpr Duration kLongestPeriod = 100s;
constexpr size_t kBaselineFrames = 30;
constexpr size_t kLeastForALine = 8;
constexpr std::array<uint32_t, 8> kUsualRates{24, 25, 30, 48, 50, 60, 100, 120};
constexpr Duration kCoarseTick = 1ms;  // RTMP's
constexpr Duration kTickError = 2us;
constexpr double kSameRate = 0.005;        // wider than the step from 60 to 59.94, and than a short measurement's error
constexpr double kRoomInVariableRate = 2;  // late stamps, too, make some intervals short

Duration quantile(std::vector<Duration> values, size_t one_in) {
  const auto chosen = values.begin() + static_cast<ptrdiff_t>(values.size() / one_in);
  std::ranges::nth_element(values, chosen);
  return *chosen;
}

bool has_ntsc_form(uint32_t whole) { return whole % 24 == 0 || whole % 30 == 0; }

bool are_coarse(std::span<const TimelineTime> stamps) {
  return std::ranges::all_of(
      stamps, [&](TimelineTime stamp) { return (stamp - stamps.front() + kTickError) % kCoarseTick < 2 * kTickError; });
}

// Whether the exact times of this rate, rounded to coarse ticks, could be these.
bool rounds_to(FrameRate rate, std::span<const TimelineTime> stamps) {
  Duration least{};
  Duration most{};
  for (const TimelineTime stamp : stamps) {
    const Duration off =
        stamp - stamps.front() - rate.period() * nearest_periods(stamp - stamps.front(), rate.period());
    least = std::min(least, off);
    most = std::max(most, off);
  }
  return most - least < kCoarseTick - kTickError;
}

// Rounding hides the step from 30 to 29.97 for seconds, but the pattern of the rounding shows it in half a second.
void tell_from_ntsc(Cadence::Reading& reading, std::span<const TimelineTime> stamps) {
  const auto whole = static_cast<uint32_t>(std::round(1 / to_seconds(reading.period)));
  if (whole == 0 || !has_ntsc_form(whole) || !are_coarse(stamps)) return;
  const FrameRate plain{whole, 1};
  const FrameRate ntsc{whole * 1000, 1001};
  const bool may_be_plain = rounds_to(plain, stamps);
  const bool may_be_ntsc = rounds_to(ntsc, stamps);
  if (may_be_plain && may_be_ntsc) reading.full = false;
  if (may_be_plain || may_be_ntsc) reading.period = (may_be_plain ? plain : ntsc).period();
}

// From frames far apart, so that the stamps' jitter and rounding count for little.
Duration refine(Duration period, std::span<const TimelineTime> stamps) {
  std::vector<int64_t> counts{0};
  for (size_t i = 1; i < stamps.size(); ++i)
    counts.push_back(counts.back() + nearest_periods(stamps[i] - stamps[i - 1], period));
  std::vector<Duration> periods;
  const size_t lag = std::min(stamps.size() / 2, kBaselineFrames);
  for (size_t i = lag; i < stamps.size(); ++i) {
    if (counts[i] > counts[i - lag]) periods.push_back((stamps[i] - stamps[i - lag]) / (counts[i] - counts[i - lag]));
  }
  if (periods.empty()) return period;
  // A median of rounded spans is itself rounded, always the same way.
  const Duration median = quantile(periods, 2);
  const Duration rounding =
      are_coarse(stamps) ? (kCoarseTick + kTickError) / std::max(static_cast<int64_t>(lag), int64_t{1}) : 0ns;
  std::erase_if(periods, [&](Duration each) { return std::chrono::abs(each - median) > rounding; });
  return std::clamp(std::reduce(periods.begin(), periods.end()) / std::ssize(periods), kShortestPeriod, kLongestPeriod);
}

// Stamps from a coarse or wandering clock have few true intervals, and the commonest may be another rate's. But if no
// frame is left out they all keep near one line, whose slope is the period.
std::optional<Cadence::Reading> read_uneven(std::span<const TimelineTime> stamps) {
  const auto count = static_cast<double>(stamps.size());
  if (stamps.size() < kLeastForALine) return std::nullopt;
  double moment = 0;
  for (size_t at = 0; at < stamps.size(); ++at)
    moment += (static_cast<double>(at) - (count - 1) / 2) * to_seconds(stamps[at] - stamps.front());
  const Duration slope = from_seconds(moment * 12 / (count * (count * count - 1)));
  Duration least{};
  Duration most{};
  size_t uneven = 0;
  for (size_t at = 1; at < stamps.size(); ++at) {
    const Duration off = stamps[at] - stamps.front() - slope * static_cast<int64_t>(at);
    least = std::min(least, off);
    most = std::max(most, off);
    uneven += std::chrono::abs(stamps[at] - stamps[at - 1] - slope) < kUsualDelay ? 0 : 1;
  }
  if (uneven == 0 || slope < kShortestPeriod || slope > kLongestPeriod || most - least > slope * 2 / 3)
    return std::nullopt;
  return Cadence::Reading{.period = slope, .doubt = (most - least) / (std::ssize(stamps) - 1)};
}

double misfit(FrameRate rate, Duration period) { return std::abs(to_seconds(period) / to_seconds(rate.period()) - 1); }

}  // namespace

int64_t nearest_periods(Duration span, Duration period) { return std::llround(to_seconds(span) / to_seconds(period)); }

bool is_whole_periods(Duration span, Duration period) {
  const int64_t periods = nearest_periods(span, period);
  return periods > 0 && std::chrono::abs(span - periods * period) < kUsualDelay;
}

double most_slowness(Duration period, std::optional<FrameRate> given) {
  if (given && given->frames % given->seconds == 0) return kMostCrystalError;
  const auto whole = static_cast<uint32_t>(std::max(std::round(1 / to_seconds(period)), 1.0));
  return kMostCrystalError + (has_ntsc_form(whole) && misfit({whole, 1}, period) < kNtsc / 2 ? kNtsc : 0);
}

bool is_burst(Duration interval, Duration period) { return interval < period / 4; }

// The stamps around it may be from either side, so they are spaced evenly.
void Cadence::take_out_step(Duration step, TimelineTime next) {
  for (TimelineTime& stamp : stamps_) stamp += step;
  if (undated_ >= stamps_.size()) return stamps_.clear();
  const size_t first = stamps_.size() - undated_;
  const Duration spacing = (next - stamps_[first - 1]) / static_cast<int64_t>(undated_ + 1);
  for (size_t at = first; at < stamps_.size(); ++at) stamps_[at] = stamps_[at - 1] + spacing;
}

void Cadence::add(TimelineTime pts, std::optional<MachineTime> captured) {
  if (captured) {
    const Duration lead = pts.time_since_epoch() - captured->time_since_epoch();
    const Duration step = lead - std::exchange(lead_, lead).value_or(lead);
    // A clock that slews takes a small step at every frame.
    const Duration drift = stamps_.empty() ? 0ns : (pts - stamps_.back()) / kMostDrift;
    if (std::chrono::abs(step) > std::clamp(drift, kLeastStep, kPrompt)) take_out_step(step, pts);
  }
  undated_ = captured ? 0 : undated_ + 1;
  if (!stamps_.empty() && pts < stamps_.back()) stamps_.clear();
  if (stamps_.size() == kMaxStamps) stamps_.pop_front();
  stamps_.push_back(pts);
}

std::optional<Cadence::Reading> Cadence::read(size_t frames, Duration span) const {
  std::vector<TimelineTime> stamps;
  const auto full = [&] { return stamps.size() >= frames && stamps.front() - stamps.back() >= span; };
  for (auto stamp = stamps_.rbegin(); stamp != stamps_.rend() && !full(); ++stamp) stamps.push_back(*stamp);
  Reading reading{.full = full()};
  std::ranges::reverse(stamps);
  std::vector<Duration> intervals;
  for (size_t i = 1; i < stamps.size(); ++i) {
    const Duration interval = stamps[i] - stamps[i - 1];
    if (interval >= kShortestPeriod && interval <= kLongestPeriod) intervals.push_back(interval);
  }
  if (intervals.empty()) return std::nullopt;

  const auto is_steady_at = [&](Duration period) {
    return 2 * std::ranges::count_if(intervals, [&](Duration interval) { return is_whole_periods(interval, period); }) >
           std::ssize(intervals);
  };
  // A camera that leaves frames out shows its period in its short intervals. A busy machine makes those too short.
  const Duration quick = quantile(intervals, 4);
  const Duration usual = quantile(intervals, 2);
  const Duration guess = usual < quick * 3 / 2 || !is_steady_at(quick) ? usual : quick;
  reading.period = refine(guess, stamps);
  if (!is_steady_at(reading.period)) reading.period = guess;
  reading.steady = is_steady_at(reading.period);
  if (!reading.steady) reading.period = quick;
  if (const std::optional<Reading> line = read_uneven(stamps)) {
    if (!reading.steady || std::chrono::abs(reading.period - line->period) > line->doubt) {
      reading.period = line->period;
      reading.steady = is_steady_at(line->period);
    }
    reading.doubt = line->doubt + std::chrono::abs(reading.period - line->period);
  }
  const auto lately = static_cast<ptrdiff_t>(std::min(stamps_.size(), 2 * stamps.size()));
  if (reading.steady) tell_from_ntsc(reading, std::vector(stamps_.end() - lately, stamps_.end()));
  return reading;
}

// A frame that is left out spoils a line, so the short ones are tried too.
std::optional<FrameRate> Cadence::other_form_than(FrameRate rate) const {
  const auto whole = static_cast<uint32_t>(std::round(1 / to_seconds(rate.period())));
  if (whole == 0 || !has_ntsc_form(whole)) return std::nullopt;
  const FrameRate other = rate == FrameRate{whole, 1} ? FrameRate{whole * 1000, 1001} : FrameRate{whole, 1};
  for (size_t count = kLeastForAForm; count <= stamps_.size(); count += kLeastForAForm) {
    const std::optional<Reading> line =
        read_uneven(std::vector(stamps_.end() - static_cast<ptrdiff_t>(count), stamps_.end()));
    if (!line) break;
    const double room = kMostCrystalError + to_seconds(line->doubt) / to_seconds(line->period);
    if (misfit(rate, line->period) > room && misfit(other, line->period) < kMostCrystalError) return other;
  }
  return std::nullopt;
}

bool Cadence::comes_in_bursts(Duration period, size_t frames) const {
  if (stamps_.size() <= frames) return false;
  const size_t first = stamps_.size() - 1 - frames;
  size_t bursts = 0;
  for (size_t at = first; at < first + frames; ++at) bursts += is_burst(stamps_[at + 1] - stamps_[at], period) ? 1 : 0;
  // A camera that has become much faster has no pauses between them.
  return bursts * 3 > frames && stamps_.back() - stamps_[first] > period * static_cast<int64_t>(frames / 2);
}

// A screen that moves between stills has short intervals too, but those are its period.
std::optional<Duration> Cadence::period_despite_bursts() const {
  constexpr Duration kShortestUsualPeriod = 8ms;
  if (stamps_.size() < 2) return std::nullopt;
  const size_t intervals = stamps_.size() - 1;
  const Duration mean = (stamps_.back() - stamps_.front()) / static_cast<int64_t>(intervals);
  const std::optional<Reading> reading = read(stamps_.size(), 0ns);
  if (mean < kShortestPeriod || (reading && reading->steady && reading->period > kShortestUsualPeriod)) return {};
  return comes_in_bursts(mean, intervals) ? std::optional(mean) : std::nullopt;
}

Cadence::Floor Cadence::floor_at(Duration period, size_t frames) const {
  frames = std::min(frames, stamps_.size());
  std::array earliest{TimelineTime::max(), TimelineTime::max(), TimelineTime::max()};  // in each third
  if (frames < earliest.size()) return {};
  const auto moved_up = [&](size_t back) {
    return stamps_[stamps_.size() - 1 - back] + period * static_cast<int64_t>(back);
  };
  const auto earliest_near = [&](size_t back) -> TimelineTime& { return earliest[back * earliest.size() / frames]; };
  for (size_t back = 0; back < frames; ++back) earliest_near(back) = std::min(earliest_near(back), moved_up(back));
  size_t on_time = 0;
  for (size_t back = 0; back < frames; ++back) on_time += moved_up(back) < earliest_near(back) + kPrompt ? 1 : 0;
  const bool level = std::ranges::max(earliest) - std::ranges::min(earliest) < 2 * kUsualDelay;
  return {.level = level, .firm = level && on_time * kPromptOneIn >= frames};
}

FrameRate nominal_rate(std::optional<Cadence::Reading> reading, std::span<const std::optional<FrameRate>> stated) {
  for (const std::optional<FrameRate>& rate : stated) {
    if (!rate || rate->period() < kShortestPeriod || rate->period() > kLongestPeriod) continue;
    if (!reading || std::chrono::abs(rate->period() - reading->period) < reading->doubt) return *rate;
    const bool has_room = to_seconds(rate->period()) < to_seconds(reading->period) * kRoomInVariableRate;
    if (reading->steady ? misfit(*rate, reading->period) < kSameRate : has_room) return *rate;
  }
  if (!reading) return {};
  const double measured = 1 / to_seconds(reading->period);
  const auto off_by = [&](uint32_t rate) { return std::chrono::abs(FrameRate{rate, 1}.period() - reading->period); };
  const uint32_t usual = std::ranges::min(kUsualRates, {}, off_by);
  const bool may_be_usual = off_by(usual) < reading->doubt;
  const uint32_t whole = may_be_usual ? usual : static_cast<uint32_t>(std::max(std::round(measured), 1.0));
  const FrameRate plain{whole, 1};
  const FrameRate ntsc{whole * 1000, 1001};
  if (!reading->steady || (may_be_usual && misfit(plain, reading->period) > kSameRate)) return plain;
  if (misfit(plain, reading->period) > kSameRate) return {static_cast<uint32_t>(std::ceil(measured * 100 - 0.5)), 100};
  return has_ntsc_form(whole) && misfit(ntsc, reading->period) < misfit(plain, reading->period) ? ntsc : plain;
}

}  // namespace framealign::media
