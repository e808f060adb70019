#include "switcher/lockstep/lockstep.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "media/common/codec.h"
#include "switcher/lockstep/sound_pacer.h"

namespace framealign::switcher {
namespace {

using testing::HasSubstr;

constexpr Duration kPeriod = FrameRate{}.period();
constexpr Duration kStep = 250us;
constexpr int64_t kGop = 60;
constexpr int64_t kNothing = -1;

struct MadeUpCamera {
  Camera camera;
  Duration decoding = 2ms;  // for each frame
  int64_t every = 1;        // so many exposures make one of its frames
  bool has_b_frames = false;
  bool sends = true;
  std::optional<GapReason> gap;  // what the groups say while it does not
  bool is_late = false;
  bool is_blind = false;
  std::string error;
  int64_t misses_every = 0;  // so many exposures, one comes only with the next, as a late reference

  Lane* lane = nullptr;
  std::optional<Job> job;
  SwitcherTime done_at{};
  std::vector<int64_t> shown;  // an exposure for each tick
};

// An output, decoders and a switcher, in virtual time. A picture's `pts` is its exposure's number.
class Gallery : public testing::Test {
 protected:
  MadeUpCamera& add(MadeUpCamera camera) {
    camera.camera.name = fmt::format("camera-{}", cameras.size());
    camera.lane = &lockstep.add(camera.camera.name);
    camera.shown.resize(ticks.size(), kNothing);
    return cameras.emplace_back(std::move(camera));
  }

  SwitcherTime due(double exposure) const {
    return SwitcherTime(1h + from_seconds(exposure / 60 / (1 + cameras_ppm * 1e-6)));
  }
  SwitcherTime due(int64_t exposure) const { return due(static_cast<double>(exposure)); }
  ClusterTime instant(int64_t exposure) const { return ClusterTime(24h + era_skip + exposure * kPeriod); }
  const Sight& sight(const MadeUpCamera& camera) const { return lockstep.sight_of(camera.camera.name); }

  void run(Duration span) {
    for (const SwitcherTime end = now + span; now < end; now += kStep) {
      while (hands_over && due(next_exposure) <= now) hand_over(next_exposure++);
      for (MadeUpCamera& camera : cameras) decode(camera);
      if (now >= next_tick) tick(std::exchange(next_tick, next_tick + tick_period));
    }
  }

  // Runs, and forgets what was shown.
  void settle(Duration span = 20s) {
    run(span);
    ticks.clear();
    for (MadeUpCamera& camera : cameras) camera.shown.clear();
  }

  static std::map<int64_t, int> steps_of(const MadeUpCamera& camera) {
    std::map<int64_t, int> counts;
    for (size_t tick = 1; tick < camera.shown.size(); ++tick) ++counts[camera.shown[tick] - camera.shown[tick - 1]];
    return counts;
  }
  static bool is_smooth(const MadeUpCamera& camera) { return steps_of(camera).size() == 1 && steps_of(camera)[1] > 0; }

  Duration longest_wait(const MadeUpCamera& camera) const {
    Duration longest{};
    for (size_t tick = 0; tick < ticks.size(); ++tick)
      longest = std::max(longest, ticks[tick] - due(camera.shown[tick]));
    return longest;
  }

  Lockstep lockstep;
  std::deque<MadeUpCamera> cameras;
  std::vector<SwitcherTime> ticks;
  double cameras_ppm = 0;
  Duration tick_period = kPeriod;
  Duration era_skip{};
  bool hands_over = true;
  SwitcherTime now{1h};
  SwitcherTime next_tick{1h + 1ms};
  int64_t next_exposure = 0;
  std::shared_ptr<int> held_by_each_picture = std::make_shared<int>();

 private:
  static bool misses(const MadeUpCamera& camera, int64_t exposure) {
    return camera.misses_every > 0 && exposure > 0 && exposure % camera.misses_every == 0;
  }

  // With B-frames, the first of a bundle of four comes after its references.
  static std::vector<int64_t> to_decode(const MadeUpCamera& camera, int64_t exposure) {
    if (!camera.sends || exposure % camera.every != 0) return {};
    if (misses(camera, exposure)) return {};
    if (misses(camera, exposure - 1)) return {exposure - 1, exposure};
    if (!camera.has_b_frames || exposure % 4 == 3 || exposure == 0) return {exposure};
    return exposure % 4 == 1 ? std::vector{exposure + 3, exposure + 1, exposure} : std::vector<int64_t>{};
  }

