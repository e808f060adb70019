#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "base/core/lifetime.h"
#include "base/wire/ledger_messages.h"
#include "node/store/store.h"

namespace framealign {

// A link's key may have the frames that were captured by then. It is the greatest time for a key with no delay.
using ReleasedThrough = std::function<ClusterTime()>;

// Serves one link's fetches by position, with whatever room live frames leave on the node's wire. It reads the disk a
// little ahead, and asks for room for each entry, so a slow disk holds up only the entries that are not in memory.
class EntryServer {
 public:
  EntryServer(Host& host, Store& store, Link& link, ReleasedThrough released_through);

  Result<> open(const FetchEntries& request);
  void cancel(uint64_t ticket);

  // All that the link sends is counted, so that the node knows how full its wire is.
  template <class T>
  void send(const T& message, Bytes payload = {}) {
    send_at(host_.now(), message, std::move(payload));
  }
  void measure() { flow_.measure(host_.now()); }

 private:
  // The lowest is served first.
  struct Turn {
    ClusterTime time{};  // of the fetch's next entry, or zero if it goes by its ticket
    uint64_t ticket = 0;
    auto operator<=>(const Turn&) const = default;
  };
  using Line = std::set<Turn>;
  struct OpenFetch {
    PinnedCamera camera;
    Range rest;  // that has been neither sent nor asked of the disk
    bool replay = false;
    bool in_step = false;
    uint64_t number = 0;  // a reader may use a ticket again
    Turn turn;
    Line* line = nullptr;  // in which it waits, while it has a rest
    size_t reads = 0;      // entries that are asked of the disk, and not yet sent
    bool has_withheld = false;

    std::optional<StoredCamera::Item> next() const;
    bool is_its_turn_for(const Held& entry) const;
  };
  using Fetches = std::map<uint64_t, OpenFetch>;  // by ticket
  struct Read {
    Turn turn;
    uint64_t fetch_number = 0;
    size_t bytes = 0;
    std::optional<Entry> entry;
  };

  template <class T>
  void send_at(MachineTime now, const T& message, Bytes payload = {}) {
    flow_.note_sent(kEnvelopeBytes + wire::encoded_size(message) + payload.size(), now);
    wire::send(link_, message, std::move(payload));
  }
  void line_up(Fetches::iterator place, MachineTime now);  // or ends it, if it has nothing left
  void serve();
  bool is_put_off(Precedence precedence, bool is_in_memory, MachineTime now);
  bool may_send(Precedence precedence, MachineTime now);
  // Each says whether there was room.
  bool send_from_memory(MachineTime now);
  bool send_what_was_read(MachineTime now);
  void send_entry(OpenFetch& fetch, const Entry& entry, MachineTime now);
  void read_ahead(MachineTime now);
  void read_some(size_t most_bytes, MachineTime now);
  Precedence precedence_of(const OpenFetch& fetch, ClusterTime time) const;

  Host& host_;
  Store& store_;
  Link& link_;
  ReleasedThrough released_through_;
  Fetches fetches_;
  uint64_t fetches_opened_ = 0;
  Line in_memory_;  // these two: by where each one's next entry was
  Line on_disk_;
  std::deque<Read> read_;
  size_t read_bytes_ = 0;  // of those, and of those that the disk has yet to give
  bool is_about_to_serve_ = false;
  std::unique_ptr<Timer> serve_timer_;
  SendScheduler::Flow flow_;
  CpuLine::Place place_{store_.overload().line(), [this] { serve(); }};
  Lifetime lifetime_;
};

}  // namespace framealign
