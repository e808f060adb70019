#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/wire/codec.h"
#include "testbed/scenario/scenario.h"

namespace framealign::sim {

// What one simulation came to.
struct Trial {
  std::string symptom;  // empty if all held; the same for failures that look alike
  std::string detail;
  std::vector<std::string> rare_paths;
  Duration picture_freeze{};
  Duration worst_spread{};
  Duration simulated{};
  FRAMEALIGN_FIELDS(symptom, detail, rare_paths, picture_freeze, worst_spread, simulated)
};

// Simulates scenario(0) to scenario(count - 1), `jobs` at a time, and reports them in order until `report` returns
// false. Each runs in a process of its own, so a crash or an endless loop is one more failure.
Result<> run_trials(uint64_t count, size_t jobs, const std::function<Scenario(uint64_t)>& scenario,
                    const std::function<bool(uint64_t, const Trial&)>& report);

}  // namespace framealign::sim
