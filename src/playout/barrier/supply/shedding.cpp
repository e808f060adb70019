#include "playout/barrier/supply/shedding.h"

#include <algorithm>
#include <map>

#include "playout/barrier/supply/pace_and_padding.h"

namespace framealign {
namespace {

// An outage or a failover makes a queue too, and costs nothing if it drains in time. So nothing is shed for a short
// one.
constexpr Duration kLongWait = 300ms;
constexpr Duration kOthersQueue = 200ms;  // on a path, and no sign that our own links are full
constexpr int kRoundTripsToRepair = 2;
constexpr int kRoundTripsOfBadLuck = 8;   // for a packet that is lost again and again
constexpr int kRoundTripsToRecover = 12;  // from an outage
constexpr double kCatchingUp = 1.1;       // of what the cameras need
constexpr double kStarved = 0.8;
constexpr double kAtPace = 0.85;
constexpr Duration kCrowded = 60ms;
constexpr double kClearSurplus = 0.4;  // more than cameras vary by
constexpr double kOthersLoad = 1.1;
constexpr Duration kRoomKept = 10s;    // for a camera that pauses, so that lesser ones do not come and go with it
constexpr Duration kOwnPause = 250ms;  // between two reviews
constexpr Duration kLeastWait = 100ms;
constexpr double kHeaderBytes = 128;  // that each frame costs, even a shed one
// A link with no cameras still has fetches to answer, and frames of those that have left it to get rid of.
constexpr double kLeastShare = 0.4;  // of an even one
constexpr double kLeastPace = 250e3;
constexpr Duration kStoppedCamera = 1s;
constexpr Duration kLongestCommonQueue = 400ms;  // that a failover is put off for
constexpr Duration kFartherStore = 100ms;

Position first_undecodable(const CameraRelease& track) {
  const Progress& progress = track.state().progress;
  if (progress.run == 0 || progress.ended || progress.broken_from == Progress::kIntact) return {};
  return {progress.run, std::max(progress.broken_from, progress.bundle)};
}

// Among equals, the camera that was added last goes first, even if the output has had it before.
std::pair<int64_t, ClusterTime> unimportance(const Feed* feed) {
  const std::vector<Window>& windows = feed->track.state().windows;
  return {-int64_t{feed->importance}, windows.empty() ? ClusterTime::max() : windows.back().from};
}

// The store says how long its frames wait. Its word is itself late on a link that is overfilled, so that counts too.
Duration wait_on(const ReaderLink& link, MachineTime now) {
  const int repairs = link.figures().lossy() ? kRoundTripsOfBadLuck : kRoundTripsToRepair;
  return std::max(link.figures().queue, link.extra_lag(now) - kOthersQueue - repairs * link.distance());
}

// What it brings then says nothing of what its path could carry.
bool is_held_by_pace(const ReaderLink& link, MachineTime now) {
  return link.pace > 0 && wait_on(link, now) >= CameraBudget::kFull &&
         static_cast<double>(link.figures().carried) > kAtPace * link.pace;
}

// A camera changes its source only for a frame that is missing, so that can stay a dead store for long.
const ReaderLink* sender_of(const Feed& feed, MachineTime now) {
  const ReaderLink* source = feed.supply.source();
  if (source == nullptr || source->up()) return source;
  for (const CameraFetcher::Holder& holder : feed.supply.holders()) {
    if (!holder.store->silent(now)) return holder.store;
  }
  return source;
}

bool all_links_lag(Feeds& feeds, MachineTime now) {
  return std::ranges::all_of(feeds.links(), [&](const auto& link) {
    return link->subscriptions == 0 || link->wait(now) > (1 + kRoundTripsToRepair) * link->distance() + kCrowded;
  });
}

// If the output's own link were too small, the others would lose packets or wait in its queue too.
bool only_one_path_is_bad(Feeds& feeds, MachineTime now) {
  size_t lossy = 0;
  size_t sound = 0;
  for (const auto& link : feeds.links()) {
    if (link->subscriptions == 0) continue;
    if (link->figures().lossy()) {
      ++lossy;
    } else if (link->silent(now) || link->wait(now) >= link->distance() + CameraBudget::kFull) {
      return false;
    } else {
      ++sound;
    }
  }
  return lossy == 1 && sound > 0;
}

Duration queue_on_other_links(Feeds& feeds, const ReaderLink& link, MachineTime now) {
  std::optional<Duration> least;
  for (const auto& other : feeds.links()) {
    if (other.get() != &link && other->subscriptions > 0 && other->flowing(now))
      least = std::min(least.value_or(kLongestCommonQueue), other->extra_lag(now));
  }
  return least.value_or(0ns);
}

// Where a node's wire is full, a new connection would only take a larger share of its queue.
void renew_starved_links(Feeds& feeds, const CameraBudget::Links& links, MachineTime now) {
  if (!links.lossy || links.contended || links.behind < CameraBudget::kFull) return;
  for (const auto& link : feeds.links()) {
    if (link->subscriptions > 0) link->renew(now);
  }
}

// A link that was opened behind our own queue takes that for distance, so the nearest has the last word.
void allow_for_distance(Feeds& feeds, CameraBudget::Links& links, MachineTime now) {
  Duration nearest = kMaxLiveAge;
  bool warming_up = false;
  for (const auto& link : feeds.links()) {
    links.interrupted |= link->renewing(now);
    if (link->subscriptions == 0 || link->silent(now)) continue;
    warming_up |= link->warming_up(now);
    nearest = std::min(nearest, link->distance());
    links.round_trip = std::max(links.round_trip, link->distance());
  }
  links.interrupted |= warming_up && nearest > kFarPath;
  links.round_trip = std::min(links.round_trip, 2 * nearest + kFartherStore);
}

// A slow node is no shortage if other holders could stand in, so they are asked to show that they could.
void pad_stand_ins(Feeds& feeds, double arriving, MachineTime now) {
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
  // The trial is judged against all cameras, but those that are late or undecodable send no payloads.
  const double padding = std::max(waiting, all - arriving) + kClearSurplus * all;
  for (const auto& [link, rate] : rates) link->padding_rate += padding * rate / std::max(waiting, 1.0);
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

  uint64_t frame_bytes = 0;
  for (const auto& link : feeds.links()) frame_bytes += link->frame_bytes();
  frames_.note(frame_bytes, now);
  arrivals_.note(arrived_ += links.arrived, now);
  // A queue of our own lengthens the round trip too, but a link with room then brings more than the cameras need.
  if (arrivals_.per_second() < kStarved * CameraBudget::whole_rate(cameras_)) renew_starved_links(feeds, links, now);
  const bool can_wait = links.behind >= CameraBudget::kFull && std::ranges::none_of(ranked_, &Feed::in_a_hurry);
  const double ample = kCatchingUp * CameraBudget::whole_rate(cameras_);
  const bool catching_up = can_wait && frames_.per_second() > ample;  // so second copies would only take their room
  const bool room_is_proven = can_wait && arrivals_.per_second() > ample;
  for (const auto& link : feeds.links()) {
    link->padding_rate = link->pace = 0;
    link->common_queue = links.crowded ? queue_on_other_links(feeds, *link, now) : 0ns;
    link->output_is_short = budget_.is_short() || links.crowded || catching_up;
  }
  if (budget_.is_short()) {
    share_pace(feeds, now);
  } else if (!doubling_.on()) {
    set_pace_and_padding(feeds, now);
    if (budget_.on_trial() && !room_is_proven && !links.crowded) pad_stand_ins(feeds, frames_.per_second(), now);
  }
}

void Shedding::rank_cameras(Feeds& feeds, MachineTime now) {
  ranked_ = feeds.active();
  if (!std::ranges::is_sorted(ranked_, {}, unimportance)) std::ranges::stable_sort(ranked_, {}, unimportance);
  cameras_.clear();
  for (Feed* feed : ranked_) {
    const CameraFetcher& supply = feed->supply;
    if (std::exchange(feed->deliveries_then, supply.deliveries()) != supply.deliveries()) feed->last_delivery = now;
    const bool sending = now < feed->last_delivery + (budget_.is_short() ? kRoomKept : kStoppedCamera) ||
                         (supply.source() != nullptr && wait_on(*supply.source(), now) > kLongWait);
    cameras_.push_back({sending ? feed->rate.value() : 0, supply.shed()});
  }
}

CameraBudget::Links Shedding::measure_links(Feeds& feeds, MachineTime now) {
  CameraBudget::Links links;
  bool flowing = false;
  const double need = CameraBudget::whole_rate(cameras_);
  for (const auto& link : feeds.links()) {
    links.arrived += link->take_received();
    links.up += link->up() ? 1 : 0;
    if (link->subscriptions == 0 || link->silent(now)) continue;
    flowing |= link->flowing(now);
    links.interrupted |= !budget_.is_short() && is_held_by_pace(*link, now);
    links.has_idle |= wait_on(*link, now) == 0ns;
    links.lossy |= link->figures().lossy();
    links.backlog += link->figures().backlog;
    // An output that is alone on a node makes its wire look full, wherever the shortage is.
    links.contended |= link->figures().wire_full && static_cast<double>(link->load()) > kOthersLoad * need;
  }
  links.crowded = crowded_ = all_links_lag(feeds, now);
  links.one_bad_path = only_one_path_is_bad(feeds, now);
  allow_for_distance(feeds, links, now);
  if (!flowing) stood_still_at_ = now;
  links.interrupted |= now > std::exchange(reviewed_at_, now) + kOwnPause || doubling_.lately(now) ||
                       now <= stood_still_at_ + kRoundTripsToRecover * links.round_trip;
  links.to_spare = kMaxLiveAge;
  for (const Feed* feed : ranked_) {
    if (feed->supply.shed()) continue;
    if (feed->to_spare > 0ns) links.to_spare = std::min(links.to_spare, feed->to_spare);
    const ReaderLink* source = feed->supply.source();
    if (source != nullptr && wait_on(*source, now) > links.behind && source->flowing(now))
      links.behind = wait_on(*source, now);
  }
  return links;
}

// Left to themselves, the links overfill the queue that they share, and some starve. So each gets what its cameras
// need, and the rest goes where frames wait.
void Shedding::share_pace(Feeds& feeds, MachineTime now) const {
  struct Part {
    ReaderLink* link = nullptr;
    double need = 0;
    double headers = 0;
    double claim = 0;  // to what is spare
  };
  std::vector<Part> parts;
  for (const auto& link : feeds.links()) parts.push_back({link.get()});
  double spare = budget_.pace();
  for (size_t rank = 0; rank < ranked_.size(); ++rank) {
    const Feed& feed = *ranked_[rank];
    const auto part = std::ranges::find(parts, sender_of(feed, now), &Part::link);
    if (part == parts.end()) continue;
    const double need = cameras_[rank].shed ? 0 : cameras_[rank].rate;
    part->need += need;
    part->headers += kHeaderBytes / to_seconds(feed.track.state().progress.rate.period());
    spare -= need;
  }
  const auto in_use = std::ranges::count_if(parts, [](const Part& part) { return part.link->subscriptions > 0; });
  const double least = std::max(kLeastShare * budget_.pace() / std::max(static_cast<double>(in_use), 1.0), kLeastPace);
  // A trial looks for room on idle links too.
  const double even = budget_.pads() ? std::max(spare, 0.0) / 2 / std::max(static_cast<double>(in_use), 1.0) : 0;
  double claims = 0;
  for (Part& part : parts) {
    const ReaderLink& link = *part.link;
    if (link.subscriptions == 0 || link.silent(now)) continue;
    const double wait = to_seconds(std::max(link.wait(now) - link.distance(), 0ns) + kLeastWait);
    claims += part.claim = (static_cast<double>(link.figures().backlog) + part.need * wait + 1) * wait;
    part.need += even;
    spare -= even;
  }
  std::ranges::sort(parts, std::greater(), &Part::claim);
  for (const Part& part : parts) {
    double extra = part.claim > 0 ? std::max(spare, 0.0) * std::min(part.claim / claims, 1.0) : 0;
    // One that is slow for reasons of its own could not use more.
    if (wait_on(*part.link, now) > kLongWait)
      extra = std::min(extra, least + 2 * static_cast<double>(part.link->figures().carried));
    spare -= extra;
    claims -= part.claim;
    part.link->pace = std::max(part.need + extra, least) + part.headers;
    part.link->padding_rate = budget_.pads() ? part.need + extra : 0;
  }
}

}  // namespace framealign
