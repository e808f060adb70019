#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "cluster/conductor/messages.h"
#include "time/clock/cluster_clock.h"

namespace framealign::conductor {

// A node's time: the line that it defines while it leads, or else its estimate of the conductor's.
class Timekeeper {
 public:
  Timekeeper(Host& host, std::unique_ptr<ClusterClock> clock) : host_(host), clock_(std::move(clock)) {}

  const timing::OutsideReference* reference() const { return clock_->reference(); }

  const HighWater& high_water() const { return high_water_; }
  ClusterTime highest_era_used_until() const { return highest_era_used_until_; }
  void note_used(HighWater used, ClusterTime era_used_until = ClusterTime::max());
  void note_stored(HighWater newest);
  // For what a probe says. One stray datagram must not move the cluster, so it counts once a later probe agrees.
  void note_hearsay(HighWater used);
  bool awaits_confirmation() const;          // of a probe that would put a new era higher
  bool is_learning_a_promoted_time() const;  // it has left its old line for that, and will soon know the rate
  // The first measurement of the view's last skip stands, so that every output draws the line in one place.
  void note_skip(const MeasuredSkip& skip);
  const MeasuredSkip& skip() const { return skip_; }
  // From a disk or a peer. The view loses its skips if every seat restarts, and replays need them for as long as the
  // frames.
  void note_skips(std::span<const Skip> skips);
  // An era began with a jump, whose skip may have reached no disk.
  void note_jump(uint32_t era);
  uint32_t jumped_era() const { return jumped_era_; }
  std::vector<Skip> skips_missing_from(const View& view) const;
  void revise_skips(View& view) const;
  // Call often, while the lease still holds if there is one.
  void note_present(bool conductor_is_heard);
  void follow(const View& view);

  // Empty unless this node can vouch for the time in the newest era that it has heard of.
  std::optional<Timebase> timebase() const;
  bool is_in_touch() const { return own_ || host_.now() - conductor_heard_ < kOutOfTouchAfter; }
  uint8_t grade() const;         // see Status::time_grade
  bool can_be_followed() const;  // what it passes on never rests on coasting, so that may be too wide to learn from
  std::optional<ClockReading> now(bool lease_holds) const;
  ClockReport report(bool lease_holds) const;

  // Continues the timebase if it can, and notes that in `view`.
  bool continue_era(View& view);
  // Continues the line as another era, which owes nothing to the old one's other lines. False if it cannot.
  bool branch_era(const View& view, uint32_t era);
  // Its epoch is above the view's. Notes in `view` how much time it skips.
  // An earlier era may have `reached` a time that nobody has told of.
  void begin_era(View& view, uint32_t era, ClusterTime reached);
  uint32_t era_of_line() const { return continuable().value_or(Timebase{}).lineage.era; }
  bool has_heard_of_a_later_era() const { return own_ && high_water_.era > own_->lineage.era; }
  bool defines_the_time() const { return own_.has_value(); }
  // The machine was suspended, so its line has fallen behind every other clock's idea of it, and its lease may be over.
  bool line_has_stood_still() const;
  void stop_leading();

 private:
  std::optional<Timebase> continuable() const;
  std::optional<Timebase> line_to_lead();
  bool leaves_frames_their_ticks(const View& view, const Timebase& line) const;
  Duration allowance(const Timebase& line) const;
  bool is_overtaken(const Timebase& timebase) const;
  bool highest_era_is_bygone() const;
  void stand_in_for_lost_skips(View& view) const;

  Host& host_;
  std::unique_ptr<ClusterClock> clock_;
  std::optional<Timebase> own_;
  EraChange change_;  // of `own_`
  MachineTime conductor_heard_ = host_.now();
  View view_;  // its allowance and handovers alone
  HighWater high_water_;
  ClusterTime highest_era_used_until_{};
  ClusterTime fresh_start_{};  // the latest
  Duration suspended_{};       // when it took up `own_`
  HighWater stored_;
  uint32_t jumped_era_ = 0;
  uint32_t unmeasured_era_ = 0;
  MeasuredSkip skip_;
  std::vector<Skip> skips_;
  std::deque<std::pair<MachineTime, HighWater>> unconfirmed_;
  MachineTime confirm_by_ = MachineTime::min();
};

}  // namespace framealign::conductor
