#include "media/in/camera_run.h"

#include <algorithm>

#include "agent/capture/stamper.h"

namespace framealign::media {
namespace {

constexpr Duration kAnchorSpacing = 250ms;
constexpr Duration kMostError = 1h;    // that the protocol can state
constexpr Duration kOldestGuess = 8s;  // for a frame with no time at all
constexpr Duration kTracksApart = 3s;  // at most, as they arrive
constexpr int kFallBehind = 500;       // by one part in this many
constexpr Duration kSettlesWithin = 3s;
constexpr Duration kSlowestShowsWithin = 6s;
constexpr std::string_view kOutOfOrder = "the timestamps ran backwards";

uint64_t ticks_of(auto time) { return static_cast<uint64_t>(to_ns(time)); }

}  // namespace

Result<std::unique_ptr<CameraRun>> CameraRun::open(Publisher& publisher, OpenCamera camera, int reorder_depth,
                                                   Basis basis) {
  camera.ticks_per_second = 1s / 1ns;
  return publisher.add_camera(camera).map(
      [&](Publisher::Slot slot) { return std::make_unique<CameraRun>(publisher, slot, camera, reorder_depth, basis); });
}

CameraRun::CameraRun(Publisher& publisher, Publisher::Slot slot, const OpenCamera& camera, int reorder_depth,
                     Basis basis)
    : publisher_(publisher),
      slot_(slot),
      camera_(camera),
      basis_(basis),
      decode_clock_(reorder_depth, camera.rate.period()),
      whole_within_((reorder_depth + 1) * camera.rate.period()) {}

CameraRun::~CameraRun() { invariant(publisher_.close_camera(slot_).has_value()); }

MachineTime CameraRun::guess_time_of(const Packet& frame) const {
  const MachineTime latest = frame.arrival.time;
  if (!timeline_lead_) return latest - delay_;
  const Duration stamp = (frame.timing.pts - frame.timing.decode_lead).time_since_epoch();
  return std::max(std::clamp(MachineTime(stamp + *timeline_lead_), latest - kOldestGuess, latest),
                  last_.value_or(MachineTime{}) + 1us);
}

// A frame with no time still needs a PTS, for its order. Those fall a little behind, so the true times can take over
// again.
void CameraRun::place(Captured& captured, MachineTime arrival) {
  const MachineTime last = last_.value_or(MachineTime{});
  if (captured.time <= last) {
    if (captured.doubt.empty()) captured.doubt = kOutOfOrder;
    const Duration period = camera_.rate.period();
    const MachineTime next = captured.time == MachineTime{}
                                 ? std::max(last + period - period / kFallBehind, arrival - kOldestGuess)
                                 : last + period / 2;
    captured.time = std::max(std::min(next, arrival), last + 1ns);
  }
  last_ = captured.time;
}

// A bundle's earliest picture waits for all the others, and for those that show that it is whole. At a run's start,
// and after late stamps, frames wait for more, which says nothing of the encoder.
void CameraRun::note_delays(const TimedBundle& bundle) {
  delay_ = bundle.frames.front().arrival.time - bundle.times.back().time;
  const MachineTime arrived = bundle.frames.back().arrival.time;
  const Captured& earliest = bundle.times.front();
  if (!earliest.doubt.empty()) return;
  if (!first_believed_) first_believed_ = arrived;
  const Duration since = arrived - *first_believed_;
  if (since < kSettlesWithin) {
    slowest_ = arrived - earliest.time;
  } else if (since < kSlowestShowsWithin) {
    slowest_ = std::max(slowest_, std::min(publisher_.now(), arrived + whole_within_) - earliest.time);
  }
}

Result<> CameraRun::send(TimedBundle bundle, const CameraRun* picture, MachineTime silence_ended) {
  const MachineTime arrival = bundle.frames.front().arrival.time;
  const Duration stamp = bundle.frames.front().timing.pts.time_since_epoch();
  MachineTime& first = bundle.times[bundle.ranks.front()].time;
  if (first == MachineTime{} && picture != nullptr && picture->timeline_lead_) {
    const MachineTime guess(stamp + *picture->timeline_lead_);
    if (guess <= arrival && guess > arrival - kOldestGuess - kTracksApart) first = guess;
  }
  const bool is_guessed = first == MachineTime{};
  for (Captured& captured : bundle.times) place(captured, arrival);
  // The agent puts frames with no time no earlier than this, and keeps their pace from there.
  const MachineTime earliest = publisher_.now() - kLongestBuffering;
  const Duration lead = (is_guessed ? std::max(first, earliest) : first).time_since_epoch() - stamp;
  const bool keeps_pace = is_guessed && timeline_lead_ && *timeline_lead_ - lead < kTracksApart;
  timeline_lead_ = keeps_pace ? std::max(*timeline_lead_, lead) : lead;
  note_delays(bundle);
  decode_clock_.begin_at(TimelineTime(bundle.times.front().time.time_since_epoch()));
  for (size_t i = 0; i < bundle.frames.size(); ++i) {
    const Captured& captured = bundle.times[bundle.ranks[i]];
    doubt_ = captured.doubt;
    assumption_ = captured.assumption;
    // The agent would move a doubted frame that is so old up to its arrival. With a guess's error, it stays in place.
    const bool was_held = !doubt_.empty() && !is_guessed && captured.time < std::min(silence_ended, earliest);
    const bool is_assumed = doubt_.empty() && !assumption_.empty();
    Result<> told = publisher_.doubt(slot_, was_held ? "" : doubt_);
    if (told && captured.time >= next_anchor_) {
      next_anchor_ = captured.time + kAnchorSpacing;
      told = publisher_.anchor(slot_, ticks_of(captured.time), captured.time, kStampError);
    }
    const TimelineTime pts(captured.time.time_since_epoch());
    const TimelineTime dts = decode_clock_.next(pts);
    Packet& packet = bundle.frames[i];
    const FrameTiming timing{.pts = ticks_of(pts),
                             .dts = ticks_of(dts),
                             .key = packet.key,
                             .basis = is_assumed ? Basis::assumed : basis_,
                             .error = was_held ? kLongestBuffering : std::min(captured.error, kMostError)};
    const Result<bool> sent = told.and_then([&] { return publisher_.send(slot_, timing, std::move(packet.payload)); });
    if (!sent) return tl::unexpected(sent.error());
  }
  return {};
}

}  // namespace framealign::media
