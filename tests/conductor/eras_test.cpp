#include "cluster/conductor/eras.h"

#include <gtest/gtest.h>

#include <map>

#include "time/clock/era_change.h"

namespace framealign::conductor {
namespace {

// Whatever each has heard of, and whenever it begins.
void expect_no_shared_instant(size_t seats, uint32_t turns) {
  std::map<ClusterTime, std::pair<size_t, uint32_t>> owners;
  size_t shared = 0;
  for (uint32_t holder = 0; holder < seats * turns; ++holder) {
    const std::pair<size_t, uint32_t> owner(holder % seats, holder / seats);
    const Lot lot = Lot::of(owner.first, seats, {.holder = 1 + holder, .turn = owner.second});
    for (uint32_t second = 0; second < 600; ++second) {
      const uint32_t highest = 1 + (second * 37);
      for (const uint32_t era : {next_begun_era(highest, WallTime(second * 1s), lot), next_contested_era(highest, lot)})
        shared += owners.try_emplace(instant_in_era({}, era), owner).first->second != owner ? 1 : 0;
    }
  }
  EXPECT_EQ(shared, 0U);
}

TEST(Eras, NoTwoOfTheLastHoldersOfAnySeatsShareAnInstant) {
  expect_no_shared_instant(3, 10);
  expect_no_shared_instant(5, 6);
}

TEST(Eras, DISABLED_NorDoHoldersWithTenHandoversBetweenThem) { expect_no_shared_instant(3, 11); }

}  // namespace
}  // namespace framealign::conductor
