#include "base/wire/entry.h"

#include "base/core/limits.h"

namespace framealign {

std::string_view name_of(Basis basis) {
  constexpr std::array<std::string_view, 4> kNames{"none", "measured", "declared", "assumed"};
  return kNames.at(static_cast<size_t>(basis));
}

bool EntryHeader::well_formed() const {
  constexpr uint64_t kMaxIndex = uint64_t{1} << 48;
  return run > 0 && run < uint64_t{1} << 63 && index < kMaxIndex && kind <= EntryKind::end && plausible_rate(rate) &&
         bundle_size <= kMaxBundleFrames && bundle_offset < bundle_size && bundle_offset <= index &&
         seq >= bundle_first() && seq < bundle_end() && (kind != EntryKind::end || bundle_size == 1) &&
         plausible_time(bundle_time) && plausible_time(instant) && plausible_time(tick) && plausible_time(capture) &&
         bundle_time <= instant && basis <= Basis::assumed && (basis != Basis::assumed || kind == EntryKind::unsynced);
}

}  // namespace framealign
