#include "time/clock/cluster_clock.h"

#include <algorithm>
#include <deque>
#include <map>
#include <utility>

#include "base/wire/bend_messages.h"
#include "time/clock/assumed_round_trip.h"
#include "time/clock/crystals.h"
#include "time/clock/estimator.h"
#include "time/clock/far_racks.h"
#include "time/clock/former_era.h"
#include "time/clock/node_picker.h"
#include "time/clock/outside_reference.h"
#include "time/clock/probe_server.h"

namespace framealign {
namespace {

using timing::Estimator;
using timing::FormerEra;
using timing::RoundTrip;

constexpr Duration kLongestRoundTrip = 5s;
constexpr Duration kLongestNodeBound = 1s;
constexpr Duration kOverdue = 3s;
constexpr Duration kSecondOpinion = 120ms;
constexpr Duration kBetterAnswerWithin = 300ms;
constexpr Duration kGoodFirstBound = 600us;
constexpr Duration kAskForBendAgain = 90ms;  // several times before an agent stamps the cut's frames
constexpr Duration kLockWithin = 15s;
constexpr Duration kDistanceShowsWithin = 1s;
constexpr Duration kLongestQuiet = 6s;  // a clear path needs four seconds, and a move to another node one more
// A skip is measured this near to the jump, where the two rates matter least, and still before any output gets there.
constexpr Duration kMeasureAhead = 200ms;

struct SentProbe {
  uint64_t nonce = 0;
  MachineTime time{};
  Address node;
  bool is_roll_call = false;
  bool asks_for_bend = false;
  bool answered = false;
  Network network = 0;
};

size_t start_of_bend_answer() { return wire::encoded_size(TimeReply{}) + wire::encoded_size(CrystalStamps{}); }
size_t start_of_reference_stamp() { return start_of_bend_answer() + wire::encoded_size(BendAnswer{}); }

bool within(Duration span, Duration most) { return span >= Duration::zero() && span <= most; }

bool is_plausible(const TimeReply& reply) {
  const Lineage& lineage = reply.lineage;
  return reply.type == TimeMessageType::reply && lineage.era > 0 && reply.received >= ClusterTime{} &&
         reply.sent >= reply.received && reply.sent <= kLatestClusterTime && within(reply.bound, kLongestNodeBound) &&
         within(lineage.allowance, kLongestNodeBound) && within(lineage.jumps, kLatestClusterTime.time_since_epoch()) &&
         std::isfinite(lineage.rate_jumps) && lineage.steady_rate_jumps >= 0 &&
         lineage.steady_rate_jumps <= lineage.rate_jumps;
}

class ProbingClock final : public ClusterClock {
 public:
  ProbingClock(Host& host, const ClockOptions& options)
      : host_(host),
        options_(options),
        picker_(host, options.own_node, options.coarse),
        probe_timer_(host.make_timer([this] { probe(); })),
        second_ticker_(host, 1s, [this] { end_second(); }) {}

  Result<> open() {
    auto socket = host_.open_datagrams(options_.probes, [this](const Datagram& datagram) { receive(datagram); });
    if (!socket) return failure("cannot open the socket for clock probes: {}", socket.error());
    socket_ = std::move(*socket);
    invariant(!options_.reference || (!options_.declared_asymmetry && !options_.building_line));
    return options_.reference ? reference_.emplace(host_, *options_.reference).open() : Result<>();
  }

  void follow(const View& view) override {
    picker_.follow(view);
    far_racks_.follow(view, options_.own_node);
    second_addresses_.clear();
    for (const Member& member : view.members) {
      if (member.has_two_networks()) second_addresses_[member.address] = member.second_address;
    }
    if (view.era != view_era_ || view.epoch != view_epoch_) view_epoch_since_ = host_.now();
    view_era_ = view.era;
    view_epoch_ = view.epoch;
    if (view.era > used_.era) used_ = {view.era, newest_used().time};
    view_allowance_ = out_of_touch_allowance_of(view);
    if (view.era == lineage_.era) era_allowance_ = view_allowance_;
    if (!view.skips.empty()) skips_ = view.skips;
    heed_last_skip();
    if (!std::exchange(probing_, true)) probe_timer_->set(host_.now());
  }

