#include "node/server/hold_desk.h"

#include <gmock/gmock.h>

#include "base/wire/marks.h"
#include "store/store_fixture.h"

namespace framealign {
namespace {

using testing::HasSubstr;

class Desk : public StoreTest {
 protected:
  Result<> put_hold(const Identity& key, HoldId id, HoldState state = HoldState::recording) {
    Result<> taken =
        desk_.take({.id = id, .version = version_ += 2, .name = "iso", .cameras = {"cam*"}, .state = state}, key);
    world_.run_for(30ms);
    return taken;
  }

  // Of about 1 MB.
  Result<> put_wide_hold(const Identity& key, HoldId id, HoldState state) {
    Hold hold{.id = id, .version = version_ += 2, .name = key.key_name, .to = ClusterTime(1min), .state = state};
    for (int camera = 0; camera < 8000; ++camera) hold.cameras.push_back(fmt::format("lobby{:0120}", camera));
    Result<> taken = desk_.take(hold, key);
    world_.run_for(30ms);
    return taken;
  }
  void put_mark(MarkId id, const Mark& mark) {
    ASSERT_TRUE(catalog_.take(make_record({Mark::kKind, id}, ++version_, mark)));
    world_.run_for(1s);
  }
  size_t bytes_in_catalog() const {
    size_t bytes = 0;
    for (const auto& [key, record] : catalog_.catalog().records()) bytes += record.body.size();
    return bytes;
  }

