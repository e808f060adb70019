#include "node/store/overload/cpu_line.h"

#include <algorithm>

#include "base/core/limits.h"

namespace framealign {
namespace {

// How much sending may be on hand when a link adds to it.
constexpr Duration kMostOnHand = 6ms;
constexpr Duration kMostOnHandForHighest = 30ms;
constexpr Duration kMostOnHandInBatches = 20ms;
constexpr double kFullnessToBeginABatch = 0.3;
constexpr Duration kPollInterval = 1ms;
constexpr Duration kTrickleInterval = 300ms;  // or a reader would take this node for stuck
constexpr Duration kBatchSpan = 100ms;        // by which a link may pass the next, since small writes are dear
constexpr size_t kMostTurnsEach = 4;          // in one poll

}  // namespace

CpuLine::Place::~Place() {
  std::erase(line_.waiting_, this);
  if (line_.served_ == this) line_.served_ = nullptr;
}

bool CpuLine::Place::may_send(Precedence precedence, MachineTime now, MachineTime due) {
  is_live_ = is_live(precedence);
  if ((line_.has_room_for(precedence, now) && line_.is_turn_of(*this, precedence, due)) ||
      (!is_live_ && now > last_sent_ + kTrickleInterval)) {
    last_sent_ = now;
    return true;
  }
  line_.join(*this, precedence, due, now);
  return false;
}

void CpuLine::Place::note_sent(size_t bytes, MachineTime now) {
  line_.live_bytes_ += is_live_ ? bytes : 0;
  line_.free_at_ =
      std::max(line_.free_at_, now) + from_seconds(static_cast<double>(bytes) * line_.host_.strain().seconds_per_byte);
}

bool CpuLine::Place::goes_before(const Place& other) const {
  return std::tie(other.waiting_as_, due_, last_sent_) < std::tie(waiting_as_, other.due_, other.last_sent_);
}

bool CpuLine::has_live_frames() const {
  return std::ranges::any_of(waiting_, [](const Place* place) { return is_live(place->waiting_as_); });
}

double CpuLine::fullness_for(Precedence precedence, MachineTime now) {
  if (precedence >= highest_ || (is_live(precedence) && now > highest_until_)) {
    highest_ = precedence;
    highest_until_ = now + kMaxLiveAge;
  }
  const Duration on_hand = std::max(free_at_ - now, host_.strain().handed_off);
  const Duration for_others = favours_throughput_ && is_live(precedence) ? kMostOnHandInBatches : kMostOnHand;
  return to_seconds(on_hand) / to_seconds(precedence == highest_ ? kMostOnHandForHighest : for_others);
}

bool CpuLine::is_turn_of(const Place& place, Precedence precedence, MachineTime due) const {
  return precedence > first_in_line_ || (&place == served_ && precedence == first_in_line_ && due <= served_until_);
}

void CpuLine::join(Place& place, Precedence precedence, MachineTime due, MachineTime now) {
  if (place.waiting_as_ == Precedence::none) {
    if (waiting_.empty()) timer_->set(now + kPollInterval);
    waiting_.push_back(&place);
    place.waiting_since_ = place.waiting_since_.value_or(now);
    place.due_ = due;
  }
  place.hasten(due);
  place.waiting_as_ = std::max(place.waiting_as_, precedence);
  first_in_line_ = std::max(first_in_line_, precedence);
}

CpuLine::Place* CpuLine::first() const {
  const auto goes_before = [](const Place* one, const Place* other) { return one->goes_before(*other); };
  return waiting_.empty() ? nullptr : *std::ranges::min_element(waiting_, goes_before);
}

void CpuLine::serve() {
  const MachineTime now = host_.now();
  Place* next = first();
  if (favours_throughput_ && next != nullptr && fullness_for(next->waiting_as_, now) > kFullnessToBeginABatch)
    return timer_->set(now + kPollInterval);
  for (size_t turns = kMostTurnsEach * waiting_.size(); turns > 0; --turns, next = first()) {
    if (next == nullptr || !has_room_for(next->waiting_as_, now)) break;
    std::erase(waiting_, served_ = next);
    const Place* second = first();
    first_in_line_ = second != nullptr ? second->waiting_as_ : Precedence::none;
    served_until_ = second != nullptr && second->due_ != kNoDeadline ? second->due_ + kBatchSpan : kNoDeadline;
    served_->waiting_as_ = Precedence::none;
    served_->left_at_ = now;
    served_->send_more_();
    if (served_ != nullptr && served_->waiting_as_ == Precedence::none) served_->waiting_since_.reset();
  }
  served_ = nullptr;
  first_in_line_ = next != nullptr ? next->waiting_as_ : Precedence::none;
  if (next != nullptr) timer_->set(now + kPollInterval);
}

}  // namespace framealign
