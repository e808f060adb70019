#include "media/timing/sei_stamper.h"

#include <cmath>
#include <utility>

#include "media/common/frame_numbers.h"
#include "media/timing/cadence.h"

namespace framealign::media {
namespace {

constexpr Duration kMispAheadOfUtc = 37s - 8'000'082us;
constexpr Duration kStampsAgreeWithin = 2ms;
constexpr Duration kLongestWithout = 12s;  // some encoders label only their keyframes
constexpr int64_t kMostSingleRate = 30;
constexpr int32_t kLabelsThatShowCounting = 4;

constexpr std::string_view kNoTimecode =
    "the pictures carry no timecode; turn on the encoder's timecode SEI (pic_timing in H.264, time_code in HEVC)";
constexpr std::string_view kNoMisb =
    "the pictures carry no MISB ST 0604 time; turn on the encoder's precision time stamps";
constexpr std::string_view kCountingUnknown =
    "too few pictures have a timecode to show whether it counts frames or pairs of them; have the encoder label each "
    "one";

int64_t whole_rate_of(FrameRate rate) { return std::max<int64_t>(nearest_periods(1s, rate.period()), 1); }

// The standard counts from TAI, but many encoders send Unix time.
Duration unix_time_of(const MisbTime& time, WallTime now) {
  const bool is_misp = time.since_1970 - now.time_since_epoch() > kMispAheadOfUtc / 2;
  return time.since_1970 - (is_misp && time.since_1970 < now.time_since_epoch() + 1min ? kMispAheadOfUtc : 0ns);
}

}  // namespace

Stamp SeiStamper::add(TimelineTime pts, const SeiTimes& times, WallTime now) {
  ++turns_;
  std::optional<Duration> reading;
  if (source_ == TimeSource::timecode && times.timecode)
    reading = reading_of({pts, completed(*times.timecode, times.second_with_zeros, pts, now), turns_}, now);
  if (source_ == TimeSource::misb && times.misb) {
    reading = unix_time_of(*times.misb, now);
    note_lock(times.misb->is_locked);
  }
  if (reading) {
    const Point point{pts, *reading, turns_};
    const std::optional<Point> stray = std::exchange(stray_, std::nullopt);
    (!believed_ || bears_out(believed_, point) || bears_out(stray, point) ? believed_ : stray_) = point;
  }
  const Duration since = believed_ ? std::chrono::abs(pts - believed_->pts) : Duration::max();
  if (!believed_ || since > kLongestWithout) {
    const bool has_labels = last_label_ && pts - last_label_->pts <= kLongestWithout;
    if (source_ == TimeSource::misb) return {.fault = kNoMisb, .source = source_};
    return {.fault = has_labels ? kCountingUnknown : kNoTimecode, .source = source_};
  }
  return {.reading = counted_on(*believed_, pts),
          .fault = lock_ == Lock::lost ? kEncoderUnlocked : "",
          .source = source_,
          .counted_for = since};
}

void SeiStamper::note_lock(bool is_locked) {
  const Lock otherwise = lock_ == Lock::held || lock_ == Lock::lost ? Lock::lost : Lock::unknown;
  const Lock lock = is_locked ? Lock::held : otherwise;
  if (std::exchange(lock_, lock) != lock) believed_.reset();
}

// Of the two ways to fill in the units that it leaves out, the one that follows from the pictures before.
Timecode SeiStamper::completed(Timecode timecode, std::optional<int32_t> second_with_zeros, TimelineTime pts,
                               WallTime now) const {
  if (!second_with_zeros) return timecode;
  const WallTime expected = believed_ ? WallTime(counted_on(*believed_, pts)) : now;
  const Duration into_second =
      timecode.frame * Duration(1s) / (labels_a_second_ > 0 ? labels_a_second_ : whole_rate_of(rate_));
  const auto distance = [&](int32_t second) {
    return std::chrono::abs(nearest_local_time(second * 1s + into_second, expected) - expected);
  };
  if (distance(*second_with_zeros) < distance(timecode.second)) timecode.second = *second_with_zeros;
  return timecode;
}

Duration SeiStamper::counted_on(const Point& from, TimelineTime pts) const {
  const Duration span = pts - from.pts;
  return from.reading +
         (source_ == TimeSource::timecode ? rate_.period() * nearest_periods(span, rate_.period()) : span);
}

// A PTS that software took may be late, so the count of pictures will do as well.
bool SeiStamper::bears_out(const std::optional<Point>& earlier, const Point& point) const {
  const auto is_near = [&](Duration expected) {
    return std::chrono::abs(point.reading - expected) < kStampsAgreeWithin;
  };
  return earlier && (is_near(counted_on(*earlier, point.pts)) ||
                     is_near(earlier->reading + rate_.period() * (point.turn - earlier->turn)));
}

void SeiStamper::learn_counting(const Label& label) {
  const int64_t rate = whole_rate_of(rate_);
  const int32_t frame = label.timecode.frame;
  if (labels_a_second_ == 0 && (rate <= kMostSingleRate || 2 * int64_t{frame} >= rate)) labels_a_second_ = rate;
  if (!first_of_second_ || first_of_second_->timecode.second != label.timecode.second) first_of_second_ = label;
  const int32_t labels = frame - first_of_second_->timecode.frame;
  if (labels < kLabelsThatShowCounting) return;
  const int64_t frames = nearest_periods(label.pts - first_of_second_->pts, rate_.period());
  for (const int64_t counting : {rate / 4, rate / 2, 2 * rate, rate}) {
    if (std::abs(frames * counting - labels * rate) < rate) labels_a_second_ = counting;
  }
}

std::optional<Duration> SeiStamper::reading_of(const Label& label, WallTime now) {
  learn_counting(label);
  const std::optional<Label> last = std::exchange(last_label_, label);
  const int64_t rate = whole_rate_of(rate_);
  const auto& [second, frame, drops_frames] = label.timecode;
  // Only the first picture of a pair has its label's time.
  const int64_t turns = last ? label.turn - last->turn : 0;
  const bool follows_another =
      last && last->timecode != label.timecode && nearest_periods(label.pts - last->pts, rate_.period()) == turns;
  const bool begins_label = labels_a_second_ >= rate || (follows_another && turns * labels_a_second_ <= rate);
  if (frame >= labels_a_second_ || !begins_label) return std::nullopt;
  const int64_t pictures_a_label = rate % labels_a_second_ == 0 ? rate / labels_a_second_ : 1;
  const auto counting = static_cast<uint32_t>(labels_a_second_ * pictures_a_label);
  drops_frames_ |= drops_frames;
  const FrameRate counted_at =
      drops_frames && counting % 30 == 0 ? FrameRate{counting * 1000, 1001} : FrameRate{counting, 1};
  const std::optional<WallTime> time =
      time_of_timecode(second, frame * pictures_a_label, counted_at, now, daily_jam_.value_or(0ns));
  return time ? std::optional(time->time_since_epoch()) : std::nullopt;
}

}  // namespace framealign::media
