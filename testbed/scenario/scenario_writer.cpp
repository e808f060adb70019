#include <fmt/format.h>

#include "testbed/scenario/keys.h"
#include "testbed/scenario/scenario.h"

namespace framealign {
namespace {

std::string toml_value(const std::string& text) { return toml_string(text); }
std::string toml_value(const NumberRange& range) {
  return range.low == range.high ? fmt::to_string(range.low) : fmt::format("[{}, {}]", range.low, range.high);
}
template <class Number>
std::string toml_value(Number number) {
  return fmt::to_string(number);
}
template <class T>
std::string toml_value(const std::optional<T>& value) {
  return value ? toml_value(*value) : "";
}

// Stands in for a TableReader, and collects each key's value as text.
struct KeyValues {
  std::vector<std::pair<std::string_view, std::string>> values;

  template <class T, class... Limits>
  void read(std::string_view key, const T& value, Limits... /*limits*/) {
    values.emplace_back(key, toml_value(value));
  }
  template <class Enum>
  void read_choice(std::string_view key, Enum value, std::span<const std::string_view> names) {
    values.emplace_back(key, toml_string(names[static_cast<size_t>(value)]));
  }
};

template <class Block>
std::string changed_keys(Block block, Block defaults = {}) {
  KeyValues now;
  KeyValues usual;
  scenario_keys::list(now, block);
  scenario_keys::list(usual, defaults);
  std::string text;
  for (size_t place = 0; place < now.values.size(); ++place) {
    const auto& [key, value] = now.values[place];
    if (value != usual.values[place].second) text += fmt::format("{} = {}\n", key, value);
  }
  return text;
}

std::string machines_table(const MachineBlock& block) {
  std::string text = "\n[[machines]]\n" + changed_keys(block);
  if (block.fps != FrameRate{}) text += fmt::format("fps = \"{}\"\n", text_of(block.fps));
  return text;
}

std::string outputs_table(const OutputBlock& block) {
  std::string text = "\n[[outputs]]\n" + changed_keys(block);
  if (block.cameras) text += fmt::format("cameras = {}\n", *block.cameras);
  if (block.auto_delay) {
    text += "delay_ms = \"auto\"\n";
  } else if (block.delay_ms != OutputBlock().delay_ms) {
    text += fmt::format("delay_ms = {}\n", block.delay_ms);
  }
  return text;
}

std::string recordings_table(const RecordingBlock& block) {
  return "\n[[recordings]]\n" + changed_keys(block) +
         (block.cameras ? fmt::format("cameras = {}\n", *block.cameras) : "");
}

std::string events_table(const Event& event) {
  std::string text = fmt::format("\n[[events]]\nat_s = {}\ndo = \"{}\"\n", event.at_s, name_of(event.kind));
  if (event.kind != EventKind::add_node) text += fmt::format("target = \"{}\"\n", event.target.text());
  // `ms` and `ppm` are required even when zero, so their defaults here match no value.
  constexpr double kNever = std::numeric_limits<double>::infinity();
  return text + changed_keys(event, {.kind = event.kind, .ms = kNever, .ppm = kNever});
}

}  // namespace

std::string to_toml(const Scenario& scenario) {
  std::string text = changed_keys(scenario, {.name = ""});
  if (scenario.cluster != ClusterBlock{}) text += "\n[cluster]\n" + changed_keys(scenario.cluster);
  for (const MachineBlock& block : scenario.machines) text += machines_table(block);
  for (const OutputBlock& block : scenario.outputs) text += outputs_table(block);
  for (const RecordingBlock& block : scenario.recordings) text += recordings_table(block);
  for (const Event& event : scenario.events) text += events_table(event);
  for (const EditBlock& edit : scenario.edits) text += "\n[[edits]]\n" + changed_keys(edit);
  return text;
}

}  // namespace framealign
