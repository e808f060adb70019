#include "testbed/scenario/scenario.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/core/identity.h"
#include "testbed/scenario/keys.h"
#include "testbed/scenario/place.h"
#include "testbed/scenario/text_number.h"

namespace framealign {
namespace {

constexpr Duration kLeastPeriod = 1ms;
constexpr Duration kMaxPeriod = 60s;
constexpr double kMaxFirings = 1e6;

// Reads a key that is either a number or one word. Says whether it is that word.
template <class Value, class Limit>
bool read_number_or_word(TableReader& table, std::string_view key, std::string_view word, Value& value, Limit least,
                         Limit most) {
  if (!table.has_text(key)) {
    table.read(key, value, least, most);
    return false;
  }
  std::string written;
  table.read(key, written);
  if (written != word) table.reject(key, fmt::format(R"(must be "{}", or a number without quotes)", word));
  return true;
}

void check_name_key(TableReader& table, const std::string& name) {
  if (const auto named = check_name(name); table.has("name") && !named) table.reject("name", named.error());
}

// 59.94 stands for 60000/1001. Taken at its word, it would get a beat of its own.
FrameRate exact_rate(double fps) {
  constexpr double kMost = 1e6;
  if (!std::isfinite(fps) || fps <= 0 || fps > kMost) return {0, 1};
  const auto whole = static_cast<uint32_t>(std::lround(fps));
  if (fps != whole && std::abs(whole / 1.001 - fps) < 0.005) return {whole * 1000, 1001};
  const auto thousandths = static_cast<uint32_t>(std::lround(fps * 1000));
  const uint32_t common = std::gcd(thousandths, 1000U);
  return {thousandths / common, 1000 / common};
}

void read_frame_rate(TableReader& table, FrameRate& rate) {
  if (table.has_text("fps")) {
    table.read_parsed("fps", rate, parse_frame_rate);
  } else {
    table.read("fps", rate.frames, 1, 1s / kLeastPeriod);
  }
}

void read_machines(TableReader& table, Scenario& scenario) {
  MachineBlock& block = scenario.machines.emplace_back();
  scenario_keys::list(table, block);
  read_frame_rate(table, block.fps);
  if (block.sound && !scenario.show_file) table.reject("sound", "needs show_file = true");
  if (std::max(-block.asymmetry_ms.low, block.asymmetry_ms.high) > block.rtt_ms.high) {
    table.reject("asymmetry_ms", "cannot be more than rtt_ms, the whole round trip");
  }
  if (scenario.count_of(TargetKind::camera) > scenario_keys::kMaxCameras) {
    table.reject("count", fmt::format("makes more than {} cameras in all", scenario_keys::kMaxCameras));
  }
}

void read_outputs(TableReader& table, Scenario& scenario) {
  OutputBlock& block = scenario.outputs.emplace_back();
  scenario_keys::list(table, block);
  check_name_key(table, block.name);
  read_number_or_word(table, "cameras", "all", block.cameras, int64_t{1}, int64_t{kMaxCamerasPerOutput});
  for (const char* former_name : {"through_node", "one_link"}) {
    bool plain = false;
    table.read(former_name, plain);
    block.through_gateway |= plain;
  }
  for (const OutputBlock* first : scenario.sites()) {
    if (first->site == block.site &&
        std::tie(first->rtt_ms, first->link_mbps, first->cable) != std::tie(block.rtt_ms, block.link_mbps, block.cable))
      table.reject("site", "its outputs share one line, so their blocks need the same rtt_ms, loss and link_mbps");
  }
  if (block.other_clients > 0 && !block.through_gateway) table.reject("other_clients", "needs through_gateway = true");
  block.auto_delay = read_number_or_word(table, "delay_ms", "auto", block.delay_ms, to_ms(kMinDelay), to_ms(kMaxDelay));

  const uint32_t cameras = scenario.camera_names();
  const uint32_t sharers = block.pick == Pick::split ? std::max(block.count, 1U) : 1;
  if (!block.cameras && cameras > sharers * kMaxCamerasPerOutput) {
    table.reject("cameras", fmt::format("an output can have at most {} cameras", kMaxCamerasPerOutput));
  }
  if (block.cameras > cameras) table.reject("cameras", fmt::format("the show has only {} cameras", cameras));
  if (block.rewind_s > 0 && block.mode != OutputMode::complete) table.reject("rewind_s", R"(needs mode = "complete")");
  if (scenario.count_of(TargetKind::output) > scenario_keys::kMaxOutputs) {
    table.reject("count", fmt::format("makes more than {} outputs in all", scenario_keys::kMaxOutputs));
  }
}

void read_recordings(TableReader& table, Scenario& scenario) {
  RecordingBlock& block = scenario.recordings.emplace_back();
  scenario_keys::list(table, block);
  read_number_or_word(table, "cameras", "all", block.cameras, int64_t{1}, int64_t{scenario.camera_names()});
  if (scenario.show_file && (block.stop_s || block.start_s.high > 0))
    table.reject(block.stop_s ? "stop_s" : "start_s", R"(with a show file, use an edit with do = "off")");
  if (block.off && !scenario.show_file) table.reject("off", "needs show_file = true");
  if (block.stop_s && *block.stop_s < block.start_s.high) table.reject("stop_s", "is before start_s");
  if (block.start_s.high > scenario.duration_s) table.reject("start_s", "is after the show");
  if (2 * block.rewind_s > scenario.cluster.history_s) table.reject("rewind_s", "is over half of history_s");
  if (scenario.count_of(TargetKind::recording) > scenario_keys::kMaxOutputs) {
    table.reject("count", fmt::format("makes more than {} recordings in all", scenario_keys::kMaxOutputs));
  }
}

void read_edit(TableReader& table, Scenario& scenario) {
  EditBlock& edit = scenario.edits.emplace_back();
  scenario_keys::list(table, edit);
  const bool takes_it_away = edit.folder == FolderFate::archived || edit.folder == FolderFate::emptied;
  if (!scenario.show_file) table.reject("at_s", "an edit needs show_file = true");
  if (takes_it_away && !edit.stopped_s) table.reject("folder", "needs stopped_s");
  if (edit.pulls_power && !edit.stopped_s) table.reject("pulls_power", "needs stopped_s");
  if (edit.after_safe && !edit.stopped_s) table.reject("after_safe", "needs stopped_s");
  if (edit.folder_for_s && (takes_it_away || edit.folder == FolderFate::kept))
    table.reject("folder_for_s", R"(needs a folder that is "full", "read_only" or "unmounted")");
}

double firings_of(const Event& event, const Scenario& scenario) {
  return event.every_s ? std::max(1.0, std::ceil((scenario.duration_s - event.at_s) / *event.every_s)) : 1;
}

void read_target(TableReader& table, Event& event) {
  if (event.kind == EventKind::add_node) {
    std::string written = "none";
    table.read("target", written);
    if (written != "none") table.reject("target", "add_node takes no target");
    return;
  }
  table.require("target");
  table.read_parsed("target", event.target, Target::parse);
  if (!can_target(event.kind, event.target.kind) || (event.target.by_network && event.kind != EventKind::partition)) {
    table.reject("target", fmt::format("{} cannot act on a {}", name_of(event.kind), event.target.noun()));
  }
}

void read_event(TableReader& table, Scenario& scenario) {
  Event& event = scenario.events.emplace_back();
  table.require("at_s");
  table.read("at_s", event.at_s, 0, scenario_keys::kMaxSeconds);
  table.require("do");
  if (!table.read_choice("do", event.kind, kEventKindNames)) table.ignore_other_keys();
  read_target(table, event);
  scenario_keys::list(table, event);
  if (event.kind == EventKind::throttle || event.kind == EventKind::slow_disk || event.kind == EventKind::slow_cpu)
    table.require("mbps");
  if (event.kind == EventKind::step_clock) table.require("ms");
  if (event.kind == EventKind::change_drift) table.require("ppm");
  if (event.disk != DiskFate::kept && event.target.kind != TargetKind::node)
    table.reject("disk", "only nodes have one");
  if (event.gateway && event.target.kind != TargetKind::output) table.reject("gateway", "only outputs have one");
  if (event.notice_s > 0 && (event.target.kind != TargetKind::node || event.target.selection > Selection::all)) {
    table.reject("notice_s", "needs nodes that are chosen by number, `any` or `all`");
  }
}

// Whether an event's targets exist depends on the other events, since add_node makes more nodes.
void check_event_fits(TableReader& table, const Event& event, const Scenario& scenario) {
  double available = scenario.count_of(event.target.kind);
  for (const Event& other : scenario.events) {
    const bool adds = other.kind == EventKind::add_node && event.target.kind == TargetKind::node;
    if (adds && other.at_s <= event.at_s) available += firings_of(other, scenario);
  }
  if (event.target.by_rack && !scenario.cluster.racks) return table.reject("target", "[cluster] has no `racks`");
  if (event.target.by_rack) available = *scenario.cluster.racks;
  if (event.target.with_clients) {
    if (!scenario.cluster.buildings_rtt_ms) return table.reject("target", "[cluster] has no `buildings_rtt_ms`");
    if (event.kind != EventKind::power_loss || event.target.selection != Selection::numbers)
      return table.reject("target", "a building is chosen by its number, and only for a power_loss");
    available = kBuildings;
  }
  if ((event.target.by_network || event.kind == EventKind::unplug) && scenario.cluster.networks < 2)
    return table.reject("target", "[cluster] needs `networks = 2` for this");
  if (event.target.by_network) available = scenario.cluster.networks;
  if (event.target.last >= available) {
    table.reject("target", fmt::format("there is no {} {}: the show has {} by then, numbered from 0",
                                       event.target.noun(), event.target.last, available));
  }
  const double targets = event.target.selection == Selection::all ? available : event.target.last - event.target.first;
  const double most = event.kind == EventKind::add_node ? scenario_keys::kMaxNodes : kMaxFirings;
  if (firings_of(event, scenario) * std::max(targets, 1.0) > most) {
    table.reject("every_s", fmt::format("would fire more than {} times", most));
  }
}

void read_scenario(TableReader& top, Scenario& scenario) {
  scenario_keys::list(top, scenario);
  check_name_key(top, scenario.name);
  top.table("cluster", [&](TableReader& table) {
    scenario_keys::list(table, scenario.cluster);
    if (scenario.cluster.racks > scenario.cluster.nodes) table.reject("racks", "there are more racks than nodes");
    if (scenario.cluster.buildings_rtt_ms && scenario.cluster.racks != kPlaces)
      table.reject("buildings_rtt_ms", "needs `racks = 3`: two buildings, and a place for the arbiters");
  });
  top.tables("machines", [&](TableReader& table) { read_machines(table, scenario); });
  if (scenario.count_of(TargetKind::camera) == 0) top.reject("machines", "a show needs a [[machines]] block");
  top.tables("outputs", [&](TableReader& table) { read_outputs(table, scenario); });
  top.tables("recordings", [&](TableReader& table) { read_recordings(table, scenario); });
  top.tables("events", [&](TableReader& table) { read_event(table, scenario); });
  top.tables("edits", [&](TableReader& table) { read_edit(table, scenario); });
  if (scenario.show_file && scenario.count_of(TargetKind::recording) == 0)
    top.reject("show_file", "needs a [[recordings]] block");

  Scenario again;
  top.tables("events", [&](TableReader& table) {
    read_event(table, again);
    check_event_fits(table, again.events.back(), scenario);
  });
}

}  // namespace

std::vector<const OutputBlock*> Scenario::sites() const {
  std::vector<const OutputBlock*> firsts;
  for (const OutputBlock& block : outputs) {
    if (!block.site.empty() && std::ranges::count(firsts, block.site, &OutputBlock::site) == 0)
      firsts.push_back(&block);
  }
  return firsts;
}

uint32_t Scenario::count_of(TargetKind kind) const {
  uint32_t total = 0;
  if (kind == TargetKind::node) return cluster.nodes;
  if (kind == TargetKind::line) return static_cast<uint32_t>(sites().size());
  if (kind == TargetKind::relay) return kRelaysPerSite * static_cast<uint32_t>(sites().size());
  if (kind == TargetKind::output) {
    for (const OutputBlock& block : outputs) total += block.count;
  } else if (kind == TargetKind::recording) {
    for (const RecordingBlock& block : recordings) total += block.count;
  } else {
    for (const MachineBlock& block : machines)
      total += block.count * (block.standby ? 2 : 1) * (kind == TargetKind::camera ? block.cameras : 1);
  }
  return total;
}

uint32_t Scenario::camera_names() const {
  uint32_t total = 0;
  for (const MachineBlock& block : machines) total += block.count * block.cameras;
  return total;
}

Result<Scenario> load_scenario(const std::filesystem::path& path) {
  Scenario scenario{.name = path.stem().string()};
  return read_toml_file(path, [&](TableReader& top) { read_scenario(top, scenario); }).map([&] { return scenario; });
}

Result<Scenario> parse_scenario(std::string_view text, std::string_view source) {
  Scenario scenario{.name = std::filesystem::path(source).stem().string()};
  return read_toml(text, source, [&](TableReader& top) { read_scenario(top, scenario); }).map([&] { return scenario; });
}

Result<FrameRate> parse_frame_rate(std::string_view text) {
  const auto [frames, seconds] = split_at(text, '/', "1");
  FrameRate rate{number_from<uint32_t>(frames).value_or(0), number_from<uint32_t>(seconds).value_or(0)};
  if (const auto decimal = number_from<double>(text); !rate.valid() && decimal) rate = exact_rate(*decimal);
  if (!rate.valid()) return failure(R"(must be a number or a ratio, such as "60", "59.94" or "60000/1001")");
  if (rate.period() < kLeastPeriod || rate.period() > kMaxPeriod) {
    return failure("must be from 1/{} to {} frames a second", kMaxPeriod / 1s, 1s / kLeastPeriod);
  }
  return rate;
}

std::string text_of(FrameRate rate) {
  return rate.seconds == 1 ? std::to_string(rate.frames) : fmt::format("{}/{}", rate.frames, rate.seconds);
}

}  // namespace framealign
