#include "playout/archive/archive_copy.h"

#include <gmock/gmock.h>

#include "archive/made_archive.h"
#include "archive/memory_store.h"
#include "playout/archive/archive.h"

namespace framealign {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint64_t kInAPack = 3;

class ArchiveCopies : public testing::Test {
 protected:
  archive::OnDamage on_damage() {
    return [this](const std::string& sentence) { damage.push_back(sentence); };
  }

  void write(ObjectStore& store, uint64_t first_pack, uint64_t end_pack, uint64_t id = 5, uint64_t cameras = 2) {
    const auto writer = ArchiveWriter::open(store, id, on_damage()).value();
    for (uint64_t pack = first_pack; pack < end_pack; ++pack)
      ASSERT_TRUE(made::write_pack(*writer, cameras, pack * kInAPack, (pack + 1) * kInAPack));
  }

  static Result<> catch_up(ArchiveCopy& copy) {
    Result<std::optional<uint64_t>> left = copy.step();
    while (left && left->value_or(0) > 0) left = copy.step();
    return left.map([](const auto& /*none*/) {});
  }
  Result<> copy_afresh(ObjectStore& from) {
    ArchiveCopy copy(from, *bucket, on_damage());
    return catch_up(copy);
  }
  uint64_t frames_lost_in_bucket() { return Archive::open(bucket, on_damage()).value()->check().value(); }

  MemoryStore folder;
  std::shared_ptr<MemoryStore> bucket = std::make_shared<MemoryStore>();
  std::vector<std::string> damage;
};

TEST_F(ArchiveCopies, FollowTheirOriginalsAndWriteNothingMeanwhile) {
  ArchiveCopy copy(folder, *bucket, on_damage());
  EXPECT_EQ(copy.step().value(), std::nullopt);
  for (uint64_t packs = 0; const uint64_t more : {0, 1, 15, 1, 260}) {
    write(folder, packs, packs + more);
    packs += more;
    ASSERT_TRUE(catch_up(copy));
    EXPECT_EQ(bucket->objects, folder.objects);
  }
  bucket->writes_left = 0;
  EXPECT_EQ(copy.step().value(), 0);
  EXPECT_THAT(damage, IsEmpty());
}

TEST_F(ArchiveCopies, AreWholeArchivesAfterAFailureAtAnyWriteAndGoOnFromThere) {
  write(folder, 0, 35);
  for (const bool restarts : {false, true}) {
    for (size_t writes = 0;; ++writes) {
      *bucket = {};
      bucket->writes_left = writes;
      ArchiveCopy copy(folder, *bucket, on_damage());
      if (catch_up(copy)) break;
      if (bucket->objects.contains(archive::kContextNames.back())) {
        EXPECT_EQ(frames_lost_in_bucket(), 0);
      }
      bucket->writes_left = SIZE_MAX;
      ASSERT_TRUE(restarts ? copy_afresh(folder) : catch_up(copy));
      ASSERT_EQ(bucket->objects, folder.objects) << writes;
    }
  }
  EXPECT_THAT(damage, IsEmpty());
}

TEST_F(ArchiveCopies, DoNotSendAgainAfterARestartWhatTheyHave) {
  write(folder, 0, 100);
  ASSERT_TRUE(copy_afresh(folder));
  write(folder, 100, 101);
  bucket->writes_left = 5;  // both contexts, the pack, its index and the root
  EXPECT_TRUE(copy_afresh(folder));
}

TEST_F(ArchiveCopies, TakeNoFailedReadForAbsence) {
  write(folder, 0, 3);
  ArchiveCopy copy(folder, *bucket, on_damage());
  for (MemoryStore* store : {&folder, bucket.get()}) {
    store->is_away = true;
    EXPECT_FALSE(copy.step());
    store->is_away = false;
    EXPECT_THAT(bucket->objects, IsEmpty());
  }
  ASSERT_TRUE(catch_up(copy));
  EXPECT_EQ(bucket->objects, folder.objects);
}

TEST_F(ArchiveCopies, OverwriteNoOtherRecordingEvenIfItsFolderWasOnceTheSame) {
  write(folder, 0, 3);
  MemoryStore older = folder;
  MemoryStore forked = folder;
  MemoryStore stranger;
  write(folder, 3, 5);
  write(forked, 3, 8, 5, 1);
  write(stranger, 0, 8, 6);
  ASSERT_TRUE(copy_afresh(folder));
  for (MemoryStore* other : {&older, &forked, &stranger}) {
    const Result<> refused = copy_afresh(*other);
    ASSERT_FALSE(refused);
    EXPECT_THAT(refused.error(), HasSubstr("another recording"));
    EXPECT_EQ(bucket->objects, folder.objects);
  }
}

TEST_F(ArchiveCopies, NameAPackThatIsMissingAndGoOnPastIt) {
  write(folder, 0, 5);
  folder.objects.erase(archive::Part{0, 2}.frames_name());
  ASSERT_TRUE(copy_afresh(folder));
  EXPECT_THAT(damage, ElementsAre(HasSubstr("0000002.frames")));
  EXPECT_EQ(frames_lost_in_bucket(), 2 * kInAPack);
}

}  // namespace
}  // namespace framealign
