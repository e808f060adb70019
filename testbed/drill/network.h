#pragma once

#include <atomic>
#include <cstdint>
#include <random>

#include "base/core/time.h"
#include "testbed/director/stage.h"
#include "testbed/drill/shared_memory.h"

// The network that a scenario describes, as a table in shared memory. The drill writes the conditions. Its
// switch applies them to each packet, or else each process does to what it sends. All times here are on raw_now(),
// which every process of one machine shares.
namespace framealign::drill {

using StationId = uint32_t;

// One direction of one station's link.
struct ImpairedPath {
  Duration delay{};
  Conditions::Queueing congestion;
  uint8_t cut_from = 0;  // the `kind` bits of the stations that packets vanish to or from
};

struct Wiring {
  uint8_t kind = 0;  // one bit
  ImpairedPath out;
  ImpairedPath in;
  double bits_per_second = 0;           // each way; 0 for no cap
  std::optional<Duration> queue_limit;  // at the cap
  uint64_t bursts_seed = 0;
  bool dark = false;  // without power
  uint32_t power_losses = 0;
};

// A node, machine or output.
struct Station {
  Published<Wiring> wiring;
  std::atomic<int64_t> out_free_ns{0};  // when a capped link will have carried all that is queued on it
  std::atomic<int64_t> in_free_ns{0};
};

// The way from one station to another, as it is at this moment.
class Path {
 public:
  Path(Station& from, Station& to);

  bool open() const;
  bool open_back() const;
  bool clear() const;              // open both ways, and it adds nothing
  double bits_per_second() const;  // the lower cap, or 0
  Duration round_trip() const;     // without queues

  Duration backlog(Duration now) const;
  bool overflows(Duration now, Duration usual_limit) const;  // a queue is too long to take another packet
  // Queues the bytes on both ends' links, behind every other process's, and gives the time at which they have left.
  Duration transmit(Duration now, size_t bytes) const;
  Duration draw_delay(std::mt19937_64& random, bool probe) const;
  bool draw_loss(std::mt19937_64& random, Duration now, size_t bytes) const;  // of any of the packets that they fill

 private:
  Station& from_;
  Station& to_;
  Wiring sender_;
  Wiring receiver_;
};

}  // namespace framealign::drill
