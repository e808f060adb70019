#include "playout/complete/output_hold.h"

namespace framealign {

OutputHold::OutputHold(Host& host, HoldId id, const OutputOptions& options, bool is_inherited)
    : host_(host),
      id_(id),
      keeper_(host, id, options.name, options.client),
      resumes_(is_inherited ? Resumes::always : Resumes::never),
      is_known_to_nodes_(is_inherited) {}

void OutputHold::maintain(const View& view) {
  if (!is_known_to_nodes_) return;  // its handshakes would delay the first frame
  keeper_.maintain(view);
  const std::string refusal = keeper_.refusal();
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
  keeper_.publish(*lacked_);
}

void OutputHold::put_down() {
  if (has_ended_) return;
  if (!may_resume()) return release();
  has_ended_ = true;
  if (!lacked_) return;
  lacked_->state = HoldState::put_down;
  keeper_.publish(*lacked_);
}

void OutputHold::release() {
  has_ended_ = true;
  if (is_known_to_nodes_) keeper_.publish({.state = HoldState::released});
}

bool OutputHold::has_unstored_word() const {
  return is_known_to_nodes_ && (lacked_ || has_ended_) && !keeper_.is_stored() && keeper_.refusal().empty();
}

bool OutputHold::may_break_within(Duration span) const {
  const bool is_honoured = lacked_ && lacked_->is_open() && keeper_.is_taken();
  return !is_honoured || keeper_.time_left().value_or(kNoEndInSight) < span;
}

}  // namespace framealign
