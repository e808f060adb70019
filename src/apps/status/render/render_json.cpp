#include <cmath>
#include <nlohmann/json.hpp>
#include <ranges>

#include "apps/status/diagnose/relays.h"
#include "apps/status/render/render.h"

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

Json json_of(const Hit& hit) {
  return {{"output", hit.output}, {"frames", hit.frames}, {"freeze_ms", std::lround(to_ms(hit.freeze))}};
}

Json json_of(const LinkReport& link) {
  return {{"node", link.node},
          {"up", link.down_for == 0ns},
          {"round_trip_ms", rounded(to_ms(link.round_trip))},
          {"loss", link.loss_ppm * 1e-6},
          {"queue_ms", link.queue / 1ms},
          {"spare_ms", link.spare == LinkReport::kUnknownSpare ? Json() : Json(link.spare / 1ms)},
          {"mbps", rounded(to_mbps(static_cast<double>(link.carried)))},
          {"yielded", link.yielded},
          {"udp_is_blocked", link.udp_is_blocked}};
}

template <class Item>
Json list_of(const std::vector<Item>& items);

std::string_view word_for(Severity severity) { return severity == Severity::error ? "error" : "warning"; }

Json incidents_of(const Overview& overview) {
  Json list = Json::array();
  for (const Incident& incident : overview.incidents) {
    list.push_back({{"began_ms", incident.began.time_since_epoch() / 1ms},
                    {"length_ms", (incident.until - incident.began) / 1ms},
                    {"ongoing", overview.is_ongoing(incident)},
                    {"severity", word_for(incident.severity)},
                    {"cause", incident.cause},
                    {"text", incident.what},
                    {"names", incident.names},
                    {"outputs_hit", incident.outputs_hit},
                    {"hits", list_of(incident.hits)}});
  }
  return list;
}

Json json_of(const Problem& problem) {
  Json concerns = Json::array();
  for (const auto& [subject, name] : problem.concerns)
    concerns.push_back({{"subject", name_of(subject)}, {"name", name}});
  return {{"severity", word_for(problem.severity)},
          {"subject", name_of(problem.subject)},
          {"name", problem.name},
          {"text", problem.text},
          {"cause", problem.cause},
          {"concerns", concerns},
          {"dismiss", problem.dismiss.empty() ? Json() : Json(dismissal_path(problem))}};
}

