#include "testbed/check/network_faults.h"

#include "testbed/check/faults.h"

namespace framealign::checking {
namespace {

constexpr Duration kTimeToMoveCopies = 1s;

}  // namespace

NetworkFaults::NetworkFaults(std::span<const EventInfo> events) {
  std::array<Spans, kMostNetworks> broken;
  Spans just_broken;
  for (const EventInfo& info : events) {
    if (info.event.kind != EventKind::unplug) continue;
    broken.at(info.event.network % kMostNetworks).add({info.from, later_by(info.until, kNodeRecovery)});
    just_broken.add({info.from, info.from + kTimeToMoveCopies});
  }
  for (const Span& one : broken[0].all()) {
    for (const Span& other : broken[1].all()) {
      const Span shared{std::max(one.from, other.from), std::min(one.until, other.until)};
      if (shared.from <= shared.until) both.add({shared.from, later_by(shared.until, kClusterRecovery)});
    }
  }
  for (const EventInfo& info : events) {
    if (info.event.target.kind != TargetKind::node || !hinders_traffic(info.event.kind)) continue;
    if (const std::optional<Span> cut = just_broken.first_overlap({info.from, info.from + kTimeToMoveCopies})) {
      const TrueTime second_fault = std::max(cut->from, info.from);
      beside_a_nodes_fault.add({second_fault, second_fault + kTimeToMoveCopies});
    }
  }
}

}  // namespace framealign::checking
