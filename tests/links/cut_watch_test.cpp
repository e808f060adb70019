#include "cluster/links/cut_watch.h"

#include <gtest/gtest.h>

#include <random>

namespace framealign {
namespace {

// A link that sends a packet every 50 ms, and is never silent for long.
class LossyNetworks : public testing::Test {
 protected:
  int moves_in(Duration span, int loss_percent) {
    int moves = 0;
    for (const MachineTime end = now_ + span; now_ < end; now_ += 50ms) {
      ++path_.packets_sent;
      path_.packets_resent += std::cmp_less(random_() % 100, loss_percent) ? 1 : 0;
      if (!watch_.is_cut(path_, true, now_)) continue;
      ++moves;
      path_ = {};
      watch_.note_dialed(now_);
    }
    return moves;
  }

 private:
  std::minstd_rand random_{1};
  MachineTime now_;
  LinkFacts path_;
  CutWatch watch_;
};

TEST_F(LossyNetworks, ALinkLeavesOneThatLosesAThirdOfItsPacketsEachTime) {
  for (int episode = 0; episode < 10; ++episode) {
    EXPECT_EQ(moves_in(10s, 0), 0);
    EXPECT_GT(moves_in(2s, 33), 0);
  }
}

TEST_F(LossyNetworks, DISABLED_ALinkLeavesOneThatLosesAFifthBeforeARecorderHasPausedTooLong) {
  for (int episode = 0; episode < 20; ++episode) {
    EXPECT_EQ(moves_in(20s, 0), 0);
    EXPECT_GT(moves_in(2s, 20), 0);
  }
}

TEST_F(LossyNetworks, ItSoonStaysIfBothLoseAsMuch) {
  EXPECT_LE(moves_in(10min, 5), 3);
  EXPECT_LE(moves_in(10min, 20), 10);
}

}  // namespace
}  // namespace framealign
