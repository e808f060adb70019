#include "media/framing/parameter_sets.h"

#include <algorithm>
#include <set>
#include <utility>

namespace framealign::media {
namespace {
constexpr size_t kLargestSet = 4096;
}  // namespace

void ParameterSets::learn(const PictureHead& head) {
  bool new_sequence = false;
  for (const ByteView set : head.parameter_sets) {
    if (set.size() > kLargestSet) continue;
    const ParameterSetId id = id_of_parameter_set(codec_, set);
    // The last sequence's other PPSs may mean nothing in this one.
    if (is_picture_set(id) && std::exchange(new_sequence, false)) {
      std::erase_if(sets_, [](const auto& known) { return is_picture_set(known.first); });
    }
    new_sequence = new_sequence || (!is_picture_set(id) && !std::ranges::equal(set, sets_[id]));
    sets_[id].assign(set.begin(), set.end());
  }
}

bool ParameterSets::usable() const {
  std::set<unsigned> types;
  for (const auto& [id, set] : sets_) types.insert(id.first);
  return types.size() == (codec_ == Codec::hevc ? 3 : 2);
}

void ParameterSets::complete(std::vector<std::byte>& keyframe) const {
  const PictureHead head = read_picture_head(codec_, keyframe);
  std::set<ParameterSetId> own;
  for (const ByteView set : head.parameter_sets) own.insert(id_of_parameter_set(codec_, set));
  if (std::ranges::all_of(sets_, [&](const auto& known) { return own.contains(known.first); })) return;
  // A decoder may forget a PPS on reading an SPS, so the sets go in whole and in order, after any that the frame has.
  size_t at = head.sets_at;
  if (!head.parameter_sets.empty()) {
    at = static_cast<size_t>(head.parameter_sets.back().data() - keyframe.data()) + head.parameter_sets.back().size();
  }
  std::vector<std::byte> all;
  for (const auto& [id, set] : sets_) append_unit(all, set);
  keyframe.insert(keyframe.begin() + static_cast<ptrdiff_t>(at), all.begin(), all.end());
}

}  // namespace framealign::media
