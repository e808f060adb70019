#include <gmock/gmock.h>

#include <deque>

#include "base/core/limits.h"
#include "capture/bench.h"
#include "time/beat/grid.h"
#include "time/beat/instants.h"

namespace framealign::test {
namespace {

using ::testing::HasSubstr;
constexpr int kGop = 12;
constexpr int kTicksPerFrame = 1500;
constexpr uint64_t kFirstTicks = (uint64_t{1} << 32) - uint64_t{30} * kTicksPerFrame;  // wraps after 30 frames
constexpr std::array<int, kGop> kDecodeOrder{0, 4, 2, 1, 3, 8, 6, 5, 7, 11, 9, 10};

class IntakeTest : public ::testing::Test {
 protected:
  void start(size_t max_waiting_bytes = size_t{1} << 20) {
    intake = Intake::start(host, {.waiting_limit{.most = max_waiting_bytes}}, clock, view, logs).value();
    encoder = &connect();
    encoder->send(camera);
  }
  void start_granted() {
    start();
    claim(ClaimState::granted);
  }
  ScriptedEncoder& connect() {
    ScriptedEncoder& added = encoders.emplace_back(host);
    added.send(Hello{.purpose = Purpose::encode, .name = "encoder"});
    return added;
  }
  void claim(ClaimState state) {
    logs.observers.at(camera.name)->on_claim(state, "taken");
    host.run_until(host.now());
  }

  // The timeline runs 300 ppm fast.
  MachineTime captured(int64_t frame) const { return origin + from_seconds(static_cast<double>(frame) / 60 / 1.0003); }
  static uint64_t ticks(int64_t frame) { return (kFirstTicks + frame * kTicksPerFrame) & 0xffffffff; }

  void play(int frames, const std::function<void(EncodedFrame&)>& change = {}) {
    for (const int end = sent + frames; sent < end; ++sent) {
      const int shown = sent / kGop * kGop + kDecodeOrder[sent % kGop];
      const MachineTime handed = captured(sent + 3) + buffering;
      for (; anchored && captured(next_anchor) <= handed; next_anchor += 60) {
        host.run_until(captured(next_anchor));
        encoder->send(Anchor{0, ticks(next_anchor), captured(next_anchor) - anchors_are_early_by});
      }
      host.run_until(handed);
      const Bytes payload = Bytes::copy_of(bytes_of(std::to_string(shown)));
      EncodedFrame frame{
          0, static_cast<uint64_t>(shown), ticks(shown), ticks(sent - 2), shown % kGop == 0, hash_of(payload.view())};
      if (change) change(frame);
      encoder->send(frame, payload);
    }
  }

  size_t count(EntryKind kind) const { return std::ranges::count(logs.entries, kind, &EntryHeader::kind); }
  CameraState state() const { return encoder->heard<CameraState>().back(); }

  // Every test ends by holding the log to what wire/entry.h says of it.
  void TearDown() override {
    intake.reset();
    Position expected{1, 0};
    ClusterTime bundle_time{};
    std::map<Position, EntryHeader> by_seq;
    for (const EntryHeader& entry : logs.entries) {
      ASSERT_TRUE(entry.well_formed());
      const bool follows_on = entry.index > 0 && !logs.overflowed.contains(Range::of(expected));
      while (logs.overflowed.contains(Range::of(expected))) ++expected.index;
      ASSERT_EQ(entry.position(), expected);
      ASSERT_TRUE(follows_on || entry.key || entry.kind == EntryKind::end || logs.off_air.contains(entry.run));
      ASSERT_TRUE(entry.index == 0 || entry.bundle_time >= bundle_time);
      ASSERT_TRUE(by_seq.emplace(Position{entry.run, entry.seq}, entry).second);
      bundle_time = entry.bundle_time;
      expected = entry.kind == EntryKind::end ? Position{entry.run + 1, 0} : Position{entry.run, entry.index + 1};
    }
    EXPECT_EQ(expected.index, 0) << "a run was left open";
    check_instants(by_seq);
  }

