#include "cluster/conductor/conductor.h"

#include <algorithm>
#include <set>

#include "cluster/conductor/allowance.h"
#include "cluster/conductor/chronicle.h"
#include "cluster/conductor/day_keeper.h"
#include "cluster/conductor/election.h"
#include "cluster/conductor/eras.h"
#include "cluster/conductor/members.h"
#include "cluster/conductor/timekeeper.h"
#include "cluster/conductor/view_links.h"
#include "time/beat/fitter.h"
#include "time/clock/day_map.h"
#include "time/clock/outside_reference.h"
#include "time/clock/probe_server.h"

namespace framealign::conductor {
namespace {

constexpr Duration kTick = 100ms;
constexpr uint64_t kTicksPerSlowCall = 2;
// After its own pause, or its promotion, a conductor gives the others this long to be heard.
constexpr Duration kSilenceGrace = 500ms;
// Of each family, all nodes together relay about this many cameras.
constexpr size_t kRelayedCameras = 512;
constexpr size_t kLeastRelayedCameras = 8;
// No clock locks over a longer round trip.
constexpr Duration kLongestUsefulRoundTrip = 4800us;
constexpr Duration kUnfollowedPatience = 2s;
constexpr Duration kDistantUnfollowedPatience = 15s;  // a distant clock first learns its idle round trip
constexpr Duration kSlowLinkPatience = 8s;  // far longer than a busy spell, and far shorter than clocks can coast
constexpr Duration kQuickAnswerGap = 1s;    // a clear link has none longer
constexpr Duration kClearFor = 3s;
static_assert(kClearFor < kSlowLinkPatience);
constexpr Duration kRestAfterAbdicating = 5s;
// A node stops voting as it leaves, so the conductor must be there to pass its seat on.
constexpr Duration kJustHeard = 120ms;
constexpr Duration kEveryPeerCallsWithin = 2 * kTicksPerSlowCall * kTick;
// A seat whose clock cannot lock must vote in the end, or its link would cost the cluster its majority.
constexpr Duration kLongestWaitForTime = 3s;
constexpr Duration kLongestFarewell = 10s;
constexpr Duration kMisfitPatience = 3s;  // a replacement is listed once the old node has been silent for a lease

Result<> check(const ConductorOptions& options) {
  const size_t seats = options.seats.size();
  if (seats != 1 && seats != 3 && seats != 5) return failure("a cluster needs 1, 3 or 5 seats, not {}", seats);
  if (options.is_arbiter && seats == 1 && options.seats.front().name == options.name)
    return failure("the only seat cannot be an arbiter, since an arbiter never conducts");
  std::set<std::string_view> names;
  for (const Member& seat : options.seats) {
    if (auto valid = check_name(seat.name); !valid) return failure("a seat's name is wrong: {}", valid.error());
    if (!names.insert(seat.name).second) return failure("two seats are named {}", seat.name);
  }
  if (const auto valid = check_name(options.rack); !valid && !options.rack.empty())
    return failure("the rack's name is wrong: {}", valid.error());
  return check_name(options.name);
}

// One that was added may hold frames, so it is missed until it is back. Settings go on naming a seat that has left.
std::vector<Member> members_at_start(const ConductorOptions& options) {
  std::vector<Member> members = options.seats;
  std::erase_if(members, [&](const Member& seat) {
    return seat.name != options.name && !options.members.empty() &&
           std::ranges::count(options.members, seat.name, &Member::name) == 0;
  });
  for (const Member& member : options.members) {
    const auto seat = std::ranges::find(members, member.name, &Member::name);
    if (seat == members.end()) {
      members.push_back(member);
    } else if (seat->rack.empty()) {
      seat->rack = member.rack;
    }
  }
  return members;
}

class NodeConductor final : public Conductor {
 public:
  NodeConductor(Host& host, const ConductorOptions& options, std::unique_ptr<ClusterClock> clock,
                std::function<void(const View&)> on_view)
      : host_(host),
        options_(options),
        on_view_(std::move(on_view)),
        view_{.version = static_cast<uint64_t>(options.members_as_of.time_since_epoch() / 1ns),
              .members = members_at_start(options)},
        peers_(host, options.name),
        election_(host, peers_, options.name, options.seats, options.succession,
                  {options.seats, {options.name, options.advertise}, {options.members, options.replaced_seats}},
                  options.enrolment),
        time_(host, std::move(clock)),
        links_(host, {.purpose = Purpose::conduct, .name = options.name, .instance = peers_.instance()}, view_,
               enrolment().charter,
               {.on_view = [this](View view) { adopt_view(std::move(view)); },
                .on_charter = [this](Charter charter) { adopt_charter(std::move(charter)); },
                .on_phases = [this](const PhaseRelay& relay) { take_relay(relay); }}),
        timer_(host.make_timer([this] { tick(); })) {
    if (options_.advertise.host.empty()) options_.advertise = options_.listen;
    // Only the best informed seat stands, so the first view after a blackout already times the past.
    note_day(options.day);
    set_day_map(view_, known_day_);
    for (const DayLine& line : known_day_.lines) view_.version = std::max<uint64_t>(view_.version, to_ns(line.revised));
    tell_clock();
    tick_soon();
  }

