#include <gmock/gmock.h>

#include "check/ideal_show.h"

namespace framealign {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr uint32_t kLive = 0;
constexpr uint32_t kRecorder = 1;

// Two machines with two cameras each, which key on every 60th frame.
IdealShow show_with(const std::string& events = "", const std::string& machine_keys = "") {
  return IdealShow(fmt::format(R"(duration_s = 20
    machines = [{{count = 2, cameras = 2, keyframes_together = true {}}}]
    outputs = [{{}}, {{mode = "complete"}}]
    events = [{}])",
                               machine_keys, events));
}

std::vector<std::string_view> breaches_of(IdealShow& show) {
  const Verdict verdict = show.judge();
  std::vector<std::string_view> names;
  for (size_t breach = 0; breach < kBreachNames.size(); ++breach) {
    if (verdict.counts.at(breach) > 0) names.push_back(kBreachNames.at(breach));
  }
  EXPECT_EQ(verdict.exit_code(), names.empty() && !verdict.judged_nothing() ? kExitHeld : kExitBroken);
  return names;
}

// Whether these events excuse the loss of camera 0's eleventh second at the live output.
bool excuses_withholding(const std::string& events, GapReason reason = GapReason::late) {
  IdealShow show = show_with(events);
  show.replace_with_gap(kLive, 0, 600, 659, reason);
  return show.judge().count(Breach::withheld) == 0;
}

std::string event(std::string_view what, std::string_view target, double at_s, std::string_view more = "for_s = 1") {
  return fmt::format(R"({{do = "{}", target = "{}", at_s = {}, {}}},)", what, target, at_s, more);
}

TEST(Checker, PassesAFlawlessShowAndCountsIt) {
  for (const char* keys : {"", ", b_frames = 2"}) {
    IdealShow show = show_with("", keys);
    const Verdict verdict = show.judge();
    EXPECT_TRUE(verdict.held()) << verdict.text();
    EXPECT_EQ(verdict.figures.saved.part, show.frames.size());
    EXPECT_EQ(verdict.figures.frames_released, 2 * show.frames.size());
    EXPECT_GT(verdict.figures.timely.part, show.frames.size() * 9 / 10);
    EXPECT_LT(verdict.figures.picture_freeze, 100us);
    EXPECT_NEAR(to_ms(verdict.figures.worst_age), 1400, 0.1);
    EXPECT_NEAR(to_ms(verdict.figures.ack_p99), 10, 0.4);
    EXPECT_LT(show.drained_after.value_or(1h), 4s);
  }
}

TEST(Checker, CatchesAMisalignedFrame) {
  IdealShow show = show_with();
  show.captured(1, 100).row.captured += 8250us;
  EXPECT_THAT(breaches_of(show), IsEmpty());
  show.captured(2, 100).row.captured -= 150us;
  EXPECT_THAT(breaches_of(show), ElementsAre("misaligned"));
}

TEST(Checker, CatchesAlteredAndInventedFrames) {
  IdealShow altered = show_with();
  altered.frame(kRecorder, 2, 100).hash ^= 1;
  EXPECT_THAT(breaches_of(altered), ElementsAre("altered"));

  IdealShow invented = show_with();
  invented.group(kLive, 100).rows.push_back({.camera = 0, .run = 99});
  EXPECT_THAT(breaches_of(invented), ElementsAre("altered"));
}

TEST(Checker, CatchesARepeatedFrame) {
  IdealShow show = show_with();
  show.group(kLive, 100).rows.push_back(show.frame(kLive, 1, 100));
  EXPECT_THAT(breaches_of(show), ElementsAre("repeated"));
}

TEST(Checker, CatchesAFrameThatIsAlsoInAGapInEitherOrder) {
  for (const uint64_t named_in : {50, 1100}) {
    IdealShow show = show_with();
    show.group(kLive, named_in).rows.push_back({RowKind::gap, GapReason::late, 1, IdealShow::kRun, 100, 100});
    EXPECT_THAT(breaches_of(show), ElementsAre("repeated"));
  }
}

TEST(Checker, CatchesAMissingFrameEvenDuringFaults) {
  IdealShow show = show_with(event("pause", "output:0", 10) + event("pause", "node:all", 10));
  show.remove_frames(kLive, 0, 659, 659);
  EXPECT_THAT(breaches_of(show), ElementsAre("missing"));
  EXPECT_THAT(show.judge().text(), testing::HasSubstr("output 0 camera 0 (machine 0): run 7 seq 659"));
}

TEST(Checker, CatchesInstantsThatGoBack) {
  IdealShow show = show_with();
  show.groups[kLive].back().instant = show.group(kLive, 1199).instant;
  EXPECT_THAT(breaches_of(show), ElementsAre("disordered"));
}

