#include "apps/status/survey/printable.h"

#include <openssl/asn1.h>

#include <algorithm>
#include <regex>

namespace framealign {
namespace {

std::string with_stray_bytes_spelled_out(std::string_view text) {
  constexpr unsigned long kLastCodePoint = 0x10FFFF;
  std::string utf8;
  while (!text.empty()) {
    unsigned long letter = 0;
    const int size =
        UTF8_getc(reinterpret_cast<const unsigned char*>(text.data()), static_cast<int>(text.size()), &letter);
    const bool is_letter = size > 0 && letter <= kLastCodePoint;
    utf8 += is_letter ? std::string(text.substr(0, size)) : fmt::format("\\x{:02x}", static_cast<uint8_t>(text[0]));
    text.remove_prefix(is_letter ? size : 1);
  }
  return utf8;
}

void clean(ProcessReport& process) {
  make_printable(process.host);
  make_printable(process.build.release);
  make_printable(process.networks.shared_interface);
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
  for (std::string& camera : agent.standby_for) make_printable(camera);
}

void clean(OutputReport& output) {
  make_printable(output.name);
  clean(output.process);
  for (WatchedCamera& camera : output.watched) make_printable(camera.name);
  for (GapTotal& gap : output.gaps) make_printable(gap.camera);
  for (HoleTotal& hole : output.holes) make_printable(hole.camera);
  for (Freeze& freeze : output.freezes) make_printable(freeze.camera);
  std::erase_if(output.freezes, [](const Freeze& freeze) { return !freeze.is_plausible(); });
}

}  // namespace

void make_printable(std::string& text) {
  if (std::ranges::all_of(text, [](unsigned char byte) { return byte >= ' ' && byte <= '~'; })) return;
  static const std::regex kControl("[[:cntrl:]]|\xc2[\x80-\x9f]", std::regex::ECMAScript);
  text = std::regex_replace(with_stray_bytes_spelled_out(text), kControl, "\uFFFD");
}

void make_printable(NodeReport& report) {
  for (Dismissal& dismissal : report.dismissals) make_printable(dismissal.name);
  make_printable(report.store.ring_loss);
  make_printable(report.page);
  make_printable(report.catalog_problem);
  make_printable(report.build.release);
  make_printable(report.networks.shared_interface);
  for (HoldStanding& hold : report.holds) make_printable(hold.name);
  for (AgentReport& agent : report.agents) clean(agent);
  for (ShowPart& part : report.roll.parts) make_printable(part.machine);
  for (ShowRoll& roll : report.rolls) {
    for (ShowPart& part : roll.parts) make_printable(part.machine);
  }
  for (ShowReport& show : report.shows) {
    clean(show.process);
    for (std::string* text : {&show.name, &show.problem}) make_printable(*text);
    for (TaskReport& task : show.tasks) {
      make_printable(task.name);
      make_printable(task.failure);
    }
  }
  for (RelayReport& relay : report.relays) {
    clean(relay.process);
    for (std::string* text : {&relay.name, &relay.address, &relay.partner}) make_printable(*text);
    for (std::string& camera : relay.shed) make_printable(camera);
  }
  for (OutputReport& output : report.outputs) clean(output);
}

}  // namespace framealign
