// SPDX-License-Identifier: GPL-2.0-or-later
#pragma once

#include <memory>

#include "switcher/obs/properties.h"
#include "switcher/receiver/receiver.h"

namespace framealign::switcher::obs {

// One "framealign camera" in OBS. One thread at a time may use it.
class Source {
 public:
  Source(obs_source_t* source, obs_data_t* settings, std::shared_ptr<Receiver> receiver);

  void update(obs_data_t* settings);
  void store_connection(obs_data_t* settings);  // which the user may have changed in another source
  void show(SwitcherTime tick);                 // after the receiver's tick, and before OBS's of this source

  // These are what its window shows.
  Status status() const;
  std::vector<std::string> list_cameras();
  // Whether to make the window again. That interrupts the user's typing, so it takes the button, or the first cameras.
  bool take_news_for_window();
  void ask_for_new_window() { wants_new_window_ = true; }

  obs_source_t* handle() const { return source_; }
  const std::shared_ptr<Receiver>& receiver() const { return receiver_; }

 private:
  void follow_connection(obs_data_t* settings);
  void play(uint64_t camera, const Sound& sound);  // on a track's thread
  void log_change(const Sight& sight);

  obs_source_t* source_;
  std::shared_ptr<Receiver> receiver_;
  Connection in_settings_;
  Choice choice_;
  uint64_t cameras_chosen_ = 0;
  std::mutex sound_mutex_;
  uint64_t camera_heard_ = 0;  // by that count
  SwitcherTime last_sound_{};
  bool sound_was_late_ = false;
  std::unique_ptr<Receiver::Tap> camera_;
  std::unique_ptr<Receiver::Tap> sound_;
  Picture shown_;
  Picture shown_before_;
  SwitcherTime shown_since_{};
  std::string logged_;
  bool window_lacks_cameras_ = false;
  bool wants_new_window_ = false;
};

}  // namespace framealign::switcher::obs
