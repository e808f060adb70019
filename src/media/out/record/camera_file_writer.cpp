#include "media/out/record/camera_file_writer.h"

#include <algorithm>
#include <ranges>

#include "media/out/record/half_frames.h"
#include "media/out/selection.h"
#include "media/out/silence.h"
#include "media/out/timecode.h"
#include "time/beat/instants.h"

namespace framealign::media {
namespace {

constexpr Duration kLongestHole = 1h;  // a sample's duration has 32 bits
constexpr Duration kLongestGop = 30s;  // that sound waits out
constexpr Duration kGuessesWander = 250ms;
constexpr Duration kLongestSilence = 24h;

}  // namespace

CameraFileWriter::CameraFileWriter(State state, std::optional<Bounds> bounds, Calendar calendar, GapIndex& gaps)
    : state_(std::move(state)),
      bounds_(bounds),
      calendar_(calendar, state_.slots.known_tick),
      gaps_(gaps),
      holes_(state_.camera, gaps) {
  for (const State::Track& track : state_.tracks) orders_.push_back(track.order);
}

std::string CameraFileWriter::timecode_at(ClusterTime time) const {
  const FrameRate rate = state_.layout.rate();
  return timecode_of(frame_number_at(calendar_.time_of_day_at(time), rate), rate);
}

void CameraFileWriter::add(const Frame& frame, size_t track, bool follows_on) {
  const EntryHeader& header = frame.header;
  if (!calendar_.is_anchored() && follows_on && pictures_.empty() && sounds_.all().empty())
    calendar_.recall_anchor(header.era, state_.layout, state_.tracks[0].clock.greatest_pts);
  has_pictures_ = has_pictures_ || track == 0;
  const Position stands_at = follows_on ? orders_[track].next : header.position();
  const bool is_decodable = orders_[track].admit(header, follows_on);
  const Bounds bounds = bounds_in(header.era);
  if (bounds.is_past_end(header) || (header.capture < bounds.start && (track != 0 || !is_decodable))) return;
  if (is_decodable && track == 0) return pictures_.push_back({frame, track, stands_at});
  if (is_decodable) return sounds_.add({frame, track, stands_at});
  const uint32_t era_being_written = calendar_.enter_era(header.era);
  leave_out(frame, header.capture, "undecodable");
  calendar_.enter_era(era_being_written);
}

bool CameraFileWriter::waits_with(const Camera& log, Position position) const {
  return std::ranges::any_of(std::array{&pictures_, &sounds_.all()}, [&](const std::deque<WaitingFrame>* waiting) {
    const auto first = std::ranges::find(*waiting, &log, [](const WaitingFrame& each) { return each.frame.camera; });
    return first != waiting->end() && first->frame.header.position() == position;
  });
}

std::vector<CameraFileWriter::Passage> CameraFileWriter::cut(ClusterTime now, bool last) {
  sounds_.note_cut(now);
  if (state_.part == 0 && !ready_to_start(now, last)) return {};
  while (!pictures_.empty()) {
    if (!pictures_.front().is_key()) {
      write_picture();
    } else if (!write_keyframe(now, last)) {
      break;
    }
  }
  write_sound_before(pictures_.empty() ? ClusterTime::max() : pictures_.front().frame.header.capture,
                     last ? now : now - kLongestGop);
  if (last && bounds_ && shows_pictures_)
    holes_.note_hole_before(
        frame_number_at(calendar_.time_of_day_at(bounds_in(calendar_.era()).end), state_.layout.rate()), 1,
        state_.layout, state_.tracks[0].clock.greatest_pts);
  note_progress();
  part_is_new_ = false;
  return std::exchange(passages_, {});
}

// What still waits must come again after a restart. That is sound, or pictures from a keyframe on.
void CameraFileWriter::note_progress() {
  if (greatest_slot_ != ClusterTime{}) state_.slots.known_tick = greatest_slot_;
  const bool is_intact = !pictures_.empty() && follows_on(pictures_.front());
  for (size_t track = 0; track < kMaxTracks; ++track) state_.tracks[track].order = orders_[track];
  for (const WaitingFrame& sound : sounds_.all() | std::views::reverse)
    state_.tracks[sound.track].order = {.next = sound.frame.header.position(), .intact = true};
  if (pictures_.empty()) return;
  state_.tracks[0].order = {.next = pictures_.front().stands_at, .intact = is_intact};
}

void CameraFileWriter::emit(Sample sample) {
  if (passages_.empty() || passages_.back().part != state_.part) passages_.push_back({state_.part});
  if (passages_.back().layout.tracks.size() != state_.layout.tracks.size()) passages_.back().layout = state_.layout;
  passages_.back().samples.push_back(std::move(sample));
}

void CameraFileWriter::leave_out(const Frame& frame, ClusterTime time, std::string_view reason) {
  // The layout has a rate only once a picture has been written.
  const bool goes_by_its_own =
      state_.layout.format_of(0) == nullptr && frame.camera->name == state_.camera && !is_sound(frame.header.format);
  const FrameRate rate = goes_by_its_own ? rate_for_files(frame.header.rate) : state_.layout.rate();
  const std::string timecode = timecode_of(frame_number_at(calendar_.time_of_day_at(time), rate), rate);
  gaps_.add_left_out(frame.camera->name, frame.header, timecode, reason);
  if (!bounds_) leftovers_.push_back({frame.camera->name, {frame.header, frame.payload}, timecode, reason});
}

void CameraFileWriter::note_doubt(const Frame& frame, ClusterTime time) {
  const EntryHeader& header = frame.header;
  if (!header.is_placed() && !is_outside(header)) gaps_.add_unsynced(frame.camera->name, header, timecode_at(time));
}

ClipBounds CameraFileWriter::bounds_in(uint32_t era) const {
  return bounds_ ? bounds_->in_era(calendar_.of_cluster(), era) : Bounds{{}, ClusterTime::max()};
}

bool CameraFileWriter::is_shown(const EntryHeader& picture) const {
  return !bounds_in(picture.era).is_before_start(picture);
}

bool CameraFileWriter::is_outside(const EntryHeader& frame) const {
  return !is_shown(frame) || bounds_in(frame.era).is_past_end(frame);
}

// A backlog comes track by track, so sound's wait for a picture counts from when it came. A clip can wait to its end.
bool CameraFileWriter::ready_to_start(ClusterTime now, bool last) {
  const auto shown =
      std::ranges::find_if(pictures_, [&](const WaitingFrame& each) { return is_shown(each.frame.header); });
  if (shown == pictures_.end()) {
    if (last) pictures_.clear();
    return last || (!bounds_ && (sounds_.all().empty() || now >= sounds_.all().front().since + kOtherTracksShowWithin));
  }
  const ClusterTime start = bounds_in(shown->frame.header.era).start;
  if (!last && now < std::max(pictures_.front().frame.header.instant, start) + kSoundShowsWithin) return false;
  if (bounds_) lead_needed_ = drop_needless_lead_in(pictures_, shown, start).value_or(lead_needed_);
  return true;
}

// From the end of the file so far.
Duration CameraFileWriter::step_to(ClusterTime time) const {
  const MovieLayout& layout = state_.layout;
  const size_t track = layout.tracks.front().number;
  const Duration length(av_rescale_q(state_.tracks[track].clock.greatest_pts, layout.tick_of(track), kNanoseconds));
  return calendar_.time_of_day_at(time) - time_of_frame(layout.first_frame, layout.rate()) - length;
}

bool CameraFileWriter::goes_on_at(ClusterTime time) const {
  const MovieLayout& layout = state_.layout;
  const Duration step = step_to(time);
  return !part_is_over_ && !part_is_ending_ && calendar_.is_true_at(time) && step > -kStepBack && step < kLongestHole &&
         timecode_counts_on(layout.first_frame, frame_number_at(calendar_.time_of_day_at(time), layout.rate()),
                            layout.rate());
}

// `time` is the first track's start, and `earliest` that of all.
void CameraFileWriter::start_part(MovieLayout::Track first, ClusterTime time, ClusterTime earliest) {
  const bool starts_a_clip = bounds_ && state_.part == 0;
  const bool starts_with_sound = !starts_a_clip && (first.number != 0 || earliest < time);
  ++state_.part;
  part_is_over_ = part_is_ending_ = false;
  calendar_.begin_file_at(time);
  part_is_new_ = true;
  state_.takes_new_sound = true;
  state_.layout = {{std::move(first)}};
  // Sound is not moved to a frame's tick, so its file starts at the tick before.
  const Duration early = starts_with_sound ? state_.layout.rate().period() / 2 : 0ns;
  state_.layout.first_frame =
      frame_number_at(calendar_.time_of_day_at(starts_a_clip ? bounds_in(calendar_.era()).start : earliest) - early,
                      state_.layout.rate());
  for (State::Track& track : state_.tracks) track.clock = {};
  next_picture_.reset();
  last_shift_.reset();
}

// A keyframe of doubtful time has no tick, and a file that begins with one must still agree with the others.
ClusterTime CameraFileWriter::pick_slot(SlotPicker& slots, const EntryHeader& picture) const {
  if (picture.key && !picture.is_placed() && has_beat(calendar_.of_cluster().view(), picture.rate))
    slots.known_tick = next_tick(calendar_.of_cluster().view(), picture.rate, picture.capture);
  return slots.pick(picture);
}

// The next picture, which may start a part. False if that cannot be decided yet.
bool CameraFileWriter::write_keyframe(ClusterTime now, bool last) {
  WaitingFrame next = pictures_.front();
  Frame& keyframe = next.frame;
  const EntryHeader& header = keyframe.header;
  SlotPicker trial = state_.slots;
  const ClusterTime slot = pick_slot(trial, header);
  const auto format = TrackFormat::of(header.format, rate_for_files(header.rate), keyframe.payload.view());
  const bool fits = format && is_video(format->codec);
  if (fits && state_.part > 0) write_sound_before(slot, {});
  calendar_.enter_era(header.era);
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
  const bool starts_part = fits && (!continues || misleads || is_set_anew || !goes_on_at(slot) ||
                                    sounds_.begins_with_misfit(std::bind_front(&CameraFileWriter::takes, this)));

  if (!last && now < header.instant + kOtherTracksShowWithin && awaits_more(header, starts_part)) return false;

  if (starts_part) {
    write_first_keyframe(next, *format, continues && state_.fits && !part_is_over_);
    return true;
  }
  if (fits) calendar_.move_anchor_to(slot);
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
         (!sounds_.has_each_track_of(state_.layout) || pictures_.size() < keyframe.bundle_size);
}

// Of a new part. In an open GOP, the frames shown just before it need both it and the old part.
void CameraFileWriter::write_first_keyframe(const WaitingFrame& keyframe, const TrackFormat& format,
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
  ClusterTime earliest = slot;
  for (const WaitingFrame& sound : sounds_.all()) earliest = std::min(earliest, sound.frame.header.capture);
  start_part({0, format}, slot, state_.part > 0 ? earliest : slot);
  state_.fits = true;
  gop_is_damaged_ = false;
  write_picture(keyframe, slot);
  next_picture_ = {header.run, header.index + 1 + leading};
}

// That follow the next picture, a keyframe, and are shown before it.
size_t CameraFileWriter::leading_frames() const {
  const EntryHeader& key = pictures_.front().frame.header;
  if (state_.part == 0 || pictures_.front().stands_at == Position{key.run, 0}) return 0;
  const auto rest = std::find_if(pictures_.begin() + 1, pictures_.end(), [&](const WaitingFrame& picture) {
    return picture.frame.header.run != key.run || picture.frame.header.seq > key.seq;
  });
  return static_cast<size_t>(rest - pictures_.begin()) - 1;
}

// From the last picture in this file.
bool CameraFileWriter::follows_on(const WaitingFrame& picture) const {
  if (next_picture_) return *next_picture_ == picture.stands_at;
  const State::Track& before_restart = state_.tracks[0];
  return before_restart.clock.greatest_pts != TrackClock::kNever && before_restart.order.intact &&
         before_restart.order.next == picture.stands_at;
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

void CameraFileWriter::write_picture(const WaitingFrame& picture, ClusterTime slot) {
  const Frame& frame = picture.frame;
  const EntryHeader& header = frame.header;
  const PictureHead head = head_of(frame);
  calendar_.enter_era(header.era);
  // A sample with no slice would be empty in the file, which some readers then refuse whole.
  if (state_.fits && (part_is_over_ || !head.slice_at)) {
    state_.fits = false;
    gop_is_damaged_ = true;
  }
  if (!state_.fits) {
    leave_out(frame, slot, gop_is_damaged_ ? "undecodable" : Leftover::kUnknownFormat);
    holes_.note_left_out();
    return;
  }
  if (picture.is_key() && !follows_on(picture)) note_refresh(frame, slot);
  next_picture_ = {header.run, header.index + 1};
  const int64_t duration = state_.layout.ticks_per_frame();
  const int64_t number = frame_number_at(calendar_.time_of_day_at(slot), state_.layout.rate());
  note_hole(header, number);
  note_doubt(frame, slot);
  note_half_frames(header, number);
  holes_.note_written(header);
  shows_pictures_ = shows_pictures_ || is_shown(header);
  Sample sample =
      state_.tracks[0].clock.next(header, frame.payload, (number - state_.layout.first_frame) * duration, duration);
  sample.key = picture.is_key();
  if (sample.pts == state_.tracks[0].clock.greatest_pts) greatest_slot_ = slot;
  emit(std::move(sample));
  if (!header_has_sets_of(head)) passages_.back().sets_vary = true;
}

// B-frames come after a later picture, so each of those that a change has overtaken gets a row.
void CameraFileWriter::note_half_frames(const EntryHeader& picture, int64_t number) {
  constexpr Duration kShortestToHalve = 32ms;  // editors' timelines end at 60 fps
  const MovieLayout& layout = state_.layout;
  const FrameRate rate = layout.rate();
  if (!picture.is_placed() || rate.period() < kShortestToHalve) return;
  const int64_t at_twice = frame_number_at(calendar_.time_of_day_at(picture.instant), {2 * rate.frames, rate.seconds});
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
  if (frames > 0) gaps_.add_refresh(state_.camera, timecode_at(from), frames);
}

void CameraFileWriter::note_hole(const EntryHeader& header, int64_t number) {
  const bool is_next = holes_.follows_last_picture(header);
  const bool is_first = state_.tracks[0].clock.greatest_pts == TrackClock::kNever;
  // A clip's first picture is the first captured in it, which may have the slot after.
  if (is_next || header.bundle_offset != 0 || (is_first && (!bounds_ || state_.part > 1))) return;
  holes_.note_hole_before(number - static_cast<int64_t>(header.seq - header.index), is_first ? 1 : 0, state_.layout,
                          state_.tracks[0].clock.greatest_pts);
}

bool CameraFileWriter::takes(size_t track, const TrackFormat& sound) const {
  const TrackFormat* known = state_.layout.format_of(track);
  return known == nullptr ? state_.takes_new_sound : sound.continues(*known);
}

// What has waited since `give_up_through` waits no more.
void CameraFileWriter::write_sound_before(ClusterTime until, ClusterTime give_up_through) {
  sounds_.offer_before(until,
                       [&](const WaitingFrame& sound) { return write_sound(sound, sound.since > give_up_through); });
}

// False if it waits for the next part.
bool CameraFileWriter::write_sound(const WaitingFrame& sound, bool may_wait) {
  const EntryHeader& header = sound.frame.header;
  calendar_.enter_era(header.era);
  const auto give_up = [&](std::string_view reason) {
    leave_out(sound.frame, header.capture, reason);
    return true;
  };
  const std::optional<TrackFormat> format = sound_format_of(sound.frame);
  if (!format) return give_up(Leftover::kUnknownFormat);
  const auto track = static_cast<uint32_t>(sound.track);
  MovieLayout& layout = state_.layout;
  const bool is_alone = layout.format_of(0) == nullptr;
  if (is_alone && (state_.part == 0 || !takes(track, *format) || !goes_on_at(header.capture)))
    start_part({track, *format}, header.capture, header.capture);
  const Duration into_file =
      calendar_.time_of_day_at(header.capture) - time_of_frame(layout.first_frame, layout.rate());
  if (!is_alone) {
    const ClusterTime latest = std::max(header.capture, holes_.last_picture().value_or(header).capture);
    const bool is_for_next_part = part_is_over_ || step_to(latest) <= -kStepBack || !takes(track, *format);
    // Only a file's first write can have samples from before its start.
    const bool is_too_early = into_file < 0ns && !part_is_new_ && step_to(latest) > -kStepBack;
    if (is_for_next_part && !is_too_early && may_wait) return false;
    if (is_for_next_part || is_too_early) return give_up(name_of(GapReason::awaiting_keyframe));
  }
  if (layout.format_of(track) == nullptr)
    layout.tracks.insert(std::ranges::upper_bound(layout.tracks, track, {}, &MovieLayout::Track::number),
                         {track, *format});
  const int64_t pts = to_ticks(is_alone ? std::max(into_file, 0ns) : into_file, layout.tick_of(track));
  fill_with_silence(sound, pts, format->rate.seconds);
  emit_sound(sound, sound.frame.payload, pts, format->rate.seconds);
  note_doubt(sound.frame, header.capture);
  return true;
}

// Editors and converters count samples, so after a hole they would play the sound early.
void CameraFileWriter::fill_with_silence(const WaitingFrame& sound, int64_t pts, int64_t duration) {
  const int64_t last = state_.tracks[sound.track].clock.greatest_pts;
  if (last == TrackClock::kNever) return;
  const int64_t from = last + (sound_durations_[sound.track] > 0 ? sound_durations_[sound.track] : duration);
  const EntryHeader& header = sound.frame.header;
  const bool is_guessed = header.kind == EntryKind::unsynced && header.basis == Basis::none;
  const int64_t least = is_guessed ? to_ticks(kGuessesWander, state_.layout.tick_of(sound.track)) : duration * 3 / 4;
  if (pts - from < least || pts - from > to_ticks(kLongestSilence, state_.layout.tick_of(sound.track))) return;
  const Bytes silence = silence_like(sound.frame);
  const int64_t count = silence.empty() ? 0 : (pts - from + duration / 2) / duration;
  for (int64_t each = 0; each < count; ++each) emit_sound(sound, silence, from + (pts - from) * each / count, duration);
}

void CameraFileWriter::emit_sound(const WaitingFrame& sound, Bytes payload, int64_t pts, int64_t duration) {
  Sample sample = state_.tracks[sound.track].clock.next(sound.frame.header, std::move(payload), pts, duration);
  sample.track = sound.track;
  sound_durations_[sound.track] = duration;
  emit(std::move(sample));
}

}  // namespace framealign::media
