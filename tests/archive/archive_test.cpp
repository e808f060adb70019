#include "playout/archive/archive.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "archive/made_archive.h"
#include "archive/memory_store.h"

namespace framealign {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint64_t kCameras = 2;
constexpr uint64_t kInAPack = 7;

class Archives : public testing::Test {
 protected:
  archive::OnDamage on_damage() {
    return [this](const std::string& sentence) { damage.push_back(sentence); };
  }
  std::unique_ptr<ArchiveWriter> writer(uint64_t id = 5) {
    return ArchiveWriter::open(*store, id, on_damage()).value();
  }
  std::shared_ptr<Archive> open() { return Archive::open(store, on_damage()).value(); }

  Result<> write(uint64_t first_pack, uint64_t end_pack, uint64_t id = 5) {
    const auto opened = ArchiveWriter::open(*store, id, on_damage());
    Result<> done = opened.map([](const auto& /*writer*/) {});
    for (committed = first_pack; done && committed < end_pack; committed += done ? 1 : 0)
      done = made::write_pack(**opened, kCameras, committed * kInAPack, (committed + 1) * kInAPack);
    return done;
  }

  // The indexes below `end` that it cannot give. The others must be exact.
  static std::vector<uint64_t> missing(Archive& archive, uint64_t camera, uint64_t end) {
    std::vector<uint64_t> lacked(end);
    std::iota(lacked.begin(), lacked.end(), 0);
    for (Range rest{made::kRun, 0, UINT64_MAX}; rest.size() > 0;) {
      const std::vector<Entry> some = archive.read_some(made::camera(camera), rest).value();
      for (const Entry& entry : some) {
        const Entry expected = made::entry(camera, entry.header.index);
        EXPECT_EQ(wire::encode(entry.header), wire::encode(expected.header));
        EXPECT_EQ(text_of(entry.payload.view()), text_of(expected.payload.view()));
        EXPECT_EQ(std::erase(lacked, entry.header.index), entry.header.index < end ? 1 : 0);
      }
    }
    return lacked;
  }

  static RunHolding find(Archive& archive, ClusterTime from, ClusterTime to = ClusterTime::max()) {
    return archive.holding(archive.snapshot()->root.index.runs.back(), from, to).value();
  }