  std::optional<ClockReading> at(MachineTime time) const override {
    if (!estimator_ || has_slept()) return {};
    const timing::Estimate estimate = estimator_->at(time);
    // An output uses any reading, and the first answer may have come through a long queue.
    if (options_.coarse && !estimate.certified && host_.now() < first_answer_ + kSecondOpinion) return {};
    Duration allowance = lineage_.allowance;
    if (time <= out_of_touch_until_ || time > last_usual_answer_ + kOutOfTouchAfter) {
      allowance = std::max(allowance, era_allowance_);
    }
    ClockReading reading = timing::reading_of(estimate, lineage_.era, allowance);
    if (heeds_former_line()) reading = former_line_->sharpen(reading, allowance, time);
    if (former_) reading = former_->amend(reading, time);
    reading.certified &= time > woke_ && !awaits_a_better_answer();
    reading.is_declared = rests_on_declaration();
    return reading;
  }

  std::optional<ClockReading> before_jump(uint32_t era, MachineTime time) const override {
    if (!former_ || has_slept() || time <= woke_) return {};
    const FormerEra* former = era == lineage_.era ? &*former_ : former_->earlier.get();
    if (former == nullptr || !former->change.jumps || former->change.former_era >= era) return {};
    ClockReading reading = former->at(time);
    reading.is_declared = rests_on_declaration();
    if (reading.certified) return reading;
    // An era that this clock never locked to may not yet have taken over from one that it did.
    return era == lineage_.era && time < former->earlier_ends() ? before_jump(reading.era, time) : std::nullopt;
  }

  // It errs long, by what the two rates may have done since the jump: that costs a gap, and never the order.
  std::optional<Skip> measure_skip() const override {
    const MachineTime now = host_.now();
    if (!former_ || !before_jump(lineage_.era, former_->ends) || !is_certified(now)) return {};
    const ClusterTime present = estimator_->at(now).time;
    const Duration since = present - former_->change.from;
    if (since < -kMeasureAhead) return {};
    const Duration doubt = from_seconds(timing::kMaxRate * std::abs(to_seconds(since)));
    const ClockReading before = former_->at(now);
    const Skip skip{former_->change.from - kJumpNotice, present - before.estimate + doubt, lineage_.era, true};
    return counts_a_skip_again(skip, before.era, skips_) ? std::nullopt : std::optional(skip);
  }

  bool expects_lock() const override {
    const MachineTime now = host_.now();
    return (first_answer_ == MachineTime::min() || now < lock_expected_until_) &&
           (!is_certified(now) || awaits_a_better_answer()) && !is_too_far_to_lock(now);
  }

  bool needs_quiet_link() const override {
    if (!options_.declared_asymmetry) return false;
    return host_.now() < first_answer_ + (has_locked_ ? kLockWithin : kLongestQuiet) && expects_lock();
  }

  void note_used(uint32_t era, ClusterTime time) override {
    used_ = {std::max(used_.era, era), std::max(used_.time, time)};
    if (time > stamped_.time) stamped_ = {era, time};
  }

  std::optional<Timebase> timebase(MachineTime now) const override {
    if (!is_certified(now)) return {};
    Timebase line = estimator_->line_at(now);
    line.lineage = lineage_;
    return line;
  }

  void resume_from(const Timebase& own) override {
    if (own.lineage.era != lineage_.era) former_.reset();
    enter(own.lineage);
    estimator_ = Estimator::following(options_.declared_asymmetry, own,
                                      {idle_round_trips_[0].unlearned(), idle_round_trips_[1].unlearned()});
    former_line_.reset();
    counted_ = {};
    last_answer_ = last_usual_answer_ = own.machine;
  }

  ClockReport report() const override {
    const MachineTime now = host_.now();
    ClockReport report{.round_trip = round_trip_};
    if (const auto reading = at(now)) {
      report.certified = reading->certified;
      report.bound = reading->bound;
      const double rate = estimator_->line_at(now).rate;
      report.drift_ppm = -rate / (1 + rate) / timing::kPpm;
    }
    if (report.certified) report.coasts_for = time_left_to_coast(now);
    if (!report.certified) {
      report.problem = problem(now);
    } else if (depends_on_one_node()) {
      report.problem = kOnlyOneNodeAnswers;
    } else if (has_learned_a_long_round_trip()) {
      report.problem = kRoundTripIsAssumed;
    } else if (reference_) {
      report.problem = reference_->problem();
    }
    return report;
  }

