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
    "the stream may come from another host, whose clock is not ours; use a pipe or loopback, or declare the delay";
constexpr std::string_view kNotTimeOfDay =
    "the timestamps are not this machine's time of day; ffmpeg needs -use_wallclock_as_timestamps 1 and -copyts, and "
    "for RTP -start_time_realtime 1";
constexpr std::string_view kInTheFuture =
    "frames are stamped later than they arrive, so the sender adds its own delay; GStreamer's rtpbin needs "
    "rtcp-sync-send-time=false, and ffmpeg's RTP needs -copyts and -start_time_realtime 1";
constexpr std::string_view kClockStepped = "this machine's time of day stepped; this heals by itself";
constexpr std::string_view kBeyondHistory = "the encoder held frames for longer than this machine remembers its clock";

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
  }
}

void StampReader::start_timeline() {
  distrust_until_ = {};
  last_picture_ = {};
}

// A frame that its encoder already had when this one left may come any time later, as after a still.
bool StampReader::Believed::leads_to(MachineTime next) const {
  return next > capture - kNeighboursWithin && next < arrival + kNeighboursWithin;
}

bool StampReader::reads_time_of_day(const Stamp& stamp) {
  return stamp.clock == SenderClock::wall && std::chrono::abs(read_clock(stamp.clock) - stamp.reading) < kMaxAge;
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
  if (age < -kMaxAge || (age > kMaxAge && !last.leads_to(*time))) return {.doubt = kNotTimeOfDay};
  if (age < 0ns && is_picture) distrust_until_ = arrival + kDistrustFor;
  if (arrival < distrust_until_) return {.doubt = kInTheFuture};
  last = {*time, arrival};
  return {*time, age > ClockHistory::kLength ? kBeyondHistory : ""};
}

}  // namespace framealign::media
