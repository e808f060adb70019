#include "node/catalog/node_catalog.h"

#include <gtest/gtest.h>

#include "node/catalog/catalog_file.h"
#include "node/catalog/manifest_rights.h"
#include "testbed/world/world.h"

namespace framealign {
namespace {

constexpr uint64_t kCluster = 7;
constexpr RecordKey key_of(SourceId source) { return {RecordKind::manifest, source}; }

CatalogRecord manifest_of(SourceId source, bool said_goodbye = false) {
  return record_of(Manifest{.source = source,
                            .version = 1,
                            .machine = "rack",
                            .said_goodbye = said_goodbye,
                            .began = ClusterTime(1s * source)});
}

class NodeCatalogTest : public testing::Test {
 protected:
  NodeCatalogTest() {
    world_.on_log = [this](const sim::Process& /*process*/, Severity /*severity*/, std::string_view text) {
      log_ += text;
    };
    restart();
    node_->take_over();
  }
  ~NodeCatalogTest() override { world_.on_log = nullptr; }

  void restart(uint64_t cluster = kCluster) {
    computer_.lose_power();
    upkeep_.reset();
    node_.reset();
    computer_.restore_power();
    sim::Process& process = computer_.start_process();
    node_ = std::make_unique<NodeCatalog>(process, process.open(drive_), cluster);
    upkeep_.emplace(process, 250ms, [this] { node_->maintain(); });
  }

  size_t records() const { return node_->catalog().records().size(); }

