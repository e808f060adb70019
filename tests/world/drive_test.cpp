#include <gtest/gtest.h>

#include <set>

#include "testbed/world/world.h"

namespace framealign::sim {
namespace {

constexpr uint32_t kBlock = Disk::kBlockBytes;

struct Drives : testing::Test {
  Result<> write(uint64_t offset, std::vector<Bytes> pieces) {
    Result<> outcome = failure("not finished");
    disk.write(offset, std::move(pieces), [&](Result<> result) { outcome = std::move(result); });
    world.run_for(1s);
    return outcome;
  }
  std::string text_at(uint64_t offset, uint32_t size) {
    const Bytes bytes = drive.contents().read({offset, size});
    return {reinterpret_cast<const char*>(bytes.view().data()), bytes.view().size()};
  }
  static Bytes filled(char letter, size_t size) { return Bytes::copy_of(bytes_of(std::string(size, letter))); }

  World world;
  Computer& computer = world.add_computer("node");
  Drive& drive = computer.add_drive(uint64_t{1} << 30);
  Disk& disk = computer.start_process().open(drive);
};

TEST_F(Drives, GivesBackAStandInAndComposesOtherReads) {
  ASSERT_TRUE(write(kBlock, {filled('h', 3), Bytes::stand_in(bytes_of("xy"), 10'000), filled('t', 2)}));
  std::vector<Bytes> got;
  disk.read({{kBlock + 3, 10'000}}, [&](std::vector<Bytes> results) { got = std::move(results); });
  world.run_for(1s);
  EXPECT_EQ(got.at(0).size(), 10'000U);
  EXPECT_EQ(got.at(0).view().size(), 2U);
  EXPECT_EQ(text_at(kBlock - 1, 7), std::string("\0hhhxy\0", 7));
  EXPECT_EQ(text_at(kBlock + 10'003, 3), std::string("tt\0", 3));
}

TEST_F(Drives, AWriteReplacesOnlyItsOwnBlocks) {
  ASSERT_TRUE(write(0, {filled('a', size_t{3} * kBlock)}));
  const Platter old = drive.contents();
  ASSERT_TRUE(write(kBlock, {filled('b', 1)}));
  EXPECT_EQ(text_at(kBlock - 1, 3), std::string("ab\0", 3));
  EXPECT_EQ(text_at(2 * kBlock - 1, 2), std::string("\0a", 2));
  drive.contents() = old;
  EXPECT_EQ(text_at(kBlock - 1, 3), "aaa");
}

TEST_F(Drives, PowerLossTearsUnsyncedWrites) {
  std::set<size_t> survivors;
  for (int attempt = 0; attempt < 100; ++attempt) {
    drive.contents() = {};
    computer.restore_power();
    computer.start_process().open(drive).write(0, {filled('a', size_t{4} * kBlock)}, [](const Result<>&) { FAIL(); });
    computer.lose_power();
    world.run_for(1s);
    survivors.insert(static_cast<size_t>(std::ranges::count(text_at(0, 4 * kBlock), 'a')) / kBlock);
  }
  EXPECT_EQ(survivors, (std::set<size_t>{0, 1, 2, 3, 4}));
}

TEST_F(Drives, CanBeFullSlowOrCorrupt) {
  drive.full = true;
  EXPECT_EQ(write(0, {filled('a', kBlock)}).error(), "No space left on device");
  drive.full = false;
  ASSERT_TRUE(write(0, {filled('a', kBlock)}));
  drive.corrupt(1);
  EXPECT_NE(text_at(0, kBlock), std::string(kBlock, 'a'));

  drive.set_write_mbps(8);
  bool done = false;
  disk.write(0, {Bytes::stand_in({}, 2'000'000)}, [&](const Result<>&) { done = true; });
  EXPECT_FALSE(world.run_until([&] { return done; }, 1900ms));
  EXPECT_TRUE(world.run_until([&] { return done; }, 200ms));
}

}  // namespace
}  // namespace framealign::sim
