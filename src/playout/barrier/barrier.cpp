#include "playout/barrier/barrier.h"

#include <algorithm>
#include <map>

#include "cluster/links/view_follower.h"
#include "playout/barrier/output_report.h"
#include "playout/barrier/schedule.h"
#include "playout/barrier/shedding.h"
#include "time/beat/instants.h"
#include "time/clock/day_map.h"
#include "time/clock/time_of_day.h"

namespace framealign {
namespace {

constexpr uint64_t kTicksPerUpkeep = 4;
constexpr size_t kStreamsWorthACredit = 32;  // from one store, in one tick
constexpr uint64_t kTicksPerSparseCredit = 3;
static_assert(2 * kTicksPerSparseCredit * kAdvanceInterval + kFetchBeforeDue < kCreditAhead);
// A link is seen to lag only once the next credit has gone unanswered.
constexpr Duration kTimeToNoticeALapse = (kTicksPerSparseCredit + 1) * kAdvanceInterval;
constexpr uint64_t kTicksPerSecond = 1s / kAdvanceInterval;

// A timer that only ever moves earlier until it fires.
// Its machine has been heard for a while, and the camera's last run has been given to its end.
bool has_all_of_idle_camera(const Feed& feed, MachineTime now) {
  const Progress& given = feed.track.state().progress;
  return !feed.supply.silence(now) && feed.supply.agent() > AgentState::silent && given.ended &&
         given.run >= feed.supply.newest_run();
}

class Alarm {
 public:
  Alarm(Host& host, std::function<void()> ring)
      : timer_(host.make_timer([this, ring = std::move(ring)] {
          when_ = MachineTime::max();
          ring();
        })) {}

  void set_no_later_than(MachineTime when) {
    if (when < when_) timer_->set(when_ = when);
  }

 private:
  std::unique_ptr<Timer> timer_;
  MachineTime when_ = MachineTime::max();
};

std::unique_ptr<Schedule> make_schedule(const Schedule::Parts& parts) {
  return parts.options.mode == OutputMode::complete ? Schedule::complete(parts) : Schedule::live(parts);
}

class Barrier final : public Output, private Feeds::Observer {
 public:
  Barrier(Host& host, OutputOptions options, std::unique_ptr<ClusterClock> clock, std::function<void()> on_ready)
      : host_(host),
        options_(std::move(options)),
        hello_{.name = options_.name, .instance = host.random()},
        clock_(std::move(clock)),
        follower_(host, options_.nodes, hello_, [this] { on_view(); }),
        rules_{.decode_order = options_.decode_order || options_.instant_picture,
               .instant_picture = options_.instant_picture,
               .keep_unaligned = options_.keep_unaligned && options_.mode != OutputMode::live,
               .keep_doubtful = options_.keep_unaligned && options_.mode == OutputMode::live},
        delay_(options_.delay),
        feeds_(host, hello_, follower_.view(), rules_, options_, *this),
        schedule_(make_schedule({options_, follower_.view(), feeds_, rules_, delay_, follower_, host.now()})),
        ready_(host, std::move(on_ready)),
        fetch_(host, [this] { with_time([this](const Now& now) { fetch_missing(now); }); }),
        tick_(host, [this] { tick(); }) {
    tick_.set_no_later_than(host.now());
  }

  Result<> open() {
    if (options_.cursor.empty()) {
      for (const std::string& camera : options_.cameras) {
        if (auto added = add_camera(camera); !added) return added;
      }
      return {};
    }
    return decode_cursor(options_.cursor).and_then([this](Cursor cursor) { return resume(std::move(cursor)); });
  }

