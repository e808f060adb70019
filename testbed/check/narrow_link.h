#pragma once

#include <vector>

#include "testbed/check/run_info.h"
#include "testbed/check/spans.h"

namespace framealign::checking {

// What a link has to carry.
struct Traffic {
  double mbps = 0;               // 0 in a record that does not say
  double keyframe_megabits = 0;  // one from each camera
  Duration round_trip{};
};

// One link's congestion, throttling and brief outages. They excuse only the time that a frame needs to cross it.
class NarrowLink {
 public:
  static bool narrows(EventKind kind) { return kind == EventKind::congest || kind == EventKind::throttle; }
  static bool is_ordinary(const Event& event);  // a queue or a loss that still lets the show through

  // Says whether the link can still carry the traffic. If not, it holds frames up for good, until `recovery` after.
  bool add(const EventInfo& info, const Traffic& traffic, Duration recovery);
  void add_queue(Span span) { queues_.add(span); }  // whose hold-up is counted elsewhere
  void add_outage(const EventInfo& info, Duration round_trip);
  void add_detour(TrueTime from, Duration length);  // its traffic has to find another way
  bool slowed(Span span) const { return queues_.overlaps(span) || outages_.overlaps(span); }
  Duration hold_up(Span span) const;
  Duration floor_at(TrueTime time) const;          // what every packet waits
  TrueTime floor_since(TrueTime time) const;       // when the latest part of that began
  const Spans& queues() const { return queues_; }  // when round trips may say little about a clock

 private:
  struct HoldUp {
    Span span;
    Duration length{};
    Duration floor{};
  };

  std::vector<HoldUp> hold_ups_;
  Spans queues_;
  Spans outages_;
};

}  // namespace framealign::checking
