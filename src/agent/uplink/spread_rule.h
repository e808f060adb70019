#pragma once

#include <optional>

#include "agent/uplink/store_link.h"
#include "cluster/links/member_links.h"

namespace framealign {

// How far apart two copies must be before a frame is called saved: as far as the cluster allows just now.
class SpreadRule {
 public:
  SpreadRule(const View& view, const MemberLinks<StoreLink>& stores) : view_(view), stores_(stores) {}

  bool review(MachineTime now);            // whether needed() has changed
  void note_connection();                  // before any frame is routed to that store
  void note_view_is_fresh(bool is_fresh);  // at each of the agent's ticks
  void note_manifest_kept(const StoreLink& store) { manifest_.add(store.location()); }

  Separation needed() const { return needed_; }
  bool settles_for_less() const { return needed_ < listed_; }  // than the view offers

 private:
  enum class Touch : uint8_t {
    lost,
    regained,  // a node answers again, but its view may still be on the way
    kept,
  };

  Separation widest_in_reach() const;

  const View& view_;
  const MemberLinks<StoreLink>& stores_;
  Dispersal manifest_;
  Touch touch_ = Touch::kept;
  Separation listed_ = Separation::disks;
  Separation needed_ = Separation::domains;
  MachineTime reviewed_at_;
  std::optional<MachineTime> short_since_;
};

}  // namespace framealign