  void check_instants(const std::map<Position, EntryHeader>& by_seq) const {
    std::map<uint64_t, int64_t> shown_by_hash;
    for (int shown = 0; shown < sent + kGop; ++shown) shown_by_hash[hash_of(bytes_of(std::to_string(shown)))] = shown;
    ClusterTime last{};
    for (const auto& [place, entry] : by_seq) {
      if (entry.kind == EntryKind::end) continue;
      ASSERT_GE(entry.instant, last + (entry.kind == EntryKind::aligned ? 1ns : 0ns));
      last = entry.instant;
      const ClusterTime truth = ScriptedClock::truth(captured(shown_by_hash.at(entry.hash)));
      if (entry.kind == EntryKind::unsynced) {
        ASSERT_LE(entry.instant, truth + buffering + 100ms);
      } else {
        ASSERT_LE(std::chrono::abs(entry.instant - truth), kHalfWindow);
        ASSERT_LE(std::chrono::abs(entry.capture - truth), entry.bound_us * 1us);
      }
    }
  }

  ManualHost host;
  ScriptedClock clock;
  View view = view_with_a_beat();
  KeptLogs logs;
  std::deque<ScriptedEncoder> encoders;
  ScriptedEncoder* encoder = nullptr;
  std::unique_ptr<Intake> intake;
  OpenCamera camera{.name = "wide", .wrap_bits = 32};
  MachineTime origin = host.now() + 10ms;
  Duration buffering = 300ms;
  bool anchored = true;
  Duration anchors_are_early_by{};
  int sent = 0;
  int next_anchor = 0;
};

TEST_F(IntakeTest, NumbersFramesInCaptureOrderAcrossAWrap) {
  buffering = 2s;
  start_granted();
  play(10 * kGop);
  EXPECT_EQ(count(EntryKind::aligned), 10 * kGop);
  const auto taken = encoder->heard<FrameTaken>();
  ASSERT_EQ(taken.size(), 10 * kGop);
  for (const FrameTaken& frame : taken) EXPECT_EQ(frame.seq, frame.tag);
}

TEST_F(IntakeTest, AnchoredFramesAreMeasuredUnlessTheirEncoderSaysLess) {
  start_granted();
  play(kGop);
  play(kGop, [](EncodedFrame& frame) { frame.basis = Basis::declared; });
  EXPECT_EQ(count(EntryKind::aligned), 2 * kGop);
  EXPECT_EQ(logs.entries.front().basis, Basis::measured);
  EXPECT_EQ(logs.entries.back().basis, Basis::declared);
}

TEST_F(IntakeTest, FramesAreNotCalledMeasuredIfTheirClockRestsOnADeclaration) {
  clock.is_declared = true;
  start_granted();
  play(kGop);
  EXPECT_EQ(count(EntryKind::aligned), kGop);
  EXPECT_EQ(logs.entries.back().basis, Basis::declared);
}

TEST_F(IntakeTest, ADeclaredDelayIsNeverCalledMeasured) {
  anchored = false;
  camera.declared_delay = buffering;
  start_granted();
  play(5 * kGop, [](EncodedFrame& frame) { frame.basis = Basis::measured; });
  EXPECT_EQ(logs.entries.back().basis, Basis::declared);
  intake.reset();
  logs.entries.clear();  // the delay of these reordered frames is not the declared one
}

TEST_F(IntakeTest, AFrameThatIsTooUnsureKeepsItsTimeAndItsRealBound) {
  start_granted();
  play(5 * kGop, [](EncodedFrame& frame) { frame.error = 20ms; });
  EXPECT_EQ(count(EntryKind::unsynced), 5 * kGop);
  for (const EntryHeader& entry : logs.entries) {
    EXPECT_NEAR(entry.bound_us, 21'000, 1'000);
    EXPECT_LT(std::chrono::abs(entry.capture - ScriptedClock::truth(captured(static_cast<int64_t>(entry.seq)))), 1ms);
  }
  EXPECT_EQ(state().condition, CameraCondition::unanchored);
  EXPECT_THAT(state().reason, HasSubstr("cannot tell its frames' times"));
  play(kGop, [](EncodedFrame& frame) { frame.error = 500us; });
  EXPECT_EQ(count(EntryKind::aligned), kGop);
}

TEST_F(IntakeTest, AnErrorThatOnlyTheClockLeavesNoRoomForIsAssumedAway) {
  clock.bound = 2ms;
  start_granted();
  play(5 * kGop, [](EncodedFrame& frame) { frame.error = 3ms; });
  EXPECT_EQ(count(EntryKind::unsynced), 5 * kGop);
  for (const EntryHeader& entry : logs.entries) {
    EXPECT_EQ(entry.basis, Basis::assumed);
    EXPECT_GE(entry.bound_us, 5'000);
  }
}

TEST_F(IntakeTest, AFrameThatIsHeldForHalfAnHourIsStillBelieved) {
  start_granted();
  play(kGop);
  buffering = 30min;
  anchored = false;
  host.run_until(captured(sent) + buffering);
  encoder->send(Anchor{0, ticks(int64_t{2} * kGop), captured(int64_t{2} * kGop)});
  play(kGop);
  EXPECT_EQ(count(EntryKind::aligned), 2 * kGop);
}

TEST_F(IntakeTest, AnUnknownBasisEndsTheLink) {
  start_granted();
  play(1, [](EncodedFrame& frame) { frame.basis = std::bit_cast<Basis>(uint8_t{4}); });
  EXPECT_THAT(encoder->heard<Goodbye>().at(0).reason, HasSubstr("basis"));
}

TEST_F(IntakeTest, TheFirstFramesOfARateWaitForItsBeat) {
  view.beats.clear();
  start_granted();
  play(4 * kGop);
  EXPECT_THAT(logs.entries, testing::IsEmpty());
  view = view_with_a_beat();
  play(kGop);
  EXPECT_EQ(count(EntryKind::aligned), 5 * kGop);
}

TEST_F(IntakeTest, TheyGoOnWithoutABeatThatDoesNotCome) {
  view.beats.clear();
  start_granted();
  play(16 * kGop);
  EXPECT_EQ(count(EntryKind::aligned), 16 * kGop);
}

TEST_F(IntakeTest, AFreeRunningCameraWaitsForNoBeat) {
  view.beats.clear();
  camera.genlock = Genlock::free_running;
  start_granted();
  play(kGop);
  EXPECT_EQ(count(EntryKind::aligned), kGop);
}

TEST_F(IntakeTest, ARunStartsAtAKeyframe) {
  start_granted();
  sent = 5;
  play(7 + kGop);
  EXPECT_EQ(logs.entries.size(), kGop);
}

TEST_F(IntakeTest, AnchorsThatAreOldFromTheStartDateNoFrame) {
  anchors_are_early_by = 1min;
  start_granted();
  play(30 * kGop);
  ASSERT_EQ(count(EntryKind::unsynced), 30 * kGop);
  EXPECT_GT(logs.entries.front().instant, ScriptedClock::truth(origin) - 3s);
  EXPECT_THAT(state().reason, HasSubstr("this machine's clock"));
}

TEST_F(IntakeTest, NorDoTheyOnceTheyAreMended) {
  anchors_are_early_by = 1min;
  start_granted();
  play(7 * kGop);
  anchors_are_early_by = {};
  play(30 * kGop);
  EXPECT_GT(logs.entries.front().instant, ScriptedClock::truth(origin) - 3s);
  for (const EntryHeader& entry : logs.entries) ASSERT_GT(entry.capture, ScriptedClock::truth(origin) - 3s);
  EXPECT_EQ(logs.entries.back().kind, EntryKind::aligned);
}

TEST_F(IntakeTest, AnchorsThatWaitedForAPausedAgentAreBelieved) {
  start_granted();
  host.pause_for(1min);
  encoder->send(camera);
  play(10 * kGop);
  encoder->send(CloseCamera{});
  EXPECT_EQ(count(EntryKind::aligned), 10 * kGop);
}

TEST_F(IntakeTest, SoAreOldOnesThatCatchUpWithoutAJump) {
  origin -= 20s;
  start_granted();
  play(110 * kGop);
  EXPECT_EQ(count(EntryKind::aligned), 110 * kGop);
}

TEST_F(IntakeTest, ALostLinkEndsTheRunWithWhatWasPending) {
  start_granted();
  play(3);
  encoder->vanish();
  ASSERT_EQ(logs.entries.size(), 4);
  const EntryHeader& end = logs.entries.back();
  EXPECT_EQ(end.kind, EntryKind::end);
  EXPECT_EQ(end.seq, 3);
  EXPECT_EQ(end.hash, hash_of({}));
  EXPECT_EQ(end.instant, logs.entries[1].instant);
  host.run_until(host.now() + 1s);
  EXPECT_TRUE(logs.observers.empty()) << "the name was not given up";
}

TEST_F(IntakeTest, AcknowledgementsStillComeAfterACameraCloses) {
  start_granted();
  play(kGop);
  encoder->send(CloseCamera{0});
  host.run_until(host.now() + 5s);
  logs.observers.at("wide")->on_saved(1, 0, kGop + 1);
  EXPECT_EQ(encoder->heard<FramesSaved>().at(0).end, kGop);
  host.run_until(host.now() + 1s);
  EXPECT_TRUE(logs.observers.empty());
}

TEST_F(IntakeTest, FramesWaitForTheClusterEvenAfterTheirEncoderHasGone) {
  clock.answered = false;
  start();
  play(20 * kGop);
  encoder->vanish();
  host.run_until(host.now() + 30s);
  EXPECT_TRUE(logs.entries.empty());
  clock.answered = true;
  claim(ClaimState::granted);
  EXPECT_EQ(count(EntryKind::aligned), 20 * kGop);
}

TEST_F(IntakeTest, WaitingFramesAreBoundedAndTheNewestGopsStay) {
  start(5000);
  play(50 * kGop);
  claim(ClaimState::granted);
  const auto taken = encoder->heard<FrameTaken>();
  ASSERT_FALSE(taken.empty());
  EXPECT_LT(taken.size(), 10 * kGop);
  EXPECT_EQ(taken.front().tag + taken.size(), 50 * kGop);
  EXPECT_EQ(logs.overflowed.ranges(), (std::vector<Range>{{1, 0, taken.front().tag}}));
}

TEST_F(IntakeTest, FramesThatThereIsNoRoomForAreNumberedEvenIfNoneIsLeft) {
  start(1);
  play(2 * kGop);
  encoder->vanish();
  claim(ClaimState::granted);
  EXPECT_EQ(logs.overflowed.size(), 2 * kGop);
}

TEST_F(IntakeTest, AcknowledgementsComeHoweverManyRunsLater) {
  constexpr RunId kRuns = 300;
  start_granted();
  for (RunId run = 1; run <= kRuns; ++run) {
    next_anchor = sent;
    play(kGop);
    run < kRuns ? encoder->send(camera) : encoder->send(CloseCamera{0});
  }
  host.run_until(host.now() + 1min);
  ASSERT_TRUE(logs.observers.contains("wide"));
  for (RunId run = 1; run <= kRuns; ++run) logs.observers.at("wide")->on_saved(run, 0, kGop);
  EXPECT_EQ(encoder->heard<FramesSaved>().size(), kRuns);
}

TEST_F(IntakeTest, AcknowledgementsComeHoweverLongAfterTheCameraClosed) {
  start_granted();
  play(kGop);
  encoder->send(CloseCamera{0});
  host.run_until(host.now() + 20min);
  ASSERT_TRUE(logs.observers.contains("wide"));
  logs.observers.at("wide")->on_saved(1, 0, kGop);
  EXPECT_EQ(encoder->heard<FramesSaved>().size(), 1);
}

TEST_F(IntakeTest, FramesWaitForAFirstLockOnlyWhileTheyCanBeOnTime) {
  clock.certified = false;
  start_granted();
  play(4 * kGop);
  EXPECT_TRUE(logs.entries.empty());
  play(4 * kGop);
  EXPECT_GT(count(EntryKind::unsynced), 0);
  for (const EntryHeader& entry : logs.entries) EXPECT_LT(entry.age_us, 1'300'000);
  clock.certified = true;
  play(kGop);
  EXPECT_GT(count(EntryKind::aligned), 5 * kGop);
}

TEST_F(IntakeTest, AClockThatGuessedAheadDoesNotSpoilLaterFrames) {
  start_granted();
  play(2 * kGop);
  clock.certified = false;
  clock.error = clock.bound = 400ms;
  play(2 * kGop);
  clock = {};
  play(2 * kGop);
  EXPECT_EQ(count(EntryKind::unsynced), 2 * kGop);
  EXPECT_EQ(count(EntryKind::aligned), 4 * kGop);
}

class StrayStamp : public IntakeTest, public ::testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(StrayStamp, CostsOnlyItsOwnFrame) {
  start_granted();
  play(6 * kGop, [](EncodedFrame& frame) {
    constexpr uint64_t kHour = uint64_t{90000} * 3600;
    if (std::cmp_not_equal(frame.tag, 2 * kGop + std::get<0>(GetParam()))) return;
    frame.pts += kHour;
    if (std::get<1>(GetParam())) frame.dts += kHour;
  });
  EXPECT_EQ(count(EntryKind::unsynced), 1);
  EXPECT_EQ(count(EntryKind::aligned), 6 * kGop - 1);
}
INSTANTIATE_TEST_SUITE_P(InTheFuture, StrayStamp, ::testing::Combine(::testing::Range(0, kGop), ::testing::Bool()));

TEST_F(IntakeTest, ABundleThatSpansALongStillHasNoStray) {
  start_granted();
  play(10 * kGop);
  const uint64_t next_dts = ticks(sent - 2);
  next_anchor = sent += 60 * kGop;
  play(1, [&](EncodedFrame& frame) { frame.dts = next_dts; });
  play(10 * kGop - 1);
  EXPECT_EQ(count(EntryKind::aligned), 20 * kGop);
}

TEST_F(IntakeTest, ACameraWithoutAnchorsIsSavedButNeverAligned) {
  anchored = false;
  start_granted();
  play(30 * kGop);
  EXPECT_EQ(count(EntryKind::unsynced), 30 * kGop);
  EXPECT_EQ(state().condition, CameraCondition::unanchored);
  EXPECT_THAT(state().reason, HasSubstr("no anchors"));
  anchored = true;
  next_anchor = sent;
  play(5 * kGop);
  EXPECT_EQ(count(EntryKind::aligned), 5 * kGop);
}

TEST_F(IntakeTest, ADeclaredDelayStandsInForAnchorsThroughAStall) {
  anchored = false;
  camera.declared_delay = buffering;
  start_granted();
  play(10 * kGop);
  host.run_until(host.now() + 1s);
  play(10 * kGop);
  EXPECT_EQ(count(EntryKind::aligned), 20 * kGop);
}

TEST_F(IntakeTest, ADeclaredDelayCountsFromWhenAFrameBeganToWaitForThisAgent) {
  anchored = false;
  camera.declared_delay = buffering;
  host.run_until(captured(int64_t{10} * kGop) + 5s);
  start_granted();
  play(10 * kGop, [&](EncodedFrame& frame) { frame.kept_since = captured(sent + 3) + buffering; });
  EXPECT_EQ(count(EntryKind::aligned), 10 * kGop);
}

TEST_F(IntakeTest, AnOffsetMovesCaptureEarlier) {
  camera.offset = 20ms;
  start_granted();
  play(kGop);
  origin -= 20ms;
  EXPECT_EQ(count(EntryKind::aligned), kGop);
}

TEST_F(IntakeTest, AFrameKeepsItsTickIfAllThatRoundTripsAllowFitsIt) {
  origin += next_tick(view, camera.rate, ScriptedClock::truth(origin)) - ScriptedClock::truth(origin);
  clock.error = 1700us;
  clock.bound = 2700us;
  clock.spare_after = 2ms;
  start_granted();
  play(kGop);
  const auto on_tick = [](const EntryHeader& entry) {
    return entry.kind == EntryKind::aligned && entry.instant == entry.tick;
  };
  EXPECT_EQ(std::ranges::count_if(logs.entries, on_tick), kGop);
}

struct LooseClock : IntakeTest {
  // Round trips leave it from 0.2 ms before the truth to 4.6 ms after it, and coasting up to 1 ms after.
  void loosen() {
    clock.error = 2200us;
    clock.bound = 2400us;
    clock.steady_spare_after = 3600us;
  }
  void start_after_tick(Duration lateness) {
    origin += next_tick(view, camera.rate, ScriptedClock::truth(origin)) - ScriptedClock::truth(origin) + lateness;
    camera.genlock = Genlock::genlocked;
    start_granted();
  }
  int64_t frames_on_tick() const {
    return std::ranges::count_if(logs.entries, [](const EntryHeader& entry) {
      return entry.kind == EntryKind::aligned && entry.instant == entry.tick;
    });
  }
};

TEST_F(LooseClock, ACameraHoldsItsTickWhileTheCoastingLineBearsItOut) {
  start_after_tick(0ms);
  play(kGop);
  loosen();
  play(kGop);
  EXPECT_EQ(frames_on_tick(), 2 * kGop);
}

TEST_F(LooseClock, ACameraThatWasNeverSeenOnItsTickDoesNotHoldIt) {
  loosen();
  start_after_tick(0ms);
  play(kGop);
  EXPECT_EQ(count(EntryKind::aligned), kGop);
  EXPECT_EQ(frames_on_tick(), 0);
}

TEST_F(LooseClock, AFalselyDeclaredCameraNearTheWindowsEdgeDoesNotHoldItsTick) {
  start_after_tick(2800us);
  play(kGop);
  loosen();
  play(kGop);
  EXPECT_EQ(count(EntryKind::aligned), 2 * kGop);
  EXPECT_EQ(frames_on_tick(), kGop);
}

// Twins. The camera is on its tick and the clock 2.2 ms fast, or it is 4.4 ms after its tick and the clock 2.2 ms slow.
struct TrueAndFalseDeclaration : IntakeTest, testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(MicrosecondsAfterTheTick, TrueAndFalseDeclaration, testing::Values(0, 4400));

TEST_P(TrueAndFalseDeclaration, LookAlikeOnALooseClockSoNeitherHoldsItsTick) {
  const std::chrono::microseconds lateness(GetParam());
  constexpr Duration kSeen = 2200us;
  const uint64_t family = beat::tempo_of(camera.rate).family;
  view.beats = {
      {.family = family, .segments = {{.origin = ScriptedClock::truth(origin) - lateness, .period = family}}}};
  camera.genlock = Genlock::genlocked;
  clock.error = kSeen - lateness;
  clock.bound = 2400us;
  start_granted();
  play(kGop);
  ASSERT_EQ(count(EntryKind::aligned), kGop);
  for (const EntryHeader& entry : logs.entries) {
    EXPECT_NEAR(to_ms(entry.capture - entry.tick), to_ms(kSeen), 0.1);
    EXPECT_NE(entry.instant, entry.tick);
    EXPECT_LE(std::chrono::abs(entry.capture - clock.error - entry.instant), kHalfWindow);
  }
  EXPECT_EQ(intake->take_reports().at(0).genlock_finding, GenlockFinding::misses_tick);
}

TEST_F(IntakeTest, DoubtedFramesAreUnsyncedForTheEncodersReason) {
  start_granted();
  play(kGop);
  encoder->send(Doubt{0, "the wall clock stepped"});
  play(2 * kGop);
  EXPECT_EQ(state().reason, "the wall clock stepped");
  encoder->send(Doubt{0, ""});
  play(kGop);
  EXPECT_EQ(count(EntryKind::unsynced), 2 * kGop);
  EXPECT_EQ(count(EntryKind::aligned), 2 * kGop);
}

TEST_F(IntakeTest, DoubtAtAnEncoderThatIsFarBehindCostsNoLaterFrames) {
  buffering = 4s;
  start_granted();
  play(kGop);
  encoder->send(Doubt{0, "the wall clock stepped"});
  play(10 * kGop);
  encoder->send(Doubt{0, ""});
  play(kGop);
  EXPECT_EQ(count(EntryKind::aligned), 2 * kGop);
}

// As when the agent, or whatever feeds it, was paused.
TEST_F(IntakeTest, DoubtedFirstFramesThatComeLongAfterTheirCaptureCostNoLaterFrames) {
  buffering = 10s;
  start_granted();
  encoder->send(Doubt{0, "the encoder is starting"});
  play(5);
  encoder->send(Doubt{0, ""});
  play(3 * kGop - 5);
  EXPECT_EQ(count(EntryKind::aligned), 3 * kGop - 5);
  EXPECT_LT(logs.entries.at(0).capture, ScriptedClock::truth(captured(1)));
}

// A starved encoder's first bursts can pass for a high rate.
TEST_F(IntakeTest, DoubtedFirstFramesKeepTheirTimesThoughTheRateIsTooHigh) {
  buffering = 10s;
  camera.rate = {240, 1};
  start();
  encoder->send(Doubt{0, "the encoder is starting"});
  play(4 * kGop);
  encoder->send(Doubt{0, ""});
  play(kGop);
  claim(ClaimState::granted);
  EXPECT_LT(logs.entries.at(0).capture, ScriptedClock::truth(captured(1)));
}

TEST_F(IntakeTest, AStillDoesNotGoOnFromAnotherEncodersRun) {
  start_granted();
  play(kGop + 5);
  encoder->send(CloseCamera{0});
  ScriptedEncoder& spare = connect();
  spare.send(camera);
  spare.send(CloseCamera{0});
  host.run_until(host.now() + 10ms);
  camera.continues = true;
  encoder->send(camera);
  next_anchor = 0;
  play(2 * kGop - 5);
  EXPECT_EQ(logs.off_air, std::set<RunId>{3});
  const auto first = std::ranges::find(logs.entries, RunId{4}, &EntryHeader::run);
  ASSERT_NE(first, logs.entries.end());
  EXPECT_TRUE(first->key);
}

TEST_F(IntakeTest, PhasesAndStateNeedOnlyAnchors) {
  start_granted();
  encoder->send(Anchor{0, 7, host.now()});
  const ClusterTime exposure = ScriptedClock::truth(host.now());
  host.run_until(host.now() + 500ms);
  EXPECT_EQ(intake->phases().cameras.at(0).exposure, exposure);
  EXPECT_EQ(state().reason, "waiting for the beat");
  clock.bound = 5ms;
  host.run_until(host.now() + 500ms);
  EXPECT_EQ(state().condition, CameraCondition::unsynced);
}

TEST_F(IntakeTest, ADeclarationReachesTheConductorAndItsContradictionReachesStatus) {
  camera.genlock = Genlock::genlocked;
  const uint64_t family = beat::tempo_of(camera.rate).family;
  view.beats = {{.family = family, .segments = {{.origin = ScriptedClock::truth(origin) + 6ms, .period = family}}}};
  start_granted();
  play(60 * 10 / kGop * kGop);
  EXPECT_EQ(intake->phases().cameras.at(0).genlock, Genlock::genlocked);
  EXPECT_EQ(intake->take_reports().at(0).genlock_finding, GenlockFinding::contradicted);
  EXPECT_EQ(count(EntryKind::unsynced), 0);
}

TEST_F(IntakeTest, ALostNameEndsTheRunAndANewGrantStartsAnother) {
  start_granted();
  play(kGop + 5);
  logs.has_name = false;
  claim(ClaimState::refused);
  play(2 * kGop);
  EXPECT_EQ(state().condition, CameraCondition::refused);
  logs.has_name = true;
  claim(ClaimState::granted);
  play(7 + kGop);
  EXPECT_EQ(logs.entries.back().position(), (Position{3, kGop - 1}));
  EXPECT_EQ(logs.off_air, std::set<RunId>{2});
  EXPECT_EQ(logs.follows[2], (Position{1, kGop + 4}));
  EXPECT_EQ(logs.follows[3], (Position{2, 2 * kGop + 6}));
}

TEST_F(IntakeTest, ACameraThatTheKeyDoesNotCoverKeepsNothing) {
  start_granted();
  play(kGop + 5);
  claim(ClaimState::forbidden);
  play(2 * kGop);
  EXPECT_EQ(state().condition, CameraCondition::refused);
  claim(ClaimState::granted);
  play(7 + kGop);
  EXPECT_EQ(logs.entries.back().position(), (Position{2, kGop - 1}));
}

TEST_F(IntakeTest, ASecondEncoderWaitsForTheName) {
  start_granted();
  play(kGop);
  ScriptedEncoder* first = std::exchange(encoder, &connect());
  encoder->send(camera);
  EXPECT_EQ(state().condition, CameraCondition::refused);
  first->vanish();
  next_anchor = sent;
  play(kGop);
  EXPECT_EQ(count(EntryKind::aligned), 2 * kGop);
  EXPECT_EQ(logs.entries.back().run, 2);
}

TEST_F(IntakeTest, AnEncoderMaySendWhatEveryLinkMay) {
  start_granted();
  encoder->send(Heartbeat{});
  play(kGop);
  EXPECT_EQ(count(EntryKind::aligned), kGop);
  encoder->send(Goodbye{"done"});
  EXPECT_FALSE(encoder->connected);
  EXPECT_EQ(count(EntryKind::end), 1);
  EXPECT_TRUE(encoder->heard<Goodbye>().empty());
}

TEST_F(IntakeTest, BadInputClosesOnlyItsOwnLink) {
  start_granted();
  const auto refusal = [&](const auto& message) {
    ScriptedEncoder& bad = connect();
    bad.send(OpenCamera{.slot = 1, .name = "other"});
    bad.send(message);
    return bad.connected ? "" : bad.heard<Goodbye>().at(0).reason;
  };
  EXPECT_THAT(refusal(EncodedFrame{.slot = 1, .key = true, .hash = 1}), HasSubstr("hash"));
  EXPECT_THAT(refusal(Anchor{.slot = 9}), HasSubstr("slot 9"));
  EXPECT_THAT(refusal(Anchor{.slot = 1, .error = -1us}), HasSubstr("error"));
  EXPECT_THAT(refusal(OpenCamera{.name = "a\nb"}), HasSubstr("control"));
  EXPECT_THAT(refusal(OpenCamera{.name = "x", .rate = {0, 1}}), HasSubstr("frame rate"));
  EXPECT_THAT(refusal(OpenCamera{.name = "x", .wrap_bits = 16}), HasSubstr("wraps"));
  EXPECT_THAT(refusal(OpenCamera{.name = "x", .offset = 1h}), HasSubstr("offset"));
  EXPECT_THAT(refusal(OpenCamera{.name = "x", .genlock = std::bit_cast<Genlock>(uint8_t{3})}), HasSubstr("genlock"));
  EXPECT_THAT(refusal(FramesSaved{}), HasSubstr("unexpected"));

  ScriptedEncoder& newer = encoders.emplace_back(host);
  newer.send(Hello{.version = 99, .purpose = Purpose::encode, .name = "newer"});
  EXPECT_THAT(newer.heard<Goodbye>().at(0).reason, HasSubstr("version 99"));

  play(kGop);
  EXPECT_EQ(count(EntryKind::aligned), kGop);
}

}  // namespace
}  // namespace framealign::test