  Result<> open() {
    const auto open_at = [this](const Address& address, std::unique_ptr<DatagramSocket>& kept) {
      return host_.open_datagrams({address, options_.probe_dscp}, [this](const Datagram& each) { on_datagram(each); })
          .map([&](auto socket) { kept = std::move(socket); });
    };
    return open_at(options_.listen, socket_).and_then([&] {
      return options_.second_listen ? open_at(*options_.second_listen, second_socket_) : Result<>();
    });
  }

  void note_stored(uint32_t era, ClusterTime newest) override {
    disk_read_ = true;
    time_.note_stored({era, newest});
  }

  void note_history_is_whole() override { chronicle_.note_whole(); }
  void note_horizon(ClusterTime horizon) override { horizon_ = horizon; }
  void note_skips(std::span<const Skip> skips) override { time_.note_skips(skips); }

  void on_phase_report(uint64_t agent_instance, const PhaseReport& report, const KeyId& key) override {
    take_phases(report.era, beat::samples_of(agent_instance, report, hash_of(key)));
  }

  void recall_members(std::span<const Member> members) override {
    if (View next = view_; add_recalled_members(next, members)) publish(std::move(next));
  }

  Link::Handler* adopt(std::unique_ptr<Link> link, const Hello& hello) override {
    return links_.adopt(std::move(link), hello);
  }

  void move_to_rack(std::string rack) override { options_.rack = std::move(rack); }
  void begin_draining() override { announce(Intent::drain); }
  void begin_retiring() override {
    retires_ = true;
    begin_draining();
  }
  void leave() override {
    wants_to_leave_ = true;
    tick_soon();
  }
  bool has_left() const override {
    return left_at_ && (member_index() == view_.members.size() || host_.now() - *left_at_ > kLongestFarewell);
  }

  Result<> promote() override {
    if (leading()) return {};
    if (options_.is_arbiter) return failure("an arbiter cannot conduct; promote a node that stores frames");
    if (const Peer* leader = election_.live_leader()) return failure("node {} is conducting", leader->status.name);
    if (!disk_read_ || !election_.waited_out_a_lease()) return failure("this node is still starting; try again");
    if (election_.hears_majority(status())) return failure("a majority of the seats is up, and will elect a conductor");
    resign_if_lapsed();
    host_.count("conductor_promoted");
    election_.promote();
    judge_silence_from_ = host_.now() + kSilenceGrace;
    tick_soon();
    return {};
  }

  void allow_founding() override { options_.may_found = true; }

  Result<> raise_protocol() override {
    if (!leading()) return failure("this node is no longer the conductor; try again");
    tick_soon();
    return election_.franchise().raise_protocol(view_.members);
  }

  const View& view() const override { return view_; }
  const DayMap& day() const override { return known_day_; }
  bool view_is_current() const override {
    const Peer* leader = election_.live_leader();
    return leading() || (leader != nullptr && leader->status.edition <= Edition::of(view_));
  }
  std::vector<Member> seats() const override {
    std::vector<Member> holders;
    for (const std::string& name : election_.seats().holders()) {
      for (const auto* known : {&options_.seats, &view_.members}) {
        const auto found = std::ranges::find(*known, name, &Member::name);
        if (found == known->end()) continue;
        holders.push_back(
            {.name = name, .address = found->address, .state = found->state, .second_address = found->second_address});
        break;
      }
    }
    return holders;
  }
  Votes votes() const override {
    Votes votes{static_cast<uint32_t>(election_.seats().count()), election_.voters(status()), !enrolment().is_admitted};
    for (const Member& seat : options_.seats) votes.configured.push_back(seat.name);
    votes.names_second_addresses = std::ranges::any_of(options_.seats, &Member::has_two_networks);
    for (const std::string& holder : election_.seats().holders()) {
      if (!holder.empty() && holder != options_.name && !met_.contains(holder)) votes.unmet.push_back(holder);
    }
    return votes;
  }
  std::vector<Member> namesakes() const override { return peers_.namesakes(); }
  Succession succession() const override { return election_.seats().succession(); }
  const std::vector<Member>& replaced_seats() const override { return election_.admissions().replaced(); }
  const Enrolment& enrolment() const override { return election_.franchise().enrolment(); }
  void note_enrolment_kept(uint64_t charter_version) override { election_.franchise().note_kept(charter_version); }
  bool could_take_over() const override {
    if (view_.era == 0 || member_index() == view_.members.size() || !now()) return false;
    const bool can_vote = enrolment().is_admitted && election_.counts_vote_of(status());
    return misfit().empty() && (!election_.is_seat() || (can_vote && (options_.is_arbiter || time_.grade() > 0)));
  }
  bool leading() const override { return in_office() && election_.won(); }
  std::optional<ClockReading> now() const override { return time_.now(leading()); }
  ClockReport clock_report() const override { return time_.report(leading()); }

