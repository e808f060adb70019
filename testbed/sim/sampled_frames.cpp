#include "testbed/sim/sampled_frames.h"

#include "base/core/limits.h"

namespace framealign::sim {
namespace {

constexpr uint64_t kStep = 10;

}  // namespace

void SampledFrames::take(const CaptureBatch& batch) {
  for (const TakenRow& row : batch.taken) {
    if (row.seq % kStep != 0) continue;
    BySeq& samples = of(row.camera);
    samples[{row.run, row.seq}] = {row.index, row.captured};
    while (samples.begin()->second.captured < row.captured - kept_) samples.erase(samples.begin());
  }
  for (const SavedRow& row : batch.saved) {
    BySeq& samples = of(row.camera);
    const auto end = samples.lower_bound({row.run, row.end + kMaxBundleFrames});
    const uint64_t first = row.first - std::min<uint64_t>(row.first, kMaxBundleFrames);
    for (auto each = samples.lower_bound({row.run, first}); each != end; ++each) {
      Sample& sample = each->second;
      if (row.first <= sample.index && sample.index < row.end) sample.saved_at = std::min(sample.saved_at, row.heard);
    }
  }
}

}  // namespace framealign::sim
