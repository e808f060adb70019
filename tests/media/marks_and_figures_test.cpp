#include "io/harness.h"
#include "media/common/rough_mark.h"
#include "media/in/camera_run.h"

namespace framealign::media {
namespace {

using namespace framealign::testing;

TEST(RoughMark, MarksAnAssumedPictureOnceItMayBeAFrameOff) {
  const auto mark_of = [](Codec codec, uint32_t bound_us) {
    RoughMark mark;
    mark.note({.bound_us = bound_us, .format = static_cast<uint32_t>(codec), .basis = Basis::assumed});
    return mark.ms();
  };
  EXPECT_EQ(mark_of(Codec::h264, 10'000), 0);
  EXPECT_GE(mark_of(Codec::h264, 333'000), 333);
  EXPECT_EQ(mark_of(Codec::aac, 333'000), 0);
}

TEST(CameraRun, TellsTheDelayOfItsSlowestFrame) {
  const auto publisher = must(Publisher::open({.agent = free_address()}));
  const MachineTime start = publisher->now() - 1s;
  const auto run = must(CameraRun::open(*publisher, {.name = "cam", .rate = {25, 1}}, 1, Basis::measured));
  TimedBundle bundle{.ranks = {2, 0, 1}};
  for (int turn = 0; turn < 3; ++turn) {
    bundle.times.push_back({start + turn * 40ms});
    bundle.frames.push_back({.payload = Bytes::copy_of(bytes_of("frame")), .arrival = {start + turn * 40ms + 400ms}});
  }
  must(run->send(std::move(bundle), nullptr, {}));
  EXPECT_EQ(run->slowest(), 480ms);
}

TEST(ExactStamps, ASlowCamerasFirstFrameWaitsOnlyForItsSecond) {
  const auto host = must(RealHost::create());
  StampReader stamps(*host, true);
  Retimer retimer(stamps, {.rate = FrameRate{2, 1}, .exact_stamps = true});
  retimer.start_run(0);
  for (const Duration time : {1000ms, 1500ms})
    retimer.add({.timing = {.pts = TimelineTime(time), .stamp = {.exact = Moment{MachineTime(time)}}},
                 .arrival = {MachineTime(time)}});
  EXPECT_TRUE(retimer.take());
}

}  // namespace
}  // namespace framealign::media
