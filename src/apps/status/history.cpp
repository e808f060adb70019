#include "apps/status/history.h"

#include <algorithm>
#include <utility>

namespace framealign {
namespace {

constexpr Duration kSameIncidentWithin = 5s;
// A gap is named when its frames fall due, and runs on to the next keyframe.
constexpr Duration kExplainsFor = 10s;
// Its cause may show only later: a machine counts as silent after kOfflineAfter.
constexpr Duration kWaitForACause = kOfflineAfter + 1s;
constexpr Duration kCountIsFinal = kWaitForACause + 3s;  // and in a logbook
constexpr size_t kMostHitsListed = 24;
constexpr size_t kMostMajoritySpells = 32;
constexpr size_t kMostNames = 20'000;  // over all incidents

// As a node that was away shows for a moment when it returns. What lasts is recorded afterwards.
bool follows_from_a_failure(const Problem& problem) {
  const std::string& cause = problem.cause;
  return cause == "slow_disk" || cause == "node_cut_off" || cause == "single_copies" || cause == "election";
}

void keep_worst(Hit& hit, const Hit& other) {
  hit = {other.output, std::max(hit.frames, other.frames), std::max(hit.freeze, other.freeze)};
}

void add_names(Incident& incident, std::vector<std::string> names) {
  std::ranges::move(incident.names, std::back_inserter(names));
  std::ranges::sort(names);
  names.erase(std::ranges::unique(names).begin(), names.end());
  incident.names = std::move(names);
}

}  // namespace

void History::record(const Overview& overview) {
  if (overview.nodes_answering() > 0) counting_since_ = std::min(counting_since_, overview.time_of_day);
  const auto before =
      std::exchange(majority_at_, overview.majority_answers() ? std::optional(overview.time_of_day) : std::nullopt);
  if (before && majority_at_ && *majority_at_ - *before < kOfflineAfter) note_majority({*before, *majority_at_});
  show_began_ |= overview.now != ClusterTime{};
  if (!show_began_ || overview.nodes_answering() == 0) return;
  std::map<std::string_view, const CameraStatus*> cameras;
  for (const CameraStatus& camera : overview.cameras) cameras[camera.name] = &camera;
  const bool after_a_failure = std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.incident.cause == "node_down" && overview.time_of_day - entry.incident.until < kSameIncidentWithin;
  });
  for (const auto* problems : {&overview.problems, &overview.blips}) {
    for (const Problem& problem : *problems) {
      // Without a majority, it may be this observer that is cut off, and the rest only seems to have gone.
      const bool is_sure = overview.majority_answers() || problem.cause == "no_majority";
      if (is_sure && !problem.is_routine && !(after_a_failure && follows_from_a_failure(problem)))
        record(problem, overview, cameras);
    }
  }
  for (const OutputStatus& output : overview.outputs) {
    if (output.new_gaps.empty()) continue;
    Missed& missed = unexplained_.emplace_back(Missed{overview.time_of_day - output.silence, output.label});
    for (const GapTotal& gap : output.new_gaps) {
      const auto camera = cameras.find(gap.camera);
      const bool timed = !output.report.complete && camera != cameras.end() && camera->second->rate.valid();
      const auto frames = static_cast<int64_t>(std::min<uint64_t>(gap.frames, INT32_MAX));
      missed.gaps.emplace_back(gap, timed ? std::min<Duration>(camera->second->rate.period(), 1s) * frames : 0ns);
    }
  }
  blame(overview.time_of_day);
  forget_old(overview.time_of_day);
}

History::Entry& History::entry_for(const std::string& key, WallTime began, WallTime until) {
  auto entry = std::ranges::find_if(entries_, [&](const Entry& each) {
    const Incident& known = each.incident;
    return began <= known.until + kSameIncidentWithin && known.began <= until + kSameIncidentWithin && known.key == key;
  });
  if (entry == entries_.end()) {
    entry = entries_.insert(entries_.begin(), Entry{{.key = key, .began = began, .until = until}});
  }
  entry->incident.began = std::min(entry->incident.began, began);
  entry->incident.until = std::max(entry->incident.until, until);
  return *entry;
}

