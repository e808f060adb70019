#include "node/server/node.h"

#include "base/core/limits.h"
#include "cluster/conductor/conductor.h"
#include "cluster/links/network_watch.h"
#include "cluster/links/placement.h"
#include "cluster/links/sessions.h"
#include "cluster/links/view_follower.h"
#include "node/catalog/catalog_peers.h"
#include "node/catalog/silent_sources.h"
#include "node/server/conduct_session.h"
#include "node/server/control_session.h"
#include "node/server/hot_cameras.h"
#include "node/server/keepsake.h"
#include "node/store/lasting_facts.h"
#include "node/store/repair/catch_up.h"
#include "node/store/repair/repair.h"
#include "node/store/ring/scrub.h"
#include "node/store/serve/ledger_session.h"
#include "node/store/serve/reader_session.h"
#include "node/store/serve/writer_session.h"
#include "time/clock/day_map.h"
#include "time/clock/skipped_time.h"
#include "time/clock/surely_rewound.h"
#include "time/clock/time_of_day.h"

namespace framealign {
namespace {

constexpr Duration kFutureAllowance = 2s;
constexpr Duration kReadingLasts = 1ms;
// Long enough for agents to move away, and for the last frame that came here to fall due.
constexpr Duration kHandOverTime = kMaxLiveAge + 1s;
constexpr Duration kFarewellTime = 500ms;

// As it left its agent. One of an earlier release states only how old it left its encoder.
Duration stated_age_of(const Put& put) {
  const EntryHeader& header = put.header;
  if (put.age != kNoAge) return age_of_bundle(header, put.age);
  return header.age_us * 1us + static_cast<int64_t>(header.seq - header.bundle_first()) * header.rate.period();
}

class ClusterNode final : public Node {
 public:
  ClusterNode(Host& host, Disk& disk, NodeOptions options, std::function<void(Result<>)> on_stop)
      : host_(host),
        options_(std::move(options)),
        on_stop_(std::move(on_stop)),
        facts_(host, disk, options_.ring_owner),
        catalog_(host, disk, options_.ring_owner.cluster),
        store_(host, disk, options_.memory_bytes, [this](Result<> result) { on_recovered(std::move(result)); },
               {options_.ring_owner.cluster, options_.ring_owner.adopts, facts_.get().former_clusters}),
        upkeep_(host, Sessions::kCheckInterval, [this] { maintain(); }) {
    if (!options_.second_address.host.empty()) store_.wires().tell_cards_apart();
    store_.note_ages_unsure_through(ClusterTime::max());
    if (options_.when_full == WhenFull::refuse) store_.refuse_when_full();
    if (options_.is_arbiter) store_.begin_draining();
    if (options_.keepsake != nullptr) keepsake_.emplace(host, *options_.keepsake, facts_, options_.seats);
  }

  Result<> open() {
    const ConductorOptions conducting{.name = options_.name,
                                      .listen = options_.listen,
                                      .advertise = options_.advertise,
                                      .seats = options_.seats,
                                      .probe_dscp = options_.probe_dscp,
                                      .declared_asymmetry = options_.declared_asymmetry,
                                      .declared_round_trip = options_.declared_round_trip,
                                      .reference = options_.reference,
                                      .day = {facts_.get().day, facts_.get().day_lines},
                                      .members = facts_.get().members_with_racks(),
                                      .members_as_of = facts_.get().members_as_of,
                                      .succession = facts_.get().succession,
                                      .replaced_seats = facts_.get().replaced_seats,
                                      .enrolment = facts_.get().enrolment,
                                      .rack = options_.rack,
                                      .second_address = options_.second_address,
                                      .second_listen = options_.second_listen,
                                      .history = facts_.get().history,
                                      .has_lost_its_history = facts_.get().has_lost_its_history,
                                      .may_found = options_.may_found,
                                      .is_arbiter = options_.is_arbiter,
                                      .building_line = options_.building_line};
    store_.note_skips(facts_.get().skips);
    return Conductor::start(host_, conducting, [this](const View& view) { on_view(view); })
        .and_then([this](std::unique_ptr<Conductor> conductor) {
          conductor_ = std::move(conductor);
          on_view(conductor_->view());
          return listen(options_.listen);
        })
        .and_then([this] { return options_.second_listen ? listen(*options_.second_listen) : Result<>(); });
  }

