#include "cluster/links/paired_link.h"

#include <algorithm>
#include <ranges>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr Duration kLookInterval = 5ms;  // while there is a spare, or one is being dialed
constexpr Duration kCalmLookInterval = 25ms;
constexpr Duration kUsualWaits = 15ms;  // for a reader that sleeps, or a busy machine
// Further away, an idle connection takes as long to speed up as the other's timer takes to run out.
constexpr Duration kFarthestQuickStart = 25ms;
constexpr Duration kDelayedAcknowledgement = 45ms;
constexpr size_t kStuckWindowBytes = 8 << 10;
// Only a new request shows at once that an outage is over. After a long one, a few more resends make no odds.
constexpr Duration kDialInterval = 25ms;
constexpr Duration kLongestDialing = 1s;
constexpr Duration kTimeToOpen = 150ms;
constexpr int kRoundTripsToOpen = 4;
constexpr Duration kLastWords = 100ms;                // may still come by one connection after another has closed
constexpr size_t kTlsRecordBytes = size_t{17} << 10;  // none of which can be read until all has come
constexpr size_t kMostEarlyBytes = 2 * kMaxFrameBytes;
constexpr size_t kMostConnections = 8;
constexpr uint64_t kMostSpares = uint64_t{1} << 20;  // a spare's ticket is the token and its ordinal

bool is(const Message& message, MessageType type) { return message.type == static_cast<uint8_t>(type); }

bool has_grown(const LinkFacts& path, Duration round_trip) {
  return round_trip >= 2 * path.least_round_trip + kUsualWaits;
}

// A queue on the path means that it is full, and that waiting is right.
bool a_spare_would_help(const LinkFacts& path) {
  return path.least_round_trip < kFarthestQuickStart && !has_grown(path, path.round_trip);
}

// With nothing to follow it, a lone packet is acknowledged late, and its loss is found only by the timer.
bool is_stuck(const LinkFacts& path, Duration still_for) {
  const bool blocked = path.unsent_bytes > 0;
  const Duration patience = 2 * path.round_trip + kUsualWaits + (blocked ? 0ns : kDelayedAcknowledgement);
  return still_for >= patience && (!blocked || path.window_bytes <= kStuckWindowBytes) && a_spare_would_help(path);
}

// Not even TCP's probe for a lost tail was answered.
bool is_cut(const LinkFacts& path, Duration still_for) {
  return path.in_flight_bytes > 0 && still_for >= 3 * path.round_trip + 2 * kDelayedAcknowledgement;
}

// Only the spare's congestion control knows the path's present length.
bool is_outgrown(const LinkFacts& path, const Link& spare) {
  return path.unsent_bytes > 0 && has_grown(path, path.round_trip) && has_grown(path, spare.facts().least_round_trip);
}

void add_totals(LinkFacts& totals, const LinkFacts& more) {
  totals.delivered_bytes += more.delivered_bytes;
  totals.packets_sent += more.packets_sent;
  totals.packets_resent += more.packets_resent;
}

}  // namespace

PairedLink::PairedLink(Host& host, Handler& handler)
    : host_(host), handler_(handler), sending_((connections_[0] = std::make_unique<Connection>(*this)).get()) {
  sending_->next_number = 0;
}

PairedLink::~PairedLink() = default;

void PairedLink::connect(const Address& to) {
  dialed_ = to;
  sending_->link = host_.connect(to, *sending_);
}

Link::Handler& PairedLink::accept(std::unique_ptr<Link> connection) {
  sending_->link = std::move(connection);
  return *sending_;
}

void PairedLink::offer_spares() {
  token_ = (host_.random() | kMostSpares) & ~(kMostSpares - 1);
  wire::send(*sending_->link, Spare{token_});
}

void PairedLink::ask_for_spare() {
  const MachineTime now = host_.now();
  const bool has_one = &newest() != sending_ && !newest().next_number;
  if (token_ == 0 || has_one || now < dial_until_ + kLongestDialing) return;
  if (!a_spare_would_help(sending_->link->facts())) return;
  dial_until_ = now + kTimeToOpen;
  look_soon();
}

bool PairedLink::renew_if_path_has_grown() {
  const MachineTime now = host_.now();
  if (token_ == 0 || now < renew_until_ + kLongestDialing) return false;
  const Duration round_trip = sending_->link->facts().round_trip;
  if (!has_grown(newest().link->facts(), round_trip)) return false;
  host_.count("link_renewed");
  renew_until_ = dial_until_ = now + kTimeToOpen + kRoundTripsToOpen * round_trip;
  look_soon();
  return true;
}

