#include <gmock/gmock.h>

#include "apps/status/render/render.h"
#include "status/made_up_show.h"

// What status tells `finish`, beside the evidence in the catalog.
namespace framealign {
namespace {

using testing::ContainsRegex;
using testing::ElementsAre;
using testing::HasSubstr;

TEST(Finish, WhatWasDismissedStaysSoOnceOnlyALogbookTellsOfIt) {
  MadeUpShow show(1);
  show.outputs.push_back({.name = "iso", .instance = 1, .complete = true, .cameras = 4});
  show.step();
  show.agents[0].silence = show.outputs[0].silence = 1s;
  show.step(5);
  show.dismiss({"pc-0", "stage-0", "stage-1", "stage-2", "stage-3", "iso"});
  show.step(5);
  show.agents.clear();
  show.outputs.clear();
  show.step(1000);
  const Overview overview = show.first_look();
  EXPECT_THAT(overview.problems, testing::IsEmpty());
}

TEST(Finish, WaitsForAMachineThatHasNeverRunAndAGatewayThatRunsAnOlderShowFile) {
  MadeUpShow show(0);
  show.runners.push_back({.name = "truck", .instance = 1, .runner = Runner::gateway, .digest = 7});
  show.nodes[0].roll = {show.time_of_day(), {{"truck", Runner::gateway, 8}, {"stage", Runner::agent}}};
  EXPECT_THAT(machines_that_have_not_run(show.step()), ElementsAre("stage", "truck"));
  show.runners[0].digest = 8;
  EXPECT_THAT(machines_that_have_not_run(show.step()), ElementsAre("stage"));
}

TEST(Finish, AGuestDoesNotPassForAGatewayEvenInALogbook) {
  MadeUpShow show(0);
  show.runners.push_back({.name = "truck", .instance = 1, .runner = Runner::gateway, .digest = 7});
  show.runners[0].process.key_cameras = {"red-*"};
  show.nodes[0].roll = {show.time_of_day(), {{"truck", Runner::gateway, 7, {"red-1", "wide"}}}};
  EXPECT_THAT(machines_that_have_not_run(show.step()), ElementsAre("truck"));
  const std::string stored = Logbook{.runners = {outline_of(show.runners[0], 1h)}}.encode();
  EXPECT_THAT(Logbook::decode(stored).value_or(Logbook{}).runners.at(0).process.key_cameras, ElementsAre("red-*"));
  show.runners[0].process.key_cameras.emplace_back("wide");
  EXPECT_THAT(machines_that_have_not_run(show.step()), testing::IsEmpty());
}

TEST(Finish, NamesACameraThatARecordersKeyDoesNotCover) {
  MadeUpShow show(1);
  show.add_output("iso").watched[1].supply = Supply::forbidden;
  EXPECT_THAT(render_gaps(show.step()), HasSubstr("the key of iso does not cover stage-1"));
}

TEST(Finish, ListsWhatAnEndedTakeLacksOnceOnlyALogbookTellsOfIt) {
  MadeUpShow show(1);
  OutputReport& take = show.add_output("take-1");
  take.complete = take.process.goodbye = true;
  for (int camera = 0; camera < 240; ++camera) take.holes.push_back({fmt::format("stage-{}", camera), 1});
  take.holes[200].frames = 360;
  take.gaps = {{"stage-0", GapReason::lost, 12}};
  show.step();
  show.outputs.clear();
  for (const int seconds : {5, 3600}) {
    show.step(seconds);
    const std::string gaps = render_gaps(show.first_look());
    EXPECT_THAT(gaps, ContainsRegex("take-1.* stage-0 +lost +12\n"));
    EXPECT_THAT(gaps, ContainsRegex("take-1.* stage-200 +360\n"));
    EXPECT_THAT(gaps, ContainsRegex("take-1.* .other cameras. +216\n"));
  }
}

}  // namespace
}  // namespace framealign
