#pragma once

#include <map>

#include "apps/show/added_cameras.h"
#include "apps/show/plan.h"
#include "cluster/links/hold_keeper.h"

namespace framealign::show {

// Registers a hold for each recording of a gateway, from the moment at which the show file asked for it. So the nodes
// keep the show for one that cannot begin, and `finish` knows of it. Its recorder takes the hold over.
class ShowHolds {
 public:
  explicit ShowHolds(Host& host) : host_(host) {}

  // Before the first `follow`: the recordings that the last gateway ran. One that replaces any of them begins where
  // its files stop.
  void succeed(const std::vector<Task>& recordings);
  // Before any later one, with every machine's tasks. A recording that moves is succeeded by its new gateway.
  void follow_moves(const std::vector<Task>& before, const std::vector<Task>& after, const std::string& machine);
  bool is_handing_over() const;  // so no recording may begin or end yet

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
    bool is_left_over = false;  // by the last gateway, or by another machine's
    bool is_elsewhere = false;  // it succeeds one of these, and is only given its start
    bool has_handed_over = false;
    std::optional<ClusterTime> inherited_start;
    ClusterTime owed_until{};  // if its successor began without its start
  };

  void enter(Recording& recording, Stage stage);
  bool advance(Recording& recording);
  void register_hold(Recording& recording);
  static void withdraw_hold(Recording& recording);
  bool hand_over(Recording& former);
  void note_successor_began(const Task& task, ClusterTime start);
  bool awaits_predecessor(const Recording& recording) const;

  Host& host_;
  std::map<HoldId, Recording> recordings_;
  std::map<HoldId, AddedCameras> added_;
};

}  // namespace framealign::show