Json json_of(const NodeStatus& node) {
  return {{"name", node.name},
          {"address", node.address.text()},
          {"second_address", node.second_address ? node.second_address->text() : ""},
          {"state", name_of(node.state)},
          {"seat", node.seat},
          {"rack", node.rack},
          {"arbiter", node.is_arbiter},
          {"release", node.build.release},
          {"page", node.page},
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
  return {{"name", machine.label},
          {"online", machine.online},
          {"missing", machine.vanished},
          {"host", machine.latest.host},
          {"release", machine.latest.build.release},
          {"clock", json_of(machine.clock)},
          {"cameras", machine.cameras},
          {"mbps", rounded(to_mbps(machine.bytes_per_second))},
          {"lag_ms", rounded(to_ms(machine.uplink.lag))},
          {"unsaved_frames", machine.uplink.unsaved_frames},
          {"dropped_frames", machine.uplink.dropped_frames},
          {"one_copy", machine.uplink.one_copy},
          {"links", list_of(machine.links)}};
}

Json json_of(const GapTotal& gap) {
  return {{"camera", gap.camera},
          {"reason", name_of(gap.reason)},
          {"frames", gap.frames},
          {"kept", gap.kept},
          {"open_ends", gap.open_ends}};
}

Json json_of(const HoldStanding& hold) {
  return {{"name", hold.name},
          {"recorder_connected", hold.author_is_heard},
          {"lacked_s", hold.lacked_for / 1s},
          {"time_left_s", hold.time_left == kNoEndInSight ? Json() : Json(hold.time_left / 1s)}};
}

Json json_of(const HoleTotal& hole) { return {{"camera", hole.camera}, {"frames", hole.frames}}; }

std::string_view word_for(Genlock genlock) {
  if (genlock == Genlock::genlocked) return "genlocked";
  return genlock == Genlock::free_running ? "free_running" : "undeclared";
}

Json json_of(const CameraStatus& camera, const Overview& overview) {
  constexpr size_t kMostWatchersNamed = 16;
  Json watchers = Json::array();
  for (const size_t place : camera.watchers | std::views::take(kMostWatchersNamed))
    watchers.push_back(overview.outputs[place].label);
  return {{"name", camera.name},
          {"machine", camera.machine},
          {"state", name_of(camera.state)},
          {"reason", camera.reason},
          {"genlock", word_for(camera.genlock)},
          {"fps", camera.rate.valid() ? rounded(static_cast<double>(camera.rate.frames) / camera.rate.seconds) : 0},
          {"mbps", rounded(to_mbps(camera.bytes_per_second))},
          {"age_ms", json_of(camera.age)},
          {"codec", describe_format(camera.format)},
          {"holders", camera.holders},
          {"watcher_count", camera.watchers.size()},
          {"watchers", watchers},
          {"margins_ms", list_of(camera.margins)}};
}

Json json_of(const StandbyStatus& pair) {
  return {{"camera", pair.camera},
          {"on_air", pair.on_air},
          {"spare", pair.spare},
          {"on_standby", pair.is_on_standby},
          {"problem", pair.problem}};
}

Json json_of(const RelayReport& relay) {
  return {{"address", relay.address},
          {"name", relay.name},
          {"state", state_of(relay)},
          {"partner", relay.partner},
          {"outputs", relay.outputs},
          {"cameras", relay.cameras},
          {"pulled_mbps", static_cast<double>(relay.pulled) * 8e-6},
          {"shed", relay.shed}};
}

Json json_of(const OutputStatus& output) {
  return {{"name", output.label},
          {"online", output.online},
          {"missing", output.vanished},
          {"host", output.latest.host},
          {"release", output.latest.build.release},
          {"priority", output.report.priority},
          {"shed", output.cameras_with(Supply::shed)},
          {"links", list_of(output.links)},
          {"mode", output.report.complete ? "complete" : "live"},
          {"cameras", output.report.cameras},
          {"delay_ms", (output.report.delay + output.report.stream_latency) / 1ms},
          {"behind_ms", output.behind / 1ms},
          {"frames", output.report.frames},
          {"gap_frames", output.gap_frames},
          {"gaps", list_of(output.report.gaps)},
          {"holes", list_of(output.report.holes)}};
}

template <class Item>
Json list_of(const std::vector<Item>& items) {
  Json list = Json::array();
  for (const Item& item : items) list.push_back(json_of(item));
  return list;
}

}  // namespace

std::string dismissal_path(const Problem& problem) {
  return fmt::format("dismiss/{:016x}", hash_of(wire::encode(problem.dismiss)));
}

std::string render_json(const Overview& overview) {
  Json cameras = Json::array();
  for (const CameraStatus& camera : overview.cameras) cameras.push_back(json_of(camera, overview));
  const Json json{{"time_of_day_ms", overview.time_of_day.time_since_epoch() / 1ms},
                  {"conductor", overview.conductor},
                  {"era", overview.era},
                  {"mbps", rounded(to_mbps(overview.bytes_per_second))},
                  {"history_ms", overview.history / 1ms},
                  {"history_capacity_ms", json_of(overview.history_capacity(0))},
                  {"single_copy_frames", overview.single_copy_frames()},
                  {"repair_left_ms", json_of(overview.repair_time_left())},
                  {"guaranteed_age_ms", kGuaranteedAge / 1ms},
                  {"margin_step_ms", kMarginStep / 1ms},
                  {"margin_steps", kMarginSteps},
                  {"problems", list_of(overview.problems)},
                  {"notes", overview.notes},
                  {"events", incidents_of(overview)},
                  {"nodes", list_of(overview.nodes)},
                  {"machines", list_of(overview.machines)},
                  {"cameras", std::move(cameras)},
                  {"standbys", list_of(overview.standbys)},
                  {"relays", list_of(overview.relays)},
                  {"outputs", list_of(overview.outputs)},
                  {"holds", list_of(overview.holds)}};
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace framealign
