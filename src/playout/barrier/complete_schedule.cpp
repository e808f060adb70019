#include <algorithm>

#include "cluster/links/placement.h"
#include "playout/barrier/schedule.h"
#include "playout/barrier/timing.h"
#include "time/clock/time_of_day.h"

namespace framealign {
namespace {

constexpr Duration kHeartbeatInterval = 100ms;
// A camera that was given up on may come back with more old frames than fit in hand. Groups this close name them.
constexpr Duration kSweepStep = 1us;
// How far ahead it reads: little at first, for a quick first frame, and less when there are many cameras.
constexpr Duration kFirstReadAhead = 100ms;
constexpr Duration kLeastReadAhead = 250ms;
constexpr Duration kMostReadAhead = 1s;
constexpr Duration kReadAheadOfAllCameras = 64s;
constexpr size_t kFetchLimit = 128;

// Seals an instant once every camera's watermark has passed it.
class CompleteSchedule final : public Schedule {
 public:
  explicit CompleteSchedule(const Parts& parts) : parts_(parts) {}

  ClusterTime start_for_camera(const Now& now, bool first) override {
    if (!first) return parts_.rules.sealed + 1ns;
    const OutputOptions& options = parts_.options;
    const Duration back = options.rewind + (now.machine - parts_.opened_at);
    return std::max(options.start.value_or(rewound(parts_.view, now.cluster.estimate, back)), ClusterTime(1ns));
  }

  void prepare(CameraRelease& /*track*/) override {}

  Credit credit(const Now& now) override {
    asked_until_ = std::max(asked_until_, wanted_until(now));
    return {ClusterTime{}, asked_until_};
  }

  bool wants_more_credit(const Now& now) override {
    return wanted_until(now) > asked_until_ + std::max(read_ahead() / 4, 2 * kAdvanceInterval);
  }

  MachineTime needed_by(ClusterTime /*instant*/, const Now& /*now*/) const override { return MachineTime::max(); }
  size_t fetch_limit() const override { return kFetchLimit; }

  void tick(const Now& now) override {
    has_caught_up_ = has_caught_up_ || is_near_present(now);
    review(now, false);
  }
  bool on_notices(const Now& now) override { return review(now, true); }

  std::optional<MachineTime> ready_time(const EntryHeader& /*header*/, const Now& now) const override {
    return now.machine;
  }

  Next next(const Now& now) override {
    const ClusterTime sealed = parts_.rules.sealed;
    ClusterTime watermark = ClusterTime::max();
    ClusterTime event = ClusterTime::max();
    Duration least_step = kHeartbeatInterval;
    for (Feed* feed : parts_.feeds.active()) {
      if (!feed->track.subscribed()) continue;
      if (const auto drop = feed->track.drop_possible_at()) {
        event = std::min(event, *drop);
        continue;
      }
      if (awaits_lead_in(*feed, now.machine)) return {};
      const CameraRelease::Outlook& outlook = feed->track.outlook();
      const bool sweep = feed->track.holds_overtaken_entries();
      if (sweep) least_step = kSweepStep;
      watermark = std::min(watermark, sweep ? std::max(outlook.watermark, sealed + kSweepStep) : outlook.watermark);
      event = std::min({event, outlook.release.value_or(event), feed->track.unannounced_start().value_or(event)});
    }
    if (watermark != ClusterTime::max() || event != ClusterTime::max()) {
      idle_since_.reset();
    } else {
      watermark = watermark_without_cameras(now);
    }
    event = std::max(event, sealed + 1ns);
    if (event <= watermark) return {Seal{event, now.cluster.estimate}};
    if (watermark >= sealed + least_step) return {Seal{watermark, now.cluster.estimate}};
    return {};
  }

  // One that was rewound records from when it has caught up.
  bool is_replay() const override { return parts_.options.start || (parts_.options.rewind > 0ns && !has_caught_up_); }

  // A recorder is meant to end near the present, and a replay wherever it is closed, unless it is stuck there.
  bool is_cut_short(const Now& now) const override {
    const auto is_awaited = [&](const Feed* feed) { return feed->patience.has_long_waited(now.machine); };
    const bool is_stuck = !parts_.options.start && std::ranges::any_of(parts_.feeds.active(), is_awaited);
    return (!is_replay() || is_stuck) && !parts_.options.knows_its_end && !is_near_present(now);
  }

 private:
  struct Place {
    MachineTime machine;
    ClusterTime sealed;
  };

  // One that has dropped its cameras keeps its distance from the present, so that the next one goes on from there.
  ClusterTime watermark_without_cameras(const Now& now) {
    const ClusterTime latest = now.cluster.estimate - kEncoderAllowance;
    if (parts_.feeds.all().empty()) return latest;
    if (!idle_since_) idle_since_ = Place{now.machine, parts_.rules.sealed};
    return std::min(latest, idle_since_->sealed + (now.machine - idle_since_->machine));
  }

