#include "playout/copier/copier.h"

#include <gmock/gmock.h>

#include <random>
#include <ranges>
#include <set>

#include "base/wire/owed.h"
#include "made_ledger.h"
#include "playout/copier/memory_folder.h"
#include "playout/copier/passed_over.h"
#include "testbed/world/world.h"

namespace framealign {
namespace {

using made::kStart;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using Outlook = Copier::Outlook;
using enum Standing;

class Copying : public ::testing::Test {
 protected:
  Copying() {
    world.on_log = [this](const sim::Process&, Severity, std::string_view text) { logged += text; };
    start();
  }

  void start() {
    copier.emplace(host, ledger, nullptr, folder, folder, options);
    for (const std::string& camera : folder.records() | std::views::keys) copier->take_up(camera);
  }
  void run_for(Duration span) {
    for (; span > 0ns; span -= 1s) {
      world.run_for(1s);
      ASSERT_TRUE(copier->checkpoint(false));
    }
  }
  Outlook stop() {
    copier->end_at(ledger.now().value_or(ClockReading{}).estimate);
    run_for(3s);
    EXPECT_TRUE(copier->checkpoint(true));
    return copier->outlook();
  }
  made::Ledger::Run& add_run(const std::string& log, RunId id, uint64_t entries, made::Ledger::Run run = {}) {
    run.set(0, entries, held);
    return ledger.runs[{log, id}] = run;
  }

  // For each reel, such as "1:0-20 2:0-5". A "+" marks a stretch that follows on from the one before.
  std::vector<std::string> reels_of(const std::string& log) const {
    std::vector<std::vector<std::pair<Range, bool>>> reels;
    if (!folder.files().contains(log)) return {};
    for (const auto& [reel, handed] : folder.files().at(log)) {
      reels.resize(std::max(reels.size(), reel + 1));
      const Position position = handed.entry.header.position();
      if (!reels[reel].empty() && reels[reel].back().first.limit() == position && handed.follows_on) {
        ++reels[reel].back().first.end;
      } else {
        reels[reel].emplace_back(Range::of(position), handed.follows_on);
      }
    }
    std::vector<std::string> texts;
    for (const auto& reel : reels) {
      std::string& text = texts.emplace_back();
      for (const auto& [range, follows_on] : reel)
        text += fmt::format("{}{}{}:{}-{}", text.empty() ? "" : " ", follows_on ? "+" : "", range.run, range.first,
                            range.end);
    }
    return texts;
  }
  bool hold_keeps(const std::string& log, Range range) {
    const Hold hold = copier->hold();
    return hold.progress_of(log) != nullptr && hold.progress_of(log)->settled().contains(range) &&
           owed_on_resuming(hold.progress_of(log), set_of({range})).empty();
  }

