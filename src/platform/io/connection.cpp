#include "platform/io/connection.h"

#include <array>
#include <climits>

#include "base/core/limits.h"
#include "base/wire/session.h"
#include "platform/io/connection_table.h"
#include "platform/io/dialer.h"

namespace framealign::io {
namespace {

// What one link may do in one turn, so that a flood delays the others very little.
constexpr size_t kReadBytesPerTurn = size_t{512} << 10;
constexpr size_t kMessagesPerTurn = 1024;

constexpr size_t kScratchBytes = size_t{128} << 10;
constexpr size_t kHalfALocalSocket = size_t{104} << 10;
constexpr size_t kLargeMessageBytes = size_t{192} << 10;
constexpr size_t kLightWriteBytes = size_t{16} << 10;
constexpr Duration kLinger = 1s;
constexpr Duration kPinTime = 400ms;

std::span<std::byte> scratch() {
  thread_local std::vector<std::byte> buffer(kScratchBytes);
  return buffer;
}

}  // namespace

Connection::Connection(ConnectionTable& board) : board_(board), socket_(board.loop().context()) {
  if (board.has_threads()) reader_.hash_payloads();
}

Connection::~Connection() = default;

void Connection::dial(const Address& to) {
  peer_address_ = to.text();
  dialer_ = std::make_unique<Dialer>(board_.loop(), board_.tls(), to, [this](Result<Channel> channel) {
    if (const auto refusal = channel ? board_.reason_to_distrust(*channel) : channel.error()) {
      close(fmt::format("cannot connect to {}: {}", peer_address_, *refusal));
    } else {
      open(std::move(*channel));
    }
  });
}

void Connection::open(Channel channel) {
  asio::error_code ignored;
  local_ = channel.socket.local_endpoint(ignored).protocol().family() == AF_UNIX;
  if (!stays_in_this_machine(channel.socket)) steering_.emplace();
  if (steering_ || (!local_ && board_.lanes().opens_within_machine())) lane_secrets_ = channel.lane_secrets;
  socket_.adopt(std::move(channel.socket));
  transport_ = std::move(channel.transport);
  peer_address_ = std::move(channel.peer_address);
  peer_ = std::move(channel.peer);
  peer_key_ = channel.peer_key;
  board_.on_opened(*this);
  board_.read_next(shared_from_this());
  want_write();
}

std::unique_ptr<PacketPort> Connection::open_lane(uint64_t id, PacketPort::Handler& handler) {
  const auto secrets = std::exchange(lane_secrets_, {});
  if (!secrets || !transport_) return nullptr;
  return board_.lanes().open({socket_.handle(), dialer_ != nullptr, *secrets, &read_period_}, id, handler);
}

void Connection::send(uint8_t type, ByteView body, Bytes payload) {
  if (closed_ || linger_ || cannot_write_ || overlong_) return;
  if (body.size() > kMaxBodyBytes) return refuse_to_send(body.size());
  queue_.push(type, body, std::move(payload));
  want_write();
}

// A peer can ask for an answer that no envelope holds. Its handler hears of that after this turn, as of any closing.
void Connection::refuse_to_send(size_t body_bytes) {
  overlong_ = board_.loop().make_timer([this, body_bytes] {
    const auto self = shared_from_this();
    const auto timer = std::move(overlong_);
    refuse(fmt::format("an answer of {} bytes is past the limit of {}", body_bytes, kMaxBodyBytes));
  });
  overlong_->set(board_.loop().now());
}

LinkFacts Connection::facts() {
  LinkFacts facts = transport_ && !local_ ? tcp_.read(socket_.handle(), board_.loop().turn_began()) : LinkFacts{};
  facts.unsent_bytes += queued_bytes();
  return facts;
}

void Connection::limit_rate(std::optional<double> bytes_per_second) {
  if (transport_ && steering_) limit_pacing(socket_.handle(), bytes_per_second);
}

void Connection::want_write() {
  if (!write_wanted_) want_write(board_.loop().turn_began());
}

void Connection::want_write(MachineTime since) {
  if (!transport_) return;
  writable_since_ = since;
  write_wanted_ = true;
  board_.write_next(shared_from_this());
}

void Connection::refuse(const std::string& reason) {
  send(static_cast<uint8_t>(Goodbye::kType), wire::encode(Goodbye{reason}), {});
  Link::Handler* const handler = handler_;
  release();
  if (handler != nullptr) handler->on_closed(reason);
}

void Connection::release() {
  handler_ = nullptr;
  if (closed_ || linger_) return;
  if (!transport_ && queue_.size() == 0) {
    close({});
    return;
  }
  linger_ = board_.loop().make_timer([this] { close({}); });
  linger_->set(board_.loop().now() + kLinger);
  want_write();
}

void Connection::discard() {
  handler_ = nullptr;
  if (transport_) socket_.discard_unsent();
  close({});
}

void Connection::close(const std::string& reason) {
  if (closed_) return;
  if (writing_ || reading_) {
    close_put_off_ = reason;
    return;
  }
  const auto self = shared_from_this();
  closed_ = true;
  // The stream ends in the middle anyway, so what the kernel holds should not take up the network.
  if (queued_bytes() > 0) socket_.discard_unsent();
  transport_.reset();
  socket_.close();
  queue_.clear();
  held_bytes_ = 0;
  linger_.reset();
  overlong_.reset();
  unpin_.reset();
  dialer_.reset();
  room_.reset();
  board_.on_closed(self);
  if (auto* handler = std::exchange(handler_, nullptr)) handler->on_closed(reason);
}

void Connection::abandon() {
  handler_ = nullptr;
  writing_ = reading_ = false;
  close({});
}

bool Connection::close_if_put_off() {
  if (close_put_off_) close(std::string(*close_put_off_));
  return close_put_off_.has_value();
}

size_t Connection::weigh(size_t bytes) const {
  return kWeightOfACall + (transport_ ? bytes * transport_->cost_per_byte() : bytes);
}

bool Connection::has_much_to_write() const { return queued_bytes() >= kLightWriteBytes; }

bool Connection::read_much() const { return last_read_bytes_ >= kHalfALocalSocket || !reader_.between_messages(); }

// More than a near sender's window, which moves on only as this side reads.
bool Connection::is_amid_a_large_message() const { return reader_.size_of_next() >= kLargeMessageBytes; }

bool Connection::held_up_its_sender() const {
  return local_ && last_read_bytes_ >= kHalfALocalSocket && !reader_.between_messages();
}

bool Connection::may_begin_step() {
  if (!transport_ || close_put_off_) return false;
  other_step_waits_ = (reading_ || writing_) && !transport_->is_duplex();
  return !other_step_waits_;
}

bool Connection::begin_reading() {
  if (reading_) return false;
  return reading_ = may_begin_step();
}

void Connection::read(Inbox* inbox) {
  last_read_bytes_ = 0;
  do {
    const std::span<std::byte> direct = violation_ ? std::span<std::byte>() : reader_.payload_space();
    const std::span<std::byte> spill = inbox != nullptr ? inbox->space() : scratch();
    std::array<iovec, 2> slots{{{direct.data(), direct.size()}, {spill.data(), spill.size()}}};
    last_read_ = transport_->read(slots);
    last_read_bytes_ += last_read_.bytes;
    if (violation_) continue;
    const size_t direct_bytes = std::min(last_read_.bytes, direct.size());
    reader_.payload_written(direct_bytes);
    const ByteView spilt = spill.first(last_read_.bytes - direct_bytes);
    const Result<> fed = inbox != nullptr ? reader_.feed(spilt, inbox->block()) : reader_.feed(spilt);
    if (!fed) violation_ = fed.error();
    if (inbox != nullptr) inbox->keep(spilt.size());
  } while (last_read_.flow == Flow::open && last_read_bytes_ < kReadBytesPerTurn &&
           reader_.complete_count() < kMessagesPerTurn);
}

void Connection::finish_reading() {
  reading_ = false;
  if (closed_ || close_if_put_off()) return;
  if (std::exchange(other_step_waits_, false)) board_.write_next(shared_from_this());
  if (reader_.complete_count() > 0) room_.reset();
  reader_.deliver([this](Message& message) { deliver(message); });
  // Only now, since the messages before it may have changed the limit. One turn reads little.
  if (!violation_ && reader_.size_of_next() > message_limit_) {
    violation_ =
        fmt::format("a message of {} bytes is over this link's limit of {}", reader_.size_of_next(), message_limit_);
  }
  if (violation_ && handler_ != nullptr) {
    board_.loop().count("oversized_message");
    refuse(*violation_);
  }
  if (closed_ || (last_read_.flow != Flow::ended && !has_room_to_gather())) return;
  switch (last_read_.flow) {
    case Flow::open:
      board_.read_next(shared_from_this());
      break;
    case Flow::blocked:
      await_input();
      break;
    case Flow::ended:
      close(last_read_.why_ended);
      break;
  }
}

// Links with no limit on their messages are those between nodes, and those that this process has dialed.
bool Connection::has_room_to_gather() {
  if (violation_ || message_limit_ == SIZE_MAX || reader_.size_of_next() <= GatheringRoom::kSmallMessageBytes)
    return true;
  if (room_) return room_->granted();
  room_.emplace(board_.gathering_room(), peer_.key_name, reader_.size_of_next(),
                [this] { board_.read_next(shared_from_this()); });
  if (!room_->granted()) board_.loop().count("link_waited_for_room");
  return room_->granted();
}

void Connection::await_input() {
  // Half a message may be the start of more than the socket can hold.
  read_by_the_clock_ = read_period_ > Duration::zero() && reader_.between_messages() && handler_ != nullptr;
  if (read_by_the_clock_) {
    if (!write_wanted_) socket_.stop_watching();
    board_.read_at(next_multiple(board_.loop().turn_began(), read_period_), shared_from_this());
    return;
  }
  socket_.when(Socket::wait_read, [self = shared_from_this()] {
    if (!self->closed_) self->board_.read_next(self);
  });
}

void Connection::unpin_later() {
  if (unpin_ || !board_.shares_input()) return;
  unpin_ = board_.loop().make_timer([this] {
    unpin_.reset();
    if (!writing_) queue_.copy_old_payloads();
    if (queue_.size() > 0) unpin_later();
  });
  unpin_->set(board_.loop().now() + kPinTime);
}

void Connection::deliver(Message& message) {
  if (handler_ != nullptr && !board_.intercept(*this, message)) handler_->on_message(message);
}

void Connection::steer(MachineTime now) {
  if (!steering_->review_due(now)) return;
  const LinkFacts& facts = tcp_.recent(socket_.handle(), now);
  const TcpSteering::Order order = steering_->review(facts, now);
  if (order != TcpSteering::Order::none)
    restart_congestion_control(socket_.handle(), order == TcpSteering::Order::use_reno);
}

bool Connection::begin_writing(size_t most_bytes) {
  may_write_ = most_bytes;
  write_began_at_ = board_.loop().turn_began();
  writing_ = !cannot_write_ && may_begin_step();
  if (writing_ && steering_) steer(board_.loop().turn_began());
  if (writing_) queue_.promote();
  return writing_;
}

size_t Connection::write() {
  std::array<iovec, IOV_MAX> slots;  // NOLINT(*-member-init): front() fills what is used
  const auto has_more = [this] { return queue_.leaving_size() + transport_->held_bytes() > 0; };
  write_flow_ = Flow::open;
  size_t sent = 0;
  while (write_flow_ == Flow::open && has_more() && sent < may_write_) {
    const Transfer transfer = transport_->write(queue_.front(slots, may_write_ - sent));
    queue_.consume(transfer.bytes);
    sent += transfer.bytes;
    write_flow_ = transfer.flow;
  }
  return sent;
}

void Connection::finish_writing() {
  if (closed_) return;
  writing_ = false;
  held_bytes_ = transport_->held_bytes();
  if (close_if_put_off()) return;
  if (std::exchange(other_step_waits_, false)) board_.read_next(shared_from_this());
  board_.loop().note_wait(board_.loop().turn_began() - writable_since_);
  if (write_flow_ == Flow::blocked) {
    unpin_later();
    socket_.when(Socket::wait_write, [self = shared_from_this()] { self->want_write(self->board_.loop().now()); });
    return;
  }
  write_wanted_ = false;
  if (write_flow_ == Flow::ended) {
    // The peer may have said why before it left, so the reading side reports the end.
    cannot_write_ = true;
    queue_.clear();
    shutdown(socket_.handle(), SHUT_RDWR);
  } else if (queued_bytes() > 0) {
    want_write(queue_.leaving_size() > 0 ? writable_since_ : write_began_at_);
  } else if (linger_) {
    // Closing with unread input would reset the connection and could lose the last message.
    shutdown(socket_.handle(), SHUT_WR);
  }
}

}  // namespace framealign::io