  bool depends_on_one_node() const override { return picker_.depends_on_one_node(); }
  const timing::OutsideReference* reference() const override { return reference_ ? &*reference_ : nullptr; }

 private:
  bool is_certified(MachineTime now) const { return estimator_ && !has_slept() && estimator_->at(now).certified; }

  // An agent's first probes wait for its own start. Frames that were timed by those could miss their ticks.
  bool awaits_a_better_answer() const {
    const MachineTime now = host_.now();
    const bool is_an_agent = !options_.coarse && options_.own_node.empty();
    return is_an_agent && now < first_answer_ + kBetterAnswerWithin && estimator_->at(now).bound > kGoodFirstBound;
  }

  bool is_too_far_to_lock(MachineTime now) const {
    return estimator_ && !options_.declared_asymmetry && !has_had_a_short_trip_ &&
           now > first_answer_ + kDistanceShowsWithin;
  }

  // A steady one-way queue that was there from the start looks just like a longer path.
  bool has_learned_a_long_round_trip() const {
    return !reference_ && estimator_ && estimator_->least_delay() > 0 && !estimator_->idle_round_trip().is_declared();
  }

  bool rests_on_declaration() const {
    return estimator_ && (estimator_->least_delay() > 0 || rests_on_reference_ || rests_on_a_line_);
  }

  const Skip& last_skip() const { return skips_.back(); }

  bool heeds_former_line() const {
    return former_line_ && former_line_->estimator.counts().doubts == estimator_->counts().doubts;
  }

  Duration time_left_to_coast(MachineTime now) const {
    Duration left{};
    while (left < kLongestCoast && estimator_->at(now + left + 1s).certified) left += 1s;
    return left;
  }

  // Answers only suggest what kind of change an era is, and where it takes over. The view says so.
  void heed_last_skip() {
    if (!former_ || last_skip().era != lineage_.era || !plausible_time(last_skip().to)) return;
    former_->ends += takes_over_at(last_skip()) - former_->change.from;
    former_->change = {former_->change.former_era, takes_over_at(last_skip()), true};
  }

  MeasuredSkip skip_to_tell() const {
    const auto skip = last_skip().era == lineage_.era && !last_skip().measured ? measure_skip() : std::nullopt;
    return skip ? MeasuredSkip{skip->era, skip->length} : MeasuredSkip{};
  }

  uint32_t jumped_era() const {
    const bool is_branch = former_ && !former_->change.jumps;
    return lineage_.era <= view_era_ || is_branch ? last_skip().era : lineage_.era;
  }

  void enter(const Lineage& lineage) {
    if (lineage.era != lineage_.era) era_allowance_ = lineage.era == view_era_ ? view_allowance_ : kMostOutOfTouch;
    lineage_ = lineage;
    heed_last_skip();
  }

  // The machine's clock stands still while it is suspended, so nothing that was known of it holds afterwards.
  bool has_slept() const { return host_.time_suspended() > suspended_ + kShortestSleep; }
  void notice_sleep() {
    if (!has_slept()) return;
    host_.count("clock_machine_slept");
    suspended_ = host_.time_suspended();
    woke_ = host_.now();
    sent_.clear();
    used_ = newest_used();
    former_.reset();
    crystals_.forget();
    drop_estimator();
  }

  void drop_estimator() {
    if (estimator_) idle_round_trips_ = estimator_->idle_round_trips();
    estimator_.reset();
    former_line_.reset();
    counted_ = {};
    has_locked_ = false;
  }

  void probe() {
    notice_sleep();
    std::optional<Address> node = picker_.next();
    probing_ = node.has_value();
    if (!node) return;
    send_probe({.node = std::move(*node)});
    if (auto called = picker_.next_roll_call()) send_probe({.node = std::move(*called), .is_roll_call = true});
    ask_for_bend();

    // Random instants cannot fall into step with the frames' bursts.
    const MachineTime now = host_.now();
    const Duration interval = probe_interval(now);
    probe_timer_->set(now + interval / 2 + Duration(host_.random() % static_cast<uint64_t>(interval.count())));
  }

