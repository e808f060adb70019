// SPDX-License-Identifier: GPL-2.0-or-later
// What OBS calls, from several of its threads.
#include <obs-module.h>

#include <mutex>
#include <vector>

#include "switcher/obs/output.h"
#include "switcher/obs/source.h"

OBS_DECLARE_MODULE()

namespace framealign::switcher::obs {
namespace {

std::mutex mutex;  // of the list, and of each source in it
std::vector<Source*> sources;

std::shared_ptr<Receiver> shared_receiver(obs_data_t* settings) {
  if (!sources.empty()) return sources.front()->receiver();
  const auto log = [](Severity severity, std::string_view text) {
    if (severity >= Severity::warning) blog(LOG_WARNING, "[framealign] %s", std::string(text).c_str());
  };
  return std::make_shared<Receiver>(connection_in(settings), now, log, media::Pixels::square);
}

void* create(obs_data_t* settings, obs_source_t* handle) {
  const std::scoped_lock lock(mutex);
  return sources.emplace_back(new Source(handle, settings, shared_receiver(settings)));
}

void destroy(void* data) {
  const std::unique_ptr<Source> source(static_cast<Source*>(data));  // it waits for its threads after the lock has gone
  const std::scoped_lock lock(mutex);
  std::erase(sources, source.get());
}

// Settings may be written only on the thread that saves and shows them.
void store_connection_everywhere(void* /*unused*/) {
  const std::scoped_lock lock(mutex);
  for (Source* source : sources) {
    obs_data_t* settings = obs_source_get_settings(source->handle());
    source->store_connection(settings);
    obs_data_release(settings);
  }
}

void update(void* data, obs_data_t* settings) {
  Source& source = *static_cast<Source*>(data);
  const Connection before = source.receiver()->connection();
  {
    const std::scoped_lock lock(mutex);
    source.update(settings);
  }
  if (source.receiver()->connection() != before)
    obs_queue_task(OBS_TASK_UI, store_connection_everywhere, nullptr, false);
}

bool refresh(obs_properties_t* /*all*/, obs_property_t* /*button*/, void* data) {
  const std::scoped_lock lock(mutex);
  if (data != nullptr) static_cast<Source*>(data)->ask_for_new_window();
  return false;
}

obs_properties_t* properties(void* data) {
  if (data == nullptr) return make_properties({}, {}, refresh);
  Source& source = *static_cast<Source*>(data);
  const std::scoped_lock lock(mutex);
  return make_properties(source.list_cameras(), source.status(), refresh);
}

// OBS calls this before any source chooses its frame, so all the pictures that are given here appear together.
void tick(void* /*unused*/, float /*seconds*/) {
  const std::scoped_lock lock(mutex);
  if (sources.empty()) return;
  const SwitcherTime time = time_of(obs_get_video_frame_time());
  sources.front()->receiver()->tick(time, Duration(static_cast<int64_t>(obs_get_frame_interval_ns())));
  for (Source* source : sources) {
    source->show(time);
    if (source->take_news_for_window()) obs_source_update_properties(source->handle());
  }
}

}  // namespace
}  // namespace framealign::switcher::obs

const char* obs_module_description() { return "Cameras from a framealign cluster, aligned by capture time"; }

bool obs_module_load() {
  using namespace framealign::switcher::obs;
  const obs_source_info kind{.id = "framealign_camera",
                             .type = OBS_SOURCE_TYPE_INPUT,
                             .output_flags = OBS_SOURCE_ASYNC_VIDEO | OBS_SOURCE_AUDIO | OBS_SOURCE_DO_NOT_DUPLICATE,
                             .get_name = [](void* /*unused*/) { return "framealign camera"; },
                             .create = create,
                             .destroy = destroy,
                             .get_defaults = set_defaults,
                             .get_properties = properties,
                             .update = update,
                             .icon_type = OBS_ICON_TYPE_CAMERA};
  obs_register_source(&kind);
  obs_add_tick_callback(tick, nullptr);
  return true;
}

void obs_module_unload() { obs_remove_tick_callback(framealign::switcher::obs::tick, nullptr); }
