#pragma once

#include <deque>
#include <vector>

#include "testbed/check/output_judge.h"
#include "testbed/check/rows.h"
#include "testbed/check/run_info.h"

namespace framealign {

// Checks every promise from the clients' rows, as they come. It keeps a frame only until its fate is known at every
// output, so its memory does not grow with the length of the run.
class Checker final : public RowSink {
 public:
  // `run` outlives the checker. Its events may grow and change, each time followed by note_event().
  explicit Checker(const RunInfo& run, Duration reference_error = {});

  void take(CaptureBatch batch) override;
  void take(OutputBatch batch) override;
  void note_event(size_t index);
  void advance(TrueTime now);

  bool drained() const { return drained_; }
  const Verdict& so_far() const { return findings_.verdict; }
  Verdict finish(TrueTime now);

 private:
  void settle();
  void judge_doubted_reasons();
  bool all_fates_known();

  const RunInfo& run_;
  checking::Findings findings_;
  std::deque<checking::Ledger> ledgers_;
  std::deque<checking::OutputJudge> outputs_;
  std::vector<bool> machines_finished_;
  TrueTime next_settle_{};
  TrueTime last_news_;  // the latest of the end of capture, a fault's end, and a frame's being taken or saved
  bool drained_ = false;
};

}  // namespace framealign
