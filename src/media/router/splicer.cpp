#include "media/router/splicer.h"

#include <algorithm>
#include <utility>

#include "media/common/video_syntax.h"

namespace framealign::media {

std::optional<size_t> track_of(const std::string& camera, const Camera& track) {
  if (!track.name.starts_with(camera)) return std::nullopt;
  for (size_t number = 0; number < kMaxTracks; ++number) {
    if (track.name == track_name(camera, number)) return number;
  }
  return std::nullopt;
}

void Splicer::point_at(const std::string& camera) {
  if (std::exchange(wanted_, camera) != camera) wanted_has_pictures_ = false;
}

std::set<std::string> Splicer::cameras() const { return {on_air_, wanted_, cut_ ? cut_->camera : on_air_}; }

Result<> Splicer::take(const Group& group, bool keep_codec, const Emit& emit) {
  Result<> looked = look_for_keyframe(group, keep_codec);
  pass_on(group, emit);
  if (!cut_) return looked;
  hold_new_frames(group);
  if (group.instant < std::max(cut_->keyframe.instant, sent_until_[0])) return looked;

  Cut cut = *std::exchange(cut_, std::nullopt);
  on_air_ = cut.camera;
  first_keyframe_ = cut.keyframe;
  old_sound_until_ = sent_until_;
  cut.held.instant = group.instant;
  pass_on(cut.held, emit);
  return looked;
}

Result<> Splicer::look_for_keyframe(const Group& group, bool keep_codec) {
  for (const Frame& frame : group.to_decode) {
    if (frame.camera->name != wanted_) continue;
    wanted_has_pictures_ = true;
    const EntryHeader& header = frame.header;
    if (cut_ || wanted_ == on_air_) break;
    const std::optional<Codec> codec = codec_of(header.format);
    if (!codec || !is_video(*codec)) return failure("{} is not H.264 or HEVC", std::exchange(wanted_, on_air_));
    if (keep_codec && format_ && header.format != *format_) {
      return failure("{} has another codec than {}, and the destination's readers could not follow that",
                     std::exchange(wanted_, on_air_), on_air_);
    }
    // A camera that was just added begins with frames whose time has passed.
    if (header.key && header.instant >= group.instant) cut_ = {wanted_, header};
  }
  return {};
}

void Splicer::hold_new_frames(const Group& group) {
  if (!cut_) return;
  for (Frame frame : group.to_decode) {
    const std::optional<size_t> track = track_of(cut_->camera, *frame.camera);
    const EntryHeader& key = cut_->keyframe;
    if (!track || (track == 0 ? frame.header.position() < key.position() : frame.header.instant < key.instant))
      continue;
    if (track == 0 && frame.header.position() == key.position() && codec_of(key.format) == Codec::hevc)
      frame.payload = Bytes::adopt(hevc_with_broken_link(frame.payload.view()));
    cut_->held.to_decode.push_back(std::move(frame));
  }
}

void Splicer::pass_on(const Group& group, const Emit& emit) {
  Group passed{.instant = group.instant, .gaps = group.gaps};
  for (const Frame& frame : group.to_decode) {
    const std::optional<size_t> track = track_of(on_air_, *frame.camera);
    const EntryHeader& header = frame.header;
    if (!track || !goes_on_air(*track, header)) continue;
    if (track == 0) format_ = header.format;
    const ClusterTime until = track == 0 ? header.instant : header.capture + header.rate.period();
    sent_until_[*track] = std::max(sent_until_[*track], until);
    passed.to_decode.push_back(frame);
  }
  if (!passed.to_decode.empty() || !passed.gaps.empty()) emit(on_air_, passed);
}

bool Splicer::goes_on_air(size_t track, const EntryHeader& header) const {
  if (cut_ && header.bundle_time >= cut_->keyframe.instant) return false;
  if (track != 0) return header.capture >= old_sound_until_[track];
  // In an open GOP, the pictures before the keyframe need ones that were never sent.
  return !first_keyframe_ || header.run != first_keyframe_->run || header.seq >= first_keyframe_->seq;
}

}  // namespace framealign::media
