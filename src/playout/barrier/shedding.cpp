#include "playout/barrier/shedding.h"

#include <algorithm>
#include <map>

namespace framealign {
namespace {

// An outage or a failover makes a queue too, and costs nothing if it drains in time. So nothing is shed for a short
// one.
constexpr Duration kLongQueue = 400ms;
constexpr Duration kStoppedCamera = 1s;
constexpr Duration kTimeToBegin = 30s;
constexpr double kOrdinaryCamera = 1e6;  // bytes a second

Position first_undecodable(const CameraRelease& track) {
  const Progress& progress = track.state().progress;
  if (progress.run == 0 || progress.ended || progress.broken_from == Progress::kIntact) return {};
  return {progress.run, std::max(progress.broken_from, progress.bundle)};
}

// A far link that carries half an even share can take on a failed store's within a few round trips. Before the first
// frame, a camera is taken to be an ordinary one.
void keep_far_links_warm(Feeds& feeds, MachineTime now) {
  const auto is_far = [](const auto& link) { return link->far() && link->subscriptions > 0; };
  if (std::ranges::none_of(feeds.links(), is_far)) return;
  double demand = 0;
  std::map<const ReaderLink*, double> sent_by;
  for (const Feed* feed : feeds.active()) {
    if (feed->supply.shed()) return;
    const bool awaited = feed->supply.deliveries() == 0 && now < feed->added_at + kTimeToBegin;
    const double rate = now < feed->last_delivery + kStoppedCamera ? feed->rate.value() : 0;
    demand += awaited ? kOrdinaryCamera : rate;
    sent_by[feed->supply.source()] += rate;
  }
  const auto links = std::ranges::count_if(feeds.links(), [](const auto& link) { return link->subscriptions > 0; });
  for (const auto& link : feeds.links() | std::views::filter(is_far)) {
    link->padding_rate = std::max(demand / 2 / static_cast<double>(links) - sent_by[link.get()], 0.0);
  }
}

}  // namespace

void Shedding::review(Host& host, Feeds& feeds, Duration delay, MachineTime now) {
  const Duration long_queue = std::min(kLongQueue, delay / 3);
  doubling_.review(host, feeds, delay, long_queue / 2, now);
  rank_cameras(feeds, long_queue, now);
  budget_.review(cameras_, measure_links(feeds, now), now);
  if (std::exchange(reranked_, false)) CameraBudget::share_again(cameras_);

  for (const auto& link : feeds.links()) {
    link->padding_rate = 0;
    link->output_is_short = budget_.is_short();
  }
  if (!doubling_.on()) keep_far_links_warm(feeds, now);
  const double probe_share = budget_.probe_share(now);
  for (size_t rank = 0; rank < ranked_.size(); ++rank) {
    Feed& feed = *ranked_[rank];
    const CameraBudget::Camera& camera = cameras_[rank];
    if (camera.shed != feed.supply.shed()) host.count(camera.shed ? "camera_shed" : "camera_readmitted");
    feed.supply.want(camera.shed, camera.shed ? Position{} : first_undecodable(feed.track));
    if (ReaderLink* source = feed.supply.source(); source != nullptr && probe_share > 0) {
      source->padding_rate += camera.rate * (camera.shed ? probe_share : probe_share - 1);
    }
  }
}

void Shedding::rank_cameras(Feeds& feeds, Duration long_queue, MachineTime now) {
  ranked_ = feeds.active();
  const auto unimportance = [](const Feed* feed) { return -int64_t{feed->importance}; };
  if (!std::ranges::is_sorted(ranked_, {}, unimportance)) std::ranges::stable_sort(ranked_, {}, unimportance);
  cameras_.clear();
  for (Feed* feed : ranked_) {
    const CameraFetcher& supply = feed->supply;
    if (std::exchange(feed->deliveries_then, supply.deliveries()) != supply.deliveries()) feed->last_delivery = now;
    const bool starved = supply.starved(long_queue, now) && !doubling_.lately(now);
    const bool sending = starved || now < feed->last_delivery + kStoppedCamera;
    cameras_.push_back({sending ? feed->rate.value() : 0, starved, supply.shed()});
  }
}

CameraBudget::Links Shedding::measure_links(Feeds& feeds, MachineTime now) const {
  const bool starving = std::ranges::any_of(cameras_, [](const auto& each) { return each.starved && !each.shed; });
  CameraBudget::Links links;
  for (const auto& link : feeds.links()) {
    if (link->subscriptions == 0) continue;
    if (link->silent(now)) {
      links.in_doubt |= link->up() && link->lag(now) < kStoppedCamera;
      continue;
    }
    // A link with room carries only what it is given, so its cameras count as carried.
    links.carried += std::max(link->carried(), starving && link->has_room(now) ? given_to(*link) : 0);
    links.contended |= link->figures().wire_full;
    links.bloated |= link->extra_lag(now) > kLongQueue / 2;
  }
  return links;
}

double Shedding::given_to(const ReaderLink& link) const {
  double given = 0;
  for (size_t rank = 0; rank < ranked_.size(); ++rank) {
    if (ranked_[rank]->supply.source() == &link && !cameras_[rank].shed) given += cameras_[rank].rate;
  }
  return given;
}

}  // namespace framealign
