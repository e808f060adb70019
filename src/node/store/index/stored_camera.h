#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/wire/store_messages.h"
#include "base/wire/view.h"
#include "node/store/index/demand.h"
#include "node/store/index/log_index.h"
#include "node/store/index/name_claim.h"
#include "node/store/index/shelf.h"

namespace framealign {

// These frames each reached some store younger than that.
struct Arrivals {
  Range seqs;
  ArrivalAge below = 0;
};

// What a relay has heard of a camera from the stores that hold it.
struct Hearsay {
  std::optional<Presence> presence;  // once enough of them have answered
  MachineTime listening_since;
  std::map<Position, LeftOut> headers_only;
  // Of frames from before those that it keeps. A reader that resumes names them before the nodes could answer.
  std::deque<Arrivals> earlier_arrivals;

  std::optional<LeftOut> left_out(Position position) const {
    const auto found = headers_only.find(position);
    return found != headers_only.end() ? std::optional(found->second) : std::nullopt;
  }
};

struct StoredCamera {
  struct Item {
    Position position;
    Held held;
  };
  struct Start {
    Position position;
    std::optional<uint64_t> shelved_in;  // if set, the position is too early until that segment's chapter is loaded
  };

  struct Watcher {
    virtual ~Watcher() = default;
    virtual void on_entry(Position position, const Held& held, MachineTime now) = 0;
    virtual void on_dropped(Range range) = 0;
    virtual void on_presence() = 0;
    virtual bool in_a_hurry() const = 0;  // for the next entry
  };

  std::string name;
  uint64_t serial = 0;  // differs for each name that this place has had

  // Each new entry touches these, up to `demand`.
  uint32_t id = 0;
  uint32_t pins = 0;
  LogIndex index;
  RangeSet saved;   // in the index, or on the shelf
  Position newest;  // of all that it ever held
  std::vector<Watcher*> watchers;
  uint32_t watchers_at_end = 0;  // the others have stopped before an entry, so a newer one is no news to them
  bool is_named_in_ring = false;
  const Hearsay* hearsay = nullptr;          // only at a relay
  std::map<RunId, ClusterTime> run_ends;     // the last time of each of the latest runs, even once they are overwritten
  std::map<uint32_t, ClusterTime> era_ends;  // the last time of each of the latest eras, among entries that came
  Shelf shelf;
  Demand demand;

  NameClaim claim;
  // The offsets of entries that a start found more than once. Either may be the damaged one.
  std::multimap<Position, uint64_t> spare_copies;
  RangeSet dropped;
  RunId last_forgotten_run = 0;  // of those before `run_ends`
  ClusterTime forgotten_runs_end{};
  Position overwritten_before;  // the end of all that the ring has overwritten
  bool written = false;         // otherwise only readers have named it

  bool holds_nothing() const { return saved.empty() && index.empty() && shelf.empty(); }
  void note_entry(Position position, ClusterTime time);  // without telling watchers of it
  void note_run_end(RunId run, ClusterTime time);
  void note_era(const EntryHeader& header);
  void announce(Position position, const Held& held, MachineTime now);  // of an entry that is new in the index
  void add_copies(Position first, std::span<const Held> entries);       // that were found on the disk
  void forget_copy(Position position, Held& held);
  void turn_from_copies_in(uint64_t segment, Range entries);  // to their spares, if they have any
  void forget_copies_in(uint64_t segment, Range entries);
  void add_saved_in(uint64_t segment, Range entries, RangeSet& found);
  void take_off_shelf(uint64_t segment);  // once that chapter is in the index

  // These two say of one that is on the shelf: its chapter's last place and time, and its camera's usual size there.
  std::optional<Held> about_saved(Position position);
  std::optional<Item> first_from(Position position) const;
  // The rest are as the index's. One that is on the shelf ends its stretch only where its piece does.
  Position end_of_cold_stretch(Position from, ClusterTime time) const;
  Start first_reaching(ClusterTime time) const;
  Start last_before(ClusterTime time, bool keyframe, Position from) const;  // never before `from`
  std::optional<ClusterTime> last_time() const;
  // What its frames call that moment. It is earlier if their machine had yet to hear of a jump.
  ClusterTime own_time_of(ClusterTime time, const std::vector<Skip>& skips) const;
  bool awaited() const;
  // In this order, they start loading what a new entry touches, so that the cache misses of many cameras overlap.
  void prefetch_itself() const;
  void prefetch_ends() const;
  void prefetch_for_arrival(Position position) const;
  // The same as the first two, for what finds entries or changes where they are saved.
  void prefetch_index() const;
  void prefetch_index_ends() const;
  void tell_presence() const {
    for (Watcher* watcher : watchers) watcher->on_presence();
  }
};

// While a log is pinned, its place and id are not given to another.
class PinnedCamera {
 public:
  explicit PinnedCamera(StoredCamera& camera) : camera_(&camera) { ++camera.pins; }
  PinnedCamera(const PinnedCamera& other) : PinnedCamera(*other) {}
  PinnedCamera& operator=(PinnedCamera other) {
    std::swap(camera_, other.camera_);
    return *this;
  }
  ~PinnedCamera() { --camera_->pins; }

  StoredCamera& operator*() const { return *camera_; }
  StoredCamera* operator->() const { return camera_; }

 private:
  StoredCamera* camera_;
};

}  // namespace framealign
