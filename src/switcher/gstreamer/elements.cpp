#include "switcher/gstreamer/elements.h"

#include <utility>

namespace framealign::switcher::gstreamer {
namespace {

void post(GstElement* element, GstMessageType type, const std::string& text) {
  char* detail =
      type == GST_MESSAGE_INFO ? g_strdup(text.c_str()) : nullptr;  // of a notice, gst-launch prints only this
  gst_element_message_full(element, type, GST_RESOURCE_ERROR, GST_RESOURCE_ERROR_FAILED, g_strdup(text.c_str()), detail,
                           "framealign", "", 0);
}

gboolean register_elements(GstPlugin* plugin) {
  return gst_element_register(plugin, "framealignsrc", GST_RANK_NONE, source_type()) &&
         gst_element_register(plugin, "framealignsink", GST_RANK_NONE, sink_type());
}

}  // namespace

GParamSpec* camera_property() {
  return g_param_spec_string("camera", "Camera", "Its name, or NAME.audio for its sound", "", kSetting);
}

GParamSpec* settings_property() {
  return g_param_spec_string("settings", "Settings file",
                             "If empty: $FRAMEALIGN_SETTINGS, or /etc/framealign/framealign.toml", "", kSetting);
}

std::string text_in(const GValue* value) {
  const char* text = g_value_get_string(value);
  return text == nullptr ? "" : text;
}

void add_pad(GstElementClass* kind, GstPadDirection direction, const char* caps) {
  const Held<GstCaps> parsed(gst_caps_from_string(caps));
  const char* name = direction == GST_PAD_SRC ? "src" : "sink";
  gst_element_class_add_pad_template(kind, gst_pad_template_new(name, direction, GST_PAD_ALWAYS, parsed.get()));
}

GstFlowReturn post_error(GstElement* element, const std::string& text) {
  post(element, GST_MESSAGE_ERROR, text);
  return GST_FLOW_ERROR;
}

void Problem::set(GstElement* element, const std::string& camera, const std::string& text) {
  if (const std::scoped_lock lock(mutex_); text == std::exchange(text_, text)) return;
  post(element, text.empty() ? GST_MESSAGE_INFO : GST_MESSAGE_WARNING, camera + ": " + (text.empty() ? "live" : text));
}

std::string Problem::get() const {
  const std::scoped_lock lock(mutex_);
  return text_;
}

}  // namespace framealign::switcher::gstreamer

GST_PLUGIN_DEFINE(GST_VERSION_MAJOR, GST_VERSION_MINOR, framealign, "Cameras that are aligned by capture time",
                  framealign::switcher::gstreamer::register_elements, FRAMEALIGN_VERSION, GST_LICENSE_UNKNOWN, PACKAGE,
                  PACKAGE)
