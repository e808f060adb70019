#include "node/store/index/name_claim.h"

#include <algorithm>

namespace framealign {

ClaimAnswer NameClaim::decide(const Claim& claim, const Claimant& claimant, bool listened_long_enough) {
  ClaimAnswer answer{.slot = claim.slot, .run = claim.run, .newest_run = newest_};
  const bool asking = claim.run == 0;
  const bool rival_alive = state_ == AgentState::alive && owner_.source != claimant.source;
  if (asking && rival_alive) {
    answer.namesake = owner_.name == claimant.name;
    const bool may_be_its_dead_predecessor = answer.namesake && (owner_is_quiet_ || !listened_long_enough);
    answer.verdict = may_be_its_dead_predecessor ? ClaimVerdict::too_soon : ClaimVerdict::taken;
    answer.reason = fmt::format(R"(agent "{}" already has the camera name "{}")", owner_.name, claim.camera);
  } else if (asking && !listened_long_enough) {
    answer.verdict = ClaimVerdict::too_soon;
  } else if (auto superseded = answer_if_superseded(claim.slot, claim.camera, claim.run)) {
    answer = std::move(*superseded);
  } else {
    owner_ = claimant;
    owners_tenure_ = tenure_of(claim.run);
    state_ = AgentState::alive;
    owner_is_quiet_ = false;
    sole_store_ = claim.sole;
    note_run(claim.run);
  }
  return answer;
}

std::optional<ClaimAnswer> NameClaim::answer_if_superseded(uint32_t slot, const std::string& camera, RunId run) const {
  if (run == 0 || tenure_of(run) >= tenure_of(newest_)) return std::nullopt;
  return ClaimAnswer{slot, run, ClaimVerdict::superseded, newest_,
                     fmt::format("another agent took over the camera name \"{}\"", camera)};
}

void NameClaim::note_release(const Claimant& agent, RunId run) {
  note_run(run);
  const bool is_its_own = state_ == AgentState::unknown || owner_.source == agent.source;
  if (!is_its_own || tenure_of(run) != tenure_of(newest_)) return;
  owner_ = agent;
  set_state(agent.writer, AgentState::released);
}

bool NameClaim::end_if_closed(const Catalog& catalog) {
  if (state_ != AgentState::silent || catalog.is_open(owner_.source)) return false;
  // Repair may have brought the runs of a later agent, which never called this store.
  const bool was_the_last = owners_tenure_ == 0 || owners_tenure_ == tenure_of(newest_);
  set_state(owner_.writer, was_the_last ? AgentState::released : AgentState::unknown);
  return true;
}

void NameClaim::note_run(RunId run) {
  if (state_ == AgentState::released && tenure_of(run) > tenure_of(newest_)) state_ = AgentState::unknown;
  newest_ = std::max(newest_, run);
  if (run >= first_run_of(tenure_of(run))) newest_begun_ = std::max(newest_begun_, run);
}

void NameClaim::note_quiet(uint64_t writer, bool quiet) {
  if (owner_.writer == writer) owner_is_quiet_ = quiet;
}

void NameClaim::set_state(uint64_t writer, AgentState state) {
  if (owner_.writer != writer) return;
  state_ = state;
  if (state == AgentState::released) owner_ = {};
}

}  // namespace framealign
