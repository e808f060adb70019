#pragma once

#include "base/core/lifetime.h"
#include "playout/complete/merge_rules.h"
#include "playout/complete/patience.h"
#include "playout/complete/run_supply.h"
#include "playout/output/group.h"

namespace framealign {

GapReason reason_to_go_without(const Stretch& stretch);

// One run on its way through the merge.
struct Lane {
  static constexpr Duration kLongestBundle = 500ms;
  static constexpr Duration kNextToOutput = 100ms;

  enum class Wait : uint8_t {
    fetching,  // for entries that are held, or for none
    awaiting,  // for entries that are not held, and the output waits too
    passed,    // for those still, but the output has gone on
  };

  // Whom it has to wait for. Each has a whole patience of its own.
  enum class Cause : uint8_t { encoder, agent, nodes };

  Lane(const Camera& its_camera, const RunPlace& start, const MergeRules& its_rules)
      : camera(its_camera),
        rules(its_rules),
        place(start),
        supply(start, rules.keep_unaligned || start.is_left_behind()) {}

  auto rank() const { return std::pair(place.on_air, place.run); }
  bool is_finished() const { return supply.has_ended() && supply.steps().empty(); }

  bool is_of_another_machine_than(uint64_t other) const {
    return place.machine != 0 && other != 0 && place.machine != other;
  }

  // How far it lets the output go. The lanes of a camera share `backlog_moved`.
  void review_wait(const Patience& patience, ClusterTime subscribed_from, Patience::Mark& backlog_moved);
  void follow_progress(const Patience& patience, Patience::Mark& backlog_moved);
  void follow_cause(const Patience& patience, Patience::Mark backlog_moved);
  void note_hurrying_past(const Stretch& hole);
  bool has_use_for(const Stretch& hole, ClusterTime subscribed_from) const;
  ClusterTime own_reach() const;
  ClusterTime reach() const;
  bool is_giving() const;
  // While a run gives aligned frames, those of any run of lower rank are superseded, so nothing waits for them.
  bool covers() const { return place.is_vouched_for && is_giving(); }
  // The output has come to the end of what it can give.
  bool is_reached() const { return supply.reach() < rules.sealed + kNextToOutput; }
  bool holds_up_the_output() const { return wait == Wait::awaiting && is_reached(); }
  bool may_lack_nothing(const Patience& patience) const;
  bool has_counted_all() const { return last_obstacle.first >= supply.listed().entries; }

  // Of its next step.
  bool is_due(ClusterTime time) const;
  uint64_t references_end() const;
  void feed_decoder(std::vector<Frame>& frames);
  void offer_pending_references(Group& group);

  void note_picture_went_on_at(ClusterTime instant);  // from another source, while this one was playing
  void add_gap(uint64_t first, uint64_t end, GapReason reason, Group& group);
  bool has_lost_its_run() const { return has_vanished && !place.has_ended; }
  void name_vanished(Group& group);

  const Camera& camera;
  const MergeRules& rules;
  RunPlace place;  // just after its last step that was taken
  RunSupply supply;
  Wait wait = Wait::fetching;
  Stretch last_obstacle;
  uint64_t last_lacking = 0;        // as of the last listing
  uint64_t held_until = 0;          // likewise: where its last stretch begins
  uint64_t unreachable_before = 0;  // by index: it hurried past such entries, which their source had saved
  Cause cause = Cause::encoder;
  std::optional<Patience::Mark> progressed;     // or when that cause arose
  std::optional<Patience::Mark> wanting_since;  // it has lacked entries, or been below the floor
  uint32_t era = 0;                             // of its last step that was taken
  bool is_hurried = false;  // it is below the floor, and not merely waiting to hear that its entries have expired
  bool begins_in_an_earlier_era = false;  // than the subscription, by its manifest
  bool may_begin_too_late = true;         // its start was found by time alone, before a manifest told the run's eras
  bool has_vanished = false;              // the nodes know nothing of its run, whose end it has not seen
  // Its cursor had it open, with no manifest, as earlier releases did. Its machine may have more of it in a spool.
  bool awaits_upgrade = false;
  // Its run went with the nodes' disks, and its machine has not been heard since, so the run may yet go on.
  bool awaits_its_machine = false;
  Lifetime lifetime;
};

}  // namespace framealign