 private:
  bool in_office() const { return election_.office() == Office::leading; }
  void tick_soon() { timer_->set(host_.now()); }

  bool would_rather_follow() const {
    return intent_ != Intent::stay || host_.now() - last_quick_answer_ > kSlowLinkPatience;
  }

  size_t member_index() const {
    return static_cast<size_t>(std::ranges::find(view_.members, options_.name, &Member::name) - view_.members.begin());
  }

  bool is_ignored() const {
    return std::ranges::any_of(peers_.live(), [&](const Peer& peer) {
      return std::ranges::count(peer.status.ignores, peers_.instance()) > 0;
    });
  }

  // Why the cluster cannot count on this node, however long it runs. Empty if it can.
  std::string misfit() const {
    const Peer* leader = election_.live_leader();
    if (leader != nullptr && leader->status.seats_hash != election_.seats().hash()) {
      return fmt::format(
          "this node's settings name other seats than those of node {}, which conducts, so it has no vote; "
          "give every machine the same seats",
          leader->status.name);
    }
    if (is_ignored()) {
      return fmt::format("another node named {} answers at {}; stop that one, or give this one another name",
                         options_.name, options_.advertise.text());
    }
    const auto listed = std::ranges::find(view_.members, options_.name, &Member::name);
    if (view_.era == 0 || listed == view_.members.end() || listed->address == options_.advertise) return {};
    return fmt::format("the cluster knows a node named {} at {}; stop that one, or give this one another name",
                       options_.name, listed->address.text());
  }

  bool is_forbidden_to_found() const {
    // The ring of an earlier release has frames, though no charter.
    const auto remembers = [](const Status& node) {
      return node.charter != 0 || node.is_admitted || !node.has_lost_its_history;
    };
    Status own;
    election_.franchise().describe(own);
    chronicle_.describe(own);
    return !options_.may_found && !remembers(own) && std::ranges::none_of(peers_.live(), remembers, &Peer::status);
  }

  void warn_of_misfit() {
    std::string problem = misfit();
    if (problem.empty() && election_.is_seat() && !election_.franchise().counts(status()) && view_.conductor.empty())
      problem =
          "this node's disk is new or restored, so it votes only once every node is up, or a conductor has admitted it";
    if (is_forbidden_to_found())
      problem =
          "no node remembers this cluster, so they may all have been replaced; bring back a disk, or promote a node. "
          "If it has never run, run `framealign begin`";
    if (problem.empty()) {
      next_warning_ = host_.now() + kMisfitPatience;
    } else if (host_.now() >= next_warning_) {
      next_warning_ = host_.now() + kWarningInterval;
      host_.log(Severity::warning, problem);
    }
  }

  void announce(Intent intent) {
    intent_ = std::max(intent_, intent);
    tick_soon();
  }

