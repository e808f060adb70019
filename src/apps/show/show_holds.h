#pragma once

#include <map>

#include "apps/show/plan.h"
#include "cluster/links/hold_keeper.h"

namespace framealign::show {

// Registers a hold for each recording of a gateway, from the moment at which the show file asked for it. So the nodes
// keep the show for one that cannot begin, and `finish` knows of it. Its recorder takes the hold over.
class ShowHolds {
 public:
  explicit ShowHolds(Host& host) : host_(host) {}

  void follow(const std::vector<Task>& tasks);
  void maintain(const View& view);  // call it a few times a second

 private:
  enum class Stage : uint8_t { registering, registered, withdrawing };
  struct Recording {
    Task task;
    MachineTime asked_at{};
    Stage stage = Stage::registering;
    std::unique_ptr<HoldKeeper> keeper;  // only while it has something to say
    bool has_spoken = false;
    std::optional<ClusterTime> inherited_start;
  };

  void enter(Recording& recording, Stage stage);
  bool advance(Recording& recording);
  static void register_hold(Recording& recording);
  void withdraw_hold(Recording& recording);
  bool is_withdrawing(const std::string& name) const;

  Host& host_;
  std::map<HoldId, Recording> recordings_;
};

}  // namespace framealign::show
