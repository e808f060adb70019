#include "playout/plain/plain_route.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr Duration kLiveReview = 4ms;
constexpr Duration kCompleteReview = 50ms;
constexpr Duration kOwnPause = 12ms;
// A false alarm costs nothing with a standby, and a handshake without.
constexpr Duration kSilenceWithStandby = 22ms;
constexpr Duration kSilenceAlone = 30ms;
// Busy nodes pause. If each pause moved their clients they would grow busier still, so one alarm dulls the next.
constexpr Duration kSilenceAfterAlarm = 50ms;
constexpr Duration kIdleSilence = 700ms;        // two Heartbeats have gone unanswered
constexpr Duration kFirstConnectLimit = 200ms;  // it doubles with each round of the nodes, for a distant client
constexpr size_t kMostDoublings = 3;
constexpr Duration kHeadStart = 15ms;
constexpr Duration kFirstGroupLimit = 1s;
constexpr Duration kRetryDelay = 50ms;
// A node's link can slow to a trickle. So can the client's own, and then moving helps nothing, so it is tried ever
// less.
constexpr Duration kSlowLiveGroup = 30ms;
constexpr Duration kSlowCompleteGroup = 700ms;
constexpr Duration kLookInterval = 100ms;
constexpr Duration kCatchUpTime = 400ms;
constexpr Duration kLeastBearing = 50ms;
constexpr Duration kMostBearing = 16s;
constexpr Duration kCalmTime = 2s;
constexpr Duration kBlindStay = 1s;

}  // namespace

PlainRoute::PlainRoute(Host& host, const OutputOptions& options, const View& view, PlainLink::Observer& observer,
                       std::function<void(PlainLink&)> watch)
    : host_(host),
      options_(options),
      view_(view),
      observer_(observer),
      watch_(std::move(watch)),
      hello_{.purpose = Purpose::watch, .name = options.name, .instance = host.random()},
      nodes_(options.nodes),
      timer_(host.make_timer([this] { review(); })) {
  // Each client has an order of its own, so a failed node's clients spread over the others.
  std::ranges::sort(nodes_, {}, [&](const Address& node) { return hash_of(bytes_of(node.text()), hello_.instance); });
  chosen_ = dial();
  if (options.standby && nodes_.size() > 1) standby_ = dial();
  review_soon();
}

// The next node in turn. The first round passes over those that were last known to be away.
std::unique_ptr<PlainLink> PlainRoute::dial() {
  const bool first_round = fruitless_dials_++ < nodes_.size();
  const auto drawback = [&](const Address& node) {
    const auto member = std::ranges::find(view_.members, node, &Member::address);
    const bool away = member == view_.members.end() || member->state != MemberState::up;
    return std::pair(chosen_ && node == chosen_->address(), first_round && away);
  };
  std::ranges::rotate(nodes_, std::next(std::ranges::min_element(nodes_, {}, drawback)));
  return std::make_unique<PlainLink>(host_, nodes_.back(), hello_, observer_);
}

// A silent link is given up before it has a problem. That must not hide another node's, such as a refused key.
void PlainRoute::replace(std::unique_ptr<PlainLink>& link) {
  if (!link->up() && link->problem().empty() && link->address() == problem_at_.value_or(link->address())) {
    problem_ = link->describe(NodeLink::kNoAnswer);
  }
  link = scout_ ? std::move(scout_) : dial();
}

bool PlainRoute::accepts(PlainLink& link, const PlainLink::Arrival& arrival, Duration slowness) {
  const MachineTime now = host_.now();
  const bool fled = std::exchange(fled_blindness_, false);
  if (!arrival.group.blind.empty()) {
    const bool has_another = standby_ ? standby_->up() : nodes_.size() > 1;
    if (has_another && !fled && now >= bear_blindness_until_) {
      link.rest();
      fled_blindness_ = true;
      left_blind_at_ = now;
      review_soon();
      return false;
    }
    // With no standby to tell which nodes are alive, looking again could cost the cameras that this one does hear.
    if (fled || !standby_) bear_blindness_until_ = now + kBlindStay;
  }
  if (&link != chosen_.get()) {
    host_.count("plain_client_moved");
    std::swap(chosen_, standby_);
    looking_since_.reset();
  }
  if (standby_) standby_->rest();
  left_blind_at_.reset();
  if (!standby_ || standby_->up()) fruitless_dials_ = 0;
  // A node that has only just taken over is catching up.
  const bool settled = live() && now - link.watched_at() > kCatchUpTime;
  if (settled) slowness += std::max<Duration>(arrival.sent - arrival.group.due, 0ns);
  slow_ = slowness > slow_group() && now - slowness > awake_since_ && !was_paused(now);
  return true;
}

void PlainRoute::start_over() {
  if (standby_) standby_->rest();
  if (chosen_->up()) watch_(*chosen_);
}

void PlainRoute::send(const ChangeCameras& change) {
  for (PlainLink* link : {chosen_.get(), standby_.get()}) {
    if (link != nullptr && link->watching()) link->send(change);
  }
}

std::string PlainRoute::problem() const { return chosen_->up() || (standby_ && standby_->up()) ? "" : problem_; }

bool PlainRoute::was_paused(MachineTime now) const { return now > next_review_ + kOwnPause; }
Duration PlainRoute::slow_group() const { return live() ? kSlowLiveGroup : kSlowCompleteGroup; }

