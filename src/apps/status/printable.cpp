#include "apps/status/printable.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <regex>

namespace framealign {
namespace {

void clean(ProcessReport& process) {
  make_printable(process.host);
  for (LinkReport& link : process.links) make_printable(link.node);
}

void clean(AgentReport& agent) {
  clean(agent.process);
  for (std::string* text : {&agent.name, &agent.clock.problem, &agent.uplink.problem}) make_printable(*text);
  for (CameraReport& camera : agent.cameras) {
    make_printable(camera.name);
    make_printable(camera.reason);
    for (std::string& holder : camera.holders) make_printable(holder);
  }
  for (ClosedCamera& camera : agent.closed) make_printable(camera.name);
}

}  // namespace

void make_printable(std::string& text) {
  if (std::ranges::all_of(text, [](unsigned char byte) { return byte >= ' ' && byte <= '~'; })) return;
  using nlohmann::json;
  static const std::regex kControl("[[:cntrl:]]|\xc2[\x80-\x9f]", std::regex::ECMAScript);
  const std::string utf8 = json::parse(json(text).dump(-1, ' ', false, json::error_handler_t::replace));
  text = std::regex_replace(utf8, kControl, "\uFFFD");
}

void make_printable(NodeReport& report) {
  for (Dismissal& dismissal : report.dismissals) make_printable(dismissal.name);
  make_printable(report.store.ring_loss);
  make_printable(report.page);
  for (HoldStanding& hold : report.holds) make_printable(hold.name);
  for (AgentReport& agent : report.agents) clean(agent);
  for (ShowPart& part : report.roll.parts) make_printable(part.machine);
  for (ShowReport& show : report.shows) {
    clean(show.process);
    for (std::string* text : {&show.name, &show.problem}) make_printable(*text);
    for (TaskReport& task : show.tasks) {
      make_printable(task.name);
      make_printable(task.failure);
    }
  }
  for (OutputReport& output : report.outputs) {
    make_printable(output.name);
    clean(output.process);
    for (WatchedCamera& camera : output.watched) make_printable(camera.name);
    for (GapTotal& gap : output.gaps) make_printable(gap.camera);
    for (HoleTotal& hole : output.holes) make_printable(hole.camera);
  }
}

}  // namespace framealign