  const Group* next() override {
    const auto now = read_time();
    if (!now || !started_ || closed_ || !follow_eras(*now)) return nullptr;
    if (!live() && !to_add_.empty()) {
      add_waiting_cameras(*now);
      advance(*now);
    }
    const Schedule::Next next = schedule_->next(*now);
    if (next.retry) ready_.set_no_later_than(*next.retry);
    if (!next.seal) return nullptr;

    begin_group(next.seal->instant, next.seal->due, live() ? next.seal->era : std::max(era_, next.seal->era));
    const bool was_away = live() && group_.instant > rules_.sealed + kTimeToNoticeALapse;
    // A jump of the time looks like an absence, unless the last group was well before it.
    if (was_away && (group_.era == era_ ||
                     rules_.order.precedes_jumps(era_, rules_.sealed + kTimeToNoticeALapse, rules_.jumped_era)))
      away_until_ = now->cluster.estimate - delay_;
    for (Feed* feed : feeds_.active()) follow_lapse(*feed, was_away, now->machine);
    if (next.seal->too_old) rules_.sealed = group_.instant;
    for (Feed* feed : feeds_.active()) {
      const bool blind_to_its_debts =
          feed->track.has_closed_window() && (feed->supply.blind(now->machine) || !feed->supply.heard_enough());
      if (!feed->track.seal(group_, feed->supply.newest_run(), blind_to_its_debts)) continue;
      if (schedule_->blind(*feed, group_.instant, now->machine)) {
        group_.blind.push_back(&feed->track.camera());
      } else if (!feed->track.came_in_time(group_.instant)) {
        group_.late.push_back(&feed->track.camera());
      }
    }
    finish_group();
    if (schedule_->wants_more_credit(*now)) advance(*now);
    return &group_;
  }

  const Group* close() override {
    if (std::exchange(closed_, true) || !started_) return nullptr;
    // A recorder ends just past a camera that it is still waiting for, so that a gap names what did not come.
    const auto now = read_time();
    const bool is_cut_short = now && schedule_->is_cut_short(*now);
    const auto is_awaited = [&](const Feed* feed) { return feed->patience.has_long_waited(host_.now()); };
    const bool records = is_meant_to_reach_the_present();
    const bool is_behind = is_cut_short || (records && now && !keeps_up(*now));
    if (is_behind || std::ranges::any_of(feeds_.active(), is_awaited)) rules_.sealed += 1ns;
    begin_group(rules_.sealed + 1ns, rules_.sealed + 1ns + delay_, era_);
    for (Feed* feed : feeds_.active()) {
      CameraRelease& track = feed->track;
      follow_lapse(*feed, false, host_.now());
      note_unheard_at_close(*feed, is_cut_short, records);
      // A running camera is bound to have later frames, but a take that is over is meant to be whole.
      if ((is_behind && has_more_to_give(*feed)) || (records && lacks_end_of_take(*feed))) {
        track.close_short(group_, feed->supply.newest_run());
        continue;
      }
      if (is_cut_short && track.missing_end()) track.give_up_end(GapReason::lost, false);
      track.close(group_, feed->supply.newest_run(), !live());
    }
    finish_group();
    say_goodbye();
    return &group_;
  }

  void say_goodbye() override {
    said_goodbye_ = true;
    ++ticks_;  // so that this report, with the last gaps, is the newest
    send_report();
  }

  void note_hole(const std::string& camera, uint64_t frames) override {
    holes_[camera] += frames;
    last_hole_at_ = host_.now();
  }
  void note_written() override { written_ = rules_.sealed; }

  std::vector<std::byte> cursor() const override {
    if (!started_) return {};
    cursor_ = {next_group_, rules_.sealed, era_, delay_, std::move(cursor_.tracks)};
    const auto [released_era, released] = rules_.order.last_released();
    std::tie(cursor_.released_era, cursor_.released) =
        live() ? std::tie(era_, rules_.sealed) : std::tie(released_era, released);
    cursor_.cluster = cluster_;
    cursor_.records = !live() && !schedule_->is_replay();
    cursor_.present_era = std::max(rules_.present_era, rules_.coming_era);
    cursor_.tracks.resize(feeds_.all().size());
    for (const Feed& feed : feeds_.all()) cursor_.tracks[feed.track.camera().number] = feed.track.state();
    for (const auto& [feed, since] : to_add_) {
      CameraRelease added(feed->track.state(), feed->track.camera().number, rules_);
      added.subscribe(start_of(added, rules_.sealed + 1ns, since));
      cursor_.tracks[added.camera().number] = added.state();
    }
    return encode_cursor(cursor_);
  }

  Result<> add_camera(const std::string& name) override { return add_camera_since(name, ClusterTime::max()); }

