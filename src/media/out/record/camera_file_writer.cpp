#include "media/out/record/camera_file_writer.h"

#include <algorithm>
#include <ranges>

#include "media/out/selection.h"
#include "media/out/timecode.h"

// When a file starts and ends. Its samples are made in the two files beside this one.
namespace framealign::media {
namespace {

constexpr Duration kLongestHole = 1h;         // a sample's duration has 32 bits
constexpr Duration kLeastStep = 4ms;          // of the time of day, that moves a picture
constexpr Duration kLeastStepAtAJump = 20ms;  // which is measured only so well
constexpr Duration kLeastJump = 5s;
constexpr Duration kEraShowsWithin = 1s;  // in the time of day
constexpr Duration kLongestGop = 30s;     // that sound waits out

}  // namespace

PictureHead CameraFileWriter::head_of(const Frame& frame) {
  const std::optional<Codec> codec = codec_of(frame.header.format);
  return codec && is_video(*codec) ? read_picture_head(*codec, frame.payload.view()) : PictureHead{};
}

// With intra refresh, how long a decoder that starts at this keyframe takes to have a whole picture.
Duration CameraFileWriter::refresh_time(const Frame& keyframe) {
  return head_of(keyframe).recovers_after.value_or(0) * keyframe.header.rate.period();
}

CameraFileWriter::CameraFileWriter(State state, std::optional<Bounds> bounds, Calendar calendar, GapIndex& gaps)
    : state_(std::move(state)), bounds_(bounds), calendar_(calendar), gaps_(gaps), anchor_(state_.slots.known_tick) {
  for (const State::Track& track : state_.tracks) orders_.push_back(track.order);
}

// How far clocks were set between two times of one era. At a new era it is cluster time that jumps.
Duration CameraFileWriter::steps_between(ClusterTime from, ClusterTime to, uint32_t era) const {
  const View& view = calendar_.view();
  Duration total{};
  for (const DaySegment& segment : view.day) {
    if ((segment.start <= from) == (segment.start <= to)) continue;
    const auto begins_era = [&](const Skip& skip) {
      return skip.to - skip.length <= segment.start && segment.start <= skip.to + kEraShowsWithin;
    };
    const Duration step = calendar_.time_of_day(segment.start, era) - calendar_.time_of_day(segment.start - 1ns, era);
    if (std::chrono::abs(step) > kLeastStep && std::ranges::none_of(view.skips, begins_era)) total += step;
  }
  return to < from ? -total : total;
}

// The same, from the anchor. Nodes may come back from a restart with other times of day.
Duration CameraFileWriter::steps_until(ClusterTime time) const {
  if (anchor_ == ClusterTime{}) return {};
  uint32_t former_era = anchor_era_;
  if (former_era == 0) former_era = std::chrono::abs(time - anchor_) < kLeastJump ? era_ : calendar_.era_at(anchor_);
  const std::optional<Duration> lead = former_era != era_ ? calendar_.measured_lead(former_era, era_) : std::nullopt;
  if (!lead) return steps_between(anchor_, time, era_);
  const Duration step = calendar_.time_of_day(time, era_) - calendar_.time_of_day(time - *lead, former_era);
  return steps_between(anchor_, time - *lead, former_era) + (std::chrono::abs(step) > kLeastStepAtAJump ? step : 0ns);
}

// How far the calendar has moved the anchor since it was written, as when the nodes lose or regain their memory.
Duration CameraFileWriter::redating() const {
  return anchor_era_ != 0 && anchor_era_ == era_ ? calendar_.time_of_day(anchor_, era_) - anchor_day_ : 0ns;
}

WallTime CameraFileWriter::time_of_day_at(ClusterTime time) const {
  return calendar_.time_of_day(time, era_) - steps_until(time) - redating();
}

bool CameraFileWriter::has_true_time_at(ClusterTime time) const {
  const bool is_misdated = std::chrono::abs(redating()) > kLeastStep && calendar_.is_remembered(time, era_);
  return !is_misdated && steps_until(time) == 0ns;
}

// A file that goes on knows its time of day better than a guess does.
void CameraFileWriter::anchor_at(ClusterTime time, bool goes_on) {
  const bool keeps_its_own = goes_on && !calendar_.is_remembered(time, era_);
  anchor_day_ = keeps_its_own ? time_of_day_at(time) : calendar_.time_of_day(time, era_);
  std::tie(anchor_, anchor_era_) = std::pair(time, era_);
}

// After a restart, the file's last picture tells what time of day the nodes gave it before they forgot.
void CameraFileWriter::recall_anchor(const EntryHeader& next) {
  const MovieLayout& layout = state_.layout;
  const int64_t pts = state_.tracks[0].clock.greatest_pts;
  if (pts == TrackClock::kNever || !next.is_placed() || std::chrono::abs(next.capture - anchor_) >= kLeastJump ||
      calendar_.is_remembered(anchor_, next.era))
    return;
  // The anchor is the picture that was decoded last. The file ends with the last of its bundle to be shown.
  const Duration period = next.rate.period();
  const int64_t size = std::ssize(state_.tracks[0].clock.bundle_pts);
  const ClusterTime next_bundle = next.bundle_time + period * (next.bundle_offset == 0 ? 0 : size);
  anchor_ += period * std::max<int64_t>(std::min((next_bundle - anchor_ + period / 2) / period, size) - 1, 0);
  const WallTime day = calendar_.time_of_day(anchor_, next.era);
  const int64_t behind = layout.first_frame + pts / layout.ticks_per_frame() - frame_number_at(day, layout.rate());
  anchor_day_ = day + layout.rate().period() * behind;
  anchor_era_ = next.era;
}

std::string CameraFileWriter::timecode_at(const EntryHeader& frame, ClusterTime time) const {
  FrameRate rate = is_sound(frame.format) ? state_.layout.rate() : rate_for_files(frame.rate);
  if (is_sound(frame.format) && state_.part == 0 && !pictures_.empty())
    rate = rate_for_files(pictures_.front().frame.header.rate);
  return timecode_of(frame_number_at(time_of_day_at(time), rate), rate);
}

void CameraFileWriter::add(const Frame& frame, size_t track, bool follows_on, bool on_air) {
  const EntryHeader& header = frame.header;
  if (track == 0 && !has_pictures_ && anchor_era_ == 0 && follows_on) recall_anchor(header);
  has_pictures_ = has_pictures_ || track == 0;
  const Position stands_at = follows_on ? orders_[track].next : header.position();
  const bool is_decodable = orders_[track].admit(header, follows_on);
  if (has_passed_the_end(header, track)) {
    if (track == 0 && !pictures_.empty()) {
      const EntryHeader& last = pictures_.back().frame.header;
      holds_through_the_end_ |= stands_at == Position{last.run, last.index + 1};
    }
    return;
  }
  if (header.capture < bounds_in(header.era).start && (track != 0 || !is_decodable)) return;
  if (is_decodable)
    return (track == 0 ? pictures_ : sounds_).push_back({frame, track, stands_at, ClusterTime::max(), on_air});
  // An open GOP's first keyframe brings some that were shown before it, and before the recording.
  if (state_.part == 0 && header.seq < header.index && header.capture < start_of_recording_) return;
  const uint32_t era_being_written = std::exchange(era_, header.era);
  leave_out(frame, header.capture, "undecodable");
  era_ = era_being_written;
}

bool CameraFileWriter::waits_with(const Camera& log, Position position) const {
  return std::ranges::any_of(std::array{&pictures_, &sounds_}, [&](const std::deque<Pending>* waiting) {
    const auto first = std::ranges::find(*waiting, &log, [](const Pending& each) { return each.frame.camera; });
    return first != waiting->end() && first->frame.header.position() == position;
  });
}

std::vector<CameraFileWriter::Passage> CameraFileWriter::cut(ClusterTime now, bool last) {
  for (Pending& sound : sounds_) sound.since = std::min(sound.since, now);
  if (state_.part == 0 && !ready_to_start(now, last)) return {};
  while (!pictures_.empty()) {
    if (!pictures_.front().frame.header.key) {
      write_picture();
    } else if (!write_keyframe(now, last)) {
      break;
    }
  }
  write_sound_before(pictures_.empty() ? ClusterTime::max() : pictures_.front().frame.header.capture,
                     last ? now : now - kLongestGop);
  if (last && bounds_ && shows_pictures_)
    note_hole_before(frame_number_at(time_of_day_at(bounds_in(era_).end), state_.layout.rate()), 1);
  note_progress();
  part_is_new_ = false;
  return std::exchange(passages_, {});
}

// What still waits must come again after a restart. That is sound, or pictures from a keyframe on.
void CameraFileWriter::note_progress() {
  const bool is_intact = !pictures_.empty() && follows_on(pictures_.front());
  for (size_t track = 0; track < kMaxTracks; ++track) state_.tracks[track].order = orders_[track];
  for (const Pending& sound : sounds_ | std::views::reverse)
    state_.tracks[sound.track].order = {.next = sound.frame.header.position(), .intact = true};
  if (pictures_.empty()) return;
  state_.tracks[0].order = {.next = pictures_.front().stands_at, .intact = is_intact};
}

void CameraFileWriter::emit(Sample sample) {
  if (passages_.empty() || passages_.back().part != state_.part) passages_.push_back({state_.part});
  if (passages_.back().layout.tracks.size() != state_.layout.tracks.size()) passages_.back().layout = state_.layout;
  int64_t& length = passages_.back().contents.length;
  length = std::max(length, av_rescale_q(sample.pts + sample.duration, state_.layout.tick_of(sample.track),
                                         state_.layout.tick_of(0)));
  bytes_ += sample.payload.size();
  passages_.back().samples.push_back(std::move(sample));
}

void CameraFileWriter::leave_out(const Frame& frame, ClusterTime time, std::string_view reason) {
  gaps_.add_left_out(frame.camera->name, frame.header, timecode_at(frame.header, time), reason);
  if (!bounds_)
    leftovers_.push_back({frame.camera->name, {frame.header, frame.payload}, timecode_at(frame.header, time), reason});
}

void CameraFileWriter::note_written(const Frame& frame, ClusterTime time) {
  const EntryHeader& header = frame.header;
  PartContents& contents = passages_.back().contents;
  contents.add(PartContents::OfLog{frame.camera->name, Range::of(header.position())});
  contents.last_time = std::max(contents.last_time, header.bundle_time);
  if (header.key && !is_sound(header.format)) contents.last_keyframe = header.position();
  if (!header.is_placed() && !is_outside(header))
    gaps_.add_unsynced(frame.camera->name, header, timecode_at(frame.header, time));
}

void CameraFileWriter::count_missing(int64_t pictures) {
  if (pictures <= 0) return;
  gaps_.missing_pictures[state_.camera] += static_cast<uint64_t>(pictures);
  gaps_.newly_missing += static_cast<uint64_t>(pictures);
}

ClipBounds CameraFileWriter::bounds_in(uint32_t era) const {
  return bounds_ ? bounds_->in_era(calendar_, era) : Bounds{{}, ClusterTime::max()};
}

bool CameraFileWriter::is_shown(const EntryHeader& picture) const {
  return !bounds_in(picture.era).is_before_start(picture);
}

// A run does not come back, though a bundle that straddles a jump has the old era's time in frames of the new.
bool CameraFileWriter::has_passed_the_end(const EntryHeader& frame, size_t track) {
  if (bounds_in(frame.era).is_past_end(frame)) runs_past_the_end_[track] = frame.run;
  return bounds_ && runs_past_the_end_[track] == frame.run;
}

bool CameraFileWriter::is_outside(const EntryHeader& frame) const {
  return !is_shown(frame) || bounds_in(frame.era).is_past_end(frame);
}

// A backlog comes track by track, so sound's wait for a picture counts from when it came. A clip can wait to its end.
bool CameraFileWriter::ready_to_start(ClusterTime now, bool last) {
  const auto shown = std::ranges::find_if(pictures_, [&](const Pending& each) { return is_shown(each.frame.header); });
  if (shown == pictures_.end() && last && holds_through_the_end_) {
    drop_needless_lead_in(pictures_.back().frame.header.era);
    return shows_pictures_ = true;
  }
  if (shown == pictures_.end()) {
    if (last) pictures_.clear();
    return last || (!bounds_ && (sounds_.empty() || now >= sounds_.front().since + kOtherTracksShowWithin));
  }
  const ClusterTime start = bounds_in(shown->frame.header.era).start;
  if (!last && now < std::max(pictures_.front().frame.header.instant, start) + kSoundShowsWithin) return false;
  if (!bounds_) return true;
  const EntryHeader first = shown->frame.header;
  if (first.key && shown->stands_at == Position{first.run, 0}) pictures_.erase(pictures_.begin(), shown);
  drop_needless_lead_in(first.era);
  return true;
}

// A clip's pictures are decoded from the last keyframe that makes the first of them whole.
void CameraFileWriter::drop_needless_lead_in(uint32_t era) {
  era_ = era;
  const ClusterTime start = bounds_in(era_).start;
  const Frame* first = nullptr;
  bool is_whole = false;
  for (const Pending& picture : pictures_) {
    const Frame& frame = picture.frame;
    if (!frame.header.key || capture_of(frame.header) > start) continue;
    const bool makes_whole = capture_of(frame.header) + refresh_time(frame) <= start;
    if (makes_whole || first == nullptr) first = &frame;
    is_whole = is_whole || makes_whole;
  }
  if (first == nullptr) return;
  if (!is_whole) lead_needed_ = refresh_time(*first) + 2 * first->header.rate.period();
  const ClusterTime from = capture_of(first->header);
  while (&pictures_.front().frame != first) pictures_.pop_front();
  std::erase_if(pictures_, [&](const Pending& picture) { return capture_of(picture.frame.header) < from; });
  // Readers start at the last keyframe before the first picture that is shown.
  for (Pending& picture : pictures_) {
    EntryHeader& header = picture.frame.header;
    const ClusterTime capture = capture_of(header);
    if (capture > from && capture <= start + header.rate.period() && refresh_time(picture.frame) > 0ns)
      header.key = false;
  }
}

// From the end of that track so far.
Duration CameraFileWriter::step_to(ClusterTime time, size_t track) const {
  const MovieLayout& layout = state_.layout;
  const Duration length(layout.format_of(track) == nullptr ? 0
                                                           : av_rescale_q(state_.tracks[track].clock.greatest_pts,
                                                                          layout.tick_of(track), kNanoseconds));
  return time_of_day_at(time) - time_of_frame(layout.first_frame, layout.rate()) - length;
}

bool CameraFileWriter::goes_on_at(ClusterTime time, size_t track) const {
  const MovieLayout& layout = state_.layout;
  const Duration step = step_to(time, track);
  return !part_is_over_ && !part_is_ending_ && bytes_ < most_bytes_ && !sound_runs_long(time) &&
         has_true_time_at(time) && step > -kStepBack && step < kLongestHole &&
         timecode_counts_on(layout.first_frame, frame_number_at(time_of_day_at(time), layout.rate()), layout.rate());
}

// `time` is the first track's start, and `earliest` that of all.
void CameraFileWriter::start_part(MovieLayout::Track first, ClusterTime time, ClusterTime earliest) {
  const bool starts_a_clip = bounds_ && state_.part == 0;
  const bool starts_with_sound = !starts_a_clip && (first.number != 0 || earliest < time);
  ++state_.part;
  part_is_over_ = part_is_ending_ = false;
  anchor_at(time, false);
  part_is_new_ = true;
  bytes_ = 0;
  surpluses_ = {};
  state_.takes_new_sound = true;
  state_.layout.tracks = {std::move(first)};
  // Sound is not moved to a frame's tick, so its file starts at the tick before.
  const Duration early = starts_with_sound ? state_.layout.rate().period() / 2 : 0ns;
  state_.layout.first_frame =
      frame_number_at(time_of_day_at(starts_a_clip ? bounds_in(era_).start : earliest) - early, state_.layout.rate());
  for (State::Track& track : state_.tracks) track.clock = {};
  next_picture_.reset();
  last_shift_.reset();
}

}  // namespace framealign::media
