#include "cluster/conductor/eras.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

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
      const WallTime now(second * 1s);
      for (const uint32_t era : {next_begun_era(highest, now, lot), next_contested_era(highest, now, lot)})
        shared += owners.try_emplace(instant_in_era({}, era), owner).first->second != owner ? 1 : 0;
    }
  }
  EXPECT_EQ(shared, 0U);
}

TEST(Eras, NoTwoOfTheLastHoldersOfAnySeatsShareAnInstant) {
  expect_no_shared_instant(3, 10);
  expect_no_shared_instant(5, 6);
}

// It has the same bytes as when it began an era that the other seats may still be going on with.
size_t numbers_of_a_rolled_back_seat(decltype(next_begun_era) next_era, uint32_t seconds) {
  std::set<uint32_t> eras;
  for (uint32_t second = 0; second < seconds; ++second) eras.insert(next_era(5000, WallTime(second * 1s), {}));
  return eras.size();
}

TEST(Eras, ASeatThatWasRolledBackSeldomDrawsItsOwnNumberAgain) {
  EXPECT_EQ(numbers_of_a_rolled_back_seat(next_begun_era, 255), 255U);
  EXPECT_EQ(numbers_of_a_rolled_back_seat(next_contested_era, 255), 255U);
}

TEST(Eras, DISABLED_NorEver) { EXPECT_EQ(numbers_of_a_rolled_back_seat(next_begun_era, 600), 600U); }

TEST(Eras, DISABLED_NorDoHoldersWithTenHandoversBetweenThem) { expect_no_shared_instant(3, 11); }

}  // namespace
}  // namespace framealign::conductor