  void hand_over(int64_t exposure) {
    Group group{.instant = instant(exposure)};
    for (const MadeUpCamera& camera : cameras) {
      for (const int64_t number : to_decode(camera, exposure)) {
        group.to_decode.push_back({&camera.camera,
                                   {.seq = static_cast<uint64_t>(number),
                                    .instant = instant(number),
                                    .rate = {60, static_cast<uint32_t>(camera.every)},
                                    .format = static_cast<uint32_t>(media::Codec::h264),
                                    .key = number % kGop == 0}});
      }
      if (misses(camera, exposure - 1)) group.late_references.push_back({group.to_decode.end()[-2]});
      if (camera.sends) continue;
      if (camera.gap) group.gaps.push_back({.camera = &camera.camera, .reason = *camera.gap});
      if (camera.is_late) group.late.push_back(&camera.camera);
      if (camera.is_blind) group.blind.push_back(&camera.camera);
    }
    const Duration jitter(std::uniform_int_distribution<int64_t>(-200'000, 200'000)(random_));
    lockstep.accept(group, due(exposure) + jitter, now);
  }

  void decode(MadeUpCamera& camera) {
    if (camera.job && now >= camera.done_at) {
      const auto number = static_cast<int64_t>(std::exchange(camera.job, std::nullopt)->entry.header.seq);
      const auto made = std::make_shared<std::pair<AVFrame, std::shared_ptr<int>>>(AVFrame{}, held_by_each_picture);
      made->first.pts = number;
      const Result<Picture> picture = Picture(made, &made->first);
      lockstep.finish_job(*camera.lane, camera.error.empty() ? picture : failure("{}", camera.error), now);
    }
    if (!camera.job && camera.lane->has_job()) {
      camera.job = camera.lane->take_job();
      camera.done_at = now + camera.decoding;
    }
  }

  void tick(SwitcherTime time) {
    lockstep.tick(time, tick_period);
    ticks.push_back(time);
    for (MadeUpCamera& camera : cameras)
      camera.shown.push_back(sight(camera).picture ? sight(camera).picture->pts : kNothing);
  }

