#pragma once

#include <string>
#include <vector>

#include "base/wire/store_messages.h"
#include "base/wire/tenant.h"

namespace framealign {

// Which agent has a camera's name, and which earlier ones may have more to save, as far as one store can tell.
class NameClaim {
 public:
  struct Claimant : AgentIdentity {
    uint64_t writer = 0;  // its session at this store
  };

  // `listened_long_enough`: an agent that has the name would have told this store by now.
  ClaimAnswer decide(const Claim& claim, const Claimant& claimant, bool listened_long_enough);
  void note_run(RunId run);
  void set_state(uint64_t writer, AgentState state);  // ignored unless that session has the name

  // The agent's word on its tenure, whichever session it comes by.
  void note_all_saved(const Claimant& agent, RunId run);
  bool note_account(const Claimant& agent, const Outstanding& outstanding);  // whether a displaced one is done
  bool note_goodbye(uint64_t instance);                                      // whether that concerns this camera
  bool forget(uint64_t instance);  // likewise; it is heard, and other stores know better whether it has the camera
  bool has_saved(uint64_t tenure) const;  // if its release is still remembered
  void note_saved(uint64_t tenure);       // by another store's word

  void add_displaced_to(std::vector<Tenant>& tenants, const std::string& camera) const;
  void add_owner_to(std::vector<Tenant>& tenants, const std::string& camera) const;
  void recall(const Tenant& tenant);  // from before this store started

  std::vector<RunId> displaced_runs() const;  // as in Presence
  AgentState state() const { return state_; }
  bool is_only_asked_for() const { return state_ == AgentState::alive && owner_only_asks_; }
  bool sole_store() const { return sole_store_; }  // the agent writes nowhere else
  RunId newest_run() const { return newest_begun_; }
  const std::string& released_by() const { return released_by_; }  // a machine, while the state is `released`

 private:
  struct Displaced {
    AgentIdentity agent;
    uint64_t tenure = 0;

    // An agent that knows the tenure has its spool, wherever it now runs.
    bool is_answered_for_by(const AgentIdentity& other, RunId run) const {
      return agent.shares_machine_with(other) || (agent.name == other.name && tenure_of(run) == tenure);
    }
  };

  void hand_to(const Claimant& claimant, RunId run);
  void displace(const AgentIdentity& agent, uint64_t tenure);
  void remember_saved(uint64_t tenure);
  void dismiss_owner();

  Claimant owner_;
  uint64_t owners_tenure_ = 0;  // or that of the agent before it on its machine, while it only asks
  std::vector<Displaced> displaced_;
  std::vector<uint64_t> saved_tenures_;  // the latest
  std::string released_by_;
  AgentState state_ = AgentState::unknown;
  bool owner_only_asks_ = false;
  bool sole_store_ = false;
  RunId newest_ = 0;  // it may be a claim whose tenure has had no run yet
  RunId newest_begun_ = 0;
};

}  // namespace framealign
