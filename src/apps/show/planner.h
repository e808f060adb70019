#pragma once

#include <filesystem>

#include "apps/show/plan.h"

namespace framealign::show {

// A block's keys are its command's options, and that command's own parser checks them, so this needs the commands of
// framealign-media. It looks at nothing but the file, so every machine gives the same answer: a plan, or "FILE:LINE:
// ...".
Result<Plan> make_plan(const std::filesystem::path& file);

}  // namespace framealign::show
