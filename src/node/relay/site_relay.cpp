#include "node/relay/site_relay.h"

#include "cluster/links/sessions.h"
#include "cluster/links/view_follower.h"
#include "node/relay/partner.h"
#include "node/relay/relay_store.h"

namespace framealign {
namespace {

constexpr Duration kReportInterval = 1s;
constexpr size_t kMostShedNames = 256;

class PartnerSession final : public Session {
 public:
  PartnerSession(Link& link, const RelayState& state) : link_(link), state_(state) {}

  Result<> on_message(Message& message) override {
    return wire::dispatch<RelayState, Heartbeat>(message, [this](const auto& /*asking*/) {
      wire::send(link_, state_);
      return Result<>();
    });
  }

 private:
  Link& link_;
  const RelayState& state_;
};

FeedOptions feed_options(const SiteRelayOptions& options) {
  FeedOptions feeding{.nodes = options.nodes, .has_partner = options.partner.has_value()};
  if (options.partner) feeding.relays = {*options.partner};
  return feeding;
}

class PairedRelay final : public SiteRelay {
 public:
  PairedRelay(Host& host, SiteRelayOptions options) : host_(host), options_(std::move(options)) {
    if (!options_.partner) return;
    Partner& partner = partner_.emplace(host, *options_.partner, hello_);
    pairing_.emplace(host, Partner::kReviewInterval, [this, &partner] { review_pair(partner); });
  }

  Result<> open() {
    const Address& second = options_.listen.second;
    return listen(options_.listen.first).and_then([&] { return second.host.empty() ? Result<>() : listen(second); });
  }

  RelayReport report() override {
    RelayReport report{.name = options_.name,
                       .instance = hello_.instance,
                       .number = ++reports_,
                       .address = options_.listen.first.text(),
                       .partner = options_.partner ? options_.partner->first.text() : "",
                       .hears_partner = partner_ && partner_->is_heard(),
                       .pulls = !store_.feeds().goes_through_relays(),
                       .cameras = static_cast<uint32_t>(store_.feeds().active().size()),
                       .pulled = pulled_,
                       .process = {host_.now() - began_, said_goodbye_, host_.kernel_lacks(), store_.links().reports}};
    report.outputs = static_cast<uint32_t>(sessions_.count_peers([&](const Hello& peer) {
      return peer.purpose == Purpose::read && (!partner_ || peer.instance != partner_->instance());
    }));
    for (const Feed* feed : store_.feeds().active()) {
      if (feed->supply.shed() && report.shed.size() < kMostShedNames) report.shed.push_back(feed->track.camera().name);
    }
    return report;
  }

  std::string problem() const override { return cluster_.problem(); }

  void say_goodbye() override {
    said_goodbye_ = true;
    cluster_.report(report());
  }

 private:
  // The host takes each lane's first packets at the UDP port. A relay has no other use for it.
  Result<> listen(const Address& address) {
    return sessions_.listen(address)
        .map([this](std::unique_ptr<Listener> listener) { listeners_.push_back(std::move(listener)); })
        .and_then([&] { return host_.open_datagrams({address}, [](const Datagram& /*stray*/) {}); })
        .map([this](std::unique_ptr<DatagramSocket> port) { lane_ports_.push_back(std::move(port)); });
  }

  Result<std::unique_ptr<Session>> open_session(Link& link, const Hello& hello) {
    if (hello.purpose == Purpose::read) {
      if (!link.peer().may(Action::watch)) return failure("{}", link.peer().why_it_may_not_watch());
      return store_.serve(link, hello);
    }
    if (hello.purpose != Purpose::control || !link.peer().may(Action::act_as_node) || !partner_)
      return failure("this is a relay, which serves only live outputs and the partner that its settings name");
    wire::send(link, store_.welcome(hello));
    return std::make_unique<PartnerSession>(link, partner_->own_state());
  }

  void review_pair(Partner& partner) {
    const MachineTime now = host_.now();
    Feeds& feeds = store_.feeds();
    if (feeds.active().empty()) heard_nodes_at_ = now;
    for (const auto& link : feeds.links()) {
      if (link->up() && !link->is_relay())
        heard_nodes_at_ = std::max({heard_nodes_at_, link->last_heard(), link->last_message()});
    }
    const auto leads_to_partner = [](const auto& link) { return link->up() && link->is_relay(); };
    partner.review(now - heard_nodes_at_, std::ranges::any_of(feeds.links(), leads_to_partner), now);
    const bool pulls = partner.own_state().pulls;
    if (pulls != feeds.goes_through_relays()) return;
    if (!feeds.active().empty()) host_.count(pulls ? "relay_took_over" : "relay_gave_way");
    host_.log(Severity::info, pulls ? "pulling from the nodes" : "pulling from the other relay");
    store_.go_through_relays(!pulls);
  }

  void send_report() {
    uint64_t bytes = 0;
    for (const auto& link : store_.feeds().links()) bytes += link->is_relay() ? 0 : link->frame_bytes();
    static_assert(kReportInterval == 1s);
    pulled_ = bytes - std::exchange(pulled_in_all_, bytes);
    cluster_.report(report());
  }

  Host& host_;
  SiteRelayOptions options_;
  Hello hello_{.name = options_.name, .instance = host_.random()};
  MachineTime began_ = host_.now();
  MachineTime heard_nodes_at_ = began_;
  uint64_t reports_ = 0;
  uint64_t pulled_ = 0;
  uint64_t pulled_in_all_ = 0;
  bool said_goodbye_ = false;
  ViewFollower cluster_{host_, options_.nodes, hello_, [this] { store_.feeds().on_view(); }};
  RelayStore store_{host_, hello_, cluster_.view(), feed_options(options_)};
  std::optional<Partner> partner_;
  Sessions sessions_{host_, [this](Link& link, const Hello& hello) { return open_session(link, hello); }};
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::vector<std::unique_ptr<DatagramSocket>> lane_ports_;
  std::optional<Ticker> pairing_;
  Ticker reporting_{host_, kReportInterval, [this] { send_report(); }};
  Ticker upkeep_{host_, Sessions::kCheckInterval, [this] {
                   cluster_.maintain(host_.now());
                   sessions_.check();
                 }};
};

}  // namespace

Result<std::unique_ptr<SiteRelay>> SiteRelay::start(Host& host, const SiteRelayOptions& options) {
  if (options.nodes.empty()) return failure("a relay needs the address of at least one node");
  if (auto valid = check_name(options.name); !valid) return failure("the relay's name: {}", valid.error());
  auto relay = std::make_unique<PairedRelay>(host, options);
  return relay->open().map([&]() -> std::unique_ptr<SiteRelay> { return std::move(relay); });
}

}  // namespace framealign
