#include "testbed/check/narrow_link.h"

namespace framealign::checking {
namespace {

// An ordinary network loses up to this share.
constexpr double kOrdinaryLoss = 0.05;
constexpr double kChokingDelayMs = 200;
constexpr Duration kQueueDrains = 1s;
constexpr Duration kForGood = 24h;

std::optional<Duration> time_to_cross(const Event& event, const Traffic& traffic) {
  if (event.kind == EventKind::throttle) {
    if (traffic.mbps == 0 || event.mbps < kOrdinaryHeadroom * traffic.mbps) return std::nullopt;
    return from_seconds(traffic.keyframe_megabits / (event.mbps - traffic.mbps));
  }
  const double delay_ms = event.floor_ms + event.queue_ms;
  if (event.loss > kOrdinaryLoss || delay_ms > kChokingDelayMs) return std::nullopt;
  const Duration delay = from_seconds(delay_ms / 1000);
  return event.loss == 0 ? delay : kRoundTripsToResend * (traffic.round_trip + 2 * delay);
}

}  // namespace

bool NarrowLink::add(const EventInfo& info, const Traffic& traffic, Duration recovery) {
  const std::optional<Duration> time = time_to_cross(info.event, traffic);
  const Span span{info.from, later_by(info.until, time ? kQueueDrains : recovery)};
  hold_ups_.push_back({span, time.value_or(kForGood), from_seconds(info.event.floor_ms / 1000)});
  queues_.add(span);
  return time.has_value();
}

bool NarrowLink::is_ordinary(const Event& event) {
  return event.kind == EventKind::congest && time_to_cross(event, {}).has_value();
}

void NarrowLink::add_outage(const EventInfo& info, Duration round_trip) {
  const Span span{info.from, info.until + kQueueDrains};
  hold_ups_.push_back({span, info.until - info.from + kRoundTripsToResend * round_trip});
  outages_.add(span);
}

void NarrowLink::add_detour(TrueTime from, Duration length) {
  const Span span{from, from + length + kQueueDrains};
  hold_ups_.push_back({span, length});
  outages_.add(span);
}

Duration NarrowLink::floor_at(TrueTime time) const {
  Duration total{};
  for (const HoldUp& each : hold_ups_) {
    if (each.span.from <= time && time <= each.span.until) total += each.floor;
  }
  return total;
}

TrueTime NarrowLink::floor_since(TrueTime time) const {
  TrueTime since = TrueTime::min();
  for (const HoldUp& each : hold_ups_) {
    if (each.floor > 0ns && each.span.from <= time && time <= each.span.until) since = std::max(since, each.span.from);
  }
  return since;
}

Duration NarrowLink::hold_up(Span span) const {
  Duration total{};
  if (!slowed(span)) return total;
  for (const HoldUp& each : hold_ups_) {
    if (each.span.from <= span.until && each.span.until >= span.from) total += each.length;
  }
  return total;
}

}  // namespace framealign::checking
