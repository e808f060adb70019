// Runs the pipeline that its argument describes, and reads the mix at its fakesinks `pictures` and `sound`. Each line
// of standard input is "pause", "play", "stop", "rewind" or "seek", which does not wait, and its end ends the stream.
// An element named `slow_to_seek` holds each seek up, as a file on a far server would.
#include <gst/gst.h>
#include <gst/video/video.h>

#include <iostream>
#include <map>

#include "switcher/probes/mix_reader.h"

namespace {

uint64_t time_of(GstElement* sink, GstBuffer* buffer) {
  return gst_element_get_base_time(sink) + GST_BUFFER_PTS(buffer);
}

void on_picture(GstElement* sink, GstBuffer* buffer, GstPad* pad, void* /*unused*/) {
  GstCaps* caps = gst_pad_get_current_caps(pad);
  GstVideoInfo layout;
  GstVideoFrame frame;
  if (gst_video_info_from_caps(&layout, caps) && gst_video_frame_map(&frame, &layout, buffer, GST_MAP_READ)) {
    framealign::probe::read_picture(time_of(sink, buffer), static_cast<const uint8_t*>(frame.data[0]),
                                    static_cast<size_t>(layout.stride[0]), static_cast<size_t>(layout.width),
                                    static_cast<size_t>(layout.height));
    gst_video_frame_unmap(&frame);
  }
  gst_caps_unref(caps);
}

void on_sound(GstElement* sink, GstBuffer* buffer, GstPad* /*pad*/, void* /*unused*/) {
  GstMapInfo bytes;
  if (!gst_buffer_map(buffer, &bytes, GST_MAP_READ)) return;
  framealign::probe::read_sound(time_of(sink, buffer),
                                {reinterpret_cast<const float*>(bytes.data), bytes.size / sizeof(float)});
  gst_buffer_unmap(buffer, &bytes);
}

GstBusSyncReply on_message(GstBus* /*bus*/, GstMessage* message, void* /*unused*/) {
  if ((GST_MESSAGE_TYPE(message) & (GST_MESSAGE_ERROR | GST_MESSAGE_WARNING | GST_MESSAGE_INFO)) != 0) {
    const GValue* said = gst_structure_get_value(gst_message_get_structure(message), "gerror");
    framealign::probe::report(std::string("says ") + GST_MESSAGE_SRC_NAME(message) + " " +
                              static_cast<const GError*>(g_value_get_boxed(said))->message);
  }
  return GST_BUS_PASS;
}

void listen(GstElement* pipeline, const char* name, GCallback callback) {
  GstElement* sink = gst_bin_get_by_name(GST_BIN_CAST(pipeline), name);
  if (sink == nullptr) return;
  g_object_set(sink, "signal-handoffs", TRUE, "async", FALSE, nullptr);
  g_signal_connect(sink, "handoff", callback, nullptr);
  gst_object_unref(sink);
}

void delay_seeks(GstElement* pipeline) {
  GstElement* slow = gst_bin_get_by_name(GST_BIN_CAST(pipeline), "slow_to_seek");
  if (slow == nullptr) return;
  const auto delay = [](GstPad* /*pad*/, GstPadProbeInfo* info, void* /*unused*/) {
    if (GST_EVENT_TYPE(gst_pad_probe_info_get_event(info)) == GST_EVENT_SEEK) g_usleep(G_USEC_PER_SEC / 4);
    return GST_PAD_PROBE_OK;
  };
  gst_pad_add_probe(GST_PAD_CAST(slow->srcpads->data), GST_PAD_PROBE_TYPE_EVENT_UPSTREAM, delay, nullptr, nullptr);
  gst_object_unref(slow);
}

}  // namespace

int main(int count, char** arguments) {
  gst_init(&count, &arguments);
  GError* error = nullptr;
  GstElement* pipeline = gst_parse_launch(arguments[1], &error);
  if (error != nullptr) {
    std::cerr << error->message << '\n';
    return 2;
  }
  listen(pipeline, "pictures", G_CALLBACK(on_picture));
  listen(pipeline, "sound", G_CALLBACK(on_sound));
  delay_seeks(pipeline);
  GstBus* bus = gst_element_get_bus(pipeline);
  gst_bus_set_sync_handler(bus, on_message, nullptr, nullptr);

  std::map<std::string, GstState> states{
      {"pause", GST_STATE_PAUSED}, {"play", GST_STATE_PLAYING}, {"stop", GST_STATE_NULL}};
  gst_element_set_state(pipeline, GST_STATE_PLAYING);
  for (std::string line; std::getline(std::cin, line);) {
    if (line == "rewind" || line == "seek") {
      gst_element_seek_simple(pipeline, GST_FORMAT_TIME, GST_SEEK_FLAG_FLUSH, 0);
      // An EOS before the state has settled hangs stock sources.
      if (line == "rewind") gst_element_get_state(pipeline, nullptr, nullptr, GST_CLOCK_TIME_NONE);
    } else {
      gst_element_set_state(pipeline, states[line]);
    }
  }

  gst_element_send_event(pipeline, gst_event_new_eos());
  GstMessage* end = gst_bus_timed_pop_filtered(bus, GST_CLOCK_TIME_NONE,
                                               static_cast<GstMessageType>(GST_MESSAGE_EOS | GST_MESSAGE_ERROR));
  const bool ended_well = GST_MESSAGE_TYPE(end) == GST_MESSAGE_EOS;
  gst_message_unref(end);
  gst_element_set_state(pipeline, GST_STATE_NULL);
  gst_object_unref(bus);
  gst_object_unref(pipeline);
  return ended_well ? 0 : 1;
}
