#pragma once

#include <deque>
#include <map>
#include <string>

#include "cluster/links/member_links.h"
#include "node/store/repair/repair_link.h"
#include "node/store/repair/repair_pace.h"

namespace framealign {

// Gives a second home to whatever this store alone holds, or two homes to everything before it leaves. Two homes are
// as far apart as the working nodes allow, so a copy in this store's own domain counts only while no other is left.
class Repair {
 public:
  // A copy counts only if its holder has confirmed it, for a checked disk, over a link that is still up.
  struct Census {
    uint64_t short_of_copies = 0;              // leaving out the newest entries, which their agents are still seeing to
    std::optional<MachineTime> all_copied_at;  // set if none at all is short: when the holders were asked
  };

  Repair(Host& host, Store& store, LastingFacts& facts, const View& view, std::string name);

  void begin_leaving();
  const Census& census() const { return census_; }  // as of the last round
  Duration time_left() const { return pace_.time_left(host_.now()); }
  std::vector<std::string> unreached() const;  // of the members that are up
  Membership membership() const { return memory_.membership_in(view_); }
  // For a node that has started, and may have lost the other copy of anything that this store held when it first asked.
  CatchUpAnswer answer_newcomer(const std::string& name, uint64_t instance);

 private:
  using Entries = std::map<uint32_t, RangeSet>;  // by camera id
  struct Peer {
    const Member* member = nullptr;
    RepairLink* link = nullptr;
  };
  struct Holding {
    Location location;
    const RangeSet* entries = nullptr;
  };
  struct Newcomer {
    uint64_t instance = 0;
    MachineTime asked_at;
    std::optional<Entries> owed;  // until all of them have their copies
  };

  bool counts_for_nothing() const { return leaving_ || store_.ring_is_lost(); }
  bool is_a_home(const Member& member) const;
  void round();
  void learn_former_clusters(LastingFacts& facts) const;
  std::vector<Peer> peers_for(const StoredCamera& camera);
  ClusterTime horizon_for(const StoredCamera& camera) const;
  RangeSet settled_entries(const StoredCamera& camera);
  RangeSet held_elsewhere(std::span<const Holding> holdings) const;
  RangeSet held_too_near(Location location, std::span<const Holding> holdings) const;
  RangeSet confirmed_elsewhere(const StoredCamera& camera, const std::vector<Peer>& peers, MachineTime& as_of) const;
  RangeSet see_to(StoredCamera& camera, RangeSet wanted, const std::vector<Peer>& peers, MachineTime& as_of,
                  Entries& homeless);
  RangeSet see_to_marks(StoredCamera& camera, RangeSet marked, const std::vector<Peer>& peers, MachineTime& as_of);
  RangeSet without_room(const StoredCamera& camera, const RangeSet& mine, const RangeSet& old,
                        const std::vector<Peer>& peers) const;
  void plan(StoredCamera& camera, RangeSet mine, const RangeSet& lacked, const RangeSet& old,
            const std::vector<Peer>& peers);
  void release_newcomers(const Entries& short_of_copies, MachineTime as_of);

  Host& host_;
  Store& store_;
  const View& view_;
  Hello hello_;
  // Until then an agent may bring it the last copy of a frame that was acknowledged before it started.
  MachineTime resending_ends_;
  bool leaving_ = false;
  Location here_;  // these two: as of this round
  Separation apart_ = Separation::disks;
  Census census_;
  RepairPace pace_;
  PeerMemory memory_;
  MemberLinks<RepairLink> links_;
  std::map<uint32_t, std::deque<RangeSet>> saved_in_past_rounds_;
  std::map<std::string, Newcomer> newcomers_;
  Ticker rounds_;
  Ticker upkeep_;
};

}  // namespace framealign
