#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>

#include "platform/io/real_host.h"
#include "testbed/drill/faulty_disk.h"
#include "testbed/drill/ring_files.h"
#include "testbed/drill/workspace.h"

namespace framealign::drill {
namespace {

namespace fs = std::filesystem;

constexpr size_t kDiskBytes = 4 << 20;
constexpr uint32_t kWriteBytes = 64 << 10;

std::string contents(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

class DiskFaults : public testing::Test {
 protected:
  void begin_write(uint64_t offset) {
    outcome.reset();
    disk.write(offset, {Bytes::copy_of(bytes_of(std::string(kWriteBytes, 'x')))},
               [this](Result<> result) { outcome = std::move(result); });
  }
  bool finish_write() {
    return host->run_until([&] { return outcome.has_value(); }, host->now() + 30s) && outcome->has_value();
  }
  bool write(uint64_t offset) {
    begin_write(offset);
    return finish_write();
  }
  static long written_bytes(const fs::path& path) { return std::ranges::count(contents(path), 'x'); }

  std::unique_ptr<Workspace> workspace = Workspace::create({}, kDiskBytes).value();
  fs::path ring = workspace->path() / "ring";
  std::unique_ptr<RealHost> host = RealHost::create().value();
  std::unique_ptr<Disk> real = host->open_disk(ring, {kDiskBytes}).value();
  DiskState state;
  FaultyDisk disk{*host, *real, state};
  std::optional<Result<>> outcome;
};

TEST_F(DiskFaults, ASlowDiskTakesItsTime) {
  state.bits_per_second = 8.0 * kWriteBytes * 5;
  const MachineTime begun = host->now();
  EXPECT_TRUE(write(0));
  EXPECT_GE(host->now() - begun, 199ms);
}

TEST_F(DiskFaults, ASlowWriteEndsWithTheFault) {
  state.bits_per_second = 1;
  begin_write(0);
  host->run_until(host->now() + 50ms);
  EXPECT_FALSE(outcome);
  state.bits_per_second = 0;
  EXPECT_TRUE(finish_write());
}

TEST_F(DiskFaults, AFullDiskRefusesWritesUntilItHasRoom) {
  state.full = true;
  EXPECT_FALSE(write(0));
  EXPECT_EQ(written_bytes(ring), 0);
  state.full = false;
  EXPECT_TRUE(write(0));
}

TEST_F(DiskFaults, APowerLossTakesOnlyTheWriteUnderWay) {
  ASSERT_TRUE(write(0));
  begin_write(kWriteBytes);
  const std::vector<Disk::Extent> under_way = state.writes_under_way();
  ASSERT_TRUE(finish_write());
  EXPECT_TRUE(state.writes_under_way().empty());

  ASSERT_TRUE(undo_writes(ring, under_way, 1, 1));
  EXPECT_EQ(contents(ring).find_first_not_of('x'), kWriteBytes);
  EXPECT_EQ(written_bytes(ring), kWriteBytes);
}

TEST_F(DiskFaults, ATornWriteIsMixedWithAnEarlierLapsData) {
  std::ofstream(ring, std::ios::binary | std::ios::in) << std::string(kDiskBytes, 'o');
  ASSERT_TRUE(write(0));
  ASSERT_TRUE(write(kWriteBytes));
  ASSERT_TRUE(undo_writes(ring, {{kWriteBytes, kWriteBytes}}, 0.5, 1));
  EXPECT_GE(contents(ring).find('o'), kWriteBytes);
  EXPECT_GT(written_bytes(ring), kWriteBytes);
  EXPECT_LT(written_bytes(ring), 2 * kWriteBytes);
  EXPECT_EQ(contents(ring).find_first_not_of("ox"), std::string::npos);
}

TEST_F(DiskFaults, ACopyHoldsWhatWasWrittenBeforeIt) {
  const fs::path copy = workspace->path() / "copy";
  ASSERT_TRUE(write(1 << 20));
  ASSERT_TRUE(copy_ring(ring, copy));
  ASSERT_TRUE(write(0));
  EXPECT_EQ(contents(copy).find('x'), 1 << 20);
  EXPECT_EQ(written_bytes(copy), kWriteBytes);
}

TEST_F(DiskFaults, CorruptionHitsWrittenBlocks) {
  ASSERT_TRUE(write(0));
  ASSERT_TRUE(corrupt_ring(ring, 1));
  EXPECT_LT(written_bytes(ring), kWriteBytes);
}

TEST(Workspace, SaysHowMuchRoomItLacks) {
  const auto workspace = Workspace::create({}, uint64_t{1} << 60);
  ASSERT_FALSE(workspace);
  EXPECT_NE(workspace.error().find("GB of disk"), std::string::npos);
}

TEST(Workspace, RefusesAFolderInMemory) { EXPECT_FALSE(Workspace::create("/dev/shm", 0)); }

}  // namespace
}  // namespace framealign::drill
