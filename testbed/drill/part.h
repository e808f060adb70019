#pragma once

#include <filesystem>

#include "base/core/result.h"

namespace framealign::drill {

// The whole life of one process that a drill starts: a node, an agent, a generator or an output. It returns only on an
// error, or when the drill has gone.
Result<> run_part(const std::filesystem::path& briefing);

}  // namespace framealign::drill
