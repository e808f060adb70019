#include "media/out/record/former_hold.h"

namespace framealign::media {

bool FormerHold::try_to_release() {
  keeper_.maintain(client_.reader().view());
  if (!keeper_.knows_earlier_word()) return false;
  const std::optional<Hold>& word = keeper_.earlier_word();
  if (!word || word->state == HoldState::released) return true;
  keeper_.publish({.from = word->from, .state = HoldState::released});
  const std::string refusal = keeper_.refusal();
  if (!refusal.empty())
    client_.host().log(Severity::warning, fmt::format("the nodes still keep frames for {}: {}", word->name, refusal));
  return keeper_.is_stored() || !refusal.empty();
}

Result<Hold> FormerHold::read() {
  return wait_until([this] { return keeper_.knows_earlier_word(); }).map([this] {
    return keeper_.earlier_word().value_or(Hold{.state = HoldState::released});
  });
}

Result<> FormerHold::leave_owing(const Debts& debts, bool with_sound) {
  Hold hold = hold_for(debts, with_sound, HoldState::complete);
  hold.to = std::ranges::max(debts, {}, &Debt::until).until;
  keeper_.give_way();  // a node may release it before it is on any disk
  keeper_.publish(std::move(hold));
  return wait_until([this] { return keeper_.is_stored() || keeper_.is_overruled() || !keeper_.refusal().empty(); });
}

Result<> FormerHold::wait_until(const std::function<bool()>& done) {
  constexpr Duration kLookInterval = 50ms;
  while (!done()) {
    if (client_.stopping()) return failure("stopped before the nodes had heard that the recording is over");
    keeper_.maintain(client_.reader().view());
    client_.wait([] { return false; }, kLookInterval);
  }
  return {};
}

}  // namespace framealign::media
