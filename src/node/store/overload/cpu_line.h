#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/core/host.h"
#include "node/sending/precedence.h"

namespace framealign {

// Where links wait while the process has enough sending on hand. Work that it has taken on is done in any order, so
// only by taking on little can it keep its turns short, and serve the most important outputs first.
class CpuLine {
 public:
  class Place {
   public:
    // After may_send() has said no, `send_more` is called when it is worth asking again.
    Place(CpuLine& line, std::function<void()> send_more) : line_(line), send_more_(std::move(send_more)) {}
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place();

    bool may_send(Precedence precedence, MachineTime now);
    void note_sent(size_t bytes, MachineTime now);
    Duration waited(MachineTime now) const { return waiting_since_ ? now - *waiting_since_ : 0ns; }  // with no break
    MachineTime last_in_line(MachineTime now) const { return waiting_since_ ? now : left_at_; }

   private:
    friend class CpuLine;

    CpuLine& line_;
    std::function<void()> send_more_;
    Precedence waiting_as_ = Precedence::none;
    std::optional<MachineTime> waiting_since_;
    MachineTime left_at_ = MachineTime::min();
    MachineTime last_sent_ = MachineTime::min();
  };

  explicit CpuLine(Host& host) : host_(host), free_at_(host.now()), timer_(host.make_timer([this] { serve(); })) {}

 private:
  bool has_room_for(Precedence precedence, MachineTime now);
  void serve();

  Host& host_;
  Precedence highest_ = Precedence::least_live;  // that has asked lately
  MachineTime highest_until_ = MachineTime::min();
  MachineTime free_at_;  // if it did nothing but send
  Precedence first_in_line_ = Precedence::none;
  std::vector<Place*> waiting_;
  std::vector<Place*> serving_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace framealign