  Status status() const {
    Status own{
        .name = options_.name,
        .address = options_.advertise,
        .seats_hash = election_.seats().hash(),
        .edition = Edition::of(view_),
        .high_water = time_.high_water(),
        .office = election_.office(),
        .intent = intent_,
        .disk_read = disk_read_,
        .may_vote = election_.is_seat() && disk_read_ && election_.waited_out_a_lease() && intent_ != Intent::leave,
        .heirs = election_.seats().heirs(),
        .skip = time_.skip(),
        .has_clear_link = host_.now() < last_quick_answer_ + kQuickAnswerGap && host_.now() > clear_since_ + kClearFor,
        .jumped_era = time_.jumped_era(),
        .highest_era_used_until = time_.highest_era_used_until(),
        .horizon = horizon_,
        .knows_day_error = day_error_.has_value(),
        .day_error = day_error_.value_or(0ns),
        .holders_hash = election_.seats().holders_hash(),
        .ignores = peers_.ignored_instances(),
        .rack = options_.rack,
        .settings_hash = election_.seats().settings_hash(),
        .wall = wall_now(),
        .retires = retires_};
    own.second_address = options_.second_address;
    own.is_arbiter = options_.is_arbiter;
    own.has_known_no_conductor = !has_known_a_conductor_;
    own.has_reference = reference_now().has_value();
    election_.franchise().describe(own);
    chronicle_.describe(own);
    const bool resting = host_.now() < rest_until_;
    // The seats wait for a peer that knows the time, so it must be able to conduct or else to teach them.
    const bool can_teach = member_index() < view_.members.size() && time_.can_be_followed();  // clocks probe members
    const bool is_of_use = (election_.is_seat() && intent_ != Intent::leave && !options_.is_arbiter) || can_teach;
    own.time_grade = resting || !is_of_use ? 0 : time_.grade();
    if (!own.has_time() && (time_.awaits_confirmation() || time_.is_learning_a_promoted_time())) own.may_vote = false;
    if (is_ignored() || (!has_voted_ && knows_less_than_its_peers())) own.may_vote = false;
    if (!election_.franchise().counts(own) || is_forbidden_to_found()) own.may_vote = false;
    const bool may_stand = own.may_vote && !resting && !options_.is_arbiter;
    if (may_stand && election_.could_win(own) && better_informed_peer() == nullptr) {
      own.fitness = would_rather_follow() ? Fitness::departing : Fitness::fit;
      if (!own.has_time()) own.fitness = Fitness::timeless;
    }
    return own;
  }

  // With no view, it would vote for a candidate whose own is too old to list every member.
  bool knows_less_than_its_peers() const {
    const bool wants_time = host_.now() < started_ + kLongestWaitForTime && !now();
    return std::ranges::any_of(peers_.live(), [&](const Peer& peer) {
      return (view_.era == 0 && peer.status.edition.era > 0) || (wants_time && peer.status.has_time());
    });
  }

  const Peer* better_informed_peer() const {
    const Peer* best = nullptr;
    for (const Peer& peer : peers_.live()) {
      if (peer.status.edition > (best ? best->status.edition : Edition::of(view_))) best = &peer;
    }
    return best;
  }

  void on_datagram(const Datagram& datagram) {
    resign_if_lapsed();
    if (is_time_message(datagram.bytes)) return on_probe(datagram);
    const auto heard = peers_.hear(datagram);
    if (!heard) return;
    const Status& theirs = heard->beacon.status;
    if (heard->believed) {
      time_.note_used(theirs.high_water, theirs.highest_era_used_until);
      time_.note_skip(theirs.skip);
      time_.note_jump(theirs.jumped_era);
      if (election_.seats().seat_of(theirs.name)) met_.insert(theirs.name);
    }
    if (heard->believed && heard->beacon.type == BeaconType::answer) {
      note_round_trip(datagram.received - heard->beacon.echo.time, theirs);
    }
    // One that is locked follows, even if it is too unsure of the rate to take over. It would begin a new era.
    const bool is_locked = theirs.has_time() || theirs.knows_day_error;
    if (heard->believed && in_office() && is_locked && theirs.edition.era == view_.era) last_followed_ = host_.now();
    if (heard->believed && in_office() && theirs.edition > Edition::of(view_)) resign("a later conductor has led");

    const Status own = status();
    const bool granted = election_.hear(*heard, own);
    has_voted_ |= granted;
    if (heard->beacon.type == BeaconType::call) peers_.answer(datagram, heard->beacon, own, granted);
    if (election_.office() == Office::standing && election_.won()) tick_soon();
  }

  void note_round_trip(Duration round_trip, const Status& peer) {
    const Duration on_the_line = options_.building_line ? 2 * options_.building_line->least_each_way() : 0ns;
    if (peer.rack != options_.rack && round_trip >= on_the_line) round_trip -= on_the_line;
    least_round_trip_ = std::min(least_round_trip_, round_trip);
    if (round_trip >= kLongestUsefulRoundTrip) return;
    const MachineTime now = host_.now();
    if (now > std::exchange(last_quick_answer_, now) + kQuickAnswerGap) clear_since_ = now;
  }

