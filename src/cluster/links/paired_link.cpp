#include "cluster/links/paired_link.h"

#include <algorithm>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr Duration kLookInterval = 5ms;
constexpr Duration kUsualWaits = 15ms;  // for a reader that sleeps, or a busy machine
// Further away, an idle connection takes as long to speed up as the other's timer takes to run out.
constexpr Duration kFarthestQuickStart = 25ms;
constexpr Duration kDelayedAcknowledgement = 45ms;
constexpr size_t kStuckWindowBytes = 8 << 10;
constexpr Duration kRequestInterval = 1s;
constexpr Duration kLastWords = 100ms;                // may still come by one connection after the other has closed
constexpr size_t kTlsRecordBytes = size_t{17} << 10;  // none of which can be read until all has come
constexpr size_t kMostEarlyBytes = 2 * kMaxFrameBytes;

bool is(const Message& message, MessageType type) { return message.type == static_cast<uint8_t>(type); }

// A queue on the path means that it is full, and that waiting is right.
bool a_spare_would_help(const LinkFacts& path) {
  return path.least_round_trip < kFarthestQuickStart && path.round_trip < 2 * path.least_round_trip + kUsualWaits;
}

}  // namespace

void PairedLink::Backlog::push(uint8_t type, ByteView body, Bytes payload) {
  bytes += messages.emplace_back(Kept{type, {body.begin(), body.end()}, std::move(payload)}).size();
}

PairedLink::Kept PairedLink::Backlog::pop() {
  Kept first = std::move(messages.front());
  messages.pop_front();
  bytes -= first.size();
  return first;
}

PairedLink::PairedLink(Host& host, Handler& handler)
    : host_(host), handler_(handler), first_(std::make_unique<Connection>(*this)), sending_(first_.get()) {}

PairedLink::~PairedLink() = default;

void PairedLink::connect(const Address& to) {
  dialed_ = to;
  first_->link = host_.connect(to, *first_);
}

Link::Handler& PairedLink::accept(std::unique_ptr<Link> connection) {
  first_->link = std::move(connection);
  return *first_;
}

void PairedLink::ask_for_spare() {
  if (paired_ || host_.now() < next_request_) return;
  next_request_ = host_.now() + kRequestInterval;
  if (!second_ && a_spare_would_help(first_->link->facts())) wire::send(*first_->link, Spare{});
}

void PairedLink::on_spare(Connection& from, const Spare& spare) {
  if (paired_) return;
  if (!dialed_) {
    if (token_ == 0) token_ = host_.random() | 1;
    wire::send(*first_->link, Spare{token_});
  } else if (&from == second_.get()) {
    begin_pair();
  } else if (!second_) {
    second_ = std::make_unique<Connection>(*this);
    second_->link = host_.connect(*dialed_, *second_);
    wire::send(*second_->link, Hello{.purpose = Purpose::spare, .name = "spare", .instance = spare.token});
  }
}

bool PairedLink::awaits(const PairedLink& spare, uint64_t token) const {
  return token_ != 0 && token == token_ && !paired_ && spare.peer().key_name == peer().key_name &&
         spare.peer().role == peer().role && spare.peer().cameras == peer().cameras;
}

void PairedLink::adopt(PairedLink& spare) {
  second_ = std::move(spare.first_);
  second_->pair = this;
  second_->next_number = 0;
  wire::send(*second_->link, Spare{token_});
  begin_pair();
}

void PairedLink::begin_pair() {
  host_.count("link_paired");
  paired_ = true;
  second_->link->read_every(read_period_);
  second_->link->limit_rate(rate_limit_);
  timer_ = host_.make_timer([this] { look(); });
}

void PairedLink::read_every(Duration period) {
  read_period_ = period;
  first_->link->read_every(period);
  if (paired_) second_->link->read_every(period);
}

void PairedLink::limit_rate(std::optional<double> bytes_per_second) {
  rate_limit_ = bytes_per_second;
  first_->link->limit_rate(bytes_per_second);
  if (paired_) second_->link->limit_rate(bytes_per_second);
}

LinkFacts PairedLink::facts() const {
  LinkFacts facts = sending_->link->facts();
  if (!paired_) return facts;
  const LinkFacts other = other_than(*sending_).link->facts();
  facts.delivered_bytes += other.delivered_bytes;
  facts.packets_sent += other.packets_sent;
  facts.packets_resent += other.packets_resent;
  facts.silence = std::min(facts.silence, other.silence);
  facts.kernel_silence = std::min(facts.kernel_silence, other.kernel_silence);
  return facts;
}