  Result<> add_camera_since(const std::string& name, ClusterTime since) override {
    if (auto valid = check_name(name); !valid) return failure("the camera's name: {}", valid.error());
    Feed* feed = feeds_.find(name);
    if (feed == nullptr) {
      if (feeds_.all().size() >= kMaxCamerasPerOutput)
        return failure("an output has at most {} cameras", kMaxCamerasPerOutput);
      feed = &feeds_.add({.camera = name});
      schedule_->prepare(feed->track);
    }
    feed->patience.wait_for_machines();
    if (std::ranges::find(to_add_, feed, &Addition::feed) == to_add_.end())
      to_add_.push_back({feed, live() ? ClusterTime::max() : since});
    tick_.set_no_later_than(host_.now());
    return {};
  }

  void drop_camera(const std::string& name) override {
    Feed* feed = feeds_.find(name);
    if (feed == nullptr) return;
    std::erase_if(to_add_, [&](const Addition& each) { return each.feed == feed; });
    feed->track.unsubscribe();
  }

  Result<> set_importance(const std::string& camera, int importance) override {
    Feed* feed = feeds_.find(camera);
    if (feed == nullptr) return failure("{} is given an importance, but is not among the output's cameras", camera);
    if (std::exchange(feed->importance, importance) != importance) shedding_.note_new_ranking();
    return {};
  }

  void set_priority(int8_t priority) override {
    if (std::exchange(options_.priority, priority) != priority) shedding_.note_new_priority();
  }
  void set_join_time(Duration time) override { options_.join_time = time; }

  void fetch(const std::string& camera, RunId run, uint64_t seq, std::function<void(Result<Frame>)> done) override {
    feeds_.find_frame(camera, run, seq, std::move(done));
  }

  bool owes_frames_before(ClusterTime time) override {
    return std::ranges::any_of(feeds_.active(), [&](Feed* feed) {
      CameraRelease& track = feed->track;
      const ClusterTime reached = track.state().progress.last_time;
      const std::optional<CameraRelease::Hole>& hole = track.outlook().hole;
      const bool has_some = track.reach_of_hand() > reached && (!hole || hole->followed);
      const auto expects_some = [&](const CameraFetcher::Holder& holder) {
        return holder.presence && holder.presence->agent == AgentState::alive &&
               holder.presence->outstanding.lists_any(track.state().progress.next(), {UINT64_MAX, 0});
      };
      return track.subscribed() && reached < time &&
             (has_some || std::ranges::any_of(feed->supply.holders(), expects_some));
    });
  }

  void stop_waiting_for_machines() override {
    for (Feed* feed : feeds_.active()) feed->patience.stop_waiting_for_machines();
  }

  void stop_waiting_for_machine_of(const std::string& camera) override {
    if (Feed* feed = feeds_.find(camera)) feed->patience.stop_waiting_for_machines();
  }

  bool has_passed_silent_machine(ClusterTime time) const override {
    return std::ranges::any_of(feeds_.active(), [&](Feed* feed) {
      return feed->track.subscribed() && feed->patience.has_passed_silent_machine() &&
             feed->track.state().progress.last_time < time && !has_all_of_idle_camera(*feed, host_.now());
    });
  }

  std::optional<ClockReading> now() const override {
    const auto behind = schedule_->time_behind(host_.now());
    return behind ? behind : clock_->at(host_.now());
  }
  const View& view() const override { return follower_.view(); }

  bool is_refused() const override { return origin_ == Origin::another_cluster; }

  std::string problem() const override {
    if (is_refused()) return "the cursor is from another cluster, so begin without it; a recording needs a new folder";
    std::string problem = follower_.problem();
    if (problem.empty()) problem = feeds_.problem();
    return problem.empty() && !now() ? "the cluster has no timebase yet; a majority of its seats must be up" : problem;
  }

 private:
  struct Addition {
    Feed* feed = nullptr;
    ClusterTime since;
  };

  enum class Origin : uint8_t { this_cluster, unknown, another_cluster };  // of the cursor

  bool live() const { return options_.mode == OutputMode::live; }