  void on_probe(const Datagram& datagram) {
    const auto timebase = time_.timebase();
    const auto probe = probe_server_.answer(datagram, timebase, time_.reference());
    // A later era would interrupt a running show, so only those who write frames can call for one.
    if (!probe || (timebase && !datagram.sender.may(Action::publish))) return;
    time_.note_hearsay({probe->era, probe->used});
    time_.note_jump(probe->jumped_era);
    if (timebase) time_.note_skip(probe->skip);
  }

  void tick() {
    const MachineTime now = host_.now();
    timer_->set(now + kTick);
    if (now > last_tick_ + kSilenceGrace) judge_silence_from_ = now + kSilenceGrace;
    last_tick_ = now;
    ++ticks_;

    resign_if_lapsed();
    invariant(in_office() == time_.defines_the_time());
    time_.note_present(election_.live_leader() != nullptr);
    has_known_a_conductor_ |= view_is_current();
    probe_server_.note_line(time_.is_in_touch() ? time_.timebase() : std::nullopt);
    measure_day_error();
    peers_.forget_the_long_silent();
    if (!election_.won() || in_office()) election_.campaign(status());
    if (election_.promoted() && time_.has_heard_of_a_later_era()) resign("other nodes are conducting after all");
    abdicate_if_unfollowed();
    leave_if_heard();
    warn_of_misfit();
    if (election_.won()) conduct();
    // Behind queues a handover costs every clock its lock, so a lucky answer or two must not bring one about.
    if (in_office() && would_rather_follow() && election_.has_successor(intent_ == Intent::stay)) {
      intent_ == Intent::stay ? abdicate() : resign("this node is draining");
    }
    follow_and_relay();
    call_peers();
  }

  std::optional<ReferenceStamp> reference_now() const {
    return time_.reference() != nullptr ? time_.reference()->at(host_.now()) : std::nullopt;
  }

  WallTime wall_now() const { return reference_now().value_or(ReferenceStamp{host_.wall_now()}).time; }

  // Nobody who lacks the time can learn it through a queue. Only once, since the seats may simply be far apart.
  void abdicate_if_unfollowed() {
    const MachineTime now = host_.now();
    if (!in_office() || gave_up_an_era_) return;
    const bool all_are_distant =
        (options_.declared_asymmetry || options_.reference) &&
        std::ranges::none_of(peers_.live(), [](const Peer& peer) { return peer.status.has_clear_link; });
    const Duration patience = all_are_distant ? kDistantUnfollowedPatience : kUnfollowedPatience;
    if (now - std::max(last_followed_, last_quick_answer_) < patience) return;
    if (election_.promoted() || !election_.hears_majority(Status{})) return;
    gave_up_an_era_ = true;
    abdicate();
  }

  // It then claims to have no time, or the next conductor would wait to learn it from here.
  void abdicate() {
    rest_until_ = host_.now() + kRestAfterAbdicating;
    host_.count("conductor_abdicated");
    resign("its link is too slow for the others to take the time from");
  }

  // The view takes a lease or more to show a death.
  bool majority_stays() const {
    const auto staying = std::ranges::count_if(peers_.live(), [&](const Peer& peer) {
      const bool will_vote = peer.status.may_vote || !election_.seats().seat_of(peer.status.name);
      return will_vote && peer.status.intent != Intent::leave && host_.now() - peer.heard < kEveryPeerCallsWithin;
    });
    return 2 * static_cast<size_t>(staying) > election_.seats().count();
  }

  void leave_if_heard() {
    if (!wants_to_leave_ || left_at_ || (election_.is_seat() && !majority_stays())) return;
    const Peer* leader = election_.live_leader();
    if (!leading() && (leader == nullptr || host_.now() - leader->heard > kJustHeard)) return;
    intent_ = Intent::leave;
    left_at_ = host_.now();
  }

  void call_peers() {
    const Status own = status();
    const bool slow_turn = ticks_ % kTicksPerSlowCall == 0;
    const bool electing = own.may_vote && election_.live_leader() == nullptr;
    if (!slow_turn && !electing && own.office == Office::none && own.intent == Intent::stay) return;
    const std::array sockets{socket_.get(), (second_socket_ ? second_socket_ : socket_).get()};
    for (const Member& seat : seats()) {
      if (seat.name != own.name) peers_.call(sockets, seat, own);
    }
    if (!slow_turn) return;
    for (const Member& member : view_.members) {
      if (member.name == own.name) continue;
      const bool live = peers_.find_live(member.name) != nullptr;
      // A seat may have moved, and a promoted node is unknown to those who call only the seats.
      const bool wanted =
          election_.seats().seat_of(member.name) ? !live : member.name == view_.conductor || (in_office() && !live);
      if (wanted) peers_.call(sockets, member, own);
    }
    // Seats that have left and start again empty call only each other, and would found a second cluster.
    for (const Member& seat : options_.seats) {
      if (seat.name != own.name && !election_.seats().seat_of(seat.name)) peers_.call(sockets, seat, own);
    }
  }

