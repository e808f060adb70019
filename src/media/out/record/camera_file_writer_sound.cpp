#include <algorithm>
#include <array>
#include <numeric>

#include "media/out/record/camera_file_writer.h"
#include "media/out/silence.h"
#include "media/out/timecode.h"

namespace framealign::media {
namespace {

constexpr Duration kGuessesWander = 250ms;
constexpr Duration kGuessesCatchUpWithin = 1s;
constexpr Duration kLongestSilence = 24h;
constexpr Duration kMostSurplus = 40ms;   // a picture at 25 fps
constexpr Duration kShortestPart = 1min;  // that is ended for a surplus

std::optional<TrackFormat> sound_format_of(const Frame& frame) {
  const EntryHeader& header = frame.header;
  return is_sound(header.format) ? TrackFormat::of(header.format, header.rate, frame.payload.view()) : std::nullopt;
}

bool is_guessed(const EntryHeader& header) { return header.kind == EntryKind::unsynced && header.basis == Basis::none; }

}  // namespace

bool CameraFileWriter::takes(size_t track, const TrackFormat& sound) const {
  const TrackFormat* known = state_.layout.format_of(track);
  return known == nullptr ? state_.takes_new_sound : sound.continues(*known);
}

// Each of the file's tracks has a frame waiting.
bool CameraFileWriter::has_heard_all_sound() const {
  return std::ranges::all_of(state_.layout.tracks, [this](const MovieLayout::Track& track) {
    return track.number == 0 || std::ranges::find(sounds_, track.number, &Pending::track) != sounds_.end();
  });
}

bool CameraFileWriter::sound_has_changed() const {
  std::array<bool, kMaxTracks> seen{};
  return std::ranges::any_of(sounds_, [&](const Pending& sound) {
    const auto format = std::exchange(seen[sound.track], true) ? std::nullopt : sound_format_of(sound.frame);
    return format && !takes(sound.track, *format);
  });
}

bool CameraFileWriter::has_passed(const EntryHeader& sound) {
  const MovieLayout& layout = state_.layout;
  if (layout.format_of(0) == nullptr) return false;
  const uint32_t era_being_written = std::exchange(era_, sound.era);
  const auto is_earlier = [&](const EntryHeader& frame) {
    return time_of_day_at(capture_of(frame)) < time_of_frame(layout.first_frame, layout.rate());
  };
  // Pictures that are as early begin another file.
  const bool has_passed = is_earlier(sound) && std::ranges::none_of(pictures_, [&](const Pending& picture) {
                            return is_earlier(picture.frame.header);
                          });
  era_ = era_being_written;
  return has_passed;
}

// What has waited since `give_up_through` waits no more.
void CameraFileWriter::write_sound_before(ClusterTime until, ClusterTime give_up_through) {
  std::array<bool, kMaxTracks> waits{};
  std::deque<Pending> all = std::exchange(sounds_, {});
  for (auto sound = all.begin(); sound != all.end(); ++sound) {
    bool& its_track_waits = waits[sound->track];
    its_track_waits = its_track_waits || sound->frame.header.capture >= until ||
                      !write_sound(*sound, {std::next(sound), all.cend()}, sound->since > give_up_through);
    if (its_track_waits) sounds_.push_back(std::move(*sound));
  }
}

// How much too late the frames after it show its time to be. Empty if too few have come to tell.
std::optional<Duration> CameraFileWriter::lateness_of_guess(const Pending& sound, const Later& later,
                                                            Duration period) const {
  const ClusterTime time = capture_of(sound.frame.header);
  Duration counted{};
  Duration lateness{};
  for (const Pending& other : later) {
    if (other.track != sound.track) continue;
    counted += period;
    lateness = std::max(lateness, time + counted - capture_of(other.frame.header));
    if (counted >= kGuessesCatchUpWithin) return lateness;
  }
  return std::nullopt;
}

// False if it waits to see whether it follows a hole.
bool CameraFileWriter::fill_before(const Pending& sound, const Later& later, int64_t pts, FrameRate rate,
                                   bool may_wait) {
  const int64_t duration = rate.seconds;
  const AVRational tick = state_.layout.tick_of(sound.track);
  const State::Track& so_far = state_.tracks[sound.track];
  const bool has_begun = so_far.clock.greatest_pts != TrackClock::kNever && so_far.counted != TrackClock::kNever;
  const int64_t lead = pts - (has_begun ? so_far.counted : 0);
  if (is_guessed(sound.frame.header) && lead >= duration && lead < to_ticks(kGuessesWander, tick)) {
    // A short hole looks like a late guess, except that it lasts.
    const std::optional<Duration> lateness = lateness_of_guess(sound, later, rate.period());
    if (!lateness && has_begun && may_wait) return false;
    const int64_t late_by = lateness ? to_ticks(*lateness, tick) : lead;
    if (lead - late_by >= duration) fill_with_silence(sound, pts - late_by, duration, 0ns);
  }
  fill_with_silence(sound, pts, duration, is_guessed(sound.frame.header) ? kGuessesWander : 0ns);
  return true;
}

// False if it waits for the next part, or to see whether it follows a hole.
bool CameraFileWriter::write_sound(const Pending& sound, const Later& later, bool may_wait) {
  const EntryHeader& header = sound.frame.header;
  era_ = header.era;
  const auto give_up = [&](std::string_view reason) {
    leave_out(sound.frame, header.capture, reason);
    return true;
  };
  const std::optional<TrackFormat> format = sound_format_of(sound.frame);
  if (!format) return give_up(Leftover::kUnknownFormat);
  const auto track = static_cast<uint32_t>(sound.track);
  MovieLayout& layout = state_.layout;
  const bool is_alone = layout.format_of(0) == nullptr;
  if (is_alone && (state_.part == 0 || !takes(track, *format) || !goes_on_at(header.capture, track)))
    start_part({track, *format}, header.capture, header.capture);
  const Duration into_file = time_of_day_at(header.capture) - time_of_frame(layout.first_frame, layout.rate());
  if (!is_alone) {
    const ClusterTime latest = std::max(header.capture, capture_of(last_picture_.value_or(header)));
    const bool is_for_next_part = part_is_over_ || step_to(latest) <= -kStepBack || !takes(track, *format);
    // Only a file's first write can have samples from before its start.
    const bool is_too_early = into_file < 0ns && !part_is_new_ && step_to(latest) > -kStepBack;
    if (is_for_next_part && !is_too_early && may_wait) return false;
    if (is_for_next_part && !is_too_early && hands_back_strays_)
      return strays_.emplace(sound.frame.camera, header.position()).second;
    if (is_for_next_part || is_too_early) return give_up(name_of(GapReason::awaiting_keyframe));
  }
  if (layout.format_of(track) == nullptr)
    layout.tracks.insert(std::ranges::upper_bound(layout.tracks, track, {}, &MovieLayout::Track::number),
                         {track, *format});
  const int64_t pts = to_ticks(is_alone ? std::max(into_file, 0ns) : into_file, layout.tick_of(track));
  if (!fill_before(sound, later, pts, format->rate, may_wait)) return false;
  note_surplus(sound, pts);
  emit_sound(sound, sound.frame.payload, pts, format->rate.seconds);
  note_written(sound.frame, header.capture);
  return true;
}

// Editors and converters count samples from the file's start. They would play sound early that begins late, follows a
// hole, or has a slow clock.
void CameraFileWriter::fill_with_silence(const Pending& sound, int64_t pts, int64_t duration, Duration may_wander) {
  State::Track& track = state_.tracks[sound.track];
  const int64_t last = track.clock.greatest_pts;
  const int64_t last_duration = sound_durations_[sound.track] > 0 ? sound_durations_[sound.track] : duration;
  const int64_t end = last == TrackClock::kNever ? std::min<int64_t>(pts, 0) : last + last_duration;
  if (last == TrackClock::kNever || track.counted == TrackClock::kNever) track.counted = end;
  const AVRational tick = state_.layout.tick_of(sound.track);
  const int64_t wander = to_ticks(may_wander, tick);
  const bool follows_a_hole = pts - end >= std::max(wander, duration * 3 / 4);
  if (!follows_a_hole && pts - track.counted < std::max(wander, duration)) return;
  const Bytes silence = pts - end <= to_ticks(kLongestSilence, tick) ? silence_like(sound.frame) : Bytes();
  if (silence.empty()) track.counted = pts;
  const int64_t count = (pts - track.counted + duration / 2) / duration;
  const int64_t from = follows_a_hole ? end : std::midpoint(last, pts);
  for (int64_t each = 0; each < count; ++each) emit_sound(sound, silence, from + (pts - from) * each / count, duration);
}

void CameraFileWriter::note_surplus(const Pending& sound, int64_t pts) {
  const EntryHeader& header = sound.frame.header;
  if (is_guessed(header)) return;
  const Duration surplus(
      av_rescale_q(state_.tracks[sound.track].counted - pts, state_.layout.tick_of(sound.track), kNanoseconds));
  Surplus& known = surpluses_[sound.track];
  known.length = surplus;
  if (surplus >= 2 * kMostSurplus && !std::exchange(known.has_a_row, true))
    gaps_.add_surplus(sound.frame.camera->name, timecode_at(header, header.capture));
}

// A fast clock makes more samples than there is time for. None may be dropped, so only a new file mends the count.
bool CameraFileWriter::sound_runs_long(ClusterTime time) const {
  return std::ranges::max(surpluses_, {}, &Surplus::length).length >= kMostSurplus &&
         time_of_day_at(time) - time_of_frame(state_.layout.first_frame, state_.layout.rate()) >= kShortestPart;
}

void CameraFileWriter::emit_sound(const Pending& sound, Bytes payload, int64_t pts, int64_t duration) {
  Sample sample = state_.tracks[sound.track].clock.next(sound.frame.header, std::move(payload), pts, duration);
  sample.track = sound.track;
  state_.tracks[sound.track].counted += duration;
  sound_durations_[sound.track] = duration;
  emit(std::move(sample));
}

}  // namespace framealign::media
