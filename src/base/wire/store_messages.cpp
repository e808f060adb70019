#include "base/wire/store_messages.h"

namespace framealign {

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
