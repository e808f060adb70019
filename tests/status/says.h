#pragma once

#include <gmock/gmock.h>

#include "apps/status/model/overview.h"

namespace framealign {

inline auto says(const std::string& words) { return testing::Field(&Problem::text, testing::HasSubstr(words)); }

}  // namespace framealign
