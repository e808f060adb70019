#include "playout/barrier/supply/shedding.h"

#include <algorithm>
#include <map>
#include <ranges>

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
constexpr double kRoomForSecondCopies = 3;  // times what the cameras need
constexpr double kLight = 2e6;              // bytes a second
constexpr int kPausesInADelay = 16;
constexpr double kAtPace = 0.85;
constexpr Duration kLanesQueue = 8ms;
constexpr Duration kCrowded = 60ms;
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
  return {-int64_t{feed->importance},
          windows.empty() ? ClusterTime::max() : feed->wanted_from.value_or(windows.back().from)};
}

// The store says how long its frames wait. Its word is itself late on a link that is overfilled, so that counts too.
Duration wait_on(const ReaderLink& link, MachineTime now, Duration others_queue = kOthersQueue) {
  const Duration repairs =
      link.figures().lossy() ? kRoundTripsOfBadLuck * link.time_to_repair() : kRoundTripsToRepair * link.distance();
  return std::max(link.figures().queue, link.extra_lag(now) - others_queue - repairs);
}

void note_wait_at(const ReaderLink* source, CameraBudget::Links& links, Duration others_queue, MachineTime now) {
  if (source == nullptr || !source->flowing(now)) return;
  const Duration wait = wait_on(*source, now, others_queue);
  links.behind = std::max(links.behind, wait);
  if (wait >= CameraBudget::kFull && !source->waits_only_for_cpu(now)) links.path_is_behind = true;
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

// Lanes keep a short queue at the narrowest place. If even idle links wait in it, that is the output's own link.
bool all_links_share_a_queue(Feeds& feeds, MachineTime now) {
  return std::ranges::all_of(feeds.links(), [&](const auto& link) {
    return link->subscriptions == 0 || !link->up() || link->extra_lag(now) > kLanesQueue;
  });
}

// If the output's own link were too small, the others would lose packets or wait in its queue too.
bool only_one_path_is_bad(Feeds& feeds, MachineTime now) {
  // Cameras leave a shaky link for its twin.
  auto links = feeds.links() |
               std::views::filter([&](const auto& link) { return link->subscriptions > 0 && !link->is_shaky(now); });
  const auto keeps_up = [&](const ReaderLink& link) {
    return !link.figures().lossy() && !link.silent(now) && link.wait(now) < link.distance() + CameraBudget::kFull;
  };
  // Were one narrow place shared, no link could bring more than one with a backlog, and meet no queue.
  const auto is_outrun = [&](const ReaderLink& link) {
    return std::ranges::any_of(links, [&](const auto& other) {
      return keeps_up(*other) && other->extra_lag(now) < kLanesQueue &&
             other->figures().carried > link.figures().carried;
    });
  };
  const ReaderLink* bad = nullptr;
  for (const auto& link : links) {
    if (keeps_up(*link)) continue;
    // A lane slows down before it loses packets, so its path may show only as a lag.
    const bool lags = link->has_lane() && link->extra_lag(now) > kOthersQueue;
    const bool is_held_back = link->flowing(now) && (lags || is_outrun(*link));
    if (!link->figures().lossy() && !is_held_back) return false;
    if (bad != nullptr && !link->leads_to_node_of(bad)) return false;
    bad = link.get();
  }
  return bad != nullptr && std::ranges::any_of(links, [&](const auto& link) { return keeps_up(*link); });
}

Duration queue_on_other_links(Feeds& feeds, const ReaderLink& link, MachineTime now) {
  std::optional<Duration> least;
  for (const auto& other : feeds.links()) {
    if (other.get() != &link && other->subscriptions > 0 && other->flowing(now))
      least = std::min(least.value_or(kLongestCommonQueue), other->extra_lag(now));
  }
  return least.value_or(0ns);
}

// A link that was opened behind our own queue takes that for distance, so the nearest has the last word.
void allow_for_distance(Feeds& feeds, CameraBudget::Links& links, MachineTime now) {
  Duration nearest = kMaxLiveAge;
  for (const auto& link : feeds.links()) {
    if (link->subscriptions == 0 || link->silent(now)) continue;
    nearest = std::min(nearest, link->distance());
    links.round_trip = std::max(links.round_trip, link->distance());
  }
  links.round_trip = std::min(links.round_trip, 2 * nearest + kFartherStore);
}

}  // namespace

