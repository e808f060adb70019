#include "switcher/receiver/receiver.h"

#include <algorithm>
#include <utility>

#include "switcher/receiver/read_together.h"
#include "switcher/receiver/subscription.h"

namespace framealign::switcher {
namespace {
constexpr Duration kLookInterval = 50ms;
constexpr Duration kRetryInterval = 1s;
}  // namespace

Receiver::Tap::Tap(Receiver& receiver, const std::string& track, Listener listener)
    : receiver_(receiver), listener_(std::move(listener)) {
  const std::scoped_lock tapping(receiver.tapping_);
  {
    const std::scoped_lock lock(receiver.mutex_);
    auto& tracks = receiver.tracks_;
    auto found = std::ranges::find(tracks, track, &Track::name);
    if (found == tracks.end()) {
      found = tracks.insert(found, std::make_unique<Track>(track, receiver.lockstep_, receiver.mutex_, receiver.clock_,
                                                           receiver.pixels_));
      receiver.tracks_have_changed_ = true;
    }
    track_ = found->get();
  }
  track_->add(listener_);
}

Receiver::Tap::~Tap() {
  const std::scoped_lock tapping(receiver_.tapping_);
  if (!track_->remove(listener_)) return;
  const std::string name = track_->name();
  std::unique_lock lock(receiver_.mutex_);
  const auto place = std::ranges::find(receiver_.tracks_, name, &Track::name);
  std::unique_ptr<Track> track = std::move(*place);
  receiver_.tracks_.erase(place);
  receiver_.tracks_have_changed_ = true;
  lock.unlock();
  track.reset();  // its thread needs the lock, and its lane, to end
  lock.lock();
  receiver_.lockstep_.remove(name);
}

Sight Receiver::Tap::sight() const {
  const std::scoped_lock lock(receiver_.mutex_);
  return track_->sight(listener_);
}

Receiver::Receiver(Connection connection, Clock clock, Logger logger, media::Pixels pixels)
    : clock_(std::move(clock)),
      logger_(std::move(logger)),
      pixels_(pixels),
      connection_(std::move(connection)),
      thread_([this](const std::stop_token& stop) { keep_subscribed(stop); }) {}

void Receiver::reconnect(Connection connection) {
  const std::scoped_lock lock(mutex_);
  connection_ = std::move(connection);
  reconnected_.notify_one();
}

Connection Receiver::connection() const {
  const std::scoped_lock lock(mutex_);
  return connection_;
}

std::string Receiver::problem() const {
  const std::scoped_lock lock(mutex_);
  return lockstep_.surroundings().problem;
}

std::vector<std::string> Receiver::cameras() const {
  const std::scoped_lock lock(mutex_);
  const auto& tracks = lockstep_.surroundings().cameras;
  if (!tracks) return {};
  std::vector<std::string> names;
  for (const std::string& name : *tracks) {
    const std::string camera = media::camera_of(name);
    if (name != media::track_name(camera, 1) || !tracks->contains(camera)) names.push_back(name);
  }
  return names;
}

void Receiver::tick(SwitcherTime time, Duration period) {
  const std::scoped_lock lock(mutex_);
  lockstep_.tick(time, period);
  for (const auto& track : tracks_) track->wake();
}

void Receiver::keep_subscribed(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const Connection wanted = connection();
    const auto subscription = Subscription::open(wanted, logger_);
    std::unique_lock lock(mutex_);
    if (subscription) {
      lockstep_.restart();
      tracks_have_changed_ = true;
      lock.unlock();
      receive(**subscription, wanted, stop);
    } else {
      lockstep_.set_surroundings({.problem = subscription.error()});
      reconnected_.wait_for(lock, stop, kRetryInterval, [&] { return connection_ != wanted; });
    }
  }
}

void Receiver::receive(Subscription& subscription, const Connection& connection, const std::stop_token& stop) {
  for (Duration next_look{}; !stop.stop_requested();) {
    if (const Group* group = subscription.next(kLookInterval)) {
      const auto [now, since_due] = read_together(clock_, [&] { return subscription.time_since_due(*group); });
      const std::scoped_lock lock(mutex_);
      lockstep_.accept(*group, now - since_due, now);
      for (const auto& track : tracks_) track->wake();
    }
    if (raw_now() < next_look) continue;
    next_look = raw_now() + kLookInterval;
    Surroundings surroundings = subscription.surroundings();
    const std::scoped_lock lock(mutex_);
    if (connection_ != connection) return;
    lockstep_.set_surroundings(std::move(surroundings));
    if (!std::exchange(tracks_have_changed_, false)) continue;
    std::vector<std::string> names(tracks_.size());
    std::ranges::transform(tracks_, names.begin(), &Track::name);
    subscription.take_only(names);
  }
}

}  // namespace framealign::switcher
