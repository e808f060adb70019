#include "cluster/conductor/chronicle.h"

#include <algorithm>

#include "cluster/links/placement.h"

namespace framealign::conductor {

void Chronicle::describe(Status& own) const {
  own.history = own_;
  own.has_lost_its_history = is_lost_;
}

void Chronicle::follow(const View& view) {
  if (view.era == 0) return;
  is_lost_ = false;
  // A conductor of an earlier release publishes none.
  if (view.history.id != 0) own_ = view.history;
}

History Chronicle::latest() const {
  History latest = own_;
  for (const Peer& peer : peers_.live()) latest = std::ranges::max(latest, peer.status.history, {}, &History::began);
  return latest;
}

// The nodes that kept their disks may have been away while the others saved a take.
bool Chronicle::is_broken(std::span<const Member> members) const {
  size_t lost = is_lost_ ? 1 : 0;
  bool is_any_whole = !is_lost_;
  for (const Peer& peer : peers_.live()) {
    const bool was_a_member = std::ranges::count(members, peer.status.name, &Member::name) > 0;
    lost += peer.status.has_lost_its_history && was_a_member ? 1 : 0;
    is_any_whole |= !peer.status.has_lost_its_history;
  }
  return lost >= kCopies || !is_any_whole;
}

}  // namespace framealign::conductor
