#include <algorithm>
#include <nlohmann/json.hpp>

#include "testbed/check/run_info.h"

namespace framealign {
namespace {

using Json = nlohmann::ordered_json;

constexpr int64_t kUnused = -1;

template <class Enum, size_t Count>
std::string_view word_for(Enum value, const std::array<std::string_view, Count>& names) {
  return names.at(static_cast<size_t>(value));
}

// Reading throws, as the library does, and parse_run_json() catches.
template <class Enum, size_t Count>
Enum named(const std::string& word, const std::array<std::string_view, Count>& names) {
  const auto* found = std::ranges::find(names, word);
  if (found == names.end()) throw std::invalid_argument(fmt::format(R"("{}" is not a known value)", word));
  return static_cast<Enum>(found - names.begin());
}

template <class T>
T or_throw(Result<T> result) {
  if (!result) throw std::invalid_argument(result.error());
  return *result;
}

TrueTime time_in(const Json& value) {
  constexpr int64_t kLatest = int64_t{1} << 61;
  const auto ns = value.get<int64_t>();
  if (ns < 0 || ns > kLatest) throw std::invalid_argument(fmt::format("{} is not a time", ns));
  return TrueTime(Duration(ns));
}

Json json_of(const CameraInfo& camera, size_t index) {
  return {{"index", index},
          {"machine", camera.machine},
          {"fps", text_of(camera.rate)},
          {"phase", word_for(camera.phase, kPhaseNames)},
          {"gop_frames", camera.gop_frames},
          {"b_frames", camera.b_frames},
          {"mbps", camera.mbps},
          {"keyframe_megabits", camera.keyframe_megabits},
          {"round_trip_ns", camera.round_trip.count()},
          {"transit_ns", camera.transit.count()},
          {"burst_transit_ns", camera.burst_transit.count()},
          {"link_mbps", camera.link_mbps},
          {"slow_link", camera.slow_link},
          {"can_lock", camera.can_lock},
          {"well_locked", camera.well_locked},
          {"declared_free", camera.declared_free},
          {"standby_of", camera.standby_of ? int64_t{*camera.standby_of} : kUnused}};
}

CameraInfo camera_in(const Json& json) {
  const int64_t standby_of = json.value("standby_of", kUnused);
  return {.machine = json.at("machine"),
          .rate = or_throw(parse_frame_rate(json.at("fps").get<std::string>())),
          .phase = named<Phase>(json.at("phase"), kPhaseNames),
          .gop_frames = json.at("gop_frames"),
          .b_frames = json.value("b_frames", 0U),
          .mbps = json.value("mbps", 0.0),
          .keyframe_megabits = json.value("keyframe_megabits", 0.0),
          .round_trip = Duration(json.value("round_trip_ns", int64_t{0})),
          .transit = Duration(json.value("transit_ns", int64_t{0})),
          .burst_transit = Duration(json.value("burst_transit_ns", int64_t{0})),
          .link_mbps = json.value("link_mbps", 0.0),
          .slow_link = json.value("slow_link", false),
          .can_lock = json.value("can_lock", true),
          .well_locked = json.value("well_locked", true),
          .declared_free = json.value("declared_free", false),
          .standby_of = standby_of < 0 ? std::nullopt : std::optional(static_cast<uint32_t>(standby_of))};
}

// Whole milliseconds are written as integers.
Json milliseconds(Duration span) { return span % 1ms == 0s ? Json(span / 1ms) : Json(to_ms(span)); }
Duration duration_in(double ms) { return std::chrono::round<std::chrono::microseconds>(from_ms(ms)); }

Json json_of(const OutputInfo& output, size_t index) {
  return {{"index", index},
          {"name", output.name},
          {"mode", word_for(output.mode, kOutputModeNames)},
          {"delay_ms", output.delay ? milliseconds(*output.delay) : Json(kUnused)},
          {"start_ms", milliseconds(output.start)},
          {"rewind_ms", milliseconds(output.rewind)},
          {"round_trip_ns", output.round_trip.count()},
          {"transit_ns", output.transit.count()},
          {"slow_link", output.slow_link},
          {"link_mbps", output.link_mbps},
          {"both_holders", output.both_holders},
          {"late_references", output.late_references},
          {"shares_link", output.shares_link},
          {"priority", output.priority},
          {"site", output.site ? Json(*output.site) : Json(kUnused)}};
}

OutputInfo output_in(const Json& json) {
  const double delay_ms = json.at("delay_ms");
  const int64_t site = json.value("site", int64_t{-1});
  return {.name = json.at("name"),
          .mode = named<OutputMode>(json.at("mode"), kOutputModeNames),
          .delay = delay_ms < 0 ? std::nullopt : std::optional(duration_in(delay_ms)),
          .start = duration_in(json.value("start_ms", 0.0)),
          .rewind = duration_in(json.value("rewind_ms", 0.0)),
          .round_trip = Duration(json.value("round_trip_ns", int64_t{0})),
          .transit = Duration(json.value("transit_ns", int64_t{0})),
          .slow_link = json.value("slow_link", false),
          .link_mbps = json.value("link_mbps", 0.0),
          .both_holders = json.value("both_holders", false),
          .shares_link = json.value("shares_link", false),
          .priority = json.value("priority", int8_t{0}),
          .site = site < 0 ? std::nullopt : std::optional(static_cast<uint32_t>(site)),
          .late_references = json.value("late_references", false)};
}

Json json_of(const EventInfo& info, size_t /*index*/) {
  const Event& event = info.event;
  Json json{{"do", name_of(event.kind)},
            {"target", event.target.text()},
            {"from_ns", to_ns(info.from)},
            {"until_ns", info.until == TrueTime::max() ? kUnused : to_ns(info.until)}};
  if (event.disk != DiskFate::kept) json["disk"] = word_for(event.disk, kDiskFateNames);
  if (event.gateway) json["gateway"] = true;
  if (event.closes) json["closes"] = true;
  if (event.kind == EventKind::unplug) json["network"] = event.network;
  if (event.kind == EventKind::partition || event.kind == EventKind::unplug)
    json.update({{"from", word_for(event.from, kPeersNames)}, {"one_way", event.one_way}});
  if (event.kind == EventKind::throttle || event.kind == EventKind::slow_cpu) json["mbps"] = event.mbps;
  if (event.kind == EventKind::change_drift) json["ppm"] = event.ppm;
  if (event.kind == EventKind::congest) {
    json.update({{"floor_ms", event.floor_ms}, {"queue_ms", event.queue_ms}, {"loss", event.loss}});
  }
  return json;
}

EventInfo event_in(const Json& json) {
  return {.event = {.kind = named<EventKind>(json.at("do"), kEventKindNames),
                    .target = or_throw(Target::parse(json.at("target").get<std::string>())),
                    .disk = named<DiskFate>(json.value("disk", "kept"), kDiskFateNames),
                    .from = named<Peers>(json.value("from", "all"), kPeersNames),
                    .floor_ms = json.value("floor_ms", 0.0),
                    .queue_ms = json.value("queue_ms", 0.0),
                    .loss = json.value("loss", 0.0),
                    .mbps = json.value("mbps", 0.0),
                    .ppm = json.value("ppm", 0.0),
                    .gateway = json.value("gateway", false),
                    .closes = json.value("closes", false),
                    .network = json.value("network", 0U)},
          .from = time_in(json.at("from_ns")),
          .until = json.at("until_ns") == kUnused ? TrueTime::max() : time_in(json.at("until_ns"))};
}

Json json_of(const ProcessUse& use, size_t /*index*/) {
  return {{"role", use.role},
          {"index", use.index},
          {"cpu_s", use.cpu_s},
          {"peak_rss_mb", use.peak_rss_mb},
          {"full_seconds", use.full_seconds}};
}

ProcessUse process_in(const Json& json) {
  return {json.at("role"), json.at("index"), json.at("cpu_s"), json.at("peak_rss_mb"),
          json.value("full_seconds", std::vector<uint32_t>())};
}

template <class T>
Json list_of(const std::vector<T>& items) {
  Json list = Json::array();
  for (const T& item : items) list.push_back(json_of(item, list.size()));
  return list;
}

template <class T>
std::vector<T> list_in(const Json& list, T (*item_in)(const Json&)) {
  std::vector<T> items;
  for (const Json& item : list) items.push_back(item_in(item));
  return items;
}

Result<> check_references(const RunInfo& run) {
  if (!std::ranges::is_sorted(run.cameras, {}, &CameraInfo::machine) || run.machines() > run.cameras.size() ||
      (run.machines() == 0 && !run.cameras.empty())) {
    return failure("cameras must be listed in the order of their machines, which count from 0");
  }
  for (size_t index = 0; index < run.cameras.size(); ++index) {
    if (run.cameras[index].standby_of >= index) return failure("a standby must be listed after its camera");
  }
  const std::array<size_t, kTargetKindNames.size()> counts{
      run.nodes + run.events.size(),       run.machines(),    run.cameras.size(), run.outputs.size(), run.recordings,
      kRelaysPerSite * run.outputs.size(), run.outputs.size()};
  for (const EventInfo& info : run.events) {
    const Target& target = info.event.target;
    if (target.first >= counts.at(static_cast<size_t>(target.kind))) return failure("there is no {}", target.text());
  }
  return {};
}

}  // namespace

std::string to_json(const RunInfo& run) {
  const Json json{{"name", run.name},
                  {"seed", run.seed},
                  {"start_ns", to_ns(run.start)},
                  {"end_ns", to_ns(run.end)},
                  {"finished_ns", run.finished ? to_ns(*run.finished) : kUnused},
                  {"nodes", run.nodes},
                  {"racks", run.racks.value_or(0)},
                  {"has_buildings", run.has_buildings},
                  {"recordings", run.recordings},
                  {"history_ms", milliseconds(run.history)},
                  {"timely_ms", milliseconds(run.timely)},
                  {"needs_timely_frames", run.needs_timely_frames},
                  {"capped_nodes", run.capped_nodes},
                  {"outputs", list_of(run.outputs)},
                  {"events", list_of(run.events)},
                  {"cameras", list_of(run.cameras)},
                  {"off_air_runs", run.off_air_runs},
                  {"processes", list_of(run.processes)},
                  {"failures", run.failures}};
  return json.dump(1, ' ', false, Json::error_handler_t::replace) + "\n";
}

Result<RunInfo> parse_run_json(std::string_view text) {
  try {
    const Json json = Json::parse(text);
    RunInfo run{.name = json.value("name", "record"),
                .seed = json.value("seed", uint64_t{0}),
                .start = time_in(json.at("start_ns")),
                .end = time_in(json.at("end_ns")),
                .nodes = json.value("nodes", RunInfo().nodes),
                .has_buildings = json.value("has_buildings", false),
                .recordings = json.value("recordings", 0U),
                .history = duration_in(json.value("history_ms", to_ms(RunInfo().history))),
                .timely = duration_in(json.value("timely_ms", to_ms(kDefaultTimely))),
                .needs_timely_frames = json.value("needs_timely_frames", true),
                .capped_nodes = json.value("capped_nodes", false),
                .cameras = list_in(json.at("cameras"), camera_in),
                .outputs = list_in(json.at("outputs"), output_in),
                .events = list_in(json.at("events"), event_in),
                .off_air_runs = json.value("off_air_runs", RunInfo().off_air_runs),
                .processes = list_in(json.at("processes"), process_in),
                .failures = json.value("failures", std::vector<std::string>())};
    if (const uint32_t racks = json.value("racks", 0U); racks > 0) run.racks = racks;
    if (json.value("finished_ns", kUnused) != kUnused) run.finished = time_in(json.at("finished_ns"));
    return check_references(run).map([&] { return run; });
  } catch (const std::exception& error) {
    return failure("{}", error.what());
  }
}

}  // namespace framealign
