#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <fstream>

#include "io/harness.h"

namespace framealign::testing {
namespace {

using ::testing::HasSubstr;

constexpr uint64_t kSize = uint64_t{16} << 20;

class DiskTest : public ::testing::Test {
 protected:
  void write(uint64_t offset, std::vector<Bytes> pieces) {
    std::optional<Result<>> result;
    disk->write(offset, std::move(pieces), [&](Result<> done) { result = std::move(done); });
    ASSERT_TRUE(run_until({host.get()}, [&] { return result.has_value(); }));
    must(*result);
  }

  std::vector<std::string> read(std::vector<Disk::Extent> extents) {
    std::vector<std::string> texts;
    disk->read(std::move(extents), [&](const std::vector<Bytes>& done) {
      for (const Bytes& bytes : done) texts.push_back(text_of(bytes.view()));
    });
    EXPECT_TRUE(run_until({host.get()}, [&] { return !texts.empty(); }));
    return texts;
  }

  TempFolder folder;
  std::unique_ptr<RealHost> host = must(RealHost::create());
  std::unique_ptr<Disk> disk = must(host->open_disk(folder / "ring", {kSize}));
};

TEST_F(DiskTest, ReadsAnyExtentsOfWhatWasWritten) {
  const std::vector<Bytes> pieces{noise(13, 1), {}, noise(9'000'001, 2), noise(16'700, 3)};
  write(Disk::kBlockBytes, pieces);
  std::string image(Disk::kBlockBytes, '\0');
  for (const Bytes& piece : pieces) image += text_of(piece.view());
  image.resize(kSize);

  std::vector<Disk::Extent> extents{{kSize - 1, 1}, {0, kSize}, {4100, 0}, {9'020'000, 9000}};
  std::mt19937 random(1);
  for (int count = 0; count < 300; ++count) extents.push_back({random() % 10'000'000, uint32_t(random() % 50'000)});
  const auto texts = read(extents);
  for (size_t index = 0; index < extents.size(); ++index) {
    EXPECT_TRUE(texts[index] == image.substr(extents[index].offset, extents[index].size)) << index;
  }
}

TEST_F(DiskTest, AnExtentPastTheEndFailsAlone) {
  EXPECT_THAT(read({{kSize - 1, 2}, {0, 2}, {UINT64_MAX, 2}}), ::testing::ElementsAre("", std::string(2, '\0'), ""));
}

TEST_F(DiskTest, TheSideFileLastsAsLongAsTheDisk) {
  bool replaced = false;
  disk->replace_side_file(SideFile::facts, Bytes::copy_of(bytes_of("facts")),
                          [&](const Result<>& done) { replaced = done.has_value(); });
  ASSERT_TRUE(run_until({host.get()}, [&] { return replaced; }));
  disk.reset();
  disk = must(host->open_disk(folder / "ring", {kSize}));
  EXPECT_EQ(text_of(must(disk->side_file(SideFile::facts)).view()), "facts");
  disk.reset();
  std::filesystem::remove(folder / "ring");
  disk = must(host->open_disk(folder / "ring", {kSize}));
  EXPECT_TRUE(must(disk->side_file(SideFile::facts)).empty());
}

TEST_F(DiskTest, ItsIdentityChangesOnceABackupIsCopiedOverItsFacts) {
  if (setxattr((folder / "ring").c_str(), "user.test", "", 0, 0) != 0) GTEST_SKIP() << "no extended attributes here";
  const auto keep = [&](std::string_view facts) {
    bool replaced = false;
    disk->replace_side_file(SideFile::facts, Bytes::copy_of(bytes_of(facts)),
                            [&](const Result<>& done) { replaced = done.has_value(); });
    ASSERT_TRUE(run_until({host.get()}, [&] { return replaced; }));
  };
  const auto identity_after_restart = [&] {
    disk.reset();
    disk = must(host->open_disk(folder / "ring", {kSize}));
    return disk->file_identity();
  };
  const uint64_t first = disk->file_identity();
  keep("old");
  keep("new");
  EXPECT_EQ(identity_after_restart(), first);
  std::ofstream(folder / "ring.facts") << "old";
  const uint64_t restored = identity_after_restart();
  EXPECT_NE(restored, first);
  keep("admitted again");
  EXPECT_EQ(identity_after_restart(), restored);
}

TEST_F(DiskTest, IsLockedWhileOpenAndNeverCut) {
  write(kSize - Disk::kBlockBytes, {Bytes::copy_of(bytes_of("saved"))});
  EXPECT_THAT(host->open_disk(folder / "ring", {kSize}).error(), HasSubstr("in use"));
  disk.reset();
  disk = must(host->open_disk(folder / "ring", {kSize / 2}));
  EXPECT_EQ(disk->size(), kSize);
  EXPECT_EQ(read({{kSize - Disk::kBlockBytes, 5}})[0], "saved");
}

TEST_F(DiskTest, GrowsOnlyAsFarAsItMayAndKeepsWhatItHolds) {
  write(0, {Bytes::copy_of(bytes_of("early"))});
  EXPECT_EQ(disk->size_limit(), kSize);
  disk.reset();
  disk = must(host->open_disk(folder / "ring", {kSize, 2 * kSize}));
  disk->grow_by(5 * kSize);
  ASSERT_TRUE(run_until({host.get()}, [&] { return disk->size() == 2 * kSize; }));
  write(kSize, {Bytes::copy_of(bytes_of("later"))});
  disk.reset();
  disk = must(host->open_disk(folder / "ring", {kSize, UINT64_MAX, 3}));
  EXPECT_THAT(read({{0, 5}, {kSize, 5}}), ::testing::ElementsAre("early", "later"));
  EXPECT_LT(disk->size_limit(), 2 * kSize + std::filesystem::space(folder / "ring").capacity / 3);
}

TEST(DiskSize, ASpoolGrowsOnANearlyFullDiskAndARingDoesNot) {
  constexpr uint64_t kMega = 1'000'000;
  EXPECT_EQ(kSpoolSize.limit(0, 400 * kMega), 300 * kMega);
  EXPECT_EQ(kSpoolSize.limit(300 * kMega, 100 * kMega), 300 * kMega);
  EXPECT_EQ(kSpoolSize.limit(0, 100'000 * kMega), 96'000 * kMega);
  EXPECT_EQ((DiskSize{.at_most = UINT64_MAX}.limit(kSize, 400 * kMega)), kSize);
}

TEST_F(DiskTest, GrowingDoesNotTouchThePartThatIsInUse) {
  disk.reset();
  disk = must(host->open_disk(folder / "ring", {kSize, 2 * kSize}));
  std::filesystem::resize_file(folder / "ring", 0);  // a hole, which reserving it again would fill
  std::filesystem::resize_file(folder / "ring", kSize);
  disk->grow_by(kSize);
  ASSERT_TRUE(run_until({host.get()}, [&] { return disk->size() == 2 * kSize; }));
  struct stat file{};
  ASSERT_EQ(stat((folder / "ring").c_str(), &file), 0);
  EXPECT_LT(file.st_blocks * S_BLKSIZE, kSize * 3 / 2);
}

TEST_F(DiskTest, DestroyingItCancelsCallbacks) {
  bool called = false;
  disk->write(0, {noise(100, 1)}, [&](const Result<>& /*result*/) { called = true; });
  disk.reset();
  host->run_until(host->now() + 10ms);
  EXPECT_FALSE(called);
}

}  // namespace
}  // namespace framealign::testing
