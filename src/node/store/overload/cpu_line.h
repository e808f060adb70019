#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/core/host.h"
#include "node/sending/precedence.h"

namespace framealign {

// Where links wait while the process has enough sending on hand. Work that it has taken on is done in any order, so
// only by taking on little can it keep its turns short. The most important outputs go first, and among equals the
// frames that are due first, so a backlog costs nothing while frames have time for it.
class CpuLine {
 public:
  static constexpr MachineTime kNoDeadline = MachineTime::max();

  class Place {
   public:
    // After may_send() has said no, `send_more` is called when it is worth asking again.
    Place(CpuLine& line, std::function<void()> send_more) : line_(line), send_more_(std::move(send_more)) {}
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place();

    bool may_send(Precedence precedence, MachineTime now, MachineTime due = kNoDeadline);
    void hasten(MachineTime due) { due_ = std::min(due_, due); }  // for a frame that has joined those that wait
    void note_sent(size_t bytes, MachineTime now);
    Duration waited(MachineTime now) const { return waiting_since_ ? now - *waiting_since_ : 0ns; }  // with no break
    MachineTime last_in_line(MachineTime now) const { return waiting_since_ ? now : left_at_; }

   private:
    friend class CpuLine;

    bool goes_before(const Place& other) const;

    CpuLine& line_;
    std::function<void()> send_more_;
    Precedence waiting_as_ = Precedence::none;
    bool is_live_ = false;
    MachineTime due_ = kNoDeadline;
    std::optional<MachineTime> waiting_since_;
    MachineTime left_at_ = MachineTime::min();
    MachineTime last_sent_ = MachineTime::min();
  };

  explicit CpuLine(Host& host) : host_(host), free_at_(host.now()), timer_(host.make_timer([this] { serve(); })) {}

  // Larger and rarer writes cost less for each byte, and hold up a frame for longer.
  void favour_throughput(bool does) { favours_throughput_ = does; }
  bool has_live_frames() const;
  uint64_t live_bytes() const { return live_bytes_; }  // sent so far

 private:
  double fullness_for(Precedence precedence, MachineTime now);
  bool has_room_for(Precedence precedence, MachineTime now) { return fullness_for(precedence, now) < 1; }
  bool is_turn_of(const Place& place, Precedence precedence, MachineTime due) const;
  void join(Place& place, Precedence precedence, MachineTime due, MachineTime now);
  Place* first() const;
  void serve();

  Host& host_;
  Precedence highest_ = Precedence::least_live;  // that has asked lately
  MachineTime highest_until_ = MachineTime::min();
  MachineTime free_at_;  // if it did nothing but send
  Precedence first_in_line_ = Precedence::none;
  bool favours_throughput_ = false;
  uint64_t live_bytes_ = 0;
  std::vector<Place*> waiting_;
  Place* served_ = nullptr;                 // whose turn it is
  MachineTime served_until_ = kNoDeadline;  // for frames that are due by then
  std::unique_ptr<Timer> timer_;
};

}  // namespace framealign