  const Identity truck_{"truck", Role::output};
  const Identity guest_{"guest", Role::output, {"lobby*"}};
  uint64_t version_ = 0;
  sim::Drive& other_drive_ = computer_.add_drive(Disk::kBlockBytes);
  NodeCatalog catalog_{*process_, process_->open(other_drive_), 0};
  View view_;
  HoldDesk desk_{catalog_, store_->retention(), view_,
                 [this] { return ClusterTime(1h + process_->now().time_since_epoch()); }};
};

TEST_F(Desk, AGatewaysClientsLeaveRoomForItsRecordings) {
  HoldId id = 1;
  const auto put_for_a_client = [&] {
    return desk_.take({.id = id, .version = 2, .name = "leak", .place = {.session = id, .client = id}}, truck_);
  };
  while (id < 5000 && put_for_a_client()) ++id;
  EXPECT_EQ(id, HoldDesk::kMostOpenForAKey + 1);
  EXPECT_TRUE(put_hold(truck_, id + 1));
}

TEST_F(Desk, AKeyHoldsOnlyTheCamerasThatItMayWatch) {
  ASSERT_TRUE(put_hold(guest_, 1));
  ASSERT_TRUE(put_hold(truck_, 2));
  put(100);
  world_.run_for(1s);
  EXPECT_EQ(desk_.standings().at(0).lacked_entries, 0);
  EXPECT_EQ(desk_.standings().at(1).lacked_entries, 100);
}

TEST_F(Desk, AnotherKeyMayTakeAHoldOverOnlyIfItCoversItsCameras) {
  ASSERT_TRUE(put_hold(truck_, 1));
  EXPECT_THAT(put_hold(guest_, 1, HoldState::released).error(), HasSubstr("belongs to a key with other cameras"));
  EXPECT_EQ(desk_.answer(1, guest_).hold.version, 0);
  EXPECT_TRUE(put_hold({"spare", Role::output, {"cam*"}}, 1, HoldState::released));
  EXPECT_TRUE(desk_.standings().empty());
}

TEST_F(Desk, AGatewayHasOnlyTheRightsOfTheClientThatItSpeaksFor) {
  ASSERT_TRUE(put_hold(truck_, 1));
  const Identity gateway{"gateway", Role::node};
  const auto release_for = [&](const Identity& client) {
    return Hold{.id = 1,
                .version = version_ += 2,
                .name = "iso",
                .state = HoldState::released,
                .key_name = client.key_name,
                .key_cameras = client.cameras};
  };
  EXPECT_FALSE(desk_.take(release_for(guest_), gateway));
  EXPECT_FALSE(desk_.take(release_for(truck_), guest_));
  EXPECT_TRUE(desk_.take(release_for(truck_), gateway));
}

TEST_F(Desk, ABadHoldIsRefusedAndChangesNothing) {
  ASSERT_TRUE(put_hold(truck_, 1));
  EXPECT_THAT(put_hold(truck_, 1, HoldState::given_up).error(), HasSubstr("only an operator"));
  EXPECT_THAT(put_hold(truck_, 1, HoldState{9}).error(), HasSubstr("unknown state"));
  EXPECT_EQ(desk_.standings().size(), 1);
}

TEST_F(Desk, ARunThatTurnsUpAfterItsRecordingIsWholeIsKeptUntilThatHasIt) {
  Hold hold{.id = 1, .version = 2, .name = "iso", .cameras = {"cam*"}, .from = ClusterTime(1ns)};
  hold.to = ClusterTime(1495ms);
  hold.state = HoldState::complete;
  ASSERT_TRUE(desk_.take(hold, truck_));
  world_.run_for(1s);
  EXPECT_TRUE(desk_.standings().empty());

  const ClusterTime began(1s);
  const ManifestRun run{.camera = "camera", .run = kRun, .earliest = began, .eras = {{.era = 1, .first = {began}}}};
  ASSERT_TRUE(catalog_.take(record_of(Manifest{.source = 7, .version = 1, .machine = "stage", .runs = {run}})));
  put(100);
  world_.run_for(1s);
  ASSERT_EQ(desk_.standings().size(), 1);
  EXPECT_EQ(desk_.standings().at(0).lacked_entries, 50);

  hold.progress = {{"camera", {{kRun, 0, ManifestRun::kOpen}}}};
  ++hold.version;
  ASSERT_TRUE(desk_.take(hold, truck_));
  world_.run_for(1s);
  EXPECT_TRUE(desk_.standings().empty());
}

TEST_F(Desk, HoldsCannotFillTheCatalog) {
  HoldId id = 0;
  while (id < HoldDesk::kMostOpenForAKey) ASSERT_TRUE(put_hold(guest_, ++id));
  EXPECT_THAT(put_hold(guest_, ++id).error(), HasSubstr("open holds"));
  ASSERT_TRUE(put_hold(truck_, ++id, HoldState::complete));
  const HoldId complete = id;
  for (size_t ended = 0; ended < HoldDesk::kMostEnded + 10; ++ended)
    ASSERT_TRUE(put_hold(truck_, ++id, HoldState::released));
  EXPECT_EQ(catalog_.catalog().records().size(), HoldDesk::kMostOpenForAKey + HoldDesk::kMostEnded);
  EXPECT_GT(desk_.answer(complete, truck_).hold.version, 0);
}

TEST_F(Desk, AHoldThatFinishWouldNotPassIsNeverForgotten) {
  Hold lossy{
      .id = 1, .version = 2, .name = "iso", .cameras = {"cam"}, .to = ClusterTime(1s), .state = HoldState::complete};
  lossy.progress = {{.name = "cam", .missed = {{{kRun, 0, 5}}}}};
  ASSERT_TRUE(desk_.take(lossy, truck_));
  for (HoldId id = 2; id < HoldDesk::kMostEnded + 20; ++id) ASSERT_TRUE(put_hold(truck_, id, HoldState::abandoned));
  EXPECT_EQ(desk_.answer(1, truck_).hold.state, HoldState::complete);
  EXPECT_EQ(desk_.answer(2, truck_).hold.state, HoldState::abandoned);
}

TEST_F(Desk, ReleasedHoldsAreForgottenOldestFirstAndOnlyOnceEachAgentHasBeenTold) {
  ASSERT_TRUE(catalog_.take(record_of(Manifest{.source = 9, .version = 1, .machine = "booth"})));
  for (HoldId id = 1100; id > 1; --id) ASSERT_TRUE(put_hold(truck_, id, HoldState::released));
  EXPECT_GT(desk_.answer(1100, truck_).hold.version, 0);
  ASSERT_TRUE(catalog_.take(Watermark{9, 1, 1, desk_.answer(1, truck_).now}, NodeCatalog::From::author));
  ASSERT_TRUE(put_hold(truck_, 1, HoldState::released));
  EXPECT_EQ(desk_.answer(1100, truck_).hold.version, 0);
  EXPECT_GT(desk_.answer(1, truck_).hold.version, 0);
}

TEST_F(Desk, FinishedTakesMakeRoomForNewOnes) {
  for (HoldId id = 1; id <= 40; ++id) ASSERT_TRUE(put_wide_hold(truck_, id, HoldState::complete));
  EXPECT_LE(bytes_in_catalog(), HoldDesk::kMostEndedBytes);
}

TEST_F(Desk, AKeyGetsOnlyAShareOfTheCatalogAndItsRefusalIsNoted) {
  HoldId id = 1;
  while (id < 40 && put_wide_hold(guest_, id, HoldState::put_down)) ++id;
  EXPECT_LE(bytes_in_catalog(), NodeCatalog::kUsualBytes);
  EXPECT_THAT(catalog_.refused(), testing::ElementsAre("guest"));
  EXPECT_TRUE(put_wide_hold(truck_, 100, HoldState::recording));
  ASSERT_TRUE(catalog_.take(closure_of(desk_.answer(1, truck_).hold)));
  ASSERT_TRUE(put_wide_hold(guest_, id, HoldState::put_down));
  EXPECT_THAT(catalog_.refused(), testing::IsEmpty());
}

TEST_F(Desk, AFullCatalogOfHoldsStillTakesClosuresAndMachines) {
  HoldId id = 1;
  while (id < 40 && put_wide_hold({fmt::format("key{}", id), Role::output}, id, HoldState::recording)) ++id;
  ASSERT_LT(id, 40);
  EXPECT_TRUE(catalog_.take(closure_of(desk_.answer(1, truck_).hold)));
  EXPECT_TRUE(catalog_.take(record_of(Manifest{.source = 9, .version = 1, .machine = "booth"})));
}

TEST_F(Desk, AGuestCanNeitherEraseAnEndedHoldNorUseUpAHoldsVersions) {
  ASSERT_TRUE(put_hold(truck_, 1, HoldState::complete));
  EXPECT_FALSE(put_hold(guest_, 1, HoldState::released));
  EXPECT_FALSE(put_hold({"sly", Role::output, {"cam?"}}, 1, HoldState::released));
  EXPECT_FALSE(desk_.take({.id = 2, .version = (uint64_t{1} << 63) - 1, .name = "iso"}, guest_));
}

TEST_F(Desk, ARecordingThatIsTurnedOnAgainIsStillOwedWhatTurnsUpFromBeforeItsBreak) {
  Hold hold{.id = 1,
            .version = 2,
            .name = "iso",
            .cameras = {"cam*"},
            .to = ClusterTime(1000h),
            .state = HoldState::complete};
  ASSERT_TRUE(desk_.take(hold, truck_));
  hold = {.id = 1,
          .version = 3,
          .name = "iso",
          .cameras = {"cam*"},
          .from = ClusterTime(1001h),
          .state = HoldState::expected};
  ASSERT_TRUE(desk_.take(hold, truck_));
  put(100);
  world_.run_for(1s);
  EXPECT_THAT(desk_.standings(), testing::Contains(testing::Field(&HoldStanding::lacked_entries, 100)));
}

TEST_F(Desk, AnAgentRemindsOnlyOfItsOwnCamerasAndUntilTheRecorderSpeaks) {
  const Hold terms{.id = 1, .name = "iso", .cameras = {"*"}, .author = mark_of_key("truck")};
  ASSERT_TRUE(catalog_.take(record_of_reminder(terms, {"guest", Role::agent, {"lobby*"}}).value()));
  put(100);
  world_.run_for(1s);
  EXPECT_EQ(desk_.standings().at(0).lacked_entries, 0);
  const CatalogRecord booths = record_of_reminder(terms, {"booth", Role::agent, {"cam*"}}).value();
  ASSERT_TRUE(catalog_.take(booths));
  for (const HoldId id : {terms.id, booths.key.author}) std::ignore = put_hold(guest_, id, HoldState::released);
  world_.run_for(1s);
  EXPECT_THAT(desk_.standings(), testing::Contains(testing::Field(&HoldStanding::lacked_entries, 100)));
  ASSERT_TRUE(put_hold(truck_, 1));
  EXPECT_EQ(desk_.standings().size(), 1);
}

TEST_F(Desk, ItSaysWhetherAnAuthorIsConnectedOrWasSeenToEnd) {
  ASSERT_TRUE(put_hold(truck_, 1));
  desk_.note_author_came(1, nullptr);
  EXPECT_TRUE(desk_.answer(1, truck_).author_is_connected);
  desk_.note_author_went(1, nullptr);
  EXPECT_FALSE(desk_.answer(1, truck_).author_has_ended);
  desk_.note_author_died(1, version_, true);
  EXPECT_TRUE(desk_.answer(1, truck_).author_has_ended);
  ASSERT_TRUE(put_hold(truck_, 1));
  EXPECT_FALSE(desk_.answer(1, truck_).author_has_ended);
}

// Matching each camera with each pattern at each change takes a hundred times as long.
TEST_F(Desk, AnEncodersRestartCostsLittleHoweverManyCamerasAHoldNames) {
  Hold hold{.id = 1, .version = 2, .name = "iso", .start = {1, ClusterTime(1s)}};
  Manifest many{.source = 1, .version = 1, .machine = "hall"};
  for (int camera = 0; camera < 2400; ++camera) {
    many.runs.push_back({.camera = fmt::format("cam{}", camera), .run = kRun});
    hold.cameras.push_back(fmt::format("cam{}.audio*", camera));
  }
  ASSERT_TRUE(catalog_.take(record_of(many)));
  ASSERT_TRUE(desk_.take(hold, truck_));
  const std::clock_t began = std::clock();
  for (uint64_t take = 1; take <= 200; ++take) {
    ASSERT_TRUE(catalog_.take(record_of(
        Manifest{.source = 2, .version = take, .machine = "booth", .runs = {{.camera = "cam", .run = kRun + take}}})));
    world_.run_for(30ms);
  }
  EXPECT_LT(std::clock() - began, 4 * CLOCKS_PER_SEC);
}

TEST_F(Desk, AClosedSourceIsNotForgottenWhileARecordingLacksItsTake) {
  ASSERT_TRUE(put_hold(truck_, 1));
  for (SourceId source = 1; source <= NodeCatalog::kUsualRecords + 2; ++source) {
    Manifest manifest{
        .source = source, .version = 1, .machine = "booth", .said_goodbye = true, .began = ClusterTime(1s * source)};
    if (source == 1) manifest.runs = {{.camera = "cam", .run = kRun, .end = 100, .saved = true}};
    ASSERT_TRUE(catalog_.take(record_of(manifest)));
  }
  catalog_.maintain();
  EXPECT_TRUE(catalog_.catalog().sources().contains(1));
  EXPECT_FALSE(catalog_.catalog().sources().contains(2));
}

TEST_F(Desk, AGuestsMarkKeepsNothingOfAnotherKeysCameras) {
  put(100);
  put_mark(1, {"goal", "truck", {"camera"}, {1, ClusterTime(1s)}, {1, ClusterTime(1095ms)}});
  put_mark(2, {"all day", "guest", {"lobby"}, {1, ClusterTime(1ns)}, {1, ClusterTime(24h)}});
  ASSERT_EQ(desk_.standings().size(), 1);
  EXPECT_EQ(desk_.standings().at(0).lacked_entries, 10);
  EXPECT_TRUE(holds_in(catalog_.catalog()).empty());
}

TEST_F(Desk, NoRecordingCanTakeThePlaceOfMarks) {
  put(100);
  const Mark goal{"goal", "truck", {"camera"}, {1, ClusterTime(1s)}, {1, ClusterTime(1095ms)}};
  put_mark(1, goal);
  EXPECT_THAT(put_hold(guest_, holds_for({{1, goal}}).begin()->first, HoldState::released).error(), HasSubstr("marks"));
  EXPECT_EQ(desk_.standings().size(), 1);
}

TEST_F(Desk, AMarkKeepsARunThatAnotherEraHasDatedOutsideIt) {
  put(100);
  const ClusterTime began(1s);
  const ManifestRun run{.camera = "camera", .run = kRun, .earliest = began, .eras = {{.era = 1, .first = {began}}}};
  const Manifest manifest{.source = 7, .version = 1, .machine = "stage", .runs = {run}, .jumps = {{1, 2, 1h}}};
  ASSERT_TRUE(catalog_.take(record_of(manifest)));
  put_mark(1, {"goal", "truck", {"camera"}, {2, began + 1h}, {2, began + 1h + 500ms}});
  ASSERT_EQ(desk_.standings().size(), 1);
  EXPECT_EQ(desk_.standings().at(0).lacked_entries, 100);
}

}  // namespace
}  // namespace framealign