  // Another cluster's cursor would pass over this one's frames, and its times would push this one into a new era.
  void check_origin() {
    if (const auto continues = origin_ == Origin::unknown ? follower_.continues(cluster_) : std::nullopt) {
      origin_ = *continues ? Origin::this_cluster : Origin::another_cluster;
      note_time_used();
      ready_.set_no_later_than(host_.now());
    }
    if (origin_ == Origin::this_cluster && follower_.in_touch()) cluster_ = follower_.cluster();
  }

  void note_time_used() {
    if (origin_ == Origin::this_cluster) clock_->note_used(era_, rules_.sealed);
  }

  static ClusterTime start_of(const CameraRelease& track, ClusterTime usual, ClusterTime since) {
    const ClusterTime earliest = track.owes_nothing() ? ClusterTime(1ns) : track.state().windows.back().to;
    return std::min(usual, std::max(since, earliest));
  }

  bool is_meant_to_reach_the_present() const { return !live() && !schedule_->is_replay() && !options_.knows_its_end; }

  // As near the present as its slowest encoder lets a recorder be.
  bool keeps_up(const Now& now) const {
    Duration lag{};
    for (const Feed* feed : feeds_.active()) lag = std::max(lag, feed->track.lag());
    return rules_.sealed >=
           rewound(view(), now.cluster.estimate, std::min(lag, kEncoderAllowance) + 2 * kRecorderTrail);
  }

  bool lacks_end_of_take(Feed& feed) const {
    const auto has_its_end = [&](const CameraFetcher::Holder& holder) {
      return holder.presence && holder.presence->ended_run.value >= std::max<RunId>(feed.track.state().progress.run, 1);
    };
    if (feed.supply.agent() != AgentState::released && std::ranges::none_of(feed.supply.holders(), has_its_end))
      return false;
    const Progress& stop = feed.track.outlook().stop;
    return (stop.run != 0 && !stop.ended) || has_more_to_give(feed);
  }

  void note_unheard_at_close(Feed& feed, bool is_cut_short, bool records) const {
    CameraRelease& track = feed.track;
    // It has stopped just short of where a silent machine may have begun a run.
    if (const auto silence = feed.supply.silence(host_.now()); silence && is_cut_short)
      track.note_unheard_from(rules_.sealed, silence->of_its_own);
    if (records && feed.supply.may_be_on_a_missing_machine()) track.note_unheard_from(rules_.sealed, false);
    // That one asks for tracks that may not exist, and finds out for itself whether it may lack a camera.
    if (options_.knows_its_end && feed.supply.newest_run() == 0) track.note_unheard_from(ClusterTime::max(), false);
  }

  bool has_more_to_give(Feed& feed) const {
    return feed.track.reach_of_hand() > rules_.sealed || feed.supply.first_on_offer() ||
           feed.supply.newest_run() > feed.track.state().progress.run;
  }

  // Says whether frames can be judged yet.
  bool follow_eras(const Now& now) {
    if (!live()) {
      if (view().era < std::max(now.cluster.era, newest_era_)) return false;  // only its view tells its skip
      judge_again_if(rules_.order.note_present(now.cluster.era, now.cluster.estimate));
    }
    rules_.present_era = now.cluster.era;
    rules_.subscribing_era = subscribing_era(now.cluster.era);
    return true;
  }

  // A recorder that has rewound past a jump goes by the time before it.
  uint32_t subscribing_era(uint32_t present) const {
    if (options_.start) return 0;
    if (live()) return present;
    uint32_t reached = 0;
    for (const Skip& skip : view().skips.items) {
      if (rules_.sealed < skip.to) return is_stand_in(skip) ? skip.era : reached;  // the rewind may have fallen short
      reached = skip.era;
    }
    return present;
  }

