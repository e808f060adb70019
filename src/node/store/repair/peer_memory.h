#pragma once

#include <map>
#include <string>

#include "base/wire/ledger_messages.h"
#include "base/wire/store_messages.h"
#include "node/store/lasting_facts.h"

namespace framealign {

// What each other member has had on disk, to tell it when it starts again. It cannot know that itself.
class PeerMemory {
 public:
  PeerMemory(Host& host, LastingFacts& facts);

  void note(const std::string& name, uint64_t instance, uint64_t disk, const Holdings& holdings);
  void keep_for(const View& view);                                         // call it about once a second
  CatchUpAnswer before(const std::string& name, uint64_t instance) const;  // as its earlier processes said
  bool knows_no_past() const { return facts_.get().knows_no_past || facts_.get().has_lost_history; }
  ClusterTime horizon_of(const std::string& name) const;  // which a wipe does not take back
  Membership membership_in(const View& view) const;

 private:
  struct Peer {
    uint64_t instance = 0;  // whose word is the latest
    MemberDisk earlier;
    MemberDisk latest;
    ClusterTime horizon{};
    std::optional<MachineTime> heard_at;
  };

  std::vector<std::string> outlived() const;

  Host& host_;
  LastingFacts& facts_;
  std::map<std::string, Peer> peers_;
  std::vector<MemberDisk> last_offered_;
  MachineTime kept_at_;
  MachineTime started_at_ = host_.now();
};

}  // namespace framealign