TEST(Checker, CatchesAnOverdueGroupAndMeasuresTheFreeze) {
  IdealShow show = show_with();
  show.group(kLive, 100).received += 99ms;
  EXPECT_THAT(breaches_of(show), IsEmpty());
  EXPECT_NEAR(to_ms(show.judge().figures.picture_freeze), 99, 0.1);
  show.group(kLive, 100).received += 2ms;
  EXPECT_THAT(breaches_of(show), ElementsAre("overdue"));
}

TEST(Checker, CatchesAShiftedDelayOrTimebase) {
  IdealShow early = show_with();
  early.group(kLive, 100).received -= 14ms;
  EXPECT_THAT(breaches_of(early), ElementsAre("shifted"));

  IdealShow jumped = show_with(event("kill", "node:0", 10));
  for (auto& groups : jumped.groups) {
    for (OutputBatch& group : std::span(groups).subspan(600)) group.instant += 20ms, group.due += 20ms;
  }
  EXPECT_THAT(breaches_of(jumped), ElementsAre("shifted"));
}

TEST(Checker, CatchesASplitExposureUnlessAClockWasInDoubt) {
  const auto split = [](const std::string& events) {
    IdealShow show = show_with(events);
    for (auto& groups : show.groups) {
      for (OutputBatch& group : groups) group.group *= 2;
      OutputBatch second = groups[600];
      second.rows = {groups[600].rows.back()};
      groups[600].rows.pop_back();
      second.group += 1, second.instant += 2ms, second.due += 2ms;
      groups.insert(groups.begin() + 601, second);
    }
    EXPECT_EQ(show.judge().figures.together.whole - show.judge().figures.together.part, 2U);
    return breaches_of(show);
  };
  EXPECT_THAT(split(""), ElementsAre("split"));
  EXPECT_THAT(split(event("partition", "machine:all", 9)), IsEmpty());
}

auto breaches_of_five_groups(Duration stated_bound, const std::string& events) {
  IdealShow show("duration_s = 2\nmachines = [{cameras = 5}]\noutputs = [{}]\n" + events);
  const OutputBatch whole = show.group(kLive, 60);
  auto& groups = show.groups[kLive];
  auto place = groups.erase(groups.begin() + 60);
  for (size_t part = 0; part < whole.rows.size(); ++part, ++place) {
    place = groups.insert(place, whole);
    place->rows = {whole.rows[part]};
    place->rows[0].bound = stated_bound;
    place->instant += 1ms * part, place->due += 1ms * part;
  }
  for (size_t number = 0; number < groups.size(); ++number) groups[number].group = number;
  return breaches_of(show);
}

TEST(Checker, CatchesMoreThanFourGroupsInAPeriod) {
  EXPECT_THAT(breaches_of_five_groups(0ms, ""), UnorderedElementsAre("scattered", "split"));
}

TEST(Checker, AllowsAFifthGroupOnlyForWideBoundsThatAQueueExplains) {
  const std::string queue = "[[events]]\nat_s = 0.5\ndo = 'congest'\ntarget = 'node:0'\nfor_s = 1\nqueue_ms = 20\n";
  EXPECT_THAT(breaches_of_five_groups(2200us, ""), UnorderedElementsAre("scattered", "split"));
  EXPECT_THAT(breaches_of_five_groups(2000us, queue), UnorderedElementsAre("scattered", "split"));
  EXPECT_THAT(breaches_of_five_groups(2200us, queue), ElementsAre("split"));
}

TEST(Checker, CatchesAWithheldFrameWhateverItsGapSays) {
  for (const GapReason reason : {GapReason::late, GapReason::unsynced, GapReason::slow_output, GapReason::lost}) {
    IdealShow show = show_with();
    show.replace_with_gap(kLive, 0, 630, 659, reason);
    EXPECT_THAT(breaches_of(show), UnorderedElementsAre("withheld", "mismarked"));
    const Figures figures = show.judge().figures;
    EXPECT_NEAR(to_ms(figures.picture_freeze), 500, 1);
    EXPECT_EQ(figures.gap_frames.at(std::string(name_of(reason))), 30U);
  }
}

TEST(Checker, AFreezeOfMoreThanTwoSecondsBreaksFailover) {
  IdealShow show = show_with(event("power_loss", "node:1", 10));
  show.replace_with_gap(kLive, 0, 590, 719, GapReason::late);
  EXPECT_THAT(breaches_of(show), UnorderedElementsAre("frozen", "withheld", "mismarked"));
}

