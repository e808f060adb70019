#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/wire/codec.h"
#include "node/sending/link_meter.h"
#include "node/sending/precedence.h"
#include "node/sending/reader_machine.h"
#include "node/sending/wire_estimate.h"

namespace framealign {

// Decides which of a node's links may send. They share one wire, and little is queued on any of them, so what is more
// urgent can always go next. The most important live outputs are never held to an estimate of that wire. Their lanes
// share one budget for it, in which the longest waiting gets most.
class SendScheduler {
 public:
  // One link's place in the schedule.
  class Flow {
   public:
    // After may_send() has said no, `send_more` is called when it is worth asking again.
    Flow(SendScheduler& scheduler, std::function<LinkFacts()> read_facts, std::function<void()> send_more);
    Flow(const Flow&) = delete;
    Flow& operator=(const Flow&) = delete;
    ~Flow();

    void lead_to(const std::string& machine);
    ReaderMachine& machine() { return *machine_; }
    bool may_send(Precedence precedence, MachineTime now);
    // Count everything that the link is given, whether or not it had to ask.
    void note_sent(size_t bytes, MachineTime now);
    void note_haste(bool in_haste, MachineTime now);  // with each of its reader's credits
    void note_pace(double bytes_per_second) { meter_.note_pace(bytes_per_second); }
    void measure(MachineTime now);
    const LinkMeter& meter() const { return meter_; }
    bool wire_is_full(MachineTime now) const { return scheduler_.wire_is_full(now); }
    bool is_scheduled_by(const SendScheduler& scheduler) const { return &scheduler == &scheduler_; }
    bool yielded_lately(MachineTime now) const { return now < yielded_at_ + 1s; }
    // The wire is full, and this link could have more only at the cost of one that matters as much.
    bool contested(MachineTime now) const {
      return precedence_ <= scheduler_.contested_up_to_ && scheduler_.wire_is_full(now);
    }
    size_t window() const;  // how much may wait unsent

   private:
    friend class SendScheduler;

    bool gives_way() const;
    void measure_afresh(MachineTime now);

    SendScheduler& scheduler_;
    std::function<LinkFacts()> read_facts_;
    std::function<void()> send_more_;
    std::shared_ptr<ReaderMachine> machine_ = std::make_shared<ReaderMachine>();
    LinkMeter meter_;
    size_t unsent_ = 0;
    bool in_haste_ = false;
    size_t drained_window_ = 0;  // grows while the link empties a whole window between two looks
    std::optional<uint64_t> delivered_at_review_;
    Precedence precedence_ = Precedence::none;  // of its frames
    Precedence waiting_as_ = Precedence::none;
    MachineTime next_try_;
    MachineTime yielded_at_ = MachineTime::min();
    MachineTime last_sent_ = MachineTime::min();
  };

  explicit SendScheduler(Host& host);

  double allowance() const { return wire_.rate(); }  // bytes a second
  bool has_reader_in_haste(MachineTime now) const { return now < haste_until_; }
  void note_short_of_cpu() { wire_ = {}; }  // so its links' queues say nothing of the wire
  bool wire_is_full(MachineTime now) const { return wire_.full_lately(now); }

 private:
  bool wire_takes(Precedence precedence, MachineTime now);
  void wait(Flow& flow, Precedence precedence, MachineTime until);
  void serve_waiting();
  double measure_together(MachineTime now);
  Precedence find_contested(double all) const;
  bool is_top_crowded_out(double latest_rate, MachineTime now) const;
  double widest_clear_link(MachineTime now) const;  // bytes a second, of the near links that have no queue
  void measure_machines(MachineTime now);
  void review();

  Host& host_;
  WireEstimate wire_;
  MachineTime haste_until_ = MachineTime::min();
  MachineTime loop_free_at_ = MachineTime::min();  // for those that have no deadline
  double easing_ = 1;                              // of their rate
  MachineTime wire_free_at_;                       // if it carried just the allowance
  MachineTime trickle_free_at_;
  Precedence never_limited_ = Precedence::least_live;
  Precedence first_in_line_ = Precedence::none;  // the highest that waits for the wire
  bool limited_ = false;
  bool top_is_crowded_out_ = false;
  bool live_is_behind_ = false;
  Precedence contested_up_to_ = Precedence::none;
  MachineTime reviewed_at_;
  Duration common_wait_{};
  std::map<std::string, std::shared_ptr<ReaderMachine>> machines_;  // by address
  std::vector<Flow*> flows_;
  std::vector<Flow*> waiting_;
  std::vector<Flow*> serving_;
  std::unique_ptr<Timer> serve_timer_;
  Ticker reviewer_;
};

}  // namespace framealign
