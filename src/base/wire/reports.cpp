#include "base/wire/reports.h"

#include <array>

namespace framealign {

std::string_view name_of(GapReason reason) {
  static constexpr std::array<std::string_view, kGapReasons> kNames{
      "late",    "awaiting_keyframe", "unsynced", "slow_output", "agent_overflow",
      "expired", "source_ended",      "lost",     "shed"};
  const auto index = static_cast<size_t>(reason);
  return index < kNames.size() ? kNames[index] : "unknown";
}

}  // namespace framealign