TEST(Checker, ExcusesWithholdingOnlyForOwnFaultsOrTwoNodes) {
  EXPECT_TRUE(excuses_withholding(event("partition", "machine:0", 10)));
  EXPECT_TRUE(excuses_withholding(event("pause", "output:0", 11)));
  EXPECT_TRUE(excuses_withholding(event("kill", "node:0-1", 10)));

  EXPECT_FALSE(excuses_withholding(event("partition", "machine:1", 10)));
  EXPECT_FALSE(excuses_withholding(event("partition", "machine:0", 2), GapReason::unsynced));
  EXPECT_FALSE(excuses_withholding(event("partition", "machine:0", 13)));
  EXPECT_FALSE(excuses_withholding(event("step_clock", "machine:0", 10, "ms = 500")));
  EXPECT_FALSE(excuses_withholding(event("partition", "machine:0", 10, "from = 'outputs'")));
  EXPECT_FALSE(excuses_withholding(event("stall", "machine:0", 10)));
  EXPECT_FALSE(excuses_withholding(event("pause", "output:1", 11)));
  EXPECT_FALSE(excuses_withholding(event("kill", "node:0", 10) + event("pause", "node:0", 10)));
  EXPECT_FALSE(excuses_withholding(event("kill", "node:0", 5) + event("kill", "node:1", 10)));
  EXPECT_FALSE(excuses_withholding(event("kill", "node:0", 10) + event("full_disk", "node:1", 10)));
}

TEST(Checker, ANarrowLinkExcusesOnlyWhatCouldNotCrossIt) {
  EXPECT_FALSE(excuses_withholding(event("congest", "machine:0", 10, "queue_ms = 20, loss = 0.05")));
  EXPECT_FALSE(excuses_withholding(event("throttle", "machine:0", 10, "mbps = 100")));
  EXPECT_FALSE(excuses_withholding(event("throttle", "output:0", 11, "mbps = 200")));
  EXPECT_FALSE(excuses_withholding(event("change_drift", "machine:0", 10, "ppm = 20"), GapReason::unsynced));

  EXPECT_TRUE(excuses_withholding(event("congest", "machine:0", 10, "loss = 0.1")));
  EXPECT_TRUE(excuses_withholding(event("throttle", "machine:0", 10, "mbps = 10")));
}

TEST(Checker, AnOutputsShortLinkExcusesOnlyItsLastCamerasOnceItHasHadTimeToShed) {
  const auto excuses = [](uint32_t camera, double at_s) {
    IdealShow show = show_with(event("throttle", "output:0", at_s, "mbps = 24"));
    show.replace_with_gap(kLive, camera, 600, 659, GapReason::shed);
    return show.judge().count(Breach::withheld) == 0;
  };
  EXPECT_FALSE(excuses(0, 5));
  EXPECT_FALSE(excuses(1, 5));
  EXPECT_TRUE(excuses(2, 5));
  EXPECT_TRUE(excuses(0, 10));
}

TEST(Checker, AMachinesShortLinkExcusesOnlyItsLastCameras) {
  for (const bool throttled : {false, true}) {
    const auto excuses = [&](uint32_t camera) {
      IdealShow show =
          throttled ? show_with(event("throttle", "machine:0", 5, "mbps = 12")) : show_with("", ", link_mbps = 12");
      show.replace_with_gap(kLive, camera, 600, 659, GapReason::late);
      return show.judge().count(Breach::withheld) == 0;
    };
    EXPECT_FALSE(excuses(0));
    EXPECT_TRUE(excuses(1));
  }
  EXPECT_FALSE(excuses_withholding(event("throttle", "machine:0", 10, "mbps = 25")));
}

TEST(Checker, ASmallUplinkMustStillSaveWhatTheBacklogHolds) {
  IdealShow show = show_with("", ", link_mbps = 12");
  show.captured(1, 600).saved = false;
  EXPECT_EQ(show.judge().count(Breach::unsaved), 1);
}

TEST(Checker, NodesWithAnOrdinaryQueueAreNotDown) {
  EXPECT_FALSE(excuses_withholding(event("congest", "node:all", 10, "queue_ms = 20, loss = 0.01")));
  EXPECT_FALSE(excuses_withholding(event("congest", "node:0", 10, "queue_ms = 20") + event("kill", "node:1", 10)));
  EXPECT_TRUE(excuses_withholding(event("congest", "node:0-1", 10, "loss = 0.1")));
}

TEST(Checker, AClockInDoubtExcusesOnlyUnsyncedFrames) {
  for (const std::string& events :
       {event("change_drift", "machine:0", 10, "ppm = 150"), event("partition", "machine:0", 6)}) {
    EXPECT_TRUE(excuses_withholding(events, GapReason::unsynced));
    EXPECT_FALSE(excuses_withholding(events, GapReason::late));
  }
}

TEST(Checker, AnAgentThatStartedInACutGetsTimeToLockAfterIt) {
  const std::string cut = event("partition", "machine:0", 1, "for_s = 6");
  EXPECT_FALSE(excuses_withholding(cut));
  EXPECT_TRUE(excuses_withholding(cut + event("kill", "machine:0", 2)));
}

