#include "agent/uplink/uplink.h"

#include <algorithm>
#include <ranges>

#include "agent/uplink/forgotten_time.h"
#include "agent/uplink/run_ids.h"
#include "agent/uplink/timing.h"
#include "cluster/links/placement.h"

namespace framealign {
namespace {

using uplink::kTick;

constexpr Duration kUnsavedAlarm = 2s;
constexpr Duration kNoLag = 1h;
constexpr Duration kLongestOwnQueue = 500ms;
constexpr int kOwnQueueFading = 8;  // times its length

// Frames that have waited since `began` may be stamped by an era that has since ended, and orphans must precede them.
ClockReading by_earliest_era(const ClusterClock& clock, ClockReading reading, MachineTime began, MachineTime now) {
  while (reading.change.jumps && reading.estimate - (now - began) < reading.change.from) {
    std::optional<ClockReading> former = clock.before_jump(reading.era, began);
    if (!former) break;
    reading = *former;
    reading.estimate += now - began;
  }
  return reading;
}

}  // namespace

class Uplink::Log : public CameraLog {
 public:
  Log(Uplink& uplink, CameraUplink& camera) : uplink_(uplink), camera_(camera) {}
  Log(const Log&) = delete;
  Log& operator=(const Log&) = delete;
  ~Log() override {
    for (CameraUplink* log : logs_) log->observer = nullptr;
    camera_.drafts.orphan_all();
  }

  BegunRun begin_run(const RunPlan& plan) override {
    const BegunRun run = uplink_.begin_run(camera_, plan);
    open_ = &uplink_.log_for(camera_, run);
    open_->observer = camera_.observer;
    if (std::ranges::find(logs_, open_) == logs_.end()) logs_.push_back(open_);
    return run;
  }
  RunId last_run() const override { return camera_.lease.last_run(); }
  void append(Entry entry, MachineTime arrived, bool was_draft) override {
    uplink_.append(camera_, *open_, std::move(entry), arrived, was_draft);
  }
  RunId reserve_run() override { return uplink_.reserve_run(camera_); }
  void note_unplaced(const EntryHeader& header, const CaptureTime& capture) override {
    uplink_.restamper_.note_unplaced(open_->name, header, capture);
  }
  ClusterTime restamped_until() const override { return uplink_.restamper_.restamped_until(open_->name); }
  void add_draft(Entry draft, MachineTime arrived) override { camera_.drafts.add(std::move(draft), arrived); }
  bool note_dropped(RunId run, Cause cause) override {
    const bool kept = camera_.drafts.note_dropped(run, cause);
    uplink_.dropped_frames_ += !kept && cause == Cause::no_room ? 1 : 0;
    return kept;
  }
  void note_overflow(Range frames) override { uplink_.tell_dropped(*open_, frames); }
  bool has_yet_to_save(Range frames) const override {
    return std::ranges::any_of(logs_, [&](const CameraUplink* log) {
      const std::optional<Range> unsaved = log->outbox.unsaved().first_from(frames.start());
      return unsaved && unsaved->start() < frames.limit();
    });
  }

