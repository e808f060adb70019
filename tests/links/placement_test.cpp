#include "cluster/links/placement.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace framealign {
namespace {

constexpr int kCameras = 600;

// A letter for each node's rack, or a space for none, and a letter for its host. The first three have the seats.
View view_of(std::string_view racks, std::string_view hosts) {
  View view;
  for (size_t node = 0; node < hosts.size(); ++node) {
    view.members.push_back({.name = fmt::format("node{}", node),
                            .address = {std::string(1, hosts[node]), static_cast<uint16_t>(node + 1)},
                            .rack = std::string(racks[node] == ' ' ? 0 : 1, racks[node]),
                            .has_seat = node < 3});
  }
  return view;
}

std::string camera(int number) { return fmt::format("camera-{}", number); }

TEST(Placement, IsByTheHashAloneIfEveryNodeHasItsOwnHostOrAllShareOne) {
  for (const View& view : {view_of("     ", "abcde"), view_of("     ", "aaaaa")}) {
    for (int number = 0; number < kCameras; ++number) {
      const uint64_t seed = hash_of(bytes_of(camera(number)));
      const auto score = [&](const Member* member) { return hash_of(bytes_of(member->name), seed); };
      ASSERT_TRUE(std::ranges::is_sorted(rank_members(view, camera(number)), std::greater(), score));
    }
  }
}

TEST(Placement, TheFirstThreeAreInThreeRacksAndShareTheLoad) {
  const View view = view_of("xxxyyyzzz", "abcdefghi");
  std::map<std::string, int> held;
  for (int number = 0; number < kCameras; ++number) {
    const std::vector<const Member*> first = candidates_for(view, camera(number));
    ASSERT_EQ(first.size(), 3U);
    ASSERT_EQ((std::set{first[0]->rack, first[1]->rack, first[2]->rack}).size(), 3U);
    for (size_t rank = 0; rank < kCopies; ++rank) ++held[first[rank]->name];
  }
  for (const Member& member : view.members) EXPECT_NEAR(held[member.name], 2.0 * kCameras / 9, 35);
}

TEST(Placement, CandidatesStillHaveTwoPlacesWhenAnyOfThemFails) {
  const std::array cases{std::pair(view_of("xxxyyy", "abcdef"), Separation::domains),
                         std::pair(view_of("      ", "aaabbb"), Separation::domains),
                         std::pair(view_of("xxxxxx", "aaabbb"), Separation::hosts)};
  for (const auto& [view, apart] : cases) {
    for (int number = 0; number < kCameras; ++number) {
      const std::vector<const Member*> candidates = candidates_for(view, camera(number));
      ASSERT_EQ(separation(Location::of(*candidates[0]), Location::of(*candidates[1])), apart);
      for (const Member* failed : candidates) {
        Dispersal left;
        for (const Member* member : candidates) {
          if (member != failed) left.add(Location::of(*member));
        }
        ASSERT_EQ(left.widest(), apart);
      }
    }
  }
}

TEST(Placement, OneUnheardRackHidesNothingUnlessItCouldConduct) {
  const auto may_hide = [](const View& view, std::string_view unheard_hosts) {
    return may_hide_records(view.members, [&](const Member& member) {
      return unheard_hosts.find(member.address.host) != std::string_view::npos;
    });
  };
  EXPECT_FALSE(may_hide(view_of("xyzxyz", "abcdef"), "ad"));
  EXPECT_TRUE(may_hide(view_of("xyzxyz", "abcdef"), "de"));
  EXPECT_TRUE(may_hide(view_of("xxyxyy", "abcdef"), "abd"));
  EXPECT_TRUE(may_hide(view_of("xxxxxx", "abcdef"), "ef"));
  EXPECT_FALSE(may_hide(view_of("xxyxyy", "abcdef"), "a"));
}

}  // namespace
}  // namespace framealign
