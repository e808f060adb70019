#include "base/wire/catalog.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace framealign {
namespace {

constexpr SourceId kFirst = 11;
constexpr SourceId kSecond = 12;
constexpr RunId kRun = 4097;
constexpr MachineTime kNow(100s);

Manifest with_open_run() {
  return {.source = kFirst,
          .version = 1,
          .machine = "rack",
          .runs = {{.camera = "cam", .run = kRun, .earliest = ClusterTime(10s)}}};
}

Manifest successor() {
  return {.source = kSecond,
          .version = 1,
          .machine = "rack",
          .predecessors = {kFirst},
          .generation = 1,
          .predecessors_listed = true,
          .began = ClusterTime(30s)};
}

Watermark at_sixty_frames() {
  return {.source = kFirst,
          .version = 1,
          .number = 1,
          .through = ClusterTime(11s),
          .age = 1s,
          .progress = {{"cam", kRun, 60, {{kRun, 50, 60}}}}};
}

void tell(Catalog& catalog, const auto& body) { ASSERT_TRUE(catalog.merge(record_of(body)).has_value()); }

RunStanding the_run(const Catalog& catalog) { return catalog.run("cam", kRun).value_or(RunStanding{}); }

TEST(Catalog, TheHighestVersionWinsInAnyOrder) {
  Manifest ended = with_open_run();
  ended.version = 2;
  ended.runs[0].end = 61;
  Catalog catalog;
  EXPECT_EQ(catalog.merge(record_of(ended)), true);
  EXPECT_EQ(catalog.merge(record_of(with_open_run())), false);
  EXPECT_EQ(the_run(catalog).listed.end, 61U);
  EXPECT_EQ(the_run(catalog).to_come.size(), 61U);
}

TEST(Catalog, AWatermarkCountsOnlyWithItsManifest) {
  Catalog catalog;
  EXPECT_EQ(catalog.merge(at_sixty_frames(), kNow), false);
  tell(catalog, with_open_run());
  Watermark ahead = at_sixty_frames();
  ahead.version = 2;
  EXPECT_EQ(catalog.merge(ahead, kNow), false);
  EXPECT_EQ(catalog.through(kFirst), ClusterTime{});
  EXPECT_EQ(catalog.silence(kFirst, kNow), Duration::max());

  EXPECT_EQ(catalog.merge(at_sixty_frames(), kNow), true);
  EXPECT_EQ(catalog.merge(at_sixty_frames(), kNow + 5s), false);
  EXPECT_EQ(catalog.through(kFirst), ClusterTime(11s));
  EXPECT_EQ(catalog.silence(kFirst, kNow + 1000h), 1000h + 1s);
  EXPECT_TRUE(catalog.is_open(kFirst));
  EXPECT_EQ(the_run(catalog).to_come.ranges(), std::vector<Range>({{kRun, 50, 60}}));
  EXPECT_TRUE(the_run(catalog).may_grow);
}

TEST(Catalog, ASuccessorClosesASourceAndCutsItsRunShort) {
  Catalog catalog;
  tell(catalog, with_open_run());
  EXPECT_EQ(catalog.merge(at_sixty_frames(), kNow), true);
  Manifest reading = successor();
  reading.predecessors_listed = false;
  tell(catalog, reading);
  EXPECT_TRUE(catalog.is_open(kFirst));
  EXPECT_EQ(catalog.successor_of(kFirst), kSecond);

  Manifest done = successor();
  done.version = 2;
  tell(catalog, done);
  EXPECT_EQ(catalog.state_of(kFirst), SourceState::succeeded);
  EXPECT_EQ(catalog.through(kFirst), ClusterTime::max());
  const RunStanding run = the_run(catalog);
  EXPECT_TRUE(run.is_final());
  EXPECT_TRUE(run.listed.cut_short);
  EXPECT_EQ(run.listed.end, 60U);
  EXPECT_FALSE(run.listed.may_overlap(ClusterTime(31s), ClusterTime(40s)));
}

TEST(Catalog, ASuccessorAnswersForWhatItFindsInTheSpool) {
  Manifest heir = successor();
  heir.runs = {
      {.camera = "cam", .run = kRun, .on_air = false, .earliest = ClusterTime(20s), .end = 90, .cut_short = true}};
  Catalog catalog;
  tell(catalog, heir);
  tell(catalog, with_open_run());
  EXPECT_EQ(catalog.merge(Watermark{kSecond, 1, 1, {}, {}, {{"cam", kRun, 90, {{kRun, 70, 90}}}}}, kNow), true);
  const RunStanding run = the_run(catalog);
  EXPECT_EQ(run.source, kSecond);
  EXPECT_EQ(run.listed.earliest, ClusterTime(10s));
  EXPECT_EQ(run.to_come.ranges(), std::vector<Range>({{kRun, 70, 90}}));
  EXPECT_EQ(run.logs, std::vector<std::string>({"cam", log_name("cam", kRun, false)}));
  EXPECT_EQ(catalog.runs_of("cam").size(), 1U);
}

TEST(Catalog, AnOldCopyOfASpoolDoesNotReopenASavedRun) {
  for (const bool was_cut_short : {false, true}) {
    Manifest own = with_open_run();
    own.runs = {{.camera = "cam",
                 .run = kRun,
                 .latest = ClusterTime(12s),
                 .end = 99,
                 .cut_short = was_cut_short,
                 .saved = true}};
    Manifest heir = successor();
    heir.runs = {{.camera = "cam", .run = kRun, .latest = ClusterTime(30s), .end = 90, .cut_short = true}};
    Catalog catalog;
    tell(catalog, own);
    tell(catalog, heir);
    EXPECT_EQ(the_run(catalog).listed, own.runs[0]);
  }
}

TEST(Catalog, WhatIsToComeIsChargedToTheSourceThatOwesIt) {
  Manifest finder{.source = kFirst - 1, .version = 1, .machine = "rack"};
  finder.runs = {{.camera = "cam", .run = kRun, .end = 90, .saved = true}};
  Catalog catalog;
  tell(catalog, with_open_run());
  tell(catalog, finder);
  EXPECT_EQ(catalog.merge(at_sixty_frames(), kNow), true);
  EXPECT_FALSE(the_run(catalog).to_come.empty());
  EXPECT_EQ(the_run(catalog).source, kFirst);
}

TEST(Catalog, AManifestFromBeforeKeysWereStatedCoversEveryCamera) {
  CatalogRecord record = record_of(with_open_run());
  record.body.resize(record.body.rfind('*', record.body.rfind('*') - 1) + 1);  // it ended with `may_begin`
  EXPECT_EQ(body_of<Manifest>(record), with_open_run());
}

TEST(Catalog, ASourcesLaterWordOverrulesACloneAndAnOperator) {
  Manifest alive = with_open_run();
  alive.version = 2;
  alive.outlived = {kSecond, 77};
  std::vector<CatalogRecord> records = {record_of(with_open_run()), record_of(alive), record_of(successor()),
                                        record_of(SourceClosure{77, kFirst})};
  std::vector<size_t> order = {0, 1, 2, 3};
  do {
    Catalog catalog;
    for (const size_t place : order) ASSERT_TRUE(catalog.merge(records[place]).has_value());
    EXPECT_TRUE(catalog.is_open(kFirst));
    EXPECT_TRUE(the_run(catalog).may_grow);
    EXPECT_EQ(catalog.successor_of(kFirst), std::nullopt);
    tell(catalog, SourceClosure{78, kFirst});
    EXPECT_EQ(catalog.state_of(kFirst), SourceState::closed_by_operator);
  } while (std::ranges::next_permutation(order).found);
}

TEST(Catalog, AMalformedRecordCostsNothingElse) {
  CatalogRecord cut = record_of(successor());
  cut.body.resize(10);
  CatalogRecord forged = record_of(successor());
  forged.key.author = 99;
  Catalog catalog;
  EXPECT_FALSE(catalog.merge(CatalogNews{{cut, forged, record_of(with_open_run())}}, kNow).has_value());
  EXPECT_EQ(catalog.versions(), std::vector<RecordVersion>({{{RecordKind::manifest, kFirst}, 1}}));
  catalog.forget({RecordKind::manifest, kFirst});
  EXPECT_TRUE(catalog.runs([](const std::string&) { return true; }).empty());
}

TEST(LogName, AnOffAirRunHasALogThatNoCameraCanHave) {
  const std::string log = log_name("cam", kRun, false);
  EXPECT_EQ(camera_of_log(log), "cam");
  EXPECT_TRUE(check_log_name(log).has_value());
  EXPECT_FALSE(check_name(log).has_value());
  EXPECT_FALSE(check_log_name(log + "0").has_value());
  EXPECT_EQ(log_name("cam", kRun, true), "cam");
}

}  // namespace
}  // namespace framealign
