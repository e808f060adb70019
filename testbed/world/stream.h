#pragma once

#include <vector>

#include "base/core/host.h"
#include "testbed/world/computer.h"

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
class Stream {
 public:
  struct Reader {
    virtual ~Reader() = default;
    virtual void on_readable() = 0;
  };

  Stream(Computer& from, Computer& to, Reader& reader);

  void write(uint8_t type, ByteView body, Bytes payload);
  void flush();  // at the end of the turn that wrote
  size_t queued_bytes() const;
  LinkFacts facts() const;
  void start();  // once connected
  void close();  // after what was written
  // The writer died: what it had not handed to the kernel is lost, and after a power loss so is what the kernel had.
  void truncate(bool kernel_survives);
  void stop();

  // Takes the next whole message. Its body is valid until the next call.
  bool read(Message& message);
  void discard();  // all that has arrived
  bool ended() const { return close_arrived_; }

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
    bool closes;
  };

  void transmit();
  uint64_t window() const;
  uint64_t congestion_window() const;
  size_t sendable_bytes();
  void launch(size_t bytes, bool closes);
  Duration retransmission_delay(size_t bytes);
  void retry_later();
  void arrive();
  void open_window();

  Scheduler& scheduler_;
  Computer& from_;
  Computer& to_;
  Reader& reader_;
  const bool local_;

  Batch writing_;
  Batch reading_;
  size_t next_envelope_ = 0;
  size_t next_body_ = 0;
  Fifo<Segment> in_flight_;

  uint64_t written_ = 0;
  uint64_t flushed_ = 0;
  uint64_t transmitted_ = 0;
  uint64_t acknowledged_ = 0;
  uint64_t arrived_ = 0;
  uint64_t consumed_ = 0;
  TrueTime last_arrival_{};
  Duration backoff_{};
  bool started_ = false;
  bool closing_ = false;
  bool close_sent_ = false;
  bool close_arrived_ = false;
  bool in_far_queue_ = false;

  MethodEvent<Stream, &Stream::transmit> transmit_;
  MethodEvent<Stream, &Stream::arrive> arrive_;
};

}  // namespace framealign::sim
