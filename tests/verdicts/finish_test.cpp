#include "apps/verdicts/finish.h"

#include <gmock/gmock.h>

#include "base/wire/debts.h"

namespace framealign {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr RunId kRun = first_run_of(7);
constexpr ClusterTime kStart{100h};
constexpr ClusterTime kEnd = kStart + 10s;

// One machine has saved a take of 600 frames, and three nodes have counted their copies since.
class Finish : public testing::Test {
 protected:
  Finish() {
    for (const char* name : {"a", "b", "c"}) {
      evidence_.layout.push_back({name, {name, 1}});
      evidence_.members.push_back({name, NodeReport{.name = name, .ready = true, .now = kEnd + 20s}});
      evidence_.members.back().report->store = {.recovering = false, .saving = true, .all_copied_at = kEnd + 19s};
    }
  }

  FinishVerdict judge() const {
    Catalog catalog;
    for (const Manifest& manifest : manifests_) EXPECT_TRUE(catalog.merge(record_of(manifest)));
    for (const Watermark& watermark : watermarks_) EXPECT_TRUE(catalog.merge(watermark, evidence_.now));
    for (const Hold& hold : holds_) EXPECT_TRUE(catalog.merge(record_of(hold)));
    for (const CatalogRecord& record : others_) EXPECT_TRUE(catalog.merge(record));
    FinishEvidence evidence = evidence_;
    evidence.eras.follow(catalog, {});
    return judge_finish(catalog, evidence, terms_);
  }
  std::vector<std::string> awaited() const { return judge().awaited; }
  bool is_safe() const { return judge().safety == Safety::safe; }
  NodeReport& node(size_t place) { return evidence_.members[place].report.value(); }

  Hold& record(uint64_t frames_kept) {
    const HeldCamera progress{"cam", {{kRun, 0, frames_kept}}};
    return holds_.emplace_back(
        Hold{holds_.size() + 1, 2, "iso", {"cam*"}, kStart, Hold::kOpenEnded, HoldState::recording, {progress}});
  }
  void go_on_capturing(uint64_t entries, std::vector<Range> unsaved = {}) {
    manifests_[0].runs[0] = {.camera = "cam", .run = kRun, .earliest = kStart};
    watermarks_[0].progress = {{"cam", kRun, entries, std::move(unsaved)}};
  }
  void keep_closures() {
    others_ = judge().closures;
    terms_ = {};
  }

  std::vector<Manifest> manifests_{
      {.source = 1,
       .version = 1,
       .machine = "booth",
       .predecessors_listed = true,
       .runs = {{.camera = "cam", .run = kRun, .earliest = kStart, .latest = kEnd, .end = 601, .saved = true}}}};
  std::vector<Watermark> watermarks_{{.source = 1, .version = 1, .number = 30, .through = kEnd + 16s}};
  std::vector<Hold> holds_;
  std::vector<CatalogRecord> others_;
  FinishEvidence evidence_{.now = MachineTime(1000h), .asked_at = kEnd + 15s, .all_saved_at = kEnd + 17s};
  FinishTerms terms_;
};

TEST_F(Finish, AShowWithNoRecordingIsSafeOnceItsSourcesAreFullySavedOrClosed) {
  EXPECT_TRUE(is_safe());
  EXPECT_THAT(judge().machines, ElementsAre("booth"));
  watermarks_[0].age = 1h;
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("booth went silent")));
  manifests_[0].said_goodbye = true;
  EXPECT_TRUE(is_safe());
}

TEST_F(Finish, WithNoEvidenceItIsUnknown) {
  manifests_.clear();
  EXPECT_EQ(judge().safety, Safety::unknown);
  for (MemberEvidence& member : evidence_.members) member.report.reset();
  terms_.without = {"a", "b", "c"};
  EXPECT_EQ(judge().safety, Safety::unknown);
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("no node")));
}

TEST_F(Finish, WaitsForEncodersThenBacklogsThenRecordersThenCopies) {
  go_on_capturing(600, {{kRun, 593, 600}});
  record(0);
  node(0).holds = {{.id = 1, .author_is_heard = true}};
  evidence_.since_a_frame[1] = 1s;
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("booth is still capturing"), HasSubstr("recorder iso")));
  evidence_.since_a_frame[1] = 5s;
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("booth is saving its backlog"), HasSubstr("recorder iso")));
  go_on_capturing(600);
  holds_[0].progress[0].kept[0].end = 599;
  EXPECT_THAT(awaited(), ElementsAre("recorder iso is reading to the end"));
  holds_[0].progress[0].kept[0].end = 600;
  node(1).store.single_copy_frames = 1;
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("second copies")));
  node(1).store.single_copy_frames = 0;
  EXPECT_TRUE(is_safe());
  EXPECT_THAT(judge().recordings, ElementsAre("iso"));
}

