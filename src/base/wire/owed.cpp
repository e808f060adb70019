#include "base/wire/owed.h"

#include "base/core/limits.h"

namespace framealign {

bool HeldCameras::includes(const std::string& camera) {
  if (answers_.size() > kMaxCamerasPerNode) forget_answers();
  const auto [answer, is_new] = answers_.try_emplace(camera);
  if (is_new) answer->second = key_allows(key_cameras_, camera) && choice_.includes(camera);
  return answer->second;
}

bool has_same_cameras(const Hold& one, const Hold& other) {
  return one.cameras == other.cameras && one.key_cameras == other.key_cameras;
}

RangeSet set_of(const std::vector<Range>& ranges) {
  std::vector<Range> sorted = ranges;  // or a peer's order would decide the cost
  if (!std::ranges::is_sorted(sorted, {}, &Range::start)) std::ranges::sort(sorted, {}, &Range::start);
  RangeSet set;
  for (const Range& range : sorted) set.add(range);
  return set;
}

RangeSet owed(const HeldCamera* progress, RangeSet entries) {
  if (progress == nullptr) return entries;
  entries.remove_before({progress->floor, 0});
  if (entries.empty()) return entries;
  const RunId first = entries.ranges().front().run;
  const RunId last = entries.ranges().back().run;
  std::vector<Range> settled;
  std::ranges::copy_if(progress->kept, std::back_inserter(settled),
                       [&](const Range& range) { return first <= range.run && range.run <= last; });
  for (const auto& [missed, loss] : progress->missed) {
    if (loss != Loss::lost && loss != Loss::expired) settled.push_back(missed);
  }
  return entries.without(set_of(settled));
}

RangeSet owed_on_resuming(const HeldCamera* progress, const RangeSet& entries) {
  if (progress == nullptr || progress->resumes_from.empty()) return {};
  std::vector<Range> rests;
  rests.reserve(progress->resumes_from.size());
  for (const auto& [run, index] : progress->resumes_from) rests.push_back({run, index, ManifestRun::kOpen});
  return entries.shared_with(set_of(rests));
}

}  // namespace framealign
