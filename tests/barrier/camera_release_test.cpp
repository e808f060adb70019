#include "playout/barrier/live/camera_release.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <map>
#include <random>

namespace framealign {
namespace {

constexpr RunId kRun = first_run_of(9);
constexpr FrameRate kRate{100, 1};
constexpr uint64_t kGop = 10;

ClusterTime instant_of(uint64_t frame) { return ClusterTime(1s) + kRate.period() * frame; }

// GOPs of ten, in decode order: I, then three times P B B.
EntryHeader header_at(uint64_t index, RunId run = kRun, uint64_t first_frame = 0) {
  const uint64_t place = index % kGop;
  const uint64_t offset = place == 0 ? 0 : (place - 1) % 3;
  const uint64_t first = index - offset;
  const uint64_t seq = place == 0 ? index : first + (offset + 2) % 3;
  EntryHeader header{run, index, seq, instant_of(first_frame + first), instant_of(first_frame + seq)};
  header.capture = header.instant;
  header.rate = kRate;
  header.key = place == 0;
  header.bundle_offset = static_cast<uint8_t>(offset);
  header.bundle_size = place == 0 ? 1 : 3;
  return header;
}

// A live output of one camera, which seals one instant for each frame period.
class LiveTrack {
 public:
  explicit LiveTrack(uint64_t first_frame = 0, bool instant_picture = false) : next_frame_(first_frame) {
    rules_.instant_picture = instant_picture;
    rules_.sealed = instant_of(first_frame) - 1ns;
    start({.camera = "camera"});
    track_->subscribe(instant_of(first_frame));
  }

  void give(uint64_t first, uint64_t end, RunId run = kRun, uint64_t first_frame = 0) {
    for (uint64_t index = first; index < end; ++index) give(header_at(index, run, first_frame));
  }
  void give(const EntryHeader& header) { track_->accept({header}, std::nullopt); }

  void seal_before(uint64_t frame) {
    for (; next_frame_ < frame; ++next_frame_) {
      Group group{.instant = instant_of(next_frame_)};
      if (late_reach > 0ns) rules_.late_references_after = rules_.sealed - late_reach;
      const bool promised = track_->outlook().release == group.instant;
      if (track_->seal(group, kRun)) late.push_back(next_frame_);
      rules_.sealed = group.instant;
      EXPECT_EQ(group.frames.size(), promised && group.dropped.empty() ? 1 : 0);
      note(group);
    }
  }

  void enter_era(uint32_t era, uint64_t frame, EraChange change = {}) {
    rules_.change = change;
    rules_.era = era;
    next_frame_ = frame;
    track_->enter_era(instant_of(frame));
  }

  void learn(const Skip& skip) { rules_.order.learn({&skip, 1}); }
  void stall_until(uint64_t frame) { rules_.sealed = instant_of(next_frame_ = frame) - 1ns; }
  // The program took no groups while these frames fell due.
  void note_absence(uint64_t first, uint64_t end) {
    track_->blame().note_absence(instant_of(first) - 1ms, instant_of(end) - 5ms);
  }
  void without_decode_order() { rules_.decode_order = false; }
  void set_delay(Duration delay, Duration margin = {}) {
    rules_.due_at_age = delay;
    rules_.oldest_in_time = delay - margin;
  }

  void close() {
    Group group{.instant = rules_.sealed + 1ns};
    track_->close(group, kRun);
    note(group);
  }

  void restart_from_cursor() {
    start(decode_cursor(encode_cursor({.delay = 1s, .tracks = {track_->state()}})).value().tracks.front());
  }

  CameraRelease& track() { return *track_; }

  Duration late_reach{};
  std::string story;  // released frames by seq, gaps as [first-last reason], and late references as (seq)
  std::vector<uint64_t> released;
  std::vector<Gap> gaps;
  std::vector<uint64_t> decoded;
  std::vector<uint64_t> late;

 private:
  void start(TrackState state) {
    track_ = std::make_unique<CameraRelease>(std::move(state), 0, rules_);
    track_->blame().note_spoken_through(ClusterTime::max());
  }

  void note(const Group& group) {
    for (const Gap& gap : group.gaps) {
      gaps.push_back(gap);
      story +=
          fmt::format("[{}-{} {}] ", gap.first_seq,
                      gap.last_seq == Gap::kToEndOfRun ? "end" : std::to_string(gap.last_seq), name_of(gap.reason));
    }
    for (const Frame& frame : group.late_references) story += fmt::format("({}) ", frame.header.seq);
    for (const Frame& frame : group.frames) {
      released.push_back(frame.header.seq);
      story += fmt::format("{} ", frame.header.seq);
    }
    for (const Frame& frame : group.to_decode) decoded.push_back(frame.header.index);
  }