TEST_F(Finish, WaitsForWhatAnEncoderMayStillHold) {
  manifests_[0].expected = {{"cam", kEnd - 1s, kEnd + 1s}, {"cam.audio", kEnd, kEnd + 1s}};
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("the encoder of cam may still hold frames")));
  terms_.without = {"cam"};
  EXPECT_TRUE(is_safe());
}

TEST_F(Finish, GoesOnlyByWordsFromAfterItAsked) {
  watermarks_[0].through = evidence_.asked_at - 1ns;
  EXPECT_EQ(judge().safety, Safety::confirming);
  watermarks_[0].through = evidence_.asked_at;
  node(2).store.all_copied_at = evidence_.all_saved_at - 1ns;
  EXPECT_EQ(judge().safety, Safety::confirming);
}

TEST_F(Finish, ASpareUnderASilentMachinesNameDoesNotHaveItsFramesButAnHeirToItsSpoolDoes) {
  watermarks_[0].age = 20s;
  manifests_.push_back({.source = 2, .version = 1, .machine = "booth", .predecessors_listed = true});
  watermarks_.push_back({.source = 2, .version = 1, .number = 3, .through = kEnd + 16s});
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("booth went silent")));
  std::tie(manifests_[1].predecessors, manifests_[1].predecessors_listed) = std::pair(std::vector<SourceId>{1}, false);
  EXPECT_THAT(awaited(), ElementsAre("booth is reading its spool"));
  manifests_[1].predecessors_listed = true;
  EXPECT_TRUE(is_safe());
}

TEST_F(Finish, GivingUpADeadMachineClosesItAndAcceptsWhatWentWithIt) {
  go_on_capturing(600, {{kRun, 590, 600}});
  record(590);
  node(0).holds = {{.id = 1, .author_is_heard = true}};
  terms_.without = {"booth"};
  EXPECT_FALSE(is_safe()) << "it is still heard";
  EXPECT_THAT(judge().closures, IsEmpty());
  watermarks_[0].age = 30 * 24h;
  EXPECT_TRUE(is_safe());
  EXPECT_THAT(judge().losses, ElementsAre("Recording iso lacks 10 frames of cam, whose machine was given up."));
  keep_closures();
  holds_[0].progress[0].missed = {{{kRun, 590, ManifestRun::kOpen}, Loss::lost}};
  EXPECT_TRUE(is_safe());
  EXPECT_THAT(judge().losses, ElementsAre(HasSubstr("lacks 10 frames")));
}

TEST_F(Finish, ASilentRecorderIsAwaitedUntilItRunsAgainOrIsGivenUp) {
  record(400);
  EXPECT_THAT(awaited(),
              ElementsAre(HasSubstr("recorder iso went silent before the end, and lacks 200 frames of cam")));
  record(600);  // another of its name
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("recorder iso went silent")));
  terms_.without = {"iso"};
  EXPECT_TRUE(is_safe());
  EXPECT_THAT(judge().losses, ElementsAre(HasSubstr("Recorder iso stopped early")));
  keep_closures();
  EXPECT_TRUE(is_safe());
  holds_[0].version += 2;
  EXPECT_FALSE(is_safe()) << "its own later word overrules that";
}

TEST_F(Finish, ARecordingIsJudgedFromItsStartAndOnlyWithinItsTerms) {
  Hold& hold = record(600);
  hold.progress[0].kept[0].first = 300;
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("lacks 300 frames")));
  hold.from = kEnd + 1s;
  EXPECT_TRUE(is_safe());
  std::tie(hold.from, hold.to) = std::pair(kStart - 1h, kStart - 1s);
  EXPECT_TRUE(is_safe());
  std::tie(hold.to, hold.cameras) = std::pair(kEnd, std::vector<std::string>{"other"});
  EXPECT_TRUE(is_safe());
}

TEST_F(Finish, ARecordingThatEndedBeforeALateBacklogIsNotComplete) {
  Hold& hold = record(600);
  std::tie(hold.to, hold.state) = std::pair(kEnd, HoldState::complete);
  EXPECT_TRUE(is_safe());
  manifests_[0].runs.push_back(
      {.camera = "cam2", .run = kRun, .earliest = kStart, .latest = kEnd, .end = 51, .saved = true});
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("recorder iso has ended, and lacks 50 frames of cam2")));
}

