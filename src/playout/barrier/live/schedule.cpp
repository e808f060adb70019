#include "playout/barrier/live/schedule.h"

#include <algorithm>
#include <ranges>

#include "playout/output/timing.h"
#include "time/beat/instants.h"

namespace framealign {
namespace {

constexpr Duration kAutoListenTime = 400ms;  // before the first group, to learn how old the cameras' frames are
constexpr int kRoundTripsToJoin =
    12;  // on top of its join time: to connect, to subscribe, and for a cold link to speed up
constexpr Duration kLatestFirstInstant = 850ms;  // after the output was opened
constexpr Duration kLeadToBegin = 250ms;
constexpr Duration kSweepSlack = 50ms;
constexpr Duration kFirstFetchTime = 25ms;
constexpr Duration kConnectingTime = 400ms;  // the longest that the first group waits for the stores to answer
constexpr Duration kConnectingPoll = 1ms;

}  // namespace

Schedule::Schedule(const ScheduleParts& parts) : parts_(parts), eras_(parts), target_delay_(parts.delay) {}

Now Schedule::follow(const Now& present) { return eras_.follow(present); }
std::optional<ClockReading> Schedule::time_behind(MachineTime now) const { return eras_.time_behind(now); }

ClusterTime Schedule::start_for_camera(const Now& now, bool first) {
  const bool listen_first = first && parts_.options.auto_delay;
  if (listen_first) listening_until_ = now.machine + kAutoListenTime;
  const ClusterTime earliest = now.cluster.estimate - parts_.delay + (listen_first ? kAutoListenTime : 0ms) +
                               std::max(join_time(), time_to_warm_up(now));
  return start_after(std::max(earliest, parts_.rules.sealed + kInstantGrain));
}

Schedule::Credit Schedule::credit(const Now& now) const {
  // A store takes `since` to be falling due now, but a new output's first instant is still some way off.
  const ClusterTime since = std::min(parts_.rules.sealed, now.cluster.estimate - parts_.delay);
  return {std::max(since, now.cluster.estimate - kMaxLiveAge), now.cluster.estimate + now.skip + kCreditAhead};
}

MachineTime Schedule::needed_by(ClusterTime instant, const Now& now) const {
  return now.when(instant + parts_.delay - kFetchBeforeDue);
}

void Schedule::tick(const Now& now) {
  still_connecting(now.machine);
  if (parts_.options.auto_delay) follow_cameras(now);
}

std::optional<MachineTime> Schedule::ready_time(const EntryHeader& header, const Now& now) const {
  if (header.instant <= parts_.rules.sealed && header.bundle_size == 1) return std::nullopt;
  return now.when(header.bundle_time + parts_.delay);
}

Schedule::Next Schedule::next(const Now& now) {
  if (listening_until_) return {.retry = std::max(*listening_until_ + kAdvanceInterval, now.machine + kConnectingPoll)};
  if (still_connecting(now.machine)) return {.retry = now.machine + kConnectingPoll};
  parts_.rules.due_at_age = parts_.delay;
  const ClusterTime latest_due = now.cluster.estimate - parts_.delay;
  put_off_starts(latest_due, now.machine);
  const ClusterTime instant = next_instant(latest_due);
  if (instant > latest_due) return {.retry = std::min(now.machine + (instant - latest_due), eras_.next_era_due())};

  const ClusterTime too_old = too_old_at(now.cluster);
  if (instant > too_old) {
    Seal seal = seal_on_time(instant);
    seal.era = now.cluster.era_at(instant);
    return {seal};
  }
  // Sweeping only to the limit would leave the next group no time to get to an application that is already slow.
  const ClusterTime swept =
      std::min(too_old + std::clamp<Duration>((latest_due - too_old) / 2, 0ms, kSweepSlack), latest_due);
  return {Seal{swept, swept + parts_.delay, true, now.cluster.era_at(swept)}};
}

// The links to the stores may not be up yet, but the view has come from a node.
Duration Schedule::distance() const {
  Duration longest = parts_.follower.distance();
  for (const auto& link : parts_.feeds.links()) longest = std::max(longest, link->distance());
  return longest;
}

// A camera that begins with frames yet to be captured has no backlog, so a still later start would gain nothing.
Duration Schedule::join_time() const {
  return parts_.options.join_time + std::min(kRoundTripsToJoin * distance(), parts_.delay);
}

// A new output's links are cold, and on a lossy path it takes many round trips to bring them up to speed. Until a
// node has answered, only the clock's bound tells how far away it is.
Duration Schedule::time_to_warm_up(const Now& now) const {
  const Duration round_trip = parts_.follower.in_touch() ? distance() : 2 * now.cluster.bound;
  const Duration after_opening = parts_.options.join_time + kRoundTripsToWarmUp * round_trip;
  return std::min(after_opening, parts_.delay + kLatestFirstInstant) - (now.machine - parts_.opened_at);
}

// Its backlog is coming much faster than it falls due, or there is none.
bool Schedule::may_begin(Feed& feed, ClusterTime start, MachineTime now) {
  if (feed.track.hand().time_before({UINT64_MAX, 0}) > start + kLeadToBegin) return true;
  // Other stores have frames that are about to fall due, and a cold link has yet to bring them.
  if (feed.track.hand().time_before({UINT64_MAX, 0}) < start + kFetchBeforeDue && feed.supply.first_on_offer())
    return false;
  const auto keeps_up = [&](const CameraFetcher::Holder& holder) {
    const ReaderLink& store = *holder.store;
    return store.silent(now) || store.extra_lag(now) + store.figures().queue < kAdvanceInterval;
  };
  return feed.supply.heard_enough() && std::ranges::all_of(feed.supply.witnesses(), keeps_up);
}

// An outage or a queue can outlast the join time. Cameras that would begin together then all begin later, at worst
// with the frames that were being captured as they were asked for.
void Schedule::put_off_starts(ClusterTime latest_due, MachineTime now) {
  const auto is_due = [&](const Feed* feed) {
    return feed->track.unannounced_start().value_or(ClusterTime::max()) <= latest_due;
  };
  auto starting = parts_.feeds.active() | std::views::filter(is_due);
  if (std::ranges::all_of(starting, [&](Feed* feed) { return may_begin(*feed, latest_due, now); })) return;
  const ClusterTime later = start_after(latest_due + std::min(kAdvanceInterval, parts_.options.join_time));
  for (Feed* feed : starting) {
    feed->start_put_off += later - feed->track.unannounced_start().value_or(later);
    if (feed->start_put_off > parts_.delay - join_time()) continue;
    feed->track.move_start(later);
  }
}

// An output that resumes from a cursor has overdue groups at once. Sealing them before their frames could get here
// would cost every camera its GOP.
bool Schedule::still_connecting(MachineTime now) {
  if (!connecting_until_) connecting_until_ = now + kConnectingTime;
  const std::vector<Feed*>& feeds = parts_.feeds.active();
  if (now < *connecting_until_ && std::ranges::all_of(feeds, [](Feed* feed) { return feed->supply.heard_enough(); })) {
    const bool fetching =
        std::ranges::any_of(feeds, [](Feed* feed) { return feed->supply.first_on_offer().has_value(); });
    connecting_until_ = std::min(*connecting_until_, now + (fetching ? kFirstFetchTime : 0ms));
  }
  return now < *connecting_until_;
}

ClusterTime Schedule::tick_after(FrameRate rate, ClusterTime after) const {
  return instant_in_era(next_tick(parts_.view, rate, after), parts_.rules.era);
}

// A new camera does not wait for the tick of a slow one.
ClusterTime Schedule::start_after(ClusterTime after) const {
  const FrameRate fastest = pace();
  return tick_after(fastest.period() <= kAdvanceInterval ? fastest : FrameRate{}, after);
}

// The fastest camera's rate, so that each frame that is missing has a group near it to be marked late in.
FrameRate Schedule::pace() const {
  std::optional<FrameRate> fastest;
  for (const Feed* feed : parts_.feeds.active()) {
    const FrameRate rate = feed->track.state().progress.rate;
    if (!fastest || (rate != *fastest && rate.period() < fastest->period())) fastest = rate;
  }
  return fastest.value_or(FrameRate{});
}

// The next frame's instant, or an empty tick if no frame comes near it.
ClusterTime Schedule::next_instant(ClusterTime latest_due) const {
  ClusterTime release = ClusterTime::max();
  ClusterTime start = ClusterTime::max();
  for (Feed* feed : parts_.feeds.active()) {
    release = std::min(release, feed->track.outlook().release.value_or(release));
    start = std::min(start, feed->track.unannounced_start().value_or(start));
  }
  const ClusterTime sealed = parts_.rules.sealed;
  start = std::max(start, sealed + 1ns);
  const FrameRate fastest = pace();
  const Duration period = std::min(fastest.period(), kAdvanceInterval);
  if (release <= sealed + period * 3 / 2) return std::min(release, start);
  const FrameRate rate = period == fastest.period() ? fastest : FrameRate{};
  const ClusterTime tick = tick_after(rate, std::max(sealed + period / 4, latest_due - period));
  return std::min(release <= tick + period / 4 ? release : tick, start);
}

// The stores will judge what it has missed by the delay of that time, so that must not be a shorter one.
bool Schedule::awaits_word() const {
  return std::ranges::any_of(parts_.feeds.active(), [](const Feed* feed) { return feed->track.blame().in_lapse(); });
}

// An automatic delay moves a little with each group, so it takes no step after a pause.
Schedule::Seal Schedule::seal_on_time(ClusterTime instant) {
  const Seal seal{instant, instant + parts_.delay};
  if (parts_.options.auto_delay && (target_delay_ > parts_.delay || !awaits_word())) {
    parts_.delay = slew_delay(parts_.delay, target_delay_, std::min(instant - parts_.rules.sealed, kAdvanceInterval));
  }
  return seal;
}

void Schedule::follow_cameras(const Now& now) {
  const bool choosing_first_delay = listening_until_ && now.machine >= *listening_until_;
  if (choosing_first_delay || now.machine >= next_second_) {
    next_second_ = now.machine + 1s;
    std::optional<Duration> needed;
    bool all_heard = true;
    for (Feed* feed : parts_.feeds.active()) {
      feed->age.next_second(feed->supply.agent() == AgentState::alive);
      const auto age = feed->age.value();
      all_heard &= age.has_value();
      if (age) needed = std::max(needed, delay_for(*age, parts_.options.delay));
    }
    target_delay_ = needed.value_or(parts_.delay);
    if (choosing_first_delay && all_heard) jump_to_target(now);
    if (choosing_first_delay) listening_until_.reset();
  }
}

// Nothing has been shown yet, so the delay may jump.
void Schedule::jump_to_target(const Now& now) {
  parts_.delay = target_delay_;
  const ClusterTime start = start_for_camera(now, false);
  parts_.rules.sealed = start - 1ns;
  for (Feed* feed : parts_.feeds.active()) {
    if (!feed->track.subscribed()) continue;
    feed->track.move_start(start);
  }
}

}  // namespace framealign
