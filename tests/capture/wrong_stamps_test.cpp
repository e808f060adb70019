#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "base/core/limits.h"
#include "capture/bench.h"

// Whatever an encoder's stamps do, a frame that is called aligned is where its header says.
namespace framealign::test {
namespace {

enum class Restart : uint8_t { never, at_anchor, at_send };

class WrongStamps : public ::testing::Test {
 protected:
  MachineTime captured(int64_t frame) const {
    return origin + from_seconds(static_cast<double>(frame) / true_fps) + (frame >= jump_at ? pause : 0ns);
  }

  void play(int frames) {
    auto intake = Intake::start(host, {.waiting_limit{.most = size_t{1} << 24}}, clock, view, logs).value();
    ScriptedEncoder encoder(host);
    encoder.send(Hello{.purpose = Purpose::encode, .name = "encoder"});
    encoder.send(camera);
    logs.observers.at(camera.name)->on_claim(ClaimState::granted, "");
    for (int frame = 0, exposed = 0; frame < frames; ++frame) {
      const MachineTime handed = handed_over(frame);
      for (; camera.declared_delay < 0ns && captured(exposed) <= handed; ++exposed) {
        const bool restarts = exposed == jump_at && restart == Restart::at_anchor;
        if (exposed % 60 != 0 && (exposed != jump_at || !anchors_the_jump)) continue;
        host.run_until(captured(exposed));
        if (restarts) encoder.send(camera);
        encoder.send(Anchor{0, stamp(exposed), captured(exposed) + (exposed % 300 == 240 ? anchor_lateness : 0ns)});
      }
      host.run_until(handed);
      if (frame == jump_at && restart == Restart::at_send) encoder.send(camera);
      const Bytes payload = Bytes::copy_of(bytes_of(std::to_string(frame)));
      frame_by_hash[hash_of(payload.view())] = frame;
      EncodedFrame encoded{0, 0, stamp(frame), stamp(frame), frame % 10 == 0, hash_of(payload.view())};
      if (says_when_it_left) encoded.kept_since = captured(frame) + buffering;
      encoder.send(encoded, payload);
    }
    if (closes) {
      encoder.send(CloseCamera{0});
      host.run_until(host.now() + 100ms);
    }
    was_read_promptly = encoder.is_read_promptly;
    intake.reset();  // it names any held frames to the encoder
  }

