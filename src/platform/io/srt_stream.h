#pragma once

#include <srt/srt.h>

#include <deque>
#include <mutex>
#include <optional>
#include <vector>

#include "base/core/host.h"
#include "base/files/descriptor.h"

namespace framealign::io {

// Carries one end of a socket pair over an SRT socket, both ways. SRT paces and repairs, and drops nothing.
class SrtStream {
 public:
  SrtStream(SRTSOCKET remote, Descriptor local) : remote_(remote), local_(std::move(local)) {}
  SrtStream(const SrtStream&) = delete;
  SrtStream& operator=(const SrtStream&) = delete;
  ~SrtStream() = default;

  int input_handle() const;  // what to wait on for more to send, or -1
  // Moves what can be moved. Gives false once the stream is over.
  bool pump(bool has_input, Duration now);
  void close();
  LinkFacts facts(Duration now);  // from any thread

 private:
  enum class Kind : uint8_t { data, filler, end };  // each packet's first byte
  struct Sample {
    Duration time;
    int64_t packets_sent;
  };

  void send_input(Duration now);
  void send_packet(Kind kind, ByteView bytes, Duration now);
  void expose_tail_loss(Duration now);
  void receive(Duration now);
  void hand_over();
  int option(SRT_SOCKOPT name) const;
  uint64_t bytes_in_first(int64_t packets) const;
  int64_t packets_on_their_way(const SRT_TRACEBSTATS& stats, Duration now);

  std::mutex mutex_;
  SRTSOCKET remote_;
  Descriptor local_;
  bool connected_ = false;
  bool has_room_ = false;

  std::deque<uint64_t> bytes_after_{0};  // each packet, from the last acknowledged one
  int64_t acknowledged_ = 0;
  int64_t handed_ = 0;
  int64_t last_needed_ = 0;  // fillers need no repair themselves
  Duration last_handed_at_{};
  std::optional<Duration> ended_at_;

  std::vector<std::byte> received_;
  int waiting_packets_ = 0;
  Duration last_heard_at_{};
  bool peer_ended_ = false;

  std::deque<Sample> samples_;
  int64_t reports_ = 0;
  Duration least_round_trip_ = Duration::max();
};

}  // namespace framealign::io
