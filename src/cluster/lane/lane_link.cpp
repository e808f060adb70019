#include "cluster/lane/lane_link.h"

#include <algorithm>

#include "cluster/lane/intake.h"
#include "cluster/lane/sender.h"
#include "cluster/lane/udp_limit_watch.h"

namespace framealign {
namespace {

constexpr Duration kTimeToOpen = 500ms;  // beyond a round trip
constexpr Duration kOpeningProbeInterval = 10ms;
constexpr Duration kBlockedProbeInterval = 200ms;
constexpr Duration kLimitReviewInterval = 70ms;
constexpr int kLastChances = 16;  // for a probe to get through
constexpr int kAnswersToReturn = 3;
constexpr Duration kIdleCheckInterval = 10s;  // so that no firewall forgets the connection

bool is(uint8_t type, MessageType wanted) { return type == static_cast<uint8_t>(wanted); }

}  // namespace

struct LaneLink::Lane {
  Lane(std::unique_ptr<PacketPort> opened, std::shared_ptr<lane::WireBudget> budget, Duration round_trip,
       MachineTime now)
      : port(std::move(opened)),
        sender(*port, budget, round_trip, now),
        intake(std::make_shared<lane::Intake>(*port, std::move(budget))),
        changed_at(now),
        heard_at(now) {}

  lane::InboundStream& stream() const {
    invariant(!intake_is_lent);
    return intake->receiver().stream();
  }

