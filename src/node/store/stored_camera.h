#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/wire/store_messages.h"
#include "node/store/demand.h"
#include "node/store/log_index.h"
#include "node/store/numbered_drafts.h"
#include "node/store/shelf.h"

namespace framealign {

// Which agent has a camera's name, as far as one store can tell.
class NameClaim {
 public:
  struct Claimant {
    uint64_t instance = 0;
    std::string name;
    uint64_t writer = 0;  // its session at this store
  };

  // `listened_long_enough`: an agent that has the name would have told this store by now.
  ClaimAnswer decide(const Claim& claim, const Claimant& claimant, bool listened_long_enough);
  void note_run(RunId run);
  void set_state(uint64_t writer, AgentState state);  // ignored unless that session has the name

  // The agent's word on its tenure, whichever session it comes by.
  void note_all_saved(const Claimant& agent, RunId run);
  void note_account(const Claimant& agent, const Outstanding& outstanding);
  bool note_goodbye(uint64_t instance);  // whether that concerns this camera

  std::vector<RunId> displaced_runs() const;  // as in Presence
  AgentState state() const { return state_; }
  bool sole_store() const { return sole_store_; }  // the agent writes nowhere else
  RunId newest_run() const { return newest_begun_; }
  const std::string& released_by() const { return released_by_; }  // an agent's name, while the state is `released`

 private:
  struct Displaced {
    Claimant agent;
    RunId run = 0;
  };

  void hand_to(const Claimant& claimant, RunId run);

  Claimant owner_;
  RunId owners_run_ = 0;  // as in its last Claim
  std::vector<Displaced> displaced_;
  std::string released_by_;
  AgentState state_ = AgentState::unknown;
  bool sole_store_ = false;
  RunId newest_ = 0;  // it may be a claim whose tenure has had no run yet
  RunId newest_begun_ = 0;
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
    virtual void on_entry(Position position, ClusterTime time) = 0;
    virtual void on_dropped(Range range) = 0;
    virtual void on_presence() = 0;
    virtual bool in_a_hurry() const = 0;  // for the next entry
  };

  std::string name;
  uint32_t id = 0;
  LogIndex index;
  Shelf shelf;
  RangeSet saved;  // in the index, or on the shelf
  // The offsets of entries that a start found more than once. Either may be the damaged one.
  std::multimap<Position, uint64_t> spare_copies;
  RangeSet dropped;
  NumberedDrafts drafts;
  Outstanding outstanding;                // the word of the latest agent
  std::map<RunId, ClusterTime> run_ends;  // the last time of each of the latest runs, even once they are overwritten
  RunId last_forgotten_run = 0;           // of those before them
  ClusterTime forgotten_runs_end{};
  NameClaim claim;
  Demand demand;
  std::function<void(const Entry&)> mirror;  // set while it is hot
  std::vector<Watcher*> watchers;
  uint32_t watchers_at_end = 0;  // the others have stopped before an entry, so a newer one is no news to them
  Position newest;               // of all that it ever held
  bool written = false;          // otherwise only readers have named it

  void note_entry(Position position, ClusterTime time);            // without telling watchers of it
  void announce(Position position, ClusterTime time);              // of an entry that is new in the index
  void add_copies(Position first, std::span<const Held> entries);  // that were found on the disk
  void forget_copy(Position position, Held& held);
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
  bool awaited() const;
  // Starts loading what a new entry touches, so that the cache misses of many cameras overlap.
  void prefetch_ends() const;
  void tell_presence() const {
    for (Watcher* watcher : watchers) watcher->on_presence();
  }
};

}  // namespace framealign
