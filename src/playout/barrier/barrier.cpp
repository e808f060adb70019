#include "playout/barrier/barrier.h"

#include <algorithm>
#include <list>
#include <map>

#include "cluster/links/hold_keeper.h"
#include "cluster/links/view_follower.h"
#include "playout/barrier/live/absences.h"
#include "playout/barrier/live/owed_references.h"
#include "playout/barrier/live/schedule.h"
#include "playout/barrier/output_report.h"
#include "playout/barrier/supply/shared_links.h"
#include "playout/barrier/supply/shedding.h"
#include "playout/barrier/supply/testimony.h"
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
// As a show opens, every camera sends a keyframe at once, and a short delay has no time for fresh memory.
constexpr size_t kUsualKeyframeBytes = size_t{256} << 10;
constexpr size_t kMostReadiedBytes = size_t{16} << 20;

// A timer that only ever moves earlier until it fires.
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

FeedOptions feed_options(const OutputOptions& options) {
  return {.nodes = options.nodes,
          .relays = options.relays,
          .both_holders = options.both_holders,
          .decode_rough = options.decode_rough};
}

class Barrier final : public Output, private Feeds::Observer {
 public:
  Barrier(Host& host, OutputOptions options, std::unique_ptr<ClusterClock> clock, std::function<void()> on_ready,
          const SharedLinks* shared)
      : host_(host),
        shared_(shared),
        options_(std::move(options)),
        hello_{.name = options_.name, .instance = host.random()},
        clock_(std::move(clock)),
        follower_(host, options_.nodes, hello_, [this] { on_view(); }),
        rules_{.decode_order = options_.decode_order || options_.instant_picture,
               .instant_picture = options_.instant_picture,
               .keep_doubtful = options_.keep_unaligned},
        delay_(options_.delay),
        feeds_(host, hello_, follower_.view(), rules_, feed_options(options_), *this),
        schedule_({options_, follower_.view(), feeds_, rules_, delay_, follower_, host.now()}),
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
    if (!now || !started_ || closed_) {
      absences_.expect_call_at(MachineTime::max());
      return nullptr;
    }
    note_any_standstill(now->machine);
    rules_.present_era = rules_.subscribing_era = now->cluster.era;
    rules_.late_references_after = late_reach() > 0ns
                                       ? std::max(rules_.sealed - late_reach(), too_old_at(now->cluster) + kUsualMargin)
                                       : ClusterTime::max();
    const Schedule::Next next = schedule_.next(*now);
    if (next.retry) ready_.set_no_later_than(*next.retry);
    if (!next.seal) {
      absences_.expect_call_at(next.retry.value_or(MachineTime::max()));
      return nullptr;
    }

