#pragma once

#include <cmath>
#include <initializer_list>

#include "testbed/scenario/random.h"

namespace framealign::sim {

// Draws that read well in a scenario file.
class Dice : public Random {
 public:
  using Random::Random;

  // Repeat an option to favour it.
  template <class T>
  T one_of(std::initializer_list<T> options) {
    return *(options.begin() + below(options.size()));
  }
  uint32_t whole(uint32_t low, uint32_t high) { return low + static_cast<uint32_t>(below(high - low + 1)); }
  double decimal(double low, double high) { return to_thousandths(between(low, high)); }
  // As likely in each decade.
  double magnitude(double low, double high) { return to_thousandths(low * std::pow(high / low, fraction())); }

  static double to_thousandths(double value) { return std::round(value * 1000) / 1000; }
};

}  // namespace framealign::sim
