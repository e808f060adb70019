#include "node/store/numbered_drafts.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr uint64_t kMostIndex = uint64_t{1} << 62;
constexpr size_t kMostRangesTold = 4096;

RangeSet set_of(Range range) {
  RangeSet set;
  set.add(range);
  return set;
}

}  // namespace

Result<> NumberedDrafts::add(const Numbering& numbering) {
  const Range drafts = numbering.drafts;
  if (drafts.first >= drafts.end || drafts.end > kMostIndex || numbering.first.index > kMostIndex)
    return failure("an account's numbering is malformed");
  // An agent tells of a stretch again as it grows.
  const auto same =
      std::ranges::find(known_, numbering.first, [](const Known& known) { return known.numbering.first; });
  if (same != known_.end()) {
    same->numbering = numbering;
    return {};
  }
  if (known_.size() == Numbering::kMostKept) known_.erase(known_.begin());
  known_.push_back({numbering});
  return {};
}

std::vector<Numbering> NumberedDrafts::numberings_from(RunId run) const {
  std::vector<Numbering> numberings;
  for (const Known& known : known_) {
    if (known.numbering.first.run >= run) numberings.push_back(known.numbering);
  }
  return numberings;
}

void NumberedDrafts::note_overwriting(Range entries) {
  for (auto& [numbering, overwritten] : known_) {
    if (entries.run == numbering.first.run) overwritten.add(set_of(entries).shared_with(set_of(numbering.entries())));
  }
}

std::vector<Range> NumberedDrafts::ever_saved(const RangeSet& saved_entries) const {
  std::vector<Range> drafts = assumed_;
  for (const auto& [numbering, overwritten] : known_) {
    RangeSet saved = set_of(numbering.entries()).shared_with(saved_entries);
    saved.add(overwritten);
    for (const Range& range : saved.ranges()) {
      const uint64_t first = numbering.drafts.first + (range.first - numbering.first.index);
      if (drafts.size() < kMostRangesTold) drafts.push_back({numbering.drafts.run, first, first + range.size()});
    }
  }
  return drafts;
}

}  // namespace framealign
