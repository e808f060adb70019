#pragma once

#include <deque>
#include <map>
#include <string>

#include "cluster/links/member_links.h"
#include "node/store/repair_link.h"

namespace framealign {

// Gives a second home to whatever this store alone holds, or two homes to everything before it leaves.
class Repair {
 public:
  Repair(Host& host, Store& store, const View& view, std::string name);

  void begin_leaving();
  // As of the last round. Empty while some store that matters has not been heard.
  std::optional<uint64_t> entries_short_of_copies() const { return short_of_copies_; }

 private:
  struct Peer {
    const Member* member = nullptr;
    RepairLink* link = nullptr;
  };

  void round();
  std::vector<Peer> peers_for(const StoredCamera& camera);
  RangeSet settled_entries(const StoredCamera& camera, ClusterTime horizon);
  std::optional<uint64_t> plan(StoredCamera& camera, RangeSet mine, const std::vector<Peer>& peers);

  Host& host_;
  Store& store_;
  const View& view_;
  Hello hello_;
  bool leaving_ = false;
  std::optional<uint64_t> short_of_copies_;
  MemberLinks<RepairLink> links_;
  std::map<uint32_t, std::deque<RangeSet>> saved_in_past_rounds_;
  Ticker rounds_;
  Ticker upkeep_;
};

}  // namespace framealign
