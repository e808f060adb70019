#include "media/out/ts_batcher.h"

#include <algorithm>
#include <utility>

#include "time/beat/instants.h"

namespace framealign::media {
namespace {

// Readers learn a stream's programs once, at its start. So it starts when every camera has shown its codec and has had
// time to show its sound, or when the rest seem to be absent.
constexpr Duration kCamerasShowWithin = 3s;
constexpr Duration kSameTick = 1ms;
constexpr Duration kTicksKept = 3s;              // longer than any frame is given ahead of its time
constexpr Duration kPictureShowsWithin = 700ms;  // of its sound, if there is one

bool has_tracks(const Program& program) {
  return std::ranges::any_of(program.tracks, [](const Program::Track& track) { return track.format.has_value(); });
}

}  // namespace

// Cameras must have the very same nanosecond for one tick, though the beat may be revised between their frames.
ClusterTime TsTimeline::as_first_given(ClusterTime tick) {
  ticks_.erase(ticks_.begin(), ticks_.lower_bound(tick - kTicksKept));
  const auto near = ticks_.lower_bound(tick - kSameTick);
  return near != ticks_.end() && *near < tick + kSameTick ? *near : *ticks_.insert(tick).first;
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
    if (place && learn_format(*place, frame, group.instant))
      batch_.samples.emplace_back(place->camera, sample_of(*place, frame, view));
  }
  if (!batch_.samples.empty() && warmed_up(group.instant)) return take_kept();
  if (opening_ == Opening::dropped) batch_.samples.clear();
  return std::nullopt;
}

std::optional<TsBatch> TsBatcher::take_kept() {
  if (batch_.samples.empty()) return std::nullopt;
  if (!announced_) announced_ = std::make_shared<const std::vector<Program>>(programs_);
  batch_.programs = announced_;
  return std::exchange(batch_, {});
}

void TsBatcher::change_camera(size_t program) { sources_[program] = {.clocks = sources_[program].clocks}; }

bool TsBatcher::learn_format(Selection::Place place, const Frame& frame, ClusterTime instant) {
  Source& source = sources_[place.camera];
  Program& program = programs_[place.camera];
  const std::optional<Codec> codec = codec_of(frame.header.format);
  const bool is_picture = place.track == 0;
  if (!codec || is_video(*codec) != is_picture) {
    if (!std::exchange(source.warned, true))
      host_.log(Severity::warning, frame.camera->name + " is in an unknown format, and is left out");
    return false;
  }
  if (!is_picture && !program.tracks[0].format) {
    if (!source.first_sound) source.first_sound = instant;
    if (source.has_picture || instant < *source.first_sound + kPictureShowsWithin) return false;
  }
  Program::Track& track = program.tracks[place.track];
  const bool states_channels = codec == Codec::opus;  // the other formats' frames do that themselves
  if (track.format && track.format->codec == *codec && !states_channels) return true;
  const std::optional<TrackFormat> format =
      is_picture ? TrackFormat{.codec = *codec}
                 : TrackFormat::of(frame.header.format, frame.header.rate, frame.payload.view());
  if (!format || (track.format && format->continues(*track.format))) return format.has_value();
  track = {format, track.format && !track.other_pid};
  announced_.reset();
  return true;
}

Sample TsBatcher::sample_of(Selection::Place place, const Frame& frame, const View& view) {
  const EntryHeader& header = frame.header;
  Source& source = sources_[place.camera];
  ClusterTime shown = header.capture;
  if (place.track == 0) {
    source.missing.reset();
    shown = source.slots.pick(header);
    if (shown != header.tick) shown = next_tick(view, header.rate, shown - header.rate.period() / 2);
    shown = timeline_.as_first_given(shown);
  }
  Sample sample = source.clocks[place.track].next(header, frame.payload, timeline_.pts_of(shown),
                                                  timeline_.length_of(header.rate.period()));
  sample.track = place.track;
  return sample;
}

void TsBatcher::note_gap(const Gap& gap) {
  const std::optional<Selection::Place> place = place_of_(*gap.camera);
  if (!place || place->track != 0) return;
  Source& source = sources_[place->camera];
  source.has_picture = true;
  if (source.missing || gap.reason == GapReason::awaiting_keyframe) return;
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
