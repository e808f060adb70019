#include "media/out/record/waiting_frames.h"

#include <algorithm>
#include <array>

namespace framealign::media {

PictureHead head_of(const Frame& frame) {
  const std::optional<Codec> codec = codec_of(frame.header.format);
  return codec && is_video(*codec) ? read_picture_head(*codec, frame.payload.view()) : PictureHead{};
}

PictureHead without_picture_sets(const Frame& keyframe) {
  PictureHead head = head_of(keyframe);
  const Codec codec = codec_of(keyframe.header.format).value_or(Codec::h264);
  std::erase_if(head.parameter_sets, [&](ByteView set) { return is_picture_set(id_of_parameter_set(codec, set)); });
  return head;
}

// With intra refresh, how long a decoder that starts at this keyframe takes to have a whole picture.
Duration refresh_time(const Frame& keyframe) {
  return head_of(keyframe).recovers_after.value_or(0) * keyframe.header.rate.period();
}

std::optional<TrackFormat> sound_format_of(const Frame& frame) {
  const EntryHeader& header = frame.header;
  return is_sound(header.format) ? TrackFormat::of(header.format, header.rate, frame.payload.view()) : std::nullopt;
}

// A clip's pictures are decoded from the last keyframe that makes the first of them whole.
std::optional<Duration> drop_needless_lead_in(std::deque<WaitingFrame>& pictures,
                                              const std::deque<WaitingFrame>::iterator& shown, ClusterTime start) {
  if (const EntryHeader& header = shown->frame.header; header.key && shown->stands_at == Position{header.run, 0})
    pictures.erase(pictures.begin(), shown);
  const Frame* first = nullptr;
  bool is_whole = false;
  for (const WaitingFrame& picture : pictures) {
    const Frame& frame = picture.frame;
    if (!frame.header.key || frame.header.capture > start) continue;
    const bool makes_whole = frame.header.capture + refresh_time(frame) <= start;
    if (makes_whole || first == nullptr) first = &frame;
    is_whole = is_whole || makes_whole;
  }
  if (first == nullptr) return std::nullopt;
  std::optional<Duration> lead_needed;
  if (!is_whole) lead_needed = refresh_time(*first) + 2 * first->header.rate.period();
  const ClusterTime from = first->header.capture;
  while (&pictures.front().frame != first) pictures.pop_front();
  std::erase_if(pictures, [&](const WaitingFrame& picture) { return picture.frame.header.capture < from; });
  // Readers start at the last keyframe before the first picture that is shown.
  for (WaitingFrame& picture : pictures) {
    const EntryHeader& header = picture.frame.header;
    if (header.capture > from && header.capture <= start + header.rate.period() && refresh_time(picture.frame) > 0ns)
      picture.hides_key = true;
  }
  return lead_needed;
}

void SoundQueue::note_cut(ClusterTime now) {
  for (WaitingFrame& sound : sounds_) sound.since = std::min(sound.since, now);
}

void SoundQueue::offer_before(ClusterTime until, const std::function<bool(const WaitingFrame&)>& write) {
  std::array<bool, kMaxTracks> waits{};
  for (WaitingFrame& sound : std::exchange(sounds_, {})) {
    bool& its_track_waits = waits[sound.track];
    its_track_waits = its_track_waits || sound.frame.header.capture >= until || !write(sound);
    if (its_track_waits) sounds_.push_back(std::move(sound));
  }
}

bool SoundQueue::has_each_track_of(const MovieLayout& layout) const {
  return std::ranges::all_of(layout.tracks, [this](const MovieLayout::Track& track) {
    return track.number == 0 || std::ranges::find(sounds_, track.number, &WaitingFrame::track) != sounds_.end();
  });
}

bool SoundQueue::begins_with_misfit(const std::function<bool(size_t, const TrackFormat&)>& takes) const {
  std::array<bool, kMaxTracks> seen{};
  return std::ranges::any_of(sounds_, [&](const WaitingFrame& sound) {
    const auto format = std::exchange(seen[sound.track], true) ? std::nullopt : sound_format_of(sound.frame);
    return format && !takes(sound.track, *format);
  });
}

}  // namespace framealign::media
