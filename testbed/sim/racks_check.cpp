#include "testbed/sim/racks_check.h"

#include <algorithm>
#include <ranges>

#include "cluster/links/placement.h"
#include "testbed/check/faults.h"
#include "testbed/check/payloads.h"

namespace framealign::sim {
namespace {

bool takes_the_vote(const framealign::Event& event) {
  if (event.kind == EventKind::partition) return event.from <= Peers::nodes;
  return event.kind == EventKind::kill || event.kind == EventKind::power_loss || event.kind == EventKind::pause;
}

}  // namespace

RacksCheck::RacksCheck(const Plan& plan, SimStage& stage)
    : plan_(plan), unacknowledged_(plan.cameras.size()), faults_(plan.nodes.size()), without_vote_(plan.nodes.size()) {
  if (!applies()) return;
  for (const NodePlan& node : plan.nodes) {
    const uint32_t rack = domain_of(node.index, plan.scenario.cluster.racks);
    stage.drive_of(node.index).on_written = [this, rack](const std::vector<Bytes>& pieces) {
      for (const Bytes& piece : pieces) {
        if (piece.view().size() == kLabelBytes) racks_by_payload_[hash_of(piece.view())].insert(rack);
      }
    };
  }
}

void RacksCheck::note_event(const EventInfo& info) {
  const EventKind kind = info.event.kind;
  if (info.event.target.kind != TargetKind::node || kind == EventKind::step_clock || kind == EventKind::change_drift)
    return;
  const TrueTime recovered = checking::later_by(info.until, checking::kNodeRecovery);
  faults_[info.event.target.first].add(
      {kind == EventKind::add_node ? TrueTime{} : info.from - from_seconds(info.event.notice_s), recovered});
  if (takes_the_vote(info.event)) without_vote_[info.event.target.first].add({info.from, recovered});
}

bool RacksCheck::was_out_throughout(uint32_t rack, checking::Span span) const {
  return std::ranges::all_of(plan_.nodes | std::views::take(plan_.first_nodes), [&](const NodePlan& node) {
    if (domain_of(node.index, plan_.scenario.cluster.racks) != rack) return true;
    const auto out = without_vote_[node.index].first_overlap({span.from, span.from});
    return out && out->until >= span.until;
  });
}

// Only a conductor can admit a node, and one rack elects none once all the others are out.
bool RacksCheck::has_yet_to_join(const NodePlan& node, TrueTime time) const {
  if (node.index < plan_.first_nodes) return false;
  if (faults_[node.index].all().empty()) return true;
  const checking::Span since_expected{faults_[node.index].all().front().until, time};
  const uint32_t racks = plan_.scenario.cluster.racks.value_or(1);
  const auto out = std::ranges::count_if(std::views::iota(0U, racks),
                                         [&](uint32_t rack) { return was_out_throughout(rack, since_expected); });
  return out > 1 && out + 1 >= racks;
}

bool RacksCheck::was_alone(uint32_t rack, TrueTime time) const {
  return std::ranges::all_of(plan_.nodes, [&](const NodePlan& node) {
    return domain_of(node.index, plan_.scenario.cluster.racks) == rack || node.is_arbiter ||
           faults_[node.index].overlaps({time, time}) || has_yet_to_join(node, time);
  });
}

void RacksCheck::take(const CaptureBatch& batch) {
  if (!applies()) return;
  for (const TakenRow& row : batch.taken) unacknowledged_[row.camera][{row.run, row.index}] = row.hash;
  for (const SavedRow& row : batch.saved) {
    std::map<Position, uint64_t>& frames = unacknowledged_[row.camera];
    const auto end = frames.lower_bound({row.run, row.end});
    for (auto frame = frames.lower_bound({row.run, row.first}); frame != end; frame = frames.erase(frame)) {
      const std::set<uint32_t> racks = std::move(racks_by_payload_[frame->second]);
      racks_by_payload_.erase(frame->second);
      if (racks.size() < kCopies) suspects_.push_back({row, racks});
    }
  }
}

std::optional<std::string> RacksCheck::failure() const {
  for (const auto& [saved, racks] : suspects_) {
    if (!racks.empty() && was_alone(*racks.begin(), saved.heard)) continue;
    return fmt::format(
        "camera {} run {}: a frame from index {} on was acknowledged at {:.3f} s with copies in {} of the racks",
        saved.camera, saved.run, saved.first, to_seconds(saved.heard.time_since_epoch()), racks.size());
  }
  return std::nullopt;
}

}  // namespace framealign::sim
