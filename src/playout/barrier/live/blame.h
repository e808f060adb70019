#pragma once

#include <optional>

#include "base/wire/store_messages.h"
#include "playout/barrier/live/encoder_lag.h"
#include "playout/barrier/live/frame_account.h"
#include "playout/barrier/live/log_walk.h"
#include "playout/barrier/live/windows.h"

namespace framealign {

// At least as many as a camera at this rate captures in `span`.
uint64_t most_frames_in(Duration span, FrameRate rate);

// Whose fault it is that a frame was missed: its source's, this output's, or nobody's that it can prove.
class Blame {
 public:
  Blame(TrackState& state, const ReleaseRules& rules, const Windows& windows, FrameAccount& account)
      : state_(state), rules_(rules), windows_(windows), account_(account) {}

  // The facts that say whose fault a missing frame is. Without one, it is only `missed`.
  void note_arrival(const EntryHeader& header, ArrivalAge age);
  void note_held(Range range, ClusterTime listening_by);  // by a store that has run without a break since then
  void follow_encoder(const EntryHeader& header);
  void excuse_start(Range owed);
  void begin_lapse(ClusterTime from);
  void end_lapse(ClusterTime horizon);  // the stores have now spoken of all that they have not overwritten
  void note_store_began(Duration ago);
  void take_blame_if_hindered(ClusterTime falling_due);
  void note_in_time(Range range) { in_time_.add(range); }
  void note_shed(Range range) { shed_.add(range); }  // by a node that is short of CPU
  void note_dropped(Range range) { dropped_.add(range); }
  void note_spoken_through(ClusterTime time) { spoken_through_ = time; }         // stores have said which came in time
  void note_spoken_past_hand(bool they_have) { spoken_past_hand_ = they_have; }  // so of the frames that are due in it
  void note_output_hindered(ClusterTime falling_due) { hindered_at_ = falling_due; }  // by its process or its links
  // By a passing queue, which says nothing of frames that no store has told of.
  void note_frames_held_up(ClusterTime falling_due) { held_up_at_ = falling_due; }
  void enter_era(ClusterTime present);
  void forget_passed();
  void forget_arrivals();

  bool in_lapse() const { return state_.lapse.open(); }
  bool encoder_is_slow() const { return past_due_.lasts(); }
  bool sends_in_time() const { return !past_promise_.lasts(); }
  bool came_in_time(Position by_seq) const { return in_time_.contains(Range::of(by_seq)); }
  bool came_in_time(ClusterTime instant) const;  // the frame of this instant, by some store's word
  GapReason reason_for_missing(const EntryHeader& header) const;
  GapReason reason_for_shed(const EntryHeader& header, bool came_late) const;
  GapReason reason_for_unseen(GapReason reason, ClusterTime from, ClusterTime through) const;
  GapReason reason_for_later_runs() const;

  // Each of these divides its frames among their reasons.
  void name_late_part(const Hole& hole, uint64_t first, uint64_t end, Group& group) const;
  void name_rest_of_run(const Progress& progress, GapReason reason, Group& group,
                        uint64_t last = Gap::kToEndOfRun) const;
  void name_whole_run(RunId run, GapReason reason, Group& group) const;
  void name_unseen(Group& group, RunId run, uint64_t first, uint64_t last, GapReason reason) const;
  void name_by_arrival(Group& group, RunId run, uint64_t first, uint64_t last, GapReason reason) const;

 private:
  GapReason reason_for_untimely(const EntryHeader& header) const;  // no store has said that it came in time
  void name_timely(Group& group, Range frames) const;
  Lapse blamed_lapse() const;
  ClusterTime proven_late_through() const;
  ClusterTime hindered_through(ClusterTime end_of_lapse) const;
  bool lapse_is_our_own() const { return hindered_at_ && *hindered_at_ >= state_.lapse.from; }
  GapReason reason_in_lapse() const { return lapse_is_our_own() ? GapReason::slow_output : GapReason::missed; }

  TrackState& state_;  // of which it changes `lapse`
  const ReleaseRules& rules_;
  const Windows& windows_;
  FrameAccount& account_;
  RangeSet dropped_;
  RangeSet shed_;
  RangeSet held_ahead_;  // of later runs, by stores that know when they came
  RangeSet in_time_;     // seqs, by some store's word
  RangeSet before_due_;  // likewise, with however little to spare
  ClusterTime ages_forgotten_through_{};
  ClusterTime spoken_through_ = ClusterTime::max();
  bool spoken_past_hand_ = false;
  std::optional<ClusterTime> hindered_at_;
  std::optional<ClusterTime> held_up_at_;
  Position hindered_before_;  // by seq: those that came in time were on their way while the output was hindered
  EncoderLag past_due_;
  EncoderLag past_promise_;  // beyond `oldest_in_time`
};

}  // namespace framealign