  std::shared_ptr<MemoryStore> store = std::make_shared<MemoryStore>();
  std::vector<std::string> damage;
  uint64_t committed = 0;
};

TEST_F(Archives, EveryMomentIsFoundWhateverOrderItsFramesCameIn) {
  constexpr uint64_t kPacks = 300;
  std::vector<uint64_t> order(kPacks);
  std::iota(order.begin(), order.end(), 0);
  std::shuffle(order.begin() + 100, order.end(), std::mt19937(1));  // NOLINT(*-msc*,*-random-generator-seed)
  const auto out = writer();
  for (const uint64_t pack : order)
    ASSERT_TRUE(made::write_pack(*out, kCameras, pack * kInAPack, (pack + 1) * kInAPack));
  const auto archive = open();
  EXPECT_THAT(missing(*archive, 1, kPacks * kInAPack), IsEmpty());
  for (uint64_t index = 1; index + 3 < kPacks * kInAPack; ++index) {
    const RunHolding found = find(*archive, made::time_of(index), made::time_of(index + 2) + 1ns);
    ASSERT_EQ(found.saved.size(), 1);
    ASSERT_EQ(found.places.fields(), std::tuple((index - 1) / made::kGop * made::kGop, index - 1, index, index + 3));
  }
  EXPECT_EQ(archive->check(), 0);
  EXPECT_THAT(damage, IsEmpty());
}

TEST_F(Archives, FindingAMomentReadsLittleMoreInTwelveTimesAsMuch) {
  const auto cost_with = [this](uint64_t packs) {
    EXPECT_TRUE(write(committed, packs));
    store->reads = store->bytes_read = 0;
    const uint64_t index = (packs * kInAPack / 3) + 2;
    EXPECT_EQ(find(*open(), made::time_of(index)).places.first_within, index);
    return std::pair(store->reads, store->bytes_read);
  };
  const auto [reads, bytes] = cost_with(3600);
  const auto [more_reads, more_bytes] = cost_with(uint64_t{12} * 3600);
  EXPECT_LE(more_reads, reads + 2);
  EXPECT_LE(more_bytes, 2 * bytes);
}

TEST_F(Archives, AWrongByteAnywhereIsNamedAndCostsOneFrameAtMost) {
  ASSERT_TRUE(write(0, 18));
  for (auto& [name, bytes] : store->objects) {
    for (size_t at = 0; at < bytes.size(); at += at < 16 ? 3 : 97) {
      bytes[at] ^= std::byte{0x10};
      damage.clear();
      const uint64_t counted = open()->check().value();
      ASSERT_THAT(damage, ElementsAre(testing::StartsWith(name + " is damaged"))) << at;
      const auto archive = open();
      ASSERT_EQ(missing(*archive, 0, 18 * kInAPack).size() + missing(*archive, 1, 18 * kInAPack).size(), counted);
      ASSERT_LE(counted, name.ends_with(".frames") ? 1 : 0) << name << " at " << at;
      bytes[at] ^= std::byte{0x10};
    }
  }
}

TEST_F(Archives, ADamagedFrameIsNoLongerListed) {
  ASSERT_TRUE(write(0, 3));
  store->objects.at("0000/0000001.frames").back() ^= std::byte{1};
  const auto archive = open();
  EXPECT_THAT(missing(*archive, 1, 21), ElementsAre(13));
  EXPECT_THAT(damage, ElementsAre(HasSubstr("frames 13 to 13 of camera-001")));
  const RunHolding found = find(*archive, {});
  ASSERT_EQ(found.saved.size(), 2);
  EXPECT_EQ(found.saved[0].fields(), std::tuple(0U, 13U, made::time_of(0), made::time_of(12)));
  EXPECT_EQ(found.saved[1].fields(), std::tuple(14U, 21U, made::time_of(14), made::time_of(20)));
}

TEST_F(Archives, WithEveryIndexAndOnePackGoneOnlyThatPackIsLost) {
  ASSERT_TRUE(write(0, 40));
  std::erase_if(store->objects, [](const auto& object) {
    return object.first == "root" || object.first.find(".index") != std::string::npos ||
           object.first == "0000/0000002.frames";
  });
  EXPECT_THAT(missing(*open(), 0, 40 * kInAPack), ElementsAre(14, 15, 16, 17, 18, 19, 20));
  ASSERT_TRUE(write(0, 41));
  EXPECT_THAT(missing(*open(), 0, 41 * kInAPack), IsEmpty());
}

TEST_F(Archives, ACrashAtAnyWriteLosesAndRepeatsNothing) {
  for (size_t writes = 0; writes < 60; ++writes) {
    *store = {};
    store->writes_left = writes;
    ASSERT_FALSE(write(0, 20));
    const uint64_t kept = committed;
    ASSERT_TRUE(kept == 0 || missing(*open(), 0, kept * kInAPack).empty()) << writes;
    store->writes_left = SIZE_MAX;
    ASSERT_TRUE(write(kept, 20));
    ASSERT_THAT(missing(*open(), 0, 20 * kInAPack), IsEmpty()) << writes;
    ASSERT_EQ(open()->snapshot()->root.packs, 20);
    ASSERT_EQ(open()->check(), 0);
    ASSERT_THAT(damage, IsEmpty()) << writes;
  }
}

TEST_F(Archives, AStoreThatIsAwayIsNoDamage) {
  ASSERT_TRUE(write(0, 20));
  const auto archive = open();
  store->is_away = true;
  Range wanted{made::kRun, 0, 10};
  EXPECT_FALSE(archive->read_some(made::camera(0), wanted));
  store->is_away = false;
  EXPECT_THAT(missing(*archive, 0, 20 * kInAPack), IsEmpty());
  EXPECT_THAT(damage, IsEmpty());
}

TEST_F(Archives, ASecondWriterIsStoppedBeforeItOverwritesAFrame) {
  const auto first = writer();
  const auto second = writer();
  ASSERT_TRUE(made::write_pack(*first, kCameras, 0, 10));
  EXPECT_THAT(made::write_pack(*second, kCameras, 0, 5).error(), HasSubstr("another recorder"));
  EXPECT_THAT(missing(*open(), 0, 10), IsEmpty());
}

TEST_F(Archives, AnEmptyPlaceIsNoArchive) {
  EXPECT_THAT(Archive::open(store, on_damage()).error(), HasSubstr("no archive"));
}

}  // namespace
}  // namespace framealign
