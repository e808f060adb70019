#include "switcher/lockstep/group_picker.h"

#include <algorithm>

namespace framealign::switcher {
namespace {
constexpr Duration kClose = GroupPicker::kSidestep / 4;
constexpr Duration kRemembered = 2 * kLongestDecoding;  // which bounds the pictures of a switcher that stops ticking
}  // namespace

void GroupPicker::add(Mark group) {
  groups_.push_back(group);
  while (groups_.front().due < group.due - kRemembered) groups_.pop_front();
}

bool GroupPicker::is_close_to_a_group(SwitcherTime time) const {
  return std::ranges::any_of(
      groups_, [&](const Mark& group) { return group.has_pictures && std::chrono::abs(group.due - time) < kClose; });
}

ClusterTime GroupPicker::pick(SwitcherTime due_by, ClusterTime held_from) {
  const Duration other = kSidestep - sidestep_;
  if (is_close_to_a_group(due_by - sidestep_) && !is_close_to_a_group(due_by - other)) sidestep_ = other;
  for (const Mark& group : groups_) {
    if (group.due <= due_by - sidestep_ && group.instant < held_from) picked_ = std::max(picked_, group.instant);
  }
  return picked_;
}

}  // namespace framealign::switcher
