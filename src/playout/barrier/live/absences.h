#pragma once

#include <optional>
#include <vector>

#include "base/core/time.h"

namespace framealign {

// When a live output's program was not taking its groups. That goes by the machine's clock, since a jump of the
// cluster's is no fault of the program's.
class Absences {
 public:
  struct Span {
    MachineTime from;
    MachineTime until;
  };

  explicit Absences(MachineTime began) : began_(began) {}

  void expect_call_at(MachineTime time) { awaited_since_ = time; }  // a group is ready then; max() if none is in sight
  void note_standstill(Span span);                                  // of the whole process
  // The program takes a group. Returns the absences that are news in that era's time, in order.
  // `resumed_from`: for its first group after a cursor, when that cursor's instant fell due.
  std::vector<Span> end_with_group(MachineTime now, uint32_t era, std::optional<MachineTime> resumed_from);

 private:
  MachineTime began_;
  MachineTime awaited_since_ = MachineTime::max();
  std::optional<Span> standstill_;  // the latest since the last group, while no group was in sight
  std::optional<Span> latest_;
  uint32_t era_ = 0;  // in whose time that was last told
};

}  // namespace framealign