 private:
  Uplink& uplink_;
  CameraUplink& camera_;
  std::vector<CameraUplink*> logs_{&camera_};  // that it has written to
  CameraUplink* open_ = &camera_;              // the open run's
};

Uplink::Uplink(Host& host, Hello hello, SourceId source, const View& view, ClusterClock& clock, BacklogLimit backlog,
               Spool* spool)
    : host_(host),
      hello_(std::move(hello)),
      view_(view),
      clock_(clock),
      spool_(spool),
      stores_([this, observer = static_cast<StoreLink::Observer*>(this)](const Address& address) {
        return std::make_unique<StoreLink>(host_, address, hello_, *observer);
      }),
      announcer_(source, hello_.name, book_, view, stores_),
      keeper_(host, spool, backlog, view, outboxes_, drafts_, std::bind_front(&Uplink::on_dropped, this)),
      last_saved_(host.now()),
      timer_(host.make_timer([this] { tick(); })) {
  hello_.purpose = Purpose::publish;
  timer_->set(host.now() + kTick);
}

Uplink::CameraUplink& Uplink::camera_named(const std::string& name) {
  if (const auto known = outboxes_.find(name); known != outboxes_.end()) return cameras_.at(known->second->slot());
  const uint32_t slot = ++last_slot_;
  const auto on_entry = [this, name](const EntryHeader& header) { book_.note_entry(name, header, view_, host_.now()); };
  const auto on_loaded = [this] { sender_.send_all(); };
  CameraUplink& camera =
      cameras_
          .emplace(slot,
                   CameraUplink{
                       name, nullptr, {host_, slot, name}, {slot, spool_, on_entry, on_loaded}, {host_, spool_, name}})
          .first->second;
  if (is_off_air_log(name)) camera.outbox.keep_off_air();
  outboxes_[name] = &camera.outbox;
  drafts_[name] = &camera.drafts;
  sender_.on_cameras();
  route(camera, host_.now());
  return camera;
}

// A spool's frames go only to the cluster that they were taken for, and the stores say which cluster this is.
std::optional<Spool::Cluster> Uplink::cluster_in_reach() const {
  std::optional<Spool::Cluster> cluster;
  for (const auto& [name, store] : stores_) {
    if (!store->up()) continue;
    if (!cluster) cluster = {.identity = store->cluster(), .is_complete = true};
    const std::optional<std::vector<uint64_t>>& former = store->former_clusters();
    cluster->is_complete &= former.has_value();
    if (former) std::ranges::copy(*former, std::back_inserter(cluster->former));
  }
  return cluster;
}

void Uplink::take_over_spool() {
  if (spool_ == nullptr) return;
  spool_->maintain(cluster_in_reach());
  if (spool_->left_behind().empty()) return;
  const MachineTime now = host_.now();
  std::optional<ClockReading> reading = clock_.at(now);
  // The first reading, which is a moment away, tells whether the cluster has forgotten the spool's times.
  if (!reading && view_.era != 0 && clock_.expects_lock()) return;
  if (reading) {
    reading->era = std::max(reading->era, view_.era);
    spools_lead_ = std::max(spools_lead_, lead_of(spool_->left_behind(), *reading, now - began_));
  }
  // A link has room for as many of these again as an agent may open. The others wait for a slot.
  for (auto next = spool_->left_behind().begin(); next != spool_->left_behind().end();) {
    const std::string name = (next++)->first;
    if (!outboxes_.contains(name) && cameras_.size() - opened_here_ >= kMaxCamerasPerAgent) continue;
    Spool::Entries entries = spool_->take(name);
    if (reading) {
      for (auto& [log, ahead] : take_runs_ahead(entries, *reading, spools_lead_)) {
        host_.count("spool_ahead_saved_off_air");
        recover(camera_named(log), std::move(ahead));
      }
    }
    if (!entries.empty()) recover(camera_named(name), std::move(entries));
  }
}

void Uplink::recover(CameraUplink& camera, Spool::Entries entries) {
  const auto drafts = std::ranges::partition(entries, [](const auto& found) { return !is_draft(found.record.header); });
  const Spool::Entries orphans(drafts.begin(), drafts.end());
  entries.erase(drafts.begin(), drafts.end());
  ClusterTime last_time{};
  std::map<RunId, std::map<uint32_t, DayAnchor>> runs;  // and their eras
  for (const SpoolScan::Found& found : entries) {
    const EntryHeader& header = found.record.header;
    if (DayAnchor& day = runs[header.run][header.era]; day.wall == WallTime{})
      day = {header.instant, found.time_of_day};
    last_time = std::max(last_time, header.instant);
    // A cluster that has no time yet then begins above them.
    clock_.note_used(header.era, header.instant);
  }
  camera.lease.inherit(runs.empty() ? 0 : runs.rbegin()->first);
  camera.drafts.recover(orphans, began_, last_time);
  camera.outbox.recover(std::move(entries));
  for (const auto& [run, days] : runs) {
    book_.cut_short_if_open(camera.name, run, began_by(host_.now()));
    for (const auto& [era, day] : days) book_.note_day(camera.name, run, era, day);
  }
  last_saved_ = host_.now();
}

Result<std::unique_ptr<CameraLog>> Uplink::open(const std::string& name, CameraLog::Observer& observer) {
  if (auto valid = check_name(name); !valid) return failure("the camera's name: {}", valid.error());
  const auto known = outboxes_.find(name);
  const bool counted = known != outboxes_.end() && cameras_.at(known->second->slot()).opened_here;
  if (!counted && opened_here_ >= kMaxCamerasPerAgent)
    return failure("an agent has at most {} cameras", kMaxCamerasPerAgent);
  CameraUplink& camera = camera_named(name);
  if (camera.observer != nullptr) return failure("another encoder on this machine has the camera \"{}\"", name);
  camera.observer = &observer;
  opened_here_ += std::exchange(camera.opened_here, true) ? 0 : 1;
  camera.lease.ask_for_name();
  camera.must_tell_state = camera.lease.state() != ClaimState::pending;
  return std::make_unique<Log>(*this, camera);
}

ClusterTime Uplink::best_time() const {
  const std::optional<ClockReading> reading = clock_.at(host_.now());
  return reading ? reading->estimate : ClusterTime(host_.wall_now().time_since_epoch());
}

void Uplink::note_tenure(RunId run) {
  if (spool_ != nullptr && spool_->lineage() != nullptr) spool_->lineage()->note_tenure(run);
}

RunId Uplink::reserve_run(CameraUplink& camera) {
  const SpoolLineage* lineage = spool_ != nullptr ? spool_->lineage() : nullptr;
  const RunId run = camera.lease.reserve_run(best_time(), lineage != nullptr ? lineage->last_tenure() : 0);
  note_tenure(run);
  return run;
}

// One count for all takes, since each tenure's log uses up a name at the stores.
RunId Uplink::next_off_air_run() {
  RunId& last = last_off_air_run_;
  return last = last != 0 ? run_after(last) : first_run_at(moment_of(best_time()), host_.random());
}

// All of a run goes to one log, whether its take or the spool has it.
bool Uplink::goes_on_air(CameraUplink& camera, RunId run) {
  const bool has_tenure = camera.lease.has_tenure_of(run);
  return camera.reserved_on_air.try_emplace(run, has_tenure).first->second && has_tenure;
}

BegunRun Uplink::begin_run(CameraUplink& camera, const RunPlan& plan) {
  CameraNameLease& lease = camera.lease;
  BegunRun run{plan.reserved, plan.may_be_on_air && lease.state() == ClaimState::granted};
  if (plan.reserved != 0) {
    if (!run.on_air) camera.reserved_on_air.try_emplace(run.id, false);
    run.on_air = goes_on_air(camera, run.id);
    lease.give_up_reserved_tenure();
  }
  if (run.on_air) {
    run.id = lease.begin_run(plan.reserved);
    note_tenure(run.id);
  } else {
    if (run.id == 0) run.id = next_off_air_run();
    host_.count("run_off_air");
  }
  book_.begin(log_for(camera, run).name, run.id, plan.follows, through(host_.now()), host_.now());
  // Its newest frames leave first. A reader that found those of an unlisted run would take the rest to be lost.
  announce_soon_->set(host_.now());
  return run;
}

Uplink::CameraUplink& Uplink::log_for(CameraUplink& camera, BegunRun run) {
  if (run.on_air) return camera;
  CameraUplink& log = camera_named(log_name(camera.name, run.id, false));
  log.lease.inherit(run.id);
  return log;
}

// Errs late, by more than any crystal drifts.
ClusterTime Uplink::began_by(MachineTime now) const {
  const std::optional<ClockReading> reading = clock_.at(now);
  return reading ? std::max(reading->latest() - (now - began_) * 999 / 1000, ClusterTime(1ns)) : ClusterTime{};
}

// As far as frames go that have yet to be appended to any run.
ClusterTime Uplink::through(MachineTime now) const {
  const std::optional<ClockReading> reading = clock_.at(now);
  if (!reading || (spool_ != nullptr && (spool_->more_is_expected() || !spool_->left_behind().empty()))) return {};
  MachineTime oldest = now;
  for (const auto& [slot, camera] : cameras_) {
    if (camera.drafts.has_orphans()) return {};
    if (camera.observer != nullptr) oldest = std::min(oldest, camera.observer->waiting_since().value_or(now));
  }
  oldest -= uplink::kUnannouncedFrames;
  return std::max(by_earliest_era(clock_, *reading, oldest, now).earliest() - (now - oldest), ClusterTime{});
}

Announcer::Outlook Uplink::outlook(MachineTime now) const {
  const auto has_orphans = [](const auto& item) { return item.second.drafts.has_orphans(); };
  return {.lineage = spool_ != nullptr ? spool_->lineage() : nullptr,
          .has_listed_the_spool =
              spool_ != nullptr && spool_->has_given_all() && std::ranges::none_of(cameras_, has_orphans),
          .began = began_by(now),
          .through = std::min(through(now), book_.open_runs_through(now))};
}

void Uplink::announce(MachineTime now) {
  for (const auto& [slot, log] : cameras_) book_.note_unsaved(log.name, log.outbox.unsaved());
  if (const std::optional<ClockReading> reading = clock_.at(now)) announcer_.note_time(*reading, now);
  announcer_.maintain(outlook(now), now);
}

void Uplink::append(CameraUplink& camera, CameraUplink& log, Entry entry, MachineTime arrived, bool was_draft) {
  const MachineTime now = host_.now();
  if (log.outbox.unsaved().empty()) last_saved_ = now;
  if (was_draft) {
    camera.drafts.give_times(entry.header, {log.name, log.outbox});
  } else {
    sender_.note_input(entry.payload.size());
    if (entry.header.kind == EntryKind::end) restamper_.note_end(log.name, entry.header);
    log.outbox.append(std::move(entry), arrived, now);
  }
  sender_.on_append(log.outbox);
}

void Uplink::on_view() {
  if (!stores_.follow(view_)) return;
  review_spread(host_.now());
  route_all();
  // Any store may know whose frames its spool holds, and its next camera may belong at any of them.
  for (const Member& member : view_.members) stores_.to(member);
}

void Uplink::say_goodbye() { announcer_.say_goodbye(outlook(host_.now()), host_.now()); }

void Uplink::route_all() {
  const MachineTime now = host_.now();
  for (auto& [slot, camera] : cameras_) route(camera, now);
  sender_.send_all();
}

void Uplink::review_spread(MachineTime now) {
  if (!spread_.review(now)) return;
  if (spread_.settles_for_less()) host_.count("uplink_saves_in_one_domain");
  route_all();
  for (auto& [slot, camera] : cameras_) tell_saved(camera, camera.outbox.on_closer_copies_allowed(now));
}

// Goes down the ranking until it has a spare for the two that it will use, however many stores are out.
void Uplink::route(CameraUplink& camera, MachineTime now) {
  std::vector<StoreLink*> route;
  std::vector<StoreLink*> staying;
  const size_t candidates = candidates_needed(view_);
  size_t promising = 0;
  Dispersal reach;
  for (const Member* member : rank_members(view_, camera.name)) {
    if (promising >= candidates && reach.widest() >= spread_.needed()) break;
    StoreLink& store = stores_.to(*member);
    if (camera.lease.introduce_to(store)) bring_up_to_date(camera, store);
    if (camera.lease.may_write_to(store)) {
      route.push_back(&store);
      if (member->state != MemberState::draining && staying.size() < candidates) staying.push_back(&store);
    }
    const bool connecting = store.connection() == 0 && now - store.changed_at() < 1s;
    if (!connecting && store.health() != StoreHealth::good) continue;
    ++promising;
    reach.add(store.location());
  }
  camera.lease.note_route(route);
  camera.outbox.route_to(Route(std::move(route), std::move(staying), spread_.needed()), now);
}

void Uplink::bring_up_to_date(CameraUplink& camera, StoreLink& store) {
  if (!camera.lease.may_write_to(store)) return;
  for (const Range& range : camera.dropped.ranges()) store.send(Dropped{{camera.outbox.slot(), range}});
}

void Uplink::on_connection_change(StoreLink& /*store*/) {
  take_over_spool();
  route_all();
}

void Uplink::on_answer(StoreLink& store, const ClaimAnswer& answer) {
  const auto found = cameras_.find(answer.slot);
  if (found == cameras_.end()) return;
  CameraUplink& camera = found->second;
  const bool could_write = camera.lease.may_write_to(store);
  camera.lease.on_answer(store, answer);
  if (camera.lease.may_write_to(store) != could_write) {
    bring_up_to_date(camera, store);
    route(camera, host_.now());
  }
  // The observer must hear of a refusal before it can begin another run.
  if (answer.verdict > ClaimVerdict::too_soon) tick();
}

void Uplink::on_catalog(StoreLink& store, const CatalogKept& kept) {
  announcer_.on_kept(kept);
  if (!kept.records.empty()) spread_.note_manifest_kept(store);
}

void Uplink::tell_saved(CameraUplink& camera, const RangeSet& frames) {
  for (const Range& saved : frames.ranges()) {
    last_saved_ = host_.now();
    if (camera.observer != nullptr) camera.observer->on_saved(saved.run, saved.first, saved.end);
  }
}

void Uplink::on_receipt(StoreLink& store, const Receipt& receipt) {
  for (const auto& [slot, range] : receipt.saved) {
    const auto found = cameras_.find(slot);
    if (found == cameras_.end()) continue;
    CameraUplink& camera = found->second;
    tell_saved(camera, camera.outbox.on_saved(store, range, host_.now()));
  }
  for (const auto& [slot, range] : receipt.unsaved) {
    if (const auto found = cameras_.find(slot); found != cameras_.end()) found->second.outbox.on_unsaved(store, range);
  }
  for (const auto& [slot, range] : receipt.forgotten) {
    if (const auto found = cameras_.find(slot); found != cameras_.end())
      found->second.outbox.on_forgotten(store, range);
  }
}

bool Uplink::assess_stores(MachineTime now) {
  Duration quickest = kNoLag;
  Duration least_silence = kNoLag;
  bool changed = false;
  stores_.maintain(now);
  // An idle link is quick even while our own uplink is full, so it is no measure for the others.
  const bool busy = std::ranges::count_if(stores_, [&](const auto& item) {
                      return item.second->up() && item.second->carries_frames(now);
                    }) > 1;
  for (const auto& [name, store] : stores_) {
    if (store->up() && (store->carries_frames(now) || !busy)) quickest = std::min(quickest, store->lag(now));
    store->measure();
    if (store->up()) least_silence = std::min(least_silence, store->silence());
    // One that never came up makes room for the next in the ranking.
    changed |= store->connection() == 0 && now - store->changed_at() < 1s + 2 * kTick;
  }
  // After a burst, the store with the fewest of our cameras catches up first. The others are no slower for that.
  own_queue_ = std::max(own_queue_ - (now - std::exchange(assessed_at_, now)) / kOwnQueueFading,
                        quickest == kNoLag ? 0ns : std::min(quickest, kLongestOwnQueue));
  for (const auto& [name, store] : stores_)
    changed |= store->assess(now, std::max(quickest, own_queue_), least_silence);
  return changed;
}

Duration Uplink::lag_of_best_stores(MachineTime now) const {
  Duration worst{};
  for (const auto& [name, store] : stores_) {
    if (store->health() == StoreHealth::good) worst = std::max(worst, store->lag(now));
  }
  return worst;
}

// The probes' round trip, and another to repeat a lost packet. That much of the lag is no queue at a node, and must not
// slow the backlog of a distant or congested site.
Duration Uplink::distance(MachineTime now) {
  if (now >= next_distance_check_) {
    next_distance_check_ = now + 1s;
    const Duration round_trip = clock_.report().round_trip;
    if (round_trip > 0ns) distance_ = 2 * round_trip;
  }
  return distance_;
}

void Uplink::tick() {
  const MachineTime now = host_.now();
  timer_->set(now + kTick);
  if (assess_stores(now)) route_all();
  review_spread(now);
  take_over_spool();
  maintain_cameras(now);
  announce(now);
  restamper_.maintain(std::ranges::any_of(stores_, [](const auto& item) { return item.second->up(); }));
  keeper_.maintain(view_.members.size() < kCopies);
  sender_.review(std::max(lag_of_best_stores(now) - distance(now), 0ns));
}

// An earlier agent's need no name. Its own go where the rest of their run does, which the stores' answers decide.
void Uplink::save_orphans(CameraUplink& camera, const ClockReading& reading, MachineTime now) {
  while (camera.drafts.has_orphans()) {
    const auto [run, is_inherited] = camera.drafts.first_orphan_run();
    const bool has_take = !is_inherited && camera.observer != nullptr;
    if (has_take && camera.lease.state() == ClaimState::pending) return;
    CameraUplink& log = log_for(camera, {run, has_take && goes_on_air(camera, run)});
    const bool has_saved_some =
        camera.drafts.save_first_orphan_run({log.name, log.outbox}, by_earliest_era(clock_, reading, began_, now));
    host_.count("spool_orphans_saved");
    last_saved_ = now;
    if (!has_saved_some || has_take) continue;
    book_.cut_short_if_open(log.name, run, is_inherited ? began_by(now) : reading.latest());
  }
}

void Uplink::maintain_cameras(MachineTime now) {
  const auto reading = clock_.at(now);
  // Live outputs take a Release to mean that no other run will turn up.
  const bool knows_all = spool_ == nullptr || !spool_->more_is_expected();
  std::vector<ClusterTime> edges;
  for (const auto& [name, store] : stores_) {
    if (store->up()) edges.push_back(store->at_risk());
  }
  const ClusterTime at_risk = edge_of_history(std::move(edges), reading ? reading->estimate : ClusterTime{});
  for (auto next = cameras_.begin(); next != cameras_.end();) {
    CameraUplink& camera = next->second;
    if (camera.lease.update(now, reading ? std::optional(reading->estimate) : std::nullopt)) {
      camera.must_tell_state = true;
      route(camera, now);  // a grant opens the stores that have yet to answer too
    }
    if (camera.lease.state() == ClaimState::forbidden) camera.drafts.drop_own_orphans();
    if (reading) save_orphans(camera, *reading, now);
    if (std::exchange(camera.must_tell_state, false) && camera.observer != nullptr) {
      camera.observer->on_claim(camera.lease.state(), camera.lease.reason());
    }
    camera.outbox.maintain(now, at_risk);
    const bool finished = knows_all && camera.observer == nullptr && camera.outbox.empty() && camera.drafts.empty();
    if (!finished) {
      ++next;
      continue;
    }
    book_.note_unsaved(camera.name, {});
    camera.lease.release();
    opened_here_ -= camera.opened_here ? 1 : 0;
    outboxes_.erase(camera.name);
    drafts_.erase(camera.name);
    sender_.on_cameras();
    next = cameras_.erase(next);
  }
}

void Uplink::on_dropped(const Outbox& outbox, const RangeSet& dropped) {
  CameraUplink& camera = cameras_.at(outbox.slot());
  dropped_frames_ += dropped.size();
  for (const Range& range : dropped.ranges()) tell_dropped(camera, range);
}

void Uplink::tell_dropped(CameraUplink& camera, Range frames) {
  camera.dropped.add(frames);
  book_.note_dropped(camera.name, frames);
  for (const auto& [name, store] : stores_) {
    if (camera.lease.may_write_to(*store)) store->send(Dropped{{camera.outbox.slot(), frames}});
  }
}

std::string Uplink::warning() const {
  const std::string left_out = sender_.problem();
  if (left_out.empty() && spread_.settles_for_less())
    return "it can save on only one rack or host, so both copies of its frames are there; mend its links to the others";
  return left_out.empty() && spool_problem().empty() ? keeper_.shortfall(sender_.input_rate()) : left_out;
}

uint64_t Uplink::unspooled_frames() const {
  uint64_t frames = 0;
  for (const auto& [slot, camera] : cameras_) frames += camera.outbox.unspooled_entries() + camera.drafts.unspooled();
  return frames;
}

void Uplink::complete(AgentReport& report) {
  // By store: the age of its slowest camera that can be live, or else of the slowest of all.
  std::map<std::string, std::pair<bool, Duration>> slowest;
  for (CameraReport& camera : report.cameras) {
    const auto outbox = outboxes_.find(camera.name);
    if (outbox == outboxes_.end() || camera.condition == CameraCondition::refused) continue;
    camera.shed = outbox->second->left_out();
    for (const StoreLink* store : outbox->second->route().stores) {
      if (!store->answers() || camera.holders.size() == kCopies) continue;
      auto& age = slowest[camera.holders.emplace_back(store->member())];
      age = std::max(age, {camera.usual_age < kGuaranteedAge, camera.worst_age});
    }
  }
  for (const auto& [name, store] : stores_) {
    LinkReport link = store->take_report(host_.now());
    const auto age = slowest.find(name);
    if (age != slowest.end()) link.spare = kGuaranteedAge - age->second.second - link.queue - link.round_trip / 2;
    if (!stores_.departed(name)) report.process.links.push_back(std::move(link));
  }
  keep_worst_links(report.process.links);
}

UplinkReport Uplink::report() const {
  const MachineTime now = host_.now();
  UplinkReport report{
      .dropped_frames = dropped_frames_, .lag = lag_of_best_stores(now), .one_copy = sender_.sends_one_copy()};
  for (const auto& [slot, camera] : cameras_) {
    report.unsaved_bytes += camera.outbox.unsaved_bytes();
    report.unsaved_frames += camera.outbox.unsaved().size();
  }
  const uint64_t untaken = spool_ != nullptr ? spool_->untaken_frames() : 0;
  const bool awaits_stores = report.unsaved_frames > 0 || (untaken > 0 && !spool_->joined());
  const bool alarm = awaits_stores && now - last_saved_ >= kUnsavedAlarm;
  report.unsaved_frames += untaken;
  for (const auto& [slot, camera] : cameras_) report.unsaved_frames += camera.drafts.size();
  if (!alarm) return report;
  report.problem = "frames are not being saved: that takes two nodes with working disks";
  for (const auto& [name, store] : stores_) {
    const std::string& cause = store->up() ? store->store_problem() : store->problem();
    if (!cause.empty() && !stores_.departed(name)) report.problem += fmt::format("; {}: {}", name, cause);
  }
  return report;
}

}  // namespace framealign
