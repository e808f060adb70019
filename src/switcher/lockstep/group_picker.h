#pragma once

#include <deque>

#include "switcher/lockstep/time.h"

namespace framealign::switcher {

// Chooses the group for each of a switcher's ticks, which is the last that is due. As the clocks drift, the ticks pass
// over the groups' due times. Each passing drops or repeats one group, however both times jitter.
class GroupPicker {
 public:
  // A tick that comes close to a due time is taken to be this much earlier, or else no longer so.
  static constexpr Duration kSidestep = 2ms;

  struct Mark {
    ClusterTime instant{};
    SwitcherTime due{};
    bool has_pictures = false;
  };

  void add(Mark group);
  // The instant to show, which never goes back. It moves only to one before `held_from`.
  ClusterTime pick(SwitcherTime due_by, ClusterTime held_from);
  ClusterTime oldest() const { return groups_.empty() ? ClusterTime{} : groups_.front().instant; }

 private:
  bool is_close_to_a_group(SwitcherTime time) const;

  std::deque<Mark> groups_;
  Duration sidestep_{};
  ClusterTime picked_{};
};

}  // namespace framealign::switcher
