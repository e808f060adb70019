#include "media/router/splicer.h"

#include <algorithm>
#include <utility>

#include "media/common/video_syntax.h"
#include "media/router/silence.h"

namespace framealign::media {
namespace {
constexpr Duration kSoundIsMissingAfter = 20ms;  // past its end
constexpr Duration kMostSilenceAtOnce = 1s;      // time can jump
}  // namespace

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

Result<> Splicer::take(const Group& group, bool has_readers, const Emit& emit) {
  Result<> looked = look_for_keyframe(group, has_readers);
  pass_on(group, emit);
  if (!cut_) return looked;
  hold_new_frames(group);
  if (group.instant < std::max(cut_->keyframe.instant, last_picture_)) return looked;

  Cut cut = *std::exchange(cut_, std::nullopt);
  on_air_ = cut.camera;
  first_keyframe_ = cut.keyframe;
  for (Sound& sound : sounds_) sound.resumes_at = sound.sent_until;
  cut.held.instant = group.instant;
  pass_on(cut.held, emit);
  return looked;
}

Result<> Splicer::look_for_keyframe(const Group& group, bool has_readers) {
  for (const Gap& gap : group.gaps) {
    if (gap.camera->name == wanted_ && gap.reason == GapReason::awaiting_keyframe) wanted_has_pictures_ = true;
  }
  for (const Frame& frame : group.to_decode) {
    if (frame.camera->name != wanted_) continue;
    wanted_has_pictures_ = true;
    if (cut_ || wanted_ == on_air_) break;
    const Result<bool> cuts = can_cut_to(frame, has_readers);
    if (!cuts) return failure("{} {}", std::exchange(wanted_, on_air_), cuts.error());
    // A camera that was just added begins with frames whose time has passed.
    if (*cuts && frame.header.instant >= group.instant) cut_ = {wanted_, frame.header};
  }
  return {};
}

// It fails if no frame of that camera will do.
Result<bool> Splicer::can_cut_to(const Frame& frame, bool has_readers) const {
  const std::optional<Codec> codec = codec_of(frame.header.format);
  if (!codec || !is_video(*codec)) return failure("is not H.264 or HEVC");
  if (!has_readers || !format_) return frame.header.key;
  if (frame.header.format != *format_)
    return failure("has another codec than {}, which readers cannot follow", on_air_);
  if (!frame.header.key) return false;
  const PictureHead head = read_picture_head(*codec, frame.payload.view());
  if (!head.instant_refresh && head.recovers_after)
    return failure("has open GOPs or intra refresh, to which readers cannot cut");
  return head.instant_refresh;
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
    if (track != 0) add_silence(*track, header.capture, passed);
    passed.to_decode.push_back(frame);
    if (track == 0) {
      format_ = header.format;
      last_picture_ = std::max(last_picture_, header.instant);
    } else {
      Sound& sound = sounds_[*track];
      sound = {.last = frame, .sent_until = header.capture + header.rate.period(), .resumes_at = sound.resumes_at};
    }
  }
  for (size_t track = 1; !cut_ && track < kMaxTracks; ++track)
    add_silence(track, group.instant - kSoundIsMissingAfter, passed);
  if (!passed.to_decode.empty() || !passed.gaps.empty()) emit(on_air_, passed);
}

void Splicer::add_silence(size_t track, ClusterTime until, Group& group) {
  Sound& sound = sounds_[track];
  if (!sound.last || sound.sent_until + sound.last->header.rate.period() > until) return;
  if (!sound.silence) sound.silence = silence_like(*sound.last);
  if (sound.silence->empty()) return;
  silent_tracks_[track].name = track_name(on_air_, track);
  sound.sent_until = std::max(sound.sent_until, until - kMostSilenceAtOnce);
  for (EntryHeader header = sound.last->header; sound.sent_until + header.rate.period() <= until;) {
    header.capture = header.instant = sound.sent_until;
    group.to_decode.push_back({&silent_tracks_[track], header, *sound.silence});
    sound.resumes_at = sound.sent_until += header.rate.period();
  }
}

bool Splicer::goes_on_air(size_t track, const EntryHeader& header) const {
  if (cut_ && header.bundle_time >= cut_->keyframe.instant) return false;
  if (track != 0) return header.capture >= sounds_[track].resumes_at;
  // In an open GOP, the pictures before the keyframe need ones that were never sent.
  return !first_keyframe_ || header.run != first_keyframe_->run || header.seq >= first_keyframe_->seq;
}

}  // namespace framealign::media
