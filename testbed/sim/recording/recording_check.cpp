#include "testbed/sim/recording/recording_check.h"

#include <fmt/ranges.h>

#include <ranges>
#include <unordered_set>

#include "base/wire/manifest.h"
#include "cluster/links/placement.h"
#include "testbed/check/faults.h"
#include "testbed/sim/ring_contents.h"

namespace framealign::sim {
namespace {

constexpr Duration kLongestStandstill = 3min;
constexpr Duration kMendsAfter = 1min;  // of a standstill
constexpr Duration kRepeatInterval = 20s;
constexpr Duration kOperatorsDelay = 3s;
constexpr uint64_t kLeastRoom = uint64_t{64} << 20;  // a ring grows by whole segments

bool kills(EventKind kind) { return kind == EventKind::kill || kind == EventKind::power_loss; }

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
      operators_host_(stage.start_operator()),
      operator_(
          operators_host_, stage.nodes_to_call(), [&stage] { return stage.now(); },
          [this](TrueTime asked) { note_safe(asked); }) {
  for (const CameraPlan& camera : plan.cameras) {
    if (camera.standby_of) rule_.note_standby(*camera.standby_of, camera.index);
    camera_numbers_.emplace(camera.name, camera.index);
  }
  if (plan.scenario.show_file) editor_.emplace(plan, stage, operators_host_, capture_start);
}

HandMachine& RecordingCheck::by_hand(const RecordingPlan& planned) {
  return dynamic_cast<HandMachine&>(stage_.recording(planned.index));
}

// A chunk may outlast a crash after its frames were written, and is then no second copy.
std::vector<PlainRule::Kept> RecordingCheck::frames_in(RecordDisk::Folder& folder) const {
  std::vector<PlainRule::Kept> kept;
  std::map<std::string, RangeSet> seen;
  const auto add = [&](const std::string& log, const Entry& entry) {
    seen[log].add(Range::of(entry.header.position()));
    if (entry.header.kind == EntryKind::end) return;
    const auto camera = camera_numbers_.find(camera_of_log(log));
    kept.push_back({camera != camera_numbers_.end() ? camera->second : UINT32_MAX, hash_of(entry.payload.view())});
  };
  for (const auto& [log, file] : folder.frames.files()) {
    for (const MemoryFolder::Frame& frame : file) add(log, frame.handed.entry);
  }
  for (const std::vector<std::byte>& bytes : folder.frames.chunks() | std::views::values) {
    const Chunk chunk = decode_chunk(bytes).value();
    for (const Entry& entry : chunk.entries) {
      if (!seen[chunk.head.log].contains(Range::of(entry.header.position()))) add(chunk.head.log, entry);
    }
  }
  return kept;
}

std::vector<PlainRule::Kept> RecordingCheck::frames_on(RecordingMachine& machine) const {
  std::vector<PlainRule::Kept> all;
  for (const auto& folder : machine.disk().all_folders())
    std::ranges::copy(frames_in(*folder), std::back_inserter(all));
  return all;
}

// Two folders may have the same frame.
std::vector<PlainRule::Kept> RecordingCheck::frames_of_the_show() const {
  std::vector<PlainRule::Kept> all;
  std::unordered_set<uint64_t> seen;
  for (const RecordingPlan& planned : plan_.recordings) {
    std::ranges::copy_if(frames_on(stage_.recording(planned.index)), std::back_inserter(all),
                         [&](const PlainRule::Kept& kept) { return seen.insert(kept.hash).second; });
  }
  return all;
}

std::vector<std::vector<HoldStanding>> RecordingCheck::open_holds() const {
  std::vector<std::vector<HoldStanding>> all;
  for (const NodePlan& planned : plan_.nodes) {
    const Node* node = stage_.awake_node(planned.index);
    if (node == nullptr) continue;
    std::erase_if(all.emplace_back(node->report().holds), [](const HoldStanding& hold) {
      return hold.state != HoldState::recording && hold.state != HoldState::expected;
    });
  }
  return all;
}

void RecordingCheck::note_holds() {
  for (const RecordingPlan& planned : plan_.recordings) {
    if (by_hand(planned).held_since != checking::kNever || stage_.recording(planned.index).disk().all_folders().empty())
      continue;
    const auto nodes = std::ranges::count_if(open_holds(), [&](const std::vector<HoldStanding>& holds) {
      return std::ranges::count(holds, planned.name, &HoldStanding::name) > 0;
    });
    if (std::cmp_greater_equal(nodes, std::min<size_t>(kCopies, plan_.first_nodes))) by_hand(planned).note_held();
  }
}

// The nodes would keep all later shows for it.
std::optional<std::string> RecordingCheck::stray_hold() const {
  std::set<HoldId> wanted;
  for (const show::Task& task : editor_->file().plan().tasks) wanted.insert(hold_id_of(task));
  for (const std::vector<HoldStanding>& holds : open_holds()) {
    for (const HoldStanding& hold : holds) {
      if (!wanted.contains(hold.id)) return fmt::format("{} ({:x})", hold.name, hold.id);
    }
  }
  return std::nullopt;
}

void RecordingCheck::note_event(const EventInfo& info) {
  const Party party{info.event.target.kind, info.event.target.first};
  const bool is_for_good = info.until == checking::kNever && cuts_off(info.event.kind);
  if (info.event.kind == EventKind::add_node) ++nodes_;
  faults_end_ = std::max(faults_end_, info.until == checking::kNever ? info.from : info.until);
  if (is_for_good) gone_for_good_.emplace(party, info.from);
  for (const CameraPlan& camera : plan_.cameras) {
    if (party != Party{TargetKind::machine, camera.machine}) continue;
    if (kills(info.event.kind)) rule_.note_agent_died(camera.index, info.from);
    if (is_for_good) rule_.note_machine_is_gone(camera.index);
  }
  events_.push_back(info);
  if (editor_) editor_->note_event(info);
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
  editor_ ? editor_->look() : note_holds();
  for (const NodePlan& node : plan_.nodes) {
    const Drive& drive = stage_.drive_of(node.index);
    if (!drive.full && drive.size() + kLeastRoom <= drive.size_limit) continue;
    has_had_a_full_disk_ = true;
    rule_.note_full_disk(stage_.now());
  }
}

void RecordingCheck::note_safe(TrueTime asked) {
  if (editor_) rule_.note_called_safe(0, asked, stage_.now(), frames_of_the_show());
  for (const RecordingPlan& planned : plan_.recordings) {
    const bool is_given_up = has_given_them_up_ && gone_for_good_.contains({TargetKind::recording, planned.index});
    if (!editor_ && by_hand(planned).held_since < asked && !is_given_up)
      rule_.note_called_safe(planned.index, asked, stage_.now(), frames_on(by_hand(planned)));
  }
  for (const auto& [party, since] : gone_for_good_) {
    if (party.kind == TargetKind::machine && since < asked && !has_given_them_up_ && found_.empty())
      report(Breach::unsafe, fmt::format("the show was called safe while machine {} was silent", party.index));
  }
}

void RecordingCheck::ask_for_the_last_time() {
  FinishTerms terms;
  for (const Party& party : gone_for_good_ | std::views::keys) terms.without.insert(stage_.computer_of(party).name());
  // Disks from before a drain bring back a member that has left.
  for (const NodePlan& node : plan_.nodes) {
    if (stage_.standing(node.index).left) terms.without.insert(node.name);
  }
  if (editor_) editor_->mend_folders_in_use();
  // The nodes may have lost a recorder's last word, and `finish` then asks for it to be run again.
  for (const RecordingPlan& planned : plan_.recordings) {
    if (!editor_) by_hand(planned).is_whole &= !has_lost_all_disks_;
  }
  operator_.ask_for_the_last_time(std::move(terms));
}

bool RecordingCheck::wrap_up() {
  if (editor_ && !editor_->is_done()) return false;
  if (!std::exchange(has_given_them_up_, true)) ask_for_the_last_time();
  is_stopping_ = is_stopping_ || (operator_.has_last_answer() && (!editor_ || !stray_hold()));
  if (is_stopping_ && stop_recorders()) return true;
  if (!editor_ && !is_stopping_) repeat_recordings();
  const Duration waited = standstill();
  if (editor_ && waited > kMendsAfter && !std::exchange(has_mended_old_folders_, true)) editor_->mend_old_folders();
  if (waited <= kLongestStandstill) return false;
  if (has_lost_all_disks_ && operator_.verdict().machines.empty()) return true;  // "unknown" is all that it can say
  if (is_stopping_) {
    report(Breach::unfinished, "a recorder was told to stop, and never ended");
  } else if (operator_.has_last_answer()) {
    report(Breach::unfinished, "the nodes still keep the show for " + stray_hold().value_or(""));
  } else {
    report(Breach::unfinished, fmt::format("`finish` still says: {}", fmt::join(operator_.verdict().awaited, "; ")));
  }
  return true;
}

bool RecordingCheck::is_to_be_finished(const RecordingPlan& planned) {
  return !gone_for_good_.contains({TargetKind::recording, planned.index}) && (editor_ || !by_hand(planned).is_whole);
}

// One that ended while something was silent is run again, as its message says.
void RecordingCheck::repeat_recordings() {
  if (stage_.now() < next_repeat_) return;
  next_repeat_ = stage_.now() + kRepeatInterval;
  for (const RecordingPlan& planned : plan_.recordings) {
    if (!is_to_be_finished(planned) || !by_hand(planned).has_ended()) continue;
    stage_.kill({TargetKind::recording, planned.index});
    stage_.start({TargetKind::recording, planned.index});
  }
}

bool RecordingCheck::stop_recorders() {
  bool have_ended = true;
  for (const RecordingPlan& planned : plan_.recordings) {
    if (!is_to_be_finished(planned)) continue;
    RecordingMachine& machine = stage_.recording(planned.index);
    machine.stop();
    have_ended = have_ended && machine.has_ended();
  }
  return have_ended;
}

Duration RecordingCheck::standstill() {
  uint64_t writes = 0;
  for (const RecordingPlan& planned : plan_.recordings) writes += stage_.recording(planned.index).disk().writes();
  if (std::exchange(writes_, writes) != writes || !last_progress_) last_progress_ = stage_.now();
  return stage_.now() - *last_progress_;
}

std::vector<PlainRule::Recording> RecordingCheck::recordings() {
  std::vector<PlainRule::Recording> all;
  if (editor_)
    all.push_back({.cameras = plan_.by_popularity, .frames = frames_of_the_show(), .periods = editor_->file().owed()});
  for (const RecordingPlan& planned : plan_.recordings) {
    RecordingMachine& machine = stage_.recording(planned.index);
    if (editor_) {  // no one folder owes anything, but none may repeat a frame
      for (const auto& folder : machine.disk().all_folders()) all.push_back({.frames = frames_in(*folder)});
    } else {
      all.push_back({planned.cameras, by_hand(planned).period, frames_on(machine),
                     !gone_for_good_.contains({TargetKind::recording, planned.index})});
    }
  }
  return all;
}

// Only a death or a full disk loses frames for good.
void RecordingCheck::judge_named_losses() {
  const auto may_lose_frames = [](const EventInfo& info) {
    const auto& event = info.event;
    if (event.target.kind == TargetKind::machine) return kills(event.kind) || info.until == checking::kNever;
    return event.target.kind == TargetKind::node && (event.disk != DiskFate::kept || info.until == checking::kNever);
  };
  const FinishVerdict& verdict = operator_.verdict();
  if (verdict.safety == Safety::incomplete && !has_had_a_full_disk_ && std::ranges::none_of(events_, may_lose_frames))
    report(Breach::unfinished, fmt::format("`finish` says: {}", fmt::join(verdict.losses, " ")));
}

// No promise limits them, so a scenario's test may.
void RecordingCheck::count_shared_frames() {
  std::unordered_set<uint64_t> seen;
  for (const RecordingPlan& planned : plan_.recordings) {
    for (const PlainRule::Kept& kept : frames_on(stage_.recording(planned.index))) {
      if (!seen.insert(kept.hash).second) operators_host_.count("frame_in_two_folders");
    }
  }
}

void RecordingCheck::judge(Verdict& verdict) {
  if (editor_) {
    judge_named_losses();
    count_shared_frames();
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
  rule_.judge(recordings(), is_on_a_disk, verdict);
}

std::map<std::string, RangeSet> RecordingCheck::entries_on_disks() {
  std::map<std::string, RangeSet> all;
  for (const NodePlan& node : plan_.nodes) {
    if (gone_for_good_.contains({TargetKind::node, node.index}) || stage_.standing(node.index).left) continue;
    for (const auto& [log, entries] : intact_entries_on(stage_.drive_of(node.index), {}, stage_.cluster_id())) {
      for (const Range& range : entries.ranges()) all[std::string(camera_of_log(log))].add(range);
    }
  }
  return all;
}

}  // namespace framealign::sim
