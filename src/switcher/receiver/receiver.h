#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "platform/io/real_host.h"
#include "switcher/lockstep/lockstep.h"
#include "switcher/receiver/connection.h"
#include "switcher/receiver/track.h"

namespace framealign::switcher {

class Subscription;

// Lockstep's real driver: one subscriber on a thread of its own, and a thread for each track's decoder. Any thread may
// call it, and no call waits for the network. Whatever goes wrong becomes a camera's reason, and it keeps trying.
class Receiver {
 public:
  using Clock = std::function<SwitcherTime()>;

  // One use of a track. Those of the same track share its decoder. It must not outlive its receiver.
  class Tap {
   public:
    Tap(Receiver& receiver, const std::string& track, Listener listener);
    Tap(const Tap&) = delete;
    Tap& operator=(const Tap&) = delete;
    ~Tap();

    Sight sight() const;  // at the last tick

   private:
    Receiver& receiver_;
    Listener listener_;
    Track* track_ = nullptr;
  };

  Receiver(Connection connection, Clock clock, Logger logger, media::Pixels pixels);

  void reconnect(Connection connection);  // if it differs
  Connection connection() const;
  std::string problem() const;  // why no node can be used, or empty
  // What a user may pick: every track but a camera's first of sound, which goes with its picture.
  std::vector<std::string> cameras() const;

  void tick(SwitcherTime time, Duration period);

 private:
  void keep_subscribed(const std::stop_token& stop);
  void receive(Subscription& subscription, const Connection& connection, const std::stop_token& stop);

  Clock clock_;
  Logger logger_;
  media::Pixels pixels_;
  std::mutex tapping_;        // held while a tap comes or goes, and taken first
  mutable std::mutex mutex_;  // of all below
  std::condition_variable_any reconnected_;
  Connection connection_;
  Lockstep lockstep_;
  std::vector<std::unique_ptr<Track>> tracks_;  // in the order in which they were first tapped
  bool tracks_have_changed_ = false;
  std::jthread thread_;
};

}  // namespace framealign::switcher