bool PairedLink::awaits(const PairedLink& spare, uint64_t ticket) const {
  const uint64_t ordinal = ticket - token_;
  return token_ != 0 && ordinal > 0 && ordinal < kMostSpares && !connections_.contains(ordinal) &&
         connections_.size() < kMostConnections && spare.peer().key_name == peer().key_name &&
         spare.peer().role == peer().role && spare.peer().cameras == peer().cameras;
}

void PairedLink::adopt(PairedLink& spare, uint64_t ticket) {
  add(std::move(spare.connections_.at(0)), ticket - token_);
  look_soon();
}

size_t PairedLink::early_bytes() const {
  size_t total = 0;
  for (const auto& [ordinal, connection] : connections_) total += connection->early.bytes();
  return total;
}

void PairedLink::add(std::unique_ptr<Connection> connection, uint64_t ordinal) {
  host_.count("link_paired");
  connection->pair = this;
  connection->ordinal = ordinal;
  connection->next_number.reset();
  connection->link->read_every(read_period_);
  connection->link->limit_messages(message_limit_);
  connection->link->limit_rate(rate_limit_);
  connections_[ordinal] = std::move(connection);
}

void PairedLink::remove(Connection& connection) {
  add_totals(past_, connection.link->facts());
  connection.link->discard_unsent();
  connections_.erase(connections_.find(connection.ordinal));
}

void PairedLink::read_every(Duration period) {
  read_period_ = period;
  for (const auto& [ordinal, connection] : connections_) connection->link->read_every(period);
}

void PairedLink::limit_messages(size_t bytes) {
  message_limit_ = bytes;
  for (const auto& [ordinal, connection] : connections_) connection->link->limit_messages(bytes);
}

void PairedLink::limit_rate(std::optional<double> bytes_per_second) {
  rate_limit_ = bytes_per_second;
  for (const auto& [ordinal, connection] : connections_) connection->link->limit_rate(bytes_per_second);
}

LinkFacts PairedLink::facts() const {
  LinkFacts facts = sending_->link->facts();
  add_totals(facts, past_);
  for (const auto& [ordinal, connection] : connections_) {
    if (connection.get() == sending_) continue;
    const LinkFacts other = connection->link->facts();
    add_totals(facts, other);
    facts.silence = std::min(facts.silence, other.silence);
    facts.kernel_silence = std::min(facts.kernel_silence, other.kernel_silence);
  }
  return facts;
}

void PairedLink::send(uint8_t type, ByteView body, Bytes payload) {
  ++sent_;
  if (token_ != 0) {
    if (unconfirmed_.empty()) {
      moving_at_ = host_.now();
      look_soon();
    }
    unconfirmed_.push(type, body, payload);
  }
  sending_->link->send(type, body, std::move(payload));
}

void PairedLink::look_soon() {
  if (closing_) return;
  const MachineTime now = host_.now();
  const bool watchful = &newest() != sending_ || now < dial_until_;
  const MachineTime time = next_multiple(now, watchful ? kLookInterval : kCalmLookInterval);
  if (!timer_) timer_ = host_.make_timer([this] { look(); });
  if (time < look_at_) timer_->set(look_at_ = time);
}

void PairedLink::look() {
  const MachineTime now = host_.now();
  look_at_ = MachineTime::max();
  const LinkFacts path = sending_->link->facts();
  const size_t owed = path.unsent_bytes + path.unacknowledged_bytes;
  forget_confirmed(owed);
  if (std::exchange(delivered_bytes_, path.delivered_bytes) != path.delivered_bytes || owed == 0) moving_at_ = now;

  const bool cut = is_cut(path, now - moving_at_);
  if (dialed_ && cut && &newest() == sending_) dial_until_ = moving_at_ + kLongestDialing;
  dial_spare(path, now);
  if (&newest() != sending_ && (cut || is_stuck(path, now - moving_at_) || is_outgrown(path, *newest().link)))
    move_to(newest());
  if (!unconfirmed_.empty() || now < dial_until_ || !dialing_.empty()) look_soon();
}

void PairedLink::forget_confirmed(size_t owed) { unconfirmed_.keep_last(owed == 0 ? 0 : owed + kTlsRecordBytes); }