  // The frames that lead up to an instant picture are not owed, so the watermark passes any that have yet to come.
  // Those on a store's disk come after later ones from its memory, and are known of only from its answer.
  bool awaits_lead_in(Feed& feed, MachineTime now) const {
    const std::optional<ClusterTime> start = feed.track.unannounced_start();
    if (!parts_.rules.instant_picture || !start) return false;
    const size_t told = feed.supply.told_where_to_start();
    const bool holders_may_be_unheard = feed.supply.holders().size() - told >= kCopies;
    const bool may_be_untold = told == 0 || (holders_may_be_unheard && !feed.track.has_first_keyframe());
    if (may_be_untold && now - feed.activated_at < kAbsenceWait) return true;
    if (told == 0 && feed.supply.deliveries() > 0) return true;
    const std::optional<Position> offer = feed.supply.first_on_offer();
    return offer && feed.track.time_before(*offer) < *start;
  }

  Duration read_ahead() const {
    const auto cameras = static_cast<int64_t>(std::max<size_t>(parts_.feeds.active().size(), 1));
    return std::clamp(kReadAheadOfAllCameras / cameras, kLeastReadAhead, kMostReadAhead);
  }

  ClusterTime wanted_until(const Now& now) {
    const ClusterTime sealed = parts_.rules.sealed;
    if (!began_at_) began_at_ = sealed;
    const Duration ahead = std::min(read_ahead(), kFirstReadAhead + 4 * std::min(sealed - *began_at_, kMostReadAhead));
    return std::max(std::min(sealed + ahead, now.cluster.estimate - kRecorderTrail), ClusterTime(1ns));
  }

  bool is_near_present(const Now& now) const {
    return parts_.rules.sealed >= rewound(parts_.view, now.cluster.estimate, kEncoderAllowance + kRecorderTrail);
  }

  GiveUpPolicy::Moment moment_at(const Now& now) {
    const OutputOptions& options = parts_.options;
    GiveUpPolicy::Moment moment{now.machine, now.cluster.estimate, asked_until_, parts_.rules.sealed, options.patience};
    moment.is_replay = is_replay();
    moment.view = &parts_.view;
    if (moment.is_replay) moment.saved_before_restart = parts_.feeds.saved_before_restart();
    moment.opened_at = rewound(parts_.view, now.cluster.estimate, now.machine - parts_.opened_at);
    const std::vector<Feed*>& feeds = parts_.feeds.active();
    if (options.patience == kWhileHistoryLasts) {
      moment.limit = kSilenceLimit;
      // One that keeps unaligned frames is given a backlog however late it comes, and somebody waits for a replay.
      moment.waits_for_history = !options.keep_unaligned && !moment.is_replay;
      for (const Feed* feed : feeds) last_on_air_ = std::max(last_on_air_, feed->supply.last_agent_progress());
      moment.show_has_ended = now.machine - last_on_air_ > moment.limit;
    }
    const auto went_down = [](const Feed* feed) { return feed->patience.went_down_with_stores(); };
    if (moment.show_has_ended || std::ranges::any_of(feeds, went_down)) moment.hands_reach = reach_of_hands();
    return moment;
  }

  ClusterTime reach_of_hands() const {
    const ClusterTime sealed = parts_.rules.sealed;
    ClusterTime last{};
    for (const Feed* feed : parts_.feeds.active()) last = std::max(last, feed->track.reach_of_hand());
    // Gaps alone wait for a heartbeat.
    return last <= sealed ? ClusterTime{} : std::min(std::max(last, sealed + kHeartbeatInterval), asked_until_);
  }

  bool review(const Now& now, bool holes_only) {
    GiveUpPolicy::Moment moment = moment_at(now);
    bool gave_up = false;
    for (Feed* feed : parts_.feeds.active()) {
      const bool misses_entries = feed->track.outlook().hole || feed->track.missing_end();
      if (!misses_entries && (holes_only || !feed->track.subscribed())) continue;
      moment.everyone_is_asked = parts_.feeds.at_every_member(*feed);
      const GiveUpPolicy::Outcome outcome = feed->patience.review(feed->track, feed->supply, moment);
      if (outcome == GiveUpPolicy::Outcome::ask_everyone) parts_.feeds.widen(*feed, now.machine);
      gave_up |= outcome == GiveUpPolicy::Outcome::gave_up;
    }
    return gave_up;
  }

  Parts parts_;
  ClusterTime asked_until_{};
  bool has_caught_up_ = false;
  std::optional<ClusterTime> began_at_;
  std::optional<Place> idle_since_;
  MachineTime last_on_air_ = parts_.opened_at;  // any camera
};

}  // namespace

std::unique_ptr<Schedule> Schedule::complete(const Parts& parts) { return std::make_unique<CompleteSchedule>(parts); }

}  // namespace framealign