  // Only an agent stamps frames again, and only a node that ran through the whole cut can answer.
  void ask_for_bend() {
    const MachineTime now = host_.now();
    if (!estimator_ || options_.coarse || !options_.own_node.empty() || now < next_bend_question_) return;
    const std::optional<ClusterTime> since = estimator_->bend_in_question(now);
    if (!since) return;
    next_bend_question_ = now + kAskForBendAgain;
    for (Address& node : picker_.all())
      send_probe({.node = std::move(node), .is_roll_call = true, .asks_for_bend = true}, {*since});
  }

  // A reply is cut to the length of its probe. An output can do without crystals.
  size_t wanted_reply_size(const SentProbe& probe) const {
    if (reference_) return start_of_reference_stamp() + wire::encoded_size(ReferenceStamp{});
    if (probe.asks_for_bend) return start_of_reference_stamp();
    return options_.coarse ? wire::encoded_size(TimeReply{}) : start_of_bend_answer();
  }

  void send_probe(SentProbe probe, const BendQuestion& question = {}) {
    send_probe_to(probe.node, probe, question);
    probe.network = 1;
    if (const auto second = second_addresses_.find(probe.node); second != second_addresses_.end())
      send_probe_to(second->second, probe, question);
  }

  void send_probe_to(const Address& address, SentProbe probe, const BendQuestion& question) {
    const UsedTime used = newest_used();
    std::vector<std::byte> bytes = wire::encode(TimeProbe{
        .nonce = ++nonce_, .era = used.era, .used = used.time, .skip = skip_to_tell(), .jumped_era = jumped_era()});
    if (probe.asks_for_bend) std::ranges::copy(wire::encode(question), std::back_inserter(bytes));
    bytes.resize(wanted_reply_size(probe));
    probe.nonce = nonce_;
    probe.time = host_.now();
    socket_->send(address, bytes);
    sent_.push_back(std::move(probe));
    while (sent_.front().time < sent_.back().time - kLongestRoundTrip) sent_.pop_front();
  }

  Duration probe_interval(MachineTime now) const {
    // Haste helps to find the gaps in a queue, but not when nothing comes back at all.
    const bool unanswered = now - last_answer_ > kOverdue;
    const Duration interval = timing::probe_interval(unanswered || (estimator_ && estimator_->calm()));
    return options_.coarse ? 2 * interval : interval;
  }

  // The conductor begins a new era when it hears of a higher one.
  void end_era(uint32_t era) { used_ = {std::max(used_.era, era + 1), newest_used().time}; }

  UsedTime newest_used() const {
    const auto reading = at(host_.now());
    UsedTime used = used_;
    if (reading) used = {std::max(used.era, reading->era), std::max(used.time, reading->estimate)};
    used.time = std::clamp(used.time, ClusterTime{}, kLatestClusterTime);
    return used;
  }