  std::unique_ptr<PacketPort> port;
  lane::Sender sender;
  std::shared_ptr<lane::Intake> intake;
  bool intake_is_lent = false;
  size_t message_limit = SIZE_MAX;
  lane::UdpLimitWatch limit_watch;
  std::unique_ptr<Timer> timer;
  MachineTime wake_at = MachineTime::max();
  MachineTime changed_at;  // its way
  MachineTime heard_at;    // this and the next two: as of the last batch
  std::optional<MachineTime> last_data;
  size_t waiting_bytes = 0;
  MachineTime checked_at = changed_at;
  bool check_is_open = false;
  std::optional<MachineTime> check_answered_at;  // with no report since
  MachineTime next_probe = changed_at;           // this and the next: while it carries nothing
  int probes_answered = 0;
  uint64_t next_number = 0;  // of the next message that comes by it
};

LaneLink::LaneLink(Host& host, Handler& handler, std::shared_ptr<lane::WireBudget> budget)
    : host_(host), handler_(handler), budget_(budget ? std::move(budget) : std::make_shared<lane::WireBudget>()) {}

// Only TCP goes on sending after that.
LaneLink::~LaneLink() {
  if (way_ == Way::lane && !closed_) move_to_tcp();
}

Link::Handler& LaneLink::accept(std::unique_ptr<Link> connection) {
  connection_ = std::move(connection);
  accepted_ = true;
  return *this;
}

void LaneLink::offer_lane() {
  const uint64_t id = host_.random();
  begin_lane(id);
  if (lane_) wire::send(*connection_, LaneOffer{id});
}

void LaneLink::begin_lane(uint64_t id) {
  std::unique_ptr<PacketPort> port = connection_->open_lane(id, *this);
  if (!port) return;
  const MachineTime now = host_.now();
  lane_ = std::make_unique<Lane>(std::move(port), budget_, connection_->facts().least_round_trip, now);
  lane_->timer = host_.make_timer([this] {
    lane_->wake_at = MachineTime::max();
    work();
  });
  if (accepted_) lane_->sender.leave_time_to_stand_in();
  begin_stream(now);
  way_ = Way::both;
  work();
}

void LaneLink::begin_stream(MachineTime now) {
  lane_->sender.push(static_cast<uint8_t>(Resume::kType), wire::encode(Resume{sent_}), {}, std::nullopt, now);
}

void LaneLink::send(uint8_t type, ByteView body, Bytes payload) {
  if (closed_) return;
  ++sent_;
  if (way_ == Way::tcp) return connection_->send(type, body, std::move(payload));
  if (way_ == Way::both) connection_->send(type, body, payload);
  const MachineTime now = host_.now();
  lane_->sender.push(type, body, std::move(payload), urgency_, now);
  wake_by(now);
}

void LaneLink::wake_by(MachineTime time) {
  if (time < lane_->wake_at) lane_->timer->set(lane_->wake_at = time);
}

void LaneLink::work() {
  if (closed_) return;
  const MachineTime now = host_.now();
  MachineTime next = MachineTime::max();
  if (way_ == Way::lane) next = watch_lane(now);
  if (way_ != Way::lane) next = look_for_lane(now);
  if (way_ == Way::lane) next = std::min(next, lane_->sender.send(now));
  if (!lane_->intake_is_lent) next = std::min(next, report(now));
  lane_->port->flush();
  if (way_ == Way::lane) compare_with_tcp(now);
  if (std::exchange(lane_->wake_at, next) == next) return;
  next == MachineTime::max() ? lane_->timer->cancel() : lane_->timer->set(next);
}

void LaneLink::expect_answers_every(Duration interval) {
  more_leisure_ = std::clamp(interval + interval / 4 - lane::kLeisure, 0ns, lane::kMostMoreLeisure);
  if (lane_) lane_->sender.expect_pauses_of(more_leisure_ > 0ns ? lane::kLeisure + more_leisure_ : 0ns);
}

// While answers are rare, it sends a report alone only where the peer would otherwise hear nothing for too long.
MachineTime LaneLink::report(MachineTime now) {
  lane::Receiver& receiver = lane_->intake->receiver();
  const lane::Sender& sender = lane_->sender;
  receiver.take_more_leisure(more_leisure_);
  if (more_leisure_ == 0ns || sender.last_sent() == now) return receiver.report_if_asked(now, sender.next_ride(now));
  const MachineTime last_spoke = std::max(sender.last_sent(), receiver.last_report());
  return receiver.report_if_asked(now, last_spoke + lane::kLeisure + more_leisure_);
}

void LaneLink::compare_with_tcp(MachineTime now) {
  static const Bytes sample = Bytes::copy_of(std::vector<std::byte>(lane::kSafePacketBytes));
  lane::UdpLimitWatch& watch = lane_->limit_watch;
  if (!watch.is_comparing() && !(watch.may_begin(now) && lane_->sender.is_behind_an_overflow(now))) return;
  if (watch.wants_sample(lane_->sender.facts(), connection_->facts(), now))
    wire::send(*connection_, LaneCheck{}, sample);
}

// An outage or a paused peer silences both ways, and the lane is then the first to recover. So it is given up only if
// it stays silent after the peer has answered by TCP.
MachineTime LaneLink::watch_lane(MachineTime now) {
  Lane& lane = *lane_;
  const std::optional<MachineTime> since = lane.sender.unanswered_since();
  const Duration patience = lane.sender.time_to_answer();
  const bool is_silent = since && now >= *since + patience && lane.sender.owes_bytes();
  // A check that left before the silence began may just have been ahead in the same queue.
  const bool tcp_got_through = !lane.check_is_open && lane.check_answered_at && lane.checked_at > since;
  const bool is_useless = lane.sender.is_stuck() || lane.limit_watch.udp_is_limited();
  if (is_useless || (is_silent && tcp_got_through)) {
    const MachineTime verdict = lane.check_answered_at.value_or(now) + patience;
    if (now < verdict && !is_useless) {
      if (now >= lane.next_probe) {
        lane.sender.send_probe(now);
        lane.next_probe = now + patience / kLastChances;
      }
      return lane.next_probe;
    }
    host_.count("lane_blocked");
    move_to_tcp();
  } else if (!lane.check_is_open && (is_silent || now >= lane.checked_at + kIdleCheckInterval)) {
    wire::send(*connection_, LaneCheck{});
    lane.check_is_open = true;
    lane.checked_at = now;
  }
  return MachineTime::max();
}

MachineTime LaneLink::look_for_lane(MachineTime now) {
  Lane& lane = *lane_;
  if (lane.limit_watch.udp_is_limited()) {
    if (now < lane.next_probe) return lane.next_probe;
    lane.limit_watch.review_limit(connection_->facts(), now);
    return lane.next_probe = now + kLimitReviewInterval;
  }
  if (way_ == Way::both && now > lane.changed_at + kTimeToOpen + lane.sender.time_to_answer()) {
    host_.count("lane_blocked");
    lane.sender.give_up_stream();
    way_ = Way::tcp;
  } else if (way_ == Way::tcp && lane.probes_answered >= kAnswersToReturn) {
    host_.count("lane_returned");
    begin_stream(now);
    way_ = Way::lane;
    return MachineTime::max();
  }
  if (now >= lane.next_probe) {
    if (way_ == Way::tcp) {
      lane.probes_answered = lane.sender.unanswered_since() ? 0 : lane.probes_answered + 1;
      lane.sender.send_probe(now, lane::kSafePacketBytes);
    } else if (!accepted_) {
      lane.sender.send_probe(now);
    }
    lane.next_probe = now + (way_ == Way::both ? kOpeningProbeInterval : kBlockedProbeInterval);
  }
  return lane.next_probe;
}

void LaneLink::move_to_tcp() {
  way_ = Way::tcp;
  lane_->probes_answered = 0;
  const lane::OutboundStream stream = lane_->sender.give_up_stream();
  const auto is_counted = [](const auto& message) { return !is(message.type, Resume::kType); };
  wire::send(*connection_, Resume{sent_ - static_cast<uint64_t>(std::ranges::count_if(stream.kept(), is_counted))});
  for (const auto& message : stream.kept()) {
    if (is_counted(message)) connection_->send(message.type, stream.body_of(message), message.payload);
  }
}

void LaneLink::on_message(Message& message) {
  if (closed_) return;
  if (!accepted_ && !lane_ && received_ == 0 && is(message.type, LaneOffer::kType))
    return begin_lane(wire::decode<LaneOffer>(message.body).value_or(LaneOffer{}).id);
  if (!lane_) {
    next_by_tcp_ = ++received_;
    return handler_.on_message(message);
  }
  if (is(message.type, LaneCheck::kType)) {
    // One with a payload only tests whether TCP loses packets.
    if (message.payload.empty()) take_check(wire::decode<LaneCheck>(message.body).value_or(LaneCheck{}));
    return;
  }
  const auto alive = lifetime_.token();
  take_from_lane();
  if (alive.expired() || closed_) return;
  if (next_by_tcp_ > received_) return on_closed("it has skipped some messages");
  take(next_by_tcp_, message);
  if (!alive.expired()) take_from_lane();
}

void LaneLink::take_check(const LaneCheck& check) {
  if (!check.is_answer) return wire::send(*connection_, LaneCheck{true});
  lane_->check_is_open = false;
  lane_->check_answered_at = host_.now();
}

void LaneLink::take(uint64_t& next_number, Message& message) {
  if (is(message.type, Resume::kType)) {
    next_number = wire::decode<Resume>(message.body).value_or(Resume{UINT64_MAX}).number;
  } else if (next_number++ == received_) {
    ++received_;
    handler_.on_message(message);
  }
}

void LaneLink::take_from_lane() {
  if (lane_->intake_is_lent) return;
  const std::shared_ptr<lane::Intake> bodies = lane_->intake;  // the handler may destroy this link
  for (const auto alive = lifetime_.token(); !alive.expired() && !closed_;) {
    lane_->waiting_bytes = lane_->stream().waiting_bytes();
    std::optional<Message> message = lane_->next_number <= received_ ? lane_->stream().pop() : std::nullopt;
    if (!message) return;
    take(lane_->next_number, *message);
  }
}

void LaneLink::on_packet(ByteView bytes, size_t size, MachineTime arrived) {
  if (!closed_) lane_->intake->on_packet(bytes, size, arrived);
}

// Messages that wait for their turn stay here, since the peer knows that they came, and goes on after them by TCP.
// The first message sets the limit on the rest, and an output's lanes keep one count of what arrives.
std::shared_ptr<PacketPort::Reader> LaneLink::lend_reader() {
  if (closed_ || received_ == 0 || budget_->feeds_one_output || lane_->stream().has_whole()) return nullptr;
  lane_->stream().hash_payloads(true);
  lane_->intake_is_lent = true;
  return lane_->intake;
}

void LaneLink::collect_batch() {
  Lane& lane = *lane_;
  lane.intake_is_lent = false;
  lane.stream().hash_payloads(false);
  lane.stream().limit_messages(lane.message_limit);
  if (!lane.intake->heard_at()) return;
  lane.heard_at = *lane.intake->heard_at();
  lane.last_data = lane.intake->receiver().last_data();
  if (way_ == Way::both) way_ = Way::lane;
  lane.intake->collect_reports(std::bind_front(&lane::Sender::take_report, &lane.sender));
}

void LaneLink::on_packets_read() {
  collect_batch();
  const auto alive = lifetime_.token();
  take_from_lane();
  if (alive.expired()) return;
  const Result<>& health = lane_->intake->health();
  health ? work() : on_closed(std::string(health.error()));
}

void LaneLink::on_closed(const std::string& reason) {
  if (!std::exchange(closed_, true)) handler_.on_closed(reason);
}

size_t LaneLink::waiting_bytes() const { return lane_ ? lane_->waiting_bytes : 0; }

size_t LaneLink::queued_bytes() const {
  return connection_->queued_bytes() + (way_ == Way::lane ? lane_->sender.unsent_bytes() : 0);
}

LinkFacts LaneLink::facts() const {
  if (!lane_) return connection_->facts();
  const MachineTime now = host_.now();
  LinkFacts facts = lane_->sender.facts();
  facts.carrier = LinkFacts::Carrier::lane;
  facts.kernel_silence = Duration::max();
  if (way_ != Way::lane) {
    const LinkFacts by_lane = std::exchange(facts, connection_->facts());
    facts.carrier = way_ == Way::both ? by_lane.carrier : LinkFacts::Carrier::tcp_since_udp_is_blocked;
    facts.delivered_bytes += by_lane.delivered_bytes;
    facts.packets_sent += by_lane.packets_sent;
    facts.packets_resent += by_lane.packets_resent;
  }
  if (lane_->last_data) facts.silence = std::min(facts.silence, now - *lane_->last_data);
  const Duration unexplained = std::max(now - lane_->heard_at - lane_->sender.peers_more_leisure(), 0ns);
  facts.kernel_silence = std::min(facts.kernel_silence, unexplained);
  return facts;
}

void LaneLink::read_promptly() {
  connection_->read_promptly();
  if (lane_) lane_->sender.hurry();
}

void LaneLink::limit_messages(size_t bytes) {
  connection_->limit_messages(bytes);
  if (!lane_) return;
  lane_->message_limit = bytes;
  if (!lane_->intake_is_lent) lane_->stream().limit_messages(bytes);
}

void LaneLink::limit_rate(std::optional<double> bytes_per_second) {
  connection_->limit_rate(bytes_per_second);
  if (lane_) lane_->sender.limit_rate(bytes_per_second);
}

}  // namespace framealign
