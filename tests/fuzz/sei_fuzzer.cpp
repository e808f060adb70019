#include "fuzz/input.h"
#include "media/timing/encoder_clock_watch.h"
#include "media/timing/sei_stamper.h"

namespace framealign::fuzz {
namespace {

using namespace framealign::media;

// The input is pictures of H.264 or HEVC, whose times go the whole way to a verdict.
void read_times(Input input) {
  constexpr std::array<FrameRate, 6> kRates{{{1, 2}, {25, 1}, {30000, 1001}, {50, 1}, {60000, 1001}, {240, 1}}};
  constexpr WallTime kNoon(500'004h);
  const Codec codec = input.below(2) == 0 ? Codec::h264 : Codec::hevc;
  const TimeSource source = input.below(2) == 0 ? TimeSource::timecode : TimeSource::misb;
  const FrameRate rate = kRates[input.below(kRates.size())];
  SeiTimeReader reader(codec);
  SeiStamper stamper(source, rate);
  EncoderClockWatch watch(1ms);
  Duration elapsed{};
  for (ByteView rest = input.rest(); !rest.empty(); elapsed += rate.period()) {
    const PictureHead head = read_picture_head(codec, rest);
    rest = rest.subspan(head.slice_at ? *head.slice_at + 1 : rest.size());
    const SeiTimes times = reader.read(head);
    invariant(!times.timecode || (times.timecode->second >= 0 && times.timecode->second * 1s < 24h));
    const Stamp stamp = stamper.add(TimelineTime(elapsed), times, kNoon + elapsed);
    if (!stamp.fault.empty()) continue;
    const MachineTime arrival(1h + elapsed);
    Captured frame{MachineTime(1h + 1ns + stamp.reading - kNoon.time_since_epoch())};
    watch.judge(frame, {arrival}, true, rate.period());
    invariant(!frame.doubt.empty() || frame.time <= arrival + 1ms);
  }
}

}  // namespace
}  // namespace framealign::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  framealign::fuzz::read_times({data, size});
  return 0;
}
