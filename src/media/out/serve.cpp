#include "media/out/serve.h"

#include <algorithm>
#include <utility>

#include "media/out/outlet.h"
#include "time/beat/instants.h"

namespace framealign::media {
namespace {

// Readers learn a stream's programs once, at its start. So it starts when every camera has shown its codec and has had
// time to show its sound, or when the rest seem to be absent.
constexpr Duration kCamerasShowWithin = 3s;

class Server {
 public:
  Server(const Selection& selection, Feed& feed) : feed_(feed), tracks_(selection.cameras.size()) {
    for (const std::string& name : selection.cameras) programs_.push_back({.name = name});
  }

  std::optional<Outlet::Batch> take(const Group& group) {
    Outlet::Batch batch;
    for (const Frame& frame : group.to_decode) {
      const Selection::Place place = feed_.place_of(*frame.camera);
      if (learn_format(place, frame)) batch.samples.emplace_back(place.camera, sample_of(place, frame));
    }
    for (const Gap& gap : group.gaps) note_gap(gap);
    if (!warmed_up(group.instant) || batch.samples.empty()) return std::nullopt;
    if (!announced_) announced_ = std::make_shared<const std::vector<Program>>(programs_);
    batch.programs = announced_;
    return batch;
  }

 private:
  struct Tracks {
    SlotPicker slots;
    TrackClock picture;
    TrackClock sound;
    bool seen = false;
    std::optional<GapReason> missing;
  };

  bool learn_format(Selection::Place place, const Frame& frame) {
    const std::optional<Codec> codec = codec_of(frame.header.format);
    Program& program = programs_[place.camera];
    const bool first = !place.sound && !std::exchange(tracks_[place.camera].seen, true);
    if (!codec || (*codec == Codec::aac) != place.sound) {
      if (first) feed_.host().log(Severity::warning, program.name + " is neither H.264 nor HEVC, and is left out");
      return false;
    }
    if (place.sound && !program.sound) {
      program.sound = TrackFormat::of(frame.header.format, frame.header.rate, frame.payload.view());
      if (!program.sound) return false;
      announced_.reset();
    } else if (!place.sound && program.picture.codec != *codec) {
      program.picture.codec = *codec;
      announced_.reset();
    }
    return true;
  }

  Sample sample_of(Selection::Place place, const Frame& frame) {
    const EntryHeader& header = frame.header;
    Tracks& tracks = tracks_[place.camera];
    ClusterTime shown = header.capture;
    if (!place.sound) {
      tracks.missing.reset();
      shown = tracks.slots.pick(header);
      // Another tick than the frame's own must still be the very nanosecond that other cameras have for it.
      if (shown != header.tick) shown = next_tick(feed_.output().view(), header.rate, shown - header.rate.period() / 2);
    }
    TrackClock& clock = place.sound ? tracks.sound : tracks.picture;
    Sample sample = clock.next(header, frame.payload, to_ticks(shown.time_since_epoch(), kTsTick),
                               to_ticks(header.rate.period(), kTsTick));
    sample.sound = place.sound;
    return sample;
  }

  void note_gap(const Gap& gap) {
    const Selection::Place place = feed_.place_of(*gap.camera);
    std::optional<GapReason>& missing = tracks_[place.camera].missing;
    if (place.sound || missing || gap.reason == GapReason::awaiting_keyframe) return;
    missing = gap.reason;
    feed_.host().log(Severity::warning, fmt::format("{} is missing frames: {}", gap.camera->name, name_of(gap.reason)));
  }

  bool warmed_up(ClusterTime instant) {
    if (!start_) start_ = instant + kCamerasShowWithin;
    if (instant < *start_ && std::ranges::all_of(tracks_, &Tracks::seen)) {
      start_ = std::min(*start_, instant + kSoundShowsWithin);
    }
    return instant >= *start_;
  }

  Feed& feed_;
  std::vector<Program> programs_;
  Outlet::Programs announced_;
  std::vector<Tracks> tracks_;
  std::optional<ClusterTime> start_;
};

}  // namespace

Result<> serve(const Selection& selection, const Endpoint& to, Duration delay) {
  if (to.kind == Endpoint::Kind::rtp) return failure("it can send to a pipe, udp:// or srt://");
  if (selection.cameras.size() > kMaxPrograms) return failure("one stream holds {} cameras at most", kMaxPrograms);
  const Duration own_latency = kDecoderLead + (to.kind == Endpoint::Kind::srt ? to.srt.latency : 0ns);
  if (delay < kMinDelay + own_latency || delay > kMaxDelay) {
    return failure("the delay must be from {:.0f} to {:.0f} ms", to_ms(kMinDelay + own_latency), to_ms(kMaxDelay));
  }
  OutputOptions options = selection.output;
  options.delay = delay - own_latency;
  options.decode_order = options.instant_picture = true;
  const auto feed = Feed::open(selection, options);
  if (!feed) return tl::unexpected(feed.error());

  Outlet outlet(to, selection.host.logger);
  Server server(selection, **feed);
  while (!(*feed)->stopping()) {
    if (auto outcome = outlet.outcome()) return *outcome;
    const Group* group = (*feed)->next();
    if (auto batch = group != nullptr ? server.take(*group) : std::nullopt) outlet.push(std::move(*batch));
  }
  return {};
}

}  // namespace framealign::media
