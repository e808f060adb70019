#include "base/wire/range_set.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace framealign {
namespace {

std::set<Position> members_of(const RangeSet& set) {
  std::set<Position> members;
  for (const Range& range : set.ranges()) {
    for (uint64_t index = range.first; index < range.end; ++index) members.insert({range.run, index});
  }
  return members;
}

TEST(RangeSet, JoinsRangesThatTouchWithinARunOnly) {
  RangeSet set;
  set.add({1, 0, 5});
  set.add({2, 5, 6});
  set.add({1, 7, 9});
  set.add({1, 5, 7});
  EXPECT_EQ(set.ranges(), (std::vector<Range>{{1, 0, 9}, {2, 5, 6}}));
}

TEST(RangeSet, AgreesWithAPlainSetThroughRandomChanges) {
  std::mt19937_64 random(7);
  RangeSet set;
  std::set<Position> plain;
  for (int step = 0; step < 5000; ++step) {
    const uint64_t first = random() % 40;
    const Range range{1 + random() % 3, first, first + 1 + random() % 6};
    const auto held = std::distance(plain.lower_bound(range.start()), plain.lower_bound(range.limit()));
    ASSERT_EQ(set.contains(range), static_cast<uint64_t>(held) == range.size());

    const uint64_t action = random() % 21;
    if (action == 0) {
      set.remove_before(range.start());
      plain.erase(plain.begin(), plain.lower_bound(range.start()));
    } else if (action % 2 == 0) {
      set.remove(range);
      plain.erase(plain.lower_bound(range.start()), plain.lower_bound(range.limit()));
    } else {
      set.add(range);
      for (uint64_t index = range.first; index < range.end; ++index) plain.insert({range.run, index});
    }
    ASSERT_EQ(members_of(set), plain);
    ASSERT_EQ(set.size(), plain.size());
  }
}

}  // namespace
}  // namespace framealign
