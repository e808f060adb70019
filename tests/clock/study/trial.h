#pragma once

#include <cstdint>

#include "clock/study/conditions.h"

namespace framealign::study {

// Over one or more seeds. Each reading is of the present moment, so none has the benefit of hindsight.
struct Score {
  int seeds = 0;
  double error_ms = 0;  // this and the next: the worst while certified
  double bound_ms = 0;
  double any_error_ms = 0;  // certified or not
  double on_share_sum = 0;
  double first_lapse_s = std::numeric_limits<double>::infinity();
  int out_of_bound_seeds = 0;
  double out_by_ms = 0;
  int wrong_seeds = 0;
  double wrong_s = 0;  // the worst seed's time certified with an error over its target
  double probe_rate_sum = 0;

  void add(const Score& other);
  double on_share() const { return on_share_sum / seeds; }
  bool meets(const Target& target) const;
};

// Runs the estimator that ships, at the probe rate that it asks for.
Score run_trial(const Condition& condition, uint64_t seed);

}  // namespace framealign::study
