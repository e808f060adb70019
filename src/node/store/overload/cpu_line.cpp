#include "node/store/overload/cpu_line.h"

#include <algorithm>

#include "base/core/limits.h"

namespace framealign {
namespace {

// How much sending may be on hand when a link adds to it.
constexpr Duration kMostOnHand = 6ms;
constexpr Duration kMostOnHandForHighest = 30ms;
constexpr Duration kPollInterval = 1ms;
constexpr Duration kTrickleInterval = 300ms;  // or a reader would take this node for stuck

}  // namespace

CpuLine::Place::~Place() {
  std::erase(line_.waiting_, this);
  std::ranges::replace(line_.serving_, this, nullptr);
}

bool CpuLine::Place::may_send(Precedence precedence, MachineTime now) {
  if (line_.has_room_for(precedence, now) || (!is_live(precedence) && now > last_sent_ + kTrickleInterval)) {
    last_sent_ = now;
    return true;
  }
  if (waiting_as_ == Precedence::none) {
    if (line_.waiting_.empty()) line_.timer_->set(now + kPollInterval);
    line_.waiting_.push_back(this);
    waiting_since_ = waiting_since_.value_or(now);
  }
  waiting_as_ = std::max(waiting_as_, precedence);
  line_.first_in_line_ = std::max(line_.first_in_line_, precedence);
  return false;
}

void CpuLine::Place::note_sent(size_t bytes, MachineTime now) {
  line_.free_at_ =
      std::max(line_.free_at_, now) + from_seconds(static_cast<double>(bytes) * line_.host_.strain().seconds_per_byte);
}

bool CpuLine::has_room_for(Precedence precedence, MachineTime now) {
  if (precedence >= highest_ || (is_live(precedence) && now > highest_until_)) {
    highest_ = precedence;
    highest_until_ = now + kMaxLiveAge;
  }
  const Duration on_hand = std::max(free_at_ - now, host_.strain().handed_off);
  return precedence > first_in_line_ && on_hand < (precedence == highest_ ? kMostOnHandForHighest : kMostOnHand);
}

void CpuLine::serve() {
  const MachineTime now = host_.now();
  first_in_line_ = Precedence::none;
  serving_.swap(waiting_);
  std::ranges::stable_sort(serving_, [](const Place* one, const Place* other) {
    return std::pair(other->waiting_as_, one->last_sent_) < std::pair(one->waiting_as_, other->last_sent_);
  });
  for (Place* const& place : serving_) {
    if (place == nullptr) continue;
    place->waiting_as_ = Precedence::none;
    place->left_at_ = now;
    place->send_more_();
    if (place != nullptr && place->waiting_as_ == Precedence::none) place->waiting_since_.reset();
  }
  serving_.clear();
}

}  // namespace framealign