TEST(Checker, AnOutageIsNoReasonToShed) {
  const auto accepts_shed = [](const std::string& events) {
    IdealShow show = show_with(events);
    show.replace_with_gap(kLive, 2, 600, 659, GapReason::shed);
    return show.judge().count(Breach::mismarked) == 0;
  };
  EXPECT_FALSE(accepts_shed(event("pause", "output:0", 10)));
  EXPECT_FALSE(accepts_shed(event("pause", "node:0", 10) + event("pause", "node:1", 10)));
  EXPECT_TRUE(accepts_shed(event("pause", "node:0", 10) + event("throttle", "node:1", 10, "mbps = 5")));
  EXPECT_TRUE(accepts_shed(event("throttle", "output:0", 10, "mbps = 24")));
}

TEST(Checker, AFullLoopMakesAReasonTrueButExcusesNoFrame) {
  const auto breaches = [](const std::string& role, uint32_t full_second, GapReason reason = GapReason::shed) {
    IdealShow show = show_with();
    show.processes = {{.role = role, .full_seconds = {full_second}}};
    show.replace_with_gap(kLive, 2, 600, 659, reason);
    return breaches_of(show);
  };
  EXPECT_THAT(breaches("node", 10), ElementsAre("withheld"));
  EXPECT_THAT(breaches("node", 5), UnorderedElementsAre("withheld", "mismarked"));
  EXPECT_THAT(breaches("node", 14), UnorderedElementsAre("withheld", "mismarked"));
  EXPECT_THAT(breaches("output", 10), UnorderedElementsAre("withheld", "mismarked"));
  EXPECT_THAT(breaches("output", 10, GapReason::slow_output), ElementsAre("withheld"));
  EXPECT_THAT(breaches("node", 10, GapReason::slow_output), UnorderedElementsAre("withheld", "mismarked"));
}

TEST(Checker, ASecondFailureGetsTwoSecondsOnceTheFirstNodeIsReady) {
  EXPECT_TRUE(excuses_withholding(event("pause", "node:0", 8) + event("kill", "node:1", 9.5)));
  EXPECT_FALSE(excuses_withholding(event("pause", "node:0", 5) + event("kill", "node:1", 6.5)));
}

TEST(Checker, AGapsReasonMustBeTrue) {
  const auto breaches_with = [](const std::string& events, GapReason reason) {
    IdealShow show = show_with(events, ", buffer_jitter_ms = 0, buffer_ms = 1300");
    show.replace_with_gap(kLive, 0, 600, 659, reason);
    return breaches_of(show);
  };
  EXPECT_THAT(breaches_with("", GapReason::late), IsEmpty());
  EXPECT_THAT(breaches_with(event("pause", "output:0", 11), GapReason::slow_output), IsEmpty());
  for (const GapReason reason : {GapReason::slow_output, GapReason::awaiting_keyframe, GapReason::unsynced,
                                 GapReason::agent_overflow, GapReason::expired, GapReason::lost, GapReason::closed}) {
    EXPECT_THAT(breaches_with("", reason), ElementsAre("mismarked")) << name_of(reason);
  }
}

TEST(Checker, LostNeedsTwoLostDisksAndUnavailableTwoAbsentNodes) {
  const auto is_true = [](GapReason reason, const std::string& events) {
    IdealShow show = show_with(events);
    show.replace_with_gap(kRecorder, 0, 600, 659, reason);
    return show.judge().count(Breach::mismarked) == 0;
  };
  const std::string away = event("kill", "node:0-1", 11);
  EXPECT_TRUE(is_true(GapReason::unavailable, away));
  EXPECT_FALSE(is_true(GapReason::unavailable, event("kill", "node:0", 11)));
  EXPECT_FALSE(is_true(GapReason::missed, away));
  EXPECT_FALSE(is_true(GapReason::superseded, ""));
  EXPECT_FALSE(is_true(GapReason::lost, away));
  EXPECT_TRUE(is_true(GapReason::lost, event("kill", "node:0-1", 11, R"(for_s = 1, disk = "empty")")));
}

TEST(Checker, OnlyAStoppedProgramIsASlowOutputAndItMustSaySo) {
  const auto accepts = [](const std::string& events, GapReason reason) {
    IdealShow show = show_with(events);
    show.replace_with_gap(kLive, 0, 600, 659, reason);
    return show.judge().count(Breach::mismarked) == 0;
  };
  for (const char* stop : {"pause", "kill"}) {
    EXPECT_TRUE(accepts(event(stop, "output:0", 11), GapReason::slow_output));
    EXPECT_FALSE(accepts(event(stop, "output:0", 11), GapReason::missed));
  }
  for (const std::string& other :
       {event("partition", "output:0", 11), event("throttle", "output:0", 11, "mbps = 1"),
        event("pause", "node:0-1", 11), event("congest", "node:0", 9, "for_s = 5, queue_ms = 80")}) {
    EXPECT_FALSE(accepts(other, GapReason::slow_output)) << other;
    EXPECT_TRUE(accepts(other, GapReason::missed)) << other;
  }
}

