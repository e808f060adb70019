#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "base/wire/reports.h"
#include "playout/ledger/listing.h"
#include "playout/output/cursor.h"

namespace framealign {

// The entries of one bundle that there are, by index from its first.
struct Bundle {
  uint64_t first = 0;
  std::vector<std::optional<Entry>> entries;

  uint64_t end() const { return first + entries.size(); }
  const std::optional<Entry>& at(uint64_t index) const { return entries[index - first]; }
};

// A long still can end a run between a picture and its B-frames. Those open the next run, and their times are known,
// but instants never go back, so they have that picture's.
bool is_straggler(const EntryHeader& frame);

// What comes next in a run, in capture order: one entry, or some frames that will not be had.
struct Step {
  static constexpr uint64_t kToEndOfRun = Stretch::kToEndOfRun;

  uint64_t first_seq = 0;
  uint64_t end_seq = 0;
  ClusterTime time{};                    // when it is due, which for an aligned frame is its instant
  std::shared_ptr<const Bundle> bundle;  // null for frames of which no header is known
  const Entry* entry = nullptr;          // in `bundle`

  // Of frames that are missing.
  GapReason reason = GapReason::lost;
  ClusterTime earliest{};
  ClusterTime latest{};
  std::optional<EntryHeader> neighbour;  // the nearest entry after them, or in their bundle
};

// Turns one run's listing, and the entries that are fetched by it, into steps. It never waits by itself: it says what
// is in its way, and its owner says when to go past that.
class RunSupply {
 public:
  struct Limits {
    uint64_t bytes = 0;
    ClusterTime until{};  // no fetch begins at a later stretch
  };

  // `may_split`: other supplies may have other parts of the run.
  RunSupply(const RunPlace& start, bool may_split)
      : run_(start.run),
        may_split_(may_split),
        limit_(start.limit),
        next_(start.bundle),
        next_seq_(start.seq),
        reach_(start.last_time),
        seen_through_(start.last_time) {}

  void follow(const ListedRun& listed);
  // The nodes know nothing of it from its place on. `is_unwanted`: or they show that none of it is owed.
  void note_unlisted(bool is_unwanted);
  const ListedRun& listed() const { return listed_; }
  uint64_t first_needed() const { return next_; }

  std::optional<Range> next_fetch(const Limits& limits);  // call it until it gives none
  void note_fetched(Range asked, std::vector<Entry> entries);
  void note_fetched_some(std::vector<Entry> entries);  // of a fetch that goes on

  // The stretch that has the first entry which is neither in hand nor gone. Null once the run is used up.
  const Stretch* obstacle() const;
  bool is_used_up() const { return is_used_up_; }   // all that is listed is in steps
  bool has_ended() const { return has_seen_end_; }  // and no more can be listed
  // Makes steps of that stretch's frames, if it is known where they end. Returns whether it did.
  bool give_up_obstacle(GapReason reason);

  // To leave a hole behind that may still fill: fetch these, find where to part the run, and end this part there.
  std::optional<Range> next_fetch_behind_hole();
  // One is on its way that will bring frames at the obstacle, or date its end. Going past it would make them late.
  bool awaits_an_answer_at_hole() const;
  std::optional<uint64_t> bundle_behind_hole(ClusterTime until) const;  // if it begins by then
  void end_at(uint64_t index);

  const std::deque<Step>& steps() const { return steps_; }
  void pop_step() { steps_.pop_front(); }
  // No further step will be an aligned frame at or before this.
  ClusterTime reach() const;
  // The same without its source's watermark, which passes an encoder that has stalled.
  ClusterTime sure_reach() const;
  bool awaits_encoder() const;           // it has all that its source has, and the run is open
  ClusterTime oldest_unfetched() const;  // no entry that is held, and not yet in hand, is from before this
  uint64_t lacking() const;              // of the entries that are known to exist: how many are neither held nor gone

 private:
  bool is_had(uint64_t index) const;  // or being fetched
  void doubt_unproven_losses();
  void date_holes_by_what_is_in_hand();
  void keep_to_own_part();
  void split_holes_at_what_is_in_hand();
  const Stretch* held_behind_hole() const;
  void make_steps();
  bool make_steps_of_bundle(const EntryHeader& any);
  bool make_step_of_hole();
  std::optional<GapReason> reason_for(uint64_t index) const;  // empty while it may still come
  uint64_t first_lacking() const;
  void add_missing(uint64_t end_seq, GapReason reason, ClusterTime earliest, ClusterTime latest,
                   const EntryHeader* neighbour);

  RunId run_;
  bool may_split_;
  uint64_t limit_;
  ListedRun listed_;
  uint64_t next_;      // the first index that is in no step
  uint64_t next_seq_;  // and the first frame
  std::map<uint64_t, Entry> hand_;
  RangeSet fetching_;
  uint64_t fetched_ = 0;
  uint64_t given_up_before_ = 0;
  GapReason given_up_reason_ = GapReason::late;
  GapReason last_hole_reason_ = GapReason::unavailable;
  std::deque<Step> steps_;
  ClusterTime reach_{};
  ClusterTime seen_through_{};  // by entries alone, where `reach_` passes all the holes before the next of them
  bool has_had_a_manifest_ = false;
  bool is_used_up_ = false;
  bool has_seen_end_ = false;
};

}  // namespace framealign
