#include <cmath>
#include <nlohmann/json.hpp>

#include "apps/status/render.h"

namespace framealign {
namespace {

using Json = nlohmann::ordered_json;

double rounded(double value) { return std::round(value * 1000) / 1000; }

Json json_of(const std::optional<Duration>& span) { return span ? Json(*span / 1ms) : Json(); }

Json json_of(const ClockReport& clock) {
  return {{"certified", clock.certified},
          {"bound_ms", rounded(to_ms(clock.bound))},
          {"round_trip_ms", rounded(to_ms(clock.round_trip))},
          {"drift_ppm", rounded(clock.drift_ppm)}};
}

Json json_of(const Problem& problem) {
  return {{"severity", problem.severity == Severity::error ? "error" : "warning"},
          {"subject", name_of(problem.subject)},
          {"name", problem.name},
          {"text", problem.text}};
}

Json json_of(const NodeStatus& node) {
  return {{"name", node.name},
          {"address", node.address.text()},
          {"state", name_of(node.state)},
          {"seat", node.seat},
          {"clock", json_of(node.clock)},
          {"cameras", node.store.cameras},
          {"in_mbps", rounded(to_mbps(node.traffic.in))},
          {"out_mbps", rounded(to_mbps(node.traffic.out))},
          {"commit_ms", rounded(to_ms(node.store.commit_time))},
          {"ring_bytes", node.store.ring_bytes},
          {"ring_used_bytes", node.store.used_bytes},
          {"single_copy_frames", node.store.single_copy_frames}};
}

Json json_of(const MachineStatus& machine) {
  return {{"name", machine.name},
          {"online", machine.online},
          {"clock", json_of(machine.clock)},
          {"cameras", machine.cameras},
          {"mbps", rounded(to_mbps(machine.bytes_per_second))},
          {"lag_ms", rounded(to_ms(machine.uplink.lag))},
          {"unsaved_frames", machine.uplink.unsaved_frames},
          {"dropped_frames", machine.uplink.dropped_frames}};
}

Json json_of(const GapTotal& gap) {
  return {{"camera", gap.camera},
          {"reason", name_of(gap.reason)},
          {"frames", gap.frames},
          {"kept", gap.kept},
          {"open_ends", gap.open_ends}};
}

Json json_of(const HoleTotal& hole) { return {{"camera", hole.camera}, {"frames", hole.frames}}; }

Json json_of(const CameraStatus& camera);
Json json_of(const OutputStatus& output);

template <class Item>
Json list_of(const std::vector<Item>& items) {
  Json list = Json::array();
  for (const Item& item : items) list.push_back(json_of(item));
  return list;
}

std::string_view word_for(Genlock genlock) {
  if (genlock == Genlock::genlocked) return "genlocked";
  return genlock == Genlock::free_running ? "free_running" : "undeclared";
}

Json json_of(const CameraStatus& camera) {
  return {{"name", camera.name},
          {"machine", camera.machine},
          {"state", name_of(camera.state)},
          {"reason", camera.reason},
          {"genlock", word_for(camera.genlock)},
          {"fps", camera.rate.valid() ? rounded(static_cast<double>(camera.rate.frames) / camera.rate.seconds) : 0},
          {"mbps", rounded(to_mbps(camera.bytes_per_second))},
          {"age_ms", json_of(camera.age)},
          {"margins_ms", list_of(camera.margins)}};
}

Json json_of(const OutputStatus& output) {
  return {{"name", output.label},
          {"online", output.online},
          {"mode", output.report.complete ? "complete" : "live"},
          {"cameras", output.report.cameras},
          {"delay_ms", output.report.delay / 1ms},
          {"behind_ms", output.behind / 1ms},
          {"frames", output.report.frames},
          {"gap_frames", output.gap_frames},
          {"gaps", list_of(output.report.gaps)},
          {"holes", list_of(output.report.holes)}};
}

}  // namespace

std::string render_json(const Overview& overview) {
  const Json json{{"conductor", overview.conductor},
                  {"era", overview.era},
                  {"mbps", rounded(to_mbps(overview.bytes_per_second))},
                  {"history_ms", overview.history / 1ms},
                  {"history_capacity_ms", json_of(overview.history_capacity(0))},
                  {"single_copy_frames", overview.single_copy_frames()},
                  {"guaranteed_age_ms", kGuaranteedAge / 1ms},
                  {"margin_step_ms", kMarginStep / 1ms},
                  {"margin_steps", kMarginSteps},
                  {"problems", list_of(overview.problems)},
                  {"nodes", list_of(overview.nodes)},
                  {"machines", list_of(overview.machines)},
                  {"cameras", list_of(overview.cameras)},
                  {"outputs", list_of(overview.outputs)}};
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace framealign
