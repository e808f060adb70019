#include "testbed/director/director.h"

#include <algorithm>
#include <set>
#include <utility>

namespace framealign {
namespace {

constexpr Duration kCheckEvery = 100ms;
constexpr Duration kCloseLimit = 10s;

std::string_view role_of(Party party) { return party.gateway ? "gateway" : name_of(party.kind); }

std::optional<double> least_of(std::optional<double> cap, double other) { return std::min(cap.value_or(other), other); }

// Two queues in a row: the waits add up, and a packet must be lucky in both.
void add_queue(Conditions::Queueing& sum, const Event& event) {
  const bool first = sum.floor == 0ns && sum.queue == 0ns && sum.loss == 0;
  sum.clean_share = first ? event.clean_share : sum.clean_share * event.clean_share;
  sum.floor += from_ms(event.floor_ms);
  sum.queue += from_ms(event.queue_ms);
  sum.loss = 1 - (1 - sum.loss) * (1 - event.loss);
}

void add_cable(Conditions& sum, std::optional<double> link_mbps, const CableKeys& cable) {
  if (link_mbps) sum.link_mbps = least_of(sum.link_mbps, *link_mbps);
  if (cable.link_queue_ms) sum.link_queue = from_ms(*cable.link_queue_ms);
  for (Conditions::Queueing* lane : {&sum.sending, &sum.receiving}) {
    lane->queue += from_ms(cable.jitter_ms);
    lane->reordered = cable.reordered;
    lane->burst = from_ms(cable.loss_burst_ms);
    if (lane->burst > 0ns) {
      lane->burst_loss = cable.loss;
    } else if (cable.loss > 0) {
      lane->loss = 1 - (1 - lane->loss) * (1 - cable.loss);
    }
  }
}

void add_event(Conditions& sum, TargetKind kind, const Event& event) {
  const bool node = kind == TargetKind::node;
  switch (event.kind) {
    case EventKind::pause:
      sum.paused = true;
      break;
    case EventKind::partition:
      sum.cuts.push_back({event.from, event.one_way});
      break;
    case EventKind::unplug:
      sum.cuts.push_back({event.from, event.one_way, event.network});
      break;
    case EventKind::congest:
      if (event.direction != Direction::down) add_queue(node ? sum.receiving : sum.sending, event);
      if (event.direction != Direction::up) add_queue(node ? sum.sending : sum.receiving, event);
      break;
    case EventKind::throttle:
      sum.link_mbps = least_of(sum.link_mbps, event.mbps);
      break;
    case EventKind::slow_cpu:
      sum.cpu_mbps = least_of(sum.cpu_mbps, event.mbps);
      break;
    case EventKind::slow_disk:
      sum.disk_mbps = least_of(sum.disk_mbps, event.mbps);
      break;
    case EventKind::unreadable_disk:
      sum.disk_unreadable = true;
      break;
    default:
      invariant(event.kind == EventKind::full_disk);
      sum.disk_full = true;
  }
}

}  // namespace

Director::Director(const Plan& plan, Stage& stage, std::optional<std::filesystem::path> record)
    : plan_(plan), stage_(stage), record_(std::move(record)) {}

Director::Director(const Plan& plan, Stage& stage, TrueTime agreed_start, std::unique_ptr<Audit> audit)
    : plan_(plan), stage_(stage), agreed_start_(agreed_start), given_audit_(std::move(audit)) {}

std::optional<TrueTime> Director::advance() {
  if (act_ == Act::opening) open();
  if (act_ == Act::locking && time_to_capture()) begin_capture();
  if (act_ == Act::running) run_cues();
  if (stage_.now() >= next_check_) {
    next_check_ = stage_.now() + kCheckEvery;
    if (act_ == Act::running) {
      watch_drains();
      audit_->advance(stage_.now());
      if (audit_->drained() && (plan_.recordings.empty() || (cues_.empty() && stage_.wrap_up_recordings())))
        begin_closing();
    }
  }
  if (act_ == Act::closing && (stage_.close_viewers() || stage_.now() >= act_began_ + kCloseLimit)) finish();
  if (act_ == Act::over) return std::nullopt;
  return act_ == Act::running && !cues_.empty() ? std::min(next_check_, cues_.begin()->first) : next_check_;
}

void Director::fail(std::string what) {
  tell(what);
  if (audit_) {
    audit_->fail(std::move(what));
  } else {
    early_failures_.push_back(std::move(what));
  }
}

void Director::abort(std::string what) {
  if (act_ == Act::over) return;
  fail(std::move(what));
  if (audit_) {
    begin_closing();
  } else {
    act_ = Act::over;
    verdict_->name = plan_.scenario.name;
    verdict_->seed = plan_.scenario.seed;
    verdict_->failures = early_failures_;
  }
}

void Director::open() {
  act_ = Act::locking;
  act_began_ = stage_.now();
  for (uint32_t node = 0; node < plan_.first_nodes; ++node) start({TargetKind::node, node});
  for (const MachinePlan& machine : plan_.machines) start({TargetKind::machine, machine.index});
  for (const SitePlan& site : plan_.sites) update_conditions({TargetKind::line, site.index});
  for (const RelayPlan& relay : plan_.relays) start({TargetKind::relay, relay.index});
  for (const OutputPlan& output : plan_.outputs) {
    if (output.through_gateway) start({TargetKind::output, output.index, true});
  }
}

bool Director::locked() const {
  return std::ranges::all_of(
      plan_.machines, [&](const MachinePlan& machine) { return !machine.can_lock || stage_.aligned(machine.index); });
}

bool Director::time_to_capture() const {
  if (agreed_start_) return stage_.now() >= *agreed_start_ - kLeadIn;
  return locked() || stage_.now() >= act_began_ + kLockLimit;
}

void Director::begin_capture() {
  tell(fmt::format("{} after {:.1f} s", locked() ? "locked" : "not locked", to_seconds(stage_.now() - act_began_)));
  capture_start_ = agreed_start_.value_or(stage_.now() + kLeadIn);
  auto audit = given_audit_ ? std::move(given_audit_) : Audit::open(plan_, capture_start_, record_);
  if (!audit) {
    verdict_ = tl::unexpected(audit.error());
    act_ = Act::over;
    return;
  }
  audit_ = std::move(*audit);
  for (std::string& failure : early_failures_) audit_->fail(std::move(failure));
  act_ = Act::running;
  stage_.capture(capture_start_, capture_start_ + plan_.duration);
  for (const OutputPlan& output : plan_.outputs) start({TargetKind::output, output.index});
  for (const RecordingPlan& recording : plan_.recordings) start({TargetKind::recording, recording.index});
  schedule_disk_copies();
  for (const PlannedEvent& planned : plan_.events) {
    if (capture_start_ + planned.at < act_began_ && planned.event.kind != EventKind::add_node) continue;
    cues_.emplace(capture_start_ + planned.at, [this, &planned] { fire(planned); });
    if (const Duration notice = from_seconds(planned.event.notice_s); notice > 0ns) {
      cues_.emplace(capture_start_ + planned.at - notice, [this, &planned] { give_notice(planned); });
    }
  }
}

// Halfway to the first event that may need the copy.
void Director::schedule_disk_copies() {
  std::set<uint32_t> copied;
  for (const PlannedEvent& planned : plan_.events) {
    const Target& target = planned.event.target;
    if (target.kind != TargetKind::node || planned.event.disk != DiskFate::old || !planned.length) continue;
    for (const NodePlan& node : plan_.nodes) {
      if (target.selection == Selection::numbers && target.first != node.index) continue;
      if (!copied.insert(node.index).second) continue;
      cues_.emplace(capture_start_ + planned.at / 2, [this, index = node.index] {
        if (parties_.contains({TargetKind::node, index})) stage_.copy_disk(index);
      });
    }
  }
}

void Director::run_cues() {
  while (!cues_.empty() && cues_.begin()->first <= stage_.now()) cues_.extract(cues_.begin()).mapped()();
}

void Director::fire(const PlannedEvent& planned) {
  const std::optional<uint32_t> index = resolve(planned.event.target);
  if (!index || !planned.event.target.by_rack) return fire_at(index, planned);
  for (const NodePlan& node : plan_.nodes) {
    if (node.rack == plan_.nodes[*index].rack && parties_.contains({TargetKind::node, node.index}))
      fire_at(resolve({.first = node.index}), planned);
  }
}

void Director::fire_at(std::optional<uint32_t> index, const PlannedEvent& planned) {
  const Event& event = planned.event;
  if (!index || (event.gateway && !plan_.outputs[*index].through_gateway)) {
    tell(fmt::format("{} finds no {}{}", name_of(event.kind), event.gateway ? "gateway at " : "", event.target.text()));
    return;
  }
  const Party party{event.target.kind, *index, event.gateway};
  tell(fmt::format("{} {}:{}{}", name_of(event.kind), role_of(party), party.index,
                   planned.length ? fmt::format(" for {:g} s", to_seconds(*planned.length)) : ""));
  const size_t id = audit_->event_began(planned, party.index, stage_.now());
  if (on_event) on_event(describe_event(planned, party.index, stage_.now()));
  switch (event.kind) {
    case EventKind::kill:
    case EventKind::power_loss:
      begin_outage(party, planned);
      break;
    case EventKind::stall:
    case EventKind::restart_encoder:
      stage_.apply_to_encoders(party.kind == TargetKind::camera ? plan_.cameras[*index].machine : *index, planned);
      break;
    case EventKind::step_clock:
      stage_.step_wall(party, from_ms(event.ms));
      break;
    case EventKind::change_drift:
      stage_.change_drift(party, planned.length.value_or(0ns), event.ppm);
      break;
    case EventKind::add_node:
      start(party);
      break;
    case EventKind::drain_node:
      begin_drain(party, id);
      break;
    default:
      begin_condition(party, planned);
      break;
  }
}

// With no leader, as during an election, `timebase` is the first node that runs.
std::optional<uint32_t> Director::resolve(const Target& target) const {
  if (target.selection == Selection::numbers) {
    const auto known = parties_.find({target.kind, target.first});
    return known != parties_.end() && known->second.left ? std::nullopt : std::optional(target.first);
  }
  std::optional<uint32_t> best;
  std::pair<size_t, bool> best_score;
  for (const auto& [party, state] : parties_) {
    if (party.kind != TargetKind::node || !state.running) continue;
    const NodeStanding standing = stage_.standing(party.index);
    // A paused or cut-off node may still believe what it last knew.
    const std::pair<size_t, bool> score{
        target.selection == Selection::timebase ? size_t{standing.leading} : standing.streams_served,
        state.in_force.empty()};
    if (!best || score > best_score) std::tie(best, best_score) = std::pair(party.index, score);
  }
  return best;
}

void Director::begin_outage(Party party, const PlannedEvent& planned) {
  PartyState& state = parties_[party];
  if (!state.running && state.outages == 0) return;  // it has yet to join
  if (planned.event.kind == EventKind::power_loss) {
    stage_.cut_power(party);
  } else if (state.running) {
    stage_.kill(party);
  }
  state.running = false;
  ++state.outages;
  if (!planned.length) return;
  if (party.kind == TargetKind::node && planned.event.disk != DiskFate::kept) {
    state.disk_fates.push_back(planned.event.disk);
  }
  cues_.emplace(stage_.now() + *planned.length, [this, party, &state] {
    if (--state.outages > 0) return;
    for (const DiskFate fate : std::exchange(state.disk_fates, {})) stage_.change_disk(party.index, fate);
    tell(fmt::format("restart {}:{}", role_of(party), party.index));
    start(party);
  });
}

void Director::begin_condition(Party party, const PlannedEvent& planned) {
  PartyState& state = parties_[party];
  state.in_force.push_back(&planned.event);
  update_conditions(party);
  if (!planned.length) return;
  cues_.emplace(stage_.now() + *planned.length, [this, party, &state, &planned] {
    std::erase(state.in_force, &planned.event);
    update_conditions(party);
  });
}

// The order stands until the node has left: one that is restarted in between is told again.
void Director::begin_drain(Party party, size_t id) {
  PartyState& state = parties_[party];
  if (state.running && state.drains.empty() && !state.notice_ends) stage_.drain(party.index, Departure::for_good);
  state.drains.push_back(id);
}

void Director::give_notice(const PlannedEvent& planned) {
  const std::optional<uint32_t> node = resolve(planned.event.target);
  const auto known = node ? parties_.find({TargetKind::node, *node}) : parties_.end();
  if (known == parties_.end() || !known->second.running || !known->second.drains.empty()) return;
  tell(fmt::format("node:{} hands over its work", *node));
  stage_.drain(*node, Departure::restart);
  known->second.notice_ends = capture_start_ + planned.at;
}

// A node that has had notice stops by itself, and is down from then until its kill.
void Director::note_early_stop(Party party, TrueTime kill_time) {
  tell(fmt::format("node:{} has stopped", party.index));
  PlannedEvent outage{.length = std::max(kill_time - stage_.now(), 0ns) + 1ns,
                      .event{.kind = EventKind::kill, .target{.kind = TargetKind::node}}};
  begin_outage(party, outage);
  *outage.length += kCheckEvery;  // it stopped at some time since we last looked
  audit_->event_began(outage, party.index, stage_.now() - kCheckEvery);
}

void Director::watch_drains() {
  for (auto& [party, state] : parties_) {
    if (party.kind != TargetKind::node) break;
    if ((state.drains.empty() && !state.notice_ends) || !state.running || !stage_.standing(party.index).left) continue;
    if (state.notice_ends) {
      note_early_stop(party, *state.notice_ends);
      continue;
    }
    tell(fmt::format("node:{} has left", party.index));
    stage_.kill(party);
    state.running = false;
    state.left = true;
    for (const size_t id : std::exchange(state.drains, {})) audit_->event_ended(id, stage_.now());
  }
}

void Director::start(Party party) {
  PartyState& state = parties_[party];
  state.running = true;
  state.notice_ends.reset();
  stage_.start(party);
  update_conditions(party);
  if (!state.drains.empty()) stage_.drain(party.index, Departure::for_good);
}

void Director::update_conditions(Party party) {
  Conditions sum;
  for (const Event* event : parties_[party].in_force) add_event(sum, party.kind, *event);
  if (party.kind == TargetKind::node) {
    add_cable(sum, plan_.nodes[party.index].link_mbps, plan_.scenario.cluster.cable);
  } else if (party.kind == TargetKind::machine) {
    add_cable(sum, plan_.machines[party.index].link_mbps, plan_.machines[party.index].cable);
  } else if (party.kind == TargetKind::recording) {
    add_cable(sum, plan_.recordings[party.index].link_mbps, {});
  } else if (party.kind == TargetKind::line) {
    add_cable(sum, plan_.sites[party.index].link_mbps, plan_.sites[party.index].cable);
  } else if (party.kind == TargetKind::output && !plan_.outputs[party.index].site) {
    add_cable(sum, plan_.outputs[party.index].link_mbps, plan_.outputs[party.index].cable);
  }
  stage_.set_conditions(party, sum);
}

void Director::begin_closing() {
  tell("closing");
  act_ = Act::closing;
  act_began_ = stage_.now();
  const auto is_pause = [](const Event* event) { return event->kind == EventKind::pause; };
  for (auto& [party, state] : parties_) {
    // A paused viewer could not close.
    if (party.kind == TargetKind::output && std::erase_if(state.in_force, is_pause) > 0) update_conditions(party);
  }
}

void Director::finish() {
  verdict_ = audit_->finish(stage_.now(), stage_.process_use());
  act_ = Act::over;
}

void Director::tell(const std::string& text) const {
  if (narrate) narrate(text);
}

}  // namespace framealign
