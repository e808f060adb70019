#pragma once

#include <filesystem>
#include <optional>

#include "testbed/check/verdict.h"
#include "testbed/scenario/plan.h"

namespace framealign::drill {

// Where the network's faults are made.
enum class FaultLayer : uint8_t { automatic, packets, sockets };

struct DrillOptions {
  FaultLayer network = FaultLayer::automatic;
  std::optional<std::filesystem::path> record;
  std::filesystem::path folder;  // for the rings; empty: see Workspace::create()
  size_t strangers = 0;          // idle or garbage connections to hold open to the nodes
  bool status = false;           // have each node serve its status page
  bool verbose = false;          // show every process's log
};

// Runs a whole plan on this machine. Gives no verdict if it was interrupted.
Result<std::optional<Verdict>> run_drill(const Plan& plan, const DrillOptions& options);

}  // namespace framealign::drill
