#include "agent/uplink/uplink.h"

#include <algorithm>

#include "base/core/limits.h"
#include "cluster/links/placement.h"

namespace framealign {
namespace {

constexpr Duration kIdleTick = 50ms;
constexpr Duration kBacklogTick = 10ms;
constexpr Duration kUnsavedAlarm = 2s;
constexpr Duration kNoLag = 1h;
constexpr Duration kLongestOwnQueue = 500ms;
constexpr int kOwnQueueFading = 8;  // times its length

}  // namespace

class Uplink::Log : public CameraLog {
 public:
  Log(Uplink& uplink, CameraUplink& camera) : uplink_(uplink), camera_(camera) {}
  Log(const Log&) = delete;
  Log& operator=(const Log&) = delete;
  ~Log() override { camera_.observer = nullptr; }

  RunId begin_run() override { return camera_.lease.begin_run(); }
  void append(Entry entry) override { uplink_.append(camera_, std::move(entry)); }

 private:
  Uplink& uplink_;
  CameraUplink& camera_;
};

Uplink::Uplink(Host& host, Hello hello, const View& view, const ClusterClock& clock, BacklogLimit backlog)
    : host_(host),
      hello_(std::move(hello)),
      view_(view),
      clock_(clock),
      backlog_limit_(backlog),
      backlog_budget_(host.now()),
      stores_([this, observer = static_cast<StoreLink::Observer*>(this)](const Address& address) {
        return std::make_unique<StoreLink>(host_, address, hello_, *observer);
      }),
      last_saved_(host.now()),
      timer_(host.make_timer([this] { tick(); })) {
  hello_.purpose = Purpose::publish;
  timer_->set(host.now() + kIdleTick);
}

Result<std::unique_ptr<CameraLog>> Uplink::open(const std::string& name, CameraLog::Observer& observer) {
  if (auto valid = check_name(name); !valid) return failure("the camera's name: {}", valid.error());
  auto found = std::ranges::find(cameras_, name, [](const auto& item) { return item.second.name; });
  if (found == cameras_.end()) {
    if (cameras_.size() >= kMaxCamerasPerAgent) return failure("an agent has at most {} cameras", kMaxCamerasPerAgent);
    const uint32_t slot = ++last_slot_;
    found = cameras_.emplace(slot, CameraUplink{name, nullptr, {host_, slot, name}, {slot, backlog_budget_}}).first;
    route(slot, found->second, host_.now());
  }
  CameraUplink& camera = found->second;
  if (camera.observer != nullptr) return failure("another encoder on this machine has the camera \"{}\"", name);
  camera.observer = &observer;
  camera.must_tell_state = camera.lease.state() != ClaimState::pending;
  return std::make_unique<Log>(*this, camera);
}

void Uplink::append(CameraUplink& camera, Entry entry) {
  const MachineTime now = host_.now();
  if (camera.outbox.unsaved_entries() == 0) last_saved_ = now;
  camera.outbox.append(std::move(entry), now);
  if (camera.outbox.has_backlog()) send_backlog(now);
}

void Uplink::on_view() {
  if (stores_.follow(view_)) route_all();
}

void Uplink::route_all() {
  const MachineTime now = host_.now();
  for (auto& [slot, camera] : cameras_) route(slot, camera, now);
}

// Goes down the ranking until it has a spare for the two that it will use, however many stores are out.
void Uplink::route(uint32_t slot, CameraUplink& camera, MachineTime now) {
  std::vector<StoreLink*> route;
  size_t promising = 0;
  for (const Member* member : rank_members(view_, camera.name)) {
    if (promising == kCandidates) break;
    StoreLink& store = stores_.to(*member);
    if (camera.lease.introduce_to(store)) {
      for (const Range& range : camera.dropped.ranges()) store.send(Dropped{{slot, range}});
    }
    if (camera.lease.may_write_to(store)) route.push_back(&store);
    const bool connecting = store.connection() == 0 && now - store.changed_at() < 1s;
    promising += connecting || store.health() == StoreHealth::good ? 1 : 0;
  }
  camera.lease.note_route(route);
  camera.outbox.route_to(std::move(route), now);
}

void Uplink::on_connection_change(StoreLink& /*store*/) { route_all(); }

void Uplink::on_answer(StoreLink& store, const ClaimAnswer& answer) {
  const auto found = cameras_.find(answer.slot);
  if (found == cameras_.end()) return;
  found->second.lease.on_answer(store, answer);
  if (answer.verdict == ClaimVerdict::forbidden) route(answer.slot, found->second, host_.now());
  // The observer must hear of a refusal before it can begin another run.
  if (answer.verdict > ClaimVerdict::too_soon) tick();
}

void Uplink::on_receipt(StoreLink& store, const Receipt& receipt) {
  for (const auto& [slot, range] : receipt.saved) {
    const auto found = cameras_.find(slot);
    if (found == cameras_.end()) continue;
    CameraUplink& camera = found->second;
    const RangeSet acknowledged = camera.outbox.on_saved(store, range);
    for (const Range& saved : acknowledged.ranges()) {
      last_saved_ = host_.now();
      if (camera.observer != nullptr) camera.observer->on_saved(saved.run, saved.first, saved.end);
    }
  }
  for (const auto& [slot, range] : receipt.unsaved) {
    if (const auto found = cameras_.find(slot); found != cameras_.end()) found->second.outbox.on_unsaved(store, range);
  }
}

bool Uplink::assess_stores(MachineTime now) {
  Duration quickest = kNoLag;
  bool changed = false;
  stores_.maintain(now);
  // An idle link is quick even while our own uplink is full, so it is no measure for the others.
  const bool busy = std::ranges::count_if(stores_, [&](const auto& item) {
                      return item.second->up() && item.second->carries_frames(now);
                    }) > 1;
  for (const auto& [name, store] : stores_) {
    if (store->up() && (store->carries_frames(now) || !busy)) quickest = std::min(quickest, store->lag(now));
    // One that never came up makes room for the next in the ranking.
    changed |= store->connection() == 0 && now - store->changed_at() < 1s + 2 * kIdleTick;
  }
  // After a burst, the store with the fewest of our cameras catches up first. The others are no slower for that.
  own_queue_ = std::max(own_queue_ - (now - std::exchange(assessed_at_, now)) / kOwnQueueFading,
                        quickest == kNoLag ? 0ns : std::min(quickest, kLongestOwnQueue));
  for (const auto& [name, store] : stores_) changed |= store->assess(now, std::max(quickest, own_queue_));
  return changed;
}

Duration Uplink::lag_of_best_stores(MachineTime now) const {
  Duration worst{};
  for (const auto& [name, store] : stores_) {
    if (store->health() == StoreHealth::good) worst = std::max(worst, store->lag(now));
  }
  return worst;
}

// The least round trip ever seen. That much of the lag is no queue, and must not slow a distant site's backlog.
Duration Uplink::distance(MachineTime now) {
  if (now >= next_distance_check_) {
    next_distance_check_ = now + 1s;
    const Duration round_trip = clock_.report().round_trip;
    if (round_trip > 0ns) distance_ = std::min(distance_.value_or(round_trip), round_trip);
  }
  return distance_.value_or(0ns);
}

void Uplink::tick() {
  const MachineTime now = host_.now();
  if (assess_stores(now)) route_all();
  const auto reading = clock_.at(now);
  for (auto next = cameras_.begin(); next != cameras_.end();) {
    CameraUplink& camera = next->second;
    camera.must_tell_state |= camera.lease.update(now, reading ? std::optional(reading->estimate) : std::nullopt);
    if (std::exchange(camera.must_tell_state, false) && camera.observer != nullptr) {
      camera.observer->on_claim(camera.lease.state(), camera.lease.reason());
    }
    camera.outbox.discard_finished(now);
    const bool finished = camera.observer == nullptr && camera.outbox.bytes() == 0;
    if (finished) camera.lease.release();
    next = finished ? cameras_.erase(next) : std::next(next);
  }
  enforce_backlog_limit(now);
  backlog_budget_.refill(now, std::max(lag_of_best_stores(now) - distance(now), 0ns));
  timer_->set(now + (send_backlog(now) ? kBacklogTick : kIdleTick));
}

// Returns whether any is left.
bool Uplink::send_backlog(MachineTime now) {
  for (bool sent = true; sent;) {
    if (!backlog_budget_.allows_backlog()) {
      return std::ranges::any_of(cameras_, [](const auto& item) { return item.second.outbox.has_backlog(); });
    }
    sent = false;
    for (auto& [slot, camera] : cameras_) sent |= camera.outbox.send_recent(now);
    if (sent) continue;
    for (auto& [slot, camera] : cameras_) sent |= camera.outbox.send_backlog(now);
  }
  return false;
}

void Uplink::enforce_backlog_limit(MachineTime now) {
  for (;;) {
    size_t total = 0;
    for (const auto& [slot, camera] : cameras_) total += camera.outbox.bytes();
    if (!backlog_limit_.exceeded_by(total, Duration::max())) return;
    auto& [slot, camera] = *std::ranges::min_element(
        cameras_, {}, [](const auto& item) { return item.second.outbox.oldest_frame().value_or(MachineTime::max()); });
    if (!backlog_limit_.exceeded_by(total, now - camera.outbox.oldest_frame().value_or(now))) return;
    const auto dropped = camera.outbox.drop_oldest();
    if (!dropped) return;
    host_.count("agent_overflow");
    dropped_frames_ += dropped->size();
    camera.dropped.add(*dropped);
    for (const auto& [name, store] : stores_) {
      if (!camera.lease.may_write_to(*store)) continue;
      for (const Range& range : dropped->ranges()) store->send(Dropped{{slot, range}});
    }
  }
}

std::string Uplink::backlog_shortfall() const {
  const double needed = backlog_budget_.input_rate() * to_seconds(kLeastHistory);
  if (cameras_.empty() || needed <= static_cast<double>(backlog_limit_.most)) return {};
  return fmt::format(
      "it would lose frames if it were cut off for a minute: its backlog holds {} MB of the {:.0f} that its cameras "
      "need; give it more memory, or raise backlog_mb",
      backlog_limit_.most >> 20, needed / (1 << 20));
}

UplinkReport Uplink::report() const {
  const MachineTime now = host_.now();
  UplinkReport report{.dropped_frames = dropped_frames_, .lag = lag_of_best_stores(now)};
  for (const auto& [slot, camera] : cameras_) {
    report.unsaved_bytes += camera.outbox.unsaved_bytes();
    report.unsaved_frames += camera.outbox.unsaved_entries();
  }
  if (report.unsaved_frames == 0 || now - last_saved_ < kUnsavedAlarm) return report;
  report.problem = "frames are not being saved: that takes two nodes with working disks";
  for (const auto& [name, store] : stores_) {
    const std::string& cause = store->up() ? store->store_problem() : store->problem();
    if (!cause.empty() && !stores_.departed(name)) report.problem += fmt::format("; {}: {}", name, cause);
  }
  return report;
}

}  // namespace framealign