void PairedLink::send(uint8_t type, ByteView body, Bytes payload) {
  ++sent_;
  if (paired_) {
    if (unconfirmed_.messages.empty()) {
      moving_at_ = host_.now();
      if (!first_->closed && !second_->closed) timer_->set(next_multiple(moving_at_, kLookInterval));
    }
    unconfirmed_.push(type, body, payload);
  }
  sending_->link->send(type, body, std::move(payload));
}

void PairedLink::look() {
  const MachineTime now = host_.now();
  const LinkFacts facts = sending_->link->facts();
  const size_t owed = facts.unsent_bytes + facts.unacknowledged_bytes;
  if (owed == 0) {
    unconfirmed_ = {};
    return;
  }
  timer_->set(next_multiple(now, kLookInterval));
  while (unconfirmed_.bytes >= owed + kTlsRecordBytes + unconfirmed_.messages.front().size()) unconfirmed_.pop();

  if (std::exchange(delivered_bytes_, facts.delivered_bytes) != facts.delivered_bytes) moving_at_ = now;
  // With nothing to follow it, a lone packet is acknowledged late, and its loss is found only by the timer.
  const bool blocked = facts.unsent_bytes > 0;
  const Duration patience = 2 * facts.round_trip + kUsualWaits + (blocked ? 0ns : kDelayedAcknowledgement);
  if (now - moving_at_ < patience || (blocked && facts.window_bytes > kStuckWindowBytes)) return;
  Connection& spare = other_than(*sending_);
  const LinkFacts idle = spare.link->facts();
  if (idle.unsent_bytes + idle.unacknowledged_bytes == 0 && a_spare_would_help(facts)) move_to(spare);
}

void PairedLink::move_to(Connection& connection) {
  host_.count("link_moved_to_spare");
  sending_ = &connection;
  moving_at_ = host_.now();
  wire::send(*connection.link, Resume{sent_ - unconfirmed_.messages.size()});
  for (const Kept& kept : unconfirmed_.messages) connection.link->send(kept.type, kept.body, kept.payload);
}

void PairedLink::receive(Connection& from, Message& message) {
  if (is(message, Spare::kType) && received_ > 0)
    return on_spare(from, wire::decode<Spare>(message.body).value_or(Spare{}));
  if (!paired_) {
    // Anything else by a spare that is not yet taken is its refusal.
    if (&from == second_.get()) return second_.reset();
    from.next_number = ++received_;
    return handler_.on_message(message);
  }
  const auto alive = lifetime_.token();
  if (!from.early.messages.empty() || !take(from, message)) {
    from.early.push(message.type, message.body, std::move(message.payload));
    if (from.early.bytes > kMostEarlyBytes) handler_.on_closed("its two connections are too far apart");
  } else if (!alive.expired()) {
    take_early_messages();
  }
}

bool PairedLink::take(Connection& from, Message& message) {
  if (is(message, Resume::kType)) {
    from.next_number = wire::decode<Resume>(message.body).value_or(Resume{UINT64_MAX}).number;
    return true;
  }
  if (from.next_number > received_) return false;
  if (from.next_number++ == received_) {
    ++received_;
    handler_.on_message(message);
  }
  return true;
}

void PairedLink::take_early_messages() {
  const auto alive = lifetime_.token();
  while (!alive.expired()) {
    const auto is_ready = [&](const Connection* each) {
      return !each->early.messages.empty() && each->next_number <= received_;
    };
    Connection* from = is_ready(first_.get()) ? first_.get() : second_.get();
    if (!is_ready(from)) return;
    Kept kept = from->early.pop();
    Message message{kept.type, kept.body, std::move(kept.payload)};
    take(*from, message);
  }
}

void PairedLink::on_closed(Connection& connection, const std::string& reason) {
  connection.closed = true;
  if (!paired_ && &connection == second_.get()) return second_.reset();
  if (!paired_ || other_than(connection).closed) return handler_.on_closed(reason);
  timer_ = host_.make_timer([this, reason] { handler_.on_closed(std::string(reason)); });
  timer_->set(host_.now() + kLastWords);
}

}  // namespace framealign
