#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/wire/store_messages.h"
#include "node/store/demand.h"
#include "node/store/log_index.h"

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

  AgentState state() const { return state_; }
  bool sole_store() const { return sole_store_; }  // the agent writes nowhere else
  RunId newest_run() const { return newest_begun_; }

 private:
  Claimant owner_;
  AgentState state_ = AgentState::unknown;
  bool sole_store_ = false;
  RunId newest_ = 0;  // it may be a claim whose tenure has had no run yet
  RunId newest_begun_ = 0;
};

struct StoredCamera {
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
  RangeSet saved;
  // The offsets of entries that a start found more than once. Either may be the damaged one.
  std::multimap<Position, uint64_t> spare_copies;
  RangeSet dropped;
  Outstanding outstanding;                // the word of the latest agent
  std::map<RunId, ClusterTime> run_ends;  // the last time of each of the latest runs, even once they are overwritten
  NameClaim claim;
  Demand demand;
  std::function<void(const Entry&)> mirror;  // set while it is hot
  std::vector<Watcher*> watchers;
  uint32_t watchers_at_end = 0;  // the others have stopped before an entry, so a newer one is no news to them
  Position newest;               // of all that it ever held
  bool written = false;          // otherwise only readers have named it

  void note_entry(Position position, ClusterTime time);  // without telling watchers of it
  void announce(Position position, ClusterTime time);    // of an entry that is new in the index
  bool awaited() const;
  // Starts loading what a new entry touches, so that the cache misses of many cameras overlap.
  void prefetch_ends() const;
  void tell_presence() const {
    for (Watcher* watcher : watchers) watcher->on_presence();
  }
};

}  // namespace framealign
