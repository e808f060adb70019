#include "playout/barrier/supply/testimony.h"

#include <algorithm>
#include <utility>

#include "cluster/links/placement.h"

namespace framealign {
namespace {

ClusterTime spoken_through(const CameraFetcher::Holder& holder, MachineTime now) {
  const ReaderLink& store = *holder.store;
  if (!holder.presence) return {};
  if (store.wait(now) + store.upstream().wait < kUsualMargin) return ClusterTime::max();
  return std::max(store.due_when_last_asked(), ClusterTime{});
}

}  // namespace

ClusterTime spoken_through(const CameraFetcher& supply, MachineTime now) {
  static_assert(kCopies == 2);
  ClusterTime least = ClusterTime::max();
  ClusterTime next = ClusterTime::max();
  for (const CameraFetcher::Holder& holder : supply.witnesses()) {
    next = std::min(next, spoken_through(holder, now));
    if (next < least) std::swap(least, next);
  }
  return supply.store_count() < kCopies ? least : next;
}

bool have_spoken_past(const CameraFetcher& supply, Position position) {
  const auto has_not = [&](const CameraFetcher::Holder& holder) { return holder.reached <= position; };
  // A relay passes on a frame as soon as one node has sent it.
  if (!supply.holders().empty() && supply.holders().front().store->is_relay()) return false;
  return std::cmp_less(std::ranges::count_if(supply.witnesses(), has_not), kCopies);
}

bool may_have_forgotten_runs(const CameraFetcher& supply, MachineTime lost_touch_at) {
  const auto is_new = [&](const CameraFetcher::Holder& holder) { return holder.listening_since > lost_touch_at; };
  return std::cmp_greater_equal(std::ranges::count_if(supply.witnesses(), is_new), kCopies);
}

}  // namespace framealign
