#include "agent/capture/stamper.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/core/limits.h"
#include "time/clock/jump_mark.h"

namespace framealign {
namespace {

constexpr Duration kMaxCaution = 1s;
constexpr Duration kMostBeatError = 2ms;
constexpr int kBriefDoubt = 64;  // frames; so few are placed by their neighbours alone, even in a stall's burst

uint32_t to_us(Duration span) {
  const int64_t us = std::chrono::ceil<std::chrono::microseconds>(span).count();
  return static_cast<uint32_t>(std::clamp<int64_t>(us, 0, std::numeric_limits<uint32_t>::max()));
}

bool is_on_tick(const std::optional<ChosenInstant>& chosen) { return chosen && chosen->instant == chosen->tick; }

}  // namespace

MachineTime Stamper::guess_capture(std::optional<MachineTime> hint, Duration period, MachineTime arrival) {
  const MachineTime earliest = arrival - kLongestBuffering;
  if (hint && *hint > last_capture_.value_or(earliest) && *hint > earliest - known_age_)
    return std::min(*hint, arrival);
  if (!last_capture_) return earliest;
  const MachineTime next = std::min(*last_capture_ + period, arrival);
  if (guesses_in_a_row_ == kBriefDoubt) return std::max(next, earliest);
  ++guesses_in_a_row_;
  return next;
}

std::optional<ChosenInstant> Stamper::instant_by(const ClockReading& reading, FrameRate rate,
                                                 const CaptureTime& capture) const {
  const Duration reach = reading.bound + capture.moment.error + kInstantGrain;
  if (!capture.known() || !reading.certified || reading.estimate - reach <= ClusterTime(kHalfWindow)) return {};
  const ClusterTime after = instant_in_era(last_instant_, 0) + kInstantGrain;
  return choose_instant(views_.of(reading.era), rate, reading.estimate - reach, reading.estimate + reach, after);
}

std::optional<ChosenInstant> Stamper::instant_nearest_tick(ClockReading& reading, FrameRate rate,
                                                           const CaptureTime& capture) const {
  std::optional<ChosenInstant> chosen = instant_by(reading, rate, capture);
  // An estimate that a queue has drawn aside may miss its tick, though all that the round trips allow fits it.
  if (!is_on_tick(chosen) && reading.spare_before + reading.spare_after > 0ns) {
    const auto closer = instant_by(reading.narrowed(), rate, capture);
    if (is_on_tick(closer) || (closer && !chosen)) std::tie(reading, chosen) = std::pair(reading.narrowed(), closer);
  }
  // A camera that has kept its tick, and still does by the coasting line, bears out that the rate has held steady.
  if (chosen && !is_on_tick(chosen) && was_on_tick_) {
    const ClockReading steady = reading.if_steady();
    const auto held = instant_by(steady, rate, capture);
    if (is_on_tick(held) && std::chrono::abs(held->tick - steady.estimate) <= std::min(reading.bound, kMostBeatError))
      std::tie(reading, chosen) = std::pair(steady, held);
  }
  return chosen;
}

void Stamper::stamp_by(ClockReading reading, EntryHeader& header, CaptureTime capture) const {
  std::optional<ChosenInstant> chosen = instant_nearest_tick(reading, header.rate, capture);
  // An encoder cannot know how much of the window the clock leaves it, and must not lose its streams by owning up.
  if (!chosen && capture.encoders_error > 0ns && capture.encoders_error < kHalfWindow) {
    CaptureTime assumed = capture;
    assumed.basis = Basis::assumed;
    assumed.assumed_away = capture.encoders_error;
    assumed.moment.error -= capture.encoders_error;
    chosen = instant_by(reading, header.rate, assumed);
    if (chosen) capture = assumed;
  }
  const Duration bound = reading.bound + (capture.known() ? capture.moment.error : kLongestBuffering);
  header.era = reading.era;
  header.capture = std::max({reading.estimate, capture.known() ? ClusterTime{} : last_instant_, ClusterTime(1ns)});
  header.bound_us = to_us(bound + capture.assumed_away);
  const bool is_assumed = capture.basis == Basis::assumed;
  const Basis basis = reading.is_declared && capture.basis == Basis::measured ? Basis::declared : capture.basis;
  header.basis = reading.certified && (chosen || !is_assumed) ? basis : Basis::none;

  if (chosen) {
    header.kind = is_assumed ? EntryKind::unsynced : EntryKind::aligned;
    header.era = reading.era_at(chosen->instant + kInstantGrain);
    header.instant = instant_in_era(chosen->instant, header.era);
    header.tick = instant_in_era(std::max(chosen->tick, ClusterTime{}), header.era);
    invariant(header.instant > last_instant_ &&
              std::chrono::abs(header.instant - reading.estimate) + bound <= kHalfWindow);
  } else {
    const Duration caution = capture.known() ? bound : reading.bound + header.rate.period();
    header.kind = EntryKind::unsynced;
    header.instant = std::max({reading.estimate - std::min(caution, kMaxCaution), last_instant_, ClusterTime(1ns)});
    header.tick = header.instant;
  }
  mark_jump(header, false);
}

void Stamper::stamp(EntryHeader& header, const CaptureTime& capture, MachineTime arrival, MachineTime now) {
  if (capture.known()) {
    guesses_in_a_row_ = 0;
    known_age_ = std::max(arrival - capture.moment.time, 0ns);
  }
  MachineTime captured =
      capture.known() ? capture.moment.time : guess_capture(capture.hint, header.rate.period(), arrival);
  captured = std::min(captured, capture.roughly.value_or(captured));
  ClockReading reading = clock_.at(captured).value_or(ClockReading{last_instant_, kMaxCaution, last_era_});
  header.age_us = to_us(now - captured);
  stamp_by(reading, header, capture);
  // The instant decides the era, so one exposure changes era as a whole, however long each encoder held it.
  while (reading.change.jumps && last_era_ < reading.era) {
    const ClusterTime placed = header.is_placed() ? header.instant : reading.estimate;
    const auto former =
        placed < reading.change.from ? clock_.cluster_clock().before_jump(reading.era, captured) : std::nullopt;
    if (!former) break;
    reading = *former;
    stamp_by(reading, header, capture);
    mark_jump(header, true);
  }
  last_instant_ = header.instant;
  last_era_ = header.era;
  was_on_tick_ = header.is_placed() ? header.instant == header.tick : was_on_tick_ && capture.known();
  last_capture_ = captured;
}

void Stamper::stamp_again(EntryHeader& header, const CaptureTime* capture, ClusterTime ceiling) {
  if (const auto reading = capture != nullptr ? clock_.at(capture->moment.time) : std::nullopt) {
    EntryHeader again = header;
    stamp_by(*reading, again, *capture);
    const bool is_better = again.is_placed() || again.bound_us < header.bound_us;
    if (is_better && again.era == header.era && again.instant < ceiling) header = again;
  }
  if (header.instant < last_instant_) header.instant = header.tick = last_instant_;
  if (header.kind == EntryKind::end) header.capture = header.instant;
  last_instant_ = header.instant;
}

void Stamper::stamp_end(EntryHeader& header, MachineTime opened, MachineTime now) const {
  header.kind = EntryKind::end;
  header.era = last_era_;
  header.instant = last_instant_;
  // A run without frames has no last instant. Its end must be recent enough for the stores to keep, and yet before the
  // next run's frames, which may have waited.
  const MachineTime ended = std::max(opened - kLongestBuffering, now - kLeastHistory);
  auto reading = last_capture_ ? std::nullopt : clock_.at(ended);
  // Those frames keep the earlier time if they were captured before a jump.
  while (reading && reading->change.jumps && reading->estimate < reading->change.from) {
    const auto former = clock_.cluster_clock().before_jump(reading->era, ended);
    if (!former) break;
    reading = former;
  }
  if (reading) {
    header.era = reading->era;
    header.instant = std::max(last_instant_, reading->estimate);
  }
  header.bundle_time = header.tick = header.capture = header.instant;
}

}  // namespace framealign
