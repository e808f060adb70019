// A second plugin, which reads OBS's mix and each source's window. It stands in for the user too: a file named
// $PROBE_LOG.SOURCE.json is taken as new settings for that source, of which `hidden` is its eye in the scene.
#include <obs-module.h>

#include <cstdlib>
#include <filesystem>

#include "switcher/probes/mix_reader.h"

OBS_DECLARE_MODULE()

namespace {

using framealign::probe::report;

void on_picture(void* /*unused*/, video_data* frame) {
  obs_video_info video{};
  obs_get_video_info(&video);
  framealign::probe::read_picture(frame->timestamp, frame->data[0], frame->linesize[0], video.output_width,
                                  video.output_height);
}

void on_sound(void* /*unused*/, size_t /*mix*/, audio_data* sound) {
  framealign::probe::read_sound(sound->timestamp, {reinterpret_cast<const float*>(sound->data[0]), sound->frames});
}

void read_window(obs_source_t* source, const std::string& name) {
  obs_properties_t* window = obs_source_properties(source);
  report("says " + name + " " + obs_property_description(obs_properties_get(window, "status")));
  obs_property_t* cameras = obs_properties_get(window, "camera");
  std::string list = "lists";
  for (size_t index = 0; index < obs_property_list_item_count(cameras); ++index)
    list += std::string(" ") + obs_property_list_item_string(cameras, index);
  report(list);
  obs_properties_destroy(window);
  obs_data_t* settings = obs_source_get_settings(source);
  report("delay " + name + " " + std::to_string(obs_data_get_int(settings, "delay_ms")));
  obs_data_release(settings);
}

void set_visible(const std::string& name, bool is_visible) {
  obs_source_t* scene = obs_get_source_by_name("mix");
  obs_sceneitem_set_visible(obs_scene_find_source(obs_scene_from_source(scene), name.c_str()), is_visible);
  obs_source_release(scene);
}

bool visit(void* /*unused*/, obs_source_t* source) {
  if (std::string_view(obs_source_get_id(source)) != "framealign_camera") return true;
  const std::string name = obs_source_get_name(source);
  read_window(source, name);
  const char* log = std::getenv("PROBE_LOG");
  const std::string file = std::string(log == nullptr ? "" : log) + "." + name + ".json";
  if (obs_data_t* changes = std::filesystem::exists(file) ? obs_data_create_from_json_file(file.c_str()) : nullptr) {
    obs_source_update(source, changes);
    set_visible(name, !obs_data_get_bool(changes, "hidden"));
    obs_data_release(changes);
    std::filesystem::remove(file);
  }
  return true;
}

void on_tick(void* /*unused*/, float seconds) {
  static float since_visit = 0;
  since_visit += seconds;
  if (since_visit < 0.25F) return;
  since_visit = 0;
  report("lagged " + std::to_string(obs_get_lagged_frames()));
  obs_enum_sources(visit, nullptr);
}

}  // namespace

bool obs_module_load() {
  obs_add_raw_video_callback(nullptr, on_picture, nullptr);
  obs_add_raw_audio_callback(0, nullptr, on_sound, nullptr);
  obs_add_tick_callback(on_tick, nullptr);
  return true;
}
