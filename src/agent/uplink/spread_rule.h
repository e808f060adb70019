#pragma once

#include <optional>

#include "agent/uplink/store_link.h"
#include "cluster/links/member_links.h"

namespace framealign {

// How far apart two copies must be before a frame is called saved: as far as the cluster allows just now.
class SpreadRule {
 public:
  SpreadRule(const View& view, const MemberLinks<StoreLink>& stores) : view_(view), stores_(stores) {}

  bool review(MachineTime now);  // whether needed() has changed
  void note_connection();        // before any frame is routed to that store
  void note_manifest_kept(const StoreLink& store) { manifest_.add(store.location()); }

  Separation needed() const { return needed_; }
  bool settles_for_less() const { return needed_ < listed_; }  // than the view offers

 private:
  Separation widest_in_reach() const;

  const View& view_;
  const MemberLinks<StoreLink>& stores_;
  Dispersal manifest_;
  Separation listed_ = Separation::disks;
  Separation needed_ = Separation::domains;
  MachineTime reviewed_at_;
  std::optional<MachineTime> short_since_;
};

}  // namespace framealign
