#pragma once

#include <optional>

#include "playout/barrier/live/hand.h"
#include "playout/barrier/live/release_rules.h"
#include "playout/output/group.h"

namespace framealign {

// Entries that are not in hand, with later ones that are.
struct Hole {
  Position resume;      // where the log goes on
  ClusterTime due{};    // the time of the first entry in hand after it
  ClusterTime reach{};  // its frames are earlier than this
  FrameRate rate;
  uint64_t first_in_hand = 0;  // where the bundle of that entry starts
  uint32_t era = 0;            // of that entry
  bool ends_run = false;
  bool of_orphans = false;
  bool vouched_for = true;
  Duration doubt{};                         // how much later than `due` it may have been captured
  bool followed = true;                     // by an entry in hand; the rest of a bundle may just be on its way
  uint64_t not_yet_due = UINT64_MAX;        // the first seq that is given up early, with the rest of its bundle
  std::optional<uint64_t> superseded_from;  // the run before it goes on, but another source has these exposures
};

// Goes through the entries in hand in capture order, and knows at each what a decoder could make of it.
class LogWalk {
 public:
  LogWalk(const Hand& hand, const ReleaseRules& rules, const Progress& from)
      : hand_(hand), rules_(rules), progress_(from) {}

  const Progress& progress() const { return progress_; }
  size_t at() const { return at_; }  // the current bundle's place in the hand

  // The next entry in capture order, or else the hole in its way, or else nothing.
  const InHand* next_entry(std::optional<Hole>& hole) const;
  void pass(const Hole& hole, bool skips_a_run);
  void step_over(const EntryHeader& header, bool is_given);
  bool admits_era(const EntryHeader& header) const;
  bool references_are_given(const EntryHeader& header) const;
  bool has_lost_a_reference(const EntryHeader& header) const;  // for good, whatever payloads may yet come
  uint64_t references_end() const;
  void offer_pending_references(const Camera& camera, Group& group);
  // That frame and those that it needs, in decode order. Its bundle was at that place.
  void feed_decoder(const EntryHeader& header, size_t bundle_at, const Camera& camera, Group& group);

 private:
  const EntryHeader* successor_of(const EntryHeader& head) const;
  Hole hole_at(const EntryHeader& head, Position resume, ClusterTime due, ClusterTime reach) const;

  const Hand& hand_;
  const ReleaseRules& rules_;
  Progress progress_;
  size_t at_ = 0;
};

}  // namespace framealign
