#include "node/store/index/name_claim.h"

#include <algorithm>

namespace framealign {

ClaimAnswer NameClaim::decide(const Claim& claim, const Claimant& claimant, bool listened_long_enough,
                              MachineTime now) {
  ClaimAnswer answer{.slot = claim.slot, .run = claim.run, .newest_run = newest_};
  const bool asking = claim.run == 0;
  const bool rival_alive = state_ == AgentState::alive && owner_.source != claimant.source;
  const bool is_outdated = !asking && has_passed_from(claim.run);
  const bool is_partner = owner_has_a_partner_ && owner_.name != claimant.name;
  const bool is_to_wait =
      (claim.standby && (asking || is_outdated)) || (is_partner && (asking ? rival_alive : is_outdated));
  if (is_to_wait && claimant.can_stand_by) {
    answer.verdict = ClaimVerdict::stand_by;
    let_stand_by(claimant, now);
  } else if (asking && rival_alive) {
    answer.namesake = owner_.name == claimant.name;
    const bool may_be_its_dead_predecessor = answer.namesake && (owner_is_quiet() || !listened_long_enough);
    answer.verdict = may_be_its_dead_predecessor ? ClaimVerdict::too_soon : ClaimVerdict::taken;
    answer.reason = fmt::format(R"(agent "{}" already has the camera name "{}")", owner_.name, claim.camera);
  } else if (asking && !listened_long_enough) {
    answer.verdict = ClaimVerdict::too_soon;
  } else if (is_outdated) {
    answer.verdict = ClaimVerdict::superseded;
    answer.reason = fmt::format("another agent took over the camera name \"{}\"", claim.camera);
  } else {
    // A source that has restarted may get the name back long before it has a picture, and must not hold up its standby.
    const bool has_restarted = !claim.standby && newest_begun_ != 0;
    if (has_standby() && !has_restarted && tenure_of(claim.run) > tenure_of(newest_)) air_.start(now);
    add_session(claimant);
    owner_ = claimant;
    owner_has_a_partner_ = claim.standby;
    owners_tenure_ = tenure_of(claim.run);
    state_ = AgentState::alive;
    sole_store_ = claim.sole;
    note_run(claim.run);
  }
  return answer;
}

void NameClaim::let_stand_by(const Claimant& claimant, MachineTime now) {
  if (!air_.has_started()) air_.start(now);
  if (owner_.source != claimant.source || owners_tenure_ != 0) return;
  state_ = AgentState::unknown;
  sessions_.clear();
}

void NameClaim::add_session(const Claimant& claimant) {
  constexpr size_t kMostSessions = 4;
  if (owner_.source != claimant.source) sessions_.clear();
  std::erase_if(sessions_, [&](const Session& session) { return session.writer == claimant.writer; });
  if (sessions_.size() == kMostSessions)
    sessions_.erase(std::ranges::max_element(
        sessions_, {}, [](const Session& each) { return std::pair(each.is_silent, each.is_quiet); }));
  sessions_.push_back({claimant.writer});
}

bool NameClaim::owner_is_quiet() const {
  return std::ranges::all_of(sessions_, [](const Session& session) { return session.is_quiet || session.is_silent; });
}

void NameClaim::note_quiet(uint64_t writer, bool quiet) {
  if (const auto session = std::ranges::find(sessions_, writer, &Session::writer); session != sessions_.end())
    session->is_quiet = quiet;
}

void NameClaim::note_frame(const EntryHeader& header, MachineTime now) {
  if (!has_passed_from(header.run)) air_.note_frame(header, now);
}

void NameClaim::note_release(const Claimant& agent, RunId run) {
  note_run(run);
  const bool is_its_own = state_ == AgentState::unknown || owner_.source == agent.source;
  if (!is_its_own || tenure_of(run) != tenure_of(newest_)) return;
  free_name(AgentState::released);
}

bool NameClaim::end_if_closed(const Catalog& catalog) {
  if (state_ != AgentState::silent || catalog.is_open(owner_.source)) return false;
  // Repair may have brought the runs of a later agent, which never called this store.
  const bool was_the_last = owners_tenure_ == 0 || owners_tenure_ == tenure_of(newest_);
  free_name(was_the_last ? AgentState::released : AgentState::unknown);
  return true;
}

void NameClaim::note_run(RunId run) {
  if (state_ == AgentState::released && tenure_of(run) > tenure_of(newest_)) state_ = AgentState::unknown;
  newest_ = std::max(newest_, run);
  if (run >= first_run_of(tenure_of(run))) newest_begun_ = std::max(newest_begun_, run);
}

void NameClaim::set_state(uint64_t writer, AgentState state) {
  const auto session = std::ranges::find(sessions_, writer, &Session::writer);
  if (session == sessions_.end()) return;
  session->is_silent = state != AgentState::alive;
  const bool is_heard = !std::ranges::all_of(sessions_, &Session::is_silent);
  if (state == AgentState::released && !is_heard) return free_name(state);
  if (state == AgentState::released) sessions_.erase(session);
  state_ = is_heard ? AgentState::alive : AgentState::silent;
}

void NameClaim::free_name(AgentState state) {
  state_ = state;
  if (state != AgentState::released) return;
  owner_ = {};
  sessions_.clear();
}

}  // namespace framealign
