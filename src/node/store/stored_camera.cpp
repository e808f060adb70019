#include "node/store/stored_camera.h"

#include <algorithm>

namespace framealign {

ClaimAnswer NameClaim::decide(const Claim& claim, const Claimant& claimant, bool listened_long_enough) {
  ClaimAnswer answer{.slot = claim.slot, .run = claim.run, .newest_run = newest_};
  const bool asking = claim.run == 0;
  const bool rival_alive = state_ == AgentState::alive && owner_.instance != claimant.instance;
  if (asking && rival_alive) {
    answer.verdict = ClaimVerdict::taken;
    answer.namesake.value = owner_.name == claimant.name ? 1 : 0;
    answer.reason = fmt::format(R"(agent "{}" already has the camera name "{}")", owner_.name, claim.camera);
  } else if (asking && !listened_long_enough) {
    answer.verdict = ClaimVerdict::too_soon;
  } else if (!asking && tenure_of(claim.run) < tenure_of(newest_)) {
    answer.verdict = ClaimVerdict::superseded;
    answer.reason = fmt::format("another agent took over the camera name \"{}\"", claim.camera);
  } else {
    owner_ = claimant;
    state_ = AgentState::alive;
    sole_store_ = claim.sole.value != 0;
    note_run(claim.run);
  }
  return answer;
}

void NameClaim::note_run(RunId run) {
  newest_ = std::max(newest_, run);
  if (run >= first_run_of(tenure_of(run))) newest_begun_ = std::max(newest_begun_, run);
}

void NameClaim::set_state(uint64_t writer, AgentState state) {
  if (owner_.writer != writer) return;
  state_ = state;
  if (state == AgentState::released) owner_ = {};
}

void StoredCamera::note_entry(Position position, ClusterTime time) {
  constexpr size_t kRememberedRuns = 256;
  ClusterTime& run_end = run_ends[position.run];
  run_end = std::max(run_end, time);
  if (run_ends.size() > kRememberedRuns) run_ends.erase(run_ends.begin());

  const RunId newest_run = claim.newest_run();
  claim.note_run(position.run);
  if (claim.newest_run() != newest_run) tell_presence();
  newest = std::max(newest, position);
}

void StoredCamera::announce(Position position, ClusterTime time) {
  const bool is_newest = position > newest;
  note_entry(position, time);
  if (is_newest && watchers_at_end == 0) return;
  for (Watcher* watcher : watchers) watcher->on_entry(position, time);
}

void StoredCamera::prefetch_ends() const {
  index.prefetch_end();
  if (!saved.empty()) __builtin_prefetch(&saved.ranges().back());
  if (!run_ends.empty()) __builtin_prefetch(&*run_ends.begin());
  for (const void* field : std::initializer_list<const void*>{&name, &claim, &demand, &mirror, &newest})
    __builtin_prefetch(field);
}

bool StoredCamera::awaited() const {
  return watchers_at_end > 0 && std::ranges::any_of(watchers, &Watcher::in_a_hurry);
}

}  // namespace framealign
