#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "testbed/check/verdict.h"
#include "testbed/drill/keys.h"
#include "testbed/scenario/plan.h"

namespace framealign::drill {

// Of the machines and outputs, those whose number leaves `place` when divided by `count`.
struct Slice {
  uint32_t place = 0;
  uint32_t count = 1;

  static Result<Slice> parse(std::string_view text);  // "2/8"
  bool holds(uint32_t index) const { return index % count == place; }
};

struct ShareOptions {
  std::vector<Address> nodes;  // all of the plan's
  std::vector<uint32_t> own_nodes;
  std::optional<Slice> own_clients;
  std::optional<Address> reference;  // needed with clients
  TrueTime capture_start{};          // since 1970, on the reference
  Duration drain = 15s;
  DrillKeys keys;
  std::filesystem::path record;
  std::filesystem::path folder;
  bool verbose = false;
};

// Runs one machine's share of a drill, with no word to the other shares. A share of nodes alone can be started again
// after a fault from outside, and finds its rings. Gives what failed, or nothing if it was interrupted.
Result<std::optional<std::vector<std::string>>> run_share(const Plan& plan, const ShareOptions& options);

}  // namespace framealign::drill
