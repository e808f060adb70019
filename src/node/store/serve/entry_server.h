#pragma once

#include <map>
#include <memory>

#include "base/core/lifetime.h"
#include "base/wire/ledger_messages.h"
#include "node/store/store.h"

namespace framealign {

// A link's key may have the frames that were captured by then. It is the greatest time for a key with no delay.
using ReleasedThrough = std::function<ClusterTime()>;

// Serves one link's fetches by position, with whatever room live frames leave on the node's wire.
// A slow disk holds up only the entries that are not in memory.
class EntryServer {
 public:
  EntryServer(Host& host, Store& store, Link& link, ReleasedThrough released_through);

  Result<> open(const FetchEntries& request);
  void cancel(uint64_t ticket) { fetches_.erase(ticket); }

  // All that the link sends is counted, so that the node knows how full its wire is.
  template <class T>
  void send(const T& message, Bytes payload = {}) {
    flow_.note_sent(kEnvelopeBytes + wire::encoded_size(message) + payload.size(), host_.now());
    wire::send(link_, message, std::move(payload));
  }
  void measure() { flow_.measure(host_.now()); }

 private:
  struct OpenFetch {
    PinnedCamera camera;
    Range rest;  // that has been neither sent nor asked of the disk
    bool replay = false;
    size_t reads = 0;
    bool has_withheld = false;
  };
  enum class Obstacle : uint8_t { none, disk, wire };

  void send_entry(uint64_t ticket, OpenFetch& fetch, const Entry& entry);
  void serve();
  Obstacle serve(uint64_t ticket, OpenFetch& fetch, MachineTime now);
  Precedence precedence_of(const OpenFetch& fetch, ClusterTime time) const;
  void read(uint64_t ticket, OpenFetch& fetch, std::vector<Store::Wanted> wanted, size_t bytes);

  Host& host_;
  Store& store_;
  Link& link_;
  ReleasedThrough released_through_;
  std::map<uint64_t, OpenFetch> fetches_;  // by ticket
  size_t reading_bytes_ = 0;
  std::unique_ptr<Timer> serve_timer_;
  SendScheduler::Flow flow_;
  CpuLine::Place place_{store_.overload().line(), [this] { serve(); }};
  Lifetime lifetime_;
};

}  // namespace framealign
