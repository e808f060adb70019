#pragma once

#include <map>

#include "node/store/overload/cpu_line.h"
#include "node/store/overload/governor.h"

namespace framealign {

// What a store puts off or leaves out while its process is short of CPU.
class Overload {
 public:
  // One camera on one live output's link.
  struct Stream {
    struct Standing {
      int8_t priority = 0;
      int32_t importance = 0;
      uint32_t slot = 0;
      double bytes_per_second = 0;
      bool is_sent = false;  // by this store
      bool is_left_out = false;
      bool awaits_keyframe = false;
      Duration to_spare{};      // as its latest frame arrived, or zero if that was late or is not known
      Duration wait{};          // of the frames on its link
      Duration wait_in_line{};  // the part of that which is for the CPU
    };
    virtual ~Stream() = default;
    virtual Standing standing(MachineTime now) const = 0;
    virtual void leave_out(bool is_left_out) = 0;
  };

  explicit Overload(Host& host) : host_(host), governor_(host.now()), line_(host) {}

  void take_sample();            // call it every Governor::kSampleInterval
  uint64_t add(Stream& stream);  // returns what remove() takes
  void remove(uint64_t number) { streams_.erase(number); }

  CpuLine& line() { return line_; }
  Duration held_up(MachineTime now) const;  // by a long turn or the want of a core, just now
  bool puts_off(Precedence precedence, bool is_in_memory = false) const;
  bool takes_backlog_of(uint64_t writer) const;  // just now
  Relief relief() const { return governor_.relief(); }
  uint32_t streams_left_out() const { return streams_left_out_; }

 private:
  void review(MachineTime now);
  bool is_trickle_time() const;

  Host& host_;
  Governor governor_;
  CpuLine line_;
  std::optional<MachineTime> sampled_at_;
  Duration sample_was_late_by_{};
  std::map<uint64_t, Stream*> streams_;
  uint64_t streams_added_ = 0;
  uint32_t streams_left_out_ = 0;
  uint64_t samples_ = 0;
};

}  // namespace framealign
