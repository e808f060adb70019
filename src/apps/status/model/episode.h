#pragma once

#include <map>
#include <memory>
#include <set>

#include "apps/status/model/overview.h"

namespace framealign {

inline constexpr std::string_view kNodesDown = "nodes_down";  // the cause of an incident that no observer saw

// An incident, with what this observer has seen of it. Only the incident goes in a logbook.
struct Episode {
  Incident incident;
  Subject subject = Subject::cluster;
  // These three are dropped once it can explain nothing more.
  std::set<std::string> problem_keys;
  std::set<std::pair<Subject, std::string>> concerns;
  std::set<std::string> off_air;
  std::map<std::string, Hit> hits;  // by output
  Duration least_time_left = Duration::max();
  bool joined_late = false;

  Hit& hit_of(const std::string& output) { return hits.try_emplace(output, Hit{output}).first->second; }
};

using Episodes = std::vector<std::shared_ptr<Episode>>;

}  // namespace framealign
