#include "agent/uplink/uplink.h"

#include <algorithm>
#include <ranges>

#include "agent/uplink/timing.h"
#include "base/core/track_name.h"
#include "cluster/links/placement.h"

namespace framealign {
namespace {

using uplink::kTick;

constexpr Duration kUnsavedAlarm = 2s;
constexpr Duration kSoundWaitsForPicture = 1s;  // before it takes over alone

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
    open_ = &log_for(camera_, run, uplink_.open_log_);
    open_->observer = camera_.observer;
    if (std::ranges::find(logs_, open_) == logs_.end()) logs_.push_back(open_);
    return run;
  }
  bool try_to_take_over(const Readiness& keyframe) override { return uplink_.try_to_take_over(camera_, keyframe); }
  RunId last_run() const override { return camera_.lease.last_run(); }
  void append(Entry entry, MachineTime arrived, bool was_draft) override {
    uplink_.append(camera_, *open_, std::move(entry), arrived, was_draft);
  }
  RunId reserve_run() override { return uplink_.numbers_.reserve(camera_); }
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
      stores_(
          [this, observer = static_cast<StoreLink::Observer*>(this),
           budget = std::make_shared<lane::WireBudget>(lane::WireBudget{.is_one_path = true})](const Address& address) {
            return std::make_unique<StoreLink>(host_, address, hello_, *observer, budget);
          }),
      announcer_(source, hello_.name, book_, view, stores_, host.now()),
      keeper_(host, spool, backlog, view, outboxes_, drafts_, std::bind_front(&Uplink::on_dropped, this)),
      last_saved_(host.now()),
      timer_(host.make_timer([this] { tick(); })) {
  hello_.purpose = Purpose::publish;
  timer_->set(host.now() + kTick);
}

CameraUplink& Uplink::camera_named(const std::string& name) {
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

void Uplink::take_over_spool() {
  // A link has room for as many of these again as an agent may open.
  const auto has_slot_for = [this](const std::string& log) {
    return outboxes_.contains(log) || cameras_.size() - opened_here_ < kMaxCamerasPerAgent;
  };
  if (const SpoolLineage* lineage = spool_ != nullptr ? spool_->lineage() : nullptr)
    book_.note_spools(lineage->spool_id(), lineage->inherited_spool_id());
  if (spool_ != nullptr && recovery_.take_over(*spool_, stores_, has_slot_for)) last_saved_ = host_.now();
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
  camera.lease.declare_standby(standby_for_.includes(camera_of(name)));
  camera.lease.ask_for_name();
  camera.must_tell_state = camera.lease.state() != ClaimState::pending;
  return std::make_unique<Log>(*this, camera);
}

BegunRun Uplink::begin_run(CameraUplink& camera, const RunPlan& plan) {
  const BegunRun run = numbers_.begin(camera, plan);
  const MachineTime now = host_.now();
  const std::optional<ClockReading> reading = plan.opened ? clock_.at(now) : std::nullopt;
  const ClusterTime opened = reading ? earliest_time_of(*plan.opened, *reading, now) : ClusterTime{};
  const ClusterTime not_before = std::min(through(now), expectations_.earliest_of(camera.name));
  book_.begin(log_for(camera, run, open_log_).name, run.id, {plan.follows, not_before, opened}, now);
  // Its newest frames leave first. A reader that found those of an unlisted run would take the rest to be lost.
  announce_soon_->set(now);
  return run;
}

void Uplink::stand_by_for(const std::vector<std::string>& names_or_patterns) {
  standby_for_ = CameraChoice(names_or_patterns);
  for (auto& [slot, camera] : cameras_) {
    if (camera.opened_here) camera.lease.declare_standby(standby_for_.includes(camera_of(camera.name)));
  }
}

bool Uplink::try_to_take_over(CameraUplink& camera, const Readiness& keyframe) {
  if (camera.lease.state() != ClaimState::standing_by) return false;
  const MachineTime now = host_.now();
  const std::optional<ClockReading> reading = clock_.at(now);
  const bool is_sound = camera_of(camera.name) != camera.name;
  if (!reading ||
      !camera.lease.try_to_take_over(keyframe, is_sound ? kSoundWaitsForPicture : 0ns, now, reading->estimate))
    return false;
  host_.log(Severity::info, fmt::format("camera {} is now on air from this machine", camera.name));
  for (auto& [slot, track] : cameras_) {
    if (camera_of(track.name) == camera.name) track.lease.call_on_air();
  }
  route(camera, now);
  camera.observer->on_claim(ClaimState::granted, {});
  return true;
}

void Uplink::on_air_news(StoreLink& store, const AirNews& news) {
  if (const auto found = cameras_.find(news.slot); found != cameras_.end())
    found->second.lease.on_air_news(store, news);
}

ClusterTime Uplink::earliest_time_of(MachineTime time, const ClockReading& reading, MachineTime now) const {
  return std::max(by_earliest_era(clock_, reading, time, now).earliest() - (now - time), ClusterTime{});
}

// As far as frames go that have yet to be appended to any run.
ClusterTime Uplink::through(MachineTime now) const {
  const std::optional<ClockReading> reading = clock_.at(now);
  if (!reading || (spool_ != nullptr && (spool_->more_is_expected() || !spool_->left_behind().empty()))) return {};
  MachineTime oldest = pauses_.earliest_sending(now);  // of what its encoders' sockets may still hold
  for (const auto& [slot, camera] : cameras_) {
    if (camera.drafts.has_orphans()) return {};
    if (camera.observer != nullptr) oldest = std::min(oldest, camera.observer->waiting_since().value_or(now));
  }
  oldest -= uplink::kUnannouncedFrames;
  ClusterTime earliest = earliest_time_of(oldest, *reading, now);
  if (!reading->change.jumps) return earliest;
  // The era before the jump may have no reading of that moment, and yet give its lower times to frames that followed.
  const MachineTime jumped = now - std::max(reading->estimate - reading->change.from, 0ns);
  for (MachineTime later = oldest; later < jumped;) {
    later = std::min(later + Watermark::kInterval, jumped);
    earliest = std::min(earliest, earliest_time_of(later, *reading, now));
  }
  return earliest;
}

bool Uplink::idle() const {
  if (!cameras_.empty() || spool_ == nullptr) return cameras_.empty();
  return !spool_->may_have_more() && spool_->left_behind().empty() && spool_->inheritance().has_waited_for_rivals();
}

bool Uplink::has_listed_the_spool() const {
  const auto has_orphans = [](const auto& item) { return item.second.drafts.has_orphans(); };
  return (spool_ == nullptr || spool_->has_given_all()) && std::ranges::none_of(cameras_, has_orphans);
}

size_t Uplink::stores_in_reach() const { return stores_.one_to_each_node(std::mem_fn(&StoreLink::up)).size(); }

Announcer::Outlook Uplink::outlook(MachineTime now) const {
  const std::optional<ClockReading> reading = clock_.at(now);
  return {.lineage = spool_ != nullptr ? spool_->lineage() : nullptr,
          .last_words = spool_ != nullptr ? spool_->inheritance().last_words() : std::span<const LastWord>(),
          .has_listed_the_spool = has_listed_the_spool(),
          .spool_unusable = spool_ != nullptr && spool_->has_unusable_file(),
          .began = recovery_.began_by(now),
          .through = std::min(through(now), book_.open_runs_through(pauses_.earliest_sending(now))),
          .present = reading && reading->certified ? reading->latest() : ClusterTime{},
          .expected = expectations_.list(),
          .stills = expectations_.stills()};
}

void Uplink::announce(MachineTime now) {
  for (const auto& [slot, log] : cameras_) book_.note_unsaved(log.name, log.outbox.unsaved());
  if (const std::optional<ClockReading> reading = clock_.at(now)) {
    announcer_.note_time(*reading, now);
    expectations_.date([&](MachineTime time) { return earliest_time_of(time, *reading, now); });
  }
  if (spool_ != nullptr) notes_.maintain(*spool_, has_listed_the_spool());
  announcer_.maintain(outlook(now), now);
}

void Uplink::append(CameraUplink& camera, CameraUplink& log, Entry entry, MachineTime arrived, bool was_draft) {
  const MachineTime now = host_.now();
  if (log.outbox.unsaved().empty()) last_saved_ = now;
  pauses_.note_running(now);
  pauses_.note_frame(now - entry.header.age_us * 1us, now);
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
  eras_.follow(view_);
  if (!stores_.follow(view_)) return;
  review_spread(host_.now());
  route_all();
  // Any store may know whose frames its spool holds, and its next camera may belong at any of them.
  for (const Member& member : view_.members) {
    if (!member.is_arbiter) stores_.to(member);
  }
}

void Uplink::say_goodbye() {
  expectations_.pass_on(host_.now());
  announce(host_.now());
  if (spool_ != nullptr) notes_.write_last(*spool_, stores_in_reach() > 0);
  announcer_.say_goodbye(outlook(host_.now()), host_.now());
}

void Uplink::leave_the_rest_in_the_spool() {
  if (spool_ != nullptr && unspooled_frames() == 0) notes_.write_last(*spool_, false);
}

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
    StoreLink& store = introduce(camera, stores_.to(*member));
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
  StoreRoute chosen(std::move(route), std::move(staying), spread_.needed());
  chosen.spread_over_networks(static_cast<Network>(camera.outbox.slot() % kMostNetworks),
                              std::bind_front(&CameraNameLease::may_write_to, &camera.lease));
  camera.outbox.route_to(std::move(chosen), now);
}

// By each network. Returns the link that is of most use to the camera.
StoreLink& Uplink::introduce(CameraUplink& camera, StoreLink& first) {
  for (StoreLink* store : {&first, first.twin()}) {
    if (store == nullptr) continue;
    store->note_camera();
    if (camera.lease.introduce_to(*store)) bring_up_to_date(camera, *store);
  }
  StoreLink& best = first.best();
  StoreLink* twin = best.twin();
  return twin != nullptr && !camera.lease.may_write_to(best) && twin->answers() && camera.lease.may_write_to(*twin)
             ? *twin
             : best;
}

void Uplink::bring_up_to_date(CameraUplink& camera, StoreLink& store) {
  if (!camera.lease.may_write_to(store)) return;
  for (const Range& range : camera.dropped.ranges()) store.send(Dropped{{camera.outbox.slot(), range}});
}

void Uplink::on_connection_change(StoreLink& store) {
  if (store.up()) eras_.hear(store.era_starts());
  spread_.note_connection();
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

void Uplink::on_catalog(StoreLink& /*store*/, const CalledClosed& called) {
  if (!announcer_.on_called_closed(called)) return;
  for (const auto& [slot, camera] : cameras_) {
    if (camera.observer != nullptr) camera.observer->on_run_called_ended();
  }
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

void Uplink::tick() {
  const MachineTime now = host_.now();
  timer_->set(now + kTick);
  pauses_.note_running(now);
  stores_.maintain(now);
  if (lags_.assess(now, sender_.sends_one_copy())) route_all();
  review_spread(now);
  take_over_spool();
  maintain_cameras(now);
  announce(now);
  // The conductor begins a new era when it hears of a higher one.
  if (eras_.is_reused(view_.era)) clock_.note_used(view_.era + 1, {});
  restamper_.maintain(stores_in_reach());
  keeper_.maintain(view_.members.size() < kCopies);
  sender_.review(lags_.queue(now), [this] { return keeper_.has_room_to_spare(sender_.input_rate()); });
}

void Uplink::maintain_cameras(MachineTime now) {
  const auto reading = clock_.at(now);
  // Live outputs take a Release to mean that no other run will turn up.
  const bool knows_all = spool_ == nullptr || !spool_->more_is_expected();
  std::vector<ClusterTime> edges;
  for (const StoreLink* store : stores_.one_to_each_node(std::mem_fn(&StoreLink::up)))
    edges.push_back(store->at_risk());
  const ClusterTime at_risk = edge_of_history(std::move(edges), reading ? reading->estimate : ClusterTime{});
  for (auto next = cameras_.begin(); next != cameras_.end();) {
    CameraUplink& camera = next->second;
    if (camera.lease.update(now, reading ? std::optional(reading->estimate) : std::nullopt)) {
      camera.must_tell_state = true;
      route(camera, now);  // a grant opens the stores that have yet to answer too
    }
    if (camera.lease.state() == ClaimState::forbidden) camera.drafts.drop_own_orphans();
    if (reading && recovery_.save_orphans(camera, *reading, now)) last_saved_ = now;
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
  report.standby_for.assign(standby_for_.names().begin(), standby_for_.names().end());
  // By store: the age of its slowest camera that can be live, or else of the slowest of all.
  std::map<std::string, std::pair<bool, Duration>> slowest;
  for (CameraReport& camera : report.cameras) {
    const auto outbox = outboxes_.find(camera.name);
    if (outbox == outboxes_.end() || camera.condition == CameraCondition::refused) continue;
    const CameraNameLease& lease = cameras_.at(outbox->second->slot()).lease;
    camera.is_standby = lease.is_standby();
    camera.stands_by = lease.state() == ClaimState::standing_by;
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
    if (stores_.departed(name)) continue;
    std::vector<LinkReport>& links = report.process.links;
    if (store->network() == 0) {
      links.push_back(std::move(link));
      continue;
    }
    link.carried = links.back().carried += link.carried;
    if (!store->is_outdone()) links.back() = std::move(link);
  }
  note_network_without_links(stores_ | std::views::values, report.process.networks, host_.now());
  keep_worst_links(report.process.links);
}

UplinkReport Uplink::report() const {
  const MachineTime now = host_.now();
  UplinkReport report{
      .dropped_frames = dropped_frames_, .lag = lags_.lag_of_best_stores(now), .one_copy = sender_.sends_one_copy()};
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
    std::string cause = store->up() ? store->store_problem() : store->problem();
    if (cause.empty() && store->asks_to_put_off_saving()) cause = "it is short of CPU";
    if (!cause.empty() && !stores_.departed(name)) report.problem += fmt::format("; {}: {}", name, cause);
  }
  return report;
}

}  // namespace framealign
