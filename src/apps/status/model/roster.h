#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "apps/status/model/overview.h"

namespace framealign {

// The worst figures of a process's links, over the last one to two spans.
class LinkMemory {
 public:
  static constexpr Duration kSpan = 15s;
  void note(const std::vector<LinkReport>& links, MachineTime at);
  std::vector<LinkReport> worst() const;

 private:
  MachineTime span_began_ = MachineTime::min();
  std::vector<LinkReport> current_;
  std::vector<LinkReport> previous_;
};

// The agents, or the outputs, that have been heard of: which run, which have ended, and which are missing.
template <class Report>
class Roster {
 public:
  struct Known {
    Report report;
    MachineTime at{};
    bool from_logbook = false;  // so the report has only its outline
    bool seen_online = false;
    bool replaced = false;
    bool replaced_elsewhere = false;  // so what it had on its own disk is not accounted for
    bool has_replaced = false;
    bool missed_for_good = false;
    LinkMemory links;

    bool online(MachineTime now) const { return !report.process.goodbye && now - at < kOfflineAfter; }
    bool went_silent(MachineTime now) const { return !online(now) && !report.process.goodbye && !replaced; }
    bool is_elsewhere(const Known& other) const { return other.report.process.host != report.process.host; }
    MachineTime began() const { return at - std::clamp<Duration>(report.process.uptime, 0ns, 24h * 3650); }
  };

  explicit Roster(Duration kept_for) : kept_for_(kept_for) {}

  const Known* find(uint64_t instance) const {
    const auto found = known_.find(instance);
    return found != known_.end() ? &found->second : nullptr;
  }

  bool is_news(const Report& report, bool from_logbook) const {
    const Known* known = find(report.instance);
    return known == nullptr || report.number > known->report.number ||
           (report.number == known->report.number && known->from_logbook && !from_logbook);
  }

  void hear(const Report& report, MachineTime at, bool from_logbook) {
    Known& known = known_[report.instance];
    known.report = report;
    known.at = at;
    known.from_logbook = from_logbook;
    known.replaced = known.replaced_elsewhere = known.missed_for_good = false;
    known.links.note(report.process.links, at);
  }

  // Returns those that it saw running, and that have just been replaced without having said goodbye. Whoever hears no
  // majority may be the one that is cut off, and so misses nothing for longer than the nodes do.
  std::vector<const Known*> review(const Overview& overview, MachineTime now) {
    for (auto& [instance, known] : known_) {
      known.seen_online |= known.online(now);
      const bool fresh_news = now - known.at < kept_for_ && overview.majority_answers();
      // A dismissal only clears the page.
      const bool matters = has_vanished(known, overview, now) ||
                           ((known.went_silent(now) || known.replaced_elsewhere) && now - known.at < kRememberAgents);
      known.missed_for_good = matters && (known.missed_for_good || known.from_logbook || fresh_news);
    }
    std::erase_if(
        known_, [&](const auto& entry) { return now - entry.second.at > kept_for_ && !entry.second.missed_for_good; });
    return find_successors(now);
  }

  bool has_vanished(const Known& known, const Overview& overview, MachineTime now) const {
    return known.went_silent(now) && !overview.is_dismissed(known.report.name, now - known.at);
  }

  // Processes that share a name are "name", "name #2" and so on, by `uses`.
  ProcessStatus status_of(const Known& known, const Overview& overview, MachineTime now,
                          std::map<std::string, int>& uses) const {
    const int number = ++uses[known.report.name];
    return {.label = number == 1 ? known.report.name : fmt::format("{} #{}", known.report.name, number),
            .online = known.online(now),
            .vanished = has_vanished(known, overview, now),
            .silence = now - known.at,
            .latest = known.report.process,
            .links = known.links.worst()};
  }

  // Those that were replaced come last, so that the one that runs has the plain name.
  std::vector<const Known*> all() const {
    std::vector<const Known*> all;
    all.reserve(known_.size());
    for (const auto& [instance, known] : known_) all.push_back(&known);
    std::ranges::stable_sort(all, {}, [](const Known* known) { return known->replaced; });
    return all;
  }

 private:
  // The first to begin after it had gone, and at its own address if any has.
  static Known* heir_of(const Known& old, const std::multimap<std::string_view, Known*>& by_name) {
    constexpr Duration kReportsTravel = 500ms;
    const auto claim_of = [&](const Known* other) { return std::pair(old.is_elsewhere(*other), other->began()); };
    Known* heir = nullptr;
    for (auto [each, end] = by_name.equal_range(old.report.name); each != end; ++each) {
      Known* other = each->second;
      if (other->has_replaced || other->at <= old.at || other->began() < old.at - kReportsTravel) continue;
      if (heir == nullptr || claim_of(other) < claim_of(heir)) heir = other;
    }
    return heir;
  }

  // A process stands in for one of its name that had gone when it began. Others of that name ran side by side with it,
  // as cloned machines and outputs with no name of their own do.
  std::vector<const Known*> find_successors(MachineTime now) {
    std::multimap<MachineTime, Known*> gone;
    for (auto& [instance, known] : known_) {
      if (!known.online(now) && (!known.replaced || known.replaced_elsewhere)) gone.emplace(known.at, &known);
    }
    if (gone.empty()) return {};
    std::multimap<std::string_view, Known*> by_name;
    for (auto& [instance, known] : known_) {
      if (!known.has_replaced) by_name.emplace(known.report.name, &known);
    }
    std::vector<const Known*> restarted;
    for (const auto& [at, old] : gone) {
      Known* heir = heir_of(*old, by_name);
      if (heir == nullptr || (old->replaced && old->is_elsewhere(*heir))) continue;
      if (old->seen_online && old->went_silent(now)) restarted.push_back(old);
      old->replaced = heir->has_replaced = true;
      old->replaced_elsewhere = old->is_elsewhere(*heir);
    }
    return restarted;
  }

  Duration kept_for_;
  std::map<uint64_t, Known> known_;  // by instance
};

}  // namespace framealign