void Shedding::review(Host& host, Feeds& feeds, Duration delay, MachineTime now) {
  const Duration long_wait = std::min(kLongWait, delay / 4);
  rank_cameras(feeds, now);
  const bool is_tight = has_no_room_for_second_copies(feeds, now);
  doubling_.review(host, feeds, delay, long_wait * 2 / 3, is_tight, now);
  CameraBudget::Links links = measure_links(feeds, now);
  recorders_.review(feeds, links, arrivals_.per_second(), CameraBudget::whole_rate(cameras_), now);
  links.interrupted |= recorders_.is_making_room();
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
  const bool hurries = std::ranges::any_of(ranked_, &Feed::in_a_hurry);
  const bool can_wait = links.behind >= CameraBudget::kFull && !hurries;
  const double ample = kCatchingUp * CameraBudget::whole_rate(cameras_);
  const bool catching_up = can_wait && frames_.per_second() > ample;  // so second copies would only take their room
  if (no_store_could_be_quicker(feeds, links, now)) own_link_full_at_ = now;
  for (const auto& link : feeds.links()) {
    link->output_is_tight = is_tight && (hurries || delay < Feed::kAmpleTime);
    link->idle_after = std::min(delay, 2 * std::max(links.to_spare, kPromisedMargin)) / kPausesInADelay;
    link->outputs_link_is_full = now < own_link_full_at_ + RecentRate::kWindow;
    link->padding_rate = link->pace = 0;
    link->common_queue = links.crowded ? queue_on_other_links(feeds, *link, now) : 0ns;
    link->output_is_short = budget_.is_short() || links.crowded || catching_up;
  }
  if (budget_.is_short()) share_pace(feeds, now);
}

bool Shedding::has_no_room_for_second_copies(Feeds& feeds, MachineTime now) {
  uint64_t best = 0;
  bool has_lanes = false;
  for (const auto& link : feeds.links()) {
    has_lanes |= link->has_lane();
    if (link->flowing(now)) best = std::max(best, link->figures().train_rate);
  }
  const double need = CameraBudget::whole_rate(cameras_);
  // Before the first trains, only light cameras are sure to fit twice.
  const bool has_room =
      best > 0 ? static_cast<double>(best) > kRoomForSecondCopies * need : need < kLight || !has_lanes;
  if (has_room && (need > 0 || !has_lanes)) roomy_at_ = now;
  return now > roomy_at_ + RecentRate::kWindow;
}

bool Shedding::no_store_could_be_quicker(Feeds& feeds, const CameraBudget::Links& links, MachineTime now) const {
  const bool keeps_up = frames_.per_second() > kStarved * CameraBudget::kept_rate(cameras_);
  if (links.behind < CameraBudget::kFull || !keeps_up) return false;
  return all_links_share_a_queue(feeds, now);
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
    links.interrupted |= !budget_.is_short() && link->is_short_of_cpu(now);
    links.has_idle |= wait_on(*link, now) == 0ns;
    if (link->flowing(now))
      links.train_rate = std::max(links.train_rate, static_cast<double>(link->figures().train_rate));
    links.lossy |= link->figures().lossy();
    links.backlog += link->figures().backlog;
    // An output that is alone on a node makes its wire look full, wherever the shortage is.
    links.contended |= link->figures().wire_full && static_cast<double>(link->load()) > kOthersLoad * need;
  }
  const auto waits_for_cpu = [&](const auto& link) { return link->is_short_of_cpu(now); };
  links.crowded = all_links_lag(feeds, now) && std::ranges::none_of(feeds.links(), waits_for_cpu);
  links.one_bad_path = only_one_path_is_bad(feeds, now);
  allow_for_distance(feeds, links, now);
  if (!flowing) stood_still_at_ = now;
  links.interrupted |= now > std::exchange(reviewed_at_, now) + kOwnPause || doubling_.lately(now) ||
                       now <= stood_still_at_ + kRoundTripsToRecover * links.round_trip;
  measure_waits(links, now);
  return links;
}

void Shedding::measure_waits(CameraBudget::Links& links, MachineTime now) const {
  links.to_spare = kMaxLiveAge;
  // Others' queue delays the frames, but lets them all through.
  const bool is_starved =
      links.crowded && !links.lossy && arrivals_.per_second() < kStarved * CameraBudget::kept_rate(cameras_);
  const Duration others_queue = is_starved ? 0ns : kOthersQueue;
  for (const Feed* feed : ranked_) {
    if (feed->supply.shed()) continue;
    if (feed->to_spare > 0ns) links.to_spare = std::min(links.to_spare, feed->to_spare);
    note_wait_at(feed->supply.source(), links, others_queue, now);
  }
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
