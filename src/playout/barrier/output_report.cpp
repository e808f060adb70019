#include "playout/barrier/output_report.h"

#include <algorithm>
#include <ranges>

namespace framealign {
namespace {

constexpr size_t kMaxReportedGaps = 4096;
constexpr size_t kMostWatchedBytes = size_t{128} << 10;

Supply supply_of(const Feed& feed) {
  const CameraFetcher& fetcher = feed.supply;
  if (fetcher.agent() == AgentState::forbidden) return Supply::forbidden;
  if (fetcher.shed() || feed.comes_shed) return Supply::shed;
  // The stores remember a camera of long ago, so status asks the agents too.
  return fetcher.agent() != AgentState::alive && fetcher.deliveries() == 0 && fetcher.heard_enough() ? Supply::unknown
                                                                                                     : Supply::wanted;
}

std::vector<WatchedCamera> watched_by(const Feeds& feeds) {
  std::vector<WatchedCamera> watched;
  for (const Feed* feed : feeds.active()) {
    if (feed->track.subscribed()) watched.push_back({feed->track.camera().name, supply_of(*feed)});
  }
  keep_what_fits(watched);
  return watched;
}

}  // namespace

void GapTally::count(const Group& group, OutputMode mode) {
  freezes_.take(group);
  const auto total_of = [this](const Camera& camera, GapReason reason) -> GapTotal& {
    GapTotal& total = totals_[{camera.number, reason}];
    if (total.camera.empty()) total = {camera.name, reason};
    return total;
  };
  // To an operator, each is a picture that was not shown.
  for (const LateReference& frame : group.late_references) ++total_of(*frame.camera, frame.reason).frames;
  for (const Gap& gap : group.gaps) {
    invariant(gap.first_seq <= gap.last_seq);
    // A live output ends every idle camera with such a gap, which shows no loss.
    const bool is_a_precaution =
        mode == OutputMode::live && gap.run == Gap::kLaterRuns && gap.reason == GapReason::late;
    if (gap.is_assumed || is_a_precaution) continue;
    GapTotal& total = total_of(*gap.camera, gap.reason);
    const size_t kept = group.kept_of(gap).size();
    const bool open_ended = gap.last_seq == Gap::kToEndOfRun;
    total.frames += open_ended ? kept : gap.last_seq - gap.first_seq + 1;
    total.kept += kept;
    total.open_ends += open_ended ? 1 : 0;
  }
}

std::vector<GapTotal> GapTally::totals() const {
  std::vector<GapTotal> totals;
  for (const GapTotal& total : totals_ | std::views::values | std::views::take(kMaxReportedGaps))
    totals.push_back(total);
  return totals;
}

void keep_what_fits(std::vector<WatchedCamera>& watched) {
  if (wire::nested_size(watched) <= kMostWatchedBytes) return;
  std::ranges::stable_partition(watched, [](const WatchedCamera& camera) { return camera.supply != Supply::wanted; });
  size_t bytes = 0;
  std::erase_if(watched,
                [&](const WatchedCamera& camera) { return (bytes += wire::nested_size(camera)) > kMostWatchedBytes; });
}

void add_supply(OutputReport& report, const Feeds& feeds, std::optional<ClusterTime> due, MachineTime now) {
  report.watched = watched_by(feeds);
  report.process.links = report_links(feeds, due, now);
  note_network_without_links(feeds.links(), report.process.networks, now);
}

std::vector<LinkReport> report_links(const Feeds& feeds, std::optional<ClusterTime> due, MachineTime now) {
  std::vector<LinkReport> links;
  for (const auto& link : feeds.links()) {
    LinkReport figures = link->watch.take(due, now);
    if (link->subscriptions == 0) continue;
    link->add_path_to(figures, now);
    if (due && link->silent(now) && link->up()) figures.queue = std::max(figures.queue, link->extra_lag(now));
    const ReaderLink* twin = link->twin();
    if (twin != nullptr && link->silent(now) && !twin->silent(now)) continue;
    const auto same_node = std::ranges::find(links, figures.node, &LinkReport::node);
    if (same_node == links.end()) {
      links.push_back(std::move(figures));
    } else {
      same_node->take_worst_of(figures);
      same_node->carried += figures.carried;
    }
  }
  keep_worst_links(links);
  return links;
}

}  // namespace framealign