  void follow_and_relay() {
    const Peer* leader = in_office() ? nullptr : election_.live_leader();
    links_.keep_following(leader != nullptr ? leader : better_informed_peer());
    if (ticks_ % kTicksPerSlowCall != 0) return;
    if (leader != nullptr && leader->status.name == view_.conductor &&
        std::exchange(briefed_epoch_, view_.epoch) != view_.epoch) {
      for (const beat::PhaseBatch& batch : to_relay_.taken_lately()) links_.pass_phases_up({view_.era, batch});
    }
    const PhaseRelay relay{view_.era, to_relay_.take(), time_.skips_missing_from(view_), day_missing_from_view()};
    const bool has_news =
        relay.batch.more_are_coming || !relay.batch.samples.empty() || !relay.skips.empty() || !relay.day.lines.empty();
    if (leader != nullptr && has_news) links_.pass_phases_up(relay);
  }

  // The oldest frames that any node in touch may hold. One that is away brings back the day for its own.
  ClusterTime common_horizon() const {
    std::optional<ClusterTime> horizon = options_.is_arbiter ? std::nullopt : std::optional(horizon_);
    for (const Peer& peer : peers_.live()) {
      if (!peer.status.is_arbiter) horizon = std::min(horizon.value_or(ClusterTime::max()), peer.status.horizon);
    }
    return horizon.value_or(ClusterTime{});
  }

  DayMap with_known_day(const DayMap& day) const { return trimmed(merged(day, known_day_), common_horizon()); }

  void note_day(const DayMap& day) {
    known_day_ = with_known_day(day);
    for (const DayLine& line : known_day_.lines) time_.note_used({line.era, line.revised});
  }

  DayMap day_missing_from_view() const {
    const DayMap published = trimmed(day_map_of(view_), common_horizon());
    DayMap all = with_known_day(published);
    // A conductor of an earlier release lists no lines, and takes none.
    return published.lines.empty() || all == published ? DayMap{} : all;
  }

  void measure_day_error() {
    const auto reading = time_.now(true);
    const bool has_time = reading && reading->certified && reading->era == view_.era;
    day_error_ = has_time ? DayKeeper::error_of(view_, reading->estimate, wall_now()) : std::nullopt;
  }

  std::optional<Duration> day_error_of(const Peer& peer) const {
    const bool knows = peer.status.knows_day_error && peer.status.edition >= day_planned_in_;
    return knows ? std::optional(peer.status.day_error) : std::nullopt;
  }

  // While any node has an outside reference, only those count. See journal/a-reference-outranks-the-median.md.
  DayKeeper::OtherClocks other_clocks(const std::function<std::optional<Duration>(const Peer&)>& error_of) const {
    const bool has_reference = reference_now().has_value();
    DayKeeper::OtherClocks others;
    others.are_references =
        has_reference || std::ranges::any_of(peers_.live(), [](const Peer& peer) { return peer.status.has_reference; });
    others.own_counts = has_reference == others.are_references;
    others.nodes = others.own_counts ? 1 : 0;
    for (const Peer& peer : peers_.live()) {
      if (peer.status.has_reference != others.are_references) continue;
      ++others.nodes;
      if (const std::optional<Duration> error = error_of(peer)) others.errors.push_back(*error);
    }
    if (!others.are_references) others.nodes = std::max(others.nodes, election_.seats().count());
    return others;
  }

  WallTime agreed_wall() const {
    const WallTime own = wall_now();
    const auto lead_of = [&](const Peer& peer) {
      const WallTime theirs = peer.status.wall;
      const bool is_known = theirs != WallTime{} && plausible_time(ClusterTime(theirs.time_since_epoch()));
      return is_known ? std::optional(theirs + (host_.now() - peer.heard) - own) : std::nullopt;
    };
    return DayKeeper::agreed_wall(own, other_clocks(lead_of));
  }

  void take_relay(const PhaseRelay& relay) {
    if (!relay.day.lines.empty()) note_day(relay.day);
    time_.note_skips(relay.skips);
    take_phases(relay.era, relay.batch);
  }

  void take_phases(uint32_t era, beat::PhaseBatch batch) {
    if (era != view_.era) batch.samples.clear();
    if (const auto reading = now(); leading()) fitter_.hear(batch, reading->estimate);
    const size_t share = kRelayedCameras / std::max<size_t>(view_.members.size(), 1);
    to_relay_.add(batch, std::max(share, kLeastRelayedCameras));
  }

