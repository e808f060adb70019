#include "playout/complete/output_hold.h"

#include "base/wire/group_messages.h"

namespace framealign {

OutputHold::OutputHold(Host& host, HoldId id, const OutputOptions& options, bool is_inherited)
    : host_(host),
      keeper_(host, id, options.name, options.client),
      resumes_(is_inherited ? Resumes::always : Resumes::never),
      is_known_to_nodes_(is_inherited) {
  keeper_.part_from_others(is_inherited);
  if (options.client_place.is_at_a_gateway()) keeper_.speak_for_client(options.client_place);
}

void OutputHold::note_group_given() {
  if (keeper_.is_deposed()) ++groups_while_deposed_;
}

// Only the one that is deposed leaves, and it is silent by then, so the other keeps the old hold.
void OutputHold::answer_rival() {
  if (is_released_) return keeper_.reclaim();
  // A gateway's client may itself be the rival, at another gateway. Then it asks this session for no more groups.
  const bool may_be_left_behind = resumes_ == Resumes::unless_a_replay && groups_while_deposed_ <= kMaxReady;
  if (has_ended_ || may_be_left_behind) return;
  groups_while_deposed_ = 0;
  keeper_.answer_rival();
}

void OutputHold::maintain(const View& view) {
  if (!is_known_to_nodes_) return;  // its handshakes would delay the first frame
  if (keeper_.is_deposed()) answer_rival();
  keeper_.maintain(view);
  std::string problem = keeper_.refusal();
  if (!problem.empty()) problem = fmt::format("the nodes keep only their history for this output: {}", problem);
  if (std::exchange(problem_, problem) != problem && !problem.empty()) host_.log(Severity::warning, problem);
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

// The trail is only for a program that may resume from an older cursor.
Hold OutputHold::word(bool keeps_trail) const {
  Hold hold = lacked_.value();
  if (keeps_trail) return hold;
  for (HeldCamera& camera : hold.progress) camera.resumes_from.clear();
  return hold;
}

void OutputHold::publish() {
  if (!lacked_ || has_ended_) return;
  lacked_->ends_with_author = !may_resume();
  lacked_->state = is_replay_ && !may_resume() ? HoldState::replaying : HoldState::recording;
  is_known_to_nodes_ = true;
  keeper_.publish(word(may_resume()));
}

void OutputHold::put_down(bool cursor_is_current) {
  if (has_ended_) return;
  if (!may_resume()) return release();
  has_ended_ = true;
  if (!lacked_) return;
  lacked_->state = HoldState::put_down;
  keeper_.publish(word(!cursor_is_current));
  keeper_.reclaim();
}

void OutputHold::release() {
  has_ended_ = is_released_ = true;
  if (is_known_to_nodes_) keeper_.publish({.state = HoldState::released});
  keeper_.reclaim();
}

bool OutputHold::has_unstored_word() const {
  if (keeper_.is_deposed() && !is_released_) return false;  // a successor has taken it up
  return is_known_to_nodes_ && (lacked_ || has_ended_) && !keeper_.is_stored() && keeper_.refusal().empty();
}

bool OutputHold::may_break_within(Duration span) const {
  const bool is_honoured = lacked_ && lacked_->is_open() && keeper_.is_taken();
  return !is_honoured || keeper_.time_left().value_or(kNoEndInSight) < span;
}

}  // namespace framealign
