#include "media/in/stamp_reader.h"

namespace framealign::media {
namespace {

constexpr Duration kMaxAge = 10s;
static_assert(kMaxAge < ClockHistory::kLength);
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
constexpr std::string_view kOnFrameGrid =
    "every timestamp is a whole number of frames, so they count frames and do not read a clock; ffmpeg needs "
    "-use_wallclock_as_timestamps 1, -framerate 90000 for raw input, -fps_mode passthrough and -enc_time_base 1:90000";
constexpr std::string_view kClockStepped = "this machine's time of day stepped; this heals by itself";
constexpr std::string_view kMeasuring = "finding the encoder's quickest frames, which the declared delay describes";

}  // namespace

Duration read_clock(SenderClock clock) {
  return clock == SenderClock::wall ? std::chrono::system_clock::now().time_since_epoch()
                                    : std::chrono::steady_clock::now().time_since_epoch();
}

StampReader::StampReader(Host& host, const Options& options) : host_(host), options_(options), grid_(options.rate) {
  watch_clocks();
  start_timeline();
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
  if (options_.declared_delay) declared_.emplace(OpenCamera{.declared_delay = *options_.declared_delay});
  grid_ = FrameGrid(options_.rate);
  distrust_until_ = {};
}

void StampReader::note_picture(const Packet& picture) {
  if (declared_) declared_->note_arrival(picture.pts, picture.arrival);
  grid_.add(picture.pts, picture.pts - picture.decode_lead);
  by_time_of_day_ = picture.stamp.clock == SenderClock::wall;
}

// A live GStreamer source may expose exactly by its pipeline's clock. No camera does so by the time of day.
std::string_view StampReader::timeline_fault() const {
  return !declared_ && by_time_of_day_ && !grid_.left() ? kOnFrameGrid : "";
}

Captured StampReader::read(const Packet& packet, Duration into_packet) {
  if (!declared_) return read_stamp(packet, into_packet);
  if (!declared_->tied()) return {.doubt = kMeasuring};
  const CaptureTime capture = declared_->capture_of(packet.pts + into_packet, packet.arrival);
  return {capture.moment.time, capture.problem};
}

Captured StampReader::read_stamp(const Packet& packet, Duration into_packet) {
  if (!options_.on_this_machine) return {.doubt = kOtherHost};
  if (!packet.stamp.fault.empty()) return {.doubt = packet.stamp.fault};
  const ClockHistory& clock = clocks_[static_cast<size_t>(packet.stamp.clock)];
  const std::optional<MachineTime> time = clock.when(packet.stamp.reading + into_packet, packet.arrival - last_age_);
  if (!time) return {.doubt = kClockStepped};
  const Duration age = packet.arrival - *time;
  if (age < 0ns && clock.has_stepped()) return {.doubt = kClockStepped};
  if (std::chrono::abs(age) > kMaxAge) return {.doubt = kNotTimeOfDay};
  if (age < 0ns && packet.codec != Codec::aac) distrust_until_ = packet.arrival + kDistrustFor;
  if (packet.arrival < distrust_until_) return {.doubt = kInTheFuture};
  last_age_ = age;
  return {*time};
}

}  // namespace framealign::media
