#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <random>
#include <set>
#include <utility>

#include "media/out/timecode.h"
#include "media/out/track_clock.h"
#include "media/timing/cadence.h"
#include "media/timing/clock_evidence.h"
#include "media/timing/clock_history.h"
#include "media/timing/decode_clock.h"
#include "media/timing/stamp_smoother.h"

namespace framealign::media {
namespace {

constexpr Duration kPeriod = FrameRate().period();
MachineTime exposure(int64_t frame) { return MachineTime(1h + frame * (kPeriod + 3us)); }

std::deque<Captured> paced(const std::vector<MachineTime>& stamps) {
  StampSmoother pacer(kPeriod);
  std::deque<Captured> out;
  for (const MachineTime stamp : stamps) pacer.add({stamp}, out);
  return out;
}

TEST(StampSmoother, TakesOutJitterAndALongStall) {
  std::mt19937_64 random(1);
  std::exponential_distribution<double> delay_ms(4);
  std::vector<MachineTime> stamps;
  for (int frame = 0; frame < 1000; ++frame) {
    const MachineTime free_at = frame >= 500 ? exposure(530) : MachineTime{};
    const MachineTime stamp =
        std::max(exposure(frame) + from_ms(delay_ms(random)) + (frame % 97 == 50 ? 11ms : 0ms), free_at);
    stamps.push_back(stamps.empty() ? stamp : std::max(stamp, stamps.back() + 20us));
  }
  const std::deque<Captured> out = paced(stamps);
  ASSERT_EQ(out.size(), stamps.size());
  for (size_t frame = 0; frame < out.size(); ++frame) {
    ASSERT_EQ(out[frame].doubt, "") << frame;
    ASSERT_LT(std::chrono::abs(out[frame].time - exposure(static_cast<int64_t>(frame))), 1ms) << frame;
  }
}

TEST(StampSmoother, FollowsDroppedFramesAndDoubtsOnlyWhatItCannotPlace) {
  std::vector<int> frames;
  std::vector<MachineTime> stamps;
  for (int frame = 0; frame < 200; ++frame) {
    if (frame == 40 || (frame >= 103 && frame < 110)) continue;
    frames.push_back(frame);
    stamps.push_back(
        exposure(frame >= 100 && frame < 103 ? 110 : frame));  // a stall that overflowed the camera's queue
  }
  const std::deque<Captured> out = paced(stamps);
  ASSERT_EQ(out.size(), stamps.size());
  for (size_t i = 0; i < out.size(); ++i) {
    ASSERT_EQ(out[i].doubt.empty(), frames[i] < 100 || frames[i] >= 110) << frames[i];
    ASSERT_TRUE(!out[i].doubt.empty() || std::chrono::abs(out[i].time - exposure(frames[i])) < 100us) << frames[i];
  }
}

TEST(StampSmoother, ABusySpellIsNoNewPhaseAndASlowerRateIsFollowed) {
  const auto slow = [](int64_t frame) { return MachineTime(1h + frame * FrameRate{60000, 1001}.period()); };
  std::vector<MachineTime> stamps;
  stamps.reserve(2000);
  for (int frame = 0; frame < 2000; ++frame) stamps.push_back(slow(frame) + (frame / 30 == 40 ? 9ms : 0ms));
  const std::deque<Captured> out = paced(stamps);
  ASSERT_EQ(out.size(), stamps.size());
  for (size_t frame = 0; frame < out.size(); ++frame) {
    ASSERT_EQ(out[frame].doubt, "") << frame;
    ASSERT_LT(std::chrono::abs(out[frame].time - slow(static_cast<int64_t>(frame))), 200us) << frame;
  }
}

// At 10 fps: by how much the worst time that is not doubted is further off than it says, and how many say much.
std::pair<Duration, size_t> unstated_error(const std::function<Duration(int)>& captured,
                                           const std::function<Duration(int)>& lateness) {
  StampSmoother smoother(100ms);
  std::deque<Captured> out;
  for (int frame = 0; frame < 600; ++frame) smoother.add({MachineTime(1h + captured(frame) + lateness(frame))}, out);
  Duration worst{};
  size_t unsure = 0;
  for (int frame = 0; const Captured& time : out) {
    const Duration error = std::chrono::abs(time.time - MachineTime(1h + captured(frame++)));
    if (time.doubt.empty()) worst = std::max(worst, error - time.error);
    unsure += !time.doubt.empty() || time.error > 1ms ? 1 : 0;
  }
  return {worst, unsure};
}

TEST(StampSmoother, DozensOfLateStampsOfASlowCameraWidenItsError) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    const int first = 20 + static_cast<int>(random() % 300);
    const int last = first + 24 + static_cast<int>(random() % 100);
    const auto least = static_cast<int>(2000 + random() % 5000);
    const auto [worst, unsure] = unstated_error(
        [](int frame) { return frame * 100ms; },
        [&](int frame) {
          return (frame >= first && frame < last ? least + random() % (14'000 - least) : random() % 200) * 1us;
        });
    EXPECT_LT(worst, 2ms) << seed;
    EXPECT_LE(unsure, last - first) << seed;
  }
}

TEST(ClockHistory, ReadsStampsFromBothSidesOfAStep) {
  for (const Duration step : {Duration(-500ms), Duration(1h)}) {
    const auto reading = [&](int frame) { return 9h + frame * kPeriod + (frame >= 300 ? step : 0ns); };
    ClockHistory history;
    for (int frame = 0; frame < 400; ++frame) history.add(exposure(frame), reading(frame));
    for (const int frame : {200, 280, 302, 320, 390}) {
      const auto when = history.when(reading(frame), exposure(frame) + 50ms);
      ASSERT_TRUE(when) << frame;
      EXPECT_LT(std::chrono::abs(*when - exposure(frame)), 50us) << frame;
    }
    EXPECT_FALSE(history.when(reading(299), exposure(305))) << "ffmpeg repeats this stamp after a step back";
  }
}

TEST(ClockHistory, ASlewBendsNeitherStampsNorTheirCadence) {
  for (const double slew : {0.005, -0.02, 1 / 12.0, -1 / 12.0}) {
    const auto reading = [&](int frame) {
      return 9h + frame * kPeriod + from_seconds(to_seconds(kPeriod) * std::clamp(frame - 100, 0, 300) * slew);
    };
    ClockHistory history;
    Cadence cadence;
    int timed = 0;
    for (int frame = -10; frame < 500; ++frame) {
      history.add(exposure(frame + 10), reading(frame + 10));
      const auto when = history.when(reading(frame), exposure(frame));
      cadence.add(TimelineTime(reading(frame)), when);
      if (!when || frame < 50) continue;
      ++timed;
      ASSERT_LT(to_ms(std::chrono::abs(*when - exposure(frame))), 0.1) << slew << " " << frame;
      ASSERT_NEAR(to_ms(cadence.read(32, 0ns)->period), to_ms(kPeriod), 0.02) << slew << " " << frame;
    }
    EXPECT_GT(timed, 440) << slew;
  }
}

TEST(DecodeClock, LearnsADepthThatTheStreamUnderstated) {
  DecodeClock clock(0, kPeriod);
  TimelineTime last{};
  for (int bundle = 0; bundle < 10; ++bundle) {
    for (const int shown : {4, 2, 1, 3}) {
      const TimelineTime pts((4 * bundle + shown) * kPeriod);
      const TimelineTime dts = clock.next(pts);
      EXPECT_LE(dts, pts);
      EXPECT_TRUE(bundle < 2 || dts == last + kPeriod);
      last = dts;
    }
  }
}

bool reads_a_clock(const std::function<double(int)>& seconds_of, Duration period = kPeriod) {
  ClockEvidence evidence;
  for (int frame = 0; frame < 6000; ++frame) {
    evidence.add(TimelineTime(from_seconds(std::round(seconds_of(frame) * 90000) / 90000)), period);
  }
  return evidence.found();
}

TEST(ClockEvidence, RoundedStampsThatWereMovedApartAreStillRoundedAndASlowDriftIsNot) {
  EXPECT_FALSE(reads_a_clock([](int frame) {
    const int into_burst = frame % 100 < 20 ? frame % 100 : 0;
    return (frame - into_burst) / 60.0 + into_burst / 90000.0;
  }));
  EXPECT_TRUE(reads_a_clock([](int frame) { return frame / 60.0 * (1 + 20e-6); }));
}

TEST(ClockEvidence, CountedStampsAreNoEvidenceAtAnyRateOrRounding) {
  for (const double rate : {60 / 1.001, 59.94, 59.9, 50.0, 30 / 1.001, 25.0, 23.98, 24 / 1.001, 21.0, 100 / 3.0}) {
    const Duration period = from_seconds(1 / std::round(rate));
    EXPECT_FALSE(reads_a_clock([&](int frame) { return frame / rate; }, period)) << rate;
    EXPECT_FALSE(reads_a_clock([&](int frame) { return std::round(1000 * frame / rate) / 1000; }, period)) << rate;
    EXPECT_TRUE(reads_a_clock([&](int frame) { return frame / rate + frame * frame % 7 * 10e-6; }, period)) << rate;
  }
}

TEST(SlotPicker, AFreeRunningCameraSlipsOnceAndNeverFlaps) {
  for (const double rate_error : {-100e-6, 100e-6}) {
    std::mt19937_64 random(1);
    std::uniform_real_distribution<double> noise_ms(-0.2, 0.2);
    SlotPicker picker;
    TrackClock clock;
    int slips = 0;
    Sample last;
    for (int frame = 0; frame < 10000; ++frame) {
      const Duration since = from_ms(to_ms(kPeriod) * (1 + rate_error) * (frame + 60) + noise_ms(random));
      const EntryHeader header{.tick = ClusterTime(since / kPeriod * kPeriod), .capture = ClusterTime(since)};
      const ClusterTime slot = picker.pick(header);
      ASSERT_LT(std::chrono::abs(header.capture - slot), kPeriod * 6 / 10 + 600us);
      const Sample sample = clock.next(header, {}, slot.time_since_epoch() / kPeriod * 1500, 1500);
      ASSERT_TRUE(sample.dts > last.dts && sample.dts <= sample.pts);
      if (frame > 0 && std::abs(sample.pts - last.pts - 1500) > 1) ++slips;
      last = sample;
    }
    EXPECT_EQ(slips, 1);
  }
}

TEST(TrackClock, TwoFramesInOneSlotKeepTheirOrderWhereverInABundleTheyMeet) {
  constexpr std::array kRanks{3U, 1U, 0U, 2U};
  for (uint64_t slip = 4; slip < 12; ++slip) {
    TrackClock clock;
    std::vector<int64_t> shown(16);
    int64_t last_dts = TrackClock::kNever;
    for (uint64_t index = 0; index < shown.size(); ++index) {
      const uint64_t seq = index / 4 * 4 + kRanks[index % 4];
      const EntryHeader header{.index = index,
                               .seq = seq,
                               .decode_lead_us = static_cast<uint32_t>((seq + 2 - index) * (kPeriod / 1us)),
                               .bundle_offset = static_cast<uint8_t>(index % 4),
                               .bundle_size = 4};
      const auto wanted = static_cast<int64_t>(seq - (seq >= slip ? 1 : 0)) * 1500;
      const Sample sample = clock.next(header, {}, wanted, 1500);
      ASSERT_LT(std::exchange(last_dts, sample.dts), sample.dts);
      ASSERT_LE(sample.dts, sample.pts);
      ASSERT_LE(std::abs(sample.pts - wanted), 2) << slip << " " << seq;
      shown[seq] = sample.pts;
    }
    EXPECT_EQ(std::ranges::adjacent_find(shown, std::greater_equal()), shown.end()) << slip;
  }
}

TEST(Timecode, NamesEachFrameOnceAndReadsTimesOfDay) {
  const WallTime noon = parse_time_of_day("12:00:00", WallTime(500'000h)).value();
  EXPECT_EQ(timecode_of(frame_number_at(noon + 1500ms, {60, 1}), {60, 1}), "12:00:01:30");
  constexpr FrameRate kNtsc{60000, 1001};
  const int64_t first = frame_number_at(noon, kNtsc);
  EXPECT_TRUE(timecode_of(first, kNtsc).starts_with("12:00:00;0"));
  std::set<std::string> names;
  for (int frame = 0; frame < 5000; ++frame) names.insert(timecode_of(first + frame, kNtsc));
  EXPECT_EQ(names.size(), 5000);

  const WallTime after_midnight = noon + 12h + 5s;
  EXPECT_EQ(parse_time_of_day("23:59:58.5", after_midnight).value(), after_midnight - 6500ms);
  EXPECT_FALSE(parse_time_of_day("24:00:00", noon));
}

TEST(Timecode, IsReadBackAsTheFrameThatItNames) {
  const WallTime noon = parse_time_of_day("12:00:00", WallTime(500'000h)).value();
  const auto at = [](FrameRate rate) { return [rate](WallTime /*about*/) { return rate; }; };
  for (const FrameRate rate : {FrameRate{60, 1}, {60000, 1001}, {30000, 1001}, {24000, 1001}, {25, 1}, {240, 1}}) {
    for (WallTime time = noon - 11h; time < noon + 13h; time += 7min + 1003ms) {
      const int64_t number = frame_number_at(time, rate);
      const std::string timecode = timecode_of(number, rate);
      ASSERT_EQ(parse_time(timecode, time + 5min, at(rate)).value(), time_of_frame(number, rate)) << timecode;
    }
  }
  EXPECT_FALSE(parse_time("12:00:00:60", noon, at({60, 1})));
  EXPECT_FALSE(parse_time("12:01:00;03", noon, at({60000, 1001})));
  EXPECT_EQ(parse_time("12:00:01.5", noon, nullptr).value(), noon + 1500ms);
}

TEST(Timecode, ATimeOfDayFromBeforeTheClocksChangedIsFound) {
  setenv("TZ", "CET-1CEST,M3.5.0,M10.5.0/3", 1);
  tzset();
  const WallTime change(1'774'746'000s);  // 02:00 becomes 03:00
  EXPECT_EQ(parse_time_of_day("01:59:00", change + 1min).value(), change - 1min);
  unsetenv("TZ");
  tzset();
}

}  // namespace
}  // namespace framealign::media
