#include "media/timing/stamp_reader.h"

namespace framealign::media {
namespace {

constexpr Duration kMaxAge = 10s;           // of a stamp that no earlier one leads to
constexpr Duration kNeighboursWithin = 2s;  // frames are reordered, and tracks of sound take turns
static_assert(kMaxAge < ClockHistory::kLength);
constexpr Duration kStepShowsFor = 15s;
constexpr Duration kDistrustFor = 3s;  // a stamp in the future shows a fault that its neighbours share
constexpr Duration kLongestClockReading = 100us;

constexpr std::string_view kOtherHost =
    "the stream may come from another host, whose clock is not ours; use a pipe or loopback, or declare the delay, or "
    "give --time-from";
constexpr std::string_view kNotTimeOfDay =
    "the timestamps are not this machine's time of day; ffmpeg needs -use_wallclock_as_timestamps 1 and -copyts, and "
    "for RTP -start_time_realtime 1";
constexpr std::string_view kInTheFuture =
    "frames are stamped later than they arrive, so the sender adds its own delay; GStreamer's rtpbin needs "
    "rtcp-sync-send-time=false, and ffmpeg's RTP needs -copyts and -start_time_realtime 1";
constexpr std::string_view kClockStepped = "this machine's time of day stepped; this heals by itself";
constexpr std::string_view kBeyondHistory = "the encoder held frames for longer than this machine remembers its clock";
constexpr std::string_view kNoPts = "--time-from pts needs MPEG-TS; for RTP or RTSP, use rtcp";
constexpr std::string_view kNoRtcp =
    "--time-from rtcp needs H.264 or HEVC directly in RTP or RTSP; for MPEG-TS, use pts";
constexpr std::string_view kSinceBoot =
    "the sender reports do not give the time of day; GStreamer's rtpbin needs ntp-time-source=ntp";
constexpr std::string_view kNothingServed =
    "the agent serves the encoder's time, but has not yet had it from the cluster";
constexpr double kTimelineDrift = 100e-6;  // against the sender's own time of day

}  // namespace

StampReader::StampReader(Host& host, bool on_this_machine) : host_(host), on_this_machine_(on_this_machine) {
  watch_clocks();
}

void StampReader::watch_clocks() {
  for (const SenderClock clock : {SenderClock::wall, SenderClock::monotonic}) {
    MachineTime before{};
    Duration reading{};
    do {
      before = host_.now();
      reading = read_clock(clock);
    } while (host_.now() - before > kLongestClockReading);
    clocks_[static_cast<size_t>(clock)].add(before, reading);
    if (clock == SenderClock::wall && !is_served_) day_lead_ = reading - before.time_since_epoch();
  }
}

void StampReader::start_timeline() {
  distrust_until_ = {};
  last_picture_ = {};
}

void StampReader::note_backlog(Duration longest_wait) {
  backlog_ = {host_.now() - longest_wait - kMaxAge, host_.now()};
}

// A frame that its encoder already had when this one left may come any time later, as after a still.
bool StampReader::Believed::leads_to(MachineTime next) const {
  return next > capture - kNeighboursWithin && next < arrival + kNeighboursWithin;
}

bool StampReader::reads_time_of_day(const Stamp& stamp) {
  return stamp.clock == SenderClock::wall && std::chrono::abs(read_clock(stamp.clock) - stamp.reading) < kMaxAge;
}

void StampReader::follow(const HouseTime& house) {
  is_served_ = house.is_served;
  if (house.day == WallTime{} || house.at <= served_at_) return;
  if (!served_) served_.emplace();
  served_->add(house.at, house.day.time_since_epoch());
  served_at_ = house.at;
  if (is_served_) day_lead_ = house.day.time_since_epoch() - house.at.time_since_epoch();
}

WallTime StampReader::rough_time_of_day_at(MachineTime time) const {
  return WallTime(time.time_since_epoch() + day_lead_);
}

Captured StampReader::read_remote(const Stamp& stamp, TimeSource wanted, MachineTime arrival) const {
  if (stamp.source != wanted) return {.doubt = wanted == TimeSource::pts ? kNoPts : kNoRtcp};
  if (!stamp.fault.empty()) return {.doubt = stamp.fault};
  if (stamp.clock != SenderClock::wall) return {.doubt = kSinceBoot};
  if (is_served_ && !served_) return {.doubt = kNothingServed};
  const ClockHistory& clock = is_served_ && served_ ? *served_ : clocks_[static_cast<size_t>(SenderClock::wall)];
  const std::optional<MachineTime> time = clock.when(stamp.reading, arrival);
  if (!time) return {.doubt = kClockStepped};
  return {.time = *time, .error = from_seconds(to_seconds(stamp.counted_for) * kTimelineDrift)};
}

Captured StampReader::read(const Packet& packet, bool is_picture) {
  const Stamp& stamp = packet.timing.stamp;
  const MachineTime arrival = packet.arrival.time;
  if (stamp.exact) return {stamp.exact->time, stamp.fault, stamp.exact->error};
  if (!on_this_machine_) return {.doubt = kOtherHost};
  if (!stamp.fault.empty()) return {.doubt = stamp.fault};
  const ClockHistory& clock = clocks_[static_cast<size_t>(stamp.clock)];
  const Duration last_age = last_picture_.arrival - last_picture_.capture;
  const std::optional<MachineTime> time = clock.when(stamp.reading, arrival - last_age);
  if (!time) return {.doubt = kClockStepped};
  const Duration age = arrival - *time;
  Believed& last = is_picture ? last_picture_ : last_sound_;
  if (age < 0ns && clock.has_stepped_since(arrival - kStepShowsFor)) return {.doubt = kClockStepped};
  if (age < -kMaxAge || (age > kMaxAge && !last.leads_to(*time) && !backlog_.leads_to(*time)))
    return {.doubt = kNotTimeOfDay};
  if (age < 0ns && is_picture) distrust_until_ = arrival + kDistrustFor;
  if (arrival < distrust_until_) return {.doubt = kInTheFuture};
  last = {*time, arrival};
  return {*time, age > ClockHistory::kLength ? kBeyondHistory : ""};
}

}  // namespace framealign::media