  void receive(const Datagram& datagram) {
    notice_sleep();
    const auto reply = wire::decode<TimeReply>(datagram.bytes);
    if (!reply || sent_.empty()) return;
    const uint64_t index = reply->nonce - sent_.front().nonce;
    if (index >= sent_.size() || std::exchange(sent_[index].answered, true)) return;
    picker_.on_any_reply(sent_[index].node);
    if (host_.now() - sent_[index].time > kLongestRoundTrip) return;  // it waited through a pause of ours
    RoundTrip trip{sent_[index].time, reply->received, reply->sent, datagram.received, reply->bound};
    trip.network = sent_[index].network;
    if (trip.returned < trip.sent) return;
    const Duration on_the_line = leave_out_the_line(trip, sent_[index].node, *reply);
    const std::optional<CrystalStamps> stamps = measure_crystal(datagram.bytes, trip, on_the_line);
    if (sent_[index].asks_for_bend) note_bend(datagram.bytes, reply->lineage, trip.sent);
    if (sent_[index].is_roll_call || !is_plausible(*reply) || is_from_a_far_arbiter(trip, sent_[index].node)) return;

    // Only a conductor with no memory of this era's start can be behind a view for so long. Its era must end.
    const bool behind_view = reply->lineage.era == view_era_ && reply->lineage.epoch < view_epoch_;
    if (behind_view && reply->bound == 0ns && sent_[index].time > view_epoch_since_ + kOverdue) {
      end_era(view_era_);
    }

    if (trip.delay() < -timing::kStampError) return;
    if (refuses(reply->lineage, trip) || !adopt(reply->lineage, trip)) return;
    trip.on_usual_path = picker_.on_answer(sent_[index].node, trip.delay() + 2 * trip.node_bound, reply->bound == 0ns);
    // A node that is out of touch says so by its allowance.
    trip.in_touch =
        reply->bound == 0ns || reply->lineage.allowance < std::max(view_allowance_, kHandoverAllowance + 1ns);
    if (first_answer_ == MachineTime::min() || host_.now() - last_answer_ > kOverdue) {
      lock_expected_until_ = host_.now() + kLockWithin;
    }
    last_answer_ = host_.now();
    if (trip.on_usual_path) note_touch(reply->lineage);
    least_round_trip_ = std::min(least_round_trip_, trip.delay());
    has_had_a_short_trip_ |= to_seconds(trip.delay()) < 2 * timing::kWidestBound;
    if (estimator_ && reply->bound == 0ns) picker_.on_conductors_load(reply->load, estimator_->bound_to_mend());
    if (estimator_ && stamps) recall_crystal(*stamps, trip);
    trip = without_its_path(trip, sent_[index].node, datagram.bytes);
    if (estimator_) return estimator_->add(trip);
    estimator_.emplace(options_.declared_asymmetry, trip, idle_round_trips_);
    if (first_answer_ == MachineTime::min()) first_answer_ = last_answer_;
    round_trip_ = trip.delay();
  }

  // Nothing is declared of the path to it, so its answers would pass for a queue, and cut a clock's coasting short.
  bool is_from_a_far_arbiter(const RoundTrip& trip, const Address& node) const {
    return options_.building_line && !options_.declared_asymmetry && !options_.coarse && far_racks_.is_arbiter(node) &&
           to_seconds(trip.delay()) > 2 * timing::kWidestBound;
  }

  // As if the node had held the probe for that long. Returns how long each direction took on it.
  Duration leave_out_the_line(RoundTrip& trip, const Address& node, const TimeReply& reply) {
    const bool has_time = is_plausible(reply);  // one that has none can still show that it is near
    const Duration each_way = far_racks_.time_on_the_line(node, has_time ? trip.delay() : trip.returned - trip.sent);
    if (!has_time) return 0ns;
    trip.received -= each_way;
    trip.answered += each_way;
    rests_on_a_line_ |= each_way > 0ns;
    return each_way;
  }

  // A short round trip only checks the references.
  RoundTrip without_its_path(const RoundTrip& trip, const Address& node, ByteView reply) {
    if (!reference_) return trip;
    const auto theirs = wire::decode<ReferenceStamp>(reply.subspan(std::min(start_of_reference_stamp(), reply.size())));
    const std::optional<RoundTrip> shortened = reference_->shorten(trip, node, theirs);
    // It may have been creeping away for a long time, so even the rate that it gave is wrong.
    if (reference_->disagrees() && std::exchange(rests_on_reference_, false)) {
      used_ = newest_used();
      drop_estimator();
    }
    if (!shortened || to_seconds(trip.delay()) < timing::kWidestBound) return trip;
    rests_on_reference_ = true;
    return *shortened;
  }

  // A first lock that rested on memory alone would soon lapse, and only put off a conductor that should give way.
  void recall_crystal(const CrystalStamps& stamps, const RoundTrip& trip) {
    if (!has_locked_ && !is_certified(trip.returned)) return;
    heed_changes_of_own_clock();
    if (const auto inference = crystals_.infer(stamps, trip)) estimator_->narrow(*inference);
  }

  std::optional<CrystalStamps> measure_crystal(ByteView reply, const RoundTrip& trip, Duration on_the_line) {
    if (estimator_ && trip.network != estimator_->usual_network()) return {};
    const size_t start = std::min(wire::encoded_size(TimeReply{}), reply.size());
    auto stamps = wire::decode<CrystalStamps>(reply.subspan(start));
    if (!stamps || !timing::is_plausible(*stamps, trip)) return {};
    stamps->received -= on_the_line;
    stamps->sent += on_the_line;
    crystals_.add(*stamps, trip,
                  (estimator_ ? estimator_->idle_round_trip() : idle_round_trips_.at(trip.network)).value());
    return stamps;
  }

