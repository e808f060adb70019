#include "node/store/index/name_claim.h"

#include <algorithm>
#include <utility>

namespace framealign {
namespace {

constexpr size_t kMostDisplaced = 8;
constexpr size_t kMostSavedTenures = 64;

}  // namespace

ClaimAnswer NameClaim::decide(const Claim& claim, const Claimant& claimant, bool listened_long_enough) {
  ClaimAnswer answer{.slot = claim.slot, .run = claim.run, .newest_run = newest_};
  const bool asking = claim.run == 0;
  const bool rival_alive = state_ == AgentState::alive && owner_.instance != claimant.instance;
  if (asking && rival_alive) {
    answer.verdict = ClaimVerdict::taken;
    answer.namesake = owner_.name == claimant.name;
    answer.reason = fmt::format(R"(agent "{}" already has the camera name "{}")", owner_.name, claim.camera);
  } else if (asking && !listened_long_enough) {
    answer.verdict = ClaimVerdict::too_soon;
  } else if (!asking && tenure_of(claim.run) < tenure_of(newest_)) {
    answer.verdict = ClaimVerdict::superseded;
    answer.reason = fmt::format("another agent took over the camera name \"{}\"", claim.camera);
  } else {
    hand_to(claimant, claim.run);
    state_ = AgentState::alive;
    owner_only_asks_ = asking;
    sole_store_ = claim.sole;
    note_run(claim.run);
  }
  return answer;
}

// An agent answers for the spool of the one before it on its machine, and for no other machine's.
void NameClaim::hand_to(const Claimant& claimant, RunId run) {
  const bool same_machine = owner_.shares_machine_with(claimant);
  if (!same_machine && state_ <= AgentState::silent) displace(owner_, owners_tenure_);
  std::erase_if(displaced_, [&](const Displaced& each) { return each.tenure == tenure_of(run); });
  if (run != 0 || !same_machine) owners_tenure_ = tenure_of(run);
  owner_ = claimant;
}

void NameClaim::displace(const AgentIdentity& agent, uint64_t tenure) {
  if (tenure == 0 || std::ranges::count(displaced_, tenure, &Displaced::tenure) > 0) return;
  if (displaced_.size() == kMostDisplaced) displaced_.erase(displaced_.begin());
  displaced_.push_back({agent, tenure});
}

void NameClaim::note_all_saved(const Claimant& agent, RunId run) {
  std::erase_if(displaced_, [&](const Displaced& each) {
    return each.is_answered_for_by(agent, run) && each.tenure <= tenure_of(run);
  });
  note_run(run);
  remember_saved(tenure_of(run));
  const bool is_its_own = state_ == AgentState::unknown || owner_.instance == agent.instance;
  if (!is_its_own || tenure_of(run) != tenure_of(newest_)) return;
  owner_ = agent;
  set_state(agent.writer, AgentState::released);
}

bool NameClaim::note_account(const Claimant& agent, const Outstanding& outstanding) {
  const RunId run = outstanding.before.run;
  const auto is_done = [&](const Displaced& each) {
    return run != 0 && each.is_answered_for_by(agent, run) &&
           !outstanding.lists_any({}, {first_run_of(each.tenure + 1), 0});
  };
  return std::erase_if(displaced_, is_done) > 0;
}

bool NameClaim::note_goodbye(uint64_t instance) {
  const bool is_silent_owner = state_ == AgentState::silent && owner_.instance == instance;
  if (is_silent_owner) dismiss_owner();
  return forget(instance) || is_silent_owner;
}

// Repair may have brought the runs of a later agent, which never called this store.
void NameClaim::dismiss_owner() {
  const bool was_the_last = owners_tenure_ == 0 || owners_tenure_ == tenure_of(newest_);
  set_state(owner_.writer, was_the_last ? AgentState::released : AgentState::unknown);
}

bool NameClaim::has_saved(uint64_t tenure) const { return std::ranges::count(saved_tenures_, tenure) > 0; }

void NameClaim::remember_saved(uint64_t tenure) {
  if (has_saved(tenure)) return;
  if (saved_tenures_.size() == kMostSavedTenures) saved_tenures_.erase(saved_tenures_.begin());
  saved_tenures_.push_back(tenure);
}

void NameClaim::note_saved(uint64_t tenure) {
  remember_saved(tenure);
  std::erase_if(displaced_, [&](const Displaced& each) { return each.tenure == tenure; });
  if (owners_tenure_ != tenure || state_ == AgentState::alive) return;
  if (state_ == AgentState::silent && !owner_only_asks_) dismiss_owner();
  owners_tenure_ = 0;
}

bool NameClaim::forget(uint64_t instance) {
  const bool was_recalled = state_ == AgentState::unknown && owners_tenure_ != 0 && owner_.instance == instance;
  if (was_recalled) std::tie(owner_, owners_tenure_) = std::tuple(Claimant{}, 0);
  return std::erase_if(displaced_, [&](const Displaced& each) { return each.agent.instance == instance; }) > 0 ||
         was_recalled;
}

void NameClaim::add_displaced_to(std::vector<Tenant>& tenants, const std::string& camera) const {
  for (const Displaced& each : displaced_) tenants.push_back({camera, each.agent, each.tenure, true});
}

void NameClaim::add_owner_to(std::vector<Tenant>& tenants, const std::string& camera) const {
  if (owners_tenure_ != 0) tenants.push_back({camera, AgentIdentity(owner_), owners_tenure_});
}

// The state stays unknown: the agent may have gone on, or given the name up, while this store was away.
void NameClaim::recall(const Tenant& tenant) {
  if (tenant.displaced) {
    displace(tenant.agent, tenant.tenure);
  } else if (state_ == AgentState::unknown && tenant.tenure > owners_tenure_) {
    owner_ = {tenant.agent};
    owners_tenure_ = tenant.tenure;
  }
}

std::vector<RunId> NameClaim::displaced_runs() const {
  std::vector<RunId> runs;
  runs.reserve(displaced_.size());
  for (const Displaced& each : displaced_) runs.push_back(first_run_of(each.tenure));
  return runs;
}

void NameClaim::note_run(RunId run) {
  if (state_ == AgentState::released && tenure_of(run) > tenure_of(newest_)) state_ = AgentState::unknown;
  newest_ = std::max(newest_, run);
  if (run >= first_run_of(tenure_of(run))) newest_begun_ = std::max(newest_begun_, run);
}

void NameClaim::set_state(uint64_t writer, AgentState state) {
  if (owner_.writer != writer) return;
  state_ = state;
  if (state != AgentState::released) return;
  released_by_ = std::exchange(owner_, {}).machine();
  owners_tenure_ = 0;
}

}  // namespace framealign
