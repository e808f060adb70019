#include "testbed/sim/copies_check.h"

#include <algorithm>
#include <ranges>

#include "testbed/sim/ring_contents.h"

namespace framealign::sim {

void CopiesCheck::look() {
  const auto nodes = std::views::iota(0U, static_cast<uint32_t>(judged_.size()));
  const auto has_yet_to_catch_up = [&](uint32_t node) { return judged_[node] != stage_.disk_lost_at(node); };
  for (const uint32_t node : nodes | std::views::filter(has_yet_to_catch_up)) {
    const Node* running = stage_.awake_node(node);
    if (running == nullptr || !running->report().ready) continue;
    judged_[node] = stage_.disk_lost_at(node);
    // It cannot know of a disk that was lost after it had asked.
    const auto was_lost_since = [&](uint32_t other) { return stage_.disk_lost_at(other) > judged_[node]; };
    if (!failure_ && std::ranges::none_of(nodes, was_lost_since)) count_copies(node, judged_[node]);
  }
}

void CopiesCheck::count_copies(uint32_t ready_node, TrueTime saved_before) {
  std::vector<std::map<std::string, RangeSet>> disks(plan_.nodes.size());
  for (const NodePlan& node : plan_.nodes) {
    auto& domain = disks[domain_of(node.index, plan_.scenario.cluster.racks)];
    for (const auto& [camera, entries] : intact_entries_on(stage_.drive_of(node.index), {}, stage_.cluster_id()))
      domain[camera].add(entries);
  }
  const TrueTime oldest = stage_.now() - from_seconds(plan_.scenario.cluster.history_s);
  for (const CameraPlan& camera : plan_.cameras) {
    for (const auto& [name, frame] : frames_.of(camera.index)) {
      const auto has_it = [&](auto& disk) { return disk[camera.name].contains(Range::of({name.run, frame.index})); };
      if (frame.captured < oldest || frame.saved_at > saved_before || std::ranges::count_if(disks, has_it) != 1)
        continue;
      failure_ = fmt::format("node {} is ready, but camera {} run {} seq {}, which is {:.1f} s old, has one copy",
                             ready_node, camera.index, name.run, name.index, to_seconds(stage_.now() - frame.captured));
      return;
    }
  }
}

}  // namespace framealign::sim
