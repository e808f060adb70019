#include "media/timing/arrival_fit.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <vector>

#include "media/timing/cadence.h"

namespace framealign::media {
namespace {

// A muxer holds each picture until every track of sound has passed it, so few frames of such a stream are quick. The
// later they usually are, the longer it is watched: for so many times that lateness.
constexpr Duration kShortestWindow = 10s;
constexpr int kWindowPerLateness = 5000;
constexpr int kProofSpanPerLateness = 80;
constexpr size_t kLeastPoints = 60;  // a line through fewer tilts, so a quiet camera is watched for longer
constexpr Duration kLongestQuietWindow = 60s;
constexpr double kMaxDrift = 1500e-6;  // 59.94 frames counted as 60, and two crystals
// A line is proved by so many quick frames, over so long.
constexpr int kProof = 4;
constexpr Duration kNear = 3ms;
// Where most frames wait, as for tracks of sound, the quickest so far may have waited too. Arrivals then thin out
// toward it, where they would crowd against the least delay itself.
constexpr int64_t kProofAmongSlowFrames = 12;
constexpr int64_t kQuickOneIn = 6;  // at least, on a path that jitters
// Several tracks beat against the pictures, so that even the quickest rise and fall over as long as this.
constexpr Duration kLongestBeat = 30s;
constexpr Duration kMostSpread = 6ms;  // among the quickest, when they are few
constexpr Duration kShortestProof = 400ms;
constexpr Duration kLongestProof = 1400ms;
constexpr Duration kOnLine = 2ms;
constexpr Duration kFitInterval = 100ms;
constexpr Duration kTooEarly = 4ms;
constexpr Duration kShortestDrop = 8ms;
constexpr Duration kHoldWhileFollowing = 400ms;
constexpr Duration kHoldWhileMeasuring = 1500ms;  // the agent takes no guess that is much older
// Frames that stay late may be from a queue on the path, which passes, or from a dropped frame, which does not.
constexpr Duration kLatenessPassesWithin = 10s;
constexpr Duration kLongestPath = 1500ms;  // a longer step is a pause of the camera's
constexpr Duration kShortestStill = 1s;
constexpr Duration kLongSilence = 8s;
constexpr Duration kUsualWander = 2ms;
constexpr Duration kLeastWobble = 500us;  // of the quickest frames, which tilts a line through them
constexpr size_t kMaxFrames = 4096;
// These bound a line's error in models of muxers and paths. See journal/what-ingest-cannot-decide.md.
constexpr int64_t kQuickFrames = 16;
constexpr double kLeastErrorPerThinning = 5;
constexpr double kMostErrorPerThinning = 7.5;
constexpr Duration kLeastUsualWait = 10ms;  // where every picture waits for sound
constexpr Duration kLongestSoundFrame = 32ms;

constexpr std::string_view kMeasuring = "finding the encoder's quickest frames, which the declared delay describes";
constexpr std::string_view kUneven =
    "frames arrive too unevenly to show the encoder's quickest, which the declared delay describes";
constexpr std::string_view kFewQuick =
    "too few frames come quickly to show the least delay, as when a muxer holds pictures for their sound; if this "
    "lasts, send fewer tracks of sound, or give ffmpeg -max_interleave_delta 1";
constexpr std::string_view kWrongRate =
    "the timestamps count frames at another rate than they come; set the encoder to the camera's true frame rate";
constexpr std::string_view kLater =
    "frames come later than they did: the path is slower, or the camera dropped frames that its timestamps do not "
    "show";
constexpr std::string_view kSlower =
    "frames keep coming later than they did; if the path or the encoder stays this slow, measure the delay again and "
    "restart the encoder; if only the camera's dropped frames can cause it, give --hidden-drops";
constexpr std::string_view kLaterThanDrift =
    "the quickest frames come later than the camera's clock explains; if this lasts, see that any --fps is exact, such "
    "as 59.94, measure the delay again and "
    "restart the encoder; if the path can never slow, give --hidden-drops";
constexpr std::string_view kSlide = "too few pictures have come since a still to show the least delay";

}  // namespace

MachineTime ArrivalFit::Line::at(MachineTime stamp) const {
  const Duration span = stamp - through.stamp;
  return through.arrival + span + from_seconds(to_seconds(span) * drift);
}

Duration ArrivalFit::doubt_of(const Line& line, MachineTime stamp) const {
  const Duration span = std::max(stamp - line.last_stamp, 0ns);
  return from_seconds(to_seconds(span) * line.drift_doubt + to_seconds(std::min(silence_, span)) * line.wander);
}

void ArrivalFit::add(const Frame& frame, std::deque<Captured>& out) {
  held_.push_back(frame);
  if (held_.size() > kMaxFrames) release(guess(), kMeasuring, out);
  if (!frame.arrival) return;
  const Point point{frame.stamp.time, *frame.arrival};
  if (line_ && point.arrival - last_.arrival > kShortestStill) {
    silence_ += point.arrival - last_.arrival;
    silences_.note_silence();
  }
  // Stamps that show a still do not merely count frames.
  if (following_ && held_.size() == 1 && point.stamp - last_.stamp > kShortestStill &&
      point.stamp - last_.stamp > 2 * period()) {
    held_.back().ends_a_still = true;
    late_since_.reset();
  }
  if (following_ && line_ && is_outdated(*line_, point)) measure_afresh(!frame.stamps_jumped);
  last_ = point;
  if (following_ && line_) return follow(*line_, point, out);
  measure(point, out);
}

// In a long silence the clocks may have drifted apart, or the camera may have paused while its stamps did not.
bool ArrivalFit::is_outdated(const Line& line, const Point& point) const {
  return point.arrival - last_.arrival > kLongSilence &&
         (doubt_of(line, point.stamp) > kTooEarly || line.lateness(point) > kLongestPath);
}

// A new slide is large, and so comes a little late. Less than a period cannot be a dropped frame.
void ArrivalFit::pause(Duration so_far, std::deque<Captured>& out) {
  while (following_ && line_ && !held_.empty()) {
    const Frame& frame = held_.front();
    if (!frame.arrival || frame.stamps_jumped || doubt_of(*line_, frame.stamp.time) > kTooEarly) break;
    const bool may_follow_a_drop = frame.may_hide_drops && !frame.ends_a_still &&
                                   line_->lateness({frame.stamp.time, *frame.arrival}) > period() - kTooEarly;
    if (may_follow_a_drop || !late_since_ || *frame.arrival > *late_since_ + kHoldWhileFollowing) break;
    release(line_->at(frame.stamp.time), "", out);
  }
  if (line_ && silence_ > 0ns) release_slides(*line_, out);
  while (so_far > kHoldWhileMeasuring && !held_.empty()) release(guess(), kMeasuring, out);
}

// The line no longer vouches for them, but they came about when it expects, and may be the only pictures for minutes.
void ArrivalFit::release_slides(const Line& line, std::deque<Captured>& out) {
  while (!held_.empty() && held_.front().arrival && held_.front().stamp.time > line.last_stamp + kShortestStill) {
    const MachineTime stamp = held_.front().stamp.time;
    const Duration off = std::chrono::abs(guess() - line.at(stamp));
    const Duration doubt = doubt_of(line, stamp);
    if (off > doubt + kHoldWhileFollowing) return;
    release(guess(), "", out);
    out.back().assumption = kSlide;
    out.back().error += off + doubt;
  }
}

void ArrivalFit::flush(std::deque<Captured>& out) {
  while (!held_.empty()) release(line_ ? line_->at(held_.front().stamp.time) : guess(), kMeasuring, out);
}

void ArrivalFit::follow(const Line& line, const Point& point, std::deque<Captured>& out) {
  const Duration lateness = line.lateness(point);
  // Too early to be one of an uneven stream's rare quick frames. It is left out, since its stamp may be a stray.
  if (line.is_quickest && lateness < -std::max(kTooEarly, tolerance_ / 2))
    return measure_afresh(slower_by_ > 0ns && !held_.back().stamps_jumped);
  if (lateness > tolerance_) return hold_late_frame(line, point, out);
  // After a stall, the frames that were late say nothing of the usual lateness.
  for (const Frame& frame : held_) {
    if (frame.arrival && frame.stamp.time > point.stamp - kHoldWhileFollowing)
      remember({frame.stamp.time, *frame.arrival});
  }
  const bool refits = lateness < -kOnLine / 4 || point.arrival > fitted_at_ + kFitInterval;
  const Line fitted = refits ? fit() : line;
  if (refits) adopt(fitted, point);
  // A queue drains in steps that are too small to be measured afresh, and those would tilt the line.
  if (slower_by_ > 0ns && quick_line_ && quick_line_->lateness(point) < kOnLine + quick_doubt_)
    return measure_as_quick_again();
  // The step was first judged by a line through few frames.
  if (slower_by_ > 0ns && quick_line_ && refits &&
      passes_for_drops(fitted.at(point.stamp) - quick_line_->at(point.stamp), quick_doubt_))
    slower_by_ = {};
  late_since_.reset();
  while (!held_.empty()) release(fitted.at(held_.front().stamp.time), "", out);
}

void ArrivalFit::hold_late_frame(const Line& line, const Point& point, std::deque<Captured>& out) {
  if (!late_since_) late_since_ = point.arrival;
  const bool has_lasted = point.arrival - *late_since_ > kLatenessPassesWithin;
  if (!has_lasted && !has_waited(kHoldWhileFollowing, point.arrival)) return;
  if (std::ranges::any_of(held_, &Frame::stamps_jumped)) return measure_afresh(false);
  const Duration doubt = doubt_of(line, point.stamp);
  if (has_lasted || line.lateness(point) < std::min(2 * doubt, doubt + kOnLine)) return measure_afresh(true);
  const std::string_view cause = catching_up(line) ? "" : kLater;
  while (has_waited(kHoldWhileFollowing, point.arrival)) release(line.at(held_.front().stamp.time), cause, out);
}

void ArrivalFit::measure_afresh(bool same_stamps) {
  compares_lines_ = same_stamps;
  following_ = false;
  points_.clear();
  usual_lateness_ = {};
}

void ArrivalFit::measure_as_quick_again() {
  slower_by_ = {};
  measure_afresh(false);
}

void ArrivalFit::measure(const Point& point, std::deque<Captured>& out) {
  remember(point);
  const Line line = fit();
  const auto is_near = [&](const Point& other) {
    return line.lateness(other) <= std::max(kNear, line.spread) + line.spread;
  };
  const auto first_near = std::ranges::find_if(points_, is_near);
  const Duration usual = nth_lateness(line, first_near, (points_.end() - first_near) * 3 / 4);
  const Duration proof = shows_quickest(line) ? std::min(usual * kProofSpanPerLateness, kLongestProof) : kLongestProof;
  const bool watched =
      point.stamp - first_near->stamp >= kShortestProof && point.stamp - points_.front().stamp >= proof;
  if (!watched || points_.size() < kProof || line.spread > kMostSpread || !is_near(point)) {
    while (held_.size() >= kProof && has_waited(kHoldWhileMeasuring, point.arrival))
      release(guess(), why_no_line(), out);
    return;
  }
  late_since_.reset();
  points_.erase(points_.begin(), first_near);
  following_ = compares_lines_ && matches_last_line(line, point, out);
  if (!compares_lines_ && std::ranges::any_of(held_, &Frame::stamps_jumped)) silences_ = {};
  adopt(line, point);
  following_ = true;
  // A drop among the frames held would have made those before it early, and not late.
  while (!held_.empty()) {
    const Frame& frame = held_.front();
    const bool early = frame.arrival && line.lateness({frame.stamp.time, *frame.arrival}) < -kTooEarly;
    // A backlog tilts the line, which then misplaces the far end of it.
    const bool is_far = to_seconds(point.stamp - frame.stamp.time) * std::abs(line.drift) > to_seconds(kTooEarly);
    release(line.at(frame.stamp.time), early || is_far ? kMeasuring : "", out);
  }
}

bool ArrivalFit::matches_last_line(const Line& line, const Point& point, std::deque<Captured>& out) {
  if (!line_) return false;
  const Line last = *line_;
  const Duration step = line.at(point.stamp) - last.at(point.stamp);
  const Duration doubt = doubt_of(last, point.stamp);
  judge_step(step, doubt);
  if (std::chrono::abs(step) > std::min(std::max(kNear, doubt), period() / 2)) return false;
  // Nothing was dropped, so the last line still holds for frames that were kept through a still.
  while (!held_.empty() && held_.front().stamp.time < last.last_stamp + kShortestStill &&
         doubt_of(last, held_.front().stamp.time) < kOnLine) {
    release(last.at(held_.front().stamp.time), "", out);
  }
  return step < kNear;
}

// A path that slows by just so much looks the same, so it takes the operator's word.
bool ArrivalFit::passes_for_drops(Duration step, Duration doubt) const {
  const bool is_whole = std::chrono::abs((step + period() / 2) % period() - period() / 2) < std::max(kNear, doubt);
  return steps_are_drops_ && held_.back().may_hide_drops && step > 0ns && (is_whole || step > kLongestPath);
}

void ArrivalFit::judge_step(Duration step, Duration doubt) {
  if (passes_for_drops(step, doubt)) return;
  if (slower_by_ == 0ns) quick_line_ = line_;
  quick_doubt_ = slower_by_ == 0ns ? doubt : quick_doubt_ + doubt;
  slower_by_ += step;
  if (slower_by_ < std::max(kTooEarly, quick_doubt_)) slower_by_ = {};
}

// Stills and dropped frames are left out.
Duration ArrivalFit::period() const {
  std::vector<Duration> steps;
  for (size_t at = 1; at < points_.size(); ++at) steps.push_back(points_[at].stamp - points_[at - 1].stamp);
  if (steps.empty()) return 1ns;
  const auto middle = steps.begin() + std::ssize(steps) / 2;
  std::ranges::nth_element(steps, middle);
  std::erase_if(steps, [longest = *middle * 3 / 2](Duration step) { return step > longest; });
  return std::reduce(steps.begin(), steps.end()) / std::ssize(steps);
}

void ArrivalFit::adopt(const Line& line, const Point& point) {
  if (line_ && line_->is_quickest &&
      line.at(point.stamp) < line_->at(point.stamp) - kTooEarly - doubt_of(*line_, point.stamp))
    moved_earlier_ = true;
  const bool is_quickest = (following_ && line_ && line_->is_quickest) || shows_quickest(line);
  line_ = line;
  line_->is_quickest = is_quickest;
  line_->error = error_of(line);
  const MachineTime first = points_.front().stamp;
  if (slower_by_ > 0ns || (!silences_.is_bridging() && quick_frames_have_stopped(*line_))) silences_.note_silence();
  if (slower_by_ == 0ns)
    silences_.follow({first, line.at(first)}, {point.stamp, line.at(point.stamp)}, line_->error,
                     most_slowness(period(), given_rate_));
  silence_ = {};
  fitted_at_ = point.arrival;
  const auto count = std::ssize(points_);
  usual_lateness_ = nth_lateness(line, points_.begin(), count * 3 / 4);
  // Sound's frames beat against the pictures, which are then slow for long stretches. But a hidden drop must still
  // show.
  tolerance_ = std::max(kOnLine + nth_lateness(line, points_.begin(), count / 2),
                        std::min(usual_lateness_, period() - kTooEarly));
}

void ArrivalFit::remember(const Point& point) {
  if (!points_.empty() && point.stamp <= points_.back().stamp) return;
  points_.push_back(point);
  const Duration window = std::max(kShortestWindow, usual_lateness_ * kWindowPerLateness);
  const auto is_old = [&](Duration age) {
    return age > window && (points_.size() > kLeastPoints || age > kLongestQuietWindow);
  };
  while (is_old(point.stamp - points_.front().stamp) || points_.size() > kMaxFrames) points_.pop_front();
}

// Halfway may lie in a silence, where the line would hang on the few frames at one side of it.
MachineTime ArrivalFit::middle() const {
  const MachineTime first = points_.front().stamp;
  const auto are_far_apart = [](const Point& one, const Point& next) { return next.stamp - one.stamp > kLongSilence; };
  if (std::ranges::adjacent_find(points_, are_far_apart) == points_.end())
    return first + (points_.back().stamp - first) / 2;
  MachineTime mean = first;
  for (const Point& point : points_) mean += (point.stamp - first) / std::ssize(points_);
  return mean;
}

// Of the lines under every point, the one nearest to them is the edge of their lower hull that is under their middle.
ArrivalFit::Line ArrivalFit::fit() const {
  const auto drift_between = [](const Point& from, const Point& to) {
    return to_seconds(to.arrival - from.arrival) / to_seconds(to.stamp - from.stamp) - 1;
  };
  std::vector<Point> hull;
  for (const Point& point : points_) {
    while (hull.size() > 1 && drift_between(hull[hull.size() - 2], hull.back()) >= drift_between(hull.back(), point)) {
      hull.pop_back();
    }
    hull.push_back(point);
  }
  Line line{.through = hull.back(), .last_stamp = hull.back().stamp, .drift_doubt = 2 * kMaxDrift};
  if (hull.size() == 1) return line;
  const auto edge_end = std::ranges::lower_bound(hull.begin() + 1, hull.end() - 1, middle(), {}, &Point::stamp);
  line.drift = std::clamp(drift_between(*std::prev(edge_end), *edge_end), -kMaxDrift, kMaxDrift);
  line.through = std::ranges::min(hull, {}, [&](const Point& point) { return line.lateness(point); });
  // The quickest frame that could come is about as far below the quickest that has, as the next few are above it.
  line.spread = nth_lateness(line, points_.begin(), std::min<int64_t>(kProof, std::ssize(points_)) - 1);
  line.through.arrival -= std::min(line.spread, kMostSpread);
  const double tilt = to_seconds(std::max(line.spread, kLeastWobble)) / to_seconds(line.last_stamp - hull[0].stamp);
  line.drift_doubt = std::min(line.drift_doubt, tilt);
  line.wander = std::abs(line.drift) +
                std::min(to_seconds(kUsualWander) / to_seconds(line.last_stamp - hull[0].stamp), kMaxDrift);
  return line;
}

Duration ArrivalFit::nth_lateness(const Line& line, const std::deque<Point>::const_iterator& from, int64_t rank) const {
  std::vector<Duration> all(points_.end() - from);
  std::transform(from, points_.end(), all.begin(), [&](const Point& point) { return line.lateness(point); });
  std::ranges::nth_element(all, all.begin() + rank);
  return all[rank];
}

bool ArrivalFit::shows_quickest(const Line& line) const {
  const Duration quickest = std::min(line.spread, kMostSpread);
  const int64_t quick =
      std::ranges::count_if(points_, [&](const Point& point) { return line.lateness(point) <= quickest + kNear; });
  const int64_t all = std::ssize(points_);
  if (2 * quick > all) return true;
  const size_t sounds = held_.back().sound_tracks;
  if (sounds == 1) return quick >= kProof;  // one track's waits are spread evenly
  // A relay may have stripped the sound that they waited for.
  const auto wait_of = [&](int64_t rank) { return nth_lateness(line, points_.begin(), rank) - quickest; };
  const bool wait_as_for_sound = wait_of(all * 3 / 4) > kLeastUsualWait && wait_of(all * 9 / 10) < kLongestSoundFrame;
  const bool may_beat = sounds > 1 || wait_as_for_sound || kQuickOneIn * quick < all;
  const bool has_seen_beat =
      points_.back().stamp - points_.front().stamp > kLongestBeat || points_.size() == kMaxFrames;
  return may_beat ? has_seen_beat && quick >= 2 * kProofAmongSlowFrames : quick >= kProofAmongSlowFrames;
}

// Frames crowd against the least delay, so the quickest few show how far off it can be. Those that wait for one track
// of sound are spread evenly instead, and jitter on top of that thins out the quickest.
Duration ArrivalFit::error_of(const Line& line) const {
  const int64_t count = std::ssize(points_);
  const auto behind_quickest = [&](int64_t rank) {
    return nth_lateness(line, points_.begin(), rank) - std::min(line.spread, kMostSpread);
  };
  const Duration quick_spread = behind_quickest(std::min(kQuickFrames - 1, count / 2));
  const size_t sounds = held_.back().sound_tracks;
  if (sounds == 0) return std::min(quick_spread, kOnLine);
  const Duration usual = behind_quickest(count * 3 / 4);
  if (sounds > 1 || usual < kLeastUsualWait) return quick_spread;
  const double thinning = std::sqrt(to_seconds(jitter()) * to_seconds(usual) / static_cast<double>(count));
  return std::max(line.spread, std::clamp(2 * quick_spread, from_seconds(kLeastErrorPerThinning * thinning),
                                          from_seconds(kMostErrorPerThinning * thinning)));
}

// A wait for one track changes by one of two amounts from each frame to the next. The rest is the path's.
Duration ArrivalFit::jitter() const {
  constexpr size_t kStrayOneIn = 40;  // at each end
  std::vector<Duration> changes;
  for (size_t at = 1; at < points_.size(); ++at)
    changes.push_back((points_[at].arrival - points_[at - 1].arrival) - (points_[at].stamp - points_[at - 1].stamp));
  std::ranges::sort(changes);
  if (changes.size() < kProof) return kLongestPath;
  const size_t first = changes.size() / kStrayOneIn;
  const size_t last = changes.size() - 1 - first;
  size_t split = last;
  for (size_t at = first + 1; at < last; ++at) {
    if (changes[at] - changes[at - 1] > changes[split] - changes[split - 1]) split = at;
  }
  return std::max(changes[split - 1] - changes[first], changes[last] - changes[split]);
}

// A path that slows by less than frames usually wait makes none of them late. It would move the line in half a window.
bool ArrivalFit::quick_frames_have_stopped(const Line& line) const {
  if (!line.is_quickest || line.error > kNear) return false;
  int64_t quick = 0;
  MachineTime last_quick{};
  for (const Point& point : points_) {
    if (line.lateness(point) > line.spread + kNear) continue;
    ++quick;
    last_quick = point.stamp;
  }
  const Duration window = points_.back().stamp - points_.front().stamp;
  return quick >= kQuickFrames && points_.back().stamp - last_quick > std::max(kShortestStill, window / 4);
}

bool ArrivalFit::catching_up(const Line& line) const {
  std::array least{Duration::max(), Duration::max()};  // in each half of the frames held
  for (size_t i = 0; i < held_.size(); ++i) {
    const Frame& frame = held_[i];
    Duration& half = least[2 * i / held_.size()];
    if (frame.arrival) half = std::min(half, line.lateness({frame.stamp.time, *frame.arrival}));
  }
  return least[0] != Duration::max() && least[1] < least[0] - std::max(tolerance_, kShortestDrop);
}

bool ArrivalFit::has_waited(Duration span, MachineTime now) const {
  const auto first = std::ranges::find_if(held_, [](const Frame& frame) { return frame.arrival.has_value(); });
  return first != held_.end() && now - first->arrival.value_or(now) > span;
}

// For the first frame held: by the quickest of them all.
MachineTime ArrivalFit::guess() const {
  std::optional<MachineTime> least;
  for (const Frame& frame : held_) {
    if (!frame.arrival) continue;
    least =
        std::min(least.value_or(MachineTime::max()), *frame.arrival - (frame.stamp.time - held_.front().stamp.time));
  }
  return least.value_or(MachineTime{});
}

std::string_view ArrivalFit::why_no_line() const {
  constexpr Duration kShowsWithin = 4s;
  constexpr int kMoreThanJitter = 200;  // one part in this many
  const Duration arrivals = points_.back().arrival - points_.front().arrival;
  if (arrivals < kShowsWithin) return kMeasuring;
  const Duration stamps = points_.back().stamp - points_.front().stamp;
  return std::chrono::abs(arrivals - stamps) > arrivals / kMoreThanJitter ? kWrongRate : kUneven;
}

void ArrivalFit::release(MachineTime time, std::string_view doubt, std::deque<Captured>& out) {
  if (slower_by_ > 0ns && doubt.empty()) doubt = kSlower;
  Captured& captured = out.emplace_back(Captured{time, doubt.empty() ? held_.front().stamp.doubt : doubt});
  if (captured.doubt.empty() && line_ && !line_->is_quickest) {
    captured.assumption = kFewQuick;
    captured.error = usual_lateness_;
  }
  if (captured.doubt.empty() && line_) {
    captured.widen_to(line_->error, kFewQuick);
    const Duration unexplained = silences_.unexplained({held_.front().stamp.time, time});
    if (!steps_are_drops_) captured.widen_to(unexplained + line_->error / 2, kLaterThanDrift);
  }
  held_.pop_front();
}

}  // namespace framealign::media
