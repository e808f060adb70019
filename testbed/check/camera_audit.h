#pragma once

#include <deque>
#include <map>

#include "testbed/check/arrivals.h"
#include "testbed/check/frame_ranges.h"
#include "testbed/check/ledger.h"

namespace framealign::checking {

inline constexpr Duration kMaxFreeze = 2s;

// What an output's tracks need to know of it.
struct OutputState {
  uint32_t index = 0;
  const OutputInfo& info;
  const OutputFaults& faults;
  Duration delay{};     // live: the one in force
  TrueTime received{};  // the latest group's
  uint64_t group = 0;
  bool had_timely_frames = false;
  bool closed_waiting = false;          // for a machine whose fault never ends
  Traffic traffic;                      // of every camera that it has had
  std::map<TrueTime, Duration> delays;  // an automatic delay, by the capture time from which it applied
  std::map<uint32_t, Spans> exposures;  // complete: the captures that it has had from each source that has a partner

  void note_delay(Duration in_force);
  Duration delay_for(TrueTime captured) const;
  bool live() const { return info.mode == OutputMode::live; }
};

// One camera at one output. It walks the camera's frames in capture order, and judges each one's fate.
class CameraAudit {
 public:
  CameraAudit(Findings& findings, OutputState& output, Ledger& ledger)
      : findings_(findings),
        output_(output),
        ledger_(ledger),
        faults_(findings.faults),
        ranked_mbps_(output.traffic.mbps),
        arrivals_(findings.figures(), findings.run.start, output.index, output.live(), ledger) {}

  // Frames captured from `from` until `until` are certainly inside the subscription.
  void subscribe(Span start);  // it began at some time in `start`
  void unsubscribe(TrueTime until);
  // What the application asked for, by capture time, whether or not a subscription came of it.
  void want_from(TrueTime from) { arrivals_.want_from(from); }
  void want_until(TrueTime until) { arrivals_.want_until(until); }
  void resubscribe();  // takes back the last unsubscribe()
  bool subscribed() const { return !subscriptions_.empty() && subscriptions_.back().until == kNever; }

  void on_frame(uint64_t place);
  void on_reference(uint64_t place);
  void on_gap(const OutputRow& row);
  void on_late(Span instant);

  // Judges the frames captured before `passed`, which can no longer be released, and closes the accounts that it can.
  // Those of frames captured before `overdue` are closed in any case.
  void settle(TrueTime passed, TrueTime overdue);
  uint64_t first_needed() const;  // the ledger may retire what is before this place
  bool all_accounted_for();

  std::optional<TrueTime> asked_to_add;  // and not yet added
  bool may_drop = false;

 private:
  enum class Fate : uint8_t { absent, reference, member };

  // A frame that was not released, and so needs a gap if it is saved.
  struct Debt {
    uint64_t place = 0;
    TrueTime passed{};
    bool owed_to_recorder = false;
    bool began_freeze = false;
    bool after_hole = false;
    bool owed_if_synced = false;  // only its clock could excuse it
  };

  const Span* subscription_of(const Fact& fact) const;
  TrueTime due_time(const Fact& fact) const { return fact.captured + output_.delay_for(fact.captured); }
  bool admit(uint64_t place, Fate fate);
  void pass_through(uint64_t place, Fate fate);
  void pass(const Fact& fact, Fate fate);
  bool follow_gop(const Fact& fact, bool released);
  void judge_live(const Fact& fact, bool releasable, bool released);
  Span time_at_source(const Fact& fact) const;
  bool left_in_time(const Fact& fact) const;
  Duration margin_for_reasons() const;
  bool is_timely(const Fact& fact) const;
  bool needs_only_late_references(const Fact& fact, Duration longest_lag) const;
  void check_late_mark(const Fact& fact);
  void check_reason(const Fact& fact, const Debt& debt, GapReason reason);
  bool program_may_have_been_behind(const Fact& fact) const;
  bool passed_unseen(const Fact& fact, Span until_named) const;
  bool was_plainly_the_programs_fault(const Fact& fact, const Debt& debt, Span until_named) const;
  bool was_plainly_late(const Fact& fact, Span until_named) const;
  std::string_view objection_to_missed(const Fact& fact, const Debt& debt, Span until_named) const;
  std::string_view objection_to_unproven(const Fact& fact, Span until_named, bool saved_whole) const;
  bool had_from_partner(Span captured) const;
  void check_exposure_is_new(const Fact& fact);
  bool may_be_superseded(const Fact& fact) const;
  bool link_was_small(Span span) const;
  std::string_view objection_to(GapReason reason, const Fact& fact, const Debt& debt) const;
  void note_freeze(TrueTime until);
  bool close_debt(const Debt& debt, bool overdue);
  bool beyond_reach(const Fact& fact, TrueTime until, Duration outage) const;
  bool recorder_excused(const Fact& fact, const Debt& debt, const FrameRanges::Range* gap) const;
  bool died_before_a_frame_that_outlasted_a_wipe(const Fact& fact) const;
  const FrameRanges::Range* gap_of(const Fact& fact) const;
  std::string describe(const Fact& fact) const;
  std::string describe_gap(const Fact& fact) const;

  Findings& findings_;
  OutputState& output_;
  Ledger& ledger_;
  const Faults& faults_;
  double ranked_mbps_;  // of this camera and those that the output had before it, which are more important
  Arrivals arrivals_;

  std::vector<Span> subscriptions_;
  uint64_t next_ = 0;     // the first place not yet judged
  RunId last_run_ = 0;    // released or named
  FrameRanges released_;  // as members or as late references
  FrameRanges gaps_;
  TrueTime lost_runs_named_at_ = TrueTime::min();  // by a gap for those that the output never heard of
  FrameRanges::Range unheard_runs_;                // that gap
  std::deque<Debt> debts_;
  uint64_t last_missing_ = UINT64_MAX - 1;
  Spans late_marks_;
  std::optional<uint64_t> last_frame_group_;

  // In the current GOP, by decode index.
  uint64_t first_hole_ = 0;
  bool gop_broke_in_last_run_ = false;
  std::optional<uint64_t> last_released_;

  std::optional<TrueTime> frozen_since_;
  bool freeze_reported_ = false;
};

}  // namespace framealign::checking
