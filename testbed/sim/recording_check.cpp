#include "testbed/sim/recording_check.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/wire/manifest.h"
#include "testbed/check/faults.h"
#include "testbed/sim/ring_contents.h"

namespace framealign::sim {
namespace {

constexpr Duration kLongestStandstill = 3min;
constexpr Duration kRepeatInterval = 20s;
constexpr Duration kOperatorsDelay = 3s;
constexpr uint64_t kLeastRoom = uint64_t{64} << 20;  // a ring grows by whole segments

bool cuts_off(EventKind kind) {
  constexpr std::array kKinds{EventKind::kill, EventKind::power_loss, EventKind::pause, EventKind::partition,
                              EventKind::unreadable_disk};
  return std::ranges::count(kKinds, kind) > 0;
}

}  // namespace

RecordingCheck::RecordingCheck(const Plan& plan, SimStage& stage, TrueTime capture_start)
    : plan_(plan),
      stage_(stage),
      start_(capture_start),
      rule_(plan.cameras.size(), plan.recordings.size(), capture_start, from_seconds(plan.scenario.cluster.history_s)),
      operator_(
          stage.start_operator(), stage.nodes_to_call(), [&stage] { return stage.now(); },
          [this](TrueTime asked) { note_safe(asked); }) {
  for (const CameraPlan& camera : plan.cameras) {
    if (camera.standby_of) rule_.note_standby(*camera.standby_of, camera.index);
  }
}

void RecordingCheck::note_event(const EventInfo& info) {
  const Party party{info.event.target.kind, info.event.target.first};
  const bool is_for_good = info.until == checking::kNever && cuts_off(info.event.kind);
  if (info.event.kind == EventKind::add_node) ++nodes_;
  faults_end_ = std::max(faults_end_, info.until == checking::kNever ? info.from : info.until);
  if (is_for_good) gone_for_good_.emplace(party, info.from);
  const bool kills = info.event.kind == EventKind::kill || info.event.kind == EventKind::power_loss;
  for (const CameraPlan& camera : plan_.cameras) {
    if (party != Party{TargetKind::machine, camera.machine}) continue;
    if (kills) rule_.note_agent_died(camera.index, info.from);
    if (is_for_good) rule_.note_machine_is_gone(camera.index);
  }
  events_.push_back(info);
  if (party.kind != TargetKind::node || (!is_for_good && info.event.disk == DiskFate::kept)) return;
  const std::optional<uint32_t> racks = plan_.scenario.cluster.racks;
  const bool may_have_both_copies = checking::with_two_racks_at_fault(events_, racks).overlaps({info.from, info.from});
  rule_.note_lost_disk(may_have_both_copies ? party.index : domain_of(party.index, racks), info.from);
  disk_lost_at_[party.index] = info.from;
  const auto retired = std::ranges::count_if(plan_.nodes, [this](const NodePlan& node) {
    return stage_.standing(node.index).left && !disk_lost_at_.contains(node.index);
  });
  if (disk_lost_at_.size() + static_cast<size_t>(retired) < nodes_) return;
  has_lost_all_disks_ = true;
  rule_.note_all_disks_lost(std::ranges::min(disk_lost_at_ | std::views::values));
}

// One seat is gone for good, and another has lost its disk.
void RecordingCheck::promote_if_the_manual_says_so() {
  const auto is_to_come = [&](const auto& event) { return start_ + from_seconds(event.at_s) >= stage_.now(); };
  if (disk_lost_at_.size() < 2 || stage_.now() < faults_end_ + kOperatorsDelay ||
      std::ranges::any_of(plan_.scenario.events, is_to_come))
    return;
  const auto is_gone = [this](const NodePlan& node) {
    return gone_for_good_.contains({TargetKind::node, node.index}) || stage_.standing(node.index).left;
  };
  const auto survivor = std::ranges::find_if_not(plan_.nodes, is_gone);
  if (survivor != plan_.nodes.end() && std::ranges::any_of(plan_.nodes, is_gone))
    operator_.promote(stage_.computer_of({TargetKind::node, survivor->index}).address());
}

void RecordingCheck::look() {
  promote_if_the_manual_says_so();
  for (const NodePlan& node : plan_.nodes) {
    const Drive& drive = stage_.drive_of(node.index);
    if (drive.full || drive.size() + kLeastRoom > drive.size_limit) rule_.note_full_disk(stage_.now());
  }
}

void RecordingCheck::note_safe(TrueTime asked) {
  for (const RecordingPlan& planned : plan_.recordings) {
    RecordingState& state = stage_.recording(planned.index);
    const bool is_given_up = has_given_them_up_ && gone_for_good_.contains({TargetKind::recording, planned.index});
    if (state.held_since < asked && !is_given_up)
      rule_.note_called_safe(planned.index, asked, stage_.now(), state.frames());
  }
  for (const auto& [party, since] : gone_for_good_) {
    if (party.kind == TargetKind::machine && since < asked && !has_given_them_up_ && found_.empty())
      report(Breach::unsafe, fmt::format("the show was called safe while machine {} was silent", party.index));
  }
}

bool RecordingCheck::wrap_up() {
  if (!std::exchange(has_given_them_up_, true)) {
    FinishTerms terms;
    for (const Party& party : gone_for_good_ | std::views::keys) terms.without.insert(stage_.computer_of(party).name());
    // Disks from before a drain bring back a member that has left.
    for (const NodePlan& node : plan_.nodes) {
      if (stage_.standing(node.index).left) terms.without.insert(node.name);
    }
    // The nodes may have lost a recorder's last word, and `finish` then asks for it to be run again.
    for (const RecordingPlan& planned : plan_.recordings)
      stage_.recording(planned.index).is_whole &= !has_lost_all_disks_;
    operator_.ask_for_the_last_time(std::move(terms));
  }
  if (!operator_.has_last_answer()) {
    repeat_recordings();
  } else if (stop_recorders()) {
    return true;
  }
  if (!has_waited_too_long()) return false;
  if (has_lost_all_disks_ && operator_.verdict().machines.empty()) return true;  // "unknown" is all that it can say
  report(Breach::unfinished, operator_.has_last_answer() ? "a recorder was told to stop, and never ended"
                                                         : fmt::format("`finish` still says: {}",
                                                                       fmt::join(operator_.verdict().awaited, "; ")));
  return true;
}

bool RecordingCheck::is_to_be_finished(const RecordingPlan& planned) {
  return !gone_for_good_.contains({TargetKind::recording, planned.index}) && !stage_.recording(planned.index).is_whole;
}

// One that ended while something was silent is run again, as its message says.
void RecordingCheck::repeat_recordings() {
  if (stage_.now() < next_repeat_) return;
  next_repeat_ = stage_.now() + kRepeatInterval;
  for (const RecordingPlan& planned : plan_.recordings) {
    if (!is_to_be_finished(planned) || !stage_.recorder(planned.index)->has_ended()) continue;
    stage_.kill({TargetKind::recording, planned.index});
    stage_.start({TargetKind::recording, planned.index});
  }
}

bool RecordingCheck::stop_recorders() {
  bool have_ended = true;
  for (const RecordingPlan& planned : plan_.recordings) {
    if (!is_to_be_finished(planned)) continue;
    Recorder& recorder = *stage_.recorder(planned.index);
    recorder.stop();
    have_ended = have_ended && recorder.has_ended();
  }
  return have_ended;
}

bool RecordingCheck::has_waited_too_long() {
  uint64_t fetched = 0;
  for (const RecordingPlan& planned : plan_.recordings) {
    if (const Recorder* recorder = stage_.recorder(planned.index)) fetched += recorder->entries_fetched();
  }
  if (std::exchange(entries_fetched_, fetched) != fetched || !last_progress_) last_progress_ = stage_.now();
  return stage_.now() > *last_progress_ + kLongestStandstill;
}

void RecordingCheck::judge(Verdict& verdict) {
  std::vector<PlainRule::Recording> recordings;
  for (const RecordingPlan& planned : plan_.recordings) {
    RecordingState& state = stage_.recording(planned.index);
    recordings.push_back({planned.cameras, state.period, state.frames(),
                          !gone_for_good_.contains({TargetKind::recording, planned.index})});
  }
  std::optional<std::map<std::string, RangeSet>> on_disks;  // reading them is slow, and seldom needed
  const auto is_on_a_disk = [&](uint32_t camera, Position position) {
    if (!on_disks) on_disks = entries_on_disks();
    return (*on_disks)[plan_.cameras[camera].name].contains(Range::of(position));
  };
  for (const Violation& violation : found_) {
    ++verdict.counts.at(static_cast<size_t>(violation.breach));
    verdict.violations.push_back(violation);
  }
  rule_.judge(recordings, is_on_a_disk, verdict);
}

std::map<std::string, RangeSet> RecordingCheck::entries_on_disks() {
  std::map<std::string, RangeSet> all;
  for (const NodePlan& node : plan_.nodes) {
    if (gone_for_good_.contains({TargetKind::node, node.index}) || stage_.standing(node.index).left) continue;
    for (const auto& [log, entries] : intact_entries_on(stage_.drive_of(node.index))) {
      for (const Range& range : entries.ranges()) all[std::string(camera_of_log(log))].add(range);
    }
  }
  return all;
}

}  // namespace framealign::sim
