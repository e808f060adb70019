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
    const auto is_over_its_half = [&](const auto& entry) {
      const auto places = static_cast<size_t>(std::ranges::count(sole_users_ | std::views::values, entry.second));
      return entry.second && entry.second != key && places > kMaxFamilies / 2;
    };
    const auto place = std::ranges::find_if(sole_users_, is_over_its_half);
    if (place == sole_users_.end()) return {};
    displaced = place->first;
    sole_users_.erase(place);
  }
  sole_users_.emplace(family, key);
  return {.has_place = true, .displaced = displaced};
}

}  // namespace framealign::beat
