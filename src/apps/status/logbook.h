#pragma once

#include <optional>
#include <string>
#include <vector>

#include "apps/status/overview.h"

namespace framealign {

struct GoneCamera {
  ClosedCamera camera;
  std::string machine;
  FRAMEALIGN_FIELDS(camera, machine)
};

// What one observer remembers and the reports no longer tell. Each node keeps its own page's, and whoever connects
// takes in all of them, so it lasts for as long as any node does. Each list has its most important first.
struct Logbook {
  WallTime written{};  // the silences run to here
  std::vector<Incident> incidents;
  std::vector<Dismissal> dismissals;
  std::vector<AgentReport> agents;  // these two: in outline, of those that no longer run
  std::vector<OutputReport> outputs;
  std::vector<GoneCamera> cameras;
  FRAMEALIGN_FIELDS(written, incidents, dismissals, agents, outputs, cameras)

  std::string encode() &&;  // as much as a node takes
  static std::optional<Logbook> decode(const std::string& bytes);
};

AgentReport outline_of(const AgentReport& report, Duration silence);
OutputReport outline_of(const OutputReport& report, Duration silence);

}  // namespace framealign
