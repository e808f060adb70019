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

}  // namespace
}  // namespace framealign