void PlainRoute::review() {
  const MachineTime now = host_.now();
  if (was_paused(now)) awake_since_ = now;
  next_review_ = now + (live() ? kLiveReview : kCompleteReview);
  timer_->set(next_review_);
  for (PlainLink* link : {chosen_.get(), standby_.get(), scout_.get()}) {
    if (link == nullptr) continue;
    link->maintain(now);
    if (link->problem().empty()) continue;
    problem_ = link->problem();
    problem_at_ = link->address();
  }
  // A blind node is better than none.
  const bool shunned = left_blind_at_ && (!standby_ || now - *left_blind_at_ < kRetryDelay);
  if (looking_since_) {
    move_if_answered(*looking_since_, now);
  } else if (slow_ && now >= std::max(next_look_, bear_slowness_until_)) {
    start_looking(now);
  }
  if (!standby_ && !looking_since_) hedge_dial(now);
  if (chosen_->up() && !chosen_->watching() && !shunned) watch_(*chosen_);
  if (standby_) {
    review_standby(now);
  } else if (in_doubt(now)) {
    host_.count("plain_client_moved");
    left_blind_at_.reset();
    looking_since_.reset();
    replace(chosen_);
  }
}

// The View is a second behind, so the node that was dialled may be dead. Its head start keeps clients spread.
void PlainRoute::hedge_dial(MachineTime now) {
  if (chosen_->up()) {
    scout_.reset();
  } else if (scout_ && scout_->up()) {
    chosen_ = std::move(scout_);
  } else if (!scout_ && nodes_.size() > 1 && chosen_->problem().empty() && now - chosen_->dialled_at() > kHeadStart) {
    scout_ = dial();
  }
}

// A late link that still flows would win any race for the next group, so it has to be given up. That pays only if
// another is quicker: the lateness may be this client's own link's, and the other node may be dead.
void PlainRoute::start_looking(MachineTime now) {
  if (nodes_.size() < 2 || !chosen_->watching()) return;
  looking_since_ = now;
  if (standby_) {
    standby_->send(Heartbeat{});
  } else {
    scout_ = dial();
  }
}

void PlainRoute::move_if_answered(MachineTime asked_at, MachineTime now) {
  std::unique_ptr<PlainLink>& other = standby_ ? standby_ : scout_;
  const bool answered = other->up() && other->last_heard() > asked_at;
  const Duration quick_round_trip = chosen_->connect_time() / 2 + slow_group() * 2 / 3;
  if (!answered && now - asked_at < quick_round_trip * (standby_ ? 1 : 2)) return;
  if (answered) {
    host_.count("plain_client_moved");
    chosen_->rest();
    std::swap(chosen_, other);
    bear_slowness(now);
  }
  slow_ = false;
  scout_.reset();
  looking_since_.reset();
  next_look_ = now + kLookInterval;
}

void PlainRoute::bear_slowness(MachineTime now) {
  const bool again = now < bear_slowness_until_ + kCalmTime;
  bearing_time_ = again ? std::clamp(2 * bearing_time_, kLeastBearing, kMostBearing) : kLeastBearing;
  bear_slowness_until_ = now + bearing_time_;
}

void PlainRoute::review_standby(MachineTime now) {
  if (has_failed(*standby_, now, kIdleSilence)) {
    replace(standby_);
  } else if (standby_->up() && !standby_->watching() && in_doubt(now)) {
    host_.count("plain_client_asked_standby");
    watch_(*standby_);
  }
}

bool PlainRoute::has_failed(const PlainLink& link, MachineTime now, Duration silence) const {
  const auto since = [&](MachineTime time) { return now - std::max(time, awake_since_); };
  if (!link.up()) {
    const size_t rounds = std::min(fruitless_dials_ / nodes_.size(), kMostDoublings);
    return link.problem().empty() ? since(link.dialled_at()) > kFirstConnectLimit * (1 << rounds)
                                  : now - link.dialled_at() > kRetryDelay;
  }
  const bool owes_first_group = live() && link.watching() && !link.has_answered();
  return since(link.last_heard()) > silence || (owes_first_group && since(link.watched_at()) > kFirstGroupLimit);
}

bool PlainRoute::in_doubt(MachineTime now) {
  const PlainLink& link = *chosen_;
  if (left_blind_at_ || has_failed(link, now, kIdleSilence)) return true;
  // It has a head start while it connects, or all clients would end up at the node that answers soonest.
  if (!link.up()) return standby_ && (!link.problem().empty() || now - link.changed_at() > kFirstConnectLimit);

  const auto longer_than = [&](std::optional<MachineTime> since, Duration limit) {
    return since && now - std::max(*since, awake_since_) > limit;
  };
  const Duration with_standby = now < dull_until_ ? kSilenceAfterAlarm : kSilenceWithStandby;
  const Duration alone = kSilenceAlone + (link.has_answered() ? 0ns : link.connect_time());
  if (live() && longer_than(link.silent_since(), standby_ ? with_standby : alone)) {
    dull_until_ = now + kCalmTime;
    return true;
  }
  if (now < bear_slowness_until_ || !longer_than(link.trickling_since(), slow_group() + kWatchHeartbeatInterval))
    return false;
  bear_slowness(now);
  return true;
}

}  // namespace framealign
