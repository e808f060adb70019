#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "testbed/check/verdict.h"
#include "testbed/scenario/scenario.h"
#include "testbed/sim/gauges.h"

namespace framealign::sim {

struct SimOptions {
  std::optional<std::filesystem::path> record;
  std::optional<Severity> log;  // prints lines of at least this severity to stderr, and each event
  uint64_t most_events = UINT64_MAX;
  std::function<void(Duration simulated)> on_progress;  // virtual time has moved on
};

struct Outcome {
  Verdict verdict;
  ClockTruth clocks;
  std::vector<NodeLoad> loads;
  World::Counts rare_paths;
  Duration simulated{};  // locking and draining included
  uint64_t events = 0;
  double cpu_s = 0;

  std::string text() const;
  std::string json() const;
};

// Runs a scenario in virtual time. The error is a record folder that could not be made, or too many events.
Result<Outcome> simulate(const Scenario& scenario, const SimOptions& options = {});

}  // namespace framealign::sim
