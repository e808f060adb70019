#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "testbed/check/verdict.h"
#include "testbed/drill/reference_clock.h"

namespace framealign::drill {

struct MergeOptions {
  std::vector<std::filesystem::path> shares;
  std::optional<std::filesystem::path> faults;  // [[events]] that were caused from outside
  std::optional<std::filesystem::path> record;
};

struct MergedVerdict {
  Verdict verdict;             // judged as if the reference had no error
  ReferenceError reference;    // the worst of any one machine
  Duration bare_timer_late{};  // the worst of any machine with outputs

  std::string text() const;
  std::string json() const;
};

// Checks the shares of one drill as a whole.
Result<MergedVerdict> merge_shares(const MergeOptions& options);

}  // namespace framealign::drill
