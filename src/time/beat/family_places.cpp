#include "time/beat/family_places.h"

#include <algorithm>
#include <ranges>

namespace framealign::beat {

FamilyPlaces::Admission FamilyPlaces::admit(uint64_t family, uint64_t key) {
  if (const auto known = sole_users_.find(family); known != sole_users_.end()) {
    if (known->second != key) known->second.reset();
    return {.has_place = true};
  }
  std::optional<uint64_t> displaced;
  if (sole_users_.size() >= kMaxFamilies) {
    const auto places_of = [&](std::optional<uint64_t> user) {
      return user ? std::ranges::count(sole_users_ | std::views::values, user) : 0;
    };
    const auto place =
        std::ranges::max_element(sole_users_, {}, [&](const auto& each) { return places_of(each.second); });
    if (places_of(place->second) <= places_of(key) + 1) return {};
    displaced = place->first;
    sole_users_.erase(place);
  }
  sole_users_.emplace(family, key);
  return {.has_place = true, .displaced = displaced};
}

}  // namespace framealign::beat
