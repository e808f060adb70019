#include "agent/uplink/camera_name_lease.h"

#include <algorithm>

#include "agent/uplink/run_ids.h"
#include "base/core/limits.h"
#include "cluster/links/placement.h"

namespace framealign {
namespace {

constexpr Duration kAskAgain = 250ms;  // and up to as much again, so that two rivals do not tie forever
constexpr Duration kWaitForOthers = 700ms;
constexpr Duration kAnswerWithin = 40ms;
constexpr Duration kReceiptWithin = 60ms;
constexpr Duration kLongestBacklog = 500ms;
constexpr Duration kDeadAgentsHold = 2500ms;  // stores notice its silence sooner
constexpr Duration kHeadStart = 2s;           // so that of two sources that start together, the first goes on air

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
  // A store goes by the latest claim, and tells only those who stand by that the camera is silent.
  if (state_ == ClaimState::standing_by) claim_everywhere();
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
  review_protocols() ? claim_everywhere() : claim_at(store);
  return true;
}

// A store of an earlier protocol never says that the other source is silent. Beside one, a standby is only a spare,
// which asks for the name until it is free.
bool CameraNameLease::review_protocols() {
  const bool all_know = std::ranges::all_of(standings_, [](const Standing& standing) {
    return !standing.current() || standing.store->has(Feature::standbys);
  });
  if (std::exchange(stores_know_standbys_, all_know) == all_know) return false;
  if (state_ == ClaimState::standing_by) refuse(other_source_has_it(), ClaimState::refused);
  return is_standby_ || has_stood_by_;
}

std::string CameraNameLease::other_source_has_it() const {
  return fmt::format("the other source of camera \"{}\" has its name", camera_);
}

void CameraNameLease::note_route(const std::vector<StoreLink*>& route) {
  const bool one_answers = std::ranges::count_if(route, &StoreLink::answers) == 1;
  StoreLink* const sole = one_answers ? *std::ranges::find_if(route, &StoreLink::answers) : nullptr;
  StoreLink* const former = std::exchange(sole_store_, sole);
  if (sole == former || state_ != ClaimState::granted) return;
  for (const StoreLink* changed : {former, sole}) {
    for (const Standing& standing : standings_) {
      if (standing.store->leads_to_node_of(changed) && may_write_to(*standing.store)) claim_at(*standing.store);
    }
  }
}

void CameraNameLease::claim_at(StoreLink& store) const {
  const bool as_standby = (is_standby_ || has_stood_by_) && stores_know_standbys_;
  if (asks_) store.send(Claim{slot_, camera_, run_, store.leads_to_node_of(sole_store_), as_standby});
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
  if (answer.verdict == ClaimVerdict::stand_by) {
    if (stores_know_standbys_) return stand_by();
    const ClaimVerdict verdict = run_ == 0 ? ClaimVerdict::taken : ClaimVerdict::superseded;
    return on_answer(store, {answer.slot, answer.run, verdict, answer.newest_run, other_source_has_it()});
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

void CameraNameLease::declare_standby(bool is_standby) {
  if (std::exchange(is_standby_, is_standby) != is_standby) claim_everywhere();
}

void CameraNameLease::stand_by() {
  if (state_ == ClaimState::standing_by) return;
  refuse({}, ClaimState::standing_by);
  if (is_standby_ && !ever_granted_) head_start_ends_ = host_.now() + kHeadStart;
  has_stood_by_ = true;
  is_called_ = false;
  first_grant_.reset();
  ask_again_at_.reset();
  for (Standing& standing : standings_) standing.hears_other_source.reset();
  claim_everywhere();
}

void CameraNameLease::on_air_news(const StoreLink& store, const AirNews& news) {
  const auto standing = std::ranges::find(standings_, &store, &Standing::store);
  if (standing == standings_.end() || state_ != ClaimState::standing_by) return;
  if (std::exchange(standing->hears_other_source, !news.is_silent) != !news.is_silent) standing->news_at = host_.now();
  newest_known_ = std::max(newest_known_, news.newest_run);
  standing->other_source_has_gone = news.has_gone;
  standing->other_source_reached = news.reached;
  is_called_ |= news.is_called;
}

// A store that has answered nothing since before another one missed the source's frames may have died with the source.
// One that is only slow, while that other is prompt, may still be getting what the source sent before it stopped.
bool CameraNameLease::has_stale_news(const Standing& standing, MachineTime now) const {
  const auto is_prompt = [&](const Standing& each) {
    return each.store->unanswered_for(now) < each.store->least_round_trip() + kReceiptWithin;
  };
  if (is_prompt(standing)) return false;
  return std::ranges::any_of(standings_, [&](const Standing& other) {
    if (!other.current() || other.other_source_reached == ClusterTime{}) return false;
    const Duration since_missed = now - other.news_at;
    return since_missed < standing.store->unanswered_for(now) || (is_prompt(other) && since_missed < kLongestBacklog);
  });
}

// The other source sends to only two of the stores, so one store's silence proves nothing while others answer.
bool CameraNameLease::other_source_is_silent(const Readiness& keyframe, Duration patience, MachineTime now,
                                             ClusterTime cluster_now) const {
  const StoreLink* first_to_say = nullptr;
  bool two_say_so = false;
  bool all_say_so = true;
  bool has_gone = false;
  for (const Standing& standing : standings_) {
    if (!standing.current() || !standing.store->answers()) continue;
    if (standing.hears_other_source == true && has_stale_news(standing, now)) continue;
    if (standing.hears_other_source == true) return false;
    all_say_so &= standing.hears_other_source.has_value();
    if (!standing.hears_other_source) continue;
    if (now - standing.news_at < patience) return false;
    // The slower of two encoders still has pictures to come that the other has already sent.
    const bool was_sent = cluster_now - (now - keyframe.captured) < standing.other_source_reached + kHalfWindow;
    if (was_sent && keyframe.captured < standing.news_at) return false;
    if (first_to_say == nullptr) first_to_say = standing.store;
    two_say_so |= !standing.store->leads_to_node_of(first_to_say);
    has_gone |= standing.other_source_has_gone;
  }
  return (keyframe.is_flowing || has_gone) && first_to_say != nullptr && (two_say_so || all_say_so);
}

bool CameraNameLease::try_to_take_over(const Readiness& keyframe, Duration patience, MachineTime now,
                                       ClusterTime cluster_now) {
  if (state_ != ClaimState::standing_by) return false;
  if (!is_called_ && (now < head_start_ends_ || !other_source_is_silent(keyframe, patience, now, cluster_now)))
    return false;
  host_.count(is_called_ ? "standby_was_called" : "standby_took_over");
  give_up_reserved_tenure();
  take_name(cluster_now);
  return true;
}

void CameraNameLease::take_name(ClusterTime now) {
  run_ = first_run_of(take_tenure(now)) - 1;
  newest_at_grant_ = newest_known_;
  state_ = ClaimState::granted;
  ever_granted_ = true;
  reason_.clear();
  changed_ = true;
  ask_again_at_.reset();
  claim_everywhere();
}

bool CameraNameLease::all_agree(MachineTime now) const {
  if (!first_grant_ || state_ == ClaimState::standing_by) return false;
  const StoreLink* first_to_grant = nullptr;
  bool two_have_granted = false;
  Duration worth_waiting{};
  for (const Standing& standing : standings_) {
    if (!standing.current()) continue;
    if (standing.verdict && standing.verdict > ClaimVerdict::too_soon) return false;
    if (standing.verdict == ClaimVerdict::granted) {
      if (first_to_grant == nullptr) first_to_grant = standing.store;
      two_have_granted |= !standing.store->leads_to_node_of(first_to_grant);
      continue;
    }
    // One that has said nothing in twice its round trip may have just died, and the camera's first frames are waiting.
    // One that has just started knows no more, and a rival that only it hears could save nothing.
    const bool has_a_doubt = standing.verdict && namesake_since_;
    const Duration answer_within = std::min(kAnswerWithin + 2 * standing.store->least_round_trip(), kWaitForOthers);
    worth_waiting = std::max(worth_waiting, has_a_doubt ? kWaitForOthers : answer_within);
  }
  return first_to_grant != nullptr && now - *first_grant_ >= (two_have_granted ? worth_waiting : kWaitForOthers);
}

bool CameraNameLease::update(MachineTime now, std::optional<ClusterTime> cluster_now) {
  if (run_ != 0 && inherited_run_ > run_) {
    // The stores had forgotten that run when they granted the name, and outputs would end this one at its first frame.
    refuse("its spool holds a later run of this camera, so it asks for the name again", ClaimState::refused);
    ask_again_at_ = now;
  } else if (run_ == 0 && cluster_now && all_agree(now)) {
    take_name(*cluster_now);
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

void CameraNameLease::skip_run() { last_given_ = run_after(last_given_); }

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
