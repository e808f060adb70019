#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <atomic>

#include "io/harness.h"

namespace {
std::atomic<off_t> free_bytes = std::numeric_limits<off_t>::max();
}

// Like XFS, it wants as much free space as the range is long, even if the file has all of it already.
extern "C" int posix_fallocate(int file, off_t offset, off_t size) {  // NOLINT(readability-inconsistent-declaration-*)
  if (size > free_bytes) return ENOSPC;
  return fallocate(file, 0, offset, size) == 0 ? 0 : errno;
}

namespace framealign::testing {
namespace {

constexpr uint64_t kSize = uint64_t{32} << 20;

class NearlyFullXfs : public ::testing::Test {
 protected:
  void SetUp() override { must(host->open_disk(file, {kSize})); }
  void TearDown() override { free_bytes = std::numeric_limits<off_t>::max(); }

  TempFolder folder;
  std::filesystem::path file = folder / "ring";
  std::unique_ptr<RealHost> host = must(RealHost::create());
};

TEST_F(NearlyFullXfs, ARingOrASpoolOpensAgainWithNoRoomAtAll) {
  free_bytes = 0;
  for (const DiskSize size : {DiskSize{kSize}, kSpoolSize}) {
    const auto disk = host->open_disk(file, size);
    ASSERT_TRUE(disk) << disk.error();
    EXPECT_EQ((*disk)->size(), kSize);
  }
}

TEST_F(NearlyFullXfs, ALargerRingNeedsRoomOnlyForWhatIsNew) {
  free_bytes = kSize / 2;
  EXPECT_THAT(host->open_disk(file, {2 * kSize}).error(), ::testing::HasSubstr("cannot reserve"));
  EXPECT_EQ(std::filesystem::file_size(file), kSize);
  EXPECT_TRUE(host->open_disk(file, {kSize + (kSize / 2)}));
}

TEST_F(NearlyFullXfs, TheHolesOfACopiedRingAreFilled) {
  std::filesystem::resize_file(file, kSize - (kSize / 4));
  std::filesystem::resize_file(file, kSize);
  free_bytes = kSize / 2;
  EXPECT_TRUE(host->open_disk(file, {kSize}));
  struct stat facts{};
  ASSERT_EQ(stat(file.c_str(), &facts), 0);
  EXPECT_GE(facts.st_blocks * S_BLKSIZE, kSize);
}

}  // namespace
}  // namespace framealign::testing