  Result<> resume(Cursor cursor) {
    next_group_ = cursor.next_group;
    rules_.sealed = cursor.last_instant;
    era_ = cursor.era;
    if (live()) {
      rules_.era = era_;
    } else {
      rules_.order.note_released(cursor.released_era, cursor.released);
    }
    delay_ = options_.auto_delay ? std::min(cursor.delay, options_.delay) : cursor.delay;
    cluster_ = cursor.cluster;
    if (cursor.records) options_.rewind = 0ns;
    rules_.present_era = cursor.present_era;
    if (cluster_ != 0) origin_ = Origin::unknown;
    note_time_used();
    for (TrackState& state : cursor.tracks) {
      if (feeds_.find(state.camera) != nullptr) return failure("the cursor is damaged");
      state.places.reset();
      Feed& feed = feeds_.add(std::move(state));
      feed.unheard_since = MachineTime::min();
      if (cursor.present_era != 0) feed.track.note_subscribed_by(cursor.present_era);
      schedule_->prepare(feed.track);
      if (!feed.track.owes_nothing()) feeds_.activate(feed);
    }
    started_ = true;
    return {};
  }

  std::optional<Now> read_time() const {
    if (origin_ != Origin::this_cluster) return std::nullopt;
    const MachineTime machine = host_.now();
    const auto cluster = clock_->at(machine);
    return cluster ? std::optional(schedule_->follow({machine, *cluster})) : std::nullopt;
  }

  template <class Work>
  void with_time(Work work) {
    if (const auto now = read_time()) work(*now);
  }

  void on_view() {
    check_origin();
    clock_->follow(follower_.view());
    feeds_.on_view();
    for (const Addition& addition : to_add_) feeds_.connect_ahead(*addition.feed);
    for (const auto& store : feeds_.links()) {
      if (store->up() && store->asked() == 0) on_store_up(*store);  // it came up before there was a view
    }
    judge_again_if(rules_.order.learn_fresh_starts(fresh_starts(view())));
    judge_again_if(rules_.order.learn(view().skips.items));
  }

  void judge_again_if(bool rules_have_changed) {
    if (!rules_have_changed) return;
    for (Feed* feed : feeds_.active()) feed->track.judge_again();
  }

  // Outputs ask in step, so a store sends a frame to all of them while it is in its cache. They ask just after a
  // hand-over, so the answer does not arrive during the next one.
  MachineTime next_tick_time(MachineTime machine) const {
    constexpr Duration kAfterHandOver = 1ms;
    constexpr size_t kMostCamerasInStep = 64;  // larger answers, all at once, would swamp a store
    const auto now = read_time();
    if (!now || feeds_.active().size() > kMostCamerasInStep) return machine + kAdvanceInterval;
    const ClusterTime step((now->cluster.estimate - delay_).time_since_epoch() / kAdvanceInterval * kAdvanceInterval);
    const ClusterTime instant = next_tick(follower_.view(), FrameRate{}, step + kAdvanceInterval);
    return std::clamp(now->when(instant + delay_ + kAfterHandOver), machine + kAdvanceInterval / 2,
                      machine + kAdvanceInterval * 3 / 2);
  }

  void tick() {
    const MachineTime machine = last_tick_ = host_.now();
    // Until the clock answers, each millisecond of waiting would delay the first frame.
    tick_.set_no_later_than(started_ && woken_ ? next_tick_time(machine) : machine + kAdvanceInterval / 10);
    if (++ticks_ % kTicksPerUpkeep == 0) {
      follower_.maintain(machine);
      feeds_.maintain_links(machine);
      check_origin();
    }
    with_time([this](const Now& now) {
      if (closed_) return;
      if (const auto skip = clock_->measure_skip()) judge_again_if(rules_.order.note_measured(*skip));
      const bool renew_credit = !to_add_.empty() || !woken_ || ticks_ % ticks_per_credit() == 0;
      add_waiting_cameras(now);
      schedule_->tick(now);
      if (renew_credit) {
        if (live()) shedding_.review(host_, feeds_, delay_, now.machine);
        advance(now);
      } else {
        fetch_missing(now);
      }
      if (!std::exchange(woken_, true) || !live()) ready_.set_no_later_than(now.machine);
    });
    if (started_ && ticks_ % kTicksPerSecond == 0) {
      feeds_.review_placement(machine);
      send_report();
      note_time_used();
    }
  }