TEST_F(Finish, FramesThatOnlyAStoreKnowsOfAreOwedToo) {
  record(600);
  node(2).holds = {{.id = 1, .lacked_entries = 3}};
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("lacks some frames")));
}

TEST_F(Finish, ALossFailsItUnlessTheOperatorAcceptsThat) {
  Hold& hold = record(500);
  hold.progress[0].missed = {{{kRun, 500, 560}, Loss::expired}};
  manifests_[0].runs[0].dropped = {{kRun, 560, 600}};
  EXPECT_EQ(judge().safety, Safety::incomplete);
  EXPECT_THAT(judge().losses, ElementsAre("Recording iso lacks 40 frames of cam for good: dropped.",
                                          "Recording iso lacks 60 frames of cam for good: expired."));
  terms_.accepts_losses = true;
  EXPECT_TRUE(is_safe());
  EXPECT_THAT(judge().closures, IsEmpty()) << "it goes on recording";
  std::tie(hold.to, hold.state) = std::pair(kEnd, HoldState::complete);
  keep_closures();
  EXPECT_TRUE(is_safe());
}

TEST_F(Finish, SoDoesACameraThatARecordingNamesAndItsKeyDoesNotCover) {
  Hold& hold = record(0);
  hold.key_cameras = {"other*"};
  EXPECT_TRUE(is_safe());
  hold.cameras = {"cam"};
  EXPECT_EQ(judge().safety, Safety::incomplete);
  EXPECT_THAT(judge().losses, ElementsAre("Recording iso lacks all of cam, which its key does not cover."));
}

TEST_F(Finish, WaitsForWhatTheShowFileExpectsAndHasNeverRun) {
  record(0).state = HoldState::expected;
  terms_ = {.machines = {"booth", "stage"}, .recordings = {"iso", "spare"}, .absent = {"truck"}};
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("the show file expects iso, spare, stage, truck;")));
  terms_.without = {"iso", "spare", "stage", "truck"};
  EXPECT_TRUE(is_safe());
}

TEST_F(Finish, ADamagedHoldIsNamedAndCanBeGivenUp) {
  others_ = {{{RecordKind::hold, 0xabc}, 4, "rubbish"}};
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("hold abc is damaged")));
  terms_.without = {"abc"};
  EXPECT_TRUE(is_safe());
}

TEST_F(Finish, WhatOnlyANodeThatIsGivenUpHadIsALoss) {
  record(594);
  node(1).holds = {{.id = 1, .author_is_heard = true}};
  evidence_.members[0].report.reset();
  EXPECT_THAT(awaited(), ElementsAre("recorder iso is reading to the end"));
  terms_.without = {"a"};
  EXPECT_EQ(judge().safety, Safety::incomplete);
  EXPECT_THAT(judge().losses, ElementsAre("Recording iso lacks 6 frames of cam, whose nodes were given up."));
  node(1).holds[0].lacked_entries = 1;
  EXPECT_THAT(awaited(), ElementsAre("recorder iso is reading to the end"));
}

TEST_F(Finish, OneAbsentRackHidesNothing) {
  for (Member& seat : evidence_.layout) seat = {seat.name, seat.address, MemberState::up, seat.name, true};
  evidence_.layout.push_back({"d", {"d", 1}, MemberState::absent, "a"});
  evidence_.members.push_back({"d"});
  evidence_.members[0].report.reset();
  EXPECT_TRUE(is_safe());
  evidence_.layout.back().rack = "b";
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("a, d may hold only copies")));
}

TEST_F(Finish, OneAbsentNodeHidesNothingUnlessAnotherMayHaveLostItsDisk) {
  evidence_.members[0].report.reset();
  EXPECT_TRUE(is_safe());
  node(1).draining = true;
  EXPECT_TRUE(is_safe());
  node(1).store.catching_up_with = {"a"};
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("a may hold only copies")));
  evidence_.members[1].report.reset();
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("a, b may hold only copies")));
  terms_.without = {"a"};
  EXPECT_TRUE(is_safe());
}

TEST_F(Finish, ARunThatAnEarlierEraDatesIsOwedByItsTrueTime) {
  manifests_[0].runs[0].eras = {{.era = 1, .first = {kStart}, .latest = kEnd}};
  manifests_[0].jumps = {{1, 2, 20s}};
  Hold& hold = record(0);
  hold.start = {2, hold.from = kEnd + 17s};
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("recorder iso went silent")));
  hold.start = {2, hold.from = kEnd + 21s};
  EXPECT_TRUE(is_safe());
}