  void conduct() {
    invariant(election_.office() != Office::none);
    View next = view_;
    set_day_map(next, with_known_day(day_map_of(next)));
    if (!in_office() || !time_.timebase() || leads_by_order_ != election_.promoted()) open_epoch(next);
    const ClockReading present = *time_.now(true);
    invariant(present.era == next.era && next.conductor == options_.name);
    const ClusterTime cluster_now = present.estimate;
    next.members = revise_members(next.members, status(), peers_, host_.now(), host_.now() >= judge_silence_from_);
    fitter_.revise(next, cluster_now, allowance_in_touch(next, cluster_now));
    time_.revise_skips(next);
    day_.revise(next, cluster_now, wall_now(), other_clocks(std::bind_front(&NodeConductor::day_error_of, this)));

    // A new view goes with it, since a follower notices only a view that it has missed.
    const bool has_new_charter = election_.revise_charter(next, cluster_now, leads_by_order_);
    if (has_new_charter) links_.pass_charter_down();

    if (!has_new_charter && next.epoch == view_.epoch && next.members == view_.members && next.beats == view_.beats &&
        next.sharing == view_.sharing && day_map_of(next) == day_map_of(view_) && next.skips == view_.skips) {
      return;
    }
    ++next.version;
    publish(std::move(next));
  }

  void open_epoch(View& next) {
    const bool was_in_office = in_office();
    const uint32_t era_before = time_.era_of_line();
    election_.take_office();
    leads_by_order_ = election_.promoted();
    const auto [highest, last_used] = time_.high_water();
    const bool is_contested = !was_in_office && election_.may_be_a_second_majority(status());
    uint32_t new_era =
        is_contested ? next_contested_era(highest, host_.wall_now(), own_lot()) : next_elected_era(highest);
    if (leads_by_order_) new_era = next_promoted_era(highest, member_index());
    const bool may_have_rival =
        leads_by_order_ || is_contested || (!was_in_office && may_be_led_by_order(era_before, next));
    const bool continued = (!may_have_rival && time_.continue_era(next)) || branch_era(next, new_era);
    if (next.history.id == 0) next.history = chronicle_.latest();
    if (!continued) begin_era(next, leads_by_order_ ? new_era : next_begun_era(highest, host_.wall_now(), own_lot()));
    last_followed_ = host_.now();
    has_known_a_conductor_ = true;

    const auto own_line = time_.timebase();
    invariant(own_line && own_line->bound == 0ns);
    const Timebase& line = *own_line;
    fitter_ = {};
    for (const beat::PhaseBatch& batch : to_relay_.taken_lately()) fitter_.hear(batch, line.at(host_.now()));
    if (!continued || era_before != next.era) {
      next.beats.clear();
      next.sharing = {};
      if (!continued && next.era != 0 && next.era < highest) DayKeeper::disown_fresh_start(next);
      DayKeeper::begin_line(next, line.lineage.era, line.cluster, agreed_wall() - (host_.now() - line.machine),
                            highest != 0 ? std::optional(last_used) : std::nullopt);
    }
    next.era = line.lineage.era;
    next.epoch = line.lineage.epoch;
    next.version = 0;
    next.conductor = options_.name;
    day_ = {};
  }

  Lot own_lot() const {
    const Seats& seats = election_.seats();
    const std::optional<size_t> seat = seats.seat_of(options_.name);
    if (!seat) return {};
    return Lot::of(*seat, seats.count(), election_.franchise().holding_of(*seat, {options_.name, options_.advertise}));
  }

  bool branch_era(View& next, uint32_t era) {
    if (!time_.branch_era(next, era)) return false;
    next.handovers = {};
    return true;
  }

  void begin_era(View& next, uint32_t era) {
    const bool is_broken = chronicle_.is_broken(status(), enrolment().charter);
    const bool has_a_past = time_.high_water().era != 0 || (leads_by_order_ && !options_.may_found);
    time_.begin_era(next, era, reached_by_the_day());
    if (is_broken) next.history = {host_.random() | 1, era, time_.now(true)->estimate, has_a_past};
    if (is_broken && has_a_past) {
      host_.count("conductor_history_was_lost");
      host_.log(Severity::warning, "nodes have lost their disks, so takes from before now may be unknown");
    }
    next.allowance = allowance_out_of_touch(least_round_trip_);
    next.handovers = {};
  }