  // Each credit costs every store a turn, so an output that gets little from each of them asks less often.
  // On a lossy path, though, each credit is also what reveals that the last request was lost.
  uint64_t ticks_per_credit() const {
    if (live() && std::ranges::any_of(feeds_.links(), [](const auto& link) { return link->figures().lossy(); }))
      return 1;
    if (shedding_.watchful()) return 1;
    const size_t cameras = std::max<size_t>(feeds_.active().size(), 1);
    return std::clamp<uint64_t>(kStreamsWorthACredit * view().members.size() / cameras, 1, kTicksPerSparseCredit);
  }

  void add_waiting_cameras(const Now& now) {
    if (started_ && to_add_.empty()) return;
    if (!started_ && !live() && !options_.start && view().era < now.cluster.era)
      return;  // only its view tells its skip
    const ClusterTime start = schedule_->start_for_camera(now, !started_);
    if (!std::exchange(started_, true)) rules_.sealed = start - 1ns;
    for (const auto& [feed, since] : std::exchange(to_add_, {})) {
      feed->track.subscribe(start_of(feed->track, start, since));
      feeds_.activate(*feed);
    }
  }

  void advance(const Now& now) {
    fetch_missing(now);
    feeds_.advance(credit(now), now.machine);
  }

  Advance credit(const Now& now) {
    rules_.oldest_in_time = live() ? oldest_in_time(delay_) : kMaxLiveAge;
    const auto [since, until] = schedule_->credit(now);
    return {.since = since,
            .until = until,
            .in_time_below = arrival_age(rules_.oldest_in_time),
            .priority = options_.priority,
            .replay = schedule_->is_replay()};
  }

  void fetch_missing(const Now& now) {
    for (Feed* feed : feeds_.active()) {
      const auto missing = feed->supply.first_on_offer();
      if (!missing) continue;
      const MachineTime needed_by = schedule_->needed_by(feed->track.time_before(*missing), now);
      const auto again = feed->supply.fetch_missing(now.machine, needed_by, schedule_->fetch_limit());
      // The next tick looks anyway.
      if (again && *again < now.machine + kAdvanceInterval) fetch_.set_no_later_than(*again);
    }
  }

  void on_entry(const Entry& entry) override {
    newest_era_ = std::max(newest_era_, entry.header.era);
    // Reading the clock for each frame is costly, and a recent reading tells due times just as well.
    if (!recent_) return;
    if (const auto ready = schedule_->ready_time(entry.header, *recent_)) ready_.set_no_later_than(*ready);
  }

  void on_notices() override {
    with_time([this](const Now& now) {
      recent_ = now;
      fetch_missing(now);
      if (schedule_->on_notices(now)) ready_.set_no_later_than(now.machine);
    });
  }

  void on_store_up(ReaderLink& store) override {
    if (!started_) return;
    with_time([&](const Now& now) { store.advance(credit(now), now.machine); });
  }

  ClusterTime cluster_time_of(MachineTime time, MachineTime now) const {
    return clock_->at(now).value_or(ClockReading{}).estimate - (now - time);
  }

  void follow_lapse(Feed& feed, bool was_away, MachineTime now) const {
    CameraRelease& track = feed.track;
    if (const auto at = std::exchange(feed.stores_forgot_at, std::nullopt))
      track.note_forgetful_stores(cluster_time_of(*at, now));
    const auto silence = feed.supply.silence(now);
    track.note_unheard_from(silence ? cluster_time_of(silence->since, now) - kEncoderAllowance : ClusterTime::max(),
                            silence && silence->of_its_own);
    const ClusterTime instant = live() ? group_.instant : ClusterTime{};
    const bool just_woke = now - last_tick_ > kTimeToNoticeALapse;  // so its links only seem to keep up
    if (was_away || just_woke) {
      track.begin_lapse(rules_.sealed);
    } else if (track.misses_next_frame() && feed.supply.seems_cut_off(instant, now)) {
      // The stores had spoken of the frames that fell due a little after they were last heard.
      const Duration unnoticed = kTimeToNoticeALapse - (live() ? delay_ - rules_.oldest_in_time : 0ns);
      track.begin_lapse(std::max(rules_.sealed - unnoticed, ClusterTime{}));
    }
    if (!track.in_lapse() || just_woke || feed.supply.unheard_at(instant, now, follower_.in_touch())) return;
    // A horizon is the time of a bundle's first frame.
    const Duration longest_bundle = track.state().progress.rate.period() * static_cast<int64_t>(kMaxBundleFrames);
    const ClusterTime horizon = feed.supply.horizon();
    track.end_lapse(std::max(horizon == ClusterTime{} ? horizon : horizon + longest_bundle, away_until_));
  }