    begin_group(next.seal->instant, next.seal->due, next.seal->era);
    const bool was_away = group_.instant > rules_.sealed + kTimeToNoticeALapse;
    // A jump of the time looks like an absence, unless the last group was well before it.
    const bool only_jumps = was_away && group_.era != era_ &&
                            !rules_.order.precedes_jumps(era_, rules_.sealed + kTimeToNoticeALapse, rules_.jumped_era);
    if (was_away && !only_jumps) away_until_ = now->cluster.estimate - delay_;
    follow_lapses(was_away || has_just_resumed_, now->machine);
    note_any_absence(*now);
    if (next.seal->too_old) rules_.sealed = group_.instant;
    for (Feed* feed : feeds_.active()) seal(*feed, only_jumps, now->machine);
    owed_references_.remove_if([this](OwedReferences& owed) { return owed.add_to(group_); });
    finish_group();
    return &group_;
  }

  const Group* close() override {
    if (std::exchange(closed_, true) || !started_) return nullptr;
    begin_group(rules_.sealed + 1ns, rules_.sealed + 1ns + delay_, era_);
    follow_lapses(false, host_.now());
    for (Feed* feed : feeds_.active()) feed->track.close(group_, feed->supply.newest_run());
    finish_group();
    say_goodbye();
    if (hold_ != 0) release_.emplace(host_, hold_, options_.name, options_.client).release_if_vacant();
    return &group_;
  }

  bool is_saying_goodbye() const override { return release_ && !release_->has_no_more_to_say(); }

  void say_goodbye() override {
    said_goodbye_ = true;
    ++ticks_;  // so that this report, with the last gaps, is the newest
    send_report();
  }

  std::vector<std::byte> cursor() const override {
    if (!started_) return {};
    cursor_ = {next_group_, rules_.sealed, era_, delay_, std::move(cursor_.tracks)};
    std::tie(cursor_.released_era, cursor_.released) = std::tie(era_, rules_.sealed);
    cursor_.cluster = cluster_;
    cursor_.hold = hold_;
    cursor_.present_era = std::max(rules_.present_era, rules_.coming_era);
    cursor_.tracks.resize(feeds_.all().size());
    for (const Feed& feed : feeds_.all()) {
      TrackState& state = cursor_.tracks[feed.track.camera().number] = feed.track.state();
      state.lapse = feed.track.blame().lapse_for_cursor();
    }
    for (const Feed* feed : to_add_) {
      CameraRelease added(feed->track.state(), feed->track.camera().number, rules_);
      added.subscribe(rules_.sealed + 1ns);
      cursor_.tracks[added.camera().number] = added.state();
    }
    return encode_cursor(cursor_);
  }

  Result<> add_camera(const std::string& name) override {
    if (auto valid = check_name(name); !valid) return failure("the camera's name: {}", valid.error());
    Feed* feed = feeds_.find(name);
    if (feed == nullptr) {
      if (feeds_.all().size() >= kMaxCamerasPerOutput)
        return failure("an output has at most {} cameras", kMaxCamerasPerOutput);
      feed = &feeds_.add({.camera = name});
    }
    if (std::ranges::find(to_add_, feed) == to_add_.end()) to_add_.push_back(feed);
    tick_.set_no_later_than(host_.now());
    return {};
  }

  void drop_camera(const std::string& name) override {
    Feed* feed = feeds_.find(name);
    if (feed == nullptr) return;
    std::erase(to_add_, feed);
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
  void set_late_reach(Duration reach) override { options_.late_reach = reach; }

  std::vector<EntryHeader> frames_in_hand(const std::string& camera) override {
    const Feed* feed = feeds_.find(camera);
    return feed != nullptr ? feed->track.hand().frames() : std::vector<EntryHeader>();
  }

  void fetch(const std::string& camera, RunId run, uint64_t seq, std::function<void(Result<Frame>)> done) override {
    feeds_.find_frame(camera, run, seq, std::move(done));
  }

  std::optional<ClockReading> now() const override {
    const auto behind = schedule_.time_behind(host_.now());
    return behind ? behind : clock_->at(host_.now());
  }
  const View& view() const override { return follower_.view(); }

  bool is_refused() const override { return origin_ == Origin::another_cluster; }

  std::string problem() const override {
    if (is_refused()) return "the cursor is from another cluster, so begin without it; a recording needs a new folder";
    std::string problem = follower_.problem();
    if (problem.empty()) problem = feeds_.problem();
    if (problem.empty() && shared_ != nullptr) problem = shared_->feeds.problem_of_links();
    return problem.empty() && !now() ? "the cluster has no timebase yet; a majority of its seats must be up" : problem;
  }

 private:
  enum class Origin : uint8_t { this_cluster, unknown, another_cluster };  // of the cursor

  Duration late_reach() const { return rules_.decode_order ? late_reach_at(delay_, options_.late_reach) : 0ns; }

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

  Result<> resume(Cursor cursor) {
    next_group_ = cursor.next_group;
    rules_.sealed = cursor.last_instant;
    era_ = cursor.era;
    rules_.era = era_;
    delay_ = options_.auto_delay ? std::min(cursor.delay, options_.delay) : cursor.delay;
    cluster_ = cursor.cluster;
    hold_ = cursor.hold;
    rules_.present_era = cursor.present_era;
    if (cluster_ != 0) origin_ = Origin::unknown;
    note_time_used();
    for (TrackState& state : cursor.tracks) {
      if (feeds_.find(state.camera) != nullptr) return failure("the cursor is damaged");
      state.places.reset();
      Feed& feed = feeds_.add(std::move(state));
      if (cursor.present_era != 0) feed.track.note_subscribed_by(cursor.present_era);
      if (!feed.track.owes_nothing()) feeds_.activate(feed);
      if (!rules_.decode_order && feed.track.state().progress.inside_bundle()) owe_references(feed.track);
    }
    started_ = has_just_resumed_ = true;
    return {};
  }

  void owe_references(const CameraRelease& track) {
    owed_references_.emplace_back(track, rules_, [this, &track](Position frame, FrameFinder::Done done) {
      feeds_.find_frame(track.camera().name, frame.run, frame.index, std::move(done));
    });
  }

  std::optional<Now> read_time() {
    if (origin_ != Origin::this_cluster) return std::nullopt;
    const MachineTime machine = host_.now();
    const auto cluster = clock_->at(machine);
    return cluster ? std::optional(schedule_.follow({machine, *cluster})) : std::nullopt;
  }

  template <class Work>
  void with_time(Work work) {
    if (const auto now = read_time()) work(*now);
  }

  void on_view() {
    check_origin();
    clock_->follow(follower_.view());
    feeds_.on_view();
    for (const Feed* feed : to_add_) feeds_.connect_ahead(*feed);
    for (const auto& store : feeds_.links()) {
      if (store->up() && store->asked() == 0) on_store_up(*store);  // it came up before there was a view
    }
    judge_again_if(rules_.order.learn_fresh_starts(view()));
    judge_again_if(rules_.order.learn(view().skips));
  }

  void judge_again_if(bool rules_have_changed) {
    if (!rules_have_changed) return;
    for (Feed* feed : feeds_.active()) feed->track.judge_again();
  }

  // Outputs ask in step, so a store sends a frame to all of them while it is in its cache. They ask just after a
  // hand-over, so the answer does not arrive during the next one.
  MachineTime next_tick_time(MachineTime machine) {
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
    const MachineTime machine = host_.now();
    note_any_standstill(machine);
    last_tick_ = machine;
    // Until the clock answers, each millisecond of waiting would delay the first frame.
    tick_.set_no_later_than(started_ && woken_ ? next_tick_time(machine) : machine + kAdvanceInterval / 10);
    if (++ticks_ % kTicksPerUpkeep == 0) {
      follower_.maintain(machine);
      feeds_.maintain_links(machine);
      check_origin();
      if (release_) release_->maintain(follower_.view());
    }
    with_time([this](const Now& now) {
      if (closed_) return;
      if (const auto skip = clock_->measure_skip()) judge_again_if(rules_.order.note_measured(*skip));
      const bool renew_credit = !to_add_.empty() || !woken_ || ticks_ % ticks_per_credit() == 0;
      add_waiting_cameras(now);
      schedule_.tick(now);
      if (renew_credit) {
        shedding_.review(host_, feeds_, delay_, now.machine);
        advance(now);
      } else {
        fetch_missing(now);
      }
      if (!std::exchange(woken_, true)) ready_.set_no_later_than(now.machine);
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
    if (std::ranges::any_of(feeds_.links(), [](const auto& link) { return link->figures().lossy(); })) return 1;
    if (shedding_.watchful()) return 1;
    const size_t cameras = std::max<size_t>(feeds_.active().size(), 1);
    return std::clamp<uint64_t>(kStreamsWorthACredit * view().members.size() / cameras, 1, kTicksPerSparseCredit);
  }

  void add_waiting_cameras(const Now& now) {
    if (started_ && to_add_.empty()) return;
    if (!started_ && delay_ <= kShortDelay)
      host_.ready_memory(std::min(to_add_.size() * kUsualKeyframeBytes, kMostReadiedBytes));
    const ClusterTime start = schedule_.start_for_camera(now, !started_);
    if (!std::exchange(started_, true)) rules_.sealed = start - 1ns;
    for (Feed* feed : std::exchange(to_add_, {})) {
      feed->track.subscribe(start);
      feeds_.activate(*feed);
    }
  }

  void advance(const Now& now) {
    fetch_missing(now);
    feeds_.advance(credit(now), now.machine);
  }

  Advance credit(const Now& now) {
    rules_.oldest_in_time = oldest_in_time(delay_);
    const auto [since, until] = schedule_.credit(now);
    return {.since = since,
            .until = until,
            .in_time_below = arrival_age(rules_.oldest_in_time),
            .priority = options_.priority,
            .late_reach_ms = static_cast<uint16_t>(shedding_.watchful() ? 0 : late_reach() / 1ms)};
  }

  void fetch_missing(const Now& now) {
    const auto needed_by = [&](ClusterTime instant) { return schedule_.needed_by(instant, now); };
    if (const auto again = feeds_.fetch_missing(now.machine, needed_by)) fetch_.set_no_later_than(*again);
  }

  void on_entry(const Entry& entry) override {
    // Reading the clock for each frame is costly, and a recent reading tells due times just as well.
    if (!recent_) return;
    if (const auto ready = schedule_.ready_time(entry.header, *recent_)) ready_.set_no_later_than(*ready);
  }

  void on_notices(const Notices& notices) override {
    rules_.ages_unsure_through = std::max(rules_.ages_unsure_through, notices.ages_unsure_through);
    with_time([this](const Now& now) {
      recent_ = now;
      fetch_missing(now);
    });
  }

  void on_store_up(ReaderLink& store) override {
    if (!started_) return;
    with_time([&](const Now& now) { store.advance(credit(now), now.machine); });
  }

  // As it comes into this process.
  const CameraFetcher& outer_supply(const Feed& feed) const {
    const Feed* outer = shared_ != nullptr ? shared_->feeds.find(feed.track.camera().name) : nullptr;
    return outer != nullptr && !outer->supply.holders().empty() ? outer->supply : feed.supply;
  }

  bool has_just_woken(MachineTime now) const { return now - last_tick_ > kTimeToNoticeALapse; }

  void note_any_standstill(MachineTime now) {
    if (has_just_woken(now)) absences_.note_standstill({last_tick_ + kAdvanceInterval, now});
  }

  void note_any_absence(const Now& now) {
    const ClusterTime falling_due = now.cluster.estimate - delay_;
    std::optional<MachineTime> resumed_from;
    if (std::exchange(has_just_resumed_, false)) resumed_from = now.machine - (falling_due - rules_.sealed);
    for (const auto& [from, until] : absences_.end_with_group(now.machine, rules_.era, resumed_from)) {
      // It takes a moment to ask for what comes next.
      const ClusterTime through = falling_due - (now.machine - until) + kUsualMargin;
      for (Feed* feed : feeds_.active()) feed->track.blame().note_absence(falling_due - (now.machine - from), through);
    }
  }

  void follow_lapses(bool was_away, MachineTime now) {
    for (Feed* feed : feeds_.active()) follow_lapse(*feed, was_away, now);
  }

  void follow_lapse(Feed& feed, bool was_away, MachineTime now) {
    CameraRelease& track = feed.track;
    track.note_unheard_from(feed.supply.unlisted_runs().from, feed.supply.unlisted_runs().of_its_own_source);
    const ClusterTime instant = group_.instant;
    const bool just_woke = has_just_woken(now);  // so its links only seem to keep up
    if (was_away || just_woke) {
      track.blame().begin_lapse(rules_.sealed);
    } else if (track.misses_next_frame() && feed.supply.seems_cut_off(instant, now)) {
      // The stores had spoken of the frames that fell due a little after they were last heard.
      const Duration unnoticed = kTimeToNoticeALapse - (delay_ - rules_.oldest_in_time);
      track.blame().begin_lapse(std::max(rules_.sealed - unnoticed, ClusterTime{}));
    }
    gather_testimony(feed, now);
    if (!track.blame().in_lapse() || just_woke || feed.supply.unheard_at(instant, now, follower_.in_touch())) return;
    const bool was_stopped = away_until_ > track.state().lapse.from;
    if (was_stopped && may_have_forgotten_runs(outer_supply(feed), lost_touch_at(track, now)))
      track.runs().note_forgotten_runs();
    // They may have said so while the output was still at its place from before the lapse.
    for (const CameraFetcher::Holder& holder : feed.supply.holders()) {
      if (holder.listening_since) track.blame().note_store_began(now - *holder.listening_since, instant);
    }
    // Stores take the last frames before a jump of the time for older than they are.
    for (const Skip& skip : follower_.view().skips)
      track.blame().note_ages_unknown_through(std::min(skip.to + kJumpNotice, instant));
    // A horizon is the time of a bundle's first frame.
    const Duration longest_bundle = track.state().progress.rate.period() * static_cast<int64_t>(kMaxBundleFrames);
    const ClusterTime horizon = feed.supply.horizon();
    track.blame().end_lapse(horizon == ClusterTime{} ? horizon : horizon + longest_bundle);
  }

  MachineTime lost_touch_at(const CameraRelease& track, MachineTime now) const {
    return now - (group_.instant - track.state().lapse.from);
  }

  void gather_testimony(Feed& feed, MachineTime now) const {
    CameraRelease& track = feed.track;
    if (!closed_ && !track.blame().in_lapse() && !track.misses_next_frame()) return;
    track.blame().note_spoken_through(spoken_through(feed.supply, now));
    track.blame().note_spoken_past_hand(have_spoken_past(feed.supply, track.hand().last_by(group_.instant)));
  }

  void begin_group(ClusterTime instant, ClusterTime due, uint32_t era) {
    invariant(instant > rules_.sealed);
    group_.begin(next_group_++, instant, due, era);
  }

  void seal(Feed& feed, bool only_jumps, MachineTime now) {
    const Progress& progress = feed.track.state().progress;
    // Across a jump of the time, a camera and its stores seem far behind though nothing is due yet.
    const bool is_in_step = only_jumps && progress.last_time + progress.rate.period() > rules_.sealed;
    const bool blind_to_its_debts =
        feed.track.has_closed_window() && (feed.supply.blind(now) || !feed.supply.heard_enough());
    if (!feed.track.seal(group_, feed.supply.newest_run(), blind_to_its_debts) || is_in_step) return;
    if (!feed.track.blame().encoder_is_slow() && feed.supply.blind_to(group_.instant)) {
      group_.blind.push_back(&feed.track.camera());
    } else if (!feed.track.came_in_time(group_.instant)) {
      group_.late.push_back(&feed.track.camera());
    }
  }

  void finish_group() {
    rules_.sealed = group_.instant;
    era_ = group_.era;
    frames_released_ += group_.frames.size();
    gaps_.count(group_, OutputMode::live);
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
                        false,
                        delay_,
                        rules_.sealed,
                        static_cast<uint32_t>(feeds_.active().size()),
                        frames_released_};
    report.gaps = gaps_.totals();
    report.freezes = gaps_.freezes(view(), host_.now());
    report.stream_latency = options_.stream_latency;
    report.priority = options_.priority;
    report.depends_on_one_node = clock_->depends_on_one_node();
    const MachineTime machine = host_.now();
    report.process = {machine - began_, said_goodbye_, host_.kernel_lacks()};
    const auto time = now();
    add_supply(report, feeds_, time ? std::optional(time->estimate - delay_) : std::nullopt, machine);
    if (shared_ != nullptr) {
      report.process.links = shared_->reports;
      note_network_without_links(shared_->feeds.links(), report.process.networks, machine);
    }
    return report;
  }

  Host& host_;
  const SharedLinks* shared_;
  OutputOptions options_;
  Hello hello_;
  std::unique_ptr<ClusterClock> clock_;
  ViewFollower follower_;
  ReleaseRules rules_;
  Duration delay_;
  Feeds feeds_;
  Schedule schedule_;
  Shedding shedding_;
  std::vector<Feed*> to_add_;
  std::list<OwedReferences> owed_references_;
  std::optional<Now> recent_;
  Group group_;
  HoldId hold_ = 0;  // of the complete output whose cursor it began from; it lasts until close()
  std::optional<HoldKeeper> release_;
  mutable Cursor cursor_;     // kept only for its memory: a gateway asks for a cursor with every group
  ClusterTime away_until_{};  // it took no group until then
  uint64_t cluster_ = 0;
  Origin origin_ = Origin::this_cluster;
  uint64_t next_group_ = 0;
  uint32_t era_ = 0;
  uint64_t frames_released_ = 0;
  GapTally gaps_;
  uint64_t ticks_ = 0;
  MachineTime last_tick_ = host_.now();
  bool started_ = false;
  bool has_just_resumed_ = false;  // so it has stood still, however briefly
  bool woken_ = false;
  bool closed_ = false;
  bool said_goodbye_ = false;
  MachineTime began_ = host_.now();
  Absences absences_{began_};
  Alarm ready_;
  Alarm fetch_;
  Alarm tick_;
};

}  // namespace

Result<std::unique_ptr<Output>> start_barrier(Host& host, const OutputOptions& options, std::function<void()> on_ready,
                                              const SharedLinks* shared) {
  invariant(options.mode == OutputMode::live);
  return check_options(options)
      .and_then([&] { return ClusterClock::start(host, options.clock); })
      .and_then([&](std::unique_ptr<ClusterClock> clock) {
        auto barrier = std::make_unique<Barrier>(host, options, std::move(clock), std::move(on_ready), shared);
        return barrier->open().and_then([&]() -> Result<std::unique_ptr<Output>> {
          for (const auto& [camera, importance] : options.importance) {
            if (auto set = barrier->set_importance(camera, importance); !set) return tl::unexpected(set.error());
          }
          return std::move(barrier);
        });
      });
}

}  // namespace framealign
