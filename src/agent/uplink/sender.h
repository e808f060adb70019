#pragma once

#include <span>
#include <string>
#include <vector>

#include "agent/uplink/backlog_budget.h"
#include "agent/uplink/clock_lull.h"
#include "agent/uplink/era_witness.h"
#include "agent/uplink/forbearance.h"
#include "agent/uplink/outbox.h"
#include "agent/uplink/shortage.h"
#include "cluster/links/member_links.h"
#include "time/clock/cluster_clock.h"

namespace framealign {

// Decides what an agent sends next, over all its cameras and links: live frames by deadline, then copies that are
// missing, then the backlog, oldest first. It leaves little in the sockets, so that it can go on choosing.
class Sender {
 public:
  // `outboxes` is kept current by the caller, who then calls on_cameras(). They stay live in that order.
  Sender(Host& host, const ClusterClock& clock, const MemberLinks<StoreLink>& stores, const Outboxes& outboxes,
         const EraWitness& eras);

  void on_cameras();
  void on_append(Outbox& outbox);
  void note_input(size_t bytes) { budget_.note_input(bytes); }
  void send_all();
  // Call it every tick. `lag`: how long the stores take to confirm what we send, beyond their distance.
  // `can_afford_to_wait` is asked only while a store wants saving put off.
  void review(Duration lag, const std::function<bool()>& can_afford_to_wait);

  double input_rate() const { return input_rate_; }
  bool sends_one_copy() const { return shortage_.one_copy(); }
  std::string problem() const;

 private:
  enum class Outcome : uint8_t { done, no_room, no_budget, disk_busy, stuck };

  void send(std::span<Outbox* const> outboxes, bool live_only);
  Outcome serve(Errand errand, std::span<Outbox* const> outboxes, MachineTime now);
  Outcome send_one(Outbox& outbox, Outbox::Waiting& waiting, Errand errand, MachineTime now);
  bool takes_backlog(const StoreLink& store, const Outbox::Waiting& waiting) const;
  void put(StoreLink& store, Outbox& outbox, Outbox::Waiting& waiting, ArrivalAge age, MachineTime now);
  bool is_held_back(Errand errand, MachineTime now) const;
  size_t bytes_in(Duration span) const;  // of the cameras' frames
  bool uplink_overflows(MachineTime now) const;
  bool sends_once(const Outbox::Waiting& waiting, bool urgent, MachineTime now) const;
  Shortage::Sample sample(MachineTime now);
  void choose_live_cameras(MachineTime now);

  Host& host_;
  const ClusterClock& clock_;
  const MemberLinks<StoreLink>& stores_;
  const Outboxes& by_name_;
  const EraWitness& eras_;
  std::vector<Outbox*> outboxes_;
  BacklogBudget budget_;
  Shortage shortage_;
  Forbearance forbearance_;
  ClockLull clock_lull_;
  double input_rate_ = 0;
  Duration lag_{};
  bool live_waits_ = false;
  bool had_room_ = true;  // at some time since the last review, for all that it wanted to send
  bool polling_ = false;
  std::unique_ptr<Timer> poll_;
};

}  // namespace framealign
