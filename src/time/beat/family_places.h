#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>

namespace framealign::beat {

inline constexpr size_t kMaxFamilies = 16;

// Shares the places for families of rates among keys. When all are taken, the key that has most gives one up.
class FamilyPlaces {
 public:
  struct Admission {
    bool has_place = false;
    std::optional<uint64_t> displaced;  // the family that gave its place up
  };

  Admission admit(uint64_t family, uint64_t key);
  void release(uint64_t family) { sole_users_.erase(family); }

 private:
  std::map<uint64_t, std::optional<uint64_t>> sole_users_;  // of each family; none if several keys use it
};

}  // namespace framealign::beat
