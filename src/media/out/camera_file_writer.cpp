#include "media/out/camera_file_writer.h"

#include <algorithm>
#include <utility>

#include "media/out/selection.h"
#include "media/out/timecode.h"
#include "time/clock/time_of_day.h"

namespace framealign::media {
namespace {

constexpr Duration kLongestPause = 2s;  // between two frames of a camera that is running
constexpr Duration kStepBack = 500ms;
constexpr Duration kLongestHole = 1h;  // a sample's duration has 32 bits

std::optional<TrackFormat> format_of(const Frame& frame) {
  return TrackFormat::of(frame.header.format, frame.header.rate, frame.payload.view());
}

}  // namespace

CameraFileWriter::CameraFileWriter(State state, std::optional<Bounds> bounds, const View& view, GapIndex& gaps)
    : state_(std::move(state)),
      bounds_(bounds),
      view_(view),
      gaps_(gaps),
      pictures_(state_.pictures),
      sounds_(state_.sounds) {}

WallTime CameraFileWriter::time_of_day_at(ClusterTime time) const {
  return time_of_day(view_, time).value_or(WallTime{});
}

std::string CameraFileWriter::timecode_at(ClusterTime time) const {
  const FrameRate rate = state_.layout.picture.rate;
  return timecode_of(frame_number_at(time_of_day_at(time), rate), rate);
}

void CameraFileWriter::add(const Frame& frame, bool sound, uint64_t group) {
  DecodeOrder& order = sound ? sounds_ : pictures_;
  const uint64_t since = order.oldest_group().value_or(group);
  pending_since_ = pending_.empty() ? since : std::min(pending_since_, since);
  DecodeOrder::Released released;
  order.add_in_capture_order(frame, group, released);
  for (Frame& next : released.decodable) {
    if (!bounds_ || next.header.bundle_time <= bounds_->end) pending_.push_back({std::move(next), sound});
  }
  for (const EntryHeader& header : released.undecodable) {
    gaps_.add_left_out(frame.camera->name, header, timecode_at(header.capture), "undecodable");
  }
}

std::optional<uint64_t> CameraFileWriter::oldest_group() const {
  const std::optional<uint64_t> held = pictures_.oldest_group();
  return pending_.empty() ? held : std::min(held.value_or(pending_since_), pending_since_);
}

std::vector<CameraFileWriter::Passage> CameraFileWriter::cut(ClusterTime now, bool last) {
  pictures_.forget_lead_in_before(now - kLongestPause);
  if (state_.part == 0 && !last) {
    const auto first = std::ranges::find(pending_, false, &Pending::sound);
    const ClusterTime start = bounds_ ? bounds_->start : ClusterTime{};
    if (first != pending_.end() && now < std::max(first->frame.header.instant, start) + kSoundShowsWithin) return {};
  }
  std::vector<Passage> passages;
  for (; !pending_.empty(); pending_.pop_front()) {
    const auto& [frame, sound] = pending_.front();
    std::optional<Sample> sample = sound ? sound_sample(frame) : picture_sample(frame, state_.slots.pick(frame.header));
    if (!sample) continue;
    if (passages.empty() || passages.back().part != state_.part) passages.push_back({state_.part, state_.layout});
    passages.back().samples.push_back(std::move(*sample));
  }
  state_.pictures = pictures_.progress();
  state_.sounds = sounds_.progress();
  return passages;
}

std::optional<TrackFormat> CameraFileWriter::next_sound_format(ClusterTime from) const {
  const auto sound = std::ranges::find_if(
      pending_, [&](const Pending& pending) { return pending.sound && pending.frame.header.capture >= from; });
  std::optional<TrackFormat> format = sound == pending_.end() ? std::nullopt : format_of(sound->frame);
  return format && format->codec == Codec::aac ? format : std::nullopt;
}

// False if no file can hold this keyframe.
bool CameraFileWriter::start_part_if_needed(const Frame& keyframe, ClusterTime slot) {
  const EntryHeader& header = keyframe.header;
  const std::optional<Codec> codec = codec_of(header.format);
  if (!codec || *codec == Codec::aac) return false;
  const MovieLayout& layout = state_.layout;
  const ClusterTime start = bounds_ && state_.part == 0 ? bounds_->start : slot;
  const std::optional<TrackFormat> sound = next_sound_format(start + header.rate.period());
  if (state_.part > 0) {
    const int64_t last_frame = layout.first_frame + state_.picture_clock.greatest_pts / layout.ticks_per_frame();
    const Duration step = time_of_day_at(slot) - time_of_frame(last_frame, layout.picture.rate);
    const bool same_picture = *codec == layout.picture.codec && header.rate == layout.picture.rate &&
                              read_picture_head(*codec, keyframe.payload.view()).parameter_sets == layout.picture.setup;
    const bool same_sound = !sound || (layout.has_sound && *sound == layout.sound);
    if (same_picture && same_sound && step > -kStepBack && step < kLongestHole) return true;
  }
  const std::optional<TrackFormat> picture = format_of(keyframe);
  if (!picture) return false;
  ++state_.part;
  state_.layout = {*picture, sound.value_or(TrackFormat{}), sound.has_value(),
                   frame_number_at(time_of_day_at(start), header.rate)};
  state_.picture_clock = state_.sound_clock = {};
  return true;
}

std::optional<Sample> CameraFileWriter::picture_sample(const Frame& frame, ClusterTime slot) {
  const EntryHeader& header = frame.header;
  if (header.key) state_.fits = start_part_if_needed(frame, slot);
  if (!state_.fits) {
    gaps_.add_left_out(state_.camera, header, timecode_at(slot), "unknown_format");
    return std::nullopt;
  }
  const int64_t duration = state_.layout.ticks_per_frame();
  const int64_t number = frame_number_at(time_of_day_at(slot), header.rate);
  note_hole(header, number);
  return state_.picture_clock.next(header, frame.payload, (number - state_.layout.first_frame) * duration, duration);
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
  if (follows_on || header.bundle_offset != 0 || state_.picture_clock.greatest_pts == TrackClock::kNever) return;
  const MovieLayout& layout = state_.layout;
  const int64_t expected = layout.first_frame + state_.picture_clock.greatest_pts / layout.ticks_per_frame() + 1;
  const int64_t missing = number - static_cast<int64_t>(header.seq - header.index) - expected;
  if (missing > 0) gaps_.add_hole(state_.camera, timecode_of(expected, header.rate), missing);
}

std::optional<Sample> CameraFileWriter::sound_sample(const Frame& frame) {
  const MovieLayout& layout = state_.layout;
  if (!layout.has_sound || format_of(frame) != layout.sound) return std::nullopt;
  const Duration into_file =
      time_of_day_at(frame.header.capture) - time_of_frame(layout.first_frame, layout.picture.rate);
  if (into_file < 0ns) return std::nullopt;
  Sample sample = state_.sound_clock.next(frame.header, frame.payload, to_ticks(into_file, layout.sound_tick()),
                                          AdtsFrame::kSamples);
  sample.sound = true;
  return sample;
}

}  // namespace framealign::media