TEST(Checker, AHealthyOutputMaySayMissedButNotOfALateCamera) {
  const auto accepts_missed = [](int buffer_ms) {
    IdealShow show = show_with("", ", buffer_jitter_ms = 0, buffer_ms = 1300");
    show.replace_with_gap(kLive, 0, 600, 659, GapReason::missed);
    auto& last = show.captured(0, 659).row;
    last.handed = last.captured + std::chrono::milliseconds(buffer_ms);
    return show.judge().count(Breach::mismarked) == 0;
  };
  EXPECT_TRUE(accepts_missed(1300));
  EXPECT_FALSE(accepts_missed(1402));
}

// Its frames have 180 ms to spare, which is less than a change of relays takes.
IdealShow show_at_a_site(const std::string& events) {
  return IdealShow(fmt::format(R"(duration_s = 20
    machines = [{{cameras = 2, keyframes_together = true, buffer_jitter_ms = 0, buffer_ms = 1220}}]
    outputs = [{{site = "studio"}}, {{site = "studio", mode = "complete"}}]
    events = [{}])",
                               events));
}

TEST(Checker, ARelaysFaultExcusesFramesOnlyAsItBegins) {
  const auto is_excused = [](const std::string& events) {
    IdealShow show = show_at_a_site(events);
    show.replace_with_gap(kLive, 0, 600, 659, GapReason::late);
    return show.judge().count(Breach::withheld) == 0;
  };
  EXPECT_TRUE(is_excused(event("kill", "relay:0", 11.2)));
  EXPECT_FALSE(is_excused(event("kill", "relay:0", 3)));
  EXPECT_TRUE(is_excused(event("partition", "relay:0", 11, R"(from = "nodes", for_s = 9)")));
  EXPECT_FALSE(is_excused(event("partition", "relay:0", 7, R"(from = "nodes", for_s = 9)")));
}

TEST(Checker, ASitesOutageMakesMissedTrueButNotUnavailable) {
  const auto accepts = [](uint32_t output, GapReason reason) {
    IdealShow show = show_at_a_site(event("partition", "line:0", 11));
    show.replace_with_gap(output, 0, 600, 659, reason);
    return show.judge().count(Breach::mismarked) == 0;
  };
  EXPECT_TRUE(accepts(kLive, GapReason::missed));
  EXPECT_FALSE(accepts(kRecorder, GapReason::unavailable));
}

TEST(Checker, ACameraThatIsAddedAgainAwaitsOnlyItsNextKeyframe) {
  const auto accepts_wait = [](bool is_added_again, uint64_t last) {
    IdealShow show = show_with("", ", buffer_jitter_ms = 0, buffer_ms = 1300");
    for (const RowKind kind : {RowKind::drop, RowKind::add}) {
      if (is_added_again) show.group(kLive, 609).rows.push_back({.kind = kind, .camera = 0});
    }
    show.replace_with_gap(kLive, 0, 610, last, GapReason::awaiting_keyframe);
    return show.judge().count(Breach::mismarked) == 0;
  };
  EXPECT_TRUE(accepts_wait(true, 659));
  EXPECT_FALSE(accepts_wait(true, 719));
  EXPECT_FALSE(accepts_wait(false, 659));
}

TEST(Checker, OnlyARecordersLastGroupMaySayThatItIsClosed) {
  IdealShow show = show_with("");
  show.replace_with_gap(kRecorder, 0, 600, 659, GapReason::closed);
  EXPECT_THAT(breaches_of(show), testing::Contains("mismarked"));
}

TEST(Checker, AStoppedProgramIsNotToBlameForAFrameThatLeftItsEncoderLate) {
  IdealShow show = show_with(event("pause", "output:0", 11), ", buffer_jitter_ms = 0, buffer_ms = 1300");
  show.replace_with_gap(kLive, 0, 600, 659, GapReason::slow_output);
  auto& last = show.captured(0, 659).row;
  last.handed = last.captured + 1402ms;
  EXPECT_EQ(show.judge().count(Breach::mismarked), 1);
}

TEST(Checker, AFrameIsTimelyUpTo120MsBeforeItIsDue) {
  const auto withheld_with = [](const char* buffer) {
    IdealShow show = show_with("", fmt::format(", buffer_jitter_ms = 0, buffer_ms = {}", buffer));
    show.replace_with_gap(kLive, 0, 600, 659, GapReason::late);
    return show.judge().count(Breach::withheld);
  };
  EXPECT_EQ(withheld_with("1279"), 60U);
  EXPECT_EQ(withheld_with("1281"), 0U);
}

TEST(Checker, ALateCameraMustBeMarked) {
  IdealShow show = show_with("", ", buffer_ms = 2000");
  for (uint32_t camera = 0; camera < 4; ++camera) show.replace_with_gap(kLive, camera, 0, 1199, GapReason::late);
  EXPECT_THAT(breaches_of(show), ElementsAre("mismarked"));
  for (OutputBatch& group : std::span(show.groups[kLive]).first(1200)) {
    for (uint32_t camera = 0; camera < 4; ++camera) group.rows.push_back({.kind = RowKind::late, .camera = camera});
  }
  EXPECT_THAT(breaches_of(show), IsEmpty());
}

