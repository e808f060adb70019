#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "media/pictures/picture_decoder.h"
#include "switcher/lockstep/lockstep.h"
#include "switcher/receiver/sound_decoder.h"

namespace framealign::switcher {

struct Listener {
  bool wants_slate = false;                    // in place of an absent camera's last picture
  std::function<void(const Sound&)> on_sound;  // if it wants any; called on the track's thread
};

// The thread that does one track's slow work: decoding, drawing its slate, and handing over its sound.
class Track {
 public:
  // `mutex` guards `lockstep`. Hold it for this, wake() and sight(), and for nothing else.
  Track(std::string name, Lockstep& lockstep, std::mutex& mutex, const std::function<SwitcherTime()>& clock,
        media::Pixels pixels);

  void wake();  // after a group or a tick
  Sight sight(const Listener& listener) const;

  const std::string& name() const { return name_; }
  void add(const Listener& listener);
  bool remove(const Listener& listener);  // true if it was the last

 private:
  void work(const std::stop_token& stop);
  bool has_work() const { return lane_.has_job() || needs_slate(); }
  bool needs_slate() const;
  void decode(std::unique_lock<std::mutex>& lock);
  void draw(std::unique_lock<std::mutex>& lock);
  Result<Picture> play(const Entry& frame, SwitcherTime time);

  std::string name_;
  Lockstep& lockstep_;
  Lane& lane_;
  std::mutex& mutex_;
  const std::function<SwitcherTime()>& clock_;
  std::condition_variable_any woken_;
  std::string reason_drawn_;
  Picture slate_;

  std::mutex listeners_mutex_;
  std::vector<const Listener*> listeners_;
  std::atomic<int> slates_wanted_ = 0;

  media::PictureDecoder pictures_;
  SoundDecoder sound_;
  std::jthread thread_;
};

}  // namespace framealign::switcher
