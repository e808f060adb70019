#include <algorithm>

#include "cluster/links/placement.h"
#include "playout/barrier/schedule.h"
#include "playout/barrier/timing.h"

namespace framealign {
namespace {

constexpr Duration kLeadFreeDelay = 100ms;  // a delay this short is all needed for frames to get here
constexpr Duration kLeastLead = 10ms;       // for the way to the client
constexpr Duration kDoubtfulSilence = 20ms;
// Soon enough that no group leaves unmarked without a frame that reached a store 100 ms before it was due.
constexpr Duration kBlindSilence = 55ms;
constexpr Duration kFarBehind = 100ms;
constexpr Duration kPoll = 2ms;

// A node's clients all move at once. Asking for a whole kLead of frames would queue one's first group behind the
// others' last, so the credit starts small, and grows faster than time passes.
constexpr Duration kFirstReach = 20ms;
constexpr int kReachGrowth = 2;
constexpr Duration kCreditStep = 10ms;
constexpr Duration kResumingTime = kLead / kReachGrowth;
constexpr Duration kTrunkAnswerTime = 45ms;  // to wait longer for some cameras would cost all of them
constexpr Duration kMostOverdue = 60ms;
constexpr Duration kWayToClient = 30ms;

// A live schedule for a client at the end of one more link. It seals groups ahead of time while that can cost no frame.
class InNodeSchedule final : public Schedule {
 public:
  InNodeSchedule(const Parts& parts, const Neighbours& neighbours)
      : parts_(parts),
        neighbours_(neighbours),
        resuming_(!parts.options.cursor.empty()),
        live_(resuming_ ? live(parts, kTrunkAnswerTime) : live(parts)) {
    parts.feeds.prefer_nearest([&neighbours](const Member& member) { return neighbours.distance_to(member); });
  }

  ClusterTime start_for_camera(const Now& now, bool first) override {
    Now ahead = now;
    ahead.cluster.estimate += full_lead();
    return live_->start_for_camera(ahead, first);
  }

  Credit credit(const Now& now) override {
    Credit credit = live_->credit(now);
    if (resuming(now)) {
      if (asked_until_ == ClusterTime{}) asked_until_ = reach(now);
      credit.until = std::min(credit.until, asked_until_);
    }
    return credit;
  }

  std::optional<MachineTime> ready_time(const EntryHeader& header, const Now& now) const override {
    const auto ready = live_->ready_time(header, now);
    return ready ? std::optional(*ready - full_lead()) : std::nullopt;
  }

  void tick(const Now& now) override {
    widen_credit(now);
    live_->tick(now);
  }

  Next next(const Now& now) override {
    widen_credit(now);
    const ClusterTime due = now.cluster.estimate - parts_.delay;
    const Duration least = resuming_ ? -most_overdue() : std::min(full_lead(), kLeastLead);
    const Duration lead = std::clamp(known_through() - due, least, full_lead());
    Next next = live_->next({now.machine, now.cluster, lead});
    if (!next.seal && (resuming_ || lead < full_lead())) {
      next.retry = std::min(next.retry.value_or(MachineTime::max()), now.machine + kPoll);
    }
    return next;
  }

  bool blind(const Feed& feed, MachineTime now) const override {
    if (feed.supply.hears_sole_store(now)) return false;
    return live_->blind(feed, now) || both_holders_among(feed, neighbours_.fell_silent_together(kBlindSilence));
  }

  bool out_of_touch(Feed& feed, const Seal& seal, const Now& now) const override {
    return blind(feed, now.machine) || live_->out_of_touch(feed, seal, now);
  }

  void prepare(CameraRelease& track) override { live_->prepare(track); }
  bool wants_more_credit(const Now& now) override { return live_->wants_more_credit(now); }
  MachineTime needed_by(ClusterTime instant, const Now& now) const override { return live_->needed_by(instant, now); }
  size_t fetch_limit() const override { return live_->fetch_limit(); }
  bool on_notices(const Now& now) override { return live_->on_notices(now); }

 private:
  Duration full_lead() const { return std::clamp<Duration>(parts_.delay - kLeadFreeDelay, 0ms, parts_.options.lead); }
  Duration most_overdue() const {
    return std::clamp<Duration>(kMaxLiveAge - parts_.delay - kWayToClient, 0ms, kMostOverdue);
  }

  static bool both_holders_among(const Feed& feed, const std::vector<Address>& nodes) {
    const auto among = [&](const CameraFetcher::Holder& holder) {
      return std::ranges::find(nodes, holder.store->address()) != nodes.end();
    };
    return nodes.size() >= kCopies &&
           std::cmp_greater_equal(std::ranges::count_if(feed.supply.holders(), among), kCopies);
  }

  // Up to this instant, no store is likely to have a frame that is not in hand.
  ClusterTime known_through() const {
    const std::vector<Address> doubtful = neighbours_.fell_silent_together(kDoubtfulSilence);
    ClusterTime known = resuming_ ? answered_until_ : ClusterTime::max();
    for (Feed* feed : parts_.feeds.active()) {
      if (both_holders_among(*feed, doubtful)) return {};
      const auto missing = feed->supply.first_on_offer();
      if (!missing) continue;
      const ClusterTime in_hand = feed->track.time_before(*missing);
      const Duration period = feed->track.state().progress.rate.period();
      if (in_hand + period + kFarBehind > parts_.rules.sealed) known = std::min(known, in_hand);
    }
    return known;
  }

  bool resuming(const Now& now) {
    if (!began_) began_ = now.machine;
    return resuming_;
  }

  ClusterTime reach(const Now& now) const {
    const Duration elapsed = now.machine - began_.value_or(now.machine);
    return now.cluster.estimate - parts_.delay + full_lead() + kFirstReach + kReachGrowth * elapsed;
  }

  void widen_credit(const Now& now) {
    if (!resuming(now)) return;
    resuming_ = now.machine < began_.value_or(now.machine) + kResumingTime;
    if (resuming_) {
      if (!std::ranges::all_of(parts_.feeds.active(), credit_is_answered)) return;
      answered_until_ = asked_until_;
      if (reach(now) < asked_until_ + kCreditStep) return;
      asked_until_ = reach(now);
    }
    const Credit wider = credit(now);
    parts_.feeds.advance(wider.since, wider.until, now.machine);
  }

  static bool credit_is_answered(const Feed* feed) {
    const auto owes_answer = [](const CameraFetcher::Holder& holder) {
      return !holder.presence || holder.store->answered() < holder.store->asked();
    };
    const auto& holders = feed->supply.holders();
    const auto is_awaited = [&](const CameraFetcher::Holder& holder) {
      return holder.store->up() && owes_answer(holder);
    };
    const auto owing = static_cast<size_t>(std::ranges::count_if(holders, owes_answer));
    return owing < holders.size() && (owing < kCopies || std::ranges::none_of(holders, is_awaited));
  }

  Parts parts_;
  const Neighbours& neighbours_;
  bool resuming_;
  std::unique_ptr<Schedule> live_;
  std::optional<MachineTime> began_;
  ClusterTime asked_until_{};
  ClusterTime answered_until_{};
};

}  // namespace

std::unique_ptr<Schedule> Schedule::live_in_node(const Parts& parts, const Neighbours& neighbours) {
  return std::make_unique<InNodeSchedule>(parts, neighbours);
}

}  // namespace framealign