TEST_F(Finish, ADoubtfulRunFromAfterARecordingIsNoPartOfIt) {
  manifests_[0].runs[0].eras = {{.era = 1, .first = {kStart}, .latest = kEnd, .doubt = 5s}};
  Hold& hold = record(0);
  hold.start = {1, hold.from = kStart - 2h};
  hold.end = {1, hold.to = kStart - 1h};
  EXPECT_TRUE(is_safe());
}

TEST_F(Finish, TheBacklogOfAMachineThatWasGivenUpIsOwedAgainWhenItReturns) {
  Hold& hold = record(300);
  std::tie(hold.to, hold.state) = std::pair(kEnd, HoldState::complete);
  hold.progress[0].missed = {{{kRun, 300, ManifestRun::kOpen}, Loss::lost}};
  terms_.accepts_losses = true;
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("recorder iso has ended, and lacks 300 frames of cam; run it again")));
  EXPECT_THAT(judge().losses, IsEmpty());
}

TEST_F(Finish, AcceptingLossesDoesNotCoverFramesThatANodeHas) {
  Hold& hold = record(300);
  std::tie(hold.to, hold.state) = std::pair(kEnd, HoldState::complete);
  hold.progress[0].missed = {{{kRun, 300, 600}, Loss::expired}};
  terms_.accepts_losses = true;
  node(0).holds = {{.id = 1, .lacked_entries = 20}};
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("run it again")));
}

TEST_F(Finish, FramesThatAreOnlyInChunksAreAwaitedAndTheirRecorderIsToldWhatWasGivenUp) {
  go_on_capturing(600, {{kRun, 100, 200}});
  watermarks_[0].age = 1h;
  terms_.without = {"booth"};
  HeldCamera& progress = record(100).progress[0];
  progress.kept.push_back(progress.in_chunks.emplace_back(Range{kRun, 200, 600}));
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("lacks 400 frames of cam in its files; run it again")));
  node(0).holds = {{.id = 1, .author_is_heard = true}};
  EXPECT_THAT(awaited(), ElementsAre("recorder iso has yet to put 400 frames of cam into its files"));
  EXPECT_EQ(judge().due_closures().size(), 1);
  terms_.may_close = false;
  EXPECT_EQ(judge().safety, Safety::incomplete) << "or it would wait for ever";
}

TEST_F(Finish, RunsThatNobodyListsAnyMoreAreNotTakenForRecorded) {
  Hold& hold = record(0);
  manifests_[0].runs.clear();
  manifests_[0].unlisted_until = kEnd;
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("lacks any takes that their machine no longer lists")));
  hold.written_through = kEnd;
  EXPECT_TRUE(is_safe());
  hold.progress[0].missed_uncounted = true;
  EXPECT_EQ(judge().safety, Safety::incomplete);
}

TEST_F(Finish, RunsBelowAHoldsFloorCountAsKept) {
  record(0).progress[0].floor = kRun + 1;
  EXPECT_TRUE(is_safe());
}

TEST_F(Finish, AMachineThatOnlyARecorderRemembersIsAwaited) {
  record(600).awaited = {{1, "booth"}, {5, "stage"}};
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("stage went silent")));
  terms_.without = {"stage"};
  keep_closures();
  EXPECT_TRUE(is_safe());
}

TEST_F(Finish, SoIsWhatOnlyStatusRemembersOrACatalogRefused) {
  record(600);
  terms_ = {.silent_machines = {"booth", "stage"}, .silent_recorders = {"iso", "old"}};
  node(1).refused = {"wide"};
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("their note of wide"), HasSubstr("stage went silent"),
                                     HasSubstr("recorder old went silent")));
  terms_.without = {"old", "stage", "wide"};
  EXPECT_TRUE(is_safe());
  EXPECT_EQ(judge().dismissals, terms_.without);
}

TEST_F(Finish, CatalogsThatAreNotSavedHideAsMuchAsAbsentNodes) {
  node(0).catalog_problem = "no space";
  EXPECT_TRUE(is_safe());
  evidence_.members[1].report.reset();
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("a cannot save the catalog")));
  terms_.without = {"a"};
  EXPECT_TRUE(is_safe());
}