  // A node that has yet to follow the last handover knows nothing of that one.
  void note_bend(ByteView reply, const Lineage& theirs, MachineTime asked) {
    const auto answer = wire::decode<BendAnswer>(reply.subspan(std::min(start_of_bend_answer(), reply.size())));
    if (!estimator_ || !answer || !within(answer->bend, kLongestNodeBound)) return;
    if (theirs.era == lineage_.era && theirs.epoch == lineage_.epoch) estimator_->note_bend(asked, answer->bend);
  }

  // A seat with no memory may begin our era again, or another first one, on a line that owes nothing to ours.
  bool begins_our_era_again(const Lineage& offered) const {
    if (lineage_.era != 0 && offered.era > lineage_.era && is_first_era(offered.era)) return true;
    return offered.era == lineage_.era && offered.epoch > lineage_.epoch && offered.jumps == 0ns;
  }

  // A seat that has heard no probe may begin an era below our time. No frame could be placed until that had caught up.
  bool jumps_back(const Lineage& offered, const RoundTrip& trip) const {
    if (!estimator_ || offered.era <= lineage_.era) return false;
    const timing::Estimate ours = estimator_->at(trip.sent);
    return trip.received + trip.node_bound < ours.time - ours.bound - timing::kNearBranch;
  }

  // An agent's probes end such an era. An output's cannot, so it gives way if no agent has done so.
  bool refuses(const Lineage& offered, const RoundTrip& trip) {
    if (!begins_our_era_again(offered) && !jumps_back(offered, trip)) return false;
    if (std::exchange(refused_epoch_, offered.epoch) != offered.epoch) refused_since_ = trip.returned;
    if (!options_.coarse) end_era(offered.era);
    return !options_.coarse || trip.returned < refused_since_ + kOverdue;
  }

  void note_touch(const Lineage& offered) {
    const MachineTime now = host_.now();
    if (now > last_usual_answer_ + kOutOfTouchAfter) out_of_touch_until_ = now;
    last_usual_answer_ = now;
    lineage_.allowance = offered.allowance;
  }

  // Moves on to a newer timebase. An older one is refused for as long as the present one can be vouched for.
  bool adopt(const Lineage& offered, const RoundTrip& trip) {
    const auto order = std::tie(offered.era, offered.epoch) <=> std::tie(lineage_.era, lineage_.epoch);
    if (std::is_eq(order)) return true;
    if (std::is_lt(order) && (is_certified(host_.now()) || host_.now() - last_answer_ < kOverdue)) return false;
    // Only a branch is announced ahead, and it skips no number if this era's line is the one that it continues.
    const bool descends = offered.era == lineage_.era + 1 && trip.answered < time_of_epoch(offered.epoch);
    if (estimator_ && ((offered.era == lineage_.era && std::is_gt(order)) || descends)) {
      if (descends) follow_elected_branch(offered, trip);
      follow_handover(offered);
    } else if (estimator_) {
      host_.count("clock_new_era");
      picker_.note_rival_era();
      used_ = newest_used();
      former_ = as_former_era(offered, trip);
      drop_estimator();
    }
    enter(offered);
    return true;
  }

  void follow_handover(const Lineage& offered) {
    host_.count("clock_handover");
    const auto rate_jump = [&](double Lineage::* sum) {
      return std::min(std::abs(offered.*sum - lineage_.*sum), timing::kMaxRate);
    };
    const Duration announced = offered.jumps - lineage_.jumps;
    const Duration jump = announced < Duration::zero() ? offered.allowance - announced : announced;
    const double steady_rate_jump = rate_jump(&Lineage::steady_rate_jumps);
    const MachineTime now = host_.now();
    const bool branches = offered.era != lineage_.era;
    if (branches || (former_line_ && former_line_->branch)) former_line_.reset();
    if (!options_.coarse && is_certified(now)) {
      former_line_ = {estimator_->parted_at(now), lineage_.allowance, era_allowance_, out_of_touch_until_,
                      last_usual_answer_ + kOutOfTouchAfter};
      if (branches) former_line_->branch = {last_answer_, jump, steady_rate_jump};
    }
    estimator_->allow_for_handover(jump, rate_jump(&Lineage::rate_jumps), steady_rate_jump);
  }

