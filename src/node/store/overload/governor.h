#pragma once

#include "base/core/host.h"
#include "base/wire/relief.h"

namespace framealign {

// Decides how much a node that is short of CPU does without. It goes by the backlog that stands throughout a review,
// against the time that frames have to spare. So a stall or a burst costs nothing if the node catches up in time.
class Governor {
 public:
  static constexpr Duration kSampleInterval = 20ms;

  explicit Governor(MachineTime now) : reviewed_at_(now) {}

  struct Streams {
    uint64_t sent = 0;    // bytes so far
    double wanted = 0;    // bytes a second, of all live streams
    double admitted = 0;  // of those that are not left out
    double flowing = 0;   // nor awaiting a keyframe
    double spared = 0;    // of those that outrank others, and keep up
    // The time that their frames have left as they arrive: all but a few have the first, and half the second.
    Duration least_to_spare = Duration::max();
    Duration usual_to_spare = Duration::max();
    Duration usual_wait{};    // of their frames, for whatever reason
    Duration wait_in_line{};  // the part of that which is for the CPU
  };
  // Says whether a review is due.
  bool take_sample(Strain strain, bool frames_are_in_line, MachineTime now);
  void review(const Streams& streams, MachineTime now);

  Relief relief() const { return relief_; }
  bool is_calm(MachineTime now) const;                             // so streams do not matter to this review
  double room() const { return room_; }                            // for streams, while it leaves cameras out
  double share_of_backlogs() const { return share_of_backlogs_; }  // of the agents, that may send one at a time

 private:
  // One place where work waits. It grows by the share of the work that does not fit.
  struct Backlog {
    void update(Duration standing, Duration longest_harmless, Duration elapsed);
    double pressure() const;        // at 1, frames will soon be late
    double share_to_drain() const;  // of the work, to bring it back to its usual length
    double excess() const { return growth + share_to_drain(); }

    Duration length{};
    Duration limit{};
    double growth = 0;  // in seconds a second
    double recent_growth = 0;
  };

  bool is_saturated(MachineTime now) const;
  double idle_share(MachineTime now) const;
  Relief looser_relief(MachineTime now) const;
  Relief next_relief(const Backlog& worst, const Streams& streams, MachineTime now) const;
  void adjust_backlogs(Relief next, double idle);
  double next_room(const Streams& streams, double idle, Duration elapsed) const;

  Relief relief_ = Relief::none;
  double room_ = 0;
  double share_of_backlogs_ = 1;
  MachineTime reviewed_at_;
  MachineTime saves_from_ = MachineTime::min();  // at the earliest, unless there is plainly room
  MachineTime tightened_at_ = MachineTime::min();
  Duration put_off_for_{};
  Duration standing_ = Duration::max();  // the driver's least backlog since the review
  bool line_stood_ = true;               // likewise
  Backlog turns_;                        // which all frames wait for alike
  Backlog line_;                         // where those that are due first pass the others
  uint64_t sent_at_review_ = 0;
  double carried_ = 0;  // bytes a second of live frames, lately
  int samples_ = 0;
  Duration idle_{};
  Duration idle_at_review_{};
  double recent_idle_ = 0;  // as a share of the time
  double lasting_idle_ = 0;
  int steep_reviews_ = 0;  // in a row
};

}  // namespace framealign