  void move_to_rack(const std::string& rack) override { conductor_->move_to_rack(rack); }

  void drain(Departure departure) override {
    if (!departure_) {
      host_.log(Severity::info, "draining");
      draining_since_ = host_.now();
      store_.begin_draining();
      conductor_->begin_draining();
    }
    departure_ = departure;
    if (departure == Departure::for_good) conductor_->begin_retiring();
    if (departure == Departure::for_good && repair_) repair_->begin_leaving();
  }

  bool put_on_air(const PutOnAir& request) override {
    bool is_told = false;
    sessions_.for_each<WriterSession>([&](WriterSession& session) { is_told |= session.call_on_air(request); });
    return is_told;
  }

  bool leading() const override { return conductor_->leading(); }
  std::optional<ClockReading> cluster_now() const override { return conductor_->now(); }

  WallTime time_of_day() const override {
    const auto now = conductor_->now();
    return (now ? framealign::time_of_day(view_, now->estimate) : std::nullopt).value_or(host_.wall_now());
  }

  size_t streams_served() const override {
    size_t streams = 0;
    sessions_.for_each<Session>([&](const Session& session) { streams += session.streams_served(); });
    return streams;
  }

  CameraList cameras_since(ClusterTime time) override {
    CameraList list;
    for (const StoredCamera& camera : store_.cameras()) {
      if (camera.last_time() >= time && !is_off_air_log(camera.name)) list.names.push_back(camera.name);
    }
    add_machines(list, catalog_.catalog(), host_.now());
    return list;
  }

  NodeReport report() const override {
    const auto now = conductor_->now();
    NodeReport report;
    report.name = options_.name;
    report.ready = repair_ && !catch_up_ && catalog_peers_.has_caught_up() && store_.is_checked() && now &&
                   !departure_ && !store_.ring_is_lost();
    report.draining = departure_.has_value();
    report.now = now ? now->estimate : ClusterTime{};
    report.view = view_;
    if (view_.conductor == options_.name && !conductor_->leading()) report.view.conductor.clear();
    report.clock = conductor_->clock_report();
    report.store = store_.report();
    if (repair_) {
      const Repair::Census& census = repair_->census();
      report.store.single_copy_frames = census.short_of_copies;
      report.store.repair_time_left = repair_->time_left();
      report.unreached = repair_->unreached();
      if (now && census.all_copied_at)
        report.store.all_copied_at = now->estimate - (host_.now() - *census.all_copied_at);
    }
    if (catch_up_) {
      report.store.catching_up_with = catch_up_->awaited();
    } else if (!store_.is_checked()) {
      report.store.catching_up_with = {options_.name};
    }
    report.seats = conductor_->seats();
    report.namesakes = conductor_->namesakes();
    if (facts_.charter_on_disk() == conductor_->enrolment().charter.version) report.protocol = protocol();
    report.build = Build::own();
    report.votes = conductor_->votes();
    report.capacity = options_.capacity;
    report.ring_limit = store_.ring_limit();
    report.time_of_day = time_of_day();
    report.kernel_lacks = host_.kernel_lacks();
    report.networks = networks_.report();
    report.holds = holds_.standings();
    report.refused = catalog_.refused();
    report.catalog_problem = catalog_.problem();
    report.lacks_keepsake = !keepsake_ || keepsake_->is_failing();
    board_.add_to(report);
    return report;
  }

 private:
  Result<> listen(const Address& at) {
    return sessions_.listen(at).map([this](auto listener) { listeners_.push_back(std::move(listener)); });
  }

