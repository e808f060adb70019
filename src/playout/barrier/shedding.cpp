#include "playout/barrier/shedding.h"

#include <algorithm>
#include <map>

#include "playout/barrier/pace_and_padding.h"

namespace framealign {
namespace {

// An outage or a failover makes a queue too, and costs nothing if it drains in time. So nothing is shed for a short
// one.
constexpr Duration kLongWait = 300ms;
constexpr Duration kOthersQueue = 200ms;  // on a path, and no sign that our own links are full
constexpr int kRoundTripsToRepair = 2;
constexpr int kRoundTripsOfBadLuck = 8;  // for a packet that is lost again and again
constexpr Duration kCrowded = 60ms;
constexpr double kClearSurplus = 0.4;  // more than cameras vary by
constexpr Duration kMostUseful = 500ms;
constexpr Duration kOwnPause = 250ms;  // between two reviews
constexpr Duration kLeastWeight = 40ms;
constexpr double kHeaderBytes = 128;  // that each frame costs, even a shed one
constexpr double kLeastShare = 0.03;  // of the pace, for fetches
constexpr double kLeastPace = 32e3;
constexpr Duration kStoppedCamera = 1s;

Position first_undecodable(const CameraRelease& track) {
  const Progress& progress = track.state().progress;
  if (progress.run == 0 || progress.ended || progress.broken_from == Progress::kIntact) return {};
  return {progress.run, std::max(progress.broken_from, progress.bundle)};
}

// The store says how long its frames wait. Its word is itself late on a link that is overfilled, so that counts too.
Duration wait_on(const ReaderLink& link, MachineTime now) {
  const int repairs = link.figures().lossy() ? kRoundTripsOfBadLuck : kRoundTripsToRepair;
  return std::max(link.figures().queue, link.extra_lag(now) - kOthersQueue - repairs * link.distance());
}

bool all_links_lag(Feeds& feeds, MachineTime now) {
  return std::ranges::all_of(feeds.links(), [&](const auto& link) {
    return link->subscriptions == 0 || link->wait(now) > (1 + kRoundTripsToRepair) * link->distance() + kCrowded;
  });
}

// A slow node is no shortage if other holders could stand in, so they are asked to show that they could.
void pad_stand_ins(Feeds& feeds, MachineTime now) {
  std::map<ReaderLink*, double> rates;
  double waiting = 0;
  double all = 0;
  for (const Feed* feed : feeds.active()) {
    all += feed->rate.value();
    const auto& holders = feed->supply.holders();
    const auto source = std::ranges::find(holders, feed->supply.source(), &CameraFetcher::Holder::store);
    if (source == holders.end() || wait_on(*source->store, now) < CameraBudget::kFull) continue;
    const auto stand_in = std::ranges::find_if(holders, [&](const CameraFetcher::Holder& holder) {
      return (!holder.offered.empty() || holder.reached >= source->reached) && !holder.store->silent(now) &&
             wait_on(*holder.store, now) < CameraBudget::kFull;
    });
    if (stand_in == holders.end()) continue;
    rates[stand_in->store] += feed->rate.value();
    waiting += feed->rate.value();
  }
  for (const auto& [link, rate] : rates)
    link->padding_rate += rate * (1 + kClearSurplus * all / std::max(waiting, 1.0));
}

}  // namespace

void Shedding::review(Host& host, Feeds& feeds, Duration delay, MachineTime now) {
  const Duration long_wait = std::min(kLongWait, delay / 4);
  doubling_.review(host, feeds, delay, long_wait * 2 / 3, now);
  rank_cameras(feeds, now);
  const CameraBudget::Links links = measure_links(feeds, now);
  budget_.review(cameras_, links, long_wait, now);
  if (std::exchange(reranked_, false)) CameraBudget::share_again(cameras_);
  for (size_t rank = 0; rank < ranked_.size(); ++rank) {
    Feed& feed = *ranked_[rank];
    const bool shed = cameras_[rank].shed;
    if (shed != feed.supply.shed()) host.count(shed ? "camera_shed" : "camera_readmitted");
    feed.supply.want(shed, shed ? Position{} : first_undecodable(feed.track));
  }

  const bool crowded = budget_.is_short() || all_links_lag(feeds, now);
  for (const auto& link : feeds.links()) {
    link->padding_rate = link->pace = 0;
    link->output_is_short = crowded;
  }
  if (budget_.is_short()) {
    share_pace(feeds, now);
  } else if (!doubling_.on()) {
    set_pace_and_padding(feeds, now);
    if (budget_.on_trial()) pad_stand_ins(feeds, now);
  }
}

void Shedding::rank_cameras(Feeds& feeds, MachineTime now) {
  ranked_ = feeds.active();
  const auto unimportance = [](const Feed* feed) { return -int64_t{feed->importance}; };
  if (!std::ranges::is_sorted(ranked_, {}, unimportance)) std::ranges::stable_sort(ranked_, {}, unimportance);
  cameras_.clear();
  for (Feed* feed : ranked_) {
    const CameraFetcher& supply = feed->supply;
    if (std::exchange(feed->deliveries_then, supply.deliveries()) != supply.deliveries()) feed->last_delivery = now;
    const bool sending = now < feed->last_delivery + kStoppedCamera ||
                         (supply.source() != nullptr && wait_on(*supply.source(), now) > kLongWait);
    cameras_.push_back({sending ? feed->rate.value() : 0, supply.shed()});
  }
}

CameraBudget::Links Shedding::measure_links(Feeds& feeds, MachineTime now) {
  CameraBudget::Links links;
  bool heard = false;
  for (const auto& link : feeds.links()) {
    links.arrived += link->take_received();
    if (link->subscriptions == 0 || link->silent(now)) continue;
    heard = true;
    links.interrupted |= link->warming_up(now);
    links.backlog += link->figures().backlog;
    links.round_trip = std::max(links.round_trip, link->distance());
    links.contended |= link->figures().wire_full;
  }
  links.interrupted |= now > std::exchange(reviewed_at_, now) + kOwnPause || !heard || doubling_.lately(now);
  for (const Feed* feed : ranked_) {
    const ReaderLink* source = feed->supply.source();
    if (source != nullptr && !feed->supply.shed() && wait_on(*source, now) > links.behind && !source->silent(now))
      links.behind = wait_on(*source, now);
  }
  return links;
}

// Left to themselves, the links overfill the queue that they share, and some starve. So each gets what its cameras
// need, and the rest goes where frames wait.
void Shedding::share_pace(Feeds& feeds, MachineTime now) const {
  struct Part {
    double need = 0;
    double headers = 0;
    double backlog = 0;
  };
  std::map<const ReaderLink*, Part> parts;
  double spare = budget_.pace();
  for (size_t rank = 0; rank < ranked_.size(); ++rank) {
    const Feed& feed = *ranked_[rank];
    const double need = cameras_[rank].shed ? 0 : cameras_[rank].rate;
    parts[feed.supply.source()].need += need;
    parts[feed.supply.source()].headers += kHeaderBytes / to_seconds(feed.track.state().progress.rate.period());
    spare -= need;
  }
  double backlog = 0;
  for (const auto& link : feeds.links()) {
    if (link->subscriptions == 0 || link->silent(now)) continue;
    Part& part = parts[link.get()];
    const double waiting =
        static_cast<double>(link->figures().backlog) + part.need * to_seconds(std::max(link->extra_lag(now), 0ns));
    // One that is slow for reasons of its own could not use more.
    const double usable = static_cast<double>(link->figures().carried) * to_seconds(kMostUseful);
    part.backlog = std::min(waiting, usable) + part.need * to_seconds(kLeastWeight) + 1;
    backlog += part.backlog;
  }
  for (const auto& link : feeds.links()) {
    const Part& part = parts[link.get()];
    const double share = part.need + (part.backlog > 0 ? std::max(spare, 0.0) * part.backlog / backlog : 0);
    link->pace = std::max({share, kLeastShare * budget_.pace(), kLeastPace}) + part.headers;
    link->padding_rate = budget_.on_trial() ? share : 0;
  }
}

}  // namespace framealign
