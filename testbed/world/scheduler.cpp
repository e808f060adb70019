#include "testbed/world/scheduler.h"

#include <algorithm>

namespace framealign::sim {
namespace {
constexpr size_t kChildren = 4;
constexpr TrueTime kParked = TrueTime::max();
constexpr Duration kWakeSpread = 20us;
}  // namespace

bool Scheduler::step(TrueTime limit) {
  if (heap_.empty() || heap_.front().when > limit) {
    now_ = std::max(now_, limit);
    return false;
  }
  now_ = heap_.front().when;
  Event& event = *heap_.front().event;
  remove(event);
  const RunState state = event.owner_ != nullptr ? *event.owner_ : RunState::running;
  if (state == RunState::running) [[likely]] {
    ++fired_;
    event.fire();
  } else if (state == RunState::paused) {
    insert(event, kParked);
  }
  return true;
}

void Scheduler::wake(const RunState& owner, Random& order) {
  std::vector<Event*> waiting;
  for (const Slot& slot : heap_) {
    if (slot.when == kParked && slot.event->owner_ == &owner) waiting.push_back(slot.event);
  }
  for (Event* event : waiting) insert(*event, now_ + order.up_to(kWakeSpread));
}

void Scheduler::insert(Event& event, TrueTime when) {
  const Slot slot{std::max(when, now_), next_order_++, &event};
  if (event.scheduled()) {
    settle(event.position_, slot);
  } else {
    heap_.push_back(slot);
    settle(heap_.size() - 1, slot);
  }
}

void Scheduler::remove(Event& event) {
  const size_t position = event.position_;
  event.position_ = Event::kNowhere;
  const Slot last = heap_.back();
  heap_.pop_back();
  if (position < heap_.size()) settle(position, last);
}

// Fills the hole at `position` with `slot`, after moving the hole up or down to where the slot belongs.
void Scheduler::settle(size_t position, Slot slot) {
  const size_t start = position;
  while (position > 0 && slot.before(heap_[(position - 1) / kChildren])) {
    const size_t parent = (position - 1) / kChildren;
    put(position, heap_[parent]);
    position = parent;
  }
  if (position == start) {
    for (size_t first = position * kChildren + 1; first < heap_.size(); first = position * kChildren + 1) {
      size_t least = first;
      const size_t end = std::min(first + kChildren, heap_.size());
      for (size_t child = first + 1; child < end; ++child) least = heap_[child].before(heap_[least]) ? child : least;
      if (!heap_[least].before(slot)) break;
      put(position, heap_[least]);
      position = least;
    }
  }
  put(position, slot);
}

void Scheduler::put(size_t position, const Slot& slot) {
  heap_[position] = slot;
  slot.event->position_ = static_cast<uint32_t>(position);
}

}  // namespace framealign::sim