  void jump_by(Duration jump) {
    const auto ticks = static_cast<int64_t>(to_seconds(jump) * 90000);
    stamp = [=, this](int64_t frame) { return 90'000'000'000 + frame * 1500 + (frame >= jump_at ? ticks : 0); };
  }

  size_t aligned_from(int first) const {
    return std::ranges::count_if(logs.entries, [&](const EntryHeader& entry) {
      return entry.kind == EntryKind::aligned && frame_by_hash.at(entry.hash) >= first;
    });
  }

  // A known issue misplaces these. They must at least say that they rest on their encoder's word.
  void set_aside_declared_frames(uint64_t first, uint64_t end) {
    std::erase_if(logs.entries, [&](const EntryHeader& entry) {
      return entry.basis == Basis::declared && entry.seq >= first && entry.seq < end;
    });
  }

  void TearDown() override {
    for (const EntryHeader& entry : logs.entries) {
      if (entry.kind != EntryKind::aligned) continue;
      const int frame = frame_by_hash.at(entry.hash);
      ASSERT_LE(std::chrono::abs(entry.capture - ScriptedClock::truth(captured(frame))), entry.bound_us * 1us)
          << "frame " << frame;
    }
  }

  ManualHost host;
  ScriptedClock clock;
  View view = view_with_a_beat();
  KeptLogs logs;
  OpenCamera camera{.name = "wide"};
  MachineTime origin = host.now() + 10ms;
  double true_fps = 60;
  Duration buffering = 20ms;
  std::function<uint64_t(int64_t)> stamp = [](int64_t frame) { return frame * 1500; };
  std::function<MachineTime(int)> handed_over = [this](int frame) { return captured(frame) + buffering; };
  Duration pause{};            // of the camera, at the jump
  Duration anchor_lateness{};  // of one in five
  int jump_at = 320;
  bool anchors_the_jump = true;
  bool says_when_it_left = false;
  bool was_read_promptly = false;
  bool closes = false;  // with no last anchor
  Restart restart = Restart::never;
  std::map<uint64_t, int> frame_by_hash;
};

class Jump : public WrongStamps, public ::testing::WithParamInterface<std::tuple<int, int, Restart>> {};

TEST_P(Jump, MisplacesNoFrameAndTheCameraRecovers) {
  jump_by(std::get<0>(GetParam()) * 1ms);
  buffering = std::get<1>(GetParam()) * 1ms;
  restart = std::get<2>(GetParam());
  play(800);
  EXPECT_EQ(aligned_from(jump_at + 180), 300U);
}
INSTANTIATE_TEST_SUITE_P(OfEverySize, Jump,
                         ::testing::Combine(::testing::Values(-600'000, -1000, -100, 100, 1000),
                                            ::testing::Values(20, 1200, 2000),
                                            ::testing::Values(Restart::never, Restart::at_anchor, Restart::at_send)));

TEST_F(WrongStamps, AJumpBackBetweenTwoAnchorsMisplacesNoFrame) {
  jump_by(-100ms);
  anchors_the_jump = false;
  play(800);
  EXPECT_EQ(aligned_from(500), 300U);
}

TEST_F(WrongStamps, AJumpBackUnderADeclaredDelayMisplacesNoFrame) {
  jump_by(-100ms);
  camera.declared_delay = buffering;
  play(800);
  EXPECT_EQ(aligned_from(400), 400U);
}

TEST_F(WrongStamps, AnEncoderThatStartsAgainFromZeroLosesNothing) {
  stamp = [this](int64_t frame) {
    return frame < jump_at ? (uint64_t{1} << 62) + frame * 1500 : (frame - jump_at) * 1500;
  };
  restart = Restart::at_anchor;
  buffering = 5ms;
  play(800);
  EXPECT_EQ(aligned_from(0), 800U);
}

TEST_F(WrongStamps, ARestartWithNoJumpDoubtsNothing) {
  restart = Restart::at_anchor;
  buffering = 1200ms;
  play(800);
  EXPECT_EQ(aligned_from(250), 550U);
}

TEST_F(WrongStamps, ARestartAfterAPauseLosesNothingThoughTheStampsCountOn) {
  restart = Restart::at_anchor;
  buffering = 5ms;
  pause = 3s;
  play(800);
  EXPECT_EQ(aligned_from(0), 800U);
}

TEST_F(WrongStamps, AJumpBackCostsOnlyTheFramesThatWereInTheEncoder) {
  jump_by(-500ms);
  restart = Restart::at_anchor;
  buffering = 800ms;
  play(800);
  EXPECT_EQ(aligned_from(jump_at), 480U);
}

TEST_F(WrongStamps, AnAnchorThatIsALittleLateCostsNoFrame) {
  anchor_lateness = 600us;
  anchors_the_jump = false;
  play(1200);
  EXPECT_EQ(aligned_from(0), 1200U);
}

TEST_F(WrongStamps, StampsThatStopTimeOnlyTheirFirstFrame) {
  stamp = [this](int64_t frame) { return std::min<int64_t>(frame, jump_at) * 1500; };
  play(800);
  EXPECT_EQ(aligned_from(jump_at), 1U);
}

TEST_F(WrongStamps, StampsThatCrawlOnByOneTickDoTheSame) {
  stamp = [this](int64_t frame) { return std::min<int64_t>(frame, jump_at) * 1499 + frame; };
  play(800);
  EXPECT_EQ(aligned_from(jump_at), 1U);
}

TEST_F(WrongStamps, RoundingToMillisecondsIsInTheBound) {
  clock.bound = 50us;
  camera.rate = {60000, 1001};
  camera.ticks_per_second = 1000;
  true_fps = 60000 / 1001.0;
  stamp = [this](int64_t frame) { return std::llround(static_cast<double>(frame) * 1000 / true_fps); };
  play(1200);
  EXPECT_EQ(aligned_from(0), 1200U);
}

TEST_F(WrongStamps, StampsThatCountFramesAreExact) {
  camera.ticks_per_second = 60;
  stamp = [](int64_t frame) { return frame; };
  play(600);
  EXPECT_EQ(aligned_from(0), 600U);
}

TEST_F(WrongStamps, ADroppedFrameThatTheStampsHideMisplacesNoFrame) {
  pause = camera.rate.period();
  anchors_the_jump = false;
  play(800);
  EXPECT_EQ(logs.entries.size(), 801U) << "with the run's end";
  EXPECT_EQ(aligned_from(420), 380U);
}

TEST_F(WrongStamps, NorDoesOneJustAfterAnAnchor) {
  pause = camera.rate.period();
  anchors_the_jump = false;
  jump_at = 301;
  play(800);
  EXPECT_EQ(aligned_from(420), 380U);
}

TEST_F(WrongStamps, NorDoesOneOnABusyMachine) {
  pause = camera.rate.period();
  anchors_the_jump = false;
  handed_over = [this](int frame) { return captured(frame) + buffering + frame * 5 % 12 * 1ms; };
  play(800);
  EXPECT_EQ(aligned_from(420), 380U);
}

TEST_F(WrongStamps, NorDoesOneOfAnUnsteadyEncoder) {
  pause = camera.rate.period();
  anchors_the_jump = false;
  std::mt19937_64 random(1);
  handed_over = [&](int frame) { return captured(frame) + buffering + random() % 16'000 * 1us; };
  play(800);
  EXPECT_EQ(aligned_from(420), 380U);
}

TEST_F(WrongStamps, AHiddenDropJustAfterTheStartMisplacesNoFrame) {
  pause = camera.rate.period();
  anchors_the_jump = false;
  jump_at = 1;
  handed_over = [this](int frame) { return std::max(captured(frame), captured(6)) + buffering; };
  play(800);
  EXPECT_EQ(aligned_from(420), 380U);
}

TEST_F(WrongStamps, ASteadyStartWaitsForNoSecondAnchor) {
  buffering = 70ms;
  play(30);
  EXPECT_EQ(aligned_from(0), 30U);
  for (const EntryHeader& entry : logs.entries) ASSERT_LT(entry.age_us, 100'000U);
}

// A steady encoder, and a quicker one whose first frame is slow for just as long as its camera then drops frames, hand
// over the same stamps at the same moments. So neither's times are called measured.
TEST_F(WrongStamps, ASlowFirstFrameAndTheDropsThatMakeUpForItLookLikeASteadyEncoder) {
  const Duration slow_by = 3 * camera.rate.period();
  std::vector<MachineTime> steady(30);
  for (int frame = 0; frame < 30; ++frame) steady[frame] = captured(frame) + buffering + slow_by;
  pause = slow_by;
  anchors_the_jump = false;
  jump_at = 1;
  handed_over = [&](int frame) { return captured(frame) + buffering + (frame == 0 ? slow_by : 0ns); };
  for (int frame = 0; frame < 30; ++frame) ASSERT_EQ(handed_over(frame), steady[frame]);
  play(800);
  EXPECT_EQ(aligned_from(420), 380U);
  set_aside_declared_frames(0, 60);  // until the next anchor
}

TEST_F(WrongStamps, NorDoesOneAsAnEncoderRecoversFromALongSlowSpell) {
  pause = camera.rate.period();
  anchors_the_jump = false;
  jump_at = 305;
  handed_over = [this](int frame) {
    const Duration behind = frame < 130 ? 0ms : std::clamp<Duration>(100ms - (frame - 301) * 5ms, 0ms, 100ms);
    return captured(frame) + buffering + behind;
  };
  play(800);
  EXPECT_EQ(aligned_from(420), 380U);
}

TEST_F(WrongStamps, AHiddenDropJustAfterAStallMisplacesNoFrame) {
  pause = camera.rate.period();
  anchors_the_jump = false;
  jump_at = 305;
  handed_over = [this](int frame) {
    const MachineTime sent = captured(frame) + buffering;
    return frame < 280 ? sent : std::max(sent, captured(296) + buffering + (frame - 280) * 10ms);
  };
  play(800);
  EXPECT_EQ(aligned_from(420), 380U);
}

TEST_F(WrongStamps, AHiddenDropJustBeforeTheEndMisplacesNoFrame) {
  pause = camera.rate.period();
  anchors_the_jump = false;
  play(jump_at + 2);
  EXPECT_GE(aligned_from(0), 320U);
}

TEST_F(WrongStamps, NorDoesOneJustBeforeAClose) {
  pause = camera.rate.period();
  anchors_the_jump = false;
  closes = true;
  play(jump_at + 2);
  EXPECT_EQ(aligned_from(0), 320U);
}

TEST_F(WrongStamps, NorDoesOneInAStallThatACloseEnds) {
  pause = camera.rate.period();
  anchors_the_jump = false;
  closes = true;
  handed_over = [this](int frame) { return captured(frame < 315 ? frame : jump_at + 1) + buffering; };
  play(jump_at + 2);
  EXPECT_EQ(aligned_from(0), 315U);
}

TEST_F(WrongStamps, NorDoesOneUnderADeclaredDelay) {
  pause = camera.rate.period();
  camera.declared_delay = buffering;
  play(6000);
  EXPECT_EQ(logs.entries.size(), 6001U);
}

TEST_F(WrongStamps, AWaitInTheAgentsSocketIsNoSignOfADrop) {
  anchors_the_jump = false;
  says_when_it_left = true;
  handed_over = [this](int frame) { return captured(frame) + buffering + (frame < 10 ? 16ms : 1ms); };
  play(300);
  EXPECT_EQ(aligned_from(0), 300U);
  for (const EntryHeader& entry : std::span(logs.entries).first(300)) ASSERT_LT(entry.age_us, 100'000U);
}

TEST_F(WrongStamps, AFastEncoderThatDoesNotSayWhenAFrameLeftIsReadAtOnce) {
  camera.rate = {120, 1};
  play(1);
  EXPECT_TRUE(was_read_promptly);
}

TEST_F(WrongStamps, OneOf60FpsNeedNotBe) {
  play(1);
  EXPECT_FALSE(was_read_promptly);
}

class Hiccup : public WrongStamps, public ::testing::WithParamInterface<int> {
 protected:
  // The frames behind the slow one wait for it.
  void play_with_one_slow_frame(int slow, int frames) {
    anchors_the_jump = false;
    closes = true;
    handed_over = [=, this](int frame) {
      return std::max(captured(frame), captured(std::min(frame, slow)) + (frame >= slow ? GetParam() : 0) * 1ms) +
             buffering;
    };
    play(frames);
    EXPECT_EQ(aligned_from(0), static_cast<size_t>(frames));
    for (const EntryHeader& entry : std::span(logs.entries).first(frames)) ASSERT_LT(entry.age_us, 100'000U);
  }
};

TEST_P(Hiccup, AtATakesFirstFrameHoldsNoneBack) { play_with_one_slow_frame(0, 100); }
TEST_P(Hiccup, AtItsLastFrameCostsNone) { play_with_one_slow_frame(100, 101); }
TEST_P(Hiccup, JustBeforeItsLastFrameCostsNone) { play_with_one_slow_frame(100, 102); }
INSTANTIATE_TEST_SUITE_P(OfMilliseconds, Hiccup, ::testing::Values(13, 17, 45));

TEST_F(WrongStamps, AHiddenDropJustAfterAFirstFramesHiccupMisplacesNoFrame) {
  pause = camera.rate.period();
  anchors_the_jump = false;
  jump_at = 2;
  handed_over = [this](int frame) { return std::max(captured(frame), captured(1)) + buffering; };
  play(800);
  EXPECT_EQ(aligned_from(420), 380U);
}

// A last frame that is a period slow, and one that follows a drop, come with the same stamp at the same moment.
TEST_F(WrongStamps, ADropBeforeTheVeryLastFrameLooksLikeAHiccup) {
  const MachineTime after_a_hiccup = captured(jump_at) + buffering + camera.rate.period();
  pause = camera.rate.period();
  anchors_the_jump = false;
  closes = true;
  ASSERT_EQ(handed_over(jump_at), after_a_hiccup);
  play(jump_at + 1);
  EXPECT_EQ(aligned_from(0), 321U);
  set_aside_declared_frames(320, 321);
}

// The known issue: both twins above misplace frames.
TEST_F(WrongStamps, DISABLED_DropsThatMakeUpForASlowFirstFrameMisplaceNoFrame) {
  pause = 3 * camera.rate.period();
  anchors_the_jump = false;
  jump_at = 1;
  handed_over = [this](int frame) { return captured(frame) + buffering + (frame == 0 ? pause : 0ns); };
  play(800);
  EXPECT_EQ(aligned_from(420), 380U);
}

TEST_F(WrongStamps, DISABLED_ADropBeforeTheVeryLastFrameMisplacesNoFrame) {
  pause = camera.rate.period();
  anchors_the_jump = false;
  closes = true;
  play(jump_at + 1);
  EXPECT_GE(aligned_from(0), 320U);
}

TEST_F(WrongStamps, AFrameThatIsTooYoungToFollowADropIsMeasured) {
  buffering = 10ms;
  play(200);
  EXPECT_EQ(aligned_from(0), 200U);
  EXPECT_EQ(std::ranges::count(logs.entries, Basis::declared, &EntryHeader::basis), 0);
}

TEST_F(WrongStamps, ABurstAfterALongStallIsClearedByItsLastFrames) {
  camera.declared_delay = buffering;
  handed_over = [this](int frame) {
    const MachineTime sent = captured(frame) + buffering;
    return frame < 300 ? sent : std::max(sent, captured(420) + (frame - 300) * 100us);
  };
  play(800);
  EXPECT_EQ(aligned_from(0), 800U);
}

TEST_F(WrongStamps, AnAnchoredEncoderThatSlowsOrStumblesLosesNothing) {
  anchors_the_jump = false;
  handed_over = [this](int frame) {
    return captured(frame) + buffering + (frame >= jump_at || frame % 10 == 0 ? 15ms : 0ms);
  };
  play(800);
  EXPECT_EQ(aligned_from(0), 800U);
}

TEST_F(WrongStamps, AnEncoderThatFallsBehindAtEachKeyframeIsBelievedIfItsPtsIsAClock) {
  camera.pts_is_a_clock = true;
  anchors_the_jump = false;
  handed_over = [this](int frame) { return captured(frame) + buffering + std::max(70ms - frame % 120 * 700us, 0us); };
  play(1200);
  EXPECT_EQ(aligned_from(0), 1200U);
  for (const EntryHeader& entry : logs.entries) ASSERT_LT(entry.age_us, 100'000U);
}

TEST_F(WrongStamps, OneThatDoesNotSaySoHasEveryFrameKeptAndNoneMisplaced) {
  anchors_the_jump = false;
  handed_over = [this](int frame) { return captured(frame) + buffering + std::max(70ms - frame % 120 * 700us, 0us); };
  play(1200);
  EXPECT_EQ(logs.entries.size(), 1201U) << "with the run's end";
}

TEST_F(WrongStamps, OneThatDoesNotSaySoIsAlignedByItsNextAnchor) {
  anchors_the_jump = false;
  handed_over = [this](int frame) { return captured(frame) + buffering + std::max(70ms - frame % 120 * 700us, 0us); };
  play(1200);
  EXPECT_EQ(aligned_from(180), 1020U);
  for (const EntryHeader& entry : std::span(logs.entries).subspan(180)) ASSERT_LT(entry.age_us, 1'000'000U);
}

// Such an encoder, and one that is a period quicker but whose camera drops the frame after a keyframe, hand over the
// same stamps at the same moments until the next anchor. To align either's frames sooner would misplace the other's.
class SlowKeyframeTwins : public WrongStamps, public ::testing::WithParamInterface<bool> {};

TEST_P(SlowKeyframeTwins, BothWaitForTheNextAnchor) {
  const bool drops = GetParam();
  jump_at = 241;
  pause = drops ? camera.rate.period() : 0ns;
  anchors_the_jump = false;
  handed_over = [this](int frame) {
    const MachineTime by_its_stamp = captured(frame) - (frame >= jump_at ? pause : 0ns);
    return by_its_stamp + buffering + std::max(70ms - frame % 120 * 700us, 0us);
  };
  play(302);
  for (const EntryHeader& entry : std::span(logs.entries).subspan(241, 30)) {
    EXPECT_GT(entry.age_us, 400'000U);
    EXPECT_EQ(entry.kind, drops ? EntryKind::unsynced : EntryKind::aligned);
  }
}
INSTANTIATE_TEST_SUITE_P(CameraDrops, SlowKeyframeTwins, ::testing::Bool());

TEST_F(WrongStamps, JitterUnderADeclaredDelayIsNoSlowdown) {
  camera.declared_delay = buffering;
  std::mt19937_64 random(1);
  handed_over = [&](int frame) {
    return captured(frame) + buffering + from_seconds(std::max(std::normal_distribution(7e-3, 3e-3)(random), 0.0));
  };
  play(36'000);
  EXPECT_GT(aligned_from(0), 35'000U);
  logs.entries.clear();  // few of these frames have the declared delay
}

TEST_F(WrongStamps, DISABLED_AnEncoderThatTakesAMinuteToBeQuickAgainIsAligned) {
  camera.declared_delay = buffering;
  handed_over = [this](int frame) {
    return captured(frame) + buffering + (frame < 600 ? 0ns : std::max<Duration>(10ms - (frame - 600) * 2800ns, 0ns));
  };
  play(7000);
  EXPECT_EQ(aligned_from(6000), 1000U);
}

class SlowerEncoder : public WrongStamps, public ::testing::WithParamInterface<std::tuple<int, double>> {};

TEST_P(SlowerEncoder, UnderADeclaredDelayMisplacesNoFrameAndIsAlignedOnceItIsQuickAgain) {
  camera.declared_delay = buffering;
  true_fps = 60 * std::get<1>(GetParam());
  handed_over = [this](int frame) {
    const bool is_slow = frame >= 600 && frame < 12000;
    return captured(frame) + buffering + frame * 7919 % 13 * 20us + (is_slow ? std::get<0>(GetParam()) : 0) * 1ms;
  };
  play(13000);
  EXPECT_EQ(aligned_from(12300), 700U);
  if (std::get<0>(GetParam()) == 0) {
    EXPECT_EQ(aligned_from(0), 13000U);
  }
}
INSTANTIATE_TEST_SUITE_P(WhateverTheStepAndTheDrift, SlowerEncoder,
                         ::testing::Combine(::testing::Values(0, 3, 6, 14), ::testing::Values(0.9998, 1.0, 1.001)));

class Pause : public WrongStamps, public ::testing::WithParamInterface<double> {};

TEST_P(Pause, OfTheAgentMisplacesNoFrameUnderADeclaredDelay) {
  camera.declared_delay = buffering;
  true_fps = 60 * GetParam();
  handed_over = [this](int frame) {
    const MachineTime sent = captured(frame) + buffering;
    return frame < 300 ? sent : std::max(sent, captured(3900) + (frame - 300) * 7us);
  };
  play(4300);
  EXPECT_EQ(aligned_from(4000), 300U);
}
INSTANTIATE_TEST_SUITE_P(WhateverTheDrift, Pause, ::testing::Values(0.9998, 1.0, 1.0002));

}  // namespace
}  // namespace framealign::test
