#include "media/out/ts/ts_batcher.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "media/common/sound_syntax.h"
#include "media/common/video_syntax.h"
#include "time/beat/grid.h"
#include "time/beat/instants.h"
#include "time/clock/era_change.h"
#include "time/clock/time_of_day.h"

namespace framealign::media {
namespace {

// Readers learn a stream's programs once, at its start. So it starts when every camera has shown its codec and has had
// time to show its sound, or when the rest seem to be absent.
constexpr Duration kCamerasShowWithin = 3s;
constexpr Duration kSameTick = 1ms;
constexpr Duration kTicksKept = 3s;              // longer than any frame is given ahead of its time
constexpr Duration kPictureShowsWithin = 700ms;  // of its sound, if there is one

bool has_tracks(const Program& program) { return std::ranges::any_of(program.tracks, &Program::Track::is_known); }

// Any Opus decoder of one stream plays both mono and stereo.
bool readers_can_follow(const TrackFormat& from, const TrackFormat& to) {
  const auto is_one_stream = [](const TrackFormat& opus) { return opus_channels_in(opus.setup) <= 2; };
  return from.codec == to.codec &&
         (to.codec != Codec::opus || to.continues(from) || (is_one_stream(from) && is_one_stream(to)));
}

}  // namespace

// Cameras must have the very same nanosecond for one tick, though the beat may be revised between their frames.
ClusterTime TsTimeline::as_first_given(ClusterTime tick, FrameRate rate) {
  std::set<ClusterTime>& ticks = ticks_[beat::tempo_of(rate).family];
  ticks.erase(ticks.begin(), ticks.lower_bound(tick - kTicksKept));
  const auto near = ticks.lower_bound(tick - kSameTick);
  return near != ticks.end() && *near < tick + kSameTick ? *near : *ticks.insert(tick).first;
}

ClusterTime TsTimeline::without_skips(const View& view, ClusterTime time) {
  ClusterTime era_start{};
  ClusterTime from = origin_ - kJumpNotice;  // an era goes on for that long after the next has begun
  for (const Skip& skip : view.skips) {
    if (origin_ < skip.to && skip.to - skip.length / 2 < time) era_start = std::max(era_start, skip.to);
    if (skip.to <= origin_) from = std::max(from, skip.to);
  }
  if (origin_ == ClusterTime{} || era_start == ClusterTime{}) return time;
  const auto [skipped, is_new] = skipped_.try_emplace(era_start);
  if (is_new) {
    const auto spans = std::views::iota(int64_t{0}, (era_start - from) / 1us);
    const auto passed =
        std::ranges::partition_point(spans, [&](int64_t span) { return rewound(view, era_start, span * 1us) > from; });
    skipped->second = static_cast<int64_t>(spans.end() - passed) * 1us;
  }
  return time - skipped->second;
}

int64_t TsTimeline::pts_of(ClusterTime time) const {
  const Duration played = speed_ == 1 ? time - origin_ : std::chrono::round<Duration>((time - origin_) / speed_);
  return to_ticks((origin_ + played).time_since_epoch(), kTsTick);
}

int64_t TsTimeline::length_of(Duration span) const {
  return to_ticks(std::chrono::round<Duration>(span / speed_), kTsTick);
}

TsBatcher::TsBatcher(const std::vector<std::string>& cameras, PlaceOf place_of, TsTimeline& timeline, Host& host,
                     Opening opening)
    : place_of_(std::move(place_of)), timeline_(timeline), host_(host), opening_(opening), sources_(cameras.size()) {
  for (const std::string& name : cameras) programs_.push_back({.name = name});
}

std::optional<TsBatch> TsBatcher::take(const Group& group, const View& view) {
  for (const Gap& gap : group.gaps) note_gap(gap);
  for (const Frame& frame : group.to_decode) {
    std::optional<Selection::Place> place = place_of_(*frame.camera);
    if (place) place = place->for_format(frame.header.format);
    if (!place || !is_known_format(*place, frame)) continue;
    Source& source = sources_[place->camera];
    if (place->track != 0 && !source.first_sound) source.first_sound = group.instant;
    if (place->track == 0 || (source.early_sound.empty() && !awaits_picture(place->camera, group.instant))) {
      add(*place, frame, view);
    } else if (opening_ == Opening::kept) {
      source.early_sound.emplace_back(place->track, frame);
    }
  }
  add_early_sound(group.instant, view);
  if (!batch_.samples.empty() && warmed_up(group.instant)) return take_batch();
  if (opening_ == Opening::dropped) batch_.samples.clear();
  return std::nullopt;
}

void TsBatcher::add(Selection::Place place, const Frame& frame, const View& view) {
  if (!learn_format(place, frame)) return;
  batch_.samples.emplace_back(place.camera, sample_of(place, frame, view));
  if (place.track == 0) return;
  sources_[place.camera].fillers[key_of(place)].note(frame);
  fill_former_tracks(place, frame, view);
}

// Pictures keep one clock through a change of codec.
size_t TsBatcher::key_of(Selection::Place place) const {
  if (place.track == 0 || place.track >= kMaxTracks) return place.track;
  return former_track(place.track, programs_[place.camera].tracks[place.track].current);
}

void TsBatcher::fill_former_tracks(Selection::Place place, const Frame& sound, const View& view) {
  const Program::Track& track = programs_[place.camera].tracks[place.track];
  const ClusterTime until = sound.header.capture + sound.header.rate.period();
  for (size_t variant = 0; variant < track.variants.size(); ++variant) {
    if (variant == track.current) continue;
    const Selection::Place former{place.camera, former_track(place.track, variant)};
    Group silence;
    sources_[place.camera].fillers[former.track].fill(until, *sound.camera, silence);
    for (const Frame& frame : silence.to_decode)
      batch_.samples.emplace_back(place.camera, sample_of(former, frame, view));
  }
}

bool TsBatcher::awaits_picture(size_t camera, ClusterTime instant) const {
  const Source& source = sources_[camera];
  if (programs_[camera].tracks[0].is_known()) return false;
  return source.has_picture || !source.first_sound || instant < *source.first_sound + kPictureShowsWithin;
}

void TsBatcher::add_early_sound(ClusterTime instant, const View& view) {
  for (size_t camera = 0; camera < sources_.size(); ++camera) {
    Source& source = sources_[camera];
    if (awaits_picture(camera, instant)) {
      if (source.has_picture) source.early_sound.clear();  // its program starts at a keyframe
      continue;
    }
    for (const auto& [track, frame] : std::exchange(source.early_sound, {})) add({camera, track}, frame, view);
  }
}

std::optional<TsBatch> TsBatcher::take_kept(const View& view) {
  add_early_sound(ClusterTime::max(), view);
  return take_batch();
}

std::optional<TsBatch> TsBatcher::take_batch() {
  if (batch_.samples.empty()) return std::nullopt;
  if (!announced_) announced_ = std::make_shared<const std::vector<Program>>(programs_);
  batch_.programs = announced_;
  has_begun_ = true;
  return std::exchange(batch_, {});
}

void TsBatcher::change_camera(size_t program) { sources_[program] = {.clocks = sources_[program].clocks}; }

bool TsBatcher::is_known_format(Selection::Place place, const Frame& frame) {
  const std::optional<Codec> codec = codec_of(frame.header.format);
  if (codec && is_video(*codec) == (place.track == 0)) return true;
  if (!std::exchange(sources_[place.camera].warned, true))
    host_.log(Severity::warning, frame.camera->name + " is in an unknown format, and is left out");
  return false;
}

bool TsBatcher::would_move(Selection::Place place, const Frame& frame) const {
  const Program::Track& track = programs_[place.camera].tracks[place.track];
  const std::optional<Codec> codec = codec_of(frame.header.format);
  if (!has_begun_ || !track.is_known() || !codec) return false;
  const TrackFormat& known = track.format();
  if (codec != known.codec || codec != Codec::opus) return codec != known.codec;
  const auto format = TrackFormat::of(frame.header.format, frame.header.rate, frame.payload.view());
  return format && !readers_can_follow(known, *format);
}

bool TsBatcher::learn_format(Selection::Place place, const Frame& frame) {
  const std::optional<Codec> codec = codec_of(frame.header.format);
  if (!codec) return false;
  const bool is_picture = place.track == 0;
  Program::Track& track = programs_[place.camera].tracks[place.track];
  const bool states_channels = codec == Codec::opus;  // the other formats' frames do that themselves
  if (track.is_known() && track.format().codec == *codec && !states_channels) return true;
  const std::optional<TrackFormat> format =
      is_picture ? TrackFormat{.codec = *codec}
                 : TrackFormat::of(frame.header.format, frame.header.rate, frame.payload.view());
  if (!format || (track.is_known() && format->continues(track.format()))) return format.has_value();
  const auto followed = std::ranges::find_if(
      track.variants, [&](const Program::Variant& variant) { return readers_can_follow(variant.format, *format); });
  const auto variant = static_cast<size_t>(followed - track.variants.begin());
  if (followed != track.variants.end()) {
    followed->format = *format;
  } else if (const std::optional<int> pid = pids_.assign(place.camera, place.track, variant)) {
    track.variants.push_back({*format, *pid});
  } else {
    if (!std::exchange(sources_[place.camera].warned, true))
      host_.log(Severity::warning, frame.camera->name + " is left out, since the stream has no PID for another codec");
    return false;
  }
  if (std::exchange(track.current, variant) != variant && is_picture && has_begun_) {
    batch_.moves_a_picture = true;
    host_.log(Severity::warning, frame.camera->name + " has another codec, which readers see only if they start again");
  }
  announced_.reset();
  return true;
}

Sample TsBatcher::sample_of(Selection::Place place, const Frame& frame, const View& view) {
  const EntryHeader& header = frame.header;
  Source& source = sources_[place.camera];
  ClusterTime shown = header.capture;
  Bytes payload = frame.payload;
  if (place.track == 0) {
    // After a gap, a decoder would misplace the pictures of an open GOP among the old ones.
    const std::optional<Position> expected = std::exchange(source.next_picture, Position{header.run, header.index + 1});
    const bool breaks_in = header.key && expected && *expected != header.position();
    if (codec_of(header.format) == Codec::h264) {
      payload = source.order.pass(std::move(payload), breaks_in);
    } else if (breaks_in) {
      payload = Bytes::adopt(hevc_with_broken_link(payload.view()));
    }
    source.missing.reset();
    shown = source.slots.pick(header);
    if (shown != header.tick) shown = next_tick(view, header.rate, shown - header.rate.period() / 2);
    shown = timeline_.as_first_given(shown, header.rate);
  }
  Sample sample = source.clocks[key_of(place)].next(header, std::move(payload),
                                                    timeline_.pts_of(timeline_.without_skips(view, shown)),
                                                    timeline_.length_of(header.rate.period()));
  sample.track = place.track;
  return sample;
}

void TsBatcher::note_gap(const Gap& gap) {
  const std::optional<Selection::Place> place = place_of_(*gap.camera);
  if (!place || place->track != 0) return;
  Source& source = sources_[place->camera];
  source.has_picture = true;
  if (source.missing || gap.is_assumed || gap.reason == GapReason::awaiting_keyframe ||
      gap.reason == GapReason::superseded)
    return;
  source.missing = gap.reason;
  host_.log(Severity::warning, fmt::format("{} is missing frames: {}", gap.camera->name, name_of(gap.reason)));
}

bool TsBatcher::warmed_up(ClusterTime instant) {
  if (!start_) start_ = instant + kCamerasShowWithin;
  if (instant < *start_ && std::ranges::all_of(programs_, has_tracks))
    start_ = std::min(*start_, instant + kSoundShowsWithin);
  return instant >= *start_;
}

}  // namespace framealign::media
