#include "switcher/receiver/track.h"

#include <utility>

#include "switcher/receiver/slate.h"

namespace framealign::switcher {

Track::Track(std::string name, Lockstep& lockstep, std::mutex& mutex, const std::function<SwitcherTime()>& clock,
             media::Pixels pixels)
    : name_(std::move(name)),
      lockstep_(lockstep),
      lane_(lockstep.add(name_)),
      mutex_(mutex),
      clock_(clock),
      pictures_(pixels),
      thread_([this](const std::stop_token& stop) { work(stop); }) {}

void Track::wake() {
  if (lockstep_.sight_of(name_).presence != Presence::absent) {
    reason_drawn_.clear();
    slate_.reset();
  }
  if (has_work()) woken_.notify_one();
}

Sight Track::sight(const Listener& listener) const {
  Sight sight = lockstep_.sight_of(name_);
  if (sight.presence == Presence::absent && listener.wants_slate && slate_) sight.picture = slate_;
  return sight;
}

void Track::add(const Listener& listener) {
  const std::scoped_lock lock(listeners_mutex_);
  listeners_.push_back(&listener);
  if (listener.wants_slate) ++slates_wanted_;
}

bool Track::remove(const Listener& listener) {
  const std::scoped_lock lock(listeners_mutex_);
  std::erase(listeners_, &listener);
  if (listener.wants_slate) --slates_wanted_;
  return listeners_.empty();
}

bool Track::needs_slate() const {
  const Sight& sight = lockstep_.sight_of(name_);
  return slates_wanted_ > 0 && sight.presence == Presence::absent && sight.reason != reason_drawn_;
}

void Track::work(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (woken_.wait(lock, stop, [this] { return has_work(); }) && !stop.stop_requested()) {
    // A decoder that is too slow always has a job, so the slate that says so goes first.
    needs_slate() ? draw(lock) : decode(lock);
  }
}

void Track::draw(std::unique_lock<std::mutex>& lock) {
  Sight sight = lockstep_.sight_of(name_);
  lock.unlock();
  Picture slate = draw_slate(name_, sight.reason, sight.picture);
  lock.lock();
  slate_ = std::move(slate);
  reason_drawn_ = std::move(sight.reason);
}

void Track::decode(std::unique_lock<std::mutex>& lock) {
  const Job job = lane_.take_job();
  const SwitcherTime time_of_sound = lockstep_.time_of_sound(job);
  lock.unlock();
  Result<Picture> picture =
      media::is_sound(job.entry.header.format) ? play(job.entry, time_of_sound) : pictures_.decode(job.entry);
  lock.lock();
  lockstep_.finish_job(lane_, std::move(picture), clock_());
}

Result<Picture> Track::play(const Entry& frame, SwitcherTime time) {
  // OBS would delay all of its sound for good, to make room for it.
  if (time < clock_() - kLongestDecoding) return nullptr;
  return sound_.decode(frame, time).map([this](const Sound& sound) {
    const std::scoped_lock lock(listeners_mutex_);
    for (const Listener* listener : listeners_) {
      if (listener->on_sound && !sound.samples.empty()) listener->on_sound(sound);
    }
    return Picture();
  });
}

}  // namespace framealign::switcher
