#include "media/router/splicer.h"

#include <algorithm>
#include <utility>

#include "media/common/video_syntax.h"
#include "media/out/selection.h"

namespace framealign::media {
namespace {
constexpr Duration kSoundIsMissingAfter = 20ms;  // past its end
constexpr Duration kSameSlot = 1ms;              // the beat may be revised between two cameras' frames

ClusterTime slot_of_keyframe(const EntryHeader& keyframe) { return SlotPicker().pick(keyframe); }
}  // namespace

std::optional<size_t> track_of(const std::string& camera, const Camera& track) {
  if (!track.name.starts_with(camera)) return std::nullopt;
  for (size_t number = 0; number < kMaxTracks; ++number) {
    if (track.name == track_name(camera, number)) return number;
  }
  return std::nullopt;
}

void Splicer::point_at(const std::string& camera, ClusterTime not_before) {
  not_before_ = not_before;
  if (camera == wanted_) return;  // it may be that very string
  wanted_ = camera;
  wanted_has_pictures_ = false;
  missed_period_.reset();
  preview_.reset();
}

std::set<std::string> Splicer::cameras() const { return {on_air_, wanted_, cut_ ? cut_->camera : on_air_}; }

Result<> Splicer::take(const Group& group, bool has_readers, const Emit& emit, std::span<const EntryHeader> coming) {
  if (!format_ && !cut_ && wanted_ != on_air_) preview(group);
  Result<> looked = look_for_keyframe(group, has_readers);
  outlook_ = look_ahead(group.instant, has_readers, coming);
  pass_on(group, emit);
  if (!cut_) return looked;
  hold_new_frames(group);
  if (group.instant < std::max(cut_->keyframe.instant, last_picture_)) return looked;

  Cut cut = *std::exchange(cut_, std::nullopt);
  on_air_ = cut.camera;
  first_keyframe_ = cut.keyframe;
  waiting_.clear();
  outlook_ = look_ahead(group.instant, has_readers, coming);
  for (SilenceFiller& sound : sounds_) sound.note_cut();
  cut.held.instant = group.instant;
  pass_on(cut.held, emit);
  return looked;
}

void Splicer::preview(const Group& group) {
  const auto is_wanted = [&](const auto& each) { return track_of(wanted_, *each.camera).has_value(); };
  if (!preview_ && std::ranges::none_of(group.to_decode, is_wanted) && std::ranges::none_of(group.gaps, is_wanted))
    return;
  if (!preview_) preview_ = {group.instant};
  for (const Frame& frame : group.to_decode) {
    if (const size_t track = track_of(wanted_, *frame.camera).value_or(0); track != 0) preview_->sounds[track] = frame;
  }
}

Splicer::Outlook Splicer::look_ahead(ClusterTime now, bool has_readers, std::span<const EntryHeader> coming) const {
  if (cut_) return {.keyframe = slot_of_keyframe(cut_->keyframe)};
  if (settled() || !has_readers || (!wanted_has_pictures_ && coming.empty())) return {};
  Outlook outlook{.none_until = {}};
  for (const EntryHeader* last = nullptr; const EntryHeader& frame : coming) {
    const bool follows_hole = last != nullptr && frame.position() != Position{last->run, last->index + 1};
    last = &frame;
    if (frame.instant <= now) continue;
    if (follows_hole) break;
    if (frame.key && frame.is_placed() && frame.instant >= not_before_) return {.keyframe = slot_of_keyframe(frame)};
    outlook.none_until = std::max(outlook.none_until, frame.instant);
  }
  return outlook;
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
    const bool awaits_sound =
        has_readers && !format_ && preview_ && group.instant < preview_->since + kSoundShowsWithin;
    if (!*cuts || awaits_sound || frame.header.instant < std::max(group.instant, not_before_)) continue;
    if (has_readers && slot_of_keyframe(frame.header) <= last_slot_ + kSameSlot) {
      missed_period_ = frame.header.rate.period();
    } else {
      cut_ = {wanted_, frame.header};
    }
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
  for (const auto& [track, sound] : std::exchange(preview_, std::nullopt).value_or(Preview{}).sounds) {
    if (!format_ && sound.header.instant < cut_->keyframe.instant) cut_->held.to_decode.push_back(sound);
  }
}

void Splicer::pass_on(const Group& group, const Emit& emit) {
  Group passed{.instant = group.instant, .gaps = group.gaps};
  pass_pictures(passed);
  for (const Frame& frame : group.to_decode) {
    const std::optional<size_t> track = track_of(on_air_, *frame.camera);
    const EntryHeader& header = frame.header;
    if (!track || !goes_on_air(*track, header)) continue;
    if (track == 0) {
      waiting_.push_back(frame);
      pass_pictures(passed);
    } else {
      add_silence(*track, header.capture, passed);
      passed.to_decode.push_back(frame);
      sounds_[*track].note(frame);
    }
  }
  for (size_t track = 1; !cut_ && track < kMaxTracks; ++track)
    add_silence(track, group.instant - kSoundIsMissingAfter, passed);
  if (!passed.to_decode.empty() || !passed.gaps.empty()) emit(on_air_, passed);
}

void Splicer::pass_pictures(Group& passed) {
  for (; !waiting_.empty(); waiting_.pop_front()) {
    const EntryHeader& header = waiting_.front().header;
    SlotPicker slots = slots_;
    const ClusterTime slot = slots.pick(header);
    if (slot > last_slot_ && !precedes_cut(slot, header.instant, passed.instant)) return;
    slots_ = slots;
    format_ = header.format;
    last_slot_ = std::max(last_slot_, slot);
    last_picture_ = std::max(last_picture_, header.instant);
    passed.to_decode.push_back(std::move(waiting_.front()));
  }
}

// Where the wanted camera's frames come only just in time, a picture waits until the groups themselves show it.
bool Splicer::precedes_cut(ClusterTime slot, ClusterTime instant, ClusterTime now) const {
  if (outlook_.keyframe) return slot + kSameSlot < *outlook_.keyframe;
  return (missed_period_ ? slot + *missed_period_ : instant) <= std::max(now, outlook_.none_until);
}

void Splicer::add_silence(size_t track, ClusterTime until, Group& group) {
  Camera& silent = silent_tracks_[track];
  const size_t before = group.to_decode.size();
  sounds_[track].fill(until, silent, group);
  if (group.to_decode.size() > before) silent.name = track_name(on_air_, track);
}

bool Splicer::goes_on_air(size_t track, const EntryHeader& header) const {
  if (cut_ && header.bundle_time >= cut_->keyframe.instant) return false;
  if (track != 0) return sounds_[track].admits(header);
  // In an open GOP, the pictures before the keyframe need ones that were never sent.
  return !first_keyframe_ || header.run != first_keyframe_->run || header.seq >= first_keyframe_->seq;
}

}  // namespace framealign::media
