#pragma once

#include <cstdint>
#include <string_view>

#include "base/core/bytes.h"
#include "base/core/time.h"
#include "base/toml_reader/table_reader.h"

namespace framealign {

// SplitMix64. The standard library's distributions differ between versions, and one seed must give one show.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}
  // A stream of its own for each purpose, so that one more machine or event leaves the other draws as they were.
  Random(uint64_t seed, std::string_view purpose, uint64_t index = 0)
      : state_(hash_of(bytes_of(purpose), Random(seed).next() + index)) {}

  // A stream for one part of what this one is for. It is the same however many others were made before it.
  Random part(std::string_view purpose, uint64_t index = 0) const { return {state_, purpose, index}; }

  uint64_t next() {
    uint64_t mixed = state_ += 0x9e3779b97f4a7c15;
    mixed = (mixed ^ (mixed >> 30)) * 0xbf58476d1ce4e5b9;
    mixed = (mixed ^ (mixed >> 27)) * 0x94d049bb133111eb;
    return mixed ^ (mixed >> 31);
  }
  uint64_t below(uint64_t count) { return next() % count; }
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }  // in [0, 1)
  double between(double low, double high) { return low + ((high - low) * fraction()); }
  double within(NumberRange range) { return between(range.low, range.high); }
  bool chance(double share) { return fraction() < share; }
  Duration up_to(Duration most) {
    return most > 0ns ? Duration(static_cast<int64_t>(fraction() * static_cast<double>(most.count()))) : 0ns;
  }

 private:
  uint64_t state_;
};

}  // namespace framealign