void History::record(const Problem& problem, const Overview& overview,
                     const std::map<std::string_view, const CameraStatus*>& cameras) {
  const WallTime now = overview.time_of_day;
  // A machine that comes back is behind for a moment, as part of its silence.
  const auto was_its_silence = [&](const Entry& entry) {
    return entry.incident.cause == "vanished" && now - entry.incident.until < kSameIncidentWithin &&
           std::ranges::includes(entry.concerns, problem.concerns);
  };
  if (problem.cause == "slow_machine" && std::ranges::any_of(entries_, was_its_silence)) return;
  Entry& entry = entry_for(problem.key, now - problem.began_ago, now - problem.ended_ago);
  Incident& incident = entry.incident;
  std::vector<std::string> names(problem.off_air.begin(), problem.off_air.end());
  for (const auto& [subject, name] : problem.concerns) names.push_back(name);
  add_names(incident, std::move(names));
  const size_t concerned = entry.concerns.size();
  entry.concerns.insert(problem.concerns.begin(), problem.concerns.end());
  entry.off_air.insert(problem.off_air.begin(), problem.off_air.end());
  // It keeps the words of its worst moment.
  const bool at_its_worst = problem.concerns.size() >= concerned && problem.ended_ago < kOfflineAfter;
  if (incident.what.empty() || problem.severity > incident.severity ||
      (problem.severity == incident.severity && at_its_worst)) {
    incident.what = problem.what;
    incident.severity = problem.severity;
  }
  incident.cause = problem.cause;
  entry.subject = problem.subject;
  for (const std::string& name : problem.off_air) {
    const auto camera = cameras.find(name);
    if (camera == cameras.end()) continue;
    for (const size_t place : camera->second->watchers) {
      const OutputStatus& output = overview.outputs[place];
      if (!output.report.complete) entry.hits.try_emplace(output.label, Hit{output.label});
    }
  }
  if (problem.subject != Subject::output || problem.severity != Severity::error) return;
  for (const auto& [subject, name] : problem.concerns) entry.hits.try_emplace(name, Hit{name});
}

// The reason says whose fault it was. A node or the cluster is blamed only if nothing nearer explains it.
History::Entry* History::cause_of(const Missed& missed, const GapTotal& gap, const std::vector<Entry*>& recent,
                                  bool last_chance) {
  const auto find = [&](const auto& explains) -> Entry* {
    const auto found = std::ranges::find_if(recent, [&](const Entry* entry) { return explains(*entry); });
    return found != recent.end() ? *found : nullptr;
  };
  const bool own_fault = gap.reason == GapReason::slow_output || gap.reason == GapReason::shed;
  const std::pair output(Subject::output, missed.output);
  Entry* cause = own_fault ? nullptr : find([&](const Entry& entry) { return entry.off_air.contains(gap.camera); });
  if (cause == nullptr && (own_fault || last_chance)) {
    cause = find([&](const Entry& entry) { return entry.concerns.contains(output); });
  }
  if (cause != nullptr || !last_chance) return cause;
  const auto was_hit = [&](const Entry& entry) { return entry.hits.contains(missed.output); };
  if (gap.reason == GapReason::awaiting_keyframe) return find(was_hit);  // or else it has only just subscribed
  cause = find(
      [](const Entry& entry) { return entry.subject <= Subject::node && entry.incident.severity == Severity::error; });
  if (cause != nullptr) return cause;

  Entry& entry = entry_for(fmt::format("missed {}", name_of(gap.reason)), missed.at - 1s, missed.at);
  entry.subject = Subject::camera;
  entry.concerns.emplace(Subject::camera, gap.camera);
  std::vector<std::string> names;
  names.reserve(entry.concerns.size());
  for (const auto& [subject, name] : entry.concerns) names.push_back(name);
  add_names(entry.incident, {gap.camera});
  entry.incident.cause = "missed_frames";
  entry.incident.what = fmt::format("frames of {} were missed as {}", some_of(names), name_of(gap.reason));
  return &entry;
}