  void on_recovered(Result<> result) {
    if (!result) {
      stop(failure("node {} cannot start: {}", options_.name, result.error()));
      return;
    }
    // Nobody looks for frames on an arbiter, so they would be as good as lost.
    if (options_.is_arbiter && store_.found_until() != ClusterTime{}) {
      stop(failure("node {} has frames, so it cannot be an arbiter; drain it first, and empty its data folder",
                   options_.name));
      return;
    }
    facts_.take_over(store_.ring().former_clusters());
    catalog_.take_over();
    // Earlier releases kept no facts.
    if (facts_.were_missing() && store_.found_until() != ClusterTime{}) {
      facts_.change([](Facts& facts) { facts.has_lost_its_history = false; });
      conductor_->note_history_is_whole();
    }
    note_unended_runs();
    conductor_->note_stored(store_.ring().era(), store_.ring().newest());
    conductor_->note_skips(store_.ring().skips());
    scrub_.emplace(host_, store_);
    repair_.emplace(host_, store_, facts_, view_, options_.name);
    catch_up_.emplace(host_, store_, *repair_, facts_, view_, Hello{.name = options_.name, .instance = instance_});
    if (departure_ == Departure::for_good) repair_->begin_leaving();
  }

  void note_unended_runs() {
    for (StoredCamera& log : store_.cameras()) {
      if (log.saved.empty()) continue;
      const Range latest = log.saved.ranges().back();
      const std::optional<Held> last = log.about_saved({latest.run, latest.end - 1});
      if (last && last->payload_bytes > 0)
        catalog_.note_unended(std::string(camera_of_log(log.name)), latest.run, last->time);
    }
  }

  void on_view(const View& view) {
    view_ = view;
    hot_cameras_.on_view();
    store_.note_skips(view.skips);
    facts_.change([&](Facts& facts) {
      std::tie(facts.day, facts.day_lines) = conductor_->day().fields();
      facts.skips = store_.ring().skips();
      facts.has_lost_its_history &= view.era == 0;
      if (view.history.id != 0) facts.history = view.history;
    });
    offer_view();
  }

  void offer_view() {
    view_offered_at_ = host_.now();
    const std::vector<std::byte> encoded = wire::encode(view_);
    sessions_.for_each<ControlSession>([&](ControlSession& session) { session.offer_view(encoded); });
  }

  Result<> admit(const Identity& peer, Purpose purpose) const {
    switch (purpose) {
      case Purpose::control:
        return {};
      case Purpose::conduct:
      case Purpose::repair:
        if (!peer.may(Action::act_as_node)) return failure("this key may not act as a node");
        break;
      case Purpose::publish:
        if (!peer.may(Action::publish)) return failure("this key may not publish");
        // Before an election, a view may not say so.
        if (options_.is_arbiter) return failure("this node is an arbiter, and stores no frames");
        break;
      case Purpose::read:
        if (!peer.may(Action::watch)) return failure("{}", peer.why_it_may_not_watch());
        break;
      case Purpose::ledger:
        if (!peer.may(Action::watch_the_past)) return failure("this key may not watch");
        break;
      case Purpose::watch:
        return failure(
            "nodes no longer assemble groups: run `framealign gateway` beside this client, and connect to that");
      default:
        return failure("a node does not serve links of purpose {}", static_cast<int>(purpose));
    }
    return purpose == Purpose::conduct || store_.ring().writable() ? Result<>() : store_.require_history();
  }

  uint16_t protocol() const { return conductor_->enrolment().charter.protocol; }

  Welcome welcome(const Hello& hello) const {
    const bool has_yet_to_adopt = options_.ring_owner.adopts && !repair_;
    return {options_.name,
            instance_,
            store_.ring().identity(options_.name),
            options_.ring_owner.cluster,
            has_yet_to_adopt ? std::vector{Welcome::kAnyCluster} : facts_.get().former_clusters,
            hello.agreed_version(),
            hello.purpose == Purpose::publish ? era_starts(view_) : std::vector<EraStart>()};
  }

  Result<std::unique_ptr<Session>> open_session(Link& link, const Hello& hello) {
    return admit(link.peer(), hello.purpose).map([&]() -> std::unique_ptr<Session> {
      if (hello.purpose == Purpose::conduct) return std::make_unique<ConductSession>(*conductor_, link, hello);
      wire::send(link, welcome(hello));
      if (hello.purpose == Purpose::read)
        return std::make_unique<ReaderSession>(host_, store_, silent_sources_, link, &hot_cameras_);
      if (hello.purpose == Purpose::ledger) {
        return std::make_unique<LedgerSession>(
            host_, store_, catalog_, link, [this] { return repair_ ? repair_->membership() : Membership{}; },
            std::bind_front(&ClusterNode::released_through, this, link.peer().least_delay));
      }
      if (hello.purpose == Purpose::control) {
        return std::make_unique<ControlSession>(*this, *conductor_, repair_, board_, holds_, link, hello);
      }
      return std::make_unique<WriterSession>(host_, store_, relays_, catalog_, link, hello,
                                             std::bind_front(&ClusterNode::age_of, this));
    });
  }

