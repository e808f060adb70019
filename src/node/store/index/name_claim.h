#pragma once

#include <optional>
#include <string>

#include "base/wire/catalog.h"
#include "base/wire/store_messages.h"

namespace framealign {

// Which agent has a camera's name, as far as one store can tell. That decides only which run live outputs follow.
class NameClaim {
 public:
  struct Claimant {
    SourceId source = 0;
    std::string name;
    uint64_t writer = 0;  // its session at this store
  };

  // `listened_long_enough`: an agent that has the name would have told this store by now.
  ClaimAnswer decide(const Claim& claim, const Claimant& claimant, bool listened_long_enough);
  // What to tell the agent that has this run, if another has had the name since.
  std::optional<ClaimAnswer> answer_if_superseded(uint32_t slot, const std::string& camera, RunId run) const;
  void note_run(RunId run);
  void set_state(uint64_t writer, AgentState state);    // ignored unless that session has the name
  void note_quiet(uint64_t writer, bool quiet);         // likewise; it has missed heartbeats, but is not yet silent
  void note_release(const Claimant& agent, RunId run);  // of that run's tenure, whichever session it comes by
  bool end_if_closed(const Catalog& catalog);           // whether it has freed the name of a silent source

  AgentState state() const { return state_; }
  bool is_free() const { return state_ == AgentState::unknown || state_ == AgentState::released; }
  bool sole_store() const { return sole_store_; }  // the agent writes nowhere else
  RunId newest_run() const { return newest_begun_; }

 private:
  Claimant owner_;
  uint64_t owners_tenure_ = 0;  // 0 while it only asks
  AgentState state_ = AgentState::unknown;
  bool owner_is_quiet_ = false;
  bool sole_store_ = false;
  RunId newest_ = 0;  // it may be a claim whose tenure has had no run yet
  RunId newest_begun_ = 0;
};

}  // namespace framealign