TEST(Checker, ALateCameraMayGoUnmarkedOnlyInTheFirstSecondOfItsOwnNewTake) {
  const auto may_go_unmarked = [](const std::string& events, double due_from_s) {
    IdealShow show = show_with(events, ", buffer_ms = 2000");
    const auto first = static_cast<uint64_t>((due_from_s - 1.4) * 60);
    for (uint32_t camera = 0; camera < 4; ++camera) {
      show.replace_with_gap(kLive, camera, 0, 1199, GapReason::late);
      for (uint64_t seq = 0; seq < 1200; ++seq) {
        if (camera == 0 && seq >= first && seq < first + 48) continue;
        show.group(kLive, seq).rows.push_back({.kind = RowKind::late, .camera = camera});
      }
    }
    return show.judge().count(Breach::mismarked) == 0;
  };
  const std::string new_take = event("restart_encoder", "camera:0", 10, "for_s = 1, closes = true");
  EXPECT_TRUE(may_go_unmarked(new_take, 11.1));
  EXPECT_FALSE(may_go_unmarked(new_take, 10.9));
  EXPECT_FALSE(may_go_unmarked(new_take, 11.4));
  EXPECT_FALSE(may_go_unmarked(event("restart_encoder", "camera:0", 10), 11.1));
  EXPECT_FALSE(may_go_unmarked(event("restart_encoder", "camera:1", 10, "for_s = 1, closes = true"), 11.1));
}

TEST(Checker, CatchesAFrameReleasedWithoutItsReference) {
  const auto without = [](uint64_t first, uint64_t last) {
    IdealShow show = show_with(event("partition", "machine:0", 9), ", b_frames = 2");
    show.replace_with_gap(kLive, 0, first, last, GapReason::unsynced);
    return breaches_of(show);
  };
  EXPECT_THAT(without(604, 659), IsEmpty());  // frame 600 is a keyframe, and 603 and 606 are P-frames
  EXPECT_THAT(without(606, 659), ElementsAre("undecodable"));
  EXPECT_THAT(without(604, 658), ElementsAre("undecodable"));
}

TEST(Checker, EveryFrameOfAWorkingMachineMustBeSaved) {
  const auto unsaved_during = [](const std::string& events) {
    IdealShow show = show_with(events);
    show.captured(0, 600).saved = false;
    return show.judge().count(Breach::unsaved);
  };
  EXPECT_EQ(unsaved_during(""), 1U);
  EXPECT_EQ(unsaved_during(event("partition", "machine:0", 9, "for_s = 60")), 1U);
  EXPECT_EQ(unsaved_during(R"({do = "kill", target = "machine:0", at_s = 18})"), 1U);
  EXPECT_EQ(unsaved_during(event("partition", "machine:0", 9, "for_s = 70")), 0U);
  EXPECT_EQ(unsaved_during(event("kill", "machine:0", 10.5)), 0U);
}

TEST(Checker, AFrameLeftInARestartedAgentsSpoolIsOwedToRecorders) {
  IdealShow show = show_with(event("kill", "machine:0", 18));
  show.captured(0, 600).saved = false;
  EXPECT_THAT(breaches_of(show), IsEmpty());
  show.replace_with_gap(kRecorder, 0, 600, 659, GapReason::source_ended);
  for (uint64_t seq = 600; seq < 660; ++seq) show.captured(0, seq).saved = false;
  EXPECT_THAT(breaches_of(show), testing::Contains("incomplete"));
}

TEST(Checker, AnAgentsDeathExcusesOnlyWhatHadNoTimeToReachItsSpool) {
  const auto owed_after_a_kill_at = [](double at_s) {
    IdealShow show = show_with(event("kill", "machine:0", at_s), ", buffer_jitter_ms = 0, buffer_ms = 20");
    show.replace_with_gap(kRecorder, 0, 600, 659, GapReason::source_ended);
    for (uint64_t seq = 600; seq < 660; ++seq) show.captured(0, seq).saved = false;
    return show.judge().count(Breach::incomplete) > 0;
  };
  EXPECT_FALSE(owed_after_a_kill_at(10.9));
  EXPECT_TRUE(owed_after_a_kill_at(11.2));
}

TEST(Checker, AnEarlierDeathGivesAnAgentNoMoreTimeOnceItsClockHasLocked) {
  IdealShow show = show_with(event("kill", "machine:0", 1) + event("kill", "machine:0", 12),
                             ", buffer_jitter_ms = 0, buffer_ms = 20");
  show.replace_with_gap(kRecorder, 0, 600, 659, GapReason::source_ended);
  for (uint64_t seq = 600; seq < 660; ++seq) show.captured(0, seq).saved = false;
  EXPECT_GT(show.judge().count(Breach::incomplete), 0);
}