  // No disk tells how far the last era has come, and a machine or an output that is cut off may be going on with it.
  ClusterTime reached_by_the_day() const {
    if (known_day_.segments.empty()) return {};
    const DaySegment& last = known_day_.segments.back();
    return last.start + (agreed_wall() - last.wall);
  }

  void resign_if_lapsed() {
    if (time_.line_has_stood_still()) {
      const bool was_promoted = election_.promoted();
      resign("this machine was suspended");
      if (was_promoted) election_.promote();
    }
    if (!in_office() || election_.won()) return;
    host_.count("conductor_lease_lapsed");
    resign("no majority of the seats renewed the lease");
  }

  void resign(std::string_view reason) {
    host_.log(Severity::info, fmt::format("no longer conducting: {}", reason));
    election_.give_up();
    time_.stop_leading();
    tell_clock();
  }

  void adopt_view(View view) {
    if (!view.newer_than(view_)) return;
    if (in_office()) resign("a later conductor has led");
    publish(std::move(view));
  }

  void adopt_charter(Charter charter) {
    if (election_.franchise().adopt(std::move(charter))) links_.pass_charter_down();
  }

  void publish(View view) {
    if (view.day.empty() || view_.day.empty() || view.day.back() != view_.day.back())
      day_planned_in_ = Edition::of(view);
    view_ = std::move(view);
    note_day(day_map_of(view_));
    election_.follow(view_);
    chronicle_.follow(view_);
    tell_clock();
    if (day_error_) measure_day_error();  // its beacons give that with this view's edition
    links_.pass_view_down();
    if (on_view_) on_view_(view_);
  }

  // The view may still name this node as conductor, from before it resigned or restarted. The clock must probe then.
  void tell_clock() {
    View view = view_;
    if (!in_office() && view.conductor == options_.name) view.conductor.clear();
    time_.follow(view);
  }

  Host& host_;
  ConductorOptions options_;
  std::function<void(const View&)> on_view_;
  View view_;
  Peers peers_;
  Election election_;
  Chronicle chronicle_{peers_, options_.history, options_.has_lost_its_history};
  std::set<std::string> met_;  // seats that this process has heard
  Timekeeper time_;
  ProbeServer probe_server_{host_, peers_.instance()};
  ViewLinks links_;
  DayKeeper day_;
  DayMap known_day_;
  ClusterTime horizon_{};
  std::optional<Duration> day_error_;
  Edition day_planned_in_;  // an error against an earlier plan would be mended twice
  beat::Fitter fitter_;
  beat::SampleBox to_relay_;
  uint64_t briefed_epoch_ = 0;  // whose conductor has been told the recent phases
  Intent intent_ = Intent::stay;
  bool retires_ = false;
  bool wants_to_leave_ = false;
  std::optional<MachineTime> left_at_;
  Duration least_round_trip_ = Duration::max();  // to any other node
  MachineTime last_quick_answer_ = host_.now();
  MachineTime clear_since_ = host_.now();
  MachineTime last_followed_{};  // or when it took office
  bool gave_up_an_era_ = false;
  bool leads_by_order_ = false;  // in this epoch
  MachineTime rest_until_ = MachineTime::min();
  MachineTime next_warning_ = host_.now() + kMisfitPatience;
  bool disk_read_ = false;
  bool has_voted_ = false;
  bool has_known_a_conductor_ = false;
  MachineTime started_ = host_.now();
  uint64_t ticks_ = 0;
  MachineTime last_tick_ = host_.now();
  MachineTime judge_silence_from_ = MachineTime::min();
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<DatagramSocket> socket_;
  std::unique_ptr<DatagramSocket> second_socket_;
};

}  // namespace
}  // namespace framealign::conductor

namespace framealign {

Result<std::unique_ptr<Conductor>> Conductor::start(Host& host, const ConductorOptions& options,
                                                    std::function<void(const View&)> on_view) {
  if (auto valid = conductor::check(options); !valid) return tl::unexpected(valid.error());
  auto clock = ClusterClock::start(host, {.declared_asymmetry = options.declared_asymmetry,
                                          .declared_round_trip = options.declared_round_trip,
                                          .probes = {.dscp = options.probe_dscp},
                                          .own_node = options.name,
                                          .reference = options.reference,
                                          .building_line = options.building_line});
  if (!clock) return tl::unexpected(clock.error());
  auto started = std::make_unique<conductor::NodeConductor>(host, options, std::move(*clock), std::move(on_view));
  if (auto opened = started->open(); !opened) return tl::unexpected(opened.error());
  return started;
}

}  // namespace framealign
