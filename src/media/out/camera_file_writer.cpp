#include "media/out/camera_file_writer.h"

#include <algorithm>
#include <array>
#include <utility>

#include "media/common/video_syntax.h"
#include "media/out/selection.h"
#include "media/out/timecode.h"
#include "time/clock/time_of_day.h"

namespace framealign::media {
namespace {

constexpr Duration kLongestPause = 2s;        // between two frames of a camera that is running
constexpr Duration kPictureShowsWithin = 3s;  // of its sound, if there is one
constexpr Duration kStepBack = 500ms;
constexpr Duration kLongestHole = 1h;  // a sample's duration has 32 bits

std::optional<TrackFormat> format_of(const Frame& frame) {
  return TrackFormat::of(frame.header.format, frame.header.rate, frame.payload.view());
}

PictureHead head_of(const Frame& frame) {
  const std::optional<Codec> codec = codec_of(frame.header.format);
  return codec && is_video(*codec) ? read_picture_head(*codec, frame.payload.view()) : PictureHead{};
}

// With intra refresh, how long a decoder that starts at this keyframe takes to have a whole picture.
Duration refresh_time(const Frame& keyframe) {
  return head_of(keyframe).recovers_after.value_or(0) * keyframe.header.rate.period();
}

}  // namespace

CameraFileWriter::CameraFileWriter(State state, std::optional<Bounds> bounds, const View& view, GapIndex& gaps)
    : state_(std::move(state)), bounds_(bounds), view_(view), gaps_(gaps) {
  for (const State::Track& track : state_.tracks) orders_.emplace_back(track.order);
}

WallTime CameraFileWriter::time_of_day_at(ClusterTime time) const {
  return time_of_day(view_, time).value_or(WallTime{});
}

std::string CameraFileWriter::timecode_at(ClusterTime time) const {
  const FrameRate rate = state_.layout.rate();
  return timecode_of(frame_number_at(time_of_day_at(time), rate), rate);
}

void CameraFileWriter::add(const Frame& frame, size_t track, uint64_t group) {
  DecodeOrder& order = orders_[track];
  const uint64_t since = order.oldest_group().value_or(group);
  pending_since_ = pending_.empty() ? since : std::min(pending_since_, since);
  DecodeOrder::Released released;
  order.add_in_capture_order(frame, group, released);
  for (Frame& next : released.decodable) {
    if (!bounds_ || next.header.bundle_time <= bounds_->end) pending_.push_back({std::move(next), track});
  }
  for (const EntryHeader& header : released.undecodable) {
    if (bounds_ && header.capture < bounds_->start) continue;
    gaps_.add_left_out(frame.camera->name, header, timecode_at(header.capture), "undecodable");
  }
}

std::optional<uint64_t> CameraFileWriter::oldest_group() const {
  const std::optional<uint64_t> held = orders_[0].oldest_group();
  return pending_.empty() ? held : std::min(held.value_or(pending_since_), pending_since_);
}

std::vector<CameraFileWriter::Passage> CameraFileWriter::cut(ClusterTime now, bool last) {
  orders_[0].forget_lead_in_before(now - kLongestPause);
  if (state_.part == 0 && !ready_to_start(now, last)) return {};
  std::vector<Passage> passages;
  for (; !pending_.empty(); pending_.pop_front()) {
    const auto& [frame, track] = pending_.front();
    std::optional<Sample> sample =
        track == 0 ? picture_sample(frame, state_.slots.pick(frame.header)) : sound_sample(frame, track);
    if (!sample) continue;
    if (passages.empty() || passages.back().part != state_.part) passages.push_back({state_.part});
    if (passages.back().layout.tracks.size() != state_.layout.tracks.size()) passages.back().layout = state_.layout;
    passages.back().samples.push_back(std::move(*sample));
  }
  for (size_t track = 0; track < kMaxTracks; ++track) state_.tracks[track].order = orders_[track].progress();
  return passages;
}

bool CameraFileWriter::ready_to_start(ClusterTime now, bool last) {
  const ClusterTime start = bounds_ ? bounds_->start : ClusterTime{};
  const auto picture = std::ranges::find(pending_, 0U, &Pending::track);
  sound_is_alone_ = picture == pending_.end();
  if (pending_.empty()) return true;
  const ClusterTime first = std::max((sound_is_alone_ ? pending_.front() : *picture).frame.header.instant, start);
  if (!last && now < first + (sound_is_alone_ ? kPictureShowsWithin : kSoundShowsWithin)) return false;
  if (bounds_) drop_needless_lead_in(start);
  return true;
}

// A clip's pictures are decoded from the last keyframe that makes the first of them whole.
void CameraFileWriter::drop_needless_lead_in(ClusterTime start) {
  const Frame* first = nullptr;
  bool is_whole = false;
  for (const auto& [frame, track] : pending_) {
    if (track != 0 || !frame.header.key || frame.header.capture > start) continue;
    const bool makes_whole = frame.header.capture + refresh_time(frame) <= start;
    if (makes_whole || first == nullptr) first = &frame;
    is_whole = is_whole || makes_whole;
  }
  if (first == nullptr) return;
  if (!is_whole) lead_needed_ = refresh_time(*first) + 2 * first->header.rate.period();
  const ClusterTime from = first->header.capture;
  const Position position = first->header.position();
  std::erase_if(pending_, [&](const Pending& pending) {
    return pending.track == 0 && (pending.frame.header.position() < position || pending.frame.header.capture < from);
  });
  // Readers start at the last keyframe before the first picture that is shown.
  for (auto& [frame, track] : pending_) {
    if (track == 0 && frame.header.capture > from && frame.header.capture <= start + frame.header.rate.period() &&
        refresh_time(frame) > 0ns) {
      frame.header.key = false;
    }
  }
}

bool CameraFileWriter::takes(size_t track, const TrackFormat& sound) const {
  const TrackFormat* known = state_.layout.format_of(track);
  return known == nullptr ? state_.takes_new_sound : sound.continues(*known);
}

bool CameraFileWriter::sound_has_changed(ClusterTime from) const {
  std::array<bool, kMaxTracks> seen{true};
  return std::ranges::any_of(pending_, [&](const Pending& pending) {
    if (pending.frame.header.capture < from || std::exchange(seen[pending.track], true)) return false;
    const std::optional<TrackFormat> format = format_of(pending.frame);
    return format && !is_video(format->codec) && !takes(pending.track, *format);
  });
}

bool CameraFileWriter::goes_on_at(ClusterTime time) const {
  const MovieLayout& layout = state_.layout;
  const size_t track = layout.tracks.front().number;
  const Duration length(av_rescale_q(state_.tracks[track].clock.greatest_pts, layout.tick_of(track), kNanoseconds));
  const Duration step = time_of_day_at(time) - time_of_frame(layout.first_frame, layout.rate()) - length;
  return step > -kStepBack && step < kLongestHole;
}

void CameraFileWriter::start_part(MovieLayout::Track first, ClusterTime time) {
  const bool is_picture = first.number == 0;
  const ClusterTime start = bounds_ && state_.part == 0 ? bounds_->start : time;
  ++state_.part;
  state_.takes_new_sound = true;
  state_.layout = {{std::move(first)}};
  // Sound is not moved to a frame's tick, so its file starts at the tick before.
  const Duration early = is_picture || start != time ? 0ns : state_.layout.rate().period() / 2;
  state_.layout.first_frame = frame_number_at(time_of_day_at(start) - early, state_.layout.rate());
  for (State::Track& track : state_.tracks) track.clock = {};
  next_picture_.reset();
}

// False if no file can hold this keyframe.
bool CameraFileWriter::start_part_if_needed(const Frame& keyframe, ClusterTime slot) {
  const std::optional<TrackFormat> picture = format_of(keyframe);
  if (!picture || !is_video(picture->codec)) return false;
  const TrackFormat* known = state_.layout.format_of(0);
  const bool goes_on = known != nullptr && picture->continues(*known) && goes_on_at(slot) &&
                       !sound_has_changed(slot + picture->rate.period());
  if (!goes_on) start_part({0, *picture}, slot);
  return true;
}

void CameraFileWriter::note_refresh(const Frame& keyframe, ClusterTime slot) {
  const Duration period = keyframe.header.rate.period();
  const ClusterTime from = bounds_ ? std::max(slot, bounds_->start) : slot;
  const int64_t frames = (slot + refresh_time(keyframe) - from) / period;
  if (frames > 0) gaps_.add_refresh(state_.camera, timecode_at(from), frames);
}

std::optional<Sample> CameraFileWriter::picture_sample(const Frame& frame, ClusterTime slot) {
  const EntryHeader& header = frame.header;
  if (header.key) {
    state_.fits = start_part_if_needed(frame, slot);
    gop_is_damaged_ = false;
  }
  // A sample with no slice would be empty in the file, which some readers then refuse whole.
  if (state_.fits && !head_of(frame).slice_at) {
    state_.fits = false;
    gop_is_damaged_ = true;
  }
  if (!state_.fits) {
    gaps_.add_left_out(state_.camera, header, timecode_at(slot), gop_is_damaged_ ? "undecodable" : "unknown_format");
    return std::nullopt;
  }
  const bool follows_on =
      next_picture_ ? *next_picture_ == header.position() : state_.tracks[0].clock.greatest_pts != TrackClock::kNever;
  if (header.key && !follows_on) note_refresh(frame, slot);
  next_picture_ = {header.run, header.index + 1};
  const int64_t duration = state_.layout.ticks_per_frame();
  const int64_t number = frame_number_at(time_of_day_at(slot), header.rate);
  note_hole(header, number);
  return state_.tracks[0].clock.next(header, frame.payload, (number - state_.layout.first_frame) * duration, duration);
}

// Then a skipped timecode is no hole: it comes from drift, or from a guessed time.
bool CameraFileWriter::follows_last_picture(const EntryHeader& header) const {
  if (!last_picture_ || last_picture_->run != header.run || last_picture_->seq + 1 != header.index) return false;
  if (header.kind != EntryKind::aligned || last_picture_->kind != EntryKind::aligned) return true;
  const Duration period = header.rate.period();
  const auto periods = static_cast<int64_t>(header.seq - last_picture_->seq);
  return header.capture - last_picture_->capture < (period * periods) + (period / 2);
}

void CameraFileWriter::note_hole(const EntryHeader& header, int64_t number) {
  const bool follows_on = follows_last_picture(header);
  if (!last_picture_ || last_picture_->run != header.run || last_picture_->seq < header.seq) last_picture_ = header;
  if (follows_on || header.bundle_offset != 0 || state_.tracks[0].clock.greatest_pts == TrackClock::kNever) return;
  const MovieLayout& layout = state_.layout;
  const int64_t expected = layout.first_frame + state_.tracks[0].clock.greatest_pts / layout.ticks_per_frame() + 1;
  const int64_t missing = number - static_cast<int64_t>(header.seq - header.index) - expected;
  if (missing > 0) gaps_.add_hole(state_.camera, timecode_of(expected, header.rate), missing);
}

std::optional<Sample> CameraFileWriter::sound_sample(const Frame& frame, size_t track) {
  const EntryHeader& header = frame.header;
  if (bounds_ && header.capture < bounds_->start) return std::nullopt;
  std::optional<TrackFormat> format = format_of(frame);
  if (format && is_video(format->codec)) format.reset();
  MovieLayout& layout = state_.layout;
  const bool is_alone = state_.part == 0 ? sound_is_alone_ : layout.format_of(0) == nullptr;
  if (format && is_alone && (state_.part == 0 || !takes(track, *format) || !goes_on_at(header.capture))) {
    start_part({static_cast<uint32_t>(track), *format}, header.capture);
  }
  if (state_.part == 0 && format) return std::nullopt;  // a file starts at its first keyframe
  if (!format || !takes(track, *format)) {
    gaps_.add_left_out(frame.camera->name, header, timecode_at(header.capture), "unknown_format");
    return std::nullopt;
  }
  const Duration into_file = time_of_day_at(header.capture) - time_of_frame(layout.first_frame, layout.rate());
  if (into_file < 0ns && !is_alone) return std::nullopt;
  if (layout.format_of(track) == nullptr) {
    layout.tracks.insert(std::ranges::upper_bound(layout.tracks, track, {}, &MovieLayout::Track::number),
                         {static_cast<uint32_t>(track), *format});
  }
  Sample sample = state_.tracks[track].clock.next(
      header, frame.payload, to_ticks(std::max(into_file, 0ns), layout.tick_of(track)), format->rate.seconds);
  sample.track = track;
  return sample;
}

}  // namespace framealign::media