TEST_F(Finish, ASpoolThatCannotBeReadMustBeGivenUp) {
  std::tie(manifests_[0].predecessors_listed, manifests_[0].spool_unusable) = std::pair(false, true);
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("booth cannot read a spool")));
  terms_.without = {"booth"};
  EXPECT_TRUE(is_safe());
}

TEST_F(Finish, EachWayThatAnOutputStopsHasItsOwnAnswer) {
  Hold& hold = record(400);
  hold.state = HoldState::replaying;
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("is reading to the end, or went silent")));
  hold.state = HoldState::abandoned;
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("it kept no cursor")));
  hold.state = HoldState::put_down;
  EXPECT_TRUE(is_safe());
  EXPECT_THAT(judge().losses, ElementsAre(HasSubstr("was stopped on purpose, and lacks 200 frames")));
  hold.state = HoldState::released;
  EXPECT_THAT(judge().recordings, IsEmpty());
}

TEST_F(Finish, OnlyAHoldThatFillsADiskIsClosedDuringTheShow) {
  record(400);
  watermarks_[0].age = 1h;
  terms_.without = {"iso"};
  EXPECT_THAT(judge().due_closures(), IsEmpty());
  node(0).holds = {{.id = 1, .lacked_entries = 200, .time_left = 1min}};
  EXPECT_EQ(judge().due_closures().size(), 1);
}

TEST_F(Finish, ANodeThatIsNotReadyIsAwaitedAndSoIsAPlaceForSecondCopies) {
  node(0).ready = false;
  EXPECT_THAT(awaited(), ElementsAre("node a is not ready; status says why"));
  node(0).store.recovering = true;
  node(0).store.saving = node(1).store.saving = false;
  node(2).store.single_copy_frames = 1;
  EXPECT_THAT(awaited(), ElementsAre("node a is starting", HasSubstr("no other node can take a second")));
}

TEST_F(Finish, AMachineThatRanOnlyBeforeThisShowHasNotRunItsPart) {
  manifests_.push_back({.source = 2, .version = 1, .machine = "stage", .said_goodbye = true, .began = kStart - 9h});
  manifests_[0].began = kStart - 1s;
  record(600);
  terms_.machines = {"booth", "stage"};
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("the show file expects stage;")));
  manifests_[1].began = kStart;
  EXPECT_TRUE(is_safe());
}

TEST_F(Finish, NorHasAMachineOrACameraOfAnEarlierDayOfTheSameRecording) {
  const ManifestRun run{
      .camera = "close", .run = kRun, .earliest = kStart - 9h, .latest = kStart - 8h, .end = 9, .saved = true};
  manifests_.push_back(
      {.source = 2, .version = 1, .machine = "stage", .said_goodbye = true, .began = kStart - 9h, .runs = {run}});
  manifests_[0].began = kStart - 1s;
  record(600).from = kStart - 10h;
  terms_ = {.machines = {"booth", "stage"}, .cameras = {"cam", "close"}};
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("the show file expects close, stage;")));
  manifests_[0].began = kStart - 9h;
  EXPECT_TRUE(is_safe());
}

TEST_F(Finish, AnAgentThatIsOnlyRestartedAfterTheShowBeginsNoNewOne) {
  manifests_[0].began = kStart - 1s;
  manifests_[0].said_goodbye = true;
  manifests_.push_back({.source = 2, .version = 1, .machine = "stage", .said_goodbye = true, .began = kEnd + 17s});
  record(600);
  terms_ = {.machines = {"booth", "stage"}, .cameras = {"cam"}};
  EXPECT_TRUE(is_safe());
}

TEST_F(Finish, ARecordingThatNeverReadATakeLacksOnlyItsOwnPartOfIt) {
  holds_ = {{1, 2, "iso", {"cam*"}, kStart + 1s, kStart + 3s, HoldState::complete}};
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("lacks about 120 frames of cam;")));
  go_on_capturing(1560);
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("lacks about 120 frames of cam;")));
  holds_[0].to = holds_[0].from;
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("lacks about 1 frames of cam;")));
}

TEST_F(Finish, AnOutputThatHasForgottenLaterTakesIsStillOwedThatOfAnotherMachine) {
  manifests_[0].runs[0].eras = {{.era = 1, .first = {kStart}, .latest = kEnd}};
  Hold& hold = record(0);
  hold.from = kEnd + 5s;
  hold.progress = {{.name = "cam", .from = hold.from, .forgotten = {{3, hold.from}}, .first_from = kStart}};
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("lacks 600 frames of cam;")));
  hold.progress[0].forgotten[0].machine = hash_of(bytes_of("booth")) | 1;
  EXPECT_TRUE(is_safe());
}

