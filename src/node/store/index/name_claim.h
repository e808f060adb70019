#pragma once

#include <string>
#include <vector>

#include "base/wire/catalog.h"
#include "base/wire/store_messages.h"
#include "node/store/index/air_watch.h"

namespace framealign {

// Which agent has a camera's name, as far as one store can tell. That decides only which run live outputs follow.
class NameClaim {
 public:
  struct Claimant {
    SourceId source = 0;
    std::string name;
    uint64_t writer = 0;       // its session at this store
    bool can_stand_by = true;  // its protocol has the words for it
  };

  // `listened_long_enough`: an agent that has the name would have told this store by now.
  ClaimAnswer decide(const Claim& claim, const Claimant& claimant, bool listened_long_enough, MachineTime now = {});
  void note_run(RunId run);
  void set_state(uint64_t writer, AgentState state);    // ignored unless that session has the name
  void note_quiet(uint64_t writer, bool quiet);         // likewise; it has missed heartbeats, but is not yet silent
  void note_release(const Claimant& agent, RunId run);  // of that run's tenure, whichever session it comes by
  bool end_if_closed(const Catalog& catalog);           // whether it has freed the name of a silent source

  // For a camera with two sources.
  bool has_standby() const { return air_.has_started(); }
  void prefetch_standby() const { __builtin_prefetch(&air_); }
  bool has_heard_a_source() const { return air_.reached() != ClusterTime{}; }
  void note_frame(const EntryHeader& header, MachineTime now);
  bool has_passed_from(RunId run) const { return tenure_of(run) < tenure_of(newest_); }
  AirNews air_news(uint32_t slot, MachineTime now) const {
    const bool is_silent = air_.is_silent(now);
    return {slot, newest_, is_silent, state_ != AgentState::alive, false, is_silent ? air_.reached() : ClusterTime{}};
  }

  AgentState state() const { return state_; }
  bool is_free() const { return state_ == AgentState::unknown || state_ == AgentState::released; }
  bool sole_store() const { return sole_store_; }  // the agent writes nowhere else
  RunId newest_run() const { return newest_begun_; }

 private:
  // With two networks the owner has a session on each, and is heard for as long as either is.
  struct Session {
    uint64_t writer = 0;
    bool is_quiet = false;
    bool is_silent = false;
  };

  void let_stand_by(const Claimant& claimant, MachineTime now);
  void add_session(const Claimant& claimant);
  void free_name(AgentState state);
  bool owner_is_quiet() const;

  Claimant owner_;
  std::vector<Session> sessions_;
  uint64_t owners_tenure_ = 0;  // 0 while it only asks
  AgentState state_ = AgentState::unknown;
  bool sole_store_ = false;
  bool owner_has_a_partner_ = false;
  AirWatch air_;
  RunId newest_ = 0;  // it may be a claim whose tenure has had no run yet
  RunId newest_begun_ = 0;
};

}  // namespace framealign