  ReleaseRules rules_{.decode_order = true};
  std::unique_ptr<CameraRelease> track_;
  uint64_t next_frame_;
};

TEST(Hand, SeesAHoleAtTheStartOfANewRun) {
  const Progress progress{.run = kRun};
  Hand hand(progress);
  hand.add({{header_at(0)}});
  hand.add({{header_at(1, first_run_of(10))}});
  EXPECT_TRUE(hand.has_hole());
  hand.add({{header_at(0, first_run_of(10))}});
  EXPECT_FALSE(hand.has_hole());
}

TEST(CameraRelease, ReleasesInCaptureOrderAndOffersReferencesFirst) {
  LiveTrack live;
  live.give(0, 7);
  live.seal_before(2);
  EXPECT_EQ(live.story, "0 1 ");
  EXPECT_EQ(live.decoded, (std::vector<uint64_t>{0, 1, 2}));
  EXPECT_TRUE(live.late.empty());
}

TEST(LateReference, LetsThePictureGoOnWithinItsBundle) {
  LiveTrack live;
  live.late_reach = 50ms;
  live.give(0, 1);
  live.seal_before(3);
  live.give(1, 7);
  live.seal_before(6);
  EXPECT_EQ(live.story, "0 (1) (2) 3 4 5 ");
  EXPECT_EQ(live.decoded, (std::vector<uint64_t>{0, 1, 2, 3, 4, 5, 6}));
  EXPECT_EQ(live.late, (std::vector<uint64_t>{1, 2}));
}

TEST(LateReference, IsAwaitedThoughLaterFramesHaveFallenDue) {
  LiveTrack live;
  live.late_reach = 50ms;
  live.give(0, 1);
  live.give(4, 10);
  live.seal_before(5);
  live.give(1, 4);
  live.restart_from_cursor();
  live.give(1, 10);
  live.seal_before(7);
  EXPECT_EQ(live.story, "0 (1) (2) (3) (4) 5 6 ");
}

TEST(LateReference, BeyondItsReachGetsAGapAndNeverComes) {
  LiveTrack live;
  live.late_reach = 50ms;
  live.give(0, 1);
  live.give(4, 11);
  live.seal_before(8);
  live.give(1, 4);
  live.seal_before(11);
  EXPECT_EQ(live.story, "0 [1-3 late] [4-7 awaiting_keyframe] [8-8 awaiting_keyframe] [9-9 awaiting_keyframe] 10 ");
  EXPECT_EQ(live.decoded, (std::vector<uint64_t>{0, 10}));
}

TEST(LateReference, IsNotAwaitedPastAKeyframe) {
  LiveTrack live;
  live.late_reach = 50ms;
  live.give(0, 7);
  live.give(10, 11);
  live.seal_before(11);
  EXPECT_EQ(live.story, "0 1 2 3 4 5 6 [7-9 late] 10 ");
}

TEST(LateReference, IsOfNoUseWhereEveryFrameIsAKeyframe) {
  LiveTrack live;
  live.late_reach = 50ms;
  const auto give_key = [&](uint64_t seq) {
    EntryHeader header = header_at(0, kRun, seq);
    header.index = header.seq = seq;
    live.give(header);
  };
  for (uint64_t seq = 0; seq < 10; ++seq) give_key(seq);
  live.seal_before(11);
  give_key(10);
  give_key(11);
  live.seal_before(12);
  EXPECT_EQ(live.story, "0 1 2 3 4 5 6 7 8 9 [10-10 late] 11 ");
}

TEST(CameraRelease, ATakeoverGivesEachExposureOnceThoughTheSourcesInstantsDiffer) {
  constexpr RunId kStandbys = first_run_of(10);
  constexpr FrameRate kSixty{60, 1};
  for (const Duration shift : {4200us, -4200us}) {
    ReleaseRules rules;
    CameraRelease track({.camera = "camera"}, 0, rules);
    track.subscribe(ClusterTime(500ms));
    const auto give = [&](RunId run, uint64_t index, int exposure, Duration off_by) {
      const ClusterTime capture = ClusterTime(1s) + kSixty.period() * exposure;
      EntryHeader header{run, index, index, capture + off_by, capture + off_by, {}, capture};
      header.rate = kSixty;
      header.key = index == 0;
      track.accept({header}, std::nullopt);
    };
    for (int exposure = 0; exposure < 4; ++exposure) give(kRun, static_cast<uint64_t>(exposure), exposure, shift);
    give(kStandbys, 0, 2, -shift);
    std::vector<Position> released;
    while (const auto instant = track.outlook().release) {
      Group group{.instant = *instant};
      track.seal(group, kStandbys);
      rules.sealed = *instant;
      for (const Frame& frame : group.frames) released.push_back(frame.header.position());
    }
    EXPECT_EQ(released, (std::vector<Position>{{kRun, 0}, {kRun, 1}, {kStandbys, 0}}));
  }
}

TEST(CameraRelease, ACloseInsideABundleGivesTheReferenceOfItsBFrames) {
  for (const auto& [frames, references] :
       std::map<uint64_t, std::vector<uint64_t>>{{1, {}}, {2, {1}}, {3, {1}}, {4, {}}}) {
    LiveTrack live;
    live.without_decode_order();
    live.give(0, 7);
    live.seal_before(frames);
    live.close();
    EXPECT_EQ(live.decoded, references) << frames;
  }
}

TEST(CameraRelease, AGapInsideABundleStillGivesTheReferenceOfItsBFramesOnce) {
  LiveTrack live;
  live.without_decode_order();
  live.give(0, 11);
  live.seal_before(2);
  live.stall_until(8);
  live.seal_before(11);
  live.close();
  EXPECT_EQ(live.released, (std::vector<uint64_t>{0, 1, 10}));
  EXPECT_EQ(live.decoded, std::vector<uint64_t>{1});
}

TEST(CameraRelease, ALateBFrameCostsTheRestOfItsGopButNotItsReference) {
  LiveTrack live;
  live.give(0, 1);
  live.seal_before(2);
  live.give(1, 11);
  live.seal_before(5);
  EXPECT_EQ(live.story, "0 [1-1 late] [2-2 awaiting_keyframe] 3 [4-4 awaiting_keyframe] ");
  EXPECT_EQ(live.late, std::vector<uint64_t>{1});
  live.seal_before(11);
  EXPECT_EQ(live.released, (std::vector<uint64_t>{0, 3, 10}));
}

TEST(CameraRelease, AnUnsyncedReferenceHoldsBackTheFramesShownBeforeIt) {
  LiveTrack live;
  EntryHeader reference = header_at(1);
  reference.kind = EntryKind::unsynced;
  live.give(reference);
  live.give(0, 4);
  live.seal_before(4);
  EXPECT_EQ(live.story, "0 [1-1 awaiting_keyframe] [2-2 awaiting_keyframe] [3-3 unsynced] ");
}

TEST(CameraRelease, AReferenceThatStaysInTheOldEraPastABranchHoldsBackTheFramesShownBeforeIt) {
  LiveTrack live;
  live.enter_era(16, 0, {.former_era = 1, .from = instant_of(3)});
  for (uint64_t index = 0; index < 4; ++index) {
    EntryHeader header = header_at(index);
    header.era = 1;
    live.give(header);
  }
  live.seal_before(4);
  EXPECT_EQ(live.story, "0 [1-1 awaiting_keyframe] [2-2 awaiting_keyframe] [3-3 unsynced] ");
}

TEST(CameraRelease, NamesAHoleOnceWhatFollowsItIsDue) {
  LiveTrack live;
  live.give(0, 4);
  live.give(10, 11);
  live.seal_before(11);
  live.give(4, 10);
  live.seal_before(12);
  EXPECT_EQ(live.story, "0 1 2 3 [4-9 late] 10 ");
}

TEST(CameraRelease, OnlyThePartOfAHoleThatAStoreHadInTimeIsTheOutputsFault) {
  LiveTrack live;
  live.give(0, 4);
  live.seal_before(20);
  live.track().blame().note_in_time({kRun, 10, 17});
  live.note_absence(4, 30);
  live.give(30, 31);
  live.seal_before(31);
  EXPECT_EQ(live.story, "0 1 2 3 [4-9 late] [10-16 slow_output] [17-29 late] 30 ");
}

TEST(CameraRelease, AFrameInHandIsTheOutputsFaultOnlyIfItCameInTimeAndFellDueInAnAbsence) {
  const auto story_of = [](Duration age, bool is_absent) {
    LiveTrack live;
    live.set_delay(100ms, 25ms);
    live.seal_before(1);
    live.track().blame().note_spoken_through({});
    live.track().blame().note_arrival(header_at(0), arrival_age(age));
    live.give(0, 1);
    if (is_absent) live.note_absence(0, 1);
    live.seal_before(2);
    return live.story;
  };
  EXPECT_EQ(story_of(70ms, true), "[0-0 slow_output] ");
  EXPECT_EQ(story_of(70ms, false), "[0-0 missed] ");
  EXPECT_EQ(story_of(90ms, true), "[0-0 missed] ");
}

TEST(CameraRelease, BFramesWhoseReferenceComesAfterThemDoNotAwaitAKeyframe) {
  LiveTrack live;
  live.give(0, 1);
  live.track().accept({header_at(1)}, LeftOut::undecodable);
  live.give(2, 4);
  live.seal_before(2);
  live.give(1, 2);
  live.seal_before(4);
  EXPECT_EQ(live.story, "0 [1-1 missed] [2-2 awaiting_keyframe] 3 ");
}

TEST(CameraRelease, ASuccessorsFramesAreNamedThoughADisplacedSourceHasSettledTheirWindow) {
  constexpr RunId kStandbys = first_run_of(10);
  for (const uint64_t first_given : {0, 20}) {
    LiveTrack live;
    live.track().note_standby();
    live.give(0, 40);
    live.seal_before(20);
    live.track().unsubscribe();
    live.seal_before(30);
    ASSERT_TRUE(live.track().owes_nothing());
    live.track().subscribe(instant_of(40));
    live.give(20, 50);
    live.seal_before(50);
    live.give(first_given, 40, kStandbys, 10);
    live.seal_before(51);
    RangeSet named;
    for (const Gap& gap : live.gaps) {
      if (gap.run == kStandbys) named.add({gap.run, gap.first_seq, gap.last_seq + 1});
    }
    EXPECT_TRUE(named.contains({kStandbys, 0, 10})) << live.story;
  }
}

TEST(CameraRelease, WhatCameInTimeOfAReplacedAgentsRunIsNotLate) {
  LiveTrack live;
  live.give(0, 4);
  live.seal_before(20);
  live.track().blame().note_in_time({kRun, 10, 17});
  live.give(0, 1, first_run_of(tenure_of(kRun) + 1), 30);
  live.seal_before(31);
  EXPECT_EQ(live.story, "0 1 2 3 [4-9 late] [10-16 missed] [17-end late] 0 ");
}

TEST(CameraRelease, ACamerasFirstTakeIsMarkedLateOnceItsAgentHasTheName) {
  const ReleaseRules rules;
  CameraRelease track({.camera = "camera"}, 0, rules);
  track.subscribe(instant_of(0));
  Group group{.instant = instant_of(0)};
  EXPECT_FALSE(track.seal(group, 0));
  track.note_agent(AgentState::alive, 0);
  group.instant = instant_of(1);
  EXPECT_TRUE(track.seal(group, 0));
}

TEST(CameraRelease, ARunThatWasWoundBackForAnInstantPictureIsNotNamedFromItsStartAgain) {
  constexpr RunId kNext = first_run_of(10);
  LiveTrack live(0, true);
  const auto drop_at = [&](uint64_t frame) {
    live.seal_before(frame);
    live.track().unsubscribe();
    live.seal_before(frame + 5);
    ASSERT_TRUE(live.track().owes_nothing());
  };
  live.give(0, 20);
  drop_at(10);
  live.track().subscribe(instant_of(105));
  live.give(50, 80, kNext, 50);
  drop_at(120);
  live.track().subscribe(instant_of(200));
  live.track().runs().note_run(kRun, true);
  live.seal_before(201);
  ASSERT_EQ(live.gaps.back().run, kRun);
  EXPECT_GE(live.gaps.back().first_seq, 10);
}

TEST(CameraRelease, AnAbsenceTakesNoFrameThatFellDueOutsideIt) {
  LiveTrack live;
  live.give(0, 4);
  live.seal_before(20);
  live.track().blame().note_in_time({kRun, 4, 30});
  live.note_absence(10, 20);
  live.give(30, 31);
  live.seal_before(31);
  EXPECT_EQ(live.story, "0 1 2 3 [4-9 missed] [10-20 slow_output] [21-29 missed] 30 ");
}

TEST(CameraRelease, TimelyFramesThatANodeHadNoCpuForAreShed) {
  LiveTrack live;
  live.give(0, 4);
  live.seal_before(20);
  live.track().blame().note_in_time({kRun, 6, 20});
  live.track().blame().note_shed({kRun, 4, 17});
  live.give(30, 31);
  live.seal_before(31);
  EXPECT_EQ(live.story, "0 1 2 3 [4-5 late] [6-16 shed] [17-19 missed] [20-29 late] 30 ");
}

TEST(CameraRelease, AFrameIsLateOnlyOnceTheStoresWouldHaveSpokenOfIt) {
  LiveTrack live;
  live.give(0, 4);
  live.seal_before(20);
  live.track().blame().note_spoken_through(instant_of(12));
  live.give(30, 31);
  live.seal_before(31);
  EXPECT_EQ(live.story, "0 1 2 3 [4-11 late] [12-29 missed] 30 ");
}

TEST(CameraRelease, APauseInAnEarlierEraIsNotToBlame) {
  LiveTrack live;
  live.give(0, 4);
  live.seal_before(4);
  live.track().blame().begin_lapse(instant_of(3));
  live.track().blame().note_in_time({kRun, 4, 8});
  live.note_absence(4, 8);
  live.enter_era(2, 10);
  live.seal_before(12);
  live.close();
  EXPECT_EQ(live.story, "0 1 2 3 [4-end missed] [0-end missed] ");
}

TEST(CameraRelease, TheSilenceOfAllNodesBlamesNobody) {
  LiveTrack live;
  live.give(0, 4);
  live.seal_before(4);
  live.track().blame().begin_lapse(instant_of(3));
  live.close();
  EXPECT_EQ(live.story, "0 1 2 3 [4-end missed] [0-end missed] ");
}

TEST(CameraRelease, AFrameThatOneStoreWithheldMayStillComeFromAnother) {
  LiveTrack live;
  live.give(0, 2);
  live.track().accept({header_at(2)}, LeftOut::too_late);
  live.give(3, 4);
  live.seal_before(1);
  live.give(2, 3);
  live.seal_before(4);
  EXPECT_EQ(live.story, "0 1 2 3 ");
}

TEST(CameraRelease, ALapseIsForgottenOnceTheStoresAreHeardAgain) {
  LiveTrack live;
  live.give(0, 4);
  live.seal_before(20);
  live.track().blame().begin_lapse(instant_of(4));
  live.track().blame().end_lapse(instant_of(0));
  live.give(30, 31);
  live.seal_before(31);
  EXPECT_EQ(live.story, "0 1 2 3 [4-29 late] 30 ");
}

TEST(CameraRelease, AHoleIsLateOnlyUntilTheOutputStoppedHearingTheStores) {
  LiveTrack live;
  live.give(0, 4);
  live.seal_before(20);
  live.track().blame().begin_lapse(instant_of(12));
  live.restart_from_cursor();
  live.give(30, 31);
  live.seal_before(31);
  EXPECT_EQ(live.story, "0 1 2 3 [4-11 late] [12-29 missed] 30 ");
}

TEST(CameraRelease, AStallsBacklogThatFallsDueInALapseIsNotCalledLost) {
  LiveTrack live;
  live.set_delay(100ms);
  live.give(0, 4);
  live.seal_before(32);
  live.track().blame().begin_lapse(instant_of(12));
  EntryHeader first_of_burst = header_at(30);
  first_of_burst.age_us = 110'000;
  live.give(first_of_burst);
  live.seal_before(33);
  EXPECT_EQ(live.story, "0 1 2 3 [4-11 late] [12-29 missed] [30-30 late] ");
}

TEST(CameraRelease, AnAbsenceTakesTheFirstFrameOfAHoleThatEndsItsRun) {
  LiveTrack live;
  live.give(0, 4);
  live.seal_before(4);
  live.track().blame().begin_lapse(instant_of(3) + 1ms);
  live.track().blame().note_in_time({kRun, 4, 10});
  live.note_absence(4, 10);
  EntryHeader end{kRun, 10, 10, instant_of(9), instant_of(9)};
  end.rate = kRate;
  end.kind = EntryKind::end;
  live.give(end);
  live.seal_before(12);
  EXPECT_EQ(live.story, "0 1 2 3 [4-9 slow_output] ");
}

// A run of frames 0 to 3, which lacks those from `given`, and then three frames with no keyframe.
std::string story_across_a_still(RunId next_run, uint64_t given, const std::function<void(LiveTrack&)>& meanwhile) {
  LiveTrack live;
  live.give(0, given);
  live.give({.run = kRun,
             .index = 4,
             .seq = 4,
             .bundle_time = instant_of(3),
             .instant = instant_of(3),
             .rate = kRate,
             .kind = EntryKind::end});
  live.seal_before(10);
  meanwhile(live);
  live.seal_before(20);
  for (uint64_t index = 0; index < 3; ++index) {
    EntryHeader header{next_run, index, index, instant_of(30 + index), instant_of(30 + index)};
    header.rate = kRate;
    live.give(header);
  }
  live.story.clear();
  live.seal_before(33);
  return live.story;
}

TEST(CameraRelease, ARunWithNoKeyframeGoesOnFromTheLastOnlyIfTheDecoderHadAllOfThat) {
  const auto nothing = [](LiveTrack& /*live*/) {};
  const auto drop_and_add = [](LiveTrack& live) {
    live.track().unsubscribe();
    live.seal_before(12);
    live.track().subscribe(instant_of(12));
  };
  for (const RunId run : {kRun + 1, first_run_of(20)}) {
    EXPECT_EQ(story_across_a_still(run, 4, nothing), "0 1 2 ");
    EXPECT_EQ(story_across_a_still(run, 4, &LiveTrack::restart_from_cursor), "0 1 2 ");
    EXPECT_TRUE(story_across_a_still(run, 1, nothing).ends_with("awaiting_keyframe] "));
    EXPECT_TRUE(story_across_a_still(run, 4, drop_and_add).ends_with("awaiting_keyframe] "));
  }
  const auto miss_a_run = [](LiveTrack& live) { live.track().runs().note_run(first_run_of(15)); };
  EXPECT_TRUE(story_across_a_still(first_run_of(20), 4, miss_a_run).ends_with("awaiting_keyframe] "));
  EXPECT_TRUE(story_across_a_still(kRun + 2, 4, nothing).ends_with("awaiting_keyframe] "));
}

TEST(CameraRelease, ALapseStandsForWhatTheStoresHaveOverwritten) {
  LiveTrack live;
  live.give(0, 4);
  live.seal_before(20);
  live.track().blame().begin_lapse(instant_of(12));
  live.track().blame().begin_lapse(instant_of(14));
  live.track().blame().end_lapse(instant_of(20));
  live.restart_from_cursor();
  live.give(30, 31);
  live.seal_before(31);
  EXPECT_EQ(live.story, "0 1 2 3 [4-11 late] [12-20 missed] [21-29 late] 30 ");
}

TEST(CameraRelease, OnlyThePartOfAHoleThatTheAgentDroppedIsAnOverflow) {
  LiveTrack live;
  live.give(0, 4);
  live.track().blame().note_dropped({kRun, 10, 20});
  live.give(30, 31);
  live.seal_before(31);
  EXPECT_EQ(live.story, "0 1 2 3 [4-9 late] [10-19 agent_overflow] [20-29 late] 30 ");
}

TEST(CameraRelease, AGuessedFrameIsNamedIfItMayBeInsideTheSubscription) {
  LiveTrack live(10);
  live.give(0, 10);
  EntryHeader guessed = header_at(10);
  guessed.kind = EntryKind::unsynced;
  guessed.capture = guessed.instant;
  guessed.bound_us = 8000;
  guessed.bundle_time = guessed.instant -= 8ms;
  live.give(guessed);
  live.seal_before(11);
  EXPECT_EQ(live.story, "[10-10 unsynced] ");
}

TEST(CameraRelease, ADisplacedRunIsStillNamedAfterTheStartIsPutOff) {
  LiveTrack live(20);
  live.track().runs().note_run(kRun, true);
  live.track().move_start(instant_of(30));
  live.give(10, 30, first_run_of(tenure_of(kRun) + 1), 10);
  live.seal_before(40);
  EXPECT_EQ(std::ranges::count(live.gaps, kRun, &Gap::run), 1) << live.story;
}

TEST(CameraRelease, AHoleBeforeAGuessedFrameMayReachIntoTheSubscription) {
  LiveTrack live(7);
  EntryHeader guessed = header_at(10);
  guessed.kind = EntryKind::unsynced;
  guessed.bound_us = 50'000;
  guessed.bundle_time = guessed.instant = instant_of(5);
  live.give(guessed);
  live.seal_before(11);
  EXPECT_EQ(live.story, "[2-9 missed] [10-10 unsynced] ");
}

TEST(CameraRelease, ABacklogBeforeAGuessedFrameIsOnlyLate) {
  LiveTrack live;
  live.give(0, 1);
  live.seal_before(40);
  EntryHeader guessed = header_at(20);
  guessed.kind = EntryKind::unsynced;
  guessed.bound_us = 50'000;
  guessed.bundle_time = guessed.instant = instant_of(15);
  live.give(guessed);
  live.seal_before(41);
  EXPECT_EQ(live.story, "0 [1-19 late] [20-20 unsynced] ");
}

TEST(CameraRelease, AHoleIsUnsyncedOnlyFromWhereItsEraEnded) {
  LiveTrack live;
  live.give(0, 1);
  live.seal_before(1);
  const ClusterTime jump = instant_of(1100);
  live.learn({.to = jump - kJumpNotice, .length = jump - instant_of(15), .era = 7, .measured = true});
  live.enter_era(7, 1100, {.from = jump, .jumps = true});
  live.give(30, 31);
  live.seal_before(1101);
  EXPECT_EQ(live.story, "0 [1-15 missed] [16-30 unsynced] ");
}

// Its machine may only be cut off, with the rest in its spool.
TEST(CameraRelease, TheRestOfARunThatANewerOneDisplacesIsLate) {
  LiveTrack live;
  live.give(0, 1);
  live.give(0, 1, first_run_of(10), 5);
  live.seal_before(6);
  EXPECT_EQ(live.story, "0 [1-end late] 0 ");
}

TEST(CameraRelease, WhatASourceCapturesOnceItsStandbyIsOnAirIsSuperseded) {
  LiveTrack live;
  live.track().note_standby();
  live.give(0, 1);
  live.give(0, 1, first_run_of(10), 5);
  live.seal_before(6);
  EXPECT_EQ(live.story, "0 [1-5 late] [6-end superseded] 0 ");
}

TEST(CameraRelease, ANewerRunWithEarlierTimesStillEndsTheOlderOneWithAGap) {
  LiveTrack live(50);
  live.give(0, 1, kRun, 50);
  live.seal_before(51);
  live.give(0, 1, first_run_of(10), 5);
  live.seal_before(52);
  EXPECT_EQ(live.story, "0 [1-end late] ");
}

TEST(CameraRelease, NamesARunThatTurnsUpAfterItsSuccessor) {
  LiveTrack live;
  live.give(0, 1);
  live.give(0, 1, first_run_of(10), 5);
  live.seal_before(6);
  live.give(0, 4, kRun + 1, 2);
  live.seal_before(8);
  ASSERT_EQ(live.gaps.size(), 2);
  EXPECT_EQ(std::tuple(live.gaps[1].run, live.gaps[1].first_seq, live.gaps[1].last_seq),
            std::tuple(kRun + 1, 0, Gap::kToEndOfRun));
}

// One frame of each of these agents' runs, a frame period apart.
void pass_runs(LiveTrack& live, uint64_t first, uint64_t end) {
  for (uint64_t agent = first; agent < end; ++agent) {
    live.give(0, 1, first_run_of(100 + agent), agent);
    live.seal_before(agent + 1);
  }
}

size_t gaps_of(const LiveTrack& live, uint64_t agent) {
  return static_cast<size_t>(std::ranges::count(live.gaps, first_run_of(100 + agent), &Gap::run));
}

TEST(CameraRelease, NamesARunThatTurnsUpAfterManySuccessors) {
  LiveTrack live;
  pass_runs(live, 1, 200);
  live.restart_from_cursor();
  for (uint64_t agent = 0; agent < 200; ++agent) live.track().runs().note_run(first_run_of(100 + agent), true);
  live.seal_before(201);
  for (uint64_t agent = 0; agent < 199; ++agent) EXPECT_EQ(gaps_of(live, agent), 1) << agent;
}

TEST(CameraRelease, ForgetsOldRunsInTimeAndDoesNotNameThemAgain) {
  LiveTrack live;
  pass_runs(live, 0, 200);
  for (int second = 0; second < 600; ++second) live.track().runs().note_second_in_touch();
  EXPECT_EQ(live.track().state().runs.size(), kKeptRuns);
  pass_runs(live, 200, 210);
  live.restart_from_cursor();
  for (uint64_t agent = 0; agent < 210; ++agent) live.track().runs().note_run(first_run_of(100 + agent), true);
  live.seal_before(211);
  for (uint64_t agent = 0; agent < 209; ++agent) EXPECT_EQ(gaps_of(live, agent), 1) << agent;
}

TEST(CameraRelease, ACursorOfTheFirstReleaseHasForgottenWhatIsBeforeItsSixteenRuns) {
  TrackState state{.camera = "camera", .progress = {.run = first_run_of(116)}, .windows = {{instant_of(0)}}};
  for (uint64_t agent = 101; agent <= 116; ++agent) state.runs.push_back(first_run_of(agent));
  const std::vector<std::byte> body = wire::encode(Cursor{.delay = 1s, .tracks = {state}});
  std::vector<std::byte> stored = wire::encode(uint32_t{0x55434146});
  wire::append(stored, uint32_t{1});
  wire::append(stored, hash_of(body));
  stored.insert(stored.end(), body.begin(), body.end());

  const ReleaseRules rules;
  CameraRelease track(decode_cursor(stored).value().tracks.front(), 0, rules);
  track.runs().note_run(first_run_of(100), true);
  EXPECT_TRUE(track.state().strays.empty());
}

TEST(CameraRelease, AnInstantPictureWaitsForTheRestOfABundleThatLeadsUpToIt) {
  LiveTrack live(0, true);
  Group first{.instant = instant_of(8) - 1ms};
  live.track().unsubscribe();
  live.track().subscribe(first.instant);
  live.seal_before(8);
  live.give(0, 2);
  live.track().seal(first, kRun);
  live.give(2, 10);
  live.seal_before(10);
  EXPECT_EQ(live.story, "8 9 ");
  EXPECT_EQ(first.to_decode.size() + live.decoded.size(), 10);
}

TEST(CameraRelease, AnInstantPictureNamesNoFrameAgainAfterARestartFromItsCursor) {
  LiveTrack live(0, true);
  live.give(0, 11);
  live.seal_before(10);
  live.track().unsubscribe();
  live.seal_before(30);
  live.track().subscribe(instant_of(35));
  live.restart_from_cursor();
  live.seal_before(40);
  live.close();
  EXPECT_EQ(live.story, "0 1 2 3 4 5 6 7 8 9 [11-end late] [0-end late] ");  // the second is of run 0
  EXPECT_EQ(live.gaps.back().run, Gap::kLaterRuns);
}

TEST(CameraRelease, AnInstantPictureIgnoresAStoreThatOffersAnEarlierRun) {
  LiveTrack live(0, true);
  live.give(0, 1, first_run_of(8));
  live.seal_before(1);
  live.give(0, 11, kRun, 1);
  live.seal_before(11);
  live.track().unsubscribe();
  live.seal_before(30);
  live.track().subscribe(instant_of(35));
  live.give(0, 1, first_run_of(8));
  live.give(40, 41, kRun, 1);
  live.seal_before(42);
  EXPECT_EQ(std::ranges::count(live.gaps, first_run_of(8), &Gap::run), 1);
}

TEST(CameraRelease, JoiningMidGopNamesOnlyTheSubscribedFrames) {
  LiveTrack live(8);
  live.give(10, 11);
  live.seal_before(11);
  EXPECT_EQ(live.story, "[8-9 late] 10 ");
}

TEST(CameraRelease, ADropWaitsForTheBundleAndStillNamesLateFrames) {
  LiveTrack whole;
  whole.give(0, 10);
  whole.seal_before(2);
  whole.track().unsubscribe();
  whole.seal_before(10);
  EXPECT_EQ(whole.story, "0 1 2 3 ");
  EXPECT_TRUE(whole.track().owes_nothing());

  LiveTrack behind;
  behind.give(0, 1);
  behind.seal_before(3);
  behind.track().unsubscribe();
  behind.seal_before(6);
  EXPECT_FALSE(behind.track().owes_nothing());
  behind.give(1, 7);
  behind.seal_before(8);
  EXPECT_EQ(behind.story, "0 [1-2 late] ");
  EXPECT_TRUE(behind.track().owes_nothing());
}

TEST(CameraRelease, FramesFromBeforeADropAreNamedThoughTheirAgentWasInALaterEra) {
  constexpr uint64_t kJump = 2000;
  for (const bool output_follows : {true, false}) {
    LiveTrack live;
    live.enter_era(1, 0);
    for (uint64_t index = 0; index < 10; ++index) {
      EntryHeader header = header_at(index, kRun, index == 0 ? 0 : kJump);
      header.era = index == 0 ? 1 : 2;
      live.give(header);
    }
    live.seal_before(4);
    live.track().unsubscribe();
    live.seal_before(600);
    if (output_follows) {
      live.enter_era(2, kJump + 4);
      live.seal_before(kJump + 20);
    }
    live.close();
    EXPECT_EQ(live.story, output_follows ? "0 [1-3 late] " : "0 [1-end late] ");
  }
}

TEST(CameraRelease, AnOutputThatClosesInALapseNamesWhatFellDueInIt) {
  LiveTrack live;
  live.give(0, 4);
  live.seal_before(4);
  live.track().blame().begin_lapse(instant_of(3));
  live.track().blame().note_in_time({kRun, 4, 8});
  live.note_absence(4, 8);
  live.close();
  EXPECT_EQ(live.story, "0 1 2 3 [4-7 slow_output] [8-end missed] [0-end missed] ");
}

TEST(CameraRelease, ADroppedCameraStillOwesTheRunsThatAnEarlierAgentMayHaveSpooled) {
  LiveTrack live;
  live.give(0, 4);
  live.give(0, 10, first_run_of(10), 20);
  live.seal_before(24);
  live.track().unsubscribe();
  live.seal_before(26);
  ASSERT_TRUE(live.track().owes_nothing());
  EXPECT_EQ(live.gaps.back().run, Gap::kLaterRuns);
  EXPECT_EQ(live.gaps.back().reason, GapReason::missed);
}

TEST(CameraRelease, InALapseASlowEncodersFramesAreLateOnlyByTheirOwnAge) {
  LiveTrack live;
  live.set_delay(1s);
  live.seal_before(40);
  live.track().blame().begin_lapse(instant_of(0) - 1ms);
  for (uint64_t index = 0; index < 40; ++index) {
    EntryHeader header = header_at(index);
    header.age_us = 2'000'000;
    live.give(header);
  }
  live.seal_before(50);
  live.close();
  EXPECT_EQ(live.story, "[0-39 late] [40-end missed] [0-end missed] ");
}

TEST(CameraRelease, FinishesABundleWhoseEraItLeavesHalfwayThrough) {
  LiveTrack live;
  live.enter_era(1, 0);
  for (uint64_t index = 0; index < 7; ++index) {
    EntryHeader header = header_at(index);
    header.era = 1;
    live.give(header);
  }
  live.seal_before(2);
  live.enter_era(49, 2, {.former_era = 48, .from = instant_of(100)});
  live.seal_before(7);
  EXPECT_EQ(live.released, (std::vector<uint64_t>{0, 1, 2, 3}));
}

TEST(CameraRelease, ReleasesNoPartOfABundleFromAnotherEra) {
  LiveTrack live;
  live.enter_era(1, 0);
  for (uint64_t index = 0; index < 4; ++index) {
    EntryHeader header = header_at(index);
    header.era = index == 0 ? 1 : 2;
    live.give(header);
  }
  live.seal_before(4);
  EXPECT_EQ(live.released, std::vector<uint64_t>{0});
}

void assert_each_named_once(const LiveTrack& live, uint64_t frames) {
  std::map<uint64_t, int> named;
  for (const uint64_t seq : live.released) ++named[seq];
  for (const Gap& gap : live.gaps) {
    for (uint64_t seq = gap.first_seq; seq <= std::min(gap.last_seq, frames - 1); ++seq) ++named[seq];
  }
  for (uint64_t seq = 0; seq < frames; ++seq) ASSERT_EQ(named[seq], 1) << "frame " << seq;
}

void assert_decodable(const LiveTrack& live) {
  ASSERT_EQ(live.decoded.size(), live.released.size());
  for (size_t at = 0; at < live.decoded.size(); ++at) {
    const uint64_t index = live.decoded[at];
    ASSERT_TRUE(std::ranges::binary_search(live.released, header_at(index).seq));
    ASSERT_TRUE(index % kGop == 0 || (at > 0 && live.decoded[at - 1] == index - 1)) << "index " << index;
  }
}

TEST(CameraRelease, EveryFrameIsNamedOnceAndIsDecodableThroughLossesAndRestarts) {
  constexpr uint64_t kFrames = 200;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    std::vector<uint64_t> arrival(kFrames);
    for (uint64_t index = 0; index < kFrames; ++index)
      arrival[index] = index + (random() % 12 == 0 ? random() % 30 : 0);
    LiveTrack live;
    for (uint64_t now = 0; now < kFrames + 6; ++now) {
      if (random() % 10 == 0) live.restart_from_cursor();
      for (uint64_t index = 0; index < kFrames; ++index) {
        if (arrival[index] <= now) live.give(index, index + 1);
      }
      if (now >= 6) live.seal_before(now - 5);
    }
    live.close();

    ASSERT_NO_FATAL_FAILURE(assert_each_named_once(live, kFrames));
    ASSERT_NO_FATAL_FAILURE(assert_decodable(live));
  }
}

}  // namespace
}  // namespace framealign
