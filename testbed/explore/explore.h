#pragma once

#include <filesystem>
#include <optional>

#include "testbed/scenario/scenario.h"

namespace framealign::sim {

struct ExploreOptions {
  uint64_t first_seed = 1;
  uint64_t seeds = 1;
  size_t jobs = 1;
  std::optional<Scenario> scenario;  // run this one on each seed, and draw none
  bool hard_paths = false;
  bool blackouts = false;
  bool edges = false;
  bool scale = false;
  bool recordings = false;
  bool show_file = false;
  bool racks = false;
  bool buildings = false;
  bool networks = false;
  bool standbys = false;
  bool sites = false;
  bool shrink = true;
  bool stop_at_first = false;
  std::optional<std::filesystem::path> keep;  // a folder for every failing seed's scenario, as drawn
};

// Prints each failure and a summary to stderr, and the first failure as a scenario file to stdout. True if all held.
Result<bool> explore(const ExploreOptions& options);

}  // namespace framealign::sim
