#include "apps/status/diagnose/history.h"

#include <algorithm>
#include <utility>

#include "apps/status/diagnose/blame.h"
#include "apps/status/diagnose/problem_list.h"

namespace framealign {
namespace {

constexpr Duration kSameIncidentWithin = 5s;
// A gap is named when its frames fall due, and runs on to the next keyframe.
constexpr Duration kExplainsFor = 10s;
// Its cause may show only later: a machine counts as silent after kOfflineAfter.
constexpr Duration kWaitForACause = kOfflineAfter + 1s;
static_assert(kWaitForACause + 2s < Freeze::kReportedFor);
constexpr Duration kCountIsFinal = kWaitForACause + 3s;  // and in a logbook
constexpr size_t kMostHitsListed = 24;
constexpr size_t kMostMajoritySpells = 32;
constexpr size_t kMostNames = 20'000;  // over all incidents
// Ends the key of what was seen without a majority, when it may be the observer that is cut off.
constexpr std::string_view kUnconfirmed = " (unconfirmed)";

// As a node that was away shows for a moment when it returns. What lasts is recorded afterwards.
bool follows_from_a_failure(const Problem& problem) {
  const std::string& cause = problem.cause;
  return cause == "slow_disk" || cause == "node_cut_off" || cause == "single_copies" || cause == "election";
}

bool is_a_silence(const std::string& cause) { return cause == "vanished" || cause == "no_frames"; }

void keep_worst(Hit& hit, const Hit& other) {
  hit = {other.output, std::max(hit.frames, other.frames), std::max(hit.freeze, other.freeze)};
}

void add_names(Incident& incident, std::vector<std::string> names) {
  std::ranges::move(incident.names, std::back_inserter(names));
  std::ranges::sort(names);
  names.erase(std::ranges::unique(names).begin(), names.end());
  incident.names = std::move(names);
}

void extend(Incident& incident, WallTime began, WallTime until) {
  incident.began = std::min(incident.began, began);
  incident.until = std::max(incident.until, until);
}

void add_to(Episode& episode, const Problem& problem, WallTime now) {
  Incident& incident = episode.incident;
  extend(incident, now - problem.began_ago, now - problem.ended_ago);
  std::vector<std::string> names(problem.off_air.begin(), problem.off_air.end());
  for (const auto& [subject, name] : problem.concerns) names.push_back(name);
  add_names(incident, std::move(names));
  const size_t concerned = episode.concerns.size();
  episode.concerns.insert(problem.concerns.begin(), problem.concerns.end());
  episode.off_air.insert(problem.off_air.begin(), problem.off_air.end());
  // It keeps the words of its worst moment.
  episode.least_time_left = std::min(episode.least_time_left, problem.time_left);
  const bool at_its_worst = problem.concerns.size() >= concerned && problem.time_left == episode.least_time_left &&
                            problem.ended_ago < kOfflineAfter;
  if (incident.what.empty() || problem.severity > incident.severity ||
      (problem.severity == incident.severity && at_its_worst)) {
    incident.what = problem.what;
    incident.severity = problem.severity;
  }
  incident.cause = problem.cause;
  episode.subject = problem.subject;
  if (problem.subject != Subject::output || problem.severity != Severity::error) return;
  for (const auto& [subject, name] : problem.concerns) episode.hit_of(name);
}

}  // namespace

void IncidentLog::record(const Overview& overview) {
  if (overview.nodes_answering() > 0) counting_since_ = std::min(counting_since_, overview.time_of_day);
  const auto before =
      std::exchange(majority_at_, overview.majority_answers() ? std::optional(overview.time_of_day) : std::nullopt);
  if (before && majority_at_ && *majority_at_ - *before < kOfflineAfter) note_majority({*before, *majority_at_});
  show_began_ |= overview.now != ClusterTime{};
  if (!show_began_ || overview.nodes_answering() == 0) return;
  CamerasByName cameras;
  for (const CameraStatus& camera : overview.cameras) cameras[camera.name] = &camera;
  for (const auto& alike : worth_recording(overview, cameras)) record(alike, overview, cameras);
  std::erase_if(put_off_, [&](const auto& entry) { return entry.second.last != overview.time_of_day; });
  if (!overview.majority_answers()) record_nodes_without_majority(overview);
  note_expected_cameras(overview);
  blame(overview);
  forget_old(overview.time_of_day);
}

// The parts of each line. Silences that are over come first, since they explain what follows them.
std::vector<std::vector<Problem>> IncidentLog::worth_recording(const Overview& overview,
                                                               const CamerasByName& cameras) const {
  const bool after_a_failure = std::ranges::any_of(episodes_, [&](const auto& episode) {
    const Incident& incident = episode->incident;
    return incident.cause == "node_down" && overview.time_of_day - incident.until < kSameIncidentWithin;
  });
  std::vector<std::vector<Problem>> worthy;
  for (const auto* problems : {&overview.blips, &overview.problems}) {
    for (const Problem& problem : *problems) {
      // Without a majority, it may be this observer that is cut off, and the rest only seems to have gone.
      const bool is_sure = overview.majority_answers() || problem.is_first_hand || problem.cause == "no_majority";
      if (!is_sure || problem.is_routine || (after_a_failure && follows_from_a_failure(problem))) continue;
      if (problem.cause == "missed") continue;  // it has no cause, and its freezes may yet find one
      std::vector<Problem>& parts = worthy.emplace_back(problem.parts);
      if (parts.empty()) parts.push_back(problem);
      for (Problem& part : parts) {
        const std::string picture = camera_of(part.name);
        if (part.subject == Subject::camera && cameras.contains(picture))
          part.key = problem_key(part.cause, part.subject, picture);
      }
    }
  }
  return worthy;
}

std::shared_ptr<Episode> IncidentLog::find(const std::string& key, WallTime began, WallTime until) const {
  const auto found = std::ranges::find_if(episodes_, [&](const auto& episode) {
    const Incident& known = episode->incident;
    return began <= known.until + kSameIncidentWithin && known.began <= until + kSameIncidentWithin &&
           (known.key == key || episode->problem_keys.contains(key));
  });
  return found != episodes_.end() ? *found : nullptr;
}

std::shared_ptr<Episode> IncidentLog::episode_for(const std::string& key, WallTime began, WallTime until) {
  std::shared_ptr<Episode> episode = find(key, began, until);
  if (!episode) {
    episode = std::make_shared<Episode>(Episode{{.key = key, .began = began, .until = until}});
    episodes_.insert(episodes_.begin(), episode);
  }
  extend(episode->incident, began, until);
  return episode;
}

// A machine or a camera that comes back is behind, or unsure of its time, for a moment. What lasts is recorded later.
bool IncidentLog::is_part_of_a_silence(const Problem& problem, WallTime now) const {
  if (is_a_silence(problem.cause)) return false;
  const WallTime last_seen = now - problem.ended_ago;
  const bool is_slowness = problem.cause == "slow_machine" || problem.cause == "slow_output";
  return std::ranges::any_of(episodes_, [&](const auto& episode) {
    if (!is_a_silence(episode->incident.cause) || last_seen - episode->incident.until >= kSameIncidentWithin)
      return false;
    if (is_slowness && std::ranges::includes(episode->concerns, problem.concerns)) return true;
    return !problem.off_air.empty() && std::ranges::includes(episode->off_air, problem.off_air);
  });
}

// Problems that share a line share an incident only if they began together.
void IncidentLog::record(std::span<const Problem> alike, const Overview& overview, const CamerasByName& cameras) {
  const WallTime now = overview.time_of_day;
  std::map<std::shared_ptr<Episode>, std::vector<Problem>> shares;
  std::vector<const Problem*> fresh;
  for (const Problem& problem : alike) {
    if (auto known = find(problem.key, now - problem.began_ago, now - problem.ended_ago)) {
      if (known->incident.key.ends_with(kUnconfirmed)) known->incident.key = problem.key;
      shares[known].push_back(problem);
    } else if (is_part_of_a_silence(problem, now)) {
      put_off_.try_emplace(problem.key, Sightings{now}).first->second.last = now;
    } else {
      fresh.push_back(&problem);
    }
  }
  for (const Problem* problem : fresh) {
    const auto seen = put_off_.find(problem->key);
    const WallTime began = std::min(now - problem->began_ago, seen != put_off_.end() ? seen->second.first : now);
    const WallTime until = now - problem->ended_ago;
    const auto joint = problem->shared_key.empty() ? nullptr : find(problem->shared_key, began, until);
    const bool joins = fresh.size() >= kFoldFrom || (joint && began - joint->incident.began < kOfflineAfter);
    shares[episode_for(joins ? problem->shared_key : problem->key, began, until)].push_back(*problem);
  }
  for (auto& [episode, parts] : shares) {
    for (const Problem& part : parts) episode->problem_keys.insert(part.key);
    const Problem problem = fold(std::move(parts));
    add_to(*episode, problem, now);
    hit_watchers(*episode, problem, overview, cameras);
  }
}

// An output that has never had a picture of a camera has no freeze to tell of.
void IncidentLog::hit_watchers(Episode& episode, const Problem& problem, const Overview& overview,
                               const CamerasByName& cameras) {
  for (const std::string& name : problem.off_air) {
    const auto camera = cameras.find(name);
    if (camera == cameras.end()) continue;
    for (const size_t place : camera->second->watchers) {
      if (!overview.outputs[place].report.complete) episode.hit_of(overview.outputs[place].label);
    }
  }
}

// Nodes that were down stay so. If one more has cost the majority it is named, unless another observer refutes that.
void IncidentLog::record_nodes_without_majority(const Overview& overview) {
  const WallTime now = overview.time_of_day;
  std::vector<const Problem*> fresh;
  for (const Problem& problem : overview.problems) {
    if (problem.cause != "node_down") continue;
    if (const auto known = find(problem.key, now - problem.began_ago, now)) {
      add_to(*known, problem, now);
    } else {
      fresh.push_back(&problem);
    }
  }
  if (fresh.size() != 1) return;
  const Problem& problem = *fresh.front();
  const auto episode = episode_for(problem.key + std::string(kUnconfirmed), now - problem.began_ago, now);
  episode->problem_keys.insert(problem.key);
  add_to(*episode, problem, now);
}

void IncidentLog::note_expected_cameras(const Overview& overview) {
  auto before = std::exchange(expected_since_, {});
  for (const CameraStatus& camera : overview.cameras) {
    if (camera.state == CameraAirState::stopped) continue;
    expected_since_.insert(before.extract(camera.name));
    expected_since_.try_emplace(camera.name, overview.time_of_day);
  }
}

// Null for a camera that sent nothing while nothing was expected of it.
std::shared_ptr<Episode> IncidentLog::episode_of_its_own(const Freeze& freeze) {
  std::shared_ptr<Episode> episode;
  if (freeze.nothing_was_sent()) {
    const auto expected = expected_since_.find(freeze.camera);
    if (expected == expected_since_.end() || freeze.from < expected->second) return nullptr;
    episode = episode_for(problem_key("no_frames", Subject::camera, camera_of(freeze.camera)), freeze.from, freeze.to);
    episode->incident.cause = "no_frames";
    episode->incident.severity = Severity::error;
    if (episode->incident.what.empty()) episode->incident.what = freeze.camera + " sent no frames for a moment";
    episode->off_air.insert(freeze.camera);
    add_names(episode->incident, {freeze.camera});
  } else {
    episode = episode_for(fmt::format("missed {}", name_of(freeze.reason)), freeze.from, freeze.to);
    add_names(episode->incident, {freeze.camera});
    episode->incident.cause = "missed_frames";
    episode->incident.what = fmt::format("frames of {} were missed", some_of(episode->incident.names));
    if (freeze.reason != GapReason::missed) episode->incident.what += fmt::format(" as {}", name_of(freeze.reason));
  }
  episode->subject = Subject::camera;
  episode->concerns.emplace(Subject::camera, freeze.camera);
  return episode;
}

std::shared_ptr<Episode> IncidentLog::last_resort_for(const Freeze& freeze, const std::string& output) {
  // Those who were watching when it began have looked further, and a second guess would list it twice.
  if (freeze.from < counting_since_) return outage_behind(freeze, episodes_);
  auto cause = wider_cause_of(freeze, output, episodes_);
  return cause ? cause : episode_of_its_own(freeze);
}

// An encoder that comes back too slow to be live makes one freeze with its absence, in which no frame was late.
void IncidentLog::pass_on_to_buffering(const Freeze& freeze, KnownFreeze& known) const {
  const Incident& silence = known.cause->incident;
  if (!(is_a_silence(silence.cause) || silence.cause == "restarting") || freeze.to < silence.until + kOfflineAfter)
    return;
  auto buffering = find(problem_key("buffering", Subject::camera, camera_of(freeze.camera)), freeze.to, freeze.to);
  if (!buffering || buffering->incident.until <= silence.until || buffering->incident.began > freeze.to) return;
  Hit& hit = known.cause->hit_of(known.output);
  hit.frames -= std::min(hit.frames, std::exchange(known.frames_charged, 0));
  hit.freeze = std::min(hit.freeze, silence.until - silence.began);
  known.cause = std::move(buffering);
}

void IncidentLog::blame(const Overview& overview) {
  const WallTime now = overview.time_of_day;
  auto before = std::exchange(freezes_, {});
  for (const OutputStatus& output : overview.outputs) {
    if (output.report.replay) continue;  // what it lacks was told of at the time
    const std::string& label = output.online ? output.label : output.report.name;
    for (const Freeze& freeze : output.report.freezes) {
      const FreezeId id(output.report.instance, freeze.number);
      freezes_.insert(before.extract(id));
      KnownFreeze& known = freezes_.try_emplace(id, KnownFreeze{now, label}).first->second;
      if (!known.cause) known.cause = direct_cause_of(freeze, known.first_heard, known.output, episodes_);
      if (!known.cause && std::chrono::abs(now - known.first_heard) > kWaitForACause)
        known.cause = last_resort_for(freeze, known.output);
      if (!known.cause) continue;
      pass_on_to_buffering(freeze, known);
      Hit& hit = known.cause->hit_of(known.output);
      hit.frames += freeze.frames - std::min(freeze.frames, known.frames_charged);
      hit.freeze = std::max(hit.freeze, freeze.to - freeze.from);
      known.frames_charged = std::max(known.frames_charged, freeze.frames);
      if (known.cause->incident.cause == "missed_frames") extend(known.cause->incident, freeze.from, freeze.to);
    }
  }
}

// Warnings that cost nothing, or were meant, go first, so that a flickering one does not push out a freeze.
void IncidentLog::forget_old(WallTime now) {
  for (const auto& episode : episodes_) {
    if (now - episode->incident.until < kWaitForACause + kExplainsFor) continue;
    episode->problem_keys.clear();
    episode->concerns.clear();
    episode->off_air.clear();
  }
  const auto is_slight = [](const auto& episode) {
    const Incident& incident = episode->incident;
    return incident.cause == "stopped" ||
           (incident.severity < Severity::error && episode->hits.empty() && incident.hits.empty());
  };
  while (episodes_.size() > kMostIncidents) {
    const bool many_are_slight = std::cmp_greater(std::ranges::count_if(episodes_, is_slight), kMostIncidents / 4);
    episodes_.erase(std::ranges::min_element(episodes_, {}, [&](const auto& episode) {
      return std::pair(many_are_slight && !is_slight(episode), episode->incident.until);
    }));
  }
}

// Another's count is kept apart from ours, since it has the same frames.
void IncidentLog::merge(const Logbook& logbook) {
  for (const MajoritySpell& spell : logbook.majority_spells) note_majority(spell);
  for (const Incident& other : logbook.incidents) {
    Episode& episode = *episode_for(other.key, other.began, other.until);
    Incident& incident = episode.incident;
    episode.joined_late |= other.began < counting_since_ && logbook.written - other.until < kOfflineAfter;
    add_names(incident, other.names);
    if (incident.what.empty() || std::tie(other.severity, other.until) >= std::tie(incident.severity, incident.until)) {
      std::tie(incident.cause, incident.severity, incident.what) = std::tie(other.cause, other.severity, other.what);
    }
    if (other.key.ends_with(kUnconfirmed))
      episode.problem_keys.insert(other.key.substr(0, other.key.size() - kUnconfirmed.size()));
    incident.outputs_hit = std::max(incident.outputs_hit, other.outputs_hit);
    for (const Hit& hit : other.hits) {
      const auto known = std::ranges::find(incident.hits, hit.output, &Hit::output);
      keep_worst(known != incident.hits.end() ? *known : incident.hits.emplace_back(), hit);
    }
  }
  drop_refuted_outages();
}

void IncidentLog::note_outage(BlindSpell outage, const Overview& overview) {
  for (const NodeStatus& node : overview.nodes) {
    const auto before = find(problem_key("node_down", Subject::node, node.name), outage.from, outage.from);
    if (before && node.state == NodeState::down) extend(before->incident, outage.to, outage.to);
  }
  if (find(problem_key("no_majority", Subject::cluster, {}), outage.to, outage.to)) return;  // a survivor saw it
  Incident& incident = episode_for(problem_key(kNodesDown, Subject::cluster, {}), outage.from, outage.to)->incident;
  incident.cause = kNodesDown;
  incident.severity = Severity::error;
  incident.what = "the nodes were down, all or most of them";
  drop_refuted_outages();
}

void IncidentLog::note_majority(MajoritySpell spell) {
  if (spell.to < spell.from) return;
  std::erase_if(majority_spells_, [&](const MajoritySpell& known) {
    const bool overlap = known.from <= spell.to && spell.from <= known.to;
    if (overlap) spell = {std::min(spell.from, known.from), std::max(spell.to, known.to)};
    return overlap;
  });
  majority_spells_.insert(std::ranges::upper_bound(majority_spells_, spell.to, std::greater(), &MajoritySpell::to),
                          spell);
  if (majority_spells_.size() > kMostMajoritySpells) majority_spells_.pop_back();
}

// An observer that is cut off cannot tell that from the loss of the majority. One that heard a majority all along can.
void IncidentLog::drop_refuted_outages() {
  std::erase_if(episodes_, [this](const auto& episode) {
    const Incident& incident = episode->incident;
    const bool is_unseen = incident.cause == kNodesDown;
    const bool is_in_doubt = is_unseen || incident.cause == "no_majority" || incident.key.ends_with(kUnconfirmed);
    return is_in_doubt && std::ranges::any_of(majority_spells_, [&](const MajoritySpell& spell) {
             // Pages that end together have last written within moments of each other.
             const WallTime until =
                 is_unseen ? std::min(incident.until, incident.began + kOfflineAfter) : incident.until;
             return spell.from <= incident.began && until <= spell.to;
           });
  });
}

bool IncidentLog::take_wish_to_compare(WallTime now) {
  bool wish = false;
  for (const auto& episode : episodes_) {
    if (now - episode->incident.until > kCountIsFinal) wish |= std::exchange(episode->joined_late, false);
  }
  return wish;
}

std::vector<Incident> IncidentLog::latest_first() const {
  std::vector<Incident> incidents;
  for (const auto& episode : episodes_) {
    Incident& incident = incidents.emplace_back(episode->incident);
    std::map<std::string, Hit> hits = episode->hits;
    for (const Hit& hit : std::exchange(incident.hits, {})) keep_worst(hits[hit.output], hit);
    for (const auto& [output, hit] : hits) incident.hits.push_back(hit);
    std::ranges::stable_sort(incident.hits, std::greater(), &Hit::frames);
    incident.outputs_hit = std::max(incident.outputs_hit, static_cast<uint32_t>(hits.size()));
    incident.hits.resize(std::min(hits.size(), kMostHitsListed));
  }
  std::ranges::stable_sort(incidents, std::greater(), &Incident::began);
  size_t names = 0;
  for (Incident& incident : incidents) {
    names += incident.names.size();
    if (names > kMostNames) incident.names.clear();
  }
  return incidents;
}

}  // namespace framealign
