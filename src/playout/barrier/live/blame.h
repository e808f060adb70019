#pragma once

#include <vector>

#include "base/wire/store_messages.h"
#include "playout/barrier/live/encoder_lag.h"
#include "playout/barrier/live/frame_account.h"
#include "playout/barrier/live/log_walk.h"

namespace framealign {

// At least as many as a camera at this rate captures in `span`.
uint64_t most_frames_in(Duration span, FrameRate rate);

// Why a frame was not given. Each reason needs its evidence, and a frame with none is `missed`.
//   late         It left its encoder too late, or the stores have spoken of its time and none had it in time.
//   slow_output  A store had it in time, and it fell due while the program was not taking groups.
//   shed         It was left out on purpose.
class Blame {
 public:
  Blame(TrackState& state, const ReleaseRules& rules, FrameAccount& account)
      : state_(state), rules_(rules), account_(account), spoken_through_(rules.sealed) {}

  void note_arrival(const EntryHeader& header, ArrivalAge age);
  void note_in_time(Range range) { in_time_.add(range); }
  void note_shed(Range range) { shed_.add(range); }  // by a node that is short of CPU
  void note_dropped(Range range) { dropped_.add(range); }
  void note_spoken_through(ClusterTime time) { spoken_through_ = time; }         // stores have said which came in time
  void note_spoken_past_hand(bool they_have) { spoken_past_hand_ = they_have; }  // so of the frames that are due in it
  void note_absence(ClusterTime from, ClusterTime through);                      // of the program, as these fell due
  // In a lapse, the stores' silence proves nothing.
  void begin_lapse(ClusterTime from);
  void end_lapse(ClusterTime horizon);  // the stores have now spoken of all that they have not overwritten
  Lapse lapse_for_cursor() const;
  void note_store_began(Duration ago) { note_store_began(ago, rules_.sealed); }
  void note_store_began(Duration ago, ClusterTime falling_due);
  void note_ages_unknown_through(ClusterTime time);  // for the present lapse
  void follow_encoder(const EntryHeader& header);
  void excuse_start(Range owed);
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
  GapReason reason_for_unseen(ClusterTime from, ClusterTime through) const;  // of frames between these instants
  // Captured between two instants, which may be on either side of a jump of the time.
  uint64_t least_frames_between(ClusterTime from, ClusterTime until, FrameRate rate) const;
  uint64_t most_frames_between(ClusterTime from, ClusterTime until, FrameRate rate) const;

  // Works out which unseen frames fell due in an absence. With no hole, the rest of the log is unseen.
  void place_absences(const Progress& progress, const Hole* hole);
  // Each of these divides its frames among their reasons.
  void name_late_part(const Hole& hole, uint64_t first, uint64_t end, Group& group) const;
  void name_rest_of_run(const Progress& progress, GapReason reason, Group& group,
                        uint64_t last = Gap::kToEndOfRun) const;
  void name_unseen(Group& group, RunId run, uint64_t first, uint64_t last, GapReason reason) const;
  void name_by_arrival(Group& group, RunId run, uint64_t first, uint64_t last, GapReason reason) const;

 private:
  struct Absence {
    ClusterTime from;
    ClusterTime through;
  };
  struct Stretch {  // by seq
    Position from;
    Position until;
  };

  ClusterTime first_unnamed() const;
  Lapse lapse_from(ClusterTime from) const;
  void name_timely(Group& group, Range frames) const;

  TrackState& state_;  // of which it changes `lapse`
  const ReleaseRules& rules_;
  FrameAccount& account_;
  RangeSet dropped_;
  RangeSet shed_;
  RangeSet in_time_;  // seqs, by some store's word
  ClusterTime ages_forgotten_through_{};
  ClusterTime spoken_through_;
  bool spoken_past_hand_ = false;
  std::vector<Absence> absences_;        // the latest, in order
  std::vector<Stretch> due_in_absence_;  // as last placed
  EncoderLag past_due_;
  EncoderLag past_promise_;  // beyond `oldest_in_time`
};

}  // namespace framealign
