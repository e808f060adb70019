#pragma once

#include "base/core/host.h"
#include "base/wire/reports.h"

namespace framealign {

// Decides how much a node that is short of CPU does without. It goes by the backlog that stands throughout a review, so
// a stall or a burst, however long, costs nothing if the node then catches up.
class Governor {
 public:
  static constexpr Duration kSampleInterval = 20ms;

  explicit Governor(MachineTime now) : reviewed_at_(now) {}

  struct Streams {
    double wanted = 0;                       // the cost of all live streams, in any unit
    double spared = 0;                       // of those that outrank others, and keep up
    Duration least_delay = Duration::max();  // of their outputs
    Duration usual_wait{};                   // of their frames, for whatever reason
  };
  bool take_sample(Strain strain, MachineTime now);  // says whether a review is due
  void review(Streams streams, MachineTime now);

  Relief relief() const { return relief_; }
  bool is_calm(MachineTime now) const;   // so streams do not matter to this review
  double room() const { return room_; }  // for streams, while it leaves cameras out

 private:
  bool is_saturated(MachineTime now) const;
  double idle_share(MachineTime now) const;
  void leave_out(double share, const Streams& streams);
  void loosen(double idle, double wanted);

  Relief relief_ = Relief::none;
  double room_ = 0;
  MachineTime reviewed_at_;
  Duration standing_ = Duration::max();  // the least backlog since then
  Duration last_standing_{};
  double growth_ = 0;  // of the backlog, lately, in seconds a second
  int samples_ = 0;
  Duration idle_{};
  Duration idle_at_review_{};
};

}  // namespace framealign
