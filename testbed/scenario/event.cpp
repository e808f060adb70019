#include "testbed/scenario/event.h"

#include <algorithm>

#include "testbed/scenario/text_number.h"

namespace framealign {
namespace {

constexpr auto kSelectionNames = std::to_array<std::string_view>({"", "any", "all", "timebase", "busiest"});
constexpr std::string_view kRack = "rack";
constexpr std::string_view kBuilding = "building";
constexpr std::string_view kNetwork = "network";

}  // namespace

Result<Target> Target::parse(std::string_view text) {
  const auto [kind, which] = split_at(text, ':');
  const bool by_rack = kind == kRack || kind == kBuilding;
  const auto* kind_name =
      std::ranges::find(kTargetKindNames, by_rack || kind == kNetwork ? name_of(TargetKind::node) : kind);
  if (kind_name == kTargetKindNames.end() || which.empty()) {
    return failure(R"(must be like "node:2", "rack:0", "machine:0-9", "camera:any" or "output:all")");
  }
  Target target{.kind = static_cast<TargetKind>(kind_name - kTargetKindNames.begin()),
                .by_rack = by_rack,
                .with_clients = kind == kBuilding,
                .by_network = kind == kNetwork};
  if (const auto* word = std::ranges::find(kSelectionNames, which); word != kSelectionNames.end()) {
    target.selection = static_cast<Selection>(word - kSelectionNames.begin());
    if (target.selection > Selection::all && (target.kind != TargetKind::node || target.by_network)) {
      return failure("only a node can be the {} one", which);
    }
    return target;
  }
  const auto [from, to] = split_at(which, '-', which);
  const auto first = number_from<uint32_t>(from);
  const auto last = number_from<uint32_t>(to);
  if (!first || !last || *first > *last) {
    return failure("after the colon comes a number, a rising range such as 0-9, any, all, timebase or busiest");
  }
  target.first = *first;
  target.last = *last;
  return target;
}

std::string_view Target::noun() const {
  if (by_network) return kNetwork;
  if (with_clients) return kBuilding;
  return by_rack ? kRack : name_of(kind);
}

std::string Target::text() const {
  if (selection != Selection::numbers) {
    return fmt::format("{}:{}", noun(), kSelectionNames.at(static_cast<size_t>(selection)));
  }
  return first == last ? fmt::format("{}:{}", noun(), first) : fmt::format("{}:{}-{}", noun(), first, last);
}

bool can_target(EventKind event, TargetKind target) {
  using enum EventKind;
  if (target == TargetKind::relay) return event == kill || event == power_loss || event == pause || event == partition;
  if (target == TargetKind::line) return event == partition || event == congest || event == throttle;
  switch (event) {
    case EventKind::kill:
    case EventKind::pause:
    case EventKind::partition:
    case EventKind::unplug:
    case EventKind::congest:
    case EventKind::throttle:
      return target != TargetKind::camera;
    case EventKind::power_loss:
      return target == TargetKind::node || target == TargetKind::machine || target == TargetKind::recording;
    case EventKind::step_clock:
    case EventKind::change_drift:
      return target == TargetKind::node || target == TargetKind::machine;
    case EventKind::slow_cpu:
    case EventKind::slow_disk:
    case EventKind::full_disk:
    case EventKind::unreadable_disk:
    case EventKind::drain_node:
      return target == TargetKind::node;
    case EventKind::stall:
      return target == TargetKind::machine || target == TargetKind::camera;
    case EventKind::restart_encoder:
      return target == TargetKind::camera;
    case EventKind::add_node:
      return false;
  }
  return false;
}

}  // namespace framealign