  sim::World world_;
  sim::Computer& computer_ = world_.add_computer("node");
  sim::Drive& drive_ = computer_.add_drive(1 << 20);
  std::unique_ptr<NodeCatalog> node_;
  std::optional<Ticker> upkeep_;
  std::string log_;
};

TEST_F(NodeCatalogTest, RecordsAndASilentSourcesLastWatermarkOutlastAPowerLoss) {
  EXPECT_EQ(node_->take(manifest_of(1)), true);
  EXPECT_EQ(node_->take(Watermark{1, 1, 1, ClusterTime(9s)}, NodeCatalog::From::author), true);
  EXPECT_EQ(node_->take({{static_cast<RecordKind>(200), 5}, 3, "of a later release"}), true);
  EXPECT_EQ(node_->version_on_disk(key_of(1)), 0U);
  world_.run_for(6s);
  EXPECT_EQ(node_->version_on_disk(key_of(1)), 1U);
  restart();
  EXPECT_EQ(records(), 2U);
  EXPECT_EQ(node_->catalog().through(1), ClusterTime(9s));
  EXPECT_GT(node_->watermark_of(1).age, 3s);
}

TEST_F(NodeCatalogTest, AWriteThatFailsIsNotConfirmedAndIsTriedAgain) {
  drive_.full = true;
  EXPECT_EQ(node_->take(manifest_of(1)), true);
  world_.run_for(3s);
  EXPECT_EQ(node_->version_on_disk(key_of(1)), 0U);
  drive_.full = false;
  world_.run_for(1s);
  restart();
  EXPECT_EQ(records(), 1U);
}

TEST_F(NodeCatalogTest, DamageIsReportedAndCostsOnlyTheRecordThatItTouches) {
  const std::vector<std::byte> whole =
      encode_catalog_file(kCluster, {{manifest_of(1), manifest_of(2), manifest_of(3)}});
  for (size_t place = 0; place < whole.size(); ++place) {
    std::vector<std::byte> damaged = whole;
    damaged[place] ^= std::byte{4};
    drive_.contents().side_files[SideFile::catalog] = Bytes::adopt(std::move(damaged));
    log_.clear();
    restart();
    node_->take_over();
    EXPECT_GE(records(), 2U) << place;
    EXPECT_NE(log_.find("the catalog beside the ring is damaged in 1 places"), std::string::npos) << place;
    if (place > 0) {
      EXPECT_EQ(decode_catalog_file(std::span(whole).first(place)).damaged_places, 1U) << place;
    }
  }
}

TEST_F(NodeCatalogTest, AnotherClustersFileIsLeftAloneUntilItsRingIsAdopted) {
  EXPECT_EQ(node_->take(manifest_of(1)), true);
  world_.run_for(1s);
  restart(kCluster + 1);
  EXPECT_EQ(node_->take(manifest_of(2)), true);
  world_.run_for(1s);
  EXPECT_EQ(records(), 1U);
  EXPECT_EQ(node_->version_on_disk(key_of(2)), 0U);
  node_->take_over();
  world_.run_for(1s);
  restart(kCluster + 1);
  EXPECT_EQ(records(), 2U);
}

TEST_F(NodeCatalogTest, OnlyClosedSourcesAreForgottenOldestFirst) {
  for (SourceId source = 1; source <= NodeCatalog::kUsualRecords + 1; ++source)
    ASSERT_EQ(node_->take(manifest_of(source, /*said_goodbye=*/source > 1)), true);
  world_.run_for(2s);
  EXPECT_EQ(records(), NodeCatalog::kUsualRecords);
  EXPECT_EQ(node_->catalog().version_of(key_of(1)), 1U);
  EXPECT_EQ(node_->catalog().version_of(key_of(2)), 0U);
}

TEST_F(NodeCatalogTest, PlaylistsPushNoSourceOut) {
  ASSERT_TRUE(node_->take(manifest_of(1, /*said_goodbye=*/true)));
  for (uint64_t id = 1; id <= NodeCatalog::kUsualRecords; ++id)
    ASSERT_TRUE(node_->take(CatalogRecord{{RecordKind::playlist, id}, 1}));
  world_.run_for(2s);
  EXPECT_EQ(node_->catalog().version_of(key_of(1)), 1U);
}

TEST_F(NodeCatalogTest, AGuestsAgentMaySpeakOnlyForSourcesOfItsOwnCameras) {
  const Identity guest{"guest", Role::agent, {"red-*"}};
  const std::vector<Manifest> manifests{
      {.source = 1, .version = 1, .machine = "stage", .runs = {{.camera = "wide", .run = 1}}},
      {.source = 2, .version = 1, .machine = "idle", .key_cameras = {"blue-*"}},
      {.source = 4, .version = 1, .machine = "idle with a wide key", .spool_secret = 5},
      {.source = 6, .version = 1, .machine = "idle, of an earlier release"},
      {.source = 7,
       .version = 1,
       .machine = "lent it a camera",
       .runs = {{.camera = "red-1", .run = 1}},
       .spool_secret = 5},
      {.source = 5, .version = 1, .machine = "own", .spool_secret = 7},
      {.source = 3, .version = 1, .machine = "own", .runs = {{.camera = "red-1", .run = 1}}}};
  for (const Manifest& manifest : manifests) {
    ASSERT_TRUE(node_->take(record_of(manifest)));
    EXPECT_EQ(may_speak_for(node_->catalog(), manifest.source, guest, 7), manifest.machine == "own");
  }
}

TEST_F(NodeCatalogTest, AGuestsAgentsLeaveRoomForOthers) {
  const Identity guest{"guest", Role::agent, {"red-*"}};
  Manifest large{.source = 1,
                 .version = 1,
                 .machine = "guest",
                 .may_begin = {std::string(3 << 20, '*')},
                 .key_cameras = guest.cameras};
  for (; has_room_for(*node_, record_of(large), guest); ++large.source) ASSERT_TRUE(node_->take(record_of(large)));
  EXPECT_TRUE(has_room_for(*node_, manifest_of(99), {"stage", Role::agent, {"wide"}}));
}

TEST_F(NodeCatalogTest, AStoredRunThatNoManifestListsStandsForAForgottenMachine) {
  ASSERT_TRUE(node_->take(manifest_of(5)));
  node_->note_unended("old", 1, ClusterTime(4s));
  node_->note_unended("cam", 1, ClusterTime(6s));
  EXPECT_EQ(node_->refused(), std::vector<std::string>{"cam"});
  ASSERT_TRUE(node_->take(
      record_of(Manifest{.source = 6, .version = 1, .machine = "stage", .runs = {{.camera = "cam", .run = 1}}})));
  EXPECT_TRUE(node_->refused().empty());
}

}  // namespace
}  // namespace framealign
