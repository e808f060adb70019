#include "playout/barrier/output_report.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr size_t kMostWatchedBytes = size_t{128} << 10;

Supply supply_of(const CameraFetcher& fetcher) {
  if (fetcher.agent() == AgentState::forbidden) return Supply::forbidden;
  if (fetcher.shed()) return Supply::shed;
  // The stores remember a camera of long ago, so status asks the agents too.
  return fetcher.agent() != AgentState::alive && fetcher.deliveries() == 0 && fetcher.heard_enough() ? Supply::unknown
                                                                                                     : Supply::wanted;
}

std::vector<WatchedCamera> watched_by(const Feeds& feeds) {
  std::vector<WatchedCamera> watched;
  for (const Feed* feed : feeds.active()) {
    if (feed->track.subscribed()) watched.push_back({feed->track.camera().name, supply_of(feed->supply)});
  }
  if (wire::nested_size(watched) <= kMostWatchedBytes) return watched;
  std::ranges::stable_partition(watched, [](const WatchedCamera& camera) { return camera.supply != Supply::wanted; });
  size_t bytes = 0;
  std::erase_if(watched,
                [&](const WatchedCamera& camera) { return (bytes += wire::nested_size(camera)) > kMostWatchedBytes; });
  return watched;
}

}  // namespace

void add_supply(OutputReport& report, const Feeds& feeds, std::optional<ClusterTime> due, MachineTime now) {
  report.watched = watched_by(feeds);
  std::vector<LinkReport>& links = report.process.links;
  for (const auto& link : feeds.links()) {
    LinkReport figures = link->watch.take(due, now);
    if (link->subscriptions == 0) continue;
    link->add_path_to(figures, now);
    if (due && link->silent(now) && link->up()) figures.queue = std::max(figures.queue, link->extra_lag(now));
    const auto same_node = std::ranges::find(links, figures.node, &LinkReport::node);
    if (same_node == links.end()) {
      links.push_back(std::move(figures));
    } else {
      same_node->take_worst_of(figures);
      same_node->carried += figures.carried;
    }
  }
  keep_worst_links(links);
}

}  // namespace framealign