  std::mt19937_64 random_{1};
};

TEST_F(Gallery, DecodersOfAnySpeedShowTheSameExposureFromTheFirstSecond) {
  const MadeUpCamera& quick = add({.decoding = 1ms});
  const MadeUpCamera& slow = add({.decoding = 15ms});
  const MadeUpCamera& reordered = add({.decoding = 12ms, .has_b_frames = true});
  settle(1s);
  run(30s);
  EXPECT_EQ(slow.shown, quick.shown);
  EXPECT_EQ(reordered.shown, quick.shown);
  settle();
  run(30s);
  EXPECT_TRUE(is_smooth(quick));
}

TEST_F(Gallery, ALateReferenceIsNeverShownAndHoldsBackNoOtherCamera) {
  const MadeUpCamera& steady = add({});
  const MadeUpCamera& frail = add({.decoding = 6ms, .misses_every = 100});
  settle();
  run(30s);
  EXPECT_TRUE(is_smooth(steady));
  EXPECT_LT(longest_wait(steady), 6ms + kPeriod + 4ms);
  for (size_t tick = 1; tick < ticks.size(); ++tick) {
    EXPECT_NE(frail.shown[tick] % 100, 0);
    EXPECT_TRUE(frail.shown[tick] == steady.shown[tick] || frail.shown[tick] == frail.shown[tick - 1]) << tick;
    EXPECT_LE(steady.shown[tick] - frail.shown[tick], 2);
  }
}

TEST_F(Gallery, FastCamerasLoseOneWholeGroupForEachPeriodOfDrift) {
  cameras_ppm = 100;
  const MadeUpCamera& first = add({});
  const MadeUpCamera& second = add({.has_b_frames = true});
  settle();
  run(500s);
  EXPECT_EQ(second.shown, first.shown);
  EXPECT_EQ(steps_of(first).size(), 2);
  EXPECT_EQ(steps_of(first)[2], 3);
}

TEST_F(Gallery, SlowCamerasRepeatOneWholeGroupForEachPeriodOfDrift) {
  cameras_ppm = -100;
  const MadeUpCamera& first = add({});
  const MadeUpCamera& second = add({.has_b_frames = true});
  settle();
  run(500s);
  EXPECT_EQ(second.shown, first.shown);
  EXPECT_EQ(steps_of(first).size(), 2);
  EXPECT_EQ(steps_of(first)[0], 3);
}

TEST_F(Gallery, ItAddsUnderTwoFramesToDecodingAtAnyPhaseAndAfterABusySpell) {
  cameras_ppm = 1000;
  MadeUpCamera& camera = add({.decoding = 15ms, .has_b_frames = true});
  settle();
  run(20s);
  EXPECT_LT(longest_wait(camera), 3 * camera.decoding + 2 * kPeriod);
  camera.decoding = 1ms;
  settle(30s);
  run(20s);
  EXPECT_LT(longest_wait(camera), 3 * camera.decoding + 2 * kPeriod);
}

TEST_F(Gallery, CamerasAtHalfTheRateAndASwitcherAtAnotherStayTogether) {
  tick_period = FrameRate{50, 1}.period();
  const MadeUpCamera& full = add({});
  const MadeUpCamera& half = add({.every = 2});
  settle();
  run(10s);
  for (size_t tick = 0; tick < ticks.size(); ++tick) ASSERT_EQ(half.shown[tick], full.shown[tick] / 2 * 2);
  EXPECT_NEAR(steps_of(full)[2], 100, 1);
  EXPECT_EQ(steps_of(full).size(), 2);
}

TEST_F(Gallery, AShortStallOfOneDecoderRepeatsTheWholeGroupAndAddsNoLastingDelay) {
  const MadeUpCamera& steady = add({});
  MadeUpCamera& stalled = add({});
  settle();
  stalled.decoding = 120ms;
  run(kPeriod);
  stalled.decoding = 2ms;
  run(1s);
  EXPECT_EQ(stalled.shown, steady.shown);
  EXPECT_GT(steps_of(steady)[0], 4);
  settle(0s);
  run(20s);
  EXPECT_TRUE(is_smooth(steady));
}

TEST_F(Gallery, AStallOfTheOutputOrAJumpOfClusterTimeKeepsCamerasTogether) {
  const MadeUpCamera& first = add({.decoding = 1ms});
  const MadeUpCamera& second = add({.decoding = 6ms});
  settle();
  era_skip = 10s;
  run(2s);
  EXPECT_TRUE(is_smooth(first));
  hands_over = false;
  run(300ms);
  hands_over = true;
  run(2s);
  EXPECT_EQ(second.shown, first.shown);
  EXPECT_GE(first.shown.back(), next_exposure - 3);
}

TEST_F(Gallery, ADeadCameraHoldsUpNothingSaysSoAndReturns) {
  const MadeUpCamera& steady = add({});
  MadeUpCamera& dying = add({.has_b_frames = true, .is_late = true});
  settle();
  dying.sends = false;
  run(1s);
  EXPECT_EQ(sight(dying).presence, Presence::live);
  run(1s);
  EXPECT_EQ(sight(dying).presence, Presence::absent);
  EXPECT_THAT(sight(dying).reason, HasSubstr("late, or have stopped"));
  dying.sends = true;
  run(200ms);
  EXPECT_EQ(sight(dying).presence, Presence::live);
  EXPECT_EQ(sight(dying).reason, "");
  EXPECT_EQ(dying.shown.back(), steady.shown.back());
  EXPECT_TRUE(is_smooth(steady));
}

TEST_F(Gallery, ADecoderThatCannotKeepUpIsLeftOutAndNeverShownOutOfStep) {
  const MadeUpCamera& steady = add({});
  MadeUpCamera& heavy = add({});
  settle();
  heavy.decoding = 40ms;
  settle(15s);
  run(20s);
  EXPECT_TRUE(is_smooth(steady));
  EXPECT_THAT(sight(heavy).reason, HasSubstr("cannot decode it fast enough"));
  heavy.decoding = 2ms;
  run(2s);
  EXPECT_EQ(heavy.shown.back(), steady.shown.back());
  for (size_t tick = 1; tick < ticks.size(); ++tick)
    ASSERT_THAT(heavy.shown[tick], testing::AnyOf(heavy.shown[tick - 1], steady.shown[tick]));
}

TEST_F(Gallery, ADecoderThatKeepsStallingStopsHoldingUpTheRest) {
  const MadeUpCamera& steady = add({});
  MadeUpCamera& stalling = add({});
  settle();
  for (int stall = 0; stall < 10; ++stall) {
    if (stall == 2) settle(0s);
    stalling.decoding = 400ms;
    run(kPeriod);
    stalling.decoding = 2ms;
    run(3s);
  }
  EXPECT_TRUE(is_smooth(steady));
}

TEST_F(Gallery, ANewCameraStartsAtAKeyframeAndDisturbsNoOther) {
  const MadeUpCamera& steady = add({});
  settle(20500ms);
  const MadeUpCamera& added = add({});
  run(400ms);
  EXPECT_EQ(sight(added).presence, Presence::starting);
  run(200ms);
  EXPECT_EQ(added.shown.back(), steady.shown.back());
  EXPECT_TRUE(is_smooth(steady));
}

TEST_F(Gallery, TheReasonIsTheNearestCauseAndLapsesWithIt) {
  MadeUpCamera& camera = add({.sends = false});
  const auto reason = [&] {
    run(5s);
    return sight(camera).reason;
  };
  lockstep.set_surroundings({.cameras = std::set<std::string>{"another"}});
  EXPECT_THAT(reason(), HasSubstr("no camera of this name"));
  lockstep.set_surroundings({});
  camera.is_late = true;
  camera.gap = GapReason::unsynced;
  EXPECT_THAT(reason(), HasSubstr("cannot be vouched for"));
  camera.is_blind = true;
  EXPECT_THAT(reason(), HasSubstr("no node that holds it"));
  lockstep.set_surroundings({.problem = "the key is revoked"});
  EXPECT_EQ(reason(), "the key is revoked");
  lockstep.set_surroundings({.refusals = {{camera.camera.name, "not for this key"}}});
  EXPECT_EQ(reason(), "not for this key");
  lockstep.set_surroundings({});
  camera.is_late = camera.is_blind = false;
  camera.gap.reset();
  EXPECT_THAT(reason(), HasSubstr("sending no frames"));
  camera.sends = true;
  camera.error = "it is not a picture";
  EXPECT_EQ(reason(), camera.error);
}

TEST_F(Gallery, AnotherOutputMayBeginAtAnEarlierInstant) {
  const MadeUpCamera& camera = add({});
  settle();
  lockstep.restart();
  era_skip = -1h;
  run(1100ms);
  EXPECT_GE(camera.shown.back(), next_exposure - 3);
}

TEST_F(Gallery, PicturesDoNotPileUpWhileTheSwitcherIsPaused) {
  add({});
  next_tick += 1h;
  run(60s);
  EXPECT_LT(held_by_each_picture.use_count(), 30);
}

// The mixer is taken to count samples and ignore the stamps, as OBS does.
TEST_F(Gallery, SoundStaysWithItsPictureThroughDriftHolesAndASlowerDecoder) {
  constexpr Samples kBlock(1024);
  constexpr double kSoundCardPpm = -80;
  cameras_ppm = 200;
  MadeUpCamera& camera = add({.has_b_frames = true});
  settle();
  SoundPacer pacer;
  std::optional<SwitcherTime> start;
  double played = 0;  // in samples
  std::map<int64_t, SwitcherTime> heard_at;
  auto exposure = static_cast<double>(next_exposure);
  for (int block = 0; block < 15'000; ++block) {
    exposure += 60.0 * kBlock.count() / kSampleRate * (1 + kSoundCardPpm * 1e-6);
    run(due(exposure) - now);
    if (block == 5000) camera.decoding = 4ms;
    if (block == 999) continue;
    const SoundPacer::Plan plan = pacer.plan(lockstep.time_of_sound({.due = due(exposure)}));
    ASSERT_EQ(plan.skip, Samples(0));
    ASSERT_EQ(plan.silence > Samples(0), block == 1000);
    const double begins = played + static_cast<double>(plan.silence.count());
    const double ends = begins + kBlock.count() * (1 + plan.stretch);
    const SwitcherTime stamp = pacer.give(Samples(std::llround(ends) - std::llround(std::exchange(played, ends))));
    start = start.value_or(stamp);
    const auto whole = static_cast<int64_t>(exposure);
    heard_at[whole] = *start + from_seconds(begins / kSampleRate) - (due(exposure) - due(whole));
  }
  int compared = 0;
  for (size_t tick = 1; tick < ticks.size(); ++tick) {
    if (!heard_at.contains(camera.shown[tick]) || camera.shown[tick] == camera.shown[tick - 1]) continue;
    ASSERT_LT(std::chrono::abs(heard_at[camera.shown[tick]] - ticks[tick]), 14ms);
    ++compared;
  }
  EXPECT_GT(compared, 14'000);
}

TEST(SoundPacer, SkipsSoundThatStepsBackAndStartsAfreshAfterALongHole) {
  SoundPacer pacer;
  const SwitcherTime start(1h);
  pacer.plan(start);
  EXPECT_EQ(pacer.give(Samples(100ms)), start);
  EXPECT_EQ(pacer.plan(start + 70ms).skip, Samples(30ms));
  EXPECT_EQ(pacer.plan(start + 1s).silence, Samples(0));
  EXPECT_EQ(pacer.give(Samples(100ms)), start + 1s);
}

TEST(SoundOfAMix, KeepsItsTimeBetweenTheTicksOfTwoRates) {
  Lockstep lockstep;
  std::vector<SwitcherTime> times;
  for (int step = 0; step < 240; ++step) {
    const SwitcherTime time(1h + Duration(1s) * step / 120);
    if (step % 2 == 0 || step % 5 == 0) lockstep.tick(time, Duration(1s) / (step % 2 == 0 ? 60 : 24));
    times.push_back(lockstep.time_of_sound({}));
  }
  EXPECT_LT(std::ranges::max(times) - std::ranges::min(times), 4ms);
}

}  // namespace
}  // namespace framealign::switcher
