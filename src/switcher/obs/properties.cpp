// SPDX-License-Identifier: GPL-2.0-or-later
#include "switcher/obs/properties.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "apps/settings/resolve.h"

namespace framealign::switcher::obs {
namespace {

constexpr const char* kCamera = "camera";
constexpr const char* kWhenAbsent = "when_absent";
constexpr const char* kDelay = "delay_ms";
constexpr const char* kRough = "rough";
constexpr const char* kSettings = "settings";
constexpr const char* kKey = "key";

struct AbsentOption {
  WhenAbsent value;
  const char* stored;
  const char* label;
};
constexpr std::array<AbsentOption, 3> kAbsentOptions{{{WhenAbsent::reason, "reason", "The reason"},
                                                      {WhenAbsent::last_picture, "last_picture", "The last picture"},
                                                      {WhenAbsent::nothing, "nothing", "Nothing"}}};

obs_properties_t* shared_properties() {
  obs_properties_t* shared = obs_properties_create();
  obs_property_t* delay = obs_properties_add_int(shared, kDelay, "Delay", kMinDelay / 1ms, kMaxDelay / 1ms, 10);
  obs_property_int_set_suffix(delay, " ms");
  obs_property_set_long_description(delay,
                                    "From capture to decoding. Allow 100 ms more than the slowest camera needs.");
  obs_properties_add_bool(shared, kRough, "Also show cameras whose time is known only roughly");
  obs_property_set_long_description(
      obs_properties_add_path(shared, kSettings, "Settings file", OBS_PATH_FILE, "Settings (*.toml)", nullptr),
      "If empty: $FRAMEALIGN_SETTINGS, or /etc/framealign/framealign.toml");
  obs_property_set_long_description(
      obs_properties_add_path(shared, kKey, "Key file", OBS_PATH_FILE, "Keys (*.key);;All files (*)", nullptr),
      "An output's key that only you can read. If empty: the one that the settings name");
  return shared;
}

}  // namespace

void set_defaults(obs_data_t* settings) {
  obs_data_set_default_string(settings, kWhenAbsent, kAbsentOptions.front().stored);
  obs_data_set_default_int(settings, kDelay, kDefaultDelay / 1ms);
}

Choice choice_in(obs_data_t* settings) {
  Choice choice{obs_data_get_string(settings, kCamera)};
  for (const AbsentOption& option : kAbsentOptions) {
    if (std::string_view(option.stored) == obs_data_get_string(settings, kWhenAbsent))
      choice.when_absent = option.value;
  }
  return choice;
}

Connection connection_in(obs_data_t* settings) {
  // The output says what is wrong with any delay that does not overflow.
  const auto delay_ms = std::clamp<int64_t>(obs_data_get_int(settings, kDelay), 0, INT32_MAX);
  return {.name = "obs-" + machine_name(),
          .settings = obs_data_get_string(settings, kSettings),
          .key_file = obs_data_get_string(settings, kKey),
          .delay = delay_ms * 1ms,
          .takes_rough = obs_data_get_bool(settings, kRough)};
}

void store(const Connection& connection, obs_data_t* settings) {
  obs_data_set_string(settings, kSettings, connection.settings.c_str());
  obs_data_set_string(settings, kKey, connection.key_file.c_str());
  obs_data_set_int(settings, kDelay, connection.delay / 1ms);
  obs_data_set_bool(settings, kRough, connection.takes_rough);
}

obs_properties_t* make_properties(const std::vector<std::string>& cameras, const Status& status,
                                  obs_property_clicked_t refresh) {
  obs_properties_t* all = obs_properties_create();
  // It can be typed in too, so that scenes can be made before the cameras are on.
  obs_property_t* camera =
      obs_properties_add_list(all, kCamera, "Camera", OBS_COMBO_TYPE_EDITABLE, OBS_COMBO_FORMAT_STRING);
  for (const std::string& name : cameras) obs_property_list_add_string(camera, name.c_str(), name.c_str());
  obs_property_t* state = obs_properties_add_text(all, "status", status.text.c_str(), OBS_TEXT_INFO);
  obs_property_text_set_info_type(state, status.is_trouble ? OBS_TEXT_INFO_WARNING : OBS_TEXT_INFO_NORMAL);
  obs_properties_add_button(all, "refresh", "Refresh", refresh);
  obs_property_t* absent =
      obs_properties_add_list(all, kWhenAbsent, "With no picture, show", OBS_COMBO_TYPE_LIST, OBS_COMBO_FORMAT_STRING);
  for (const AbsentOption& option : kAbsentOptions) obs_property_list_add_string(absent, option.label, option.stored);
  obs_properties_add_group(all, "shared", "For all framealign cameras", OBS_GROUP_NORMAL, shared_properties());
  return all;
}

}  // namespace framealign::switcher::obs
