#include "apps/status/tracker.h"

#include <algorithm>
#include <utility>

#include "apps/status/diagnose/diagnosis.h"
#include "apps/status/diagnose/racks.h"
#include "apps/status/diagnose/relays.h"
#include "apps/status/diagnose/releases.h"

namespace framealign {
namespace {

constexpr Duration kRecentGaps = 10s;
constexpr Duration kLeastRateSpan = 500ms;
constexpr Duration kTimeToShare = 4s;  // for the other pages to hand over what they had stored

bool may_hold_frames(const AgentReport& report) { return !report.cameras.empty() || report.uplink.unsaved_frames > 0; }

void note_namesakes(const std::vector<NodeAnswer>& answers, std::map<std::string, NodeStatus>& nodes) {
  for (const NodeAnswer& answer : answers) {
    if (!answer.report) continue;
    for (const Member& second : answer.report->namesakes) {
      const auto node = nodes.find(second.name);
      if (node == nodes.end()) continue;
      if (!node->second.namesake || second.address != node->second.address) node->second.namesake = second.address;
    }
  }
}

NodeState state_of(const NodeReport& report) {
  if (!report.store.ring_loss.empty()) return NodeState::ring_lost;
  if (report.draining) return NodeState::draining;
  if (report.ready) return NodeState::up;
  const bool serves = !report.store.recovering && report.now != ClusterTime{};
  return serves && !report.store.catching_up_with.empty() ? NodeState::catching_up : NodeState::starting;
}

// Rings wrap at different times, and history is whole only back to the latest of their horizons.
Duration history_of(const Overview& overview) {
  ClusterTime oldest = overview.now;
  ClusterTime horizon{};
  for (const NodeStatus& node : overview.nodes) {
    if (node.store.oldest != ClusterTime{}) oldest = std::min(oldest, node.store.oldest);
    horizon = std::max(horizon, node.store.horizon);
  }
  return std::max(overview.now - std::max(oldest, horizon), 0ns);
}

std::vector<GapTotal> gaps_added(const OutputReport& earlier, const OutputReport& later) {
  std::map<std::pair<std::string_view, GapReason>, uint64_t> before;
  for (const GapTotal& gap : earlier.gaps) before[{gap.camera, gap.reason}] = gap.frames;
  std::vector<GapTotal> added;
  for (const GapTotal& gap : later.gaps) {
    const uint64_t known = before[{gap.camera, gap.reason}];
    if (gap.frames > known) added.push_back({gap.camera, gap.reason, gap.frames - known});
  }
  return added;
}

// A recorder that resumes is told at once of all that went while it was away, so that is in its first report.
std::vector<GapTotal> losses_at_start(const OutputReport& first) {
  std::vector<GapTotal> losses;
  if (first.process.uptime > kRecentGaps || !first.complete || first.replay) return losses;
  std::ranges::copy_if(first.gaps, std::back_inserter(losses), [](const GapTotal& gap) {
    return gap.frames > 0 && (gap.reason == GapReason::expired || gap.reason == GapReason::lost);
  });
  return losses;
}

std::vector<HoldStanding> holds_in(const std::vector<NodeAnswer>& answers) {
  std::map<HoldId, HoldStanding> worst;
  for (const NodeAnswer& answer : answers) {
    if (!answer.report) continue;
    for (const HoldStanding& hold : answer.report->holds) {
      HoldStanding& all = worst.try_emplace(hold.id, hold).first->second;
      if (hold.lacked_entries > 0 && (all.lacked_entries == 0 || hold.oldest_lacked < all.oldest_lacked))
        all.oldest_lacked = hold.oldest_lacked;
      all.lacked_entries = std::max(all.lacked_entries, hold.lacked_entries);
      all.lacked_for = std::max(all.lacked_for, hold.lacked_for);
      all.time_left = std::min(all.time_left, hold.time_left);
      all.squeeze = std::max(all.squeeze, hold.squeeze);
      all.author_is_heard |= hold.author_is_heard;
    }
  }
  std::vector<HoldStanding> holds;
  holds.reserve(worst.size());
  for (auto& [id, hold] : worst) holds.push_back(std::move(hold));
  std::ranges::stable_sort(holds, naturally_before, &HoldStanding::name);
  return holds;
}

// A node that a process has left still has an old report of it, which must not be heard after the newest.
template <class Report>
auto newest_of(const std::vector<NodeAnswer>& answers, std::vector<Report> NodeReport::* list) {
  std::map<uint64_t, std::pair<const Report*, MachineTime>> newest;
  for (const NodeAnswer& answer : answers) {
    if (!answer.report) continue;
    for (const Report& report : *answer.report.*list) {
      auto& [best, at] = newest[report.instance];
      if (best != nullptr && best->number >= report.number) continue;
      best = &report;
      at = answer.received - report.silence;
    }
  }
  return newest;
}

template <class Report>
std::vector<Report> outlines_of_the_gone(const Roster<Report>& roster, MachineTime now) {
  std::vector<Report> outlines;
  for (const auto* known : roster.all()) {
    if (known->online(now) || (!known->missed_for_good && !known->report.process.goodbye)) continue;
    outlines.push_back(outline_of(known->report, now - known->at));
  }
  std::ranges::sort(outlines, {}, [](const Report& each) { return std::pair(each.process.goodbye, each.silence); });
  return outlines;
}

// A node takes a recorder's narrow path for its own wire, if little else is on that.
void drop_yielding_to_nobody(Overview& overview) {
  std::map<std::string, uint64_t> live_bytes;  // a second, by node
  for (const OutputStatus& output : overview.outputs) {
    if (!output.online || output.report.complete) continue;
    for (const LinkReport& link : output.links) live_bytes[link.node] += link.carried;
  }
  for (OutputStatus& output : overview.outputs) {
    if (!output.report.complete) continue;
    for (LinkReport& link : output.links) link.yielded &= live_bytes[link.node] >= std::max<uint64_t>(link.carried, 1);
  }
}

void add_watchers(Overview& overview) {
  std::map<std::string_view, CameraStatus*> cameras;
  for (CameraStatus& camera : overview.cameras) cameras[camera.name] = &camera;
  for (size_t place = 0; place < overview.outputs.size(); ++place) {
    if (!overview.outputs[place].online) continue;
    for (const WatchedCamera& watched : overview.outputs[place].report.watched) {
      const auto camera = cameras.find(watched.name);
      if (camera != cameras.end() && watched.supply != Supply::forbidden) camera->second->watchers.push_back(place);
    }
  }
}

}  // namespace

Tracker::Tracker(std::optional<Logbook> stored) : stored_(std::move(stored)) {
  if (stored_) blind_.from = stored_->written;
}

Overview Tracker::update(const std::vector<NodeAnswer>& answers, MachineTime now) {
  follow_cluster(answers);
  Overview overview{.time_of_day = time_of_day(now)};
  add_nodes(answers, now, overview);
  hear_reports(answers);
  for (const NodeAnswer& answer : answers) {
    if (!answer.report) continue;
    for (const Dismissal& dismissal : answer.report->dismissals) hear(dismissal);
    if (const auto logbook = Logbook::decode(answer.report->logbook)) hear(*logbook, now);
  }
  if (overview.majority_answers()) {
    hear_stored(overview, now);
    last_with_majority_ = time_of_day(now);
  } else if (last_with_majority_) {
    blind_ = {.from = *last_with_majority_};  // it may be the one that is cut off
  }
  overview.dismissals = dismissals_;
  review(now, overview);
  cameras_.add_to(overview, now);
  add_machines(now, overview);
  standbys_.add_to(overview, now);
  overview.relays = relays_in(answers, now);
  add_outputs(now, overview);
  shortfalls_.add_unlisted_to(overview, now);
  if (overview.bytes_per_second > 0) last_capture_ = overview.now;
  show_.add_to(overview, answers, now);
  for (const Dismissal& dismissal : dismissals_by_retiring(overview)) hear(dismissal);
  add_watchers(overview);
  drop_yielding_to_nobody(overview);
  overview.history = history_of(overview);
  overview.holds = holds_in(answers);
  if (std::string note = note_on_upgrade(overview); !note.empty()) overview.notes.push_back(std::move(note));
  overview.problems = diagnose(overview);
  std::ranges::move(dropouts_in(overview), std::back_inserter(overview.blips));
  history_.record(overview);
  overview.incidents = history_.latest_first();
  return overview;
}

Logbook Tracker::logbook(MachineTime now) const {
  Logbook logbook{.written = time_of_day(now),
                  .incidents = history_.latest_first(),
                  .agents = outlines_of_the_gone(agents_, now),
                  .outputs = outlines_of_the_gone(outputs_, now),
                  .cameras = cameras_.gone(now),
                  .shortfalls = shortfalls_.for_logbook(now),
                  .blind = blind_,
                  .majority_spells = history_.majority_spells()};
  show_.write_to(logbook, now);
  for (const auto& [name, at] : dismissals_) logbook.dismissals.push_back({name, at});
  std::ranges::sort(logbook.dismissals, std::greater(), &Dismissal::at);
  return logbook;
}

std::optional<Logbook> Tracker::logbook_to_store(MachineTime now) const {
  if (stored_ || blind_.to == WallTime::max()) return std::nullopt;
  Logbook stored = logbook(now);
  for (const auto* agent : agents_.all()) {
    if (agent->online(now) && may_hold_frames(agent->report))
      stored.agents.insert(stored.agents.begin(), outline_of(agent->report, now - agent->at));
  }
  for (const auto* output : outputs_.all()) {
    const OutputReport& report = output->report;
    if (output->online(now) && report.complete && !report.replay && report.last_instant < last_capture_)
      stored.outputs.insert(stored.outputs.begin(), outline_of(report, now - output->at));
  }
  return stored;
}

bool Tracker::take_wish_for_logbooks(MachineTime now) {
  const bool is_due = now >= compare_at_;
  if (is_due) compare_at_ = MachineTime::max();
  return history_.take_wish_to_compare(time_of_day(now)) || is_due;
}

// Who was missing, or running, is news only if no other page has watched since, or stored something later. A majority
// has one that did.
void Tracker::hear_stored(const Overview& overview, MachineTime now) {
  if (stored_) {
    Logbook stored = *std::exchange(stored_, std::nullopt);
    const bool was_in_mid_show = std::ranges::any_of(stored.agents, [](const AgentReport& agent) {
      return !agent.process.goodbye && agent.silence < kOfflineAfter;
    });
    if (stored.written < blind_.from || stored.written >= blind_.to) {
      stored.agents.clear();
      stored.outputs.clear();
      stored.cameras.clear();
      stored.runners.clear();
      stored.roll = {};
    }
    stored.blind = blind_;
    hear(stored, now);
    const BlindSpell outage{blind_.from, std::min(blind_.to, time_of_day(now))};
    if (was_in_mid_show && outage.from < outage.to) history_.note_outage(outage, overview);
  }
  if (blind_.to == WallTime::max()) compare_at_ = now + kTimeToShare;
  blind_.to = std::min(blind_.to, time_of_day(now));
}

WallTime Tracker::time_of_day(MachineTime now) const {
  return day_offset_ ? WallTime(now.time_since_epoch() + *day_offset_) : WallTime{};
}

void Tracker::follow_cluster(const std::vector<NodeAnswer>& answers) {
  bool has_cluster_time = false;
  for (const NodeAnswer& answer : answers) {
    if (!answer.report) continue;
    const NodeReport& report = *answer.report;
    if (!view_.newer_than(report.view)) view_ = report.view;
    seats_ = report.seats;
    if (has_cluster_time) continue;
    has_cluster_time = report.now != ClusterTime{};
    day_offset_ = report.time_of_day.time_since_epoch() - answer.received.time_since_epoch();
  }
}

void Tracker::add_nodes(const std::vector<NodeAnswer>& answers, MachineTime now, Overview& overview) {
  std::map<std::string, NodeStatus> nodes;
  for (const Member& member : view_.members) {
    const auto answer =
        std::ranges::find_if(answers, [&](const NodeAnswer& each) { return member.is_at(each.address); });
    nodes[member.name] = {.address = member.address,
                          .rack = member.rack,
                          .cut_off = member.state == MemberState::absent,
                          .error = answer != answers.end() ? answer->error : "no answer"};
    nodes[member.name].is_arbiter = member.is_arbiter;
    if (member.has_two_networks()) nodes[member.name].second_address = member.second_address;
  }
  for (const NodeAnswer& answer : answers) {
    if (!answer.report) {
      if (view_.members.empty()) nodes[answer.address.text()] = {.address = answer.address, .error = answer.error};
      continue;
    }
    const NodeReport& report = *answer.report;
    NodeStatus& node = nodes.try_emplace(report.name, NodeStatus{.address = answer.address}).first->second;
    node.state = state_of(report);
    node.error.clear();
    node.build = report.build;
    node.protocol = report.protocol;
    node.kernel_lacks = report.kernel_lacks;
    node.answers_by_second = answer.address == node.second_address;
    node.networks = report.networks;
    node.clock = report.clock;
    node.votes = report.votes;
    node.lacks_keepsake = report.lacks_keepsake;
    node.unreached = report.unreached;
    node.catalog_problem = report.catalog_problem;
    node.store = report.store;
    node.capacity = report.capacity;
    node.ring_limit = report.ring_limit;
    measure_rates(answer, node);
    if (report.view.era == view_.era && report.now != ClusterTime{}) {
      overview.now = std::max(overview.now, report.now + (now - answer.received));
    }
    if (report.name == view_.conductor && report.view.conductor == report.name) overview.conductor = report.name;
  }
  note_namesakes(answers, nodes);
  overview.era = view_.era;
  std::erase_if(nodes_, [&](const auto& entry) { return !nodes.contains(entry.first); });
  for (auto& [name, node] : nodes) {
    node.name = name;
    if (const auto memory = nodes_.find(name); memory != nodes_.end()) {
      node.silence = now - memory->second.answered;
      node.page = memory->second.page;
    }
    node.seat = std::ranges::count(seats_, name, &Member::name) > 0;
    overview.nodes.push_back(std::move(node));
  }
  std::ranges::sort(overview.nodes, naturally_before, &NodeStatus::name);
  overview.notes = notes_on_layout(overview);
  for (const NodeStatus& node : overview.nodes) overview.protocol = std::max(overview.protocol, node.protocol);
}

void Tracker::measure_rates(const NodeAnswer& answer, NodeStatus& node) {
  const auto [place, is_new] = nodes_.try_emplace(answer.report->name, NodeMemory{node.store, answer.received});
  NodeMemory& memory = place->second;
  if (const Duration span = answer.received - memory.received; span >= kLeastRateSpan) {
    const auto rate = [&](uint64_t StoreReport::* total) {
      const uint64_t before = std::min(memory.store.*total, node.store.*total);  // a restart starts them again
      return static_cast<double>(node.store.*total - before) / to_seconds(span);
    };
    const auto cores = [&](Duration StoreReport::* total) {
      return to_seconds(std::max(node.store.*total - memory.store.*total, 0ns)) / to_seconds(span);
    };
    const Traffic traffic{rate(&StoreReport::received_bytes), rate(&StoreReport::sent_bytes),
                          rate(&StoreReport::written_bytes), cores(&StoreReport::cpu_time),
                          cores(&StoreReport::loop_time)};
    memory = {node.store, answer.received, traffic};
  }
  memory.answered = answer.received;
  memory.page = answer.report->page;
  node.traffic = memory.traffic;
}

void Tracker::hear_reports(const std::vector<NodeAnswer>& answers) {
  for (const auto& [instance, newest] : newest_of(answers, &NodeReport::agents))
    hear(*newest.first, newest.second, false);
  for (const auto& [instance, newest] : newest_of(answers, &NodeReport::outputs))
    hear(*newest.first, newest.second, false);
  for (const auto& [instance, newest] : newest_of(answers, &NodeReport::shows))
    show_.hear(*newest.first, newest.second);
}

void Tracker::hear(const AgentReport& report, MachineTime at, bool from_logbook) {
  if (!agents_.is_news(report, from_logbook)) return;
  agents_.hear(report, at, from_logbook);
  cameras_.hear(report, at);
  if (!from_logbook) standbys_.hear(report, at);
}

void Tracker::hear(const OutputReport& report, MachineTime at, bool from_logbook) {
  if (!outputs_.is_news(report, from_logbook)) return;
  // What a closing output names is only what it did not wait for.
  const auto* known = outputs_.find(report.instance);
  if (!from_logbook && !report.process.goodbye && (known == nullptr || !known->from_logbook)) {
    for (const GapTotal& gap : known != nullptr ? gaps_added(known->report, report) : losses_at_start(report))
      gaps_[report.instance].push_back({at, gap.reason, gap.frames});
  }
  outputs_.hear(report, at, from_logbook);
  shortfalls_.hear(report, at);
  if (!from_logbook) paces_.hear(report, at);
}

void Tracker::hear(const Logbook& logbook, MachineTime now) {
  const MachineTime written = now - std::max(time_of_day(now) - logbook.written, 0ns);
  for (const AgentReport& agent : logbook.agents) hear(agent, written - agent.silence, true);
  for (const OutputReport& output : logbook.outputs) hear(output, written - output.silence, true);
  for (const GoneCamera& camera : logbook.cameras) cameras_.hear(camera, written);
  for (const Dismissal& dismissal : logbook.dismissals) hear(dismissal);
  for (const Shortfall& shortfall : logbook.shortfalls) shortfalls_.hear(shortfall, written - shortfall.silence);
  show_.hear(logbook, written);
  history_.merge(logbook);
  blind_.narrow(logbook.blind);
}

void Tracker::hear(const Dismissal& dismissal) {
  WallTime& at = dismissals_[dismissal.name];
  at = std::max(at, dismissal.at);
  if (dismissals_.size() <= kMaxDismissals) return;
  dismissals_.erase(std::ranges::min_element(dismissals_, {}, [](const auto& entry) { return entry.second; }));
}

void Tracker::review(MachineTime now, Overview& overview) {
  for (const auto* agent : agents_.review(overview, now)) {
    Problem& restart = overview.blips.emplace_back(restart_of(Subject::machine, agent->report.name, now - agent->at));
    for (const CameraReport& camera : agent->report.cameras) restart.off_air.insert(camera.name);
  }
  for (const auto* output : outputs_.review(overview, now)) {
    overview.blips.push_back(restart_of(Subject::output, output->report.name, now - output->at));
  }
  cameras_.review(overview, now);
  shortfalls_.forget_old(now);
  paces_.forget_old(now);
  for (auto& [instance, gaps] : gaps_) {
    while (!gaps.empty() && gaps.front().at < now - kRecentGaps) gaps.pop_front();
  }
  std::erase_if(gaps_, [](const auto& entry) { return entry.second.empty(); });
}

void Tracker::add_machines(MachineTime now, Overview& overview) const {
  std::map<std::string, int> uses;
  for (const auto* agent : agents_.all()) {
    const AgentReport& report = agent->report;
    if (agent->replaced) continue;
    if (now - agent->at > kRememberOffline && !agents_.has_vanished(*agent, overview, now)) continue;
    MachineStatus machine{agents_.status_of(*agent, overview, now, uses), report.name, report.clock, report.uplink,
                          report.cameras.size()};
    if (machine.online) {
      for (const CameraReport& camera : report.cameras) machine.bytes_per_second += static_cast<double>(camera.bytes);
      machine.rivals = cameras_.rivals_in(report);
    }
    overview.machines.push_back(std::move(machine));
  }
  std::ranges::sort(overview.machines, naturally_before, &MachineStatus::label);
}

void Tracker::add_recent_gaps(MachineTime now, OutputStatus& output) {
  const auto gaps = gaps_.find(output.report.instance);
  if (gaps == gaps_.end()) return;
  std::map<GapReason, RecentGap> recent;
  for (const auto& [at, reason, frames] : gaps->second) {
    RecentGap& gap = recent.try_emplace(reason, RecentGap{reason, 0, now - at}).first->second;
    gap.frames += frames;
    gap.last_ago = now - at;
  }
  for (const auto& [reason, gap] : recent) output.recent_gaps.push_back(gap);
}

void Tracker::add_outputs(MachineTime now, Overview& overview) {
  std::map<std::string, int> uses;
  for (const auto* known : outputs_.all()) {
    const OutputReport& report = known->report;
    if (now - known->at > kRememberOffline && !outputs_.has_vanished(*known, overview, now)) continue;
    if (known->replaced && report.gaps.empty() && report.holes.empty()) continue;
    OutputStatus output{outputs_.status_of(*known, overview, now, uses), report};
    if (known->from_logbook) shortfalls_.complete(output.report);
    if (output.online && report.last_instant != ClusterTime{}) {
      output.behind = std::max(overview.now - output.silence - report.last_instant, 0ns);
    }
    // Outputs ask for every track of sound that a camera could have.
    for (const WatchedCamera& camera : report.watched) {
      const bool is_idle = camera.supply == Supply::unknown && camera.name.find(".audio") != std::string::npos;
      if (is_idle && output.report.cameras > 1) --output.report.cameras;
    }
    output.pace = paces_.pace_of(report.instance);
    for (const GapTotal& gap : output.report.gaps) output.gap_frames += gap.frames;
    add_recent_gaps(now, output);
    overview.outputs.push_back(std::move(output));
  }
  std::ranges::sort(overview.outputs, naturally_before, &OutputStatus::label);
}

}  // namespace framealign