TEST_F(Finish, ANameGivesUpTheEarlierRecordingsThatHaveItAndNotTheLatest) {
  record(100).written_through = kStart + 2s;
  record(300).written_through = kStart + 5s;
  terms_.without = {"iso"};
  EXPECT_THAT(awaited(),
              ElementsAre(HasSubstr("lacks 300 frames of cam; run it again, or give it up with --without 2")));
  std::tie(holds_[0].state, holds_[0].to) = std::pair(HoldState::complete, kEnd);
  EXPECT_FALSE(is_safe());
  holds_[1] = {2, 1, "iso", {"cam*"}, kStart + 5s, Hold::kOpenEnded, HoldState::expected};
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("--without 2")));
  terms_.without = {"iso", "2"};
  EXPECT_TRUE(is_safe());
  EXPECT_EQ(judge().closures.size(), 2);
}

TEST_F(Finish, TellsARecordingThatNeverBeganFromItsRunningNamesake) {
  record(600).written_through = kEnd;
  node(0).holds = {{.id = 1, .author_is_heard = true}};
  holds_.push_back({2, 1, "iso", {"cam*"}, kStart - 5s, Hold::kOpenEnded, HoldState::expected});
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("an earlier recording called iso never began")));
  terms_.without = {"iso"};
  EXPECT_TRUE(is_safe());
  EXPECT_THAT(judge().closures, ElementsAre(closure_of(holds_[1])));
}

TEST_F(Finish, ANameIsEnoughBesideTheRecordingsAddedCamerasAndANamesakeThatLacksNothing) {
  record(100).written_through = kStart + 2s;
  Hold& whole = record(600);
  std::tie(whole.state, whole.to) = std::pair(HoldState::complete, kEnd);
  holds_.push_back({hold_of_added_cameras(1), 1, "iso", {"close"}, kEnd, Hold::kOpenEnded, HoldState::expected});
  terms_.without = {"iso"};
  EXPECT_TRUE(is_safe());
}

TEST_F(Finish, AGuestStandsInForNeitherARecordingNorACamera) {
  holds_ = {{.id = 1, .version = 2, .name = "iso", .cameras = {"*"}, .key_cameras = {"red-*"}}};
  manifests_.push_back({.source = 2,
                        .version = 1,
                        .machine = "guest",
                        .said_goodbye = true,
                        .unlisted_until = kEnd,
                        .key_cameras = {"red-*"}});
  holds_[0].written_through = kEnd;
  terms_ = {.recordings = {"iso"}, .cameras = {"cam", "caster"}, .recorded = {{"iso", {"cam*"}}}};
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("the show file expects caster, iso;")));
}

TEST_F(Finish, SoundThatARecordingsKeyLacksIsALoss) {
  Hold& hold = record(600);
  hold.cameras = {"cam", "cam.audio*"};
  hold.key_cameras = {"cam"};
  EXPECT_TRUE(is_safe());
  manifests_[0].runs.emplace_back(manifests_[0].runs[0]).camera = "cam.audio";
  EXPECT_THAT(judge().losses, ElementsAre("Recording iso lacks all of cam.audio, which its key does not cover."));
  hold.cameras = {"cam*"};
  EXPECT_TRUE(is_safe());
}

TEST_F(Finish, AGuestsAgentDoesNotPassForAMachineByItsName) {
  terms_ = {.machines = {"booth"}, .captured = {{"booth", {"cam", "close"}}}};
  manifests_[0].key_cameras = {"cam*"};
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("the show file expects booth;")));
  manifests_[0].key_cameras = {"c*"};
  EXPECT_TRUE(is_safe());
}

TEST_F(Finish, NorDoesAGuestsOutputForOneOfTheShow) {
  record(600).key_cameras = {"red-*"};
  terms_ = {.cameras = {"cam"}, .unheard_outputs = {"iso"}};
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("the show file expects iso;")));
  terms_.recorded["iso"] = {"red-*"};
  EXPECT_THAT(awaited(), IsEmpty());
}

TEST_F(Finish, AShowFilesCamerasAndLibraryOutputsMustHaveRunToo) {
  record(600).state = HoldState::released;
  terms_ = {.cameras = {"cam", "caster"}, .unheard_outputs = {"archiver", "iso"}};
  EXPECT_THAT(awaited(), ElementsAre(HasSubstr("the show file expects archiver, caster;")));
}

}  // namespace
}  // namespace framealign
