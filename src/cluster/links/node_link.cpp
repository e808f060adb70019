#include "cluster/links/node_link.h"

#include "cluster/lane/lane_link.h"

namespace framealign {
namespace {

constexpr Duration kHeartbeatInterval = 250ms;
constexpr Duration kSilenceLimit = 3s;
constexpr Duration kSlowestFrame = 15s;  // after which the node hangs up
constexpr Duration kSlowestAnswer = 2min;
constexpr Duration kConnectLimit = 2s;   // the kernel tries again after 1 s, and then not until 3 s
constexpr Duration kRetryDelay = 150ms;  // and up to as much again, so that clients do not return in step

// On a very slow path one frame can take longer than the limit, and a new connection would only begin it again.
bool is_still_sending(const LinkFacts& path, Duration unheard) {
  return path.unsent_bytes > 0 && path.in_flight_bytes > 0 && path.kernel_silence < kSilenceLimit / 2 &&
         unheard < kSlowestFrame;
}

// The same the other way, as when a large hold comes from several nodes at once.
bool is_still_receiving(const LinkFacts& path, Duration unheard) {
  return path.silence < kSilenceLimit / 2 && unheard < kSlowestAnswer;
}

}  // namespace

NodeLink::NodeLink(Host& host, Address address, Hello hello, std::shared_ptr<lane::WireBudget> budget)
    : host_(host),
      address_(std::move(address)),
      hello_(std::move(hello)),
      budget_(std::move(budget)),
      changed_at_(host.now()),
      last_heard_(changed_at_) {
  hello_.wants_lane = hello_.purpose == Purpose::publish || hello_.purpose == Purpose::read;
  dial();
}

void NodeLink::dial() {
  cut_watch_.note_dialed(host_.now());
  auto link = std::make_unique<LaneLink>(host_, static_cast<Link::Handler&>(*this), budget_);
  link->connect(address_);
  link_ = std::move(link);
  wire::send(*link_, hello_);
}

void NodeLink::set_urgency(std::optional<Urgency> urgency) {
  if (up_) link_->set_urgency(urgency);
}

bool NodeLink::has_waited_too_long(Duration unheard) const {
  if (!up_) return unheard > kConnectLimit;
  if (unheard <= kSilenceLimit) return false;
  const LinkFacts path = facts();
  const bool answer_can_wait = hello_.purpose != Purpose::read && hello_.purpose != Purpose::publish;
  return !is_still_sending(path, unheard) && !(answer_can_wait && is_still_receiving(path, unheard));
}

void NodeLink::maintain(MachineTime now) {
  if (std::exchange(heard_, false)) last_heard_ = now;
  if (!link_) {
    if (now < retry_at_) return;
    dial();
    last_heard_ = now;
  } else if (other_address_ && cut_watch_.is_cut(facts(), up_, now)) {
    host_.count("link_changed_network");
    time_out();
    maintain(host_.now());
  } else if (has_waited_too_long(now - last_heard_)) {
    time_out();
  } else if (now >= next_beat_) {
    if (sent_ == sent_at_last_beat_) send(Heartbeat{});
    sent_at_last_beat_ = sent_;
    next_beat_ = now + kHeartbeatInterval;
  }
}

std::string NodeLink::describe(std::string_view reason) const {
  return fmt::format("{} at {}: {}", is_relay() ? "relay" : "node", address_.text(), reason);
}

void NodeLink::add_path_to(LinkReport& report, MachineTime now) const {
  report.node = is_relay() ? "relay " + (network_ == 0 ? address_ : twin_->address_).text() : expected_name_;
  const LinkFacts path = facts();
  report.round_trip = path.round_trip;
  report.udp_is_blocked = up_ && path.carrier == LinkFacts::Carrier::tcp_since_udp_is_blocked;
  report.down_for = up_ ? 0ns : std::max<Duration>(now - changed_at_, 1ns);
}

void NodeLink::time_out() {
  host_.count("link_timed_out");
  before_timing_out();
  on_closed(kNoAnswer);
  retry_at_ = host_.now();
}

void NodeLink::move_to(const Address& address) {
  if (address == address_) return;
  on_closed("it moved");
  address_ = address;
}

void NodeLink::follow(const Member& member) {
  location_ = Location::of(member);
  other_address_.reset();
  if (twin_ != nullptr || !member.has_two_networks()) return move_to(member.address_on(network_));
  if (!member.is_at(address_)) move_to(member.address);
  other_address_ = address_ == member.address ? member.second_address : member.address;
}

void NodeLink::pair_with(NodeLink& second) {
  twin_ = &second;
  second.twin_ = this;
  second.network_ = 1;
}

void NodeLink::on_message(Message& message) {
  heard_ = true;
  Result<> result;
  if (!up_ || message.type == static_cast<uint8_t>(Goodbye::kType)) {
    result = greet(message);
  } else if (message.type != static_cast<uint8_t>(Heartbeat::kType)) {
    result = handle(message);
  }
  if (!result) on_closed(result.error());
}

Result<> NodeLink::greet(const Message& message) {
  return wire::dispatch<Welcome, Goodbye>(message, [this]<class T>(const T& answer) -> Result<> {
    if constexpr (std::is_same_v<T, Goodbye>) {
      return failure("{}", answer.reason);
    } else {
      if (!expected_name_.empty() && answer.name != expected_name_) {
        host_.count("link_reached_another_node");
        return failure("it is not {}, but {}; check their --name and --advertise", expected_name_, answer.name);
      }
      if (!speaks_any_of(answer.version, answer.version)) {
        return failure("it chose protocol version {}, which this program does not speak", answer.version);
      }
      welcome_ = answer;
      up_ = true;
      ++connection_;
      sent_ = 0;
      changed_at_ = host_.now();
      problem_.clear();
      on_up();
      return {};
    }
  });
}

void NodeLink::on_closed(const std::string& reason) {
  const MachineTime now = host_.now();
  problem_ = describe(reason);
  link_.reset();
  if (other_address_) std::swap(address_, *other_address_);
  retry_at_ = now + kRetryDelay + Duration(host_.random() % static_cast<uint64_t>(kRetryDelay.count()));
  if (!std::exchange(up_, false)) return;
  changed_at_ = now;
  host_.log(Severity::debug, problem_);
  on_down();
}

void Lag::asked(uint64_t number, MachineTime now) { open_.push_back({number, now}); }

void Lag::answered(uint64_t number, MachineTime now) {
  for (; !open_.empty() && open_.front().number <= number; open_.pop_front()) {
    answered_as_of_ = open_.front().time;
    last_round_trip_ = now - answered_as_of_;
    least_round_trip_ = std::min(least_round_trip_.value_or(last_round_trip_), last_round_trip_);
  }
}

}  // namespace framealign