void PairedLink::dial_spare(const LinkFacts& path, MachineTime now) {
  const auto is_open = [](const auto& each) { return each->link->facts().least_round_trip > 0ns; };
  if (const auto open = std::ranges::find_if(dialing_, is_open); open != dialing_.end()) {
    Connection& spare = **open;
    // What seemed a cut can be a sudden queue, which a move would only lengthen.
    const bool only_queued = moving_at_ >= spare.dialed_at && has_grown(path, spare.link->facts().least_round_trip);
    if (spare.dialed_at < renew_until_ || !only_queued) {
      wire::send(*spare.link, Hello{.purpose = Purpose::spare, .name = "spare", .instance = token_ + ++spares_dialed_});
      add(std::move(*open), spares_dialed_);
    }
    dialing_.clear();
    dial_until_ = now;
    drop_finished_connections();
  }
  const MachineTime too_old = now - kTimeToOpen - kRoundTripsToOpen * path.round_trip;
  while (!dialing_.empty() && dialing_.front()->dialed_at < too_old) dialing_.pop_front();
  if (now >= dial_until_ || now < next_dial_ || connections_.size() == kMostConnections) return;
  next_dial_ = now + std::max(kDialInterval, path.least_round_trip / 2);
  Connection& attempt = *dialing_.emplace_back(std::make_unique<Connection>(*this));
  attempt.dialed_at = now;
  attempt.link = host_.connect(*dialed_, attempt);
}

void PairedLink::move_to(Connection& connection) {
  host_.count("link_moved_to_spare");
  sending_ = &connection;
  moving_at_ = host_.now();
  delivered_bytes_ = connection.link->facts().delivered_bytes;
  wire::send(*connection.link, Resume{sent_ - unconfirmed_.count()});
  unconfirmed_.send_all(*connection.link);
  drop_finished_connections();
}

// Once all has come that the peer sent before it moved, its earlier connections would bring only repeats.
void PairedLink::drop_finished_connections() {
  uint64_t in_use = 0;
  for (const auto& [ordinal, connection] : connections_) {
    if (connection->next_number && *connection->next_number <= received_) in_use = ordinal;
  }
  for (auto next = connections_.begin(); next->first < in_use;) {
    Connection& connection = *(next++)->second;
    if (&connection != sending_) remove(connection);
  }
}

void PairedLink::receive(Connection& from, Message& message) {
  if (dialed_ && received_ == 0 && is(message, Spare::kType)) {
    token_ = wire::decode<Spare>(message.body).value_or(Spare{}).token;
    return;
  }
  if (!from.next_number) {
    // Anything else that comes first by a spare is its refusal.
    if (!is(message, Resume::kType)) return;
    from.next_number = wire::decode<Resume>(message.body).value_or(Resume{UINT64_MAX}).number;
  } else if (*from.next_number > received_) {
    from.early.push(message.type, message.body, std::move(message.payload));
    if (from.early.bytes() > kMostEarlyBytes) handler_.on_closed("its connections are too far apart");
    return;
  } else {
    const auto alive = lifetime_.token();
    take(from, message);
    if (alive.expired()) return;
  }
  if (connections_.size() > 1) take_early_messages();
}

void PairedLink::take(Connection& from, Message& message) {
  if (std::exchange(from.next_number, from.next_number.value_or(0) + 1) != received_) return;
  ++received_;
  handler_.on_message(message);
}

void PairedLink::take_early_messages() {
  const auto is_ready = [&](const auto& item) {
    return !item.second->early.empty() && item.second->next_number <= received_;
  };
  for (const auto alive = lifetime_.token(); !alive.expired();) {
    const auto ready = std::ranges::find_if(connections_, is_ready);
    if (ready == connections_.end()) return drop_finished_connections();
    MessageBacklog::Taken kept = ready->second->early.pop();
    Message message{kept.type, kept.body, std::move(kept.payload)};
    take(*ready->second, message);
  }
}

void PairedLink::on_closed(Connection& connection, const std::string& reason) {
  if (std::erase_if(dialing_, [&](const auto& each) { return each.get() == &connection; }) > 0) {
    dial_until_ = host_.now();  // the path is there, so dialing again would not help
    return;
  }
  if (connections_.size() == 1) return handler_.on_closed(reason);
  // The peer closes those that it has no more use for. If it is gone, the one that we send by closes too.
  if (&connection != sending_) {
    if (connection.early.empty()) remove(connection);
    return;
  }
  closing_ = true;
  timer_ = host_.make_timer([this, reason] { handler_.on_closed(std::string(reason)); });
  timer_->set(host_.now() + kLastWords);
}

}  // namespace framealign
