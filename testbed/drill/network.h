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

// With two networks, each station's cable to the second is a station too, this far on.
inline constexpr StationId kMaxStations = 16384;
constexpr StationId on_network(Network network, StationId station) {
  return station % kMaxStations + network * kMaxStations;
}
constexpr Network network_with(StationId station) { return static_cast<Network>(station / kMaxStations); }

// One direction of one station's link.
struct ImpairedPath {
  Duration delay{};
  Conditions::Queueing congestion;
  uint8_t cut_from = 0;  // the `kind` bits of the stations that packets vanish to or from
};

struct Wiring {
  uint8_t kind = 0;  // one bit
  Network network = 0;
  Place place;
  ImpairedPath out;
  ImpairedPath in;
  double bits_per_second = 0;           // each way; 0 for no cap
  std::optional<Duration> queue_limit;  // at the cap
  uint64_t bursts_seed = 0;
  bool dark = false;  // without power
  uint32_t power_losses = 0;
};

// A node, machine, output or relay, or a site's line.
struct Station {
  Station* line() { return to_line != 0 ? this + to_line : nullptr; }
  uint64_t version() { return wiring.version() + (to_line != 0 ? line()->wiring.version() : 0); }
  Station& edge_toward(Station& peer) { return line() != nullptr && line() != peer.line() ? *line() : *this; }

  StationId to_line = 0;  // how much further on its site's line is, which carries all that leaves the site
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
  bool admits_packet(std::mt19937_64& random, Duration now) const;  // past any cut, loss and full queue
  // Queues the bytes on both ends' links, behind every other process's, and gives the time at which they have left.
  Duration transmit(Duration now, size_t bytes) const;
  Duration draw_delay(std::mt19937_64& random, bool probe) const;
  Duration draw_detour(std::mt19937_64& random) const;                        // in which later packets overtake one
  bool draw_loss(std::mt19937_64& random, Duration now, size_t bytes) const;  // of any of the packets that they fill

 private:
  Station& from_;
  Station& to_;
  Wiring sender_;
  Wiring receiver_;
};

}  // namespace framealign::drill
