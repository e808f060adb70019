#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "testbed/check/camera_audit.h"
#include "testbed/check/grouping.h"

namespace framealign::checking {

// Checks one output's groups as wholes, and hands each row to its camera's track.
class OutputJudge {
 public:
  OutputJudge(Findings& findings, std::deque<Ledger>& ledgers, uint32_t index);

  void take(OutputBatch batch) { queue_.push_back(std::move(batch)); }
  // Judges the batches received before `before`. One that names an unknown frame waits for it, until `give_up`.
  void judge_queued(TrueTime before, TrueTime give_up);
  // Lowers each camera's `first_needed` to what this output still needs. Gives `overdue` as it applies to this output.
  TrueTime settle(TrueTime overdue, TrueTime lately, std::vector<uint64_t>& first_needed);
  void finish();

  TrueTime may_subscribe_from() const;  // the earliest capture time that a new subscription could cover
  bool drained();
  bool is_catching_up() const;  // a recorder that is still being given frames over a bad link

 private:
  uint32_t source_of(const OutputRow& row);
  void repeat_for_standbys(OutputBatch& batch);
  bool knows_frames(const OutputBatch& batch);
  CameraAudit& track_of(uint32_t camera);
  void judge_requests(const OutputBatch& batch);
  void judge_group(const OutputBatch& group);
  void infer_first_requests(const OutputBatch& first_group);
  void check_order(const OutputBatch& group);
  void check_true_order(const OutputBatch& group, Span captured);
  std::optional<Span> check_frames(const OutputBatch& group);
  void check_hand_over(const OutputBatch& group, Span captured);
  void check_reference(const OutputBatch& group, const OutputRow& row, const Fact& fact);
  void check_delay(const OutputBatch& group);
  void check_timebase(const OutputBatch& group, TrueTime captured);
  void check_recorder_pause(const OutputBatch& group);
  bool is_excused(Span pause) const;
  OutputWait wait_of(Span span) const;
  void judge_row(const OutputRow& row, Span instant);
  void check_add_was_prompt(uint32_t camera, TrueTime from);
  Span true_time_of(const OutputBatch& group) const;
  Duration unavoidably_early(TrueTime time) const;
  bool troubled(Span span) const;
  bool long_dead() const;
  TrueTime before_stops(TrueTime overdue) const;
  TrueTime trickles_from(TrueTime lately) const;

  Findings& findings_;
  std::deque<Ledger>& ledgers_;
  OutputState state_;
  GroupingJudge grouping_;
  std::deque<OutputBatch> queue_;
  std::map<uint32_t, CameraAudit> tracks_;
  std::vector<CameraAudit*> track_by_camera_;
  std::vector<std::optional<uint64_t>> places_;  // of the current group's rows, in their ledgers

  std::optional<ClusterTime> last_instant_;
  TrueTime latest_captured_{};  // in the last group with frames
  std::optional<Landmark> landmark_;
  Duration checked_delay_{};  // an automatic one, at the landmark
  TrueTime last_frames_received_{};
  std::optional<OutputWait> longest_pause_;
  TrueTime passed_ = TrueTime::min();  // no frame captured before this can still be released
  std::vector<uint32_t> last_dropped_;
  bool hears_requests_ = false;
  bool said_closed_ = false;  // in a gap
};

}  // namespace framealign::checking
