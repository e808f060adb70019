#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/core/pacing_ceiling.h"
#include "base/core/tcp_steering.h"
#include "platform/io/gathering_room.h"
#include "platform/io/inbox.h"
#include "platform/io/message_reader.h"
#include "platform/io/send_queue.h"
#include "platform/io/tcp_facts.h"
#include "platform/io/watched_socket.h"

namespace framealign::io {

class Dialer;
class ConnectionTable;

// What is behind a Link. It outlives the Link for as long as it takes to send what was queued.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  explicit Connection(ConnectionTable& board);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  void dial(const Address& to);
  void open(Channel channel);
  void set_handler(Link::Handler* handler) { handler_ = handler; }

  void read_every(Duration period) { read_period_ = period; }
  void limit_messages(size_t bytes) { message_limit_ = bytes; }

  void send(uint8_t type, ByteView body, Bytes payload);
  // Tells the peer and the handler why, and closes.
  void refuse(const std::string& reason);
  // Nobody listens any more: send what is queued, then close.
  void release();
  void discard();  // the same, but nothing more is sent
  void close(const std::string& reason);

  size_t queued_bytes() const { return queue_.size() + held_bytes_; }
  LinkFacts facts();
  void limit_rate(std::optional<double> bytes_per_second);
  const Identity& peer() const { return peer_; }
  const std::optional<PeerKey>& peer_key() const { return peer_key_; }
  const std::string& peer_address() const { return peer_address_; }

  // Any thread may take the middle steps, read() and write(). During a write the loop may go on: the connection
  // takes messages to send, and puts off reading and closing until finish_writing().
  bool begin_reading();
  void read(Inbox* inbox);  // with none, each payload is copied to a buffer of its own
  void finish_reading();
  bool begin_writing(size_t most_bytes);
  size_t write();  // returns how many bytes
  void finish_writing();
  void abandon();  // closes it silently, once no thread is writing
  // About how long read() and write() will take, in plain bytes.
  size_t read_weight() const { return weigh(last_read_bytes_); }
  size_t write_weight() const;
  bool read_much() const;
  bool is_amid_a_large_message() const;
  bool held_up_its_sender() const;  // a local one, whose message did not fit in the socket
  bool read_by_the_clock() const { return read_by_the_clock_; }

 private:
  size_t weigh(size_t bytes) const;
  void refuse_to_send(size_t body_bytes);
  void want_write();
  void steer(MachineTime now);
  bool has_room_to_gather();
  void await_input();
  void unpin_later();
  void deliver(Message& message);

  ConnectionTable& board_;
  Link::Handler* handler_ = nullptr;
  std::unique_ptr<Dialer> dialer_;
  WatchedSocket socket_;
  std::unique_ptr<Transport> transport_;  // only while open
  std::string peer_address_;
  Identity peer_;
  std::optional<PeerKey> peer_key_;

  MessageReader reader_;
  Transfer last_read_;
  size_t last_read_bytes_ = 0;
  Duration read_period_{};
  size_t message_limit_ = SIZE_MAX;
  std::optional<GatheringRoom::Ticket> room_;  // for the message that is coming
  bool read_by_the_clock_ = false;
  bool local_ = false;
  std::optional<std::string> violation_;  // after one, the stream is read and thrown away

  std::optional<TcpSteering> steering_;  // if it crosses a network
  PacingCeiling ceiling_;
  TcpFacts tcp_;
  SendQueue queue_;
  size_t held_bytes_ = 0;  // by the transport, after the last write
  size_t may_write_ = 0;
  Flow write_flow_ = Flow::open;
  bool cannot_write_ = false;
  bool writing_ = false;
  bool read_put_off_ = false;
  std::optional<std::string> close_put_off_;
  bool write_wanted_ = false;  // it is in the table's list, or waits for room in the socket

  std::unique_ptr<Timer> unpin_;     // so that a peer that does not read cannot pin the inbox
  std::unique_ptr<Timer> linger_;    // set once released
  std::unique_ptr<Timer> overlong_;  // set until it has refused a message that is too long
  bool closed_ = false;
};

}  // namespace framealign::io
