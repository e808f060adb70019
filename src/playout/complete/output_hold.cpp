#include "playout/complete/output_hold.h"

#include "base/wire/group_messages.h"

namespace framealign {
namespace {
// A dead predecessor's last words can surface late, but only a running rival answers every time.
constexpr unsigned kMostReclaims = 2;
}  // namespace

OutputHold::OutputHold(Host& host, HoldId id, const OutputOptions& options, bool is_inherited)
    : host_(host),
      id_(id),
      name_(options.name),
      client_(options.client),
      resumes_(is_inherited ? Resumes::always : Resumes::never),
      is_known_to_nodes_(is_inherited) {
  open_keeper();
}

void OutputHold::open_keeper() {
  keeper_ = std::make_unique<HoldKeeper>(host_, id_, name_, client_);
  keeper_->yield_to_rivals();
}

void OutputHold::note_group_given() {
  if (keeper_->is_deposed()) ++groups_while_deposed_;
}

// Only the one that is deposed leaves, and it is silent by then, so the other keeps the old hold.
void OutputHold::answer_rival() {
  if (is_released_) return keeper_->reclaim();
  // A gateway's client may itself be the rival, at another gateway. Then it asks this session for no more groups.
  const bool may_be_left_behind = resumes_ == Resumes::unless_a_replay && groups_while_deposed_ <= kMaxReady;
  if (has_ended_ || may_be_left_behind) return;
  groups_while_deposed_ = 0;
  if (++reclaims_ <= kMostReclaims) return keeper_->reclaim();
  host_.log(Severity::warning, "another output runs from a copy of this one's cursor, so this one takes a new hold");
  reclaims_ = 0;
  id_ = host_.random() | 1;
  open_keeper();
  publish();
}

void OutputHold::maintain(const View& view) {
  if (!is_known_to_nodes_) return;  // its handshakes would delay the first frame
  if (keeper_->is_deposed()) answer_rival();
  keeper_->maintain(view);
  const std::string refusal = keeper_->refusal();
  if (std::exchange(logged_refusal_, refusal) != refusal && !refusal.empty())
    host_.log(Severity::warning, fmt::format("the nodes keep only their history for this output: {}", refusal));
}

void OutputHold::follow(Hold lacked, bool is_replay) {
  lacked_ = std::move(lacked);
  is_replay_ = is_replay;
  publish();
}

void OutputHold::set_resumes(Resumes resumes) {
  if (std::exchange(resumes_, resumes) != resumes) publish();
}

bool OutputHold::may_resume() const {
  return resumes_ == Resumes::always || (resumes_ == Resumes::unless_a_replay && !is_replay_);
}

void OutputHold::publish() {
  if (!lacked_ || has_ended_) return;
  lacked_->ends_with_author = !may_resume();
  lacked_->state = is_replay_ && !may_resume() ? HoldState::replaying : HoldState::recording;
  is_known_to_nodes_ = true;
  keeper_->publish(*lacked_);
}

void OutputHold::put_down() {
  if (has_ended_) return;
  if (!may_resume()) return release();
  has_ended_ = true;
  if (!lacked_) return;
  lacked_->state = HoldState::put_down;
  keeper_->publish(*lacked_);
  keeper_->reclaim();
}

void OutputHold::release() {
  has_ended_ = is_released_ = true;
  if (is_known_to_nodes_) keeper_->publish({.state = HoldState::released});
  keeper_->reclaim();
}

bool OutputHold::has_unstored_word() const {
  if (keeper_->is_deposed() && !is_released_) return false;  // a successor has taken it up
  return is_known_to_nodes_ && (lacked_ || has_ended_) && !keeper_->is_stored() && keeper_->refusal().empty();
}

bool OutputHold::may_break_within(Duration span) const {
  const bool is_honoured = lacked_ && lacked_->is_open() && keeper_->is_taken();
  return !is_honoured || keeper_->time_left().value_or(kNoEndInSight) < span;
}

}  // namespace framealign
