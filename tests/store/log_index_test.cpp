#include "node/store/index/log_index.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace framealign {
namespace {

TEST(LogIndex, AgreesWithAPlainMapThroughRandomChanges) {
  std::mt19937_64 random(3);
  LogIndex index;
  std::map<Position, uint64_t> plain;
  for (uint64_t step = 0; step < 20000; ++step) {
    const Position position{1 + random() % 2, random() % 60};
    const auto expected = plain.lower_bound(position);
    const auto found = index.first_from(position);
    ASSERT_EQ(found.has_value(), expected != plain.end());
    if (found) {
      ASSERT_EQ(std::pair(found->position, found->held->offset), std::pair(expected->first, expected->second));
    }
    if (!plain.contains(position)) {
      ASSERT_EQ(index.find(position), nullptr);
      index.insert(position, {.offset = step});
      plain[position] = step;
    } else if (random() % 4 == 0) {
      index.erase(position);
      plain.erase(position);
    }
  }
}

TEST(LogIndex, EntriesStayInPlaceWhileStretchesComeAndGoAcrossPages) {
  std::mt19937_64 random(4);
  LogIndex index;
  std::map<Position, const Held*> plain;
  for (uint64_t step = 0; step < 3000; ++step) {
    const uint64_t first = random() % 300;
    const Range range{1 + random() % 2, first, first + 1 + random() % 80};
    if (random() % 2 == 0) {
      index.erase(range);
      plain.erase(plain.lower_bound(range.start()), plain.lower_bound(range.limit()));
    }
    for (Position next = range.start(); step % 3 == 0 && next < range.limit(); next.index += 1 + step % 2) {
      if (!plain.contains(next)) plain[next] = &index.insert(next, {.offset = next.index});
    }
    const Range asked{1 + random() % 2, random() % 100, 100 + random() % 300};
    std::map<Position, const Held*> visited;
    index.for_each(asked, [&](Position position, const Held& held) {
      if (held.offset == position.index) visited[position] = &held;
    });
    ASSERT_EQ(visited, std::map(plain.lower_bound(asked.start()), plain.lower_bound(asked.limit())));
  }
}

TEST(LogIndex, FindsTheBundleAndTheKeyframeBeforeATime) {
  LogIndex index;
  // Bundles: {0}, {1, 2, 3}, {4, 5, 6}.
  for (uint64_t at = 0; at < 7; ++at)
    index.insert({1, at}, {.time = ClusterTime(10ms + 10ms * ((at + 2) / 3)), .key = at == 0});
  EXPECT_EQ(index.last_before(ClusterTime(10ms), false), Position{});
  EXPECT_EQ(index.last_before(ClusterTime(30ms), false), (Position{1, 1}));
  EXPECT_EQ(index.last_before(ClusterTime(31ms), false), (Position{1, 4}));
  EXPECT_EQ(index.last_before(ClusterTime(31ms), true), (Position{1, 0}));
}

TEST(LogIndex, ATimeAmongAnOpenGopsLeadingFramesNeedsTheKeyframeBefore) {
  LogIndex index;
  // Bundles: {0}, {1, 2, 3}, {4, 5, 6}, {7}.
  for (uint64_t at = 0; at < 8; ++at)
    index.insert({1, at}, {.time = ClusterTime(10ms + 10ms * ((at + 2) / 3)), .key = at % 4 == 0});
  EXPECT_EQ(index.last_before(ClusterTime(31ms), true), (Position{1, 0}));
  EXPECT_EQ(index.last_before(ClusterTime(41ms), true), (Position{1, 4}));
}

TEST(LogIndex, TheKeyframeOfRunsThatGoOnAfterStillsIsInAnEarlierRun) {
  LogIndex index;
  for (RunId run = 1; run <= 4; ++run) {
    for (uint64_t at = 0; at < 3; ++at) {
      const bool key = (run == 1 && at == 1) || (run == 4 && at == 0);
      index.insert({run, at}, {.time = ClusterTime(10s * run + 1s * at), .key = key});
    }
  }
  EXPECT_EQ(index.last_before(ClusterTime(32s), true), (Position{1, 1}));
  EXPECT_EQ(index.last_before(ClusterTime(32s), false), (Position{3, 1}));
  EXPECT_EQ(index.last_before(ClusterTime(42s), true), (Position{4, 0}));
}

TEST(LogIndex, ANewerRunWithEarlierTimesHidesNothing) {
  LogIndex index;
  for (uint64_t at = 0; at < 5; ++at) index.insert({1, at}, {.time = ClusterTime(100ms + 10ms * at)});
  index.insert({2, 0}, {.time = ClusterTime(50ms)});
  EXPECT_EQ(index.last_before(ClusterTime(125ms), false), (Position{1, 2}));
  EXPECT_EQ(index.last_before(ClusterTime(200ms), false), (Position{2, 0}));
}

TEST(LogIndex, LooksForAFrameInAllThatItHoldsOfItsBundle) {
  LogIndex index;
  for (const uint64_t at : {0, 2, 3, 4}) index.insert({1, at}, {.time = ClusterTime(10ms * ((at + 2) / 3))});
  EXPECT_EQ(index.bundles_around({1, 3}), (std::vector<Position>{{1, 2}, {1, 3}}));
  EXPECT_EQ(index.bundles_around({1, 1}), (std::vector<Position>{{1, 0}, {1, 2}, {1, 3}}));
  EXPECT_TRUE(index.bundles_around({2, 1}).empty());
}

}  // namespace
}  // namespace framealign
