#pragma once

#include <memory>
#include <optional>
#include <string>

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
  std::unique_ptr<PacketPort> open_lane(uint64_t id, PacketPort::Handler& handler);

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

  // Any thread may take the middle steps, read() and write(), and both at once if the transport allows it. Meanwhile
  // the loop may go on: the connection takes messages to send, and puts off closing until both are finished.
  bool begin_reading();
  void read(Inbox* inbox);  // with none, each payload is copied to a buffer of its own
  void finish_reading();
  bool is_reading() const { return reading_; }
  bool begin_writing(size_t most_bytes);
  size_t write();  // returns how many bytes
  void finish_writing();
  void abandon();  // closes it silently, once no other thread has it
  // About how long read() and write() will take, in plain bytes.
  size_t read_weight() const { return weigh(last_read_bytes_); }
  size_t write_weight() const { return weigh(bytes_to_write()); }
  size_t bytes_to_write() const { return std::min(queue_.size(), may_write_); }
  bool has_much_to_write() const;
  bool read_much() const;
  bool is_amid_a_large_message() const;
  bool held_up_its_sender() const;  // a local one, whose message did not fit in the socket
  bool read_by_the_clock() const { return read_by_the_clock_; }

 private:
  size_t weigh(size_t bytes) const;
  void refuse_to_send(size_t body_bytes);
  void want_write();
  void want_write(MachineTime since);
  bool may_begin_step();
  bool close_if_put_off();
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
  std::optional<LaneSecrets> lane_secrets_;  // until they are used, since a second lane would repeat nonces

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
  TcpFacts tcp_;
  SendQueue queue_;
  size_t held_bytes_ = 0;  // by the transport, after the last write
  size_t may_write_ = 0;
  Flow write_flow_ = Flow::open;
  bool cannot_write_ = false;
  bool writing_ = false;
  bool reading_ = false;
  bool other_step_waits_ = false;  // for the one that has a transport which is not duplex
  MachineTime write_began_at_;
  MachineTime writable_since_;  // the bytes that leave next have waited for a core since then
  std::optional<std::string> close_put_off_;
  bool write_wanted_ = false;  // it is in the table's list, or waits for room in the socket

  std::unique_ptr<Timer> unpin_;     // so that a peer that does not read cannot pin the inbox
  std::unique_ptr<Timer> linger_;    // set once released
  std::unique_ptr<Timer> overlong_;  // set until it has refused a message that is too long
  bool closed_ = false;
};

}  // namespace framealign::io
