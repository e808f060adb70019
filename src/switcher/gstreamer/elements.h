#pragma once

#include <gst/gst.h>

#include <memory>
#include <mutex>
#include <string>

#include "base/core/time.h"
#include "switcher/lockstep/time.h"

// The two elements, and what they both need of GStreamer.
namespace framealign::switcher::gstreamer {

GType source_type();
GType sink_type();

struct Unref {
  void operator()(GstCaps* caps) const { gst_caps_unref(caps); }
  void operator()(GstBuffer* buffer) const { gst_buffer_unref(buffer); }
  void operator()(GstQuery* query) const { gst_query_unref(query); }
  void operator()(GstClock* clock) const { gst_object_unref(clock); }
  void operator()(GstPad* pad) const { gst_object_unref(pad); }
  void operator()(GstElement* element) const { gst_object_unref(element); }
};
template <class T>
using Held = std::unique_ptr<T, Unref>;

inline const auto kSetting =
    static_cast<GParamFlags>(G_PARAM_READWRITE | G_PARAM_STATIC_STRINGS | GST_PARAM_MUTABLE_READY);
inline const auto kReadOnly = static_cast<GParamFlags>(G_PARAM_READABLE | G_PARAM_STATIC_STRINGS);

inline Duration span_of(GstClockTime time) { return Duration(static_cast<int64_t>(time)); }
inline GstClockTime to_gst(Duration span) { return static_cast<GstClockTime>(span.count()); }
inline SwitcherTime time_on(GstClock* clock) { return SwitcherTime(span_of(gst_clock_get_time(clock))); }
inline SwitcherTime base_time_of(GstElement* element) {
  return SwitcherTime(span_of(gst_element_get_base_time(element)));
}

GParamSpec* camera_property();
GParamSpec* settings_property();
std::string text_in(const GValue* value);
void add_pad(GstElementClass* kind, GstPadDirection direction, const char* caps);
GstFlowReturn post_error(GstElement* element, const std::string& text);  // gives GST_FLOW_ERROR

// An element's `problem` property. Each new one is posted as a warning, and its end as a notice.
class Problem {
 public:
  void set(GstElement* element, const std::string& camera, const std::string& text);
  std::string get() const;

 private:
  mutable std::mutex mutex_;
  std::string text_;
};

}  // namespace framealign::switcher::gstreamer
