#pragma once

#include <string>
#include <vector>

#include "cluster/links/member_links.h"
#include "cluster/links/node_link.h"
#include "node/store/lasting_facts.h"
#include "node/store/repair/repair.h"

namespace framealign {

// A node that starts cannot tell what its disk has lost. So it asks every member, itself too, whether all that it holds
// has a second copy again. Only then can the cluster afford to lose another disk.
class CatchUp {
 public:
  // `self` has the name and instance that this node's Welcome gives.
  CatchUp(Host& host, Store& store, Repair& repair, LastingFacts& facts, const View& view, Hello self);

  // The members that have yet to say so. It names itself only if it is the last.
  std::vector<std::string> awaited() const;
  bool try_to_finish();

 private:
  class Witness : public NodeLink {
   public:
    using NodeLink::NodeLink;
    CatchUpAnswer answer{.has_read_its_ring = false};

   private:
    void on_up() override;
    Result<> handle(Message& message) override;
  };

  void ask();
  std::vector<std::string> awaited(bool lost_history) const;
  bool has_lost_history() const;
  bool can_do_without(const Member& member, bool lost_history) const;

  Host& host_;
  Store& store_;
  Repair& repair_;
  LastingFacts& facts_;
  const View& view_;
  Hello hello_;
  ClusterTime found_until_;  // the newest frame that was on the disk
  MachineTime began_ = host_.now();
  bool own_frames_copied_ = false;
  MemberLinks<Witness> witnesses_;
  Ticker asking_;
};

}  // namespace framealign
