// A cursor counts one cluster's frames, and comes from outside like any input.
#include <gmock/gmock.h>

#include <numeric>

#include "playout/output/cursor.h"
#include "show/rig.h"

namespace framealign::rig {
namespace {

class CursorOriginTest : public testing::Test, protected Rig {
 protected:
  CursorOriginTest() {
    restart_nodes_as({.cluster = 1});
    on_air(add_machine());
    const Viewer& first = add_viewer({.cameras = {"camera"}, .mode = OutputMode::complete});
    world.run_for(3s);
    cursor = decode_cursor(first.output->cursor()).value();
  }

  void restart_nodes_as(const RingOwner& owner) {
    for (const Seat& seat : seats) seat.computer->lose_power();
    for (size_t index = 0; index < seats.size(); ++index) {
      seats[index].ring_owner = owner;
      start_node(index);
    }
    world.run_for(10s);
  }

  const Viewer& resume() {
    const Viewer& viewer = add_viewer({.mode = OutputMode::complete, .cursor = encode_cursor(cursor)});
    world.run_for(5s);
    return viewer;
  }

  Cursor cursor;
};

TEST_F(CursorOriginTest, AnotherClustersIsRefusedAndMovesNoTime) {
  ASSERT_EQ(cursor.cluster, 1U);
  cursor.cluster = 7;
  cursor.era += 5;
  cursor.last_instant += 1h;
  const uint32_t era = seats[0].node->report().view.era;
  const Viewer& viewer = resume();
  EXPECT_TRUE(viewer.output->is_refused());
  EXPECT_THAT(viewer.output->problem(), testing::HasSubstr("another cluster"));
  EXPECT_THAT(viewer.groups, testing::IsEmpty());
  EXPECT_EQ(seats[0].node->report().view.era, era);
}

TEST_F(CursorOriginTest, OneFromBeforeAChangeOfKeysGoesOn) {
  restart_nodes_as({.cluster = 2, .adopts = true});
  restart_nodes_as({.cluster = 2});
  const Viewer& viewer = resume();
  EXPECT_GT(viewer.frames(), 0U);
  EXPECT_EQ(decode_cursor(viewer.output->cursor()).value().cluster, 2U);
}

TEST_F(CursorOriginTest, SoDoesItOnceEveryDiskHasBeenReplaced) {
  restart_nodes_as({.cluster = 2, .adopts = true});
  for (size_t index = 0; index < seats.size(); ++index) {
    seats[index].computer->lose_power();
    seats[index].drive->contents() = {};
    seats[index].ring_owner = {.cluster = 2};
    start_node(index);
    world.run_for(10s);
  }
  EXPECT_GT(resume().frames(), 0U);
}

TEST_F(CursorOriginTest, OneThatNamesNoClusterGoesOn) {
  cursor.cluster = 0;
  EXPECT_GT(resume().frames(), 0U);
}

TEST_F(CursorOriginTest, OneThatRepeatsAStrayGoesOn) {
  cursor.tracks.at(0).strays = {5, 5};
  EXPECT_GT(resume().frames(), 0U);
}

TEST_F(CursorOriginTest, OneWithImpossibleStraysIsDamaged) {
  std::vector<RunId>& strays = cursor.tracks.at(0).strays;
  strays.resize(600'000);
  std::iota(strays.begin(), strays.end(), 1);
  EXPECT_FALSE(decode_cursor(encode_cursor(cursor)));
}

}  // namespace
}  // namespace framealign::rig
