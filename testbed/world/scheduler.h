#pragma once

#include <cstdint>
#include <vector>

#include "base/core/time.h"
#include "testbed/scenario/random.h"

namespace framealign::sim {

class Scheduler;

// Whether a process may run its callbacks.
enum class RunState : uint8_t { running, paused, dead };

// Something that will happen. It sits in the queue at most once, and leaves it when destroyed.
class Event {
 public:
  // An event with an `owner` waits while that is paused, and is dropped once it is dead.
  explicit Event(Scheduler& scheduler, const RunState* owner = nullptr) : scheduler_(scheduler), owner_(owner) {}
  Event(const Event&) = delete;
  Event& operator=(const Event&) = delete;
  virtual ~Event() { cancel(); }

  void schedule(TrueTime when);
  void cancel();
  bool scheduled() const { return position_ != kNowhere; }
  void set_owner(const RunState* owner) { owner_ = owner; }

 private:
  friend class Scheduler;
  static constexpr uint32_t kNowhere = UINT32_MAX;
  virtual void fire() = 0;

  Scheduler& scheduler_;
  const RunState* owner_;
  uint32_t position_ = kNowhere;
};

// An event that calls a method of the object that holds it.
template <class Holder, void (Holder::*kMethod)()>
class MethodEvent final : public Event {
 public:
  MethodEvent(Scheduler& scheduler, Holder& holder, const RunState* owner = nullptr)
      : Event(scheduler, owner), holder_(holder) {}

 private:
  void fire() override { (holder_.*kMethod)(); }
  Holder& holder_;
};

// True time, and the queue of events. Events at the same time fire in the order scheduled.
class Scheduler {
 public:
  TrueTime now() const { return now_; }
  // Fires the next event. If there is none by `limit`, moves time there and returns false.
  bool step(TrueTime limit);
  // Lets the events that waited for `owner` fire, in any order, as a process finds them when it wakes.
  void wake(const RunState& owner, Random& order);
  uint64_t events_fired() const { return fired_; }

 private:
  friend class Event;
  struct Slot {
    TrueTime when;
    uint64_t order;
    Event* event;
    bool before(const Slot& other) const { return when != other.when ? when < other.when : order < other.order; }
  };

  void insert(Event& event, TrueTime when);
  void remove(Event& event);
  void settle(size_t position, Slot slot);
  void put(size_t position, const Slot& slot);

  std::vector<Slot> heap_;
  TrueTime now_{};
  uint64_t next_order_ = 0;
  uint64_t fired_ = 0;
};

inline void Event::schedule(TrueTime when) { scheduler_.insert(*this, when); }
inline void Event::cancel() {
  if (scheduled()) scheduler_.remove(*this);
}

}  // namespace framealign::sim
