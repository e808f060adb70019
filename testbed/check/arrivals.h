#pragma once

#include <deque>
#include <vector>

#include "testbed/check/frame_ranges.h"
#include "testbed/check/ledger.h"

namespace framealign::checking {

// Counts what one output got of one camera. It accepts no excuse and finds no breach, so its figures are what the
// application saw.
class Arrivals {
 public:
  Arrivals(Figures& figures, TrueTime start, uint32_t output, bool live, Ledger& ledger)
      : figures_(figures), start_(start), output_(output), live_(live), ledger_(ledger) {}

  // By capture time.
  void want_from(TrueTime from);
  void want_until(TrueTime until);

  void on_frame(uint64_t place);
  void on_reference(FrameName name);  // which does not count as arrived
  void on_gap(const FrameRanges::Range& gap);
  void settle(TrueTime until);  // no frame captured before this can still arrive
  uint64_t first_needed() const { return wanted_.empty() ? UINT64_MAX : next_; }

 private:
  void pass(const Fact& fact, bool arrived);
  void note_missed(const Fact& fact);
  void count_gap_frames(GapReason reason, uint64_t frames);

  Figures& figures_;
  TrueTime start_;
  uint32_t output_;
  bool live_;
  Ledger& ledger_;
  std::vector<Span> wanted_;
  uint64_t next_ = 0;                        // the first place not yet counted
  FrameRanges early_gaps_;                   // of frames not yet counted
  FrameRanges references_;                   // likewise
  std::deque<FrameRanges::Range> unnamed_;   // missed, and in no gap so far; each within one run
  std::optional<TrueTime> first_missed_at_;  // of the frames missed in a row
};

}  // namespace framealign::checking
