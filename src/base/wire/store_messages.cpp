#include "base/wire/store_messages.h"

namespace framealign {

Duration age_of_bundle(const EntryHeader& header, ArrivalAge age) {
  return std::chrono::milliseconds(age) + header.bundle_offset * header.rate.period();
}

Range part_in_time(const EntryHeader& header, ArrivalAge age, ArrivalAge limit) {
  const Duration excess = age_of_bundle(header, age) - std::chrono::milliseconds(limit);
  const uint64_t too_old = excess < 0ns ? 0 : static_cast<uint64_t>(excess / header.rate.period()) + 1;
  const uint64_t skipped = age == kNoAge ? header.bundle_size : std::min<uint64_t>(too_old, header.bundle_size);
  return {header.run, header.bundle_first() + skipped, header.bundle_end()};
}

void append_range(std::vector<SlotRange>& list, uint32_t slot, Range range) {
  constexpr size_t kLookBack = 8;
  for (size_t back = 1; back <= std::min(list.size(), kLookBack); ++back) {
    SlotRange& item = list[list.size() - back];
    if (item.slot == slot && item.range.limit() == range.start()) {
      item.range.end = range.end;
      return;
    }
  }
  list.push_back({slot, range});
}

}  // namespace framealign