  ClusterTime released_through(Duration delay) const {
    if (delay == 0ns) return ClusterTime::max();
    // Only an era's view tells how much time it skipped.
    const std::optional<ClockReading> now = conductor_->now();
    return now && now->era <= view_.era ? surely_rewound(view_, now->earliest(), delay) : ClusterTime{};
  }

  std::optional<Duration> age_of(const Put& put, MachineTime now) {
    const EntryHeader& header = put.header;
    // Reading the conductor's clock for each frame is costly.
    if (now - latest_read_at_ > kReadingLasts || !latest_ || header.era > latest_->era) {
      latest_ = conductor_->now();
      latest_read_at_ = now;
    }
    if (!latest_) last_untimed_ = std::max(last_untimed_, header.instant);
    if (!latest_) return stated_age_of(put);
    if (header.era > latest_->era || header.instant > latest_->estimate + kFutureAllowance) return std::nullopt;
    const Duration age = latest_->estimate - header.bundle_time;
    if (header.era == latest_->era || !put.live) return age;
    const SkippedTime skipped =
        skipped_by(view_.skips, [&](const Skip& skip) { return header.era < skip.era && skip.era <= latest_->era; });
    const Duration least_age = std::max(age - skipped.most, std::min(stated_age_of(put), age));
    if (!skipped.is_measured()) last_untimed_ = std::max(last_untimed_, latest_->estimate - least_age);
    return least_age;
  }

  void maintain() {
    if (protocol() > kNewestVersion)
      return stop(failure("the cluster uses protocol {}, which release {} does not speak; upgrade this node",
                          protocol(), kRelease));
    sessions_.check();
    networks_.maintain(host_.now());
    catalog_.maintain();
    catalog_peers_.maintain();
    // An output tells unseen frames' times only by their count, so this leaves it a margin.
    store_.note_ages_unsure_through(conductor_ && conductor_->now() ? last_untimed_ + kPromisedMargin
                                                                    : ClusterTime::max());
    if (repair_) conductor_->note_stored(store_.ring().era(), store_.ring().newest());
    if (!conductor_->succession().heirs.empty() || !facts_.get().succession.heirs.empty())
      facts_.change([&](Facts& facts) { facts.succession = conductor_->succession(); });
    conductor_->note_horizon(store_.ring().horizon());
    const bool is_adopting = options_.ring_owner.adopts && !facts_.are_saved();
    if (catch_up_ && !is_adopting && conductor_->could_take_over() && catch_up_->try_to_finish()) catch_up_.reset();
    remember_enrolment();
    remember_members();
    if (keepsake_ && repair_) keepsake_->maintain();
    board_.forget_old();
    review_sources();
    if (host_.now() - view_offered_at_ > kViewRenewal && conductor_->view_is_current()) offer_view();
    if (departure_) continue_draining(host_.now());
  }

  void review_sources() {
    const bool changed = silent_sources_.review(host_.now(), cluster_now().value_or(ClockReading{}).estimate);
    for (StoredCamera& camera : store_.cameras()) {
      if (camera.claim.end_if_closed(catalog_.catalog()) || changed) camera.tell_presence();
    }
  }

  void remember_enrolment() {
    if (wire::encode(conductor_->enrolment()) != wire::encode(facts_.get().enrolment))
      facts_.change([&](Facts& facts) { facts.enrolment = conductor_->enrolment(); });
    conductor_->note_enrolment_kept(facts_.charter_on_disk());
  }

  void remember_members() {
    const auto now = conductor_->now();
    if (!now || !conductor_->view_is_current()) return;
    std::vector<Member> members;
    std::vector<std::string> racks;
    for (const Member& member : view_.members) {
      members.push_back({member.name, member.address});
      racks.push_back(member.rack);
    }
    const Facts& known = facts_.get();
    if (members == known.members && racks == known.racks && conductor_->replaced_seats() == known.replaced_seats)
      return;
    facts_.change([&](Facts& facts) {
      facts.members = std::move(members);
      facts.racks = std::move(racks);
      facts.members_as_of = now->estimate;
      facts.replaced_seats = conductor_->replaced_seats();
    });
  }