TEST(Checker, TroubleAsANewAgentLocksGivesItNoMoreTimeForEver) {
  IdealShow show = show_with(
      event("kill", "machine:0", 0.5, "for_s = 0.5") + event("pause", "machine:0", 2) + event("kill", "machine:0", 12),
      ", buffer_jitter_ms = 0, buffer_ms = 20");
  show.replace_with_gap(kRecorder, 0, 600, 659, GapReason::source_ended);
  for (uint64_t seq = 600; seq < 660; ++seq) show.captured(0, seq).saved = false;
  EXPECT_GT(show.judge().count(Breach::incomplete), 0);
}

TEST(Checker, ALostGapOfRunZeroNamesOnlyWhatNoStoreCanHaveHad) {
  const auto is_missing = [](const std::string& events) {
    IdealShow show = show_with(events);
    show.remove_frames(kLive, 0, 0, 1199);
    show.group(kLive, 1199).rows.push_back({RowKind::gap, GapReason::lost, 0, OutputRow::kLaterRuns, 0, UINT64_MAX});
    return show.judge().count(Breach::missing) > 0;
  };
  EXPECT_TRUE(is_missing(""));
  EXPECT_FALSE(is_missing(event("kill", "node:0-1", 19, R"(for_s = 1, disk = "empty")")));
}

TEST(Checker, NodesThatAreBackWithTheirDisksCanNameARun) {
  IdealShow show = show_with(event("pause", "node:0-1", 20.5, "for_s = 0.1"));
  show.remove_frames(kLive, 0, 0, 1199);
  OutputBatch& last = show.groups[kLive].back();
  last.received += 5s;
  last.rows.push_back({RowKind::gap, GapReason::lost, 0, OutputRow::kLaterRuns, 0, UINT64_MAX});
  EXPECT_GT(show.judge().count(Breach::missing), 0);
}

TEST(Checker, AnOutageLongerThanTheHistoryExcusesOnlyWhatHadExpiredByItsEnd) {
  const auto is_incomplete = [](uint64_t first) {
    IdealShow show(R"(duration_s = 80
      machines = [{cameras = 1}]
      outputs = [{mode = "complete"}]
      events = [{do = "partition", target = "output:0", at_s = 2, for_s = 70}])");
    show.replace_with_gap(0, 0, first, first + 59, GapReason::slow_output);
    return show.judge().count(Breach::incomplete) > 0;
  };
  EXPECT_FALSE(is_incomplete(300));
  EXPECT_TRUE(is_incomplete(3000));
}

TEST(Checker, AnUnsavedFrameExcusesOnlyItsOwnBundle) {
  IdealShow show = show_with("", ", b_frames = 2");
  show.captured(0, 659).saved = false;
  show.replace_with_gap(kRecorder, 0, 660, 719, GapReason::lost);
  const uint64_t with_it = show.judge().count(Breach::incomplete);
  EXPECT_GT(with_it, 0);
  show.captured(0, 659).saved = true;
  EXPECT_EQ(show.judge().count(Breach::incomplete), with_it);
}

TEST(Checker, AnAgentCannotExcuseItselfByTakingNothing) {
  const auto stops_early = [](const std::string& events) {
    IdealShow show = show_with(events);
    std::erase_if(show.frames, [](const auto& frame) { return frame.row.camera == 0 && frame.row.seq >= 600; });
    for (const uint32_t output : {kLive, kRecorder}) show.remove_frames(output, 0, 600, 1199);
    return breaches_of(show);
  };
  EXPECT_THAT(stops_early(""), ElementsAre("unsaved"));
  EXPECT_THAT(stops_early(event("kill", "machine:0", 10)), ElementsAre("unsaved"));
  EXPECT_THAT(stops_early(event("kill", "machine:0", 10, "for_s = 10")), IsEmpty());
}

TEST(Checker, ARecorderMustGetEverySavedFrame) {
  const auto incomplete = [](GapReason reason, const std::string& events) {
    IdealShow show = show_with(events);
    show.replace_with_gap(kRecorder, 0, 600, 659, reason);
    return show.judge().count(Breach::incomplete) > 0;
  };
  const std::string wiped = R"(for_s = 1, disk = "empty")";
  EXPECT_TRUE(incomplete(GapReason::unsynced, ""));
  EXPECT_TRUE(incomplete(GapReason::late, event("partition", "machine:0", 9)));
  EXPECT_TRUE(incomplete(GapReason::expired, event("kill", "output:1", 10)));
  EXPECT_TRUE(incomplete(GapReason::lost, event("power_loss", "node:all", 11)));
  EXPECT_TRUE(incomplete(GapReason::lost, event("kill", "node:0", 11, wiped)));
  EXPECT_TRUE(incomplete(GapReason::lost, event("power_loss", "node:0-1", 11, "for_s = 31")));
  EXPECT_TRUE(incomplete(GapReason::unsynced, event("partition", "machine:0", 9)));
  EXPECT_FALSE(incomplete(GapReason::unsynced, event("partition", "machine:0", 2, "for_s = 8")));
  EXPECT_FALSE(incomplete(GapReason::lost, event("kill", "node:0-1", 11, wiped)));
}

