#include <algorithm>

#include "media/out/record/camera_file_writer.h"
#include "media/out/record/half_frames.h"
#include "media/out/timecode.h"
#include "time/beat/instants.h"

namespace framealign::media {

// A keyframe of doubtful time has no tick, and a file that begins with one must still agree with the others.
ClusterTime CameraFileWriter::pick_slot(SlotPicker& slots, const EntryHeader& picture) const {
  if (picture.key && !picture.is_placed() && has_beat(calendar_.view(), picture.rate))
    slots.known_tick = next_tick(calendar_.view(), picture.rate, picture.capture);
  const ClusterTime slot = slots.pick_for_file(picture);
  if (!picture.is_placed()) slots.known_tick = slot;  // after a restart, that is the file's anchor
  return slot;
}

// The next picture, which may start a part. False if that cannot be decided yet.
bool CameraFileWriter::write_keyframe(ClusterTime now, bool last) {
  Pending next = pictures_.front();
  Frame& keyframe = next.frame;
  const EntryHeader& header = keyframe.header;
  SlotPicker trial = state_.slots;
  const ClusterTime slot = pick_slot(trial, header);
  const auto format = TrackFormat::of(header.format, rate_for_files(header.rate), keyframe.payload.view());
  const bool fits = format && is_video(format->codec);
  if (fits && state_.part > 0) write_sound_before(slot, {});
  era_ = header.era;
  const TrackFormat* known = state_.layout.format_of(0);
  const bool continues = fits && known != nullptr && format->continues(*known);
  // After a gap, a decoder would misplace the pictures of an open GOP among the old ones. Only HEVC can warn it.
  const bool breaks_in = continues && !follows_on(next);
  if (breaks_in && format->codec == Codec::hevc)
    keyframe.payload = Bytes::adopt(hevc_with_broken_link(keyframe.payload.view()));
  const bool misleads = breaks_in && !head_of(keyframe).instant_refresh && header.decode_lead_us > 0;
  // An encoder that has restarted with another SPS gets a file whose header has that. Any smaller change could come
  // with each GOP, so there the header says that the sets vary.
  const bool is_set_anew = breaks_in && header.index == 0 && !header_has_sets_of(without_picture_sets(keyframe));
  const bool starts_part = fits && (!continues || misleads || is_set_anew || !goes_on_at(slot) || sound_has_changed());

  if (!last && now < header.instant + kOtherTracksShowWithin && awaits_more(header, starts_part)) return false;

  if (starts_part) {
    write_first_keyframe(next, *format, continues && state_.fits && !part_is_over_);
    return true;
  }
  if (fits) anchor_at(slot, true);
  state_.fits = fits;
  gop_is_damaged_ = false;
  pictures_.front().frame.payload = keyframe.payload;
  write_picture();
  return true;
}

// An encoder that has restarted may have other sound, which shows later than its picture.
bool CameraFileWriter::awaits_more(const EntryHeader& keyframe, bool starts_part) const {
  const RunId last_run = next_picture_.value_or(state_.tracks[0].order.next).run;
  return state_.part > 0 && (starts_part || keyframe.run != last_run) &&
         (!has_heard_all_sound() || pictures_.size() < keyframe.bundle_size);
}

// Of a new part. In an open GOP, the frames shown just before it need both it and the old part.
void CameraFileWriter::write_first_keyframe(const Pending& keyframe, const TrackFormat& format,
                                            bool old_part_takes_it) {
  const EntryHeader& header = keyframe.frame.header;
  const ClusterTime slot = pick_slot(state_.slots, header);
  const size_t leading = leading_frames();
  for (size_t each = 0; each <= leading; ++each) {
    const Frame& next = pictures_.front().frame;
    if (leading > 0 && old_part_takes_it) {
      write_picture();
      continue;
    }
    if (each > 0) leave_out(next, next.header.capture, "undecodable");
    pictures_.pop_front();
  }
  era_ = header.era;
  ClusterTime earliest = slot;
  for (const Pending& sound : sounds_) earliest = std::min(earliest, capture_of(sound.frame.header));
  start_part({0, format, PictureLook::of(format.codec, keyframe.frame.payload.view())}, slot,
             state_.part > 0 ? earliest : slot);
  state_.fits = true;
  gop_is_damaged_ = false;
  write_picture(keyframe, slot);
  next_picture_ = {header.run, header.index + 1 + leading};
}

// That follow the next picture, a keyframe, and are shown before it.
size_t CameraFileWriter::leading_frames() const {
  const EntryHeader& key = pictures_.front().frame.header;
  if (state_.part == 0 || pictures_.front().stands_at == Position{key.run, 0}) return 0;
  const auto rest = std::find_if(pictures_.begin() + 1, pictures_.end(), [&](const Pending& picture) {
    return picture.frame.header.run != key.run || picture.frame.header.seq > key.seq;
  });
  return static_cast<size_t>(rest - pictures_.begin()) - 1;
}

// From the last picture in this file.
bool CameraFileWriter::follows_on(const Pending& picture) const {
  if (next_picture_) return *next_picture_ == picture.stands_at;
  const State::Track& before_restart = state_.tracks[0];
  return before_restart.clock.greatest_pts != TrackClock::kNever && before_restart.order.intact &&
         before_restart.order.next == picture.stands_at;
}

PictureHead CameraFileWriter::without_picture_sets(const Frame& keyframe) {
  PictureHead head = head_of(keyframe);
  const Codec codec = codec_of(keyframe.header.format).value_or(Codec::h264);
  std::erase_if(head.parameter_sets, [&](ByteView set) { return is_picture_set(id_of_parameter_set(codec, set)); });
  return head;
}

bool CameraFileWriter::header_has_sets_of(const PictureHead& head) const {
  const std::string_view known = text_of(state_.layout.format_of(0)->setup);
  return std::ranges::all_of(head.parameter_sets,
                             [&](ByteView set) { return known.find(text_of(set)) != std::string_view::npos; });
}

void CameraFileWriter::write_picture() {
  write_picture(pictures_.front(), pick_slot(state_.slots, pictures_.front().frame.header));
  pictures_.pop_front();
}

void CameraFileWriter::write_picture(const Pending& picture, ClusterTime slot) {
  const Frame& frame = picture.frame;
  const EntryHeader& header = frame.header;
  const PictureHead head = head_of(frame);
  era_ = header.era;
  // A sample with no slice would be empty in the file, which some readers then refuse whole.
  if (state_.fits && (part_is_over_ || !head.slice_at)) {
    state_.fits = false;
    gop_is_damaged_ = true;
  }
  if (!state_.fits) {
    leave_out(frame, slot, gop_is_damaged_ ? "undecodable" : Leftover::kUnknownFormat);
    count_missing(1);
    ++left_out_;
    return;
  }
  if (header.key && !follows_on(picture)) note_refresh(frame, slot);
  next_picture_ = {header.run, header.index + 1};
  const int64_t duration = state_.layout.ticks_per_frame();
  const int64_t number = frame_number_at(time_of_day_at(slot), state_.layout.rate());
  note_hole(header, number);
  note_half_frames(header, number);
  left_out_ = 0;
  shows_pictures_ = shows_pictures_ || is_shown(header);
  emit(state_.tracks[0].clock.next(header, frame.payload, (number - state_.layout.first_frame) * duration, duration));
  note_written(frame, slot);
  note_air(picture, number);
  if (!header_has_sets_of(head)) passages_.back().sets_vary = true;
}

void CameraFileWriter::note_air(const Pending& picture, int64_t number) {
  on_air::Changes& air = passages_.back().air;
  if (!air.empty() && air.rbegin()->second == picture.on_air) return;
  const EntryHeader& header = picture.frame.header;
  const int64_t first_of_bundle = number - static_cast<int64_t>(header.seq - header.bundle_first());
  air[std::max<int64_t>(first_of_bundle - state_.layout.first_frame, 0)] = picture.on_air;
}

// B-frames come after a later picture, so each of those that a change has overtaken gets a row.
void CameraFileWriter::note_half_frames(const EntryHeader& picture, int64_t number) {
  constexpr Duration kShortestToHalve = 32ms;  // editors' timelines end at 60 fps
  const MovieLayout& layout = state_.layout;
  const FrameRate rate = layout.rate();
  if (!picture.is_placed() || rate.period() < kShortestToHalve) return;
  const int64_t at_twice = frame_number_at(time_of_day_at(picture.instant), {2 * rate.frames, rate.seconds});
  const std::pair shift(number, static_cast<int>(std::clamp<int64_t>(at_twice - (2 * number), -1, 1)));
  if (last_shift_ && last_shift_->first < number && last_shift_->second == shift.second) return;
  half_frame_rows_ += half_frames::row_of({state_.camera, timecode_of(layout.first_frame, rate)},
                                          number - layout.first_frame, shift.second);
  if (!last_shift_ || last_shift_->first <= number) last_shift_ = shift;
}

void CameraFileWriter::note_refresh(const Frame& keyframe, ClusterTime slot) {
  const Duration period = keyframe.header.rate.period();
  const ClusterTime from = std::max(slot, bounds_in(keyframe.header.era).start);
  const int64_t frames = (slot + refresh_time(keyframe) - from) / period;
  if (frames > 0) gaps_.add_refresh(state_.camera, timecode_at(keyframe.header, from), frames);
}

// Then a skipped timecode is no hole: it comes from drift, or from a guessed time.
bool CameraFileWriter::follows_last_picture(const EntryHeader& header) const {
  if (!last_picture_ || last_picture_->run != header.run || last_picture_->seq + 1 != header.index) return false;
  if (header.kind != EntryKind::aligned || last_picture_->kind != EntryKind::aligned) return true;
  const Duration period = header.rate.period();
  const auto periods = static_cast<int64_t>(header.seq - last_picture_->seq);
  const Duration jump = calendar_.measured_lead(last_picture_->era, era_).value_or(0ns);
  return header.capture - last_picture_->capture - jump < (period * periods) + (period / 2);
}

int64_t CameraFileWriter::next_frame_number() const {
  const MovieLayout& layout = state_.layout;
  return layout.first_frame + std::max<int64_t>(state_.tracks[0].clock.greatest_pts / layout.ticks_per_frame() + 1, 0);
}

void CameraFileWriter::note_hole(const EntryHeader& header, int64_t number) {
  const bool is_next = follows_last_picture(header);
  if (!last_picture_ || last_picture_->run != header.run || last_picture_->seq < header.seq) last_picture_ = header;
  const bool is_first = state_.tracks[0].clock.greatest_pts == TrackClock::kNever;
  const int64_t from = is_next && !is_first ? std::min(next_frame_number(), number) : number;
  gaps_.note_pictures(state_.camera, PictureMap::frames_at(state_.layout.rate(), from, number + 1));
  // A clip's first picture is the first captured in it, which may have the slot after.
  if (is_next || header.bundle_offset != 0 || (is_first && (!bounds_ || state_.part > 1))) return;
  note_hole_before(number - static_cast<int64_t>(header.seq - header.index), is_first ? 1 : 0);
}

// Unless it is no longer than `slack` frames.
void CameraFileWriter::note_hole_before(int64_t number, int64_t slack) {
  const int64_t expected = next_frame_number();
  if (number - expected <= slack) return;
  count_missing(gaps_.note_hole(state_.camera, PictureMap::frames_at(state_.layout.rate(), expected, number)) -
                left_out_);
}

}  // namespace framealign::media
