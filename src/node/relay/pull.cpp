#include "node/relay/pull.h"

#include <algorithm>
#include <ranges>

#include "playout/barrier/output_report.h"

namespace framealign {
namespace {

constexpr Duration kUpkeepInterval = 200ms;
constexpr Duration kLagLasts = 5ms;

// A reader's priority comes before its own order of cameras.
int importance_to(const Subscription& reader) {
  constexpr int kLevels = 1 << 16;
  return (reader.sender().credit().priority * kLevels) +
         std::clamp(reader.importance(), -kLevels / 2, (kLevels / 2) - 1);
}

bool has_fresh_credit(const LiveSender& reader, MachineTime now) {
  return reader.has_credit() && reader.falling_due(now) - reader.credit().since <= kMaxLiveAge;
}

}  // namespace

Pull::Pull(Host& host, LiveStore& store, const Hello& hello, const View& view, FeedOptions options, Observer& observer)
    : host_(host),
      store_(store),
      observer_(observer),
      is_on_a_node_(!options.own_node.empty()),
      feeds_(host, hello, view, rules_, std::move(options), *this) {
  tick_timer_->set(host.now());
}

Pull::Pulled* Pull::find(const StoredCamera& camera) {
  const Feed* feed = feeds_.find(camera.name);
  const auto found = feed != nullptr ? pulled_.find(feed->track.camera().number) : pulled_.end();
  return found != pulled_.end() ? &found->second : nullptr;
}

StoredCamera* Pull::camera_in(uint32_t slot) {
  const auto found = pulled_.find(slot);
  return found != pulled_.end() ? &*found->second.camera : nullptr;
}

void Pull::add(Subscription& reader, const Subscribe& request) {
  const MachineTime now = last_added_ = host_.now();
  if (!has_fresh_credit(reader.sender(), now) || reader.sender().falling_due(now) < rules_.sealed)
    tick_timer_->set(now);
  if (Pulled* pulled = find(reader.camera)) return pulled->readers.push_back(&reader);
  Feed* feed = feeds_.find(request.camera);
  if (feed == nullptr) feed = &feeds_.add({.camera = request.camera});
  pulled_.emplace(feed->track.camera().number, Pulled{PinnedCamera(reader.camera), feed, {&reader}});
  start_again(reader.camera, request);
}

void Pull::remove(Subscription& reader) { std::erase(find(reader.camera)->readers, &reader); }

void Pull::start_again(const StoredCamera& camera, const Subscribe& from) {
  Pulled& pulled = *find(camera);
  pulled.start = from;
  Feed& feed = *pulled.feed;
  feed.track.follow_from(from.from, from.from_time);
  feed.supply.start_again(from.from_keyframe);
  feeds_.activate(feed);
  tick_timer_->set(host_.now());
}

void Pull::go_through_relays(bool through) {
  for (Feed* feed : feeds_.active()) feed->track.pass_on(feed->supply.first_on_offer());
  feeds_.go_through_relays(through);
  tick_timer_->set(host_.now());
}

std::optional<Pull::Need> Pull::gather_need(MachineTime now) const {
  Need need{{.since = ClusterTime::max(), .in_time_below = kNoAge, .priority = INT8_MIN}, {}, now};
  for (const Pulled& pulled : pulled_ | std::views::values) {
    for (const Subscription* reader : pulled.readers) {
      const Advance& credit = reader->sender().credit();
      const ClusterTime falling_due = reader->sender().falling_due(now);
      const Duration age = falling_due - credit.since;
      if (!has_fresh_credit(reader->sender(), now)) {
        need.is_everyones = false;
        continue;
      }
      need.credit.since = std::min(need.credit.since, falling_due);
      need.credit.until = std::max(need.credit.until, credit.until + age);
      need.credit.in_time_below = std::min(need.credit.in_time_below, credit.in_time_below);
      need.credit.priority = std::max(need.credit.priority, credit.priority);
      need.credit.late_reach_ms = std::max(need.credit.late_reach_ms, credit.late_reach_ms);
      need.first_due = std::max(need.first_due, falling_due);
    }
  }
  if (need.credit.until == ClusterTime{}) return std::nullopt;
  // A reader may itself be a relay. Its `since` is then of its longest delay, and only this tells of its shortest.
  const Duration shortest_delay = std::chrono::milliseconds(need.credit.in_time_below) + kUsualMargin;
  need.first_due = std::max(need.first_due, need.credit.until - kCreditAhead - shortest_delay);
  return need;
}

// Readers turn only to a node that is level with the holders, so its frames must neither gather nor queue there.
Advance Pull::credit_for(const Need& need) const {
  Advance credit = need.credit;
  if (!is_on_a_node_) return credit;
  credit.priority = INT8_MAX;
  credit.in_time_below = std::min(credit.in_time_below, arrival_age(LiveSender::kUrgent / 2));
  return credit;
}

void Pull::tick() {
  const MachineTime now = host_.now();
  need_ = gather_need(now);
  // A reader's first credit follows its subscription closely.
  const bool awaits_credit = !(need_ && need_->is_everyones) && now < last_added_ + kUpkeepInterval;
  tick_timer_->set(now + (awaits_credit ? kAdvanceInterval / 10 : kAdvanceInterval));
  if (now >= next_upkeep_) {
    next_upkeep_ = now + kUpkeepInterval;
    end_unwanted();
    feeds_.maintain_links(now);
  }
  if (now >= next_second_) {
    next_second_ = now + 1s;
    feeds_.review_placement(now);
    links_.reports = report_links(feeds_, need_ ? std::optional(need_->first_due) : std::nullopt, now);
  }
  if (!need_) return;
  const Advance& credit = need_->credit;
  present_ = credit.until - kCreditAhead;
  const bool reaches_further_back = credit.since + kAdvanceInterval < std::exchange(rules_.sealed, credit.since);
  rules_.oldest_in_time = std::chrono::milliseconds(credit.in_time_below);
  rules_.due_at_age = rules_.oldest_in_time + kUsualMargin;
  for (Feed* feed : feeds_.active()) feed->track.pass_on(feed->supply.first_on_offer());
  rank_cameras();
  shedding_.review(host_, feeds_, delay_with(rules_.oldest_in_time), now);
  fetch_missing();
  feeds_.advance(credit_for(*need_), now);
  if (reaches_further_back) ask_again_for_late_frames(now);
}

// The stores left them out by the last credit, and their headers may still be on the way.
void Pull::ask_again_for_late_frames(MachineTime now) {
  for (const Pulled& pulled : pulled_ | std::views::values) {
    if (now < pulled.feed->activated_at + kAdvanceInterval) {
      start_again(*pulled.camera, pulled.start);
    } else {
      observer_.on_longer_delay(*pulled.camera, rules_.sealed);
    }
  }
}

void Pull::rank_cameras() {
  for (const Pulled& pulled : pulled_ | std::views::values) {
    int importance = INT_MIN;
    ClusterTime wanted_from = ClusterTime::max();
    for (const Subscription* reader : pulled.readers) {
      if (reader->importance() == Want::kNoOpinion) continue;
      importance = std::max(importance, importance_to(*reader));
      wanted_from = std::min(wanted_from, reader->from_time());
    }
    pulled.feed->wanted_from = wanted_from;
    if (std::exchange(pulled.feed->importance, importance) != importance) shedding_.note_new_ranking();
  }
}

void Pull::end_unwanted() {
  for (auto next = pulled_.begin(); next != pulled_.end();) {
    const auto each = next++;
    if (!each->second.readers.empty()) continue;
    StoredCamera& camera = *each->second.camera;
    each->second.feed->track.stop_following();
    pulled_.erase(each);
    observer_.on_ended(camera);
    store_.forget_if_unused(camera);
  }
  feeds_.retire_finished();
}

void Pull::fetch_missing() {
  if (!need_) return;
  const auto needed_by = [need = *need_](ClusterTime instant) {
    return need.as_of + (instant - need.first_due) - kFetchBeforeDue;
  };
  if (const auto again = feeds_.fetch_missing(host_.now(), needed_by)) fetch_timer_->set(*again);
}

RelayLag Pull::lag() const {
  const MachineTime now = host_.now();
  if (now < lag_measured_at_ + kLagLasts) return lag_;
  lag_measured_at_ = now;
  lag_ = {};
  for (const Feed* feed : feeds_.active()) {
    const RelayLag lag = feed->supply.lag(now);
    lag_ = {std::max(lag_.wait, lag.wait), std::max(lag_.extra, lag.extra)};
  }
  return lag_;
}

void Pull::on_delivery(const Delivery& delivery, const Bytes& payload) {
  if (StoredCamera* camera = camera_in(delivery.slot)) observer_.on_delivered(*camera, delivery, payload);
}

void Pull::on_notices(const Notices& notices) {
  rules_.ages_unsure_through = std::max(rules_.ages_unsure_through, notices.ages_unsure_through);
  for (const auto& [slot, range] : notices.gone) {
    if (StoredCamera* camera = range.end == 0 ? camera_in(slot) : nullptr) observer_.on_run(*camera, range.run);
  }
  for (const auto& [slot, range] : notices.held) {
    if (StoredCamera* camera = camera_in(slot)) observer_.on_held(*camera, range);
  }
  for (const auto& [slot, range] : notices.dropped) {
    if (StoredCamera* camera = camera_in(slot)) observer_.on_dropped(*camera, range);
  }
  for (const auto& [slot, range] : notices.shed) {
    if (StoredCamera* camera = camera_in(slot)) observer_.on_shed(*camera, range);
  }
  fetch_missing();
}

void Pull::on_in_time(const SlotRange& seqs, ArrivalAge below) {
  if (StoredCamera* camera = camera_in(seqs.slot)) observer_.on_in_time(*camera, seqs.range, below);
}

void Pull::on_presence(const Feed& feed) {
  if (StoredCamera* camera = camera_in(feed.track.camera().number)) observer_.on_presence(*camera, feed.supply);
}

void Pull::on_store_up(ReaderLink& store) {
  const MachineTime now = host_.now();
  if (const auto need = gather_need(now)) store.advance(credit_for(*need), now);
}

}  // namespace framealign