  // The lease has passed to the branch, so a clock that was in touch will miss no handover of the former era.
  void follow_elected_branch(const Lineage& offered, const RoundTrip& trip) {
    const bool in_touch = trip.returned <= last_usual_answer_ + kOutOfTouchAfter;
    former_ = as_former_era(offered, trip);
    if (former_ && in_touch && former_->change.former_era == lineage_.era)
      former_->out_of_touch_until = out_of_touch_until_;
  }

  // The former era is timed by its own answers alone, so taking one for a branch by mistake makes no reading wrong.
  std::optional<FormerEra> as_former_era(const Lineage& offered, const RoundTrip& trip) const {
    // An era that is replaced before it has begun has no frames, so the one before it goes on.
    const bool has_begun = !former_ || trip.returned > former_->ends;
    FormerEra former =
        has_begun ? FormerEra{estimator_->parted_at(host_.now()), lineage_.allowance, era_allowance_, {lineage_.era}}
                  : *former_;
    if (offered.era <= lineage_.era) return {};
    if (has_begun && former_) former.earlier = std::make_shared<FormerEra>(former_->without_earlier());
    const timing::Estimate present = former.estimator.at(trip.returned);
    former.change.jumps = std::chrono::abs(present.time - trip.answered) >= trip.delay() + timing::kNearBranch;
    // An output uses any reading, and agents keep to the former era until a branch takes over.
    if (!former.change.jumps && !present.certified && !options_.coarse) return {};
    former.change.from = time_of_epoch(offered.epoch) + (former.change.jumps ? kJumpNotice : 0s);
    former.ends = trip.returned + (former.change.from - (former.change.jumps ? trip.answered : present.time));
    return former;
  }

  void end_second() {
    has_locked_ |= is_certified(host_.now());
    if (estimator_) estimator_->end_second(host_.now());
    picker_.end_second(has_locked_, estimator_ && estimator_->held_up());
    if (least_round_trip_ != Duration::max()) round_trip_ = std::exchange(least_round_trip_, Duration::max());
    if (!estimator_) return;
    // An era that began below the spool must end, or new frames would wait until the time had caught up with it.
    const auto reading = at(host_.now());
    const bool began_below = reading && reading->certified && reading->era > stamped_.era &&
                             stamped_.time > reading->latest() + timing::kNearBranch;
    if (began_below && !options_.coarse) end_era(reading->era);
    heed_changes_of_own_clock();
    count_rare_paths();
    if (probing_) log_changes();
  }

  void heed_changes_of_own_clock() {
    const Estimator::Counts before = std::exchange(counted_, estimator_->counts());
    if (counted_.changes_of_network > before.changes_of_network) host_.count("clock_changed_network");
    if (counted_.clock_steps > before.clock_steps) {
      host_.count("clock_step");
      crystals_.forget();
    }
    if (counted_.sudden_rate_changes > before.sudden_rate_changes) {
      host_.count("clock_sudden_rate_change");
      crystals_.allow_for_sudden_rate_change();
    }
  }

  void count_rare_paths() {
    const Estimator::Support support = estimator_->support();
    if (support == std::exchange(support_, support)) return;
    if (support == Estimator::Support::steady_floors) host_.count("clock_on_steady_floors");
  }

  void log_changes() {
    constexpr int kSecondsBeforeWarning = 5;
    const MachineTime now = host_.now();
    // An output uses any reading, so a long round trip is no news.
    if (is_certified(now) || (options_.coarse && now - last_answer_ <= kOverdue)) {
      if (uncertified_seconds_ >= kSecondsBeforeWarning) host_.log(Severity::info, "the clock is locked again");
      uncertified_seconds_ = 0;
    } else if (++uncertified_seconds_ == kSecondsBeforeWarning) {
      host_.count("clock_unsynced");
      host_.log(options_.coarse ? Severity::info : Severity::warning, "the clock is not locked: " + problem(now));
    }
  }

