#pragma once

#include <vector>

#include "base/core/host.h"
#include "base/core/tcp_steering.h"
#include "testbed/world/computer.h"
#include "testbed/world/tcp_flow.h"

namespace framealign::sim {

// A queue that reuses its memory: items are taken from one vector while they are added to another.
template <class T>
class Fifo {
 public:
  bool empty() const { return next_ == taking_.size() && adding_.empty(); }
  void push(T item) { adding_.push_back(std::move(item)); }
  T& front() {
    if (next_ == taking_.size()) {
      taking_.clear();
      taking_.swap(adding_);
      next_ = 0;
    }
    return taking_[next_];
  }
  void pop() { ++next_; }  // after front()

 private:
  std::vector<T> taking_;
  std::vector<T> adding_;
  size_t next_ = 0;
};

// One direction of a connection. Like TCP it moves a range of bytes, in order, and a message is there once its last
// byte is. All positions count bytes from the start of the stream.
//
// On a short, clean path TCP holds nothing back, so the bytes simply take the path's delay. A TcpFlow carries them on
// any other.
class Stream : private TcpFlow::Ends {
 public:
  struct Reader {
    virtual ~Reader() = default;
    virtual void on_readable() = 0;
  };

  Stream(Computer& from, Computer& to, Reader& reader, const Random& random);

  void pair_with(Stream& reverse);
  Computer& from() const { return from_; }
  Computer& to() const { return to_; }
  bool path_is_clean() const;

  void write(uint8_t type, ByteView body, Bytes payload);
  void flush();  // at the end of the turn that wrote
  size_t queued_bytes() const;
  LinkFacts facts() const;
  void limit_rate(std::optional<double> bytes_per_second);
  void start(Duration handshake_wait);  // once connected
  void close();                         // after what was written
  // The writer died: what it had not handed to the kernel is lost, and after a power loss so is what the kernel had.
  void truncate(bool kernel_survives);
  void stop();
  void hasten(const SpeedUp& change) {
    if (flow_) flow_->hasten(change);
  }

  // Takes the next whole message. Its body is valid until the next call.
  bool read(Message& message);
  void discard();  // all that has arrived
  bool ended() const { return arrived_ > written_; }

 private:
  struct Envelope {
    uint64_t end;
    uint32_t body_size;
    uint8_t type;
    Bytes payload;
  };
  struct Batch {
    std::vector<Envelope> envelopes;
    std::vector<std::byte> bodies;
  };
  struct Segment {
    uint64_t end;
    TrueTime arrives;
  };

  uint64_t sendable_end() const override;
  void on_sent(uint64_t end) override;
  bool has_unread() const override { return consumed_ < arrived_; }
  bool is_amid_a_large_message() const override;
  void on_packets(uint64_t in_order_end) override;

  void transmit();
  void transmit_cleanly();
  uint64_t window() const;
  void drop_flow();
  void arrive();
  void open_window();

  Scheduler& scheduler_;
  Computer& from_;
  Computer& to_;
  Reader& reader_;
  Random random_;
  const bool local_;
  Stream* reverse_ = nullptr;
  std::unique_ptr<TcpFlow> flow_;
  TcpSteering steering_;

  Batch writing_;
  Batch reading_;
  size_t next_envelope_ = 0;
  size_t next_body_ = 0;
  Fifo<Segment> in_flight_;

  uint64_t written_ = 0;
  uint64_t flushed_ = 0;
  uint64_t transmitted_ = 0;  // the close counts as one more byte, as in TCP
  uint64_t arrived_ = 0;
  uint64_t last_message_end_ = 0;  // of those that have been read
  uint64_t consumed_ = 0;
  TrueTime last_arrival_{};
  TrueTime last_heard_{};
  Duration least_round_trip_{};
  uint64_t packets_sent_ = 0;  // apart from the present flow's
  uint64_t packets_resent_ = 0;
  bool started_ = false;
  bool closing_ = false;

  MethodEvent<Stream, &Stream::transmit> transmit_;
  MethodEvent<Stream, &Stream::arrive> arrive_;
};

}  // namespace framealign::sim
