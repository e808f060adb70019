#include "media/timing/encoder_clock_watch.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <utility>

#include "media/timing/sei_stamper.h"

namespace framealign::media {
namespace {

constexpr Duration kInStep = 2ms;
constexpr Duration kAgeNoise = 1ms;
constexpr Duration kMostAge = 12s;  // SRT can hold 11
constexpr Duration kZoneStep = 15min;
constexpr Duration kBreakShowsWithin = 1s;
constexpr size_t kSecondsBeforeBreak = 10;  // longer than an encoder holds frames
constexpr size_t kSecondsToRecover = 3;
constexpr size_t kBlocks = 10;  // noise hardly ever puts so many in a line
constexpr size_t kLongestBlock = 512;

constexpr std::string_view kOtherZone =
    "the encoder's clock is in another time zone, or misses summer time; a timecode is read in this machine's zone, or "
    "in TZ if that is set, and any other time as UTC";
constexpr std::string_view kInTheFuture =
    "the encoder's clock is in the future, since frames come before their time; set it by NTP or PTP to UTC, and not "
    "to TAI or GPS time, and restart this ingest if that does not help";
constexpr std::string_view kFarBehind =
    "the encoder's clock is far behind, or the stream's time is not the time of day; set it by NTP or PTP";
constexpr std::string_view kJumped =
    "the encoder's clock jumped against this machine's; once both are right, restart this ingest";
constexpr std::string_view kDrifts =
    "the encoder's clock drifts against this machine's by more than --clock-error-ms, or its delay keeps changing; "
    "lock both to one source, and restart this ingest";

auto newest(const std::deque<Duration>& ages, size_t count) {
  return std::ranges::subrange(ages.end() - static_cast<ptrdiff_t>(std::min(count, ages.size())), ages.end());
}

}  // namespace

void EncoderClockWatch::follow(const Captured& frame, Arrival arrival, bool is_its_turn, Duration period) {
  if (break_ && arrival.time > break_->since + kBreakShowsWithin && break_->least_age != Duration::max()) end_break();
  const Duration step = frame.time - std::exchange(last_, frame.time).value_or(frame.time - period) - period;
  if (std::chrono::abs(step) > kInStep) {
    const Break so_far = break_.value_or(Break{arrival.time});
    break_ = {so_far.since, so_far.step + step};
  }
  if (is_its_turn && frame.doubt.empty()) {
    const Duration age = arrival.at_machine() - frame.time + jumps_;
    if (break_) {
      break_->least_age = std::min(break_->least_age, age);
    } else {
      note_age(age, arrival.time);
    }
  }
}

void EncoderClockWatch::judge(Captured& frame, Arrival arrival, bool is_its_turn, Duration period) {
  if (frame.doubt == kEncoderUnlocked) *this = EncoderClockWatch(error_, rounding_);
  if (frame.time == MachineTime{}) return;
  follow(frame, arrival, is_its_turn, period);
  const bool has_jumped = std::chrono::abs(jumps_ + jump_so_far()) > most_change();
  const std::string_view fault = plain_fault(arrival.time - frame.time);
  if (frame.doubt.empty() && !has_jumped) {
    was_ahead_ = was_ahead_ || (fault == kInTheFuture && !break_);
    was_plausible_ = !was_ahead_ && (was_plausible_ || fault.empty());
  }
  frame.error = std::max(frame.error, drifted_ - error_);
  if (was_ahead_) frame.doubt = kInTheFuture;
  // An encoder may hold a frame through a still of any length.
  if (!fault.empty() && (!was_plausible_ || frame.time > arrival.time)) frame.doubt = fault;
  if (age_before_drift_) frame.doubt = kDrifts;
  if (has_jumped) frame.doubt = fault == kOtherZone ? fault : kJumped;
  // A guess that is too late would shut out the frames that follow it.
  if (has_jumped || was_ahead_ || (!fault.empty() && !frame.doubt.empty())) frame.time = {};
}

bool EncoderClockWatch::is_in_doubt() const {
  const auto is_plausible = [this](Duration age) { return plain_fault(age).empty(); };
  const bool path_hides_its_lead =
      was_ahead_ && std::ranges::all_of(newest(least_ages_, kSecondsToRecover), is_plausible);
  return std::chrono::abs(jumps_ + jump_so_far()) > most_change() || age_before_drift_ || path_hides_its_lead;
}

std::string_view EncoderClockWatch::plain_fault(Duration age) const {
  if (age >= -error_ - rounding_ && age <= kMostAge) return {};
  const Duration off_zone = std::chrono::abs(age) % kZoneStep;
  const bool is_zone_away = std::chrono::abs(age) > kZoneStep / 2 && std::chrono::abs(age) < 24h;
  if (is_zone_away && std::min(off_zone, kZoneStep - off_zone) < 1min) return kOtherZone;
  return age < 0ns ? kInTheFuture : kFarBehind;
}

// From one end of its error to the other.
Duration EncoderClockWatch::most_change() const { return 2 * error_ + kAgeNoise; }

// As much of the step as the arrivals did not share. The rest is frames that the camera left out.
Duration EncoderClockWatch::jump_so_far() const {
  if (!break_ || least_ages_.empty()) return {};
  if (break_->least_age == Duration::max()) return std::min(break_->step, 0ns);
  const Duration younger = std::ranges::min(newest(least_ages_, kSecondsBeforeBreak)) - break_->least_age;
  return std::clamp(younger, std::min(break_->step, 0ns), std::max(break_->step, 0ns));
}

void EncoderClockWatch::end_break() {
  const Duration measured = jump_so_far();
  const Duration jump = std::chrono::abs(measured) > most_change() ? measured : 0ns;
  const Break ended = std::exchange(break_, std::nullopt).value_or(Break{});
  // An encoder that is starting may leave out frames to catch up.
  if (jump != 0ns && (!was_plausible_ || least_ages_.size() <= kSecondsToRecover)) {
    *this = EncoderClockWatch(error_, rounding_);
    return;
  }
  jumps_ = std::chrono::abs(jumps_ + jump) > most_change() ? jumps_ + jump : 0ns;
  note_age(ended.least_age + jump, ended.since + kBreakShowsWithin);
}

void EncoderClockWatch::note_age(Duration age, MachineTime now) {
  if (!least_ages_.empty()) least_ages_.back() = std::min(least_ages_.back(), age);
  if (now < second_ends_ && !least_ages_.empty()) return;
  second_ends_ = now + 1s;
  const Duration jumps = jumps_;
  end_second();
  least_ages_.push_back(age - jumps + jumps_);
  if (least_ages_.size() > kBlocks * kLongestBlock) least_ages_.pop_front();
}

void EncoderClockWatch::end_second() {
  if (least_ages_.empty()) return;
  const auto is_back_at = [&](Duration before) {
    return least_ages_.size() >= kSecondsToRecover &&
           std::ranges::all_of(newest(least_ages_, kSecondsToRecover),
                               [&](Duration age) { return std::chrono::abs(age - before) <= most_change() / 2; });
  };
  // As when an encoder has left out frames to empty a queue.
  if (jumps_ != 0ns && best_age_ != Duration::max() && is_back_at(best_age_ + jumps_)) {
    jumps_ = {};
    least_ages_.clear();
    return;
  }
  const std::optional<Trend> steady = trend();
  drifted_ = steady ? std::chrono::abs(steady->change) : 0ns;
  if (steady && drifted_ > most_change()) {
    age_before_drift_ = age_before_drift_.value_or(steady->from);
  } else if (age_before_drift_ && (is_back_at(*age_before_drift_) ||
                                   (*age_before_drift_ <= best_age_ + most_change() && is_back_at(best_age_)))) {
    age_before_drift_.reset();
  }
  if (jumps_ == 0ns && !age_before_drift_) best_age_ = std::min(best_age_, least_ages_.back());
}

// The greatest over any span whose blocks each moved the same way, by about as much. A step or a burst is none.
std::optional<EncoderClockWatch::Trend> EncoderClockWatch::trend() const {
  constexpr int64_t kUnevenness = 3;
  std::optional<Trend> greatest;
  for (size_t length = 1; length * kBlocks <= least_ages_.size(); length += (length + 2) / 3) {
    std::array<Duration, kBlocks> ages{};
    for (size_t block = 0; block < kBlocks; ++block)
      ages[block] = std::ranges::min(newest(least_ages_, (kBlocks - block) * length) | std::views::take(length));
    const Duration change = ages.back() - ages.front();
    const Duration usual = std::chrono::abs(change) / int64_t{kBlocks - 1};
    const auto is_odd = [&](Duration one, Duration next) {
      const Duration moved = change > 0ns ? next - one : one - next;
      return moved <= usual / kUnevenness || moved >= usual * kUnevenness;
    };
    if (std::ranges::adjacent_find(ages, is_odd) == ages.end()) greatest = {ages.front(), change};
  }
  return greatest;
}

}  // namespace framealign::media