  void begin_group(ClusterTime instant, ClusterTime due, uint32_t era) {
    invariant(instant > rules_.sealed);
    group_.begin(next_group_++, instant, due, era);
  }

  void finish_group() {
    rules_.sealed = group_.instant;
    era_ = live() ? group_.era : std::max(era_, group_.era);
    if (!live() && !group_.frames.empty()) judge_again_if(rules_.order.note_released(group_.era, group_.instant));
    frames_released_ += group_.frames.size();
    gaps_.count(group_);
    feeds_.retire_finished();
  }

  void send_report() {
    if (const auto latest = report()) follower_.report(*latest);
  }

  std::optional<OutputReport> report() override {
    if (!started_ || !options_.listed || origin_ != Origin::this_cluster) return std::nullopt;
    OutputReport report{options_.name,
                        hello_.instance,
                        ticks_,
                        !live(),
                        delay_,
                        written_.value_or(rules_.sealed),
                        static_cast<uint32_t>(feeds_.active().size()),
                        frames_released_};
    report.gaps = gaps_.totals();
    for (const auto& [camera, frames] : holes_) report.holes.push_back({camera, frames});
    if (last_hole_at_) report.since_a_hole = host_.now() - *last_hole_at_;
    report.stream_latency = options_.stream_latency;
    report.priority = options_.priority;
    report.depends_on_one_node = clock_->depends_on_one_node();
    report.replay = schedule_->is_replay() && !options_.knows_its_end;
    const MachineTime machine = host_.now();
    report.process = {machine - began_, said_goodbye_, host_.kernel_lacks()};
    const auto time = live() ? now() : std::nullopt;
    add_supply(report, feeds_, time ? std::optional(time->estimate - delay_) : std::nullopt, machine);
    return report;
  }

  Host& host_;
  OutputOptions options_;
  Hello hello_;
  std::unique_ptr<ClusterClock> clock_;
  ViewFollower follower_;
  ReleaseRules rules_;
  Duration delay_;
  Feeds feeds_;
  std::unique_ptr<Schedule> schedule_;
  Shedding shedding_;
  std::vector<Addition> to_add_;
  std::optional<Now> recent_;
  Group group_;
  mutable Cursor cursor_;     // kept only for its memory: a gateway asks for a cursor with every group
  ClusterTime away_until_{};  // it took no group until then, so its lapses stand whatever the stores say
  uint64_t cluster_ = 0;
  Origin origin_ = Origin::this_cluster;
  uint64_t next_group_ = 0;
  uint32_t era_ = 0;
  uint32_t newest_era_ = 0;  // of any frame that has come
  std::map<std::string, uint64_t> holes_;
  std::optional<MachineTime> last_hole_at_;
  std::optional<ClusterTime> written_;
  uint64_t frames_released_ = 0;
  GapTally gaps_;
  uint64_t ticks_ = 0;
  MachineTime last_tick_ = host_.now();
  bool started_ = false;
  bool woken_ = false;
  bool closed_ = false;
  bool said_goodbye_ = false;
  MachineTime began_ = host_.now();
  Alarm ready_;
  Alarm fetch_;
  Alarm tick_;
};

}  // namespace

Result<std::unique_ptr<Output>> start_barrier(Host& host, const OutputOptions& options,
                                              std::function<void()> on_ready) {
  return check_options(options)
      .and_then([&] { return ClusterClock::start(host, options.clock); })
      .and_then([&](std::unique_ptr<ClusterClock> clock) {
        auto barrier = std::make_unique<Barrier>(host, options, std::move(clock), std::move(on_ready));
        return barrier->open().and_then([&]() -> Result<std::unique_ptr<Output>> {
          for (const auto& [camera, importance] : options.importance) {
            if (auto set = barrier->set_importance(camera, importance); !set) return tl::unexpected(set.error());
          }
          return std::move(barrier);
        });
      });
}

}  // namespace framealign
