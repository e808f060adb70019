#include "wire/entry.h"

#include "core/limits.h"

namespace framealign {
namespace {

// Keeps sums and differences of a peer's numbers far from overflow.
constexpr uint64_t kMaxIndex = uint64_t{1} << 48;
bool plausible(ClusterTime time) { return to_ns(time) >= 0 && to_ns(time) < int64_t{1} << 62; }

}  // namespace

bool EntryHeader::well_formed() const {
  return run > 0 && run < uint64_t{1} << 63 && index < kMaxIndex && kind <= EntryKind::end && rate.valid() &&
         rate.period() >= 100us && rate.period() <= 1h && bundle_size <= kMaxBundleFrames &&
         bundle_offset < bundle_size && bundle_offset <= index && seq >= bundle_first() && seq < bundle_end() &&
         plausible(bundle_time) && plausible(instant) && plausible(tick) && plausible(capture) &&
         bundle_time <= instant;
}

}  // namespace framealign
