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
bool Chronicle::is_broken(const Status& own, const Charter& charter) const {
  // A new node, or one that has yet to hear of a new cluster's first view, had nothing to lose.
  const auto has_lost_some = [&](const Status& node) {
    const auto listed = std::ranges::find(charter.disks, node.name, &AdmittedDisk::member);
    const bool had_another_disk = listed != charter.disks.end() && listed->disk != node.disk;
    return node.has_lost_its_history && (had_another_disk || node.history.id != 0);
  };
  size_t lost = has_lost_some(own) ? 1 : 0;
  bool is_any_whole = !is_lost_;
  for (const Peer& peer : peers_.live()) {
    lost += has_lost_some(peer.status) ? 1 : 0;
    is_any_whole |= !peer.status.has_lost_its_history;
  }
  return lost >= kCopies || !is_any_whole;
}

}  // namespace framealign::conductor
