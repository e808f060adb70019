#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "apps/status/model/overview.h"

namespace framealign {

struct GoneCamera {
  ClosedCamera camera;
  std::string machine;
  FRAMEALIGN_FIELDS(camera, machine)
};

// What an output did not get.
struct Shortfall {
  uint64_t instance = 0;
  uint64_t number = 0;  // of its report
  std::string name;
  bool complete = false;
  Duration silence{};
  std::vector<GapTotal> gaps;
  std::vector<HoleTotal> holes;
  FRAMEALIGN_FIELDS(instance, number, name, complete, silence, gaps, holes)
};

// The time that an observer cannot speak for, having it neither from a disk nor from one who was there.
struct BlindSpell {
  WallTime from{};
  WallTime to = WallTime::max();
  FRAMEALIGN_FIELDS(from, to)

  void narrow(const BlindSpell& other) { *this = {std::max(from, other.from), std::min(to, other.to)}; }
};

// A time throughout which some observer heard a majority of the seats.
struct MajoritySpell {
  WallTime from{};
  WallTime to{};
  FRAMEALIGN_FIELDS(from, to)
};

// What one observer remembers and the reports no longer tell. Each node keeps its own page's, in memory and on disk,
// and whoever connects takes in all of them. Each list has its most important first.
struct Logbook {
  WallTime written{};  // the silences run to here
  std::vector<Incident> incidents;
  std::vector<Dismissal> dismissals;
  std::vector<AgentReport> agents;  // these two: in outline, of those that no longer run
  std::vector<OutputReport> outputs;
  std::vector<GoneCamera> cameras;
  std::vector<Shortfall> shortfalls;
  std::vector<std::vector<std::string>> incident_names;  // encoded only: those of the first incidents
  BlindSpell blind;
  std::vector<ShowReport> runners;  // in outline, of those that no longer run
  ShowRoll roll;
  WallTime unused{};  // stored logbooks have a place for it
  std::vector<MajoritySpell> majority_spells;
  std::vector<std::vector<std::string>> keys;  // encoded only: the patterns of the first runners' and outputs' keys
  FRAMEALIGN_FIELDS(written, incidents, dismissals, agents, outputs, cameras, wire::kMayEnd, shortfalls, incident_names,
                    blind, wire::kMayEnd, runners, roll, unused, wire::kMayEnd, majority_spells, wire::kMayEnd, keys)

  std::string encode() &&;  // as much as a node takes
  static std::optional<Logbook> decode(const std::string& bytes);
};

AgentReport outline_of(const AgentReport& report, Duration silence);
OutputReport outline_of(const OutputReport& report, Duration silence);
ShowReport outline_of(const ShowReport& report, Duration silence);

}  // namespace framealign
