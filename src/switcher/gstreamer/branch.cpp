#include "switcher/gstreamer/branch.h"

#include <gst/audio/gstaudioaggregator.h>
#include <gst/base/gstbasesink.h>
#include <gst/video/gstvideoaggregator.h>

#include <string_view>
#include <vector>

namespace framealign::switcher::gstreamer {
namespace {

using Pads = std::vector<Held<GstPad>>;

bool is_of_a_mixer(GstPad* input) { return GST_IS_AUDIO_AGGREGATOR_PAD(input) || GST_IS_VIDEO_AGGREGATOR_PAD(input); }

bool is_of_kind(GstPad* input, std::string_view word) {
  const Held<GstElement> element(gst_pad_get_parent_element(input));
  const char* kind = element ? gst_element_get_metadata(element.get(), GST_ELEMENT_METADATA_KLASS) : nullptr;
  return kind != nullptr && std::string_view(kind).find(word) != std::string_view::npos;
}

bool keeps_time(GstPad* input) {
  const Held<GstElement> element(gst_pad_get_parent_element(input));
  return GST_IS_BASE_SINK(element.get()) && gst_base_sink_get_sync(GST_BASE_SINK_CAST(element.get()));
}

Held<GstPad> hold(GstPad* pad) { return Held<GstPad>(static_cast<GstPad*>(gst_object_ref(pad))); }

Pads outputs_behind(GstPad* input) {
  Pads outputs;
  const auto add = [](GstPad* output, void* list) -> gboolean {
    static_cast<Pads*>(list)->push_back(hold(output));
    return FALSE;
  };
  gst_pad_forward(input, add, &outputs);
  return outputs;
}

bool is_flushing(GstPad* pad) {
  GST_OBJECT_LOCK(pad);
  const bool flushing = GST_PAD_IS_FLUSHING(pad);
  GST_OBJECT_UNLOCK(pad);
  return flushing;
}

struct Ways {
  Pads to_spare;  // where the ways turn off that a flush must not take
  bool mixer_awaits_flush = false;
};

bool leads_to_a_wait(GstPad* pad, Ways& ways) {  // NOLINT(misc-no-recursion): as deep as the pipeline is long
  const Held<GstPad> input(gst_pad_get_peer(pad));
  if (!input || is_of_kind(input.get(), "Muxer") || is_of_kind(input.get(), "Encoder") ||
      is_of_kind(input.get(), "File"))
    return false;
  const bool mixes = is_of_a_mixer(input.get());
  bool waits = mixes || keeps_time(input.get());
  for (Held<GstPad>& output : outputs_behind(input.get())) {
    if (mixes && is_flushing(output.get())) {
      ways.mixer_awaits_flush = true;
    } else if (!mixes && leads_to_a_wait(output.get(), ways)) {
      waits = true;
    } else {
      ways.to_spare.push_back(std::move(output));
    }
  }
  return waits;
}

GstPadProbeReturn drop_numbered(GstPad* /*pad*/, GstPadProbeInfo* info, void* number) {
  return gst_event_get_seqnum(gst_pad_probe_info_get_event(info)) == *static_cast<guint32*>(number) ? GST_PAD_PROBE_DROP
                                                                                                    : GST_PAD_PROBE_OK;
}

void flush(GstElement* source, GstPad* pad, const Pads& spared, guint32 number, bool resets_time) {
  std::vector<gulong> probes;
  for (const Held<GstPad>& way : spared) {
    probes.push_back(gst_pad_add_probe(way.get(), GST_PAD_PROBE_TYPE_EVENT_FLUSH, drop_numbered,
                                       g_memdup2(&number, sizeof number), g_free));
  }
  const auto numbered = [number](GstEvent* event) {
    gst_event_set_seqnum(event, number);
    return event;
  };
  // The element's way takes its state lock, which whoever sends it an EOS holds until its thread is free.
  gst_pad_push_event(pad, numbered(gst_event_new_flush_start()));
  gst_element_send_event(source, numbered(gst_event_new_flush_start()));
  gst_element_send_event(source, numbered(gst_event_new_flush_stop(resets_time)));
  for (size_t place = 0; place < probes.size(); ++place) gst_pad_remove_probe(spared[place].get(), probes[place]);
}

}  // namespace

bool leads_to_mixer(GstPad* pad) {
  const Held<GstPad> input(gst_pad_get_peer(pad));
  if (!input) return false;
  const auto onward = [](GstPad* output, void* /*unused*/) -> gboolean { return leads_to_mixer(output); };
  return is_of_a_mixer(input.get()) ||
         (!is_of_kind(input.get(), "Deinterlace") && gst_pad_forward(input.get(), onward, nullptr));
}

bool leads_to_seeking_mixer(GstPad* pad) {
  const Held<GstPad> input(gst_pad_get_peer(pad));
  const auto onward = [](GstPad* output, void* mixes) -> gboolean {
    const bool has_stopped =
        *static_cast<bool*>(mixes) && gst_pad_is_active(output) && gst_pad_get_task_state(output) == GST_TASK_STOPPED;
    return has_stopped || leads_to_seeking_mixer(output);
  };
  bool mixes = is_of_a_mixer(input.get());
  return input && gst_pad_forward(input.get(), onward, &mixes);
}

void flush_what_waits(GstElement* source, GstPad* pad) {
  if (Ways ways; leads_to_a_wait(pad, ways)) flush(source, pad, ways.to_spare, gst_util_seqnum_next(), false);
}

bool flush_for_seeking_mixer(GstElement* source, GstPad* pad, GstEvent* seek) {
  Ways ways;
  if (!leads_to_a_wait(pad, ways) || !ways.mixer_awaits_flush) return false;
  flush(source, pad, ways.to_spare, gst_event_get_seqnum(seek), true);
  return true;
}

}  // namespace framealign::switcher::gstreamer
