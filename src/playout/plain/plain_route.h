#pragma once

#include <functional>
#include <memory>

#include "playout/barrier/output.h"
#include "playout/plain/plain_link.h"

namespace framealign {

// Which node a plain client takes its groups from. When that one is in doubt the standby is asked too, and whichever
// sends the next group is kept. With no standby, the one link is given up for a new one. A node that is only late is
// left for one that has just answered.
class PlainRoute {
 public:
  // `watch` starts the subscription on a link, from the last group that was accepted.
  PlainRoute(Host& host, const OutputOptions& options, const View& view, PlainLink::Observer& observer,
             std::function<void(PlainLink&)> watch);

  // Whether to accept this group. `slowness`: how much longer than usual it was on its way.
  bool accepts(PlainLink& link, const PlainLink::Arrival& arrival, Duration slowness);
  void start_over();
  void review_soon() { timer_->set(host_.now()); }

  PlainLink& link() const { return *chosen_; }
  void send(const ChangeCameras& change);
  std::string problem() const;

 private:
  bool live() const { return options_.mode == OutputMode::live; }
  bool was_paused(MachineTime now) const;
  Duration slow_group() const;
  void review();
  void review_standby(MachineTime now);
  bool in_doubt(MachineTime now);
  void hedge_dial(MachineTime now);
  void start_looking(MachineTime now);
  void move_if_answered(MachineTime asked_at, MachineTime now);
  void bear_slowness(MachineTime now);
  bool has_failed(const PlainLink& link, MachineTime now, Duration silence) const;
  std::unique_ptr<PlainLink> dial();
  void replace(std::unique_ptr<PlainLink>& link);

  Host& host_;
  const OutputOptions& options_;
  const View& view_;
  PlainLink::Observer& observer_;
  std::function<void(PlainLink&)> watch_;
  Hello hello_;
  std::vector<Address> nodes_;  // the one that was dialled last is last
  std::unique_ptr<PlainLink> chosen_;
  std::unique_ptr<PlainLink> standby_;
  std::unique_ptr<PlainLink> scout_;  // with no standby, while it tries a second node
  size_t fruitless_dials_ = 0;
  MachineTime next_review_;
  MachineTime awake_since_;  // this process; what it missed before is no node's fault
  MachineTime dull_until_;
  bool slow_ = false;
  std::optional<MachineTime> looking_since_;
  MachineTime next_look_;
  MachineTime bear_slowness_until_;
  Duration bearing_time_{};
  bool fled_blindness_ = false;
  std::optional<MachineTime> left_blind_at_;  // the chosen link
  MachineTime bear_blindness_until_;
  std::string problem_ = "no node has answered yet";
  std::optional<Address> problem_at_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace framealign