void History::blame(WallTime now) {
  std::vector<Entry*> recent;
  for (Entry& entry : entries_) {
    if (now - entry.incident.until < kWaitForACause + kExplainsFor) recent.push_back(&entry);
  }
  for (Missed& missed : unexplained_) {
    const bool last_chance = std::chrono::abs(now - missed.at) > kWaitForACause;
    std::map<Entry*, std::map<std::string, Duration>> freezes;  // by camera
    std::erase_if(missed.gaps, [&](const auto& each) {
      const auto& [gap, span] = each;
      Entry* cause = cause_of(missed, gap, recent, last_chance);
      if (cause == nullptr) return last_chance;
      if (std::ranges::count(recent, cause) == 0) recent.push_back(cause);
      cause->hits.try_emplace(missed.output, Hit{missed.output}).first->second.frames += gap.frames;
      freezes[cause][gap.camera] += span;
      return true;
    });
    for (const auto& [cause, by_camera] : freezes) {
      Duration longest{};
      for (const auto& [camera, span] : by_camera) longest = std::max(longest, span);
      cause->hits[missed.output].freeze += longest;
    }
  }
  std::erase_if(unexplained_, [](const Missed& missed) { return missed.gaps.empty(); });
}

// Warnings that cost nothing go first, so that a flickering one does not push out a freeze.
void History::forget_old(WallTime now) {
  for (Entry& entry : entries_) {
    if (now - entry.incident.until < kWaitForACause + kExplainsFor) continue;
    entry.concerns.clear();
    entry.off_air.clear();
  }
  const auto is_slight = [](const Entry& entry) {
    return entry.incident.severity < Severity::error && entry.hits.empty() && entry.incident.hits.empty();
  };
  while (entries_.size() > kMostIncidents) {
    const bool many_are_slight = std::cmp_greater(std::ranges::count_if(entries_, is_slight), kMostIncidents / 4);
    entries_.erase(std::ranges::min_element(entries_, {}, [&](const Entry& entry) {
      return std::pair(many_are_slight && !is_slight(entry), entry.incident.until);
    }));
  }
}

// Our own count goes on from one that was made before it began. Any other is kept apart, since it has the same frames.
void History::merge(const Logbook& logbook) {
  const WallTime written = logbook.written;
  for (const MajoritySpell& spell : logbook.majority_spells) note_majority(spell);
  for (const Incident& other : logbook.incidents) {
    Entry& entry = entry_for(other.key, other.began, other.until);
    Incident& incident = entry.incident;
    entry.joined_late |= other.began < counting_since_ && written - other.until < kOfflineAfter;
    add_names(incident, other.names);
    if (incident.what.empty() || std::tie(other.severity, other.until) >= std::tie(incident.severity, incident.until)) {
      std::tie(incident.cause, incident.severity, incident.what) = std::tie(other.cause, other.severity, other.what);
    }
    incident.outputs_hit = std::max(incident.outputs_hit, other.outputs_hit);
    for (const Hit& hit : other.hits) {
      const auto known = std::ranges::find(incident.hits, hit.output, &Hit::output);
      keep_worst(known != incident.hits.end() ? *known : incident.hits.emplace_back(), hit);
      if (written <= counting_since_) keep_worst(entry.hits[hit.output], hit);
    }
  }
  drop_refuted_outages();
}

void History::note_majority(MajoritySpell spell) {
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
void History::drop_refuted_outages() {
  std::erase_if(entries_, [this](const Entry& entry) {
    const Incident& incident = entry.incident;
    return incident.cause == "no_majority" && std::ranges::any_of(majority_spells_, [&](const MajoritySpell& spell) {
             return spell.from <= incident.began && incident.until <= spell.to;
           });
  });
}

bool History::take_wish_to_compare(WallTime now) {
  bool wish = false;
  for (Entry& entry : entries_) {
    if (now - entry.incident.until > kCountIsFinal) wish |= std::exchange(entry.joined_late, false);
  }
  return wish;
}

std::vector<Incident> History::latest_first() const {
  std::vector<Incident> incidents;
  for (const Entry& entry : entries_) {
    Incident& incident = incidents.emplace_back(entry.incident);
    std::map<std::string, Hit> hits = entry.hits;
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
