#include "agent/uplink/camera_name_lease.h"

#include <algorithm>

#include "agent/uplink/run_ids.h"

namespace framealign {
namespace {

constexpr Duration kAskAgain = 250ms;  // and up to as much again, so that two rivals do not tie forever
constexpr Duration kWaitForOthers = 700ms;
constexpr Duration kAnswerWithin = 40ms;
constexpr Duration kDeadAgentsHold = 2500ms;  // stores notice its silence sooner

}  // namespace

void CameraNameLease::ask_for_name() {
  if (!std::exchange(asks_, true)) claim_everywhere();
}

void CameraNameLease::inherit(RunId run) {
  inherited_run_ = std::max(inherited_run_, run);
  newest_known_ = std::max(newest_known_, run);
  for (const Standing& standing : standings_) {
    if (standing.current()) tell_of_inherited_run(*standing.store);
  }
}

// No store may have heard of that run, and live outputs owe it a gap.
void CameraNameLease::tell_of_inherited_run(StoreLink& store) const {
  if (inherited_run_ != 0 && !ever_granted_) store.send(Claim{slot_, camera_, inherited_run_});
}

bool CameraNameLease::introduce_to(StoreLink& store) {
  auto standing = std::ranges::find(standings_, &store, &Standing::store);
  // One that stays out of reach is still told of the release, or it would vouch that there had been no run.
  if (standing == standings_.end()) standing = standings_.insert(standing, {&store});
  if (!store.up() || standing->current()) return false;
  *standing = {&store, store.connection()};
  tell_of_inherited_run(store);
  claim_at(store);
  return true;
}

void CameraNameLease::note_route(const std::vector<StoreLink*>& route) {
  const bool one_answers = std::ranges::count_if(route, &StoreLink::answers) == 1;
  StoreLink* const sole = one_answers ? *std::ranges::find_if(route, &StoreLink::answers) : nullptr;
  StoreLink* const former = std::exchange(sole_store_, sole);
  if (sole == former || state_ != ClaimState::granted) return;
  for (StoreLink* store : {former, sole}) {
    if (store != nullptr && may_write_to(*store)) claim_at(*store);
  }
}

void CameraNameLease::claim_at(StoreLink& store) const {
  if (asks_) store.send(Claim{slot_, camera_, run_, &store == sole_store_});
}

bool CameraNameLease::may_write_to(const StoreLink& store) const {
  const auto standing = std::ranges::find(standings_, &store, &Standing::store);
  if (standing == standings_.end() || !standing->current()) return false;
  return standing->verdict != ClaimVerdict::forbidden && (ever_granted_ || standing->may_publish);
}

void CameraNameLease::on_answer(StoreLink& store, const ClaimAnswer& answer) {
  const auto standing = std::ranges::find(standings_, &store, &Standing::store);
  if (standing == standings_.end()) return;
  standing->may_publish = answer.verdict != ClaimVerdict::forbidden;
  if (tenure_of(answer.run) != tenure_of(run_)) return;
  standing->verdict = answer.verdict;
  newest_known_ = std::max(newest_known_, answer.newest_run);
  const MachineTime now = host_.now();
  if (answer.verdict == ClaimVerdict::granted) {
    if (!first_grant_) first_grant_ = now;
    return;
  }
  // A refusal takes the frames that wait off the air, and this rival is most likely our own predecessor, dead without a
  // word.
  if (answer.namesake && !namesake_since_) namesake_since_ = now;
  const bool may_be_dead = answer.namesake && now - namesake_since_.value_or(now) < kDeadAgentsHold;
  if (answer.verdict != ClaimVerdict::too_soon && !may_be_dead)
    refuse(answer.reason, answer.verdict == ClaimVerdict::forbidden ? ClaimState::forbidden : ClaimState::refused);
  if (!ask_again_at_) ask_again_at_ = now + kAskAgain + Duration(host_.random() % kAskAgain.count());
}

void CameraNameLease::refuse(const std::string& reason, ClaimState state) {
  if (run_ != 0) {
    host_.count("camera_superseded");
    for (Standing& standing : standings_) standing.verdict.reset();
  }
  newest_known_ = std::max(newest_known_, std::exchange(run_, 0));
  changed_ |= std::exchange(state_, state) != state || reason_ != reason;
  reason_ = reason;
}

bool CameraNameLease::all_agree(MachineTime now) const {
  if (!first_grant_) return false;
  size_t grants = 0;
  Duration worth_waiting{};
  for (const Standing& standing : standings_) {
    if (!standing.current()) continue;
    if (standing.verdict && standing.verdict > ClaimVerdict::too_soon) return false;
    grants += standing.verdict == ClaimVerdict::granted ? 1 : 0;
    if (standing.verdict == ClaimVerdict::granted) continue;
    // One that has said nothing in twice its round trip may have just died, and the camera's first frames are waiting.
    const Duration answer_within = std::min(kAnswerWithin + 2 * standing.store->least_round_trip(), kWaitForOthers);
    worth_waiting = std::max(worth_waiting, standing.verdict ? kWaitForOthers : answer_within);
  }
  return grants > 0 && now - *first_grant_ >= (grants > 1 ? worth_waiting : kWaitForOthers);
}

bool CameraNameLease::update(MachineTime now, std::optional<ClusterTime> cluster_now) {
  if (run_ != 0 && inherited_run_ > run_) {
    // The stores had forgotten that run when they granted the name, and outputs would end this one at its first frame.
    refuse("its spool holds a later run of this camera, so it asks for the name again", ClaimState::refused);
    ask_again_at_ = now;
  } else if (run_ == 0 && cluster_now && all_agree(now)) {
    run_ = first_run_of(take_tenure(*cluster_now)) - 1;
    newest_at_grant_ = newest_known_;
    state_ = ClaimState::granted;
    ever_granted_ = true;
    reason_.clear();
    changed_ = true;
    ask_again_at_.reset();
    claim_everywhere();
  } else if (ask_again_at_ && now >= *ask_again_at_) {
    ask_again_at_.reset();
    // Two rivals may each hold some stores, so a refused one lets go before it asks again.
    const auto refuses = [](const Standing& standing) { return standing.verdict > ClaimVerdict::too_soon; };
    if (run_ == 0 && std::ranges::any_of(standings_, refuses)) let_go();
    claim_everywhere();
  }
  return std::exchange(changed_, false);
}

// Frames that were numbered while they waited stay on the air, if no other agent has had the name meanwhile.
uint64_t CameraNameLease::take_tenure(ClusterTime now) {
  const RunId reserved = std::exchange(last_reserved_, 0);
  const uint64_t furthest = std::max(moment_of(now + kFurthestAhead), moment_of(newest_known_) + 1);
  const bool is_usable = tenure_of(reserved) > tenure_of(newest_known_) && moment_of(reserved) <= furthest;
  const uint64_t moment = std::max(moment_of(now), moment_of(newest_known_) + 1);
  last_given_ = is_usable ? reserved : first_run_at(moment, host_.random()) - 1;
  return tenure_of(last_given_);
}

RunId CameraNameLease::reserve_run(ClusterTime now, RunId above) {
  const uint64_t moment = std::max(moment_of(now), moment_of(std::max(above, newest_known_)) + 1);
  return last_reserved_ = last_reserved_ != 0 ? run_after(last_reserved_) : first_run_at(moment, host_.random());
}

RunId CameraNameLease::begin_run(RunId reserved) {
  invariant(state_ == ClaimState::granted && (reserved == 0 || reserved > run_));
  run_ = reserved != 0 ? reserved : last_given_ = run_after(last_given_);
  claim_everywhere();
  return run_;
}

void CameraNameLease::claim_everywhere() {
  for (const Standing& standing : standings_) {
    if (standing.current()) claim_at(*standing.store);
  }
}

void CameraNameLease::release() {
  for (const Standing& standing : standings_)
    standing.store->release({slot_, camera_, run_ != 0 ? run_ : inherited_run_});
}

void CameraNameLease::let_go() {
  first_grant_.reset();
  for (Standing& standing : standings_) {
    if (standing.current()) standing.store->send(Release{slot_});
    // A store that refused and has since stopped must not keep the name from us. One that still works refuses again.
    if (standing.verdict == ClaimVerdict::taken) standing.verdict.reset();
  }
}

}  // namespace framealign