  sim::World world;
  sim::Process& host = world.add_computer("recorder").start_process();
  made::Ledger ledger{host};
  MemoryFolder folder;
  CopierOptions options{.terms = {{"cam*", kStart}}, .sound = {{".audio"}}};
  std::optional<Copier> copier;
  std::string logged;
};

TEST_F(Copying, ACalmShowWritesNoChunk) {
  for (uint64_t second = 0; second < 60; ++second) {
    add_run("cam", 1, 10 * second);
    add_run("cam.audio", 1, 10 * second + 3);
    run_for(1s);
  }
  ledger.runs[{"cam", 1}].has_ended = ledger.runs[{"cam.audio", 1}].has_ended = true;
  EXPECT_EQ(stop(), Outlook::whole);
  EXPECT_THAT(reels_of("cam"), ElementsAre("1:0-590"));
  EXPECT_THAT(reels_of("cam.audio"), ElementsAre("1:0-593"));
  EXPECT_EQ(ledger.entries_fetched, 590 + 593);
  EXPECT_EQ(folder.chunk_bytes_written(), 0);
}

// The nodes release another hold once some recording's debts, up to where it has written, include that hold's.
TEST_F(Copying, APatternClaimsNothingOfACameraThatItsFolderHasPassedOver) {
  options.passed_over = {{"cam", kStart, kStart + 2s}};
  start();
  const auto written = [this] {
    const Hold hold = copier->hold();
    return between(debts_of(hold), {}, std::max(hold.written_through, hold.heard_through));
  };
  EXPECT_THAT(without({{"cam3", kStart}}, debts_of(copier->hold())), IsEmpty());
  for (const char* log : {"cam", "cam2"}) add_run(log, 1, 40, {.has_ended = true});
  for (int second = 0; second < 15; ++second) {
    run_for(1s);
    EXPECT_EQ(without(options.passed_over, written()), options.passed_over);
  }
  EXPECT_THAT(without({{"cam2", kStart, kStart + 4s}, {"cam*", kStart + 2s, kStart + 4s}}, written()), IsEmpty());
}

TEST(PassedOver, AHoldClaimsNoneOfItWhileASilentMachineMayBringMoreOfThatTime) {
  Hold hold = hold_for({{"cam*", kStart}}, false, HoldState::recording);
  hold.written_through = kStart + 1s;
  hold.heard_through = kStart + 20s;
  hold.behind = {{"*", hold.written_through, hold.heard_through, 7}};
  disown(hold, {{"cam", kStart + 5s, kStart + 7s}}, {"cam", "cam2"});
  EXPECT_EQ(hold.heard_through, kStart + 5s);
  EXPECT_THAT(without({{"cam3", kStart + 5s}}, debts_left_by(hold, {})), IsEmpty());
}

TEST(PassedOver, AHoldWhoseWholeTimeWasPassedOverClaimsNothing) {
  const Debts all{{"cam", kStart, kStart + 2s}};
  Hold hold = hold_for(all, false, HoldState::complete);
  disown(hold, all, {"cam"});
  EXPECT_THAT(debts_of(hold), IsEmpty());
}

TEST_F(Copying, WhatLiesBehindAHoleIsKeptAtOnceAndWrittenInOrderThroughACrash) {
  add_run("cam", 1, 100).set(25, 55, pending);
  add_run("cam2", 1, 100);
  run_for(12s);
  EXPECT_THAT(reels_of("cam"), ElementsAre("1:0-25"));
  EXPECT_THAT(reels_of("cam2"), ElementsAre("1:0-100"));
  EXPECT_TRUE(hold_keeps("cam", {1, 55, 100}));
  EXPECT_FALSE(hold_keeps("cam", {1, 25, 26}));
  start();
  ledger.runs[{"cam", 1}].set(55, 100, expired);
  ledger.runs[{"cam", 1}].set(25, 55, held);
  run_for(2s);
  EXPECT_THAT(reels_of("cam"), ElementsAre("1:0-100"));
  EXPECT_THAT(folder.chunks(), IsEmpty());
  EXPECT_THAT(folder.records().at("cam").lacks, IsEmpty());
}

TEST_F(Copying, ASpareIsWrittenAtOnceAndABacklogDaysLaterContinuesItsOwnFile) {
  for (const char* log : {"cam", "cam.audio"}) add_run(log, 1, 25);
  run_for(3s);
  ledger.sources[1].heard = false;
  ledger.sources[2] = {.machine = "spare", .heard = true};
  add_run("cam", 2, 20, {.source = 2, .start = 5s, .has_ended = true});
  add_run("cam.audio", 2, 20, {.source = 2, .start = 4900ms, .has_ended = true});
  run_for(5s);
  EXPECT_THAT(reels_of("cam"), ElementsAre("1:0-25", "2:0-20"));
  EXPECT_EQ(stop(), Outlook::has_what_answers);
  EXPECT_EQ(folder.records().at("cam").lacks.size(), 2);
  copier.reset();
  world.run_for(48h);
  ledger.sources[1].heard = true;
  for (const char* log : {"cam", "cam.audio"}) add_run(log, 1, 65, {.has_ended = true});
  start();
  EXPECT_EQ(stop(), Outlook::whole);
  for (const char* log : {"cam", "cam.audio"}) EXPECT_THAT(reels_of(log), ElementsAre("1:0-65", "2:0-20"));
  EXPECT_THAT(folder.records().at("cam").lacks, IsEmpty());
}

TEST_F(Copying, TwoMachinesThatHoldOneNameGetAFileEachWithTheirOwnSound) {
  ledger.sources[2] = {.machine = "second", .heard = true};
  for (const char* log : {"cam", "cam.audio"}) {
    add_run(log, 7, 100);
    add_run(log, 3, 100, {.source = 2, .start = 4s});
  }
  run_for(20s);
  for (const char* log : {"cam", "cam.audio"}) EXPECT_THAT(reels_of(log), ElementsAre("7:0-100", "3:0-100"));
}

TEST_F(Copying, FramesOfAbsentNodesAreUnavailableAndNeverLost) {
  add_run("cam", 1, 100, {.has_ended = true}).set(25, 43, unavailable);
  add_run("cam.audio", 1, 100, {.has_ended = true}).set(70, 75, unavailable);
  run_for(10min);
  EXPECT_THAT(reels_of("cam"), ElementsAre("1:0-25", "1:50-100"));
  EXPECT_THAT(reels_of("cam.audio"), ElementsAre("1:0-50", "1:50-70 1:75-100"));
  EXPECT_EQ(folder.records().at("cam").lacks.at(0).standing, unavailable);
  EXPECT_THAT(copier->hold().progress.at(0).missed, IsEmpty());
  EXPECT_EQ(stop(), Outlook::has_what_answers);
  for (const char* log : {"cam", "cam.audio"}) add_run(log, 1, 100, {.has_ended = true});
  EXPECT_EQ(stop(), Outlook::whole);
  EXPECT_THAT(reels_of("cam"), ElementsAre("1:0-50", "1:50-100"));
  EXPECT_THAT(reels_of("cam.audio"), ElementsAre("1:0-50", "1:50-70 1:75-100", "1:70-75"));
}

TEST_F(Copying, WhatIsGoneIsPassedInOneFileAndStaysNamedWhenTheNodesForgetIt) {
  add_run("cam", 1, 100, {.has_ended = true}).set(25, 43, dropped);
  run_for(11s);
  ledger.runs.clear();
  start();
  EXPECT_EQ(stop(), Outlook::whole);
  EXPECT_THAT(reels_of("cam"), ElementsAre("1:0-25 1:43-100"));
  EXPECT_THAT(copier->hold().progress.at(0).missed, ElementsAre(MissedRange{{1, 25, 43}, Loss::dropped}));
}

TEST_F(Copying, TheEndOfACrashedRunDoesNotExpireWhenTheRingsPassIt) {
  add_run("cam", 1, 100, {.is_cut_short = true});
  run_for(11s);
  add_run("cam", 1, 100, {.is_cut_short = true, .cut_off_rest = expired});
  start();
  run_for(3s);
  EXPECT_THAT(copier->hold().progress.at(0).missed,
              ElementsAre(MissedRange{{1, 100, Stretch::kToEndOfRun}, Loss::lost}));
}

TEST_F(Copying, AnOldLossHoldsUpNothingWhenANodeFallsSilent) {
  add_run("cam", 1, 100).set(25, 43, expired);
  run_for(11s);
  add_run("cam", 1, 130).set(25, 43, unavailable);
  run_for(3s);
  EXPECT_THAT(reels_of("cam"), ElementsAre("1:0-25 1:43-130"));
  EXPECT_GT(copier->written_through(), kStart + 10s);
  EXPECT_THAT(copier->hold().progress.at(0).missed, ElementsAre(MissedRange{{1, 25, 43}, Loss::expired}));
  add_run("cam", 1, 130);  // its disk had them after all
  run_for(3s);
  EXPECT_THAT(copier->hold().progress.at(0).missed, IsEmpty());
  EXPECT_TRUE(hold_keeps("cam", {1, 0, 130}));
}

TEST_F(Copying, LostFramesAtTheEndOfARunThatWasCutShortAreToldFromThoseThatMayNeverHaveExisted) {
  add_run("cam", 1, 100, {.is_cut_short = true}).set(90, 100, lost);
  run_for(11s);
  for (const bool is_forgotten : {false, true}) {
    if (is_forgotten) ledger.runs.clear();
    start();
    run_for(2s);
    std::vector<Range> lacks;
    for (const Lack& lack : folder.records().at("cam").lacks) lacks.push_back(lack.entries);
    EXPECT_THAT(lacks, ElementsAre(Range{1, 90, 100}, Range{1, 100, Stretch::kToEndOfRun}));
    EXPECT_THAT(copier->hold().progress.at(0).missed,
                ElementsAre(MissedRange{{1, 90, Stretch::kToEndOfRun}, Loss::lost}));
  }
}

TEST_F(Copying, RunsGoInTheOrderOfTheirTimesAndJoinWhereOneFollowsAnother) {
  add_run("cam", 5, 15, {.has_ended = true});
  add_run("cam", 900, 20, {.start = 1500ms, .follows = {5, 14}, .first_key = 5, .has_ended = true}).set(0, 20, pending);
  add_run("cam", 6, 20, {.start = 3500ms, .follows = {900, 19}, .first_key = 5, .has_ended = true});
  add_run("cam", 2, 20, {.start = 6s, .has_ended = true});
  run_for(30s);
  EXPECT_THAT(reels_of("cam"), ElementsAre("5:0-15"));
  ledger.runs[{"cam", 900}].set(0, 20, held);
  run_for(1s);
  EXPECT_THAT(reels_of("cam"), ElementsAre("5:0-15 +900:0-20 +6:0-20 2:0-20"));
}

TEST_F(Copying, ARunWithNoKeyframeDoesNotJoinOneThatLacksItsEnd) {
  for (const char* log : {"cam-stated", "cam-guessed"}) add_run(log, 1, 15, {.has_ended = true}).set(12, 15, lost);
  ledger.sources[0] = {.heard = true};  // as no manifest lists the runs of an earlier release
  add_run("cam-whole", 1, 15, {.has_ended = true});
  add_run("cam-stated", 2, 9, {.start = 2s, .follows = {1, 14}, .first_key = 5});
  for (const char* log : {"cam-guessed", "cam-whole"}) add_run(log, 2, 9, {.source = 0, .start = 2s, .first_key = 5});
  add_run("cam-after-loss", 1, 15, {.has_ended = true});
  add_run("cam-after-loss", 2, 9, {.start = 2s, .first_key = 5});
  run_for(1s);
  for (const char* log : {"cam-stated", "cam-guessed"}) EXPECT_THAT(reels_of(log), ElementsAre("1:0-12 2:0-9"));
  EXPECT_THAT(reels_of("cam-after-loss"), ElementsAre("1:0-15 2:0-9"));
  EXPECT_THAT(reels_of("cam-whole"), ElementsAre("1:0-15 +2:0-9"));
}

TEST_F(Copying, AnOffAirRunWhoseManifestIsLateDoesNotFollowOn) {
  ledger.sources[0] = {.heard = true};
  add_run("cam", 1, 15, {.has_ended = true});
  add_run("cam", 2, 9, {.source = 0, .start = 2s, .first_key = 5, .awaits_its_manifest = true});
  run_for(1s);
  EXPECT_THAT(reels_of("cam"), ElementsAre("1:0-15 2:0-9"));
}

TEST_F(Copying, ASilentMachineThatCouldHaveBegunACameraKeepsARecordingOpen) {
  ledger.sources[2] = {.machine = "cut off"};
  add_run("cam", 1, 20, {.has_ended = true});
  run_for(10min);
  EXPECT_EQ(stop(), Outlook::has_what_answers);
  ledger.sources[2].heard = true;
  add_run("cam-new", 1, 30, {.source = 2, .start = 200s, .has_ended = true});
  EXPECT_EQ(stop(), Outlook::whole);
  EXPECT_THAT(reels_of("cam-new"), ElementsAre("1:0-30"));
}

TEST_F(Copying, ItBeginsAtAKeyframeAndLeavesOutTheLastGopOfACameraThatHadStopped) {
  options.terms = {{"cam*", kStart + 5500ms, kStart + 8s}};
  start();
  ledger.sources[2] = {.machine = "dead"};
  add_run("cam", 1, 25, {.source = 2});
  add_run("cam", 2, 100, {.start = 3s});
  add_run("cam-still", 1, 25, {.has_ended = true});
  run_for(2s);
  EXPECT_THAT(reels_of("cam"), ElementsAre("2:20-51"));
  EXPECT_THAT(reels_of("cam-still"), IsEmpty());
  EXPECT_TRUE(hold_keeps("cam", {2, 0, 1000}));
  add_run("cam-still", 2, 5, {.start = 7s, .follows = {1, 24}, .first_key = 9});
  run_for(1s);
  EXPECT_THAT(reels_of("cam-still"), ElementsAre("1:20-25 +2:0-5"));
}

TEST_F(Copying, ABacklogThatTricklesInFromBeforeTheStartLeavesNoStrayFrames) {
  options.terms = {{"cam*", kStart + 7550ms}};
  start();
  for (uint64_t arrived = 25; arrived <= 90; arrived += 13) {
    for (const char* log : {"cam", "cam.audio"}) add_run(log, 1, 100).set(arrived, 90, pending);
    ledger.sources[1].heard = arrived != 38;
    run_for(1s);
  }
  EXPECT_THAT(reels_of("cam"), ElementsAre("1:70-100"));
  EXPECT_THAT(reels_of("cam.audio"), ElementsAre("1:75-100"));
}

TEST_F(Copying, AnEarlierRunStaysHeldUntilABacklogShowsWhetherItLeadsIn) {
  options.terms = {{"cam*", kStart + 3050ms}};
  start();
  for (const auto& [log, first_key] : {std::pair("cam-needs-it", 9U), {"cam-has-a-key", 3U}}) {
    add_run(log, 1, 25, {.has_ended = true});
    add_run(log, 2, 30, {.start = 2500ms, .follows = {1, 24}, .first_key = first_key}).set(2, 20, pending);
  }
  run_for(2s);
  EXPECT_FALSE(hold_keeps("cam-needs-it", {1, 20, 21}));
  for (const char* log : {"cam-needs-it", "cam-has-a-key"}) ledger.runs[{log, 2}].set(2, 20, held);
  run_for(2s);
  EXPECT_THAT(reels_of("cam-needs-it"), ElementsAre("1:20-25 +2:0-30"));
  EXPECT_THAT(reels_of("cam-has-a-key"), ElementsAre("2:3-30"));
}

TEST_F(Copying, AFileThatBeganWithFramesOfDoubtfulTimeGoesOnWithoutAHole) {
  options.terms = {{"cam*", kStart + 7550ms}};
  start();
  add_run("cam", 1, 100, {.first_within = 22}).set(25, 90, pending);
  run_for(1s);
  EXPECT_THAT(reels_of("cam"), ElementsAre("1:20-25"));
  add_run("cam", 1, 100);
  run_for(2s);
  EXPECT_THAT(reels_of("cam"), ElementsAre("1:20-100"));
}

TEST_F(Copying, FramesWhoseGuessedTimesArePastTheEndAreOwedIfTheirSourceHadThemByThen) {
  for (const auto& [log, kind] : {std::pair("cam-guessed", EntryKind::unsynced), {"cam-placed", EntryKind::aligned}})
    add_run(log, 1, 0, {.start = 1s, .kind = kind});
  copier->end_at(kStart + 2s);
  run_for(3s);
  for (const char* log : {"cam-guessed", "cam-placed"}) ledger.runs[{log, 1}].set(0, 30, held);
  ledger.sources[1].through = kStart + 2s;
  run_for(1s);
  for (const char* log : {"cam-guessed", "cam-placed"}) ledger.runs[{log, 1}].set(0, 60, held);
  run_for(1s);
  EXPECT_EQ(copier->outlook(), Outlook::whole);
  EXPECT_THAT(reels_of("cam-guessed"), ElementsAre("1:0-30"));
  EXPECT_THAT(reels_of("cam-placed"), ElementsAre("1:0-11"));
}

TEST_F(Copying, OneThatOnlyPausesStillHoldsWhatComesLater) {
  add_run("cam", 1, 100);
  copier->pause_at(kStart + 2s);
  run_for(3s);
  EXPECT_EQ(copier->outlook(), Outlook::whole);
  EXPECT_EQ(copier->hold().to, Hold::kOpenEnded);
  EXPECT_TRUE(hold_keeps("cam", {1, 0, 21}));
  EXPECT_FALSE(hold_keeps("cam", {1, 21, 22}));
}

TEST_F(Copying, ACameraThatIsAddedLaterBeginsThen) {
  add_run("wide", 1, 30, {.has_ended = true});
  add_run("wide", 2, 100, {.start = 3s});
  copier->set_terms({{"cam*", kStart}, {"wide", kStart + 7500ms}});
  run_for(2s);
  EXPECT_THAT(reels_of("wide"), ElementsAre("2:40-100"));
}

TEST_F(Copying, OneCameraThatCannotBeWrittenStopsNoOtherAndLosesNothing) {
  for (const char* log : {"cam1", "cam2"}) add_run(log, 1, 20, {.has_ended = true});
  folder.refuse("cam1");
  run_for(3s);
  EXPECT_THAT(reels_of("cam2"), ElementsAre("1:0-20"));
  EXPECT_FALSE(hold_keeps("cam1", {1, 0, 1}));
  EXPECT_EQ(stop(), Outlook::has_what_answers);
  EXPECT_THAT(logged, HasSubstr("cam1 cannot be written"));
  folder.refuse("");
  run_for(10s);
  EXPECT_THAT(reels_of("cam1"), ElementsAre("1:0-20"));
  EXPECT_THAT(copier->failures(), IsEmpty());
}

TEST_F(Copying, ADamagedChunkIsNamedAndFetchedAgain) {
  for (const char* log : {"cam1", "cam2", "cam3"}) add_run(log, 1, 100).set(25, 55, pending);
  run_for(12s);
  ASSERT_EQ(folder.chunks().size(), 3);
  folder.chunks().begin()->second.at(20) ^= std::byte{1};
  folder.chunks().rbegin()->second.back() ^= std::byte{1};
  start();
  for (const char* log : {"cam1", "cam2", "cam3"}) add_run(log, 1, 100);
  ledger.entries_fetched = 0;
  run_for(2s);
  for (const char* log : {"cam1", "cam2", "cam3"}) EXPECT_THAT(reels_of(log), ElementsAre("1:0-100"));
  EXPECT_EQ(ledger.entries_fetched, 3 * 30 + 2 * 45);
  EXPECT_THAT(logged, HasSubstr("its head has a wrong checksum"));
  EXPECT_THAT(logged, HasSubstr("its frames have a wrong checksum"));
}

TEST_F(Copying, AChunkThatCannotBeReadIsTriedAgainAndHoldsUpNoOtherCamera) {
  for (const bool restarts : {false, true}) {
    const std::string log = fmt::format("cam-{}", restarts);
    add_run(log, 1, 100).set(25, 55, pending);
    run_for(13s);
    folder.let_reads_fail(true);
    if (restarts) start();
    add_run(log, 1, 100).set(55, 100, expired);
    add_run(log + "-other", 1, 100);
    run_for(3s);
    EXPECT_THAT(copier->failures(), ElementsAre(HasSubstr("cannot read")));
    EXPECT_THAT(reels_of(log + "-other"), ElementsAre("1:0-100"));
    folder.let_reads_fail(false);
    run_for(12s);
    EXPECT_THAT(reels_of(log), ElementsAre("1:0-100"));
  }
}

TEST_F(Copying, ACameraThatIsPutBackIsOwedAllButItsBreak) {
  options.terms = {{"cam", kStart, kStart + 4s}, {"cam", kStart + 12s}};
  start();
  add_run("cam", 1, 20, {.has_ended = true});
  add_run("cam", 2, 20, {.start = 5s, .has_ended = true});
  add_run("cam", 3, 20, {.start = 8s, .has_ended = true}).set(0, 20, expired);
  add_run("cam", 4, 20, {.start = 13s, .has_ended = true});
  run_for(16s);
  EXPECT_THAT(reels_of("cam"), ElementsAre("1:0-20 4:0-20"));
  EXPECT_THAT(folder.records()["cam"].lacks, IsEmpty());
}

// A known issue.
TEST_F(Copying, DISABLED_ARunningCameraThatIsPutBackLeavesOutItsBreak) {
  options.terms = {{"cam", kStart, kStart + 4s}, {"cam", kStart + 12s}};
  start();
  add_run("cam", 1, 150);
  run_for(16s);
  EXPECT_LT(folder.files().at("cam").size(), 100);
}

TEST_F(Copying, SoundThatComesAfterASparesGetsAReelOfItsOwn) {
  ledger.sources[2] = {.machine = "spare", .heard = true};
  add_run("cam", 1, 30, {.has_ended = true});
  for (const char* log : {"cam", "cam.audio"}) add_run(log, 2, 20, {.source = 2, .start = 5s});
  run_for(10s);
  add_run("cam.audio", 1, 30, {.has_ended = true});
  run_for(5s);
  EXPECT_THAT(reels_of("cam"), ElementsAre("1:0-30 2:0-20"));
  EXPECT_THAT(reels_of("cam.audio"), ElementsAre("2:0-20", "1:0-30"));
}

TEST_F(Copying, ASpareThatOverlapsBrieflyGetsAReelOfItsOwn) {
  ledger.sources[2] = {.machine = "spare", .heard = true};
  add_run("cam", 1, 30, {.has_ended = true});
  add_run("cam", 2, 20, {.source = 2, .start = 2600ms});
  run_for(6s);
  EXPECT_THAT(reels_of("cam"), ElementsAre("1:0-30", "2:0-20"));
}

TEST_F(Copying, ARunFollowsOnFromOneThatHasGoneOnBehindAHole) {
  options.patience = 2s;
  start();
  add_run("cam", 1, 55, {.has_ended = true}).set(15, 25, pending);
  run_for(6s);
  add_run("cam", 2, 20, {.start = 5500ms, .follows = {1, 54}, .first_key = 5});
  run_for(6s);
  EXPECT_THAT(reels_of("cam"), ElementsAre("1:0-15", "1:30-55 +2:0-20"));
}

TEST_F(Copying, ItsHoldTellsChunksFromFilesAndNamesTheSourcesThatItAwaits) {
  add_run("cam", 1, 100).set(25, 55, pending);
  run_for(12s);
  EXPECT_THAT(copier->hold().progress.at(0).in_chunks, ElementsAre(Range{1, 60, 100}));
  add_run("cam", 1, 100);
  ledger.sources[1].matters = true;
  run_for(2s);
  EXPECT_THAT(copier->hold().progress.at(0).in_chunks, IsEmpty());
  EXPECT_THAT(copier->hold().awaited, ElementsAre(AwaitedSource{1, "first"}));
}

TEST_F(Copying, ARecordingThatIsTurnedOnAgainLeavesOutItsBreakAndKeepsItsLosses) {
  add_run("cam", 1, 40).set(10, 20, lost);
  run_for(4s);
  add_run("cam", 1, 200).set(0, 100, expired);
  options.terms = {{.cameras = "cam", .since = kStart + 15s, .earlier_end = kStart + 4s}};
  start();
  run_for(20s);
  EXPECT_THAT(reels_of("cam"), ElementsAre("1:0-10 1:20-40 1:150-200"));
  EXPECT_THAT(folder.records()["cam"].lacks, ElementsAre(::testing::Field(&Lack::entries, Range{1, 10, 20})));
}

TEST_F(Copying, FinishedTakesLeaveTheListingAndStayKept) {
  for (RunId run = 1; run <= 10; ++run) add_run("cam", run, 10, {.start = run * 1s, .has_ended = true});
  ledger.runs[{"cam", 2}].set(5, 10, lost);
  run_for(13s);
  EXPECT_EQ(ledger.dropped.size(), 5);
  EXPECT_FALSE(ledger.dropped.contains({"cam", 2}));
  EXPECT_TRUE(hold_keeps("cam", {1, 0, 10}));
}

// A known issue. A recorder keeps this in memory, and writes it whole every second.
TEST_F(Copying, DISABLED_WhatItKeepsLevelsOffOverVeryManyTakes) {
  auto bytes_after_25000_more = [this, run = RunId{0}]() mutable {
    for (int batch = 0; batch < 50; ++batch) {
      ledger.runs.clear();
      const Duration now = ledger.now().value().estimate - kStart;
      for (int take = 0; take < 500; ++take) add_run("cam", ++run, 1, {.start = now + take * 1ms, .has_ended = true});
      run_for(2s);
    }
    return wire::encoded_size(folder.records()["cam"].reels.at(0));
  };
  const size_t half = bytes_after_25000_more();
  EXPECT_LT(bytes_after_25000_more(), half * 11 / 10);
}

TEST_F(Copying, AHoldOfVeryManyTakesHasAFloorBelowWhatItLacks) {
  Reel& reel = folder.records()["cam"].reels.emplace_back();
  for (RunId run = 1; run <= 20'000; ++run) reel.spans.push_back({"cam", {run, 0, 10}});
  start();
  add_run("cam", 19'991, 20).set(10, 20, pending);
  run_for(1s);
  EXPECT_EQ(copier->hold().progress.at(0).floor, 19'991);
  EXPECT_EQ(copier->hold().progress[0].kept.size(), 10);
}

TEST_F(Copying, OnlyARecorderThatWasAwayMayHaveMissedTakesThatNobodyLists) {
  run_for(10s);
  ledger.untraceable_until = kStart + 5s;
  run_for(1s);
  EXPECT_THAT(copier->hold().progress, IsEmpty());
  options.seen_through = kStart + 2s;
  start();
  run_for(1s);
  EXPECT_TRUE(copier->hold().progress.at(0).missed_uncounted);
}

TEST_F(Copying, AClipPassesHolesInOneFile) {
  options.is_one_off = true;
  start();
  ledger.sources[1].heard = false;
  ledger.sources[2] = {.machine = "spare", .heard = true};
  add_run("cam", 1, 50).set(25, 33, pending);
  add_run("cam", 2, 20, {.source = 2, .start = 6s});
  run_for(1s);
  EXPECT_THAT(reels_of("cam"), ElementsAre("1:0-25 1:33-50 2:0-20"));
}

TEST_F(Copying, AnEarlierReleasesPlaceIsKept) {
  folder.records()["cam"] = {{{{{"cam", {2, 0, 15}}}}}, {}, {{"cam", 2, kStart + 5s}}};
  start();
  add_run("cam", 1, 30, {.has_ended = true});
  add_run("cam", 2, 40, {.start = 3s});
  run_for(1s);
  EXPECT_THAT(reels_of("cam"), ElementsAre("+2:15-40"));
}

// Entries turn up in any order, while sources fall silent and the copier crashes.
class CopyingAtRandom : public Copying, public ::testing::WithParamInterface<uint64_t> {};

TEST_P(CopyingAtRandom, EveryFrameIsWrittenOnceAndEveryPictureDecodes) {
  std::mt19937_64 random(GetParam());
  options.patience = 5s;
  start();
  ledger.sources[2] = {.machine = "second"};
  std::vector<RunKey> keys;
  for (RunId id = 1; id <= 4; ++id) {
    const made::Ledger::Run run{.source = 1 + random() % 2, .start = 1s * (random() % 30), .has_ended = true};
    for (const char* log : {"cam", "cam.audio"})
      add_run(log, keys.emplace_back(RunKey{log, id}).run, 60, run).set(0, 60, pending);
  }
  for (int step = 0; step < 60; ++step) {
    const uint64_t first = random() % 60;
    ledger.runs[keys[random() % keys.size()]].set(first, std::min<uint64_t>(first + random() % 40, 60), held);
    ledger.sources[1 + random() % 2].heard = random() % 2 == 0;
    if (random() % 8 == 0) {
      world.run_for(500ms);
      start();
    }
    run_for(1s * (random() % 4));
  }
  for (const RunKey& key : keys) ledger.runs[key].set(0, 60, held);
  ledger.sources[1].heard = ledger.sources[2].heard = true;
  ASSERT_EQ(stop(), Outlook::whole);
  for (const auto& [log, frames] : folder.files()) {
    std::set<Position> seen;
    std::map<size_t, ClusterTime> reached;
    for (const auto& [reel, handed] : frames) {
      const EntryHeader& header = handed.entry.header;
      ASSERT_TRUE(seen.insert(header.position()).second);
      ASSERT_TRUE(header.key || handed.follows_on) << header.run << ':' << header.index;
      ASSERT_GE(header.bundle_time + 500ms, std::exchange(reached[reel], header.bundle_time));
    }
    EXPECT_EQ(seen.size(), 4 * 60);
  }
  EXPECT_THAT(folder.chunks(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, CopyingAtRandom, ::testing::Range<uint64_t>(0, 40));

}  // namespace
}  // namespace framealign
