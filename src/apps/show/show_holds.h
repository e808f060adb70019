#pragma once

#include <functional>
#include <map>
#include <set>

#include "apps/show/added_cameras.h"
#include "apps/show/plan.h"
#include "base/wire/debts.h"
#include "cluster/links/hold_keeper.h"

namespace framealign::show {

// Registers a hold for each recording of a gateway, from the moment at which the show file asked for it. So the nodes
// keep the show for one that cannot begin, and `finish` knows of it. Its recorder takes the hold over.
//
// Whatever a recording was owed is in some folder, or some open hold owes it. So one that leaves the show is let off
// only what its heirs' holds have been seen to owe. Its heirs are the recordings that have its name or any of its
// cameras.
class ShowHolds {
 public:
  using FolderTest = std::function<bool(const Task& recording)>;  // whether its folder is in place

  explicit ShowHolds(Host& host, FolderTest folder_is_there = {})
      : host_(host), folder_is_there_(std::move(folder_is_there)) {}

  // Before the first `follow`: the recordings that the last gateway ran. Their new heirs begin where their files stop.
  void succeed(const std::vector<Task>& recordings);
  // Before each `follow`, with every machine's tasks. A recording that moves is succeeded by its new gateway.
  void follow_moves(const std::vector<Task>& before, const std::vector<Task>& after, const std::string& machine);
  bool is_handing_over() const;  // so no recording may begin or end yet
  // Of a recording that has left the show. `is_whole`: up to when its gateway stopped.
  LastRun last_run_of(const Task& former, bool is_whole) const;

  void follow(const std::vector<Task>& tasks);
  void maintain(const View& view);  // call it a few times a second

 private:
  enum class Stage : uint8_t { registering, registered, withdrawing };
  enum class Heirs : uint8_t { none, lack_some, have_their_shares, have_all };
  struct Recording {
    Task task;
    MachineTime asked_at{};  // to enter its stage
    Stage stage = Stage::registering;
    std::unique_ptr<HoldKeeper> keeper;  // only while it has something to say
    std::optional<ClusterTime> asked;    // that moment, once the nodes have answered
    Duration unregistered_for{};         // if it left the show before any node answered
    unsigned words = 0;
    bool has_spoken = false;
    bool is_left_over = false;  // by the last gateway, or by another machine's
    bool is_elsewhere = false;
    bool is_new_elsewhere = false;  // by the file that has removed its predecessor here
    bool has_handed_over = false;
    ClusterTime goes_on_at = ClusterTime::min();  // in a used folder, whose files no rewind can reach behind
    Debts inherited;                              // and not yet registered
    Debts debts;  // by the nodes' word; of one that is withdrawing, only those that its files lack
  };

  void enter(Recording& recording, Stage stage);
  void ask_nodes(Recording& recording);
  void call_heirs_elsewhere();
  bool advance(Recording& recording, const View& view);
  void register_hold(Recording& recording, ClusterTime asked);
  void watch_added_cameras(const Task& task);
  void hand_over(Recording& former, ClusterTime asked);
  void withdraw_hold(Recording& former, ClusterTime asked);
  std::vector<Recording*> heirs_of(const Recording& former);
  bool awaits_predecessor(const Recording& recording) const;

  Host& host_;
  FolderTest folder_is_there_;
  std::vector<Task> elsewhere_;  // the other machines' recordings
  std::set<HoldId> new_elsewhere_;
  std::set<std::string> shows_cameras_;
  std::map<HoldId, Recording> recordings_;
  std::map<HoldId, AddedCameras> added_;
  std::map<HoldId, Heirs> withdrawn_;
};

}  // namespace framealign::show