TEST(Checker, AWipeAfterARecorderPassedAFrameExcusesOnlyALostGapForOneOfDoubtfulTime) {
  const auto is_excused = [](const std::string& events, GapReason reason) {
    IdealShow show = show_with(events);
    show.remove_frames(kRecorder, 0, 600, 659);
    show.group(kRecorder, 1190).rows.push_back({RowKind::gap, reason, 0, IdealShow::kRun, 600, 659});
    return show.judge().count(Breach::incomplete) == 0;
  };
  const std::string doubt = event("partition", "machine:0", 2, "for_s = 8");
  const std::string wiped = R"(for_s = 1, disk = "empty")";
  const std::string wipe = event("kill", "node:0-1", 19, wiped);
  EXPECT_TRUE(is_excused(doubt + wipe, GapReason::lost));
  EXPECT_FALSE(is_excused(doubt + wipe, GapReason::slow_output));
  EXPECT_FALSE(is_excused(doubt + event("kill", "node:0", 19, wiped), GapReason::lost));
  EXPECT_FALSE(is_excused(doubt, GapReason::lost));
  EXPECT_FALSE(is_excused(wipe, GapReason::lost));
}

TEST(Checker, ARecorderIsOwedABacklogThatIsSavedFiveSecondsWithinTheHistory) {
  const auto is_owed = [](Duration time_to_save) {
    IdealShow show(R"(duration_s = 20
      cluster = {history_s = 90}
      machines = [{cameras = 1, buffer_ms = 100, buffer_jitter_ms = 0}]
      outputs = [{mode = "complete"}]
      events = [{do = "partition", target = "machine:0", at_s = 10, for_s = 100}])");
    for (uint64_t seq = 600; seq < 660; ++seq) show.captured(0, seq).time_to_save = time_to_save;
    show.replace_with_gap(0, 0, 600, 659, GapReason::late);
    return show.judge().count(Breach::incomplete) > 0;
  };
  EXPECT_TRUE(is_owed(84500ms));
  EXPECT_FALSE(is_owed(85500ms));
}

TEST(Checker, ARecorderMustResumeWithinTwoSeconds) {
  IdealShow show = show_with(event("power_loss", "node:0", 12));
  for (OutputBatch& group : std::span(show.groups[kRecorder]).subspan(600)) group.received += 2100ms;
  EXPECT_THAT(breaches_of(show), ElementsAre("frozen"));
}

TEST(Checker, AnOutputCannotExcuseItselfByClosingWhereItGotStuck) {
  IdealShow show = show_with();
  auto& groups = show.groups[kRecorder];
  groups.erase(groups.begin() + 600, groups.end() - 1);
  groups.back().instant = groups[599].instant + 1ns;
  EXPECT_THAT(breaches_of(show), UnorderedElementsAre("incomplete", "missing"));
}

TEST(Checker, AnOutputCannotExcuseItselfByStartingLateOrNever) {
  IdealShow never = show_with();
  never.groups[kLive].clear();
  EXPECT_THAT(breaches_of(never), ElementsAre("unheeded"));

  IdealShow late = show_with();
  auto& groups = late.groups[kLive];
  groups.erase(groups.begin(), groups.begin() + 120);
  groups.insert(groups.begin(), {.output = kLive, .is_group = false, .received = IdealShow::kStart});
  for (uint32_t camera = 0; camera < 4; ++camera) {
    groups[0].rows.push_back({.kind = RowKind::asked_to_add, .camera = camera});
    groups[1].rows.insert(groups[1].rows.begin(), {.kind = RowKind::add, .camera = camera});
  }
  groups.pop_back();
  EXPECT_THAT(breaches_of(late), ElementsAre("unheeded"));
}

TEST(Checker, WaitsForAnUnsavedFrameUnlessItsMachineIsCutOffForGood) {
  const auto drained_after = [](const std::string& events) {
    IdealShow show = show_with(events);
    show.captured(0, 1199).saved = false;
    show.judge();
    return show.drained_after.value_or(1h);
  };
  EXPECT_GT(drained_after(""), 90s);
  EXPECT_LT(drained_after(R"({do = "partition", target = "machine:0", at_s = 19})"), 12s);
}

TEST(Checker, AnOutputThatIsKilledForGoodOwesNothingMore) {
  IdealShow show = show_with(R"({do = "kill", target = "output:all", at_s = 12})");
  for (auto& groups : show.groups) {
    std::erase_if(groups, [](const OutputBatch& group) { return group.received > IdealShow::kStart + 12s; });
  }
  EXPECT_THAT(breaches_of(show), IsEmpty());
  EXPECT_LT(show.drained_after.value_or(1h), 4s);
}

}  // namespace
}  // namespace framealign
