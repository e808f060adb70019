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

  enum class Wait : uint8_t {
    fetching,  // for entries that are held, or for none
    awaiting,  // for entries that are not held, and the output waits too
    passed,    // for those still, but the output has gone on
  };

  Lane(const Camera& its_camera, const RunPlace& start, const MergeRules& its_rules)
      : camera(its_camera),
        rules(its_rules),
        place(start),
        supply(start, rules.keep_unaligned || start.is_left_behind()) {}

  auto rank() const { return std::pair(place.on_air, place.run); }
  bool is_finished() const { return supply.has_ended() && supply.steps().empty(); }

  bool is_of_another_machine_than(const std::string& other) const {
    return !machine.empty() && !other.empty() && machine != other;
  }

  // How far it lets the output go.
  void review_wait(const Patience& patience, ClusterTime subscribed_from);
  void follow_progress(const Patience& patience);
  ClusterTime own_reach() const;
  ClusterTime reach() const;
  bool covers() const;
  bool has_counted_all() const { return last_obstacle.first >= supply.listed().entries; }

  // Of its next step.
  bool is_due(ClusterTime time) const;
  uint64_t references_end() const;
  void feed_decoder(std::vector<Frame>& frames);
  void offer_pending_references(Group& group);

  void add_gap(uint64_t first, uint64_t end, GapReason reason, Group& group);
  void name_vanished(Group& group);

  const Camera& camera;
  const MergeRules& rules;
  RunPlace place;  // just after its last step that was taken
  RunSupply supply;
  std::string machine;  // empty until a manifest lists its run
  Wait wait = Wait::fetching;
  Stretch last_obstacle;
  uint64_t last_lacking = 0;  // as of the last listing
  uint64_t held_until = 0;    // likewise: where its last stretch begins
  std::optional<Patience::Mark> progressed;
  ClusterTime excused_through{};
  std::optional<Patience::Mark> wanting_since;  // it has lacked entries, or been below the floor
  uint32_t era = 0;                             // of its last step that was taken
  bool is_hurried = false;    // it is below the floor, and not merely waiting to hear that its entries have expired
  bool has_vanished = false;  // the nodes know nothing of its run, whose end it has not seen
  Lifetime lifetime;
};

}  // namespace framealign
