#pragma once

#include <deque>
#include <map>
#include <string>

#include "agent/capture/stamper.h"
#include "agent/uplink/outbox.h"

namespace framealign {

// A machine that is cut off for longer than its clock can coast has only provisional times for its frames. Once it is
// back, the fixes on both sides of the cut vouch for them. No store has seen those frames, so they are stamped again
// and then sent.
class Restamper {
 public:
  // `spool` may be null. `view` and `outboxes` are kept current by the caller.
  Restamper(Host& host, const ClusterClock& clock, const View& view, Spool* spool, const Outboxes& outboxes)
      : host_(host), clock_(clock), view_(view), spool_(spool), outboxes_(outboxes) {}

  // Both come before the entry is appended.
  void note_unplaced(const std::string& camera, const EntryHeader& header, const CaptureTime& capture);
  void note_end(const std::string& camera, const EntryHeader& header);

  void note_view_is_fresh(bool is_fresh) { view_is_fresh_ = is_fresh; }
  void maintain(size_t stores_in_reach);
  ClusterTime restamped_until(const std::string& camera) const;

 private:
  enum class State : uint8_t {
    in_reach,   // frames go as they are stamped
    cut_off,    // frames that the clock cannot vouch for are held
    returning,  // and still are, until the clock has locked and the view has the cut's beats
    writing,    // their new headers go to the spool, or the next agent would send the old ones
  };

  void enter(State state);
  bool holds_any() const;
  void restamp(const std::string& camera, Outbox& outbox);
  void write_corrections();
  void let_go();

  Host& host_;
  const ClusterClock& clock_;
  WakingClock waking_clock_{host_, clock_};
  const View& view_;
  Spool* spool_;
  const Outboxes& outboxes_;
  State state_ = State::in_reach;
  MachineTime state_since_;
  MachineTime unready_at_;      // the clock or the view, lately
  bool has_had_a_fix_ = false;  // without one before the cut, holding frames would gain nothing
  bool view_is_fresh_ = false;
  std::map<std::string, std::map<Position, CaptureTime>> captures_;
  std::map<std::string, ClusterTime> restamped_until_;
  std::vector<Spool::Item> corrections_;
  Lifetime lifetime_;
};

}  // namespace framealign