  std::string problem(MachineTime now) const {
    if (!estimator_ || now - last_answer_ > kOverdue) {
      return "no node answers clock probes with a time; check that the cluster has a conductor and that UDP reaches "
             "the nodes' ports";
    }
    const double round_trip = to_ms(round_trip_);
    if (to_seconds(round_trip_) < 2 * timing::kWidestBound) {
      return "the nodes that answer are unsure of the time themselves; check their links to the conductor";
    }
    if (reference_) {
      const std::string problem = reference_->problem();
      return problem.empty() ? "the outside references here and at the nodes are too rough together" : problem;
    }
    if (!options_.declared_asymmetry) {
      return fmt::format(
          "the round trip of {:.1f} ms is too long to vouch for; if that is distance, set declared_asymmetry_ms to the "
          "most that its two directions can differ, or {}, or give it a `reference`; if it is congestion, give probes "
          "a clear path",
          round_trip,
          options_.building_line ? "see that a node in this building answers"
                                 : "declare the line between two buildings");
    }
    if (!estimator_->idle_round_trip().value()) {
      return fmt::format(
          "the round trip of {:.1f} ms has not yet looked free of queues; if it varies this much even when idle, set "
          "declared_round_trip_ms to the least that ping shows then",
          round_trip);
    }
    return fmt::format(
        "the round trip of {:.1f} ms is too congested to vouch for, or declared_asymmetry_ms is over about 4; give "
        "probes a clear path",
        round_trip);
  }

  Host& host_;
  ClockOptions options_;
  timing::NodePicker picker_;
  std::unique_ptr<DatagramSocket> socket_;
  std::unique_ptr<Timer> probe_timer_;
  Ticker second_ticker_;
  bool probing_ = false;
  MachineTime next_bend_question_ = MachineTime::min();
  uint64_t nonce_ = host_.random();
  std::deque<SentProbe> sent_;
  std::map<Address, Address> second_addresses_;  // by the first

  Lineage lineage_;
  std::optional<Estimator> estimator_;
  std::optional<timing::OutsideReference> reference_;
  bool rests_on_reference_ = false;
  timing::FarRacks far_racks_{options_.building_line.value_or(BuildingLine{})};
  bool rests_on_a_line_ = false;
  timing::Crystals crystals_{options_.declared_asymmetry};
  std::optional<timing::FormerLine> former_line_;
  std::optional<FormerEra> former_;
  Duration era_allowance_ = kMostOutOfTouch;  // for being out of touch
  // As the last estimator knew them.
  Estimator::IdleRoundTrips idle_round_trips_{timing::IdleRoundTrip(options_.declared_round_trip),
                                              timing::IdleRoundTrip(options_.declared_round_trip)};
  bool has_locked_ = false;
  bool has_had_a_short_trip_ = false;
  UsedTime used_;
  UsedTime stamped_;  // the latest, by this process, or one whose frames it has taken over

  uint32_t view_era_ = 0;
  uint64_t view_epoch_ = 0;
  MachineTime view_epoch_since_{};
  Duration view_allowance_{};
  std::vector<Skip> skips_{Skip{}};  // never empty
  uint64_t refused_epoch_ = 0;
  MachineTime refused_since_{};
  MachineTime last_usual_answer_ = host_.now();
  MachineTime out_of_touch_until_ = MachineTime::min();
  Duration suspended_ = host_.time_suspended();
  MachineTime woke_ = MachineTime::min();

  MachineTime first_answer_ = MachineTime::min();
  MachineTime last_answer_ = host_.now();
  MachineTime lock_expected_until_ = MachineTime::min();
  Duration round_trip_{};
  Duration least_round_trip_ = Duration::max();  // in this second
  Estimator::Counts counted_;
  Estimator::Support support_ = Estimator::Support::round_trips;
  int64_t uncertified_seconds_ = 0;
};

}  // namespace

Result<std::unique_ptr<ClusterClock>> ClusterClock::start(Host& host, const ClockOptions& options) {
  auto clock = std::make_unique<ProbingClock>(host, options);
  if (auto opened = clock->open(); !opened) return tl::unexpected(opened.error());
  return clock;
}

}  // namespace framealign
