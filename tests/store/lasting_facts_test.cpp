#include "node/store/lasting_facts.h"

#include <gtest/gtest.h>

#include "testbed/world/world.h"

namespace framealign {
namespace {

class LastingFactsTest : public testing::Test {
 protected:
  LastingFactsTest() { restart(); }

  void restart() {
    computer_.lose_power();
    facts_.reset();
    computer_.restore_power();
    sim::Process& process = computer_.start_process();
    facts_.emplace(process, process.open(drive_));
  }

  void add_segment() {
    facts_->change([](Facts& facts) { facts.day.push_back({.start = ClusterTime(1s * facts.day.size())}); });
  }

  sim::World world_;
  sim::Computer& computer_ = world_.add_computer("node");
  sim::Drive& drive_ = computer_.add_drive(1 << 20);
  std::optional<LastingFacts> facts_;
};

TEST_F(LastingFactsTest, TheLastChangeOutlastsAPowerLossButNotAWipe) {
  add_segment();
  add_segment();
  EXPECT_FALSE(facts_->are_saved());
  ASSERT_TRUE(world_.run_until([this] { return facts_->are_saved(); }, 1s));
  restart();
  EXPECT_EQ(facts_->get().day.size(), 2);
  drive_.contents() = {};
  restart();
  EXPECT_TRUE(facts_->get().day.empty());
  EXPECT_FALSE(facts_->were_damaged());
}

TEST_F(LastingFactsTest, AWriteThatFailsIsTriedAgain) {
  drive_.full = true;
  add_segment();
  world_.run_for(3s);
  EXPECT_FALSE(facts_->are_saved());
  drive_.full = false;
  world_.run_for(3s);
  restart();
  EXPECT_EQ(facts_->get().day.size(), 1);
}

TEST_F(LastingFactsTest, ACharterIsKeptOnlyWithTheSuccessionThatItNames) {
  const conductor::Edition vacated{1, 2, 3};
  facts_->change([&](Facts& facts) { facts.enrolment.charter = {.version = 7, .plan = {vacated}}; });
  world_.run_for(1s);
  EXPECT_LT(facts_->charter_on_disk(), 7);
  restart();
  EXPECT_LT(facts_->charter_on_disk(), 7);
  facts_->change([&](Facts& facts) { facts.succession.heirs = {{0, "", vacated}}; });
  world_.run_for(1s);
  EXPECT_EQ(facts_->charter_on_disk(), 7);
}

TEST_F(LastingFactsTest, ARestoredDiskMustBeAdmittedAgain) {
  facts_->change([](Facts& facts) { facts.enrolment = {.disk = 5, .is_admitted = true}; });
  add_segment();
  world_.run_for(1s);
  restart();
  EXPECT_TRUE(facts_->get().enrolment.is_admitted);
  ++drive_.file_identity;
  restart();
  EXPECT_FALSE(facts_->get().enrolment.is_admitted);
  EXPECT_NE(facts_->get().enrolment.disk, 5);
  EXPECT_EQ(facts_->get().day.size(), 1);
}

TEST_F(LastingFactsTest, ADamagedFileIsNotBelieved) {
  add_segment();
  world_.run_for(1s);
  const ByteView whole = drive_.contents().side_files[SideFile::facts].view();
  std::vector<std::byte> damaged(whole.begin(), whole.end());
  damaged.back() ^= std::byte{1};
  drive_.contents().side_files[SideFile::facts] = Bytes::adopt(std::move(damaged));
  restart();
  EXPECT_TRUE(facts_->were_damaged());
  EXPECT_TRUE(facts_->get().day.empty());
}

TEST_F(LastingFactsTest, AFileWithARollOfAgentsOpensWhole) {
  const Facts none;
  const std::vector<Member> replaced{{"old-seat", {"host", 7400}}};
  std::vector<std::byte> body;
  const auto add = [&](const auto&... fields) { (wire::append(body, fields), ...); };
  add(none.day, none.cluster, none.former_clusters, none.day_lines, none.skips, none.is_keyless, none.members,
      none.members_as_of, none.member_disks, none.has_lost_history, none.found_until);
  add(std::vector<std::string>{"pc@10.0.0.1"}, none.succession, std::vector<uint64_t>{7}, std::vector<uint64_t>{5, 6},
      true);
  add(uint32_t{1}, std::string("camera"), uint64_t{7}, std::string("pc"), std::string("10.0.0.1"), uint64_t{99}, true);
  add(replaced, uint32_t{0});
  std::vector<std::byte> file = wire::encode(uint64_t{0x1'54434146});  // the magic and the version
  wire::append(file, hash_of(body));
  file.insert(file.end(), body.begin(), body.end());
  drive_.contents().side_files[SideFile::facts] = Bytes::adopt(std::move(file));
  restart();
  EXPECT_FALSE(facts_->were_damaged());
  EXPECT_TRUE(facts_->get().knows_no_past);
  EXPECT_EQ(facts_->get().replaced_seats, replaced);
}

}  // namespace
}  // namespace framealign