  bool enough_nodes_stay() const {
    const auto staying = static_cast<size_t>(std::ranges::count(view_.members, MemberState::up, &Member::state));
    const auto own = std::ranges::find(view_.members, options_.name, &Member::name);
    const bool has_seat = own != view_.members.end() && own->has_seat;
    const auto storing = static_cast<size_t>(std::ranges::count_if(view_.members, &Member::takes_frames));
    return storing >= kCopies && (!has_seat || 2 * staying > conductor_->votes().seats);
  }

  // Only this node tells the others that a disk was lost, and so that an absent member may have only copies.
  bool awaits_nobody() const { return !catch_up_ || catch_up_->awaited().empty(); }

  // Agents go on saving here during the hand-over, and readers stop asking a node that has left.
  bool has_passed_on_its_copies() const {
    return repair_ && repair_->census().all_copied_at > draining_since_ + kHandOverTime;
  }

  void continue_draining(MachineTime now) {
    if (now - draining_since_ < kHandOverTime) return;
    // It saves frames for as long as it is a member, so only a later count shows that it holds no second copy.
    const bool is_done = left_at_ && now - *left_at_ >= kFarewellTime && repair_->census().all_copied_at > left_at_;
    if (departure_ == Departure::restart || is_done) {
      stop({});
    } else if (!left_at_ && has_passed_on_its_copies() && enough_nodes_stay() && awaits_nobody()) {
      conductor_->leave();
      if (conductor_->has_left()) left_at_ = now;
    }
  }

  void stop(Result<> result) {
    if (const auto on_stop = std::exchange(on_stop_, nullptr)) on_stop(std::move(result));
  }

  Host& host_;
  NodeOptions options_;
  std::function<void(Result<>)> on_stop_;
  uint64_t instance_ = host_.random();
  View view_;
  MachineTime view_offered_at_;
  std::optional<ClockReading> latest_;
  MachineTime latest_read_at_;
  ClusterTime last_untimed_{};  // the latest frame that came while it could not tell its age
  std::optional<Departure> departure_;
  MachineTime draining_since_;
  std::optional<MachineTime> left_at_;
  LastingFacts facts_;
  std::optional<Keepsake> keepsake_;
  NodeCatalog catalog_;
  CatalogPeers catalog_peers_{host_, catalog_, view_, Hello{.name = options_.name, .instance = instance_}};
  SilentSources silent_sources_{catalog_.catalog()};
  Store store_;
  HoldDesk holds_{catalog_, store_.retention(), view_,
                  [this] { return cluster_now().value_or(ClockReading{}).estimate; }};
  HotCameras hot_cameras_{host_, store_, view_, {.name = options_.name, .instance = instance_}};
  Relays relays_{host_, view_, options_.name};
  std::optional<Scrub> scrub_;
  std::optional<Repair> repair_;     // once the store has recovered
  std::optional<CatchUp> catch_up_;  // from then until it has caught up
  ReportBoard board_{host_};
  std::unique_ptr<Conductor> conductor_;
  Sessions sessions_{host_, [this](Link& link, const Hello& hello) { return open_session(link, hello); }};
  std::vector<std::unique_ptr<Listener>> listeners_;
  NetworkWatch networks_{host_, view_, options_.name};
  Ticker upkeep_;
};

}  // namespace

Result<std::unique_ptr<Node>> Node::start(Host& host, Disk& disk, const NodeOptions& options,
                                          std::function<void(Result<>)> on_stop) {
  if (disk.size() < kMinRingBytes) return failure("the ring needs at least {} MiB", kMinRingBytes >> 20);
  if (auto valid = check_name(options.name); !valid) return failure("the node's name: {}", valid.error());
  auto node = std::make_unique<ClusterNode>(host, disk, options, std::move(on_stop));
  return node->open().map([&]() -> std::unique_ptr<Node> { return std::move(node); });
}

}  // namespace framealign
