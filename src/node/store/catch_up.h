#pragma once

#include <string>
#include <vector>

#include "cluster/links/member_links.h"
#include "cluster/links/node_link.h"
#include "node/store/store.h"

namespace framealign {

// A node that starts cannot tell what its disk has lost. So it asks every other member whether all that it holds has a
// second copy again. Only then can the cluster afford to lose another disk.
class CatchUp {
 public:
  // `self` has the name and instance that this node's Welcome gives.
  CatchUp(Host& host, const Store& store, const View& view, Hello self);

  std::vector<std::string> awaited() const;  // the members that have yet to say so

 private:
  class Witness : public NodeLink {
   public:
    using NodeLink::NodeLink;
    CatchUpAnswer answer;

   private:
    void on_up() override;
    Result<> handle(Message& message) override;
  };

  void ask();

  Host& host_;
  const View& view_;
  Hello hello_;
  ClusterTime found_until_;  // the newest frame that was on the disk
  MemberLinks<Witness> witnesses_;
  Ticker asking_;
};

}  // namespace framealign
