// SPDX-License-Identifier: GPL-2.0-or-later
#include "switcher/obs/source.h"

#include <utility>

#include "switcher/obs/output.h"

namespace framealign::switcher::obs {

Source::Source(obs_source_t* source, obs_data_t* settings, std::shared_ptr<Receiver> receiver)
    : source_(source), receiver_(std::move(receiver)), in_settings_(connection_in(settings)) {
  // A buffered source plays by a clock of its own, which starts at its first frame.
  obs_source_set_async_unbuffered(source, true);
  store_connection(settings);
  update(settings);
}

void Source::store_connection(obs_data_t* settings) {
  // OBS tells of a change only at its next tick, and it must not be overwritten before then.
  follow_connection(settings);
  in_settings_ = receiver_->connection();
  if (connection_in(settings) != in_settings_) store(in_settings_, settings);
}

void Source::follow_connection(obs_data_t* settings) {
  const Connection connection = connection_in(settings);
  if (connection != std::exchange(in_settings_, connection)) receiver_->reconnect(connection);
}

void Source::update(obs_data_t* settings) {
  follow_connection(settings);
  const Choice choice = choice_in(settings);
  if (choice.camera != choice_.camera) ++cameras_chosen_;
  if (choice == std::exchange(choice_, choice)) return;
  const auto tap = [&](const std::string& track, bool wants_slate) -> std::unique_ptr<Receiver::Tap> {
    if (choice.camera.empty()) return nullptr;
    const auto play = [this, camera = cameras_chosen_](const Sound& sound) { this->play(camera, sound); };
    return std::make_unique<Receiver::Tap>(*receiver_, track, Listener{wants_slate, play});
  };
  camera_ = tap(choice.camera, choice.when_absent == WhenAbsent::reason);
  sound_ = tap(media::track_name(choice.camera, 1), false);
}

// An old tap ends only after the new one has begun, so that a track's decoder goes on. Meanwhile both have sound.
void Source::play(uint64_t camera, const Sound& sound) {
  const std::scoped_lock lock(sound_mutex_);
  if (camera < camera_heard_) return;
  const bool is_new_camera = camera != std::exchange(camera_heard_, camera);
  const Duration since_last = sound.time - std::exchange(last_sound_, sound.time);
  if (since_last == 0s && !is_new_camera) return;
  if (is_new_camera || since_last > 1s || (sound_was_late_ && sound.time > now())) make_obs_heed_stamp(source_, sound);
  output_sound(source_, sound);
  sound_was_late_ = sound.time <= now();
}

// OBS drops a picture that it does not draw in that very tick, and would draw the last one that it did after a cut.
// So each is given again at every tick.
void Source::show(SwitcherTime tick) {
  Sight sight = camera_ ? camera_->sight() : Sight{};
  log_change(sight);
  if (sight.presence == Presence::absent && choice_.when_absent == WhenAbsent::nothing) sight.picture.reset();
  if (!sight.picture && !shown_) return;
  if (sight.picture != shown_) {
    shown_before_ = std::exchange(shown_, sight.picture);
    shown_since_ = tick;
  }
  if (!shown_ || obs_source_get_deinterlace_mode(source_) == OBS_DEINTERLACE_MODE_DISABLE)
    return output_picture(source_, shown_, tick);
  const bool is_first_half = tick - shown_since_ + 1ms < sight.period / 2;
  output_field(source_, shown_, is_first_half ? Field::first : Field::second, shown_before_, tick);
}

void Source::log_change(const Sight& sight) {
  if (sight.presence == Presence::starting) return logged_.clear();
  const char* live = sight.rough_ms > 0 ? "live, but rough" : "live";
  const std::string text = sight.presence == Presence::live ? live : "no picture: " + sight.reason;
  if (text != std::exchange(logged_, text)) {
    blog(sight.presence == Presence::absent ? LOG_WARNING : LOG_INFO, "[framealign] %s: %s", choice_.camera.c_str(),
         text.c_str());
  }
}

Status Source::status() const {
  if (!camera_) {
    const std::string problem = receiver_->problem();
    return problem.empty() ? Status{"Pick a camera."} : Status{"No cameras: " + problem, true};
  }
  const Sight sight = camera_->sight();
  if (sight.presence != Presence::live) return {"No picture: " + sight.reason, sight.presence == Presence::absent};
  if (sight.rough_ms > 0)
    return {fmt::format("{} is rough: it may be {} ms off.", choice_.camera, sight.rough_ms), true};
  return {fmt::format("{} is live, at {}x{}.", choice_.camera, sight.picture->width, sight.picture->height)};
}

std::vector<std::string> Source::list_cameras() {
  std::vector<std::string> cameras = receiver_->cameras();
  window_lacks_cameras_ = cameras.empty();
  return cameras;
}

bool Source::take_news_for_window() {
  if (window_lacks_cameras_ && !list_cameras().empty()) wants_new_window_ = true;
  return std::exchange(wants_new_window_, false);
}

}  // namespace framealign::switcher::obs
