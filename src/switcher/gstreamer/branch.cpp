#include "switcher/gstreamer/branch.h"

#include <gst/audio/gstaudioaggregator.h>
#include <gst/base/gstbasesink.h>
#include <gst/video/gstvideoaggregator.h>

#include <string_view>
#include <vector>

#include "switcher/gstreamer/feed.h"

namespace framealign::switcher::gstreamer {
namespace {

using Pads = std::vector<Held<GstPad>>;

constexpr const char* kOwnFlush = "framealign-own";  // a field that marks a flush as no seek's

bool is_of_a_mixer(GstPad* input) { return GST_IS_AUDIO_AGGREGATOR_PAD(input) || GST_IS_VIDEO_AGGREGATOR_PAD(input); }

bool is_of_kind(GstPad* input, std::string_view word) {
  const Held<GstElement> element(gst_pad_get_parent_element(input));
  const char* kind = element ? gst_element_get_metadata(element.get(), GST_ELEMENT_METADATA_KLASS) : nullptr;
  return kind != nullptr && std::string_view(kind).find(word) != std::string_view::npos;
}

bool records(GstPad* input) {
  return is_of_kind(input, "Muxer") || is_of_kind(input, "Encoder") || is_of_kind(input, "File");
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
  bool are_for_a_seek = false;
  Pads to_spare;  // where the ways turn off that a flush must not take
  Pads mixer_inputs;
  bool mixer_awaits_flush = false;
};

// A mixer that passes a flush on waits for its own thread, which only that flush can free from a sink.
void spare_recorders(Held<GstPad> output, Ways& ways) {  // NOLINT(misc-no-recursion): as below
  const Held<GstPad> input(gst_pad_get_peer(output.get()));
  if (!input || records(input.get())) return ways.to_spare.push_back(std::move(output));
  for (Held<GstPad>& next : outputs_behind(input.get())) spare_recorders(std::move(next), ways);
}

bool leads_to_a_wait(GstPad* pad, Ways& ways) {  // NOLINT(misc-no-recursion): as deep as the pipeline is long
  const Held<GstPad> input(gst_pad_get_peer(pad));
  if (!input || records(input.get())) return false;
  const bool mixes = is_of_a_mixer(input.get());
  if (mixes) ways.mixer_inputs.push_back(hold(input.get()));
  bool waits = mixes || keeps_time(input.get());
  for (Held<GstPad>& output : outputs_behind(input.get())) {
    if (mixes && is_flushing(output.get())) {
      ways.mixer_awaits_flush = true;
    } else if (mixes && ways.are_for_a_seek) {
      spare_recorders(std::move(output), ways);
    } else if (!mixes && leads_to_a_wait(output.get(), ways)) {
      waits = true;
    } else {
      ways.to_spare.push_back(std::move(output));
    }
  }
  return waits;
}

// A mixer stops its thread for a seek, and starts it just after running time has begun again.
bool is_or_leads_to_seeking_mixer(GstPad* input) {
  const auto onward = [](GstPad* output, void* mixes) -> gboolean {
    if (*static_cast<bool*>(mixes) && gst_pad_is_active(output) && gst_pad_get_task_state(output) == GST_TASK_STOPPED)
      return TRUE;
    const Held<GstPad> next(gst_pad_get_peer(output));
    return next && is_or_leads_to_seeking_mixer(next.get());
  };
  bool mixes = is_of_a_mixer(input);
  return gst_pad_forward(input, onward, &mixes);
}

bool is_ahead_of_the_clock(GstPad* input, GstBuffer* buffer) {
  const Held<GstElement> mixer(gst_pad_get_parent_element(input));
  const Held<GstClock> clock(mixer ? gst_element_get_clock(mixer.get()) : nullptr);
  return clock && GST_BUFFER_PTS_IS_VALID(buffer) &&
         base_time_of(mixer.get()) + span_of(GST_BUFFER_PTS(buffer)) > time_on(clock.get()) + kLongestBacklog;
}

// Stands at a mixer's input from a seek until the first buffer of the new running time. With an old stamp, the mixer
// would race there and then stand still. And it ends its seek only if each input's last flush is the seek's.
GstPadProbeReturn keep_out_the_past(GstPad* input, GstPadProbeInfo* info, void* /*unused*/) {
  if ((GST_PAD_PROBE_INFO_TYPE(info) & GST_PAD_PROBE_TYPE_BUFFER) == 0) {
    const GstStructure* about = gst_event_get_structure(gst_pad_probe_info_get_event(info));
    return about != nullptr && gst_structure_has_field(about, kOwnFlush) ? GST_PAD_PROBE_DROP : GST_PAD_PROBE_OK;
  }
  const bool is_old =
      is_or_leads_to_seeking_mixer(input) || is_ahead_of_the_clock(input, gst_pad_probe_info_get_buffer(info));
  return is_old ? GST_PAD_PROBE_DROP : GST_PAD_PROBE_REMOVE;
}

GstPadProbeReturn drop_numbered(GstPad* /*pad*/, GstPadProbeInfo* info, void* number) {
  return gst_event_get_seqnum(gst_pad_probe_info_get_event(info)) == *static_cast<guint32*>(number) ? GST_PAD_PROBE_DROP
                                                                                                    : GST_PAD_PROBE_OK;
}

void flush(GstElement* source, GstPad* pad, const Ways& ways, guint32 number) {
  const Pads& spared = ways.to_spare;
  std::vector<gulong> probes;
  for (const Held<GstPad>& way : spared) {
    probes.push_back(gst_pad_add_probe(way.get(), GST_PAD_PROBE_TYPE_EVENT_FLUSH, drop_numbered,
                                       g_memdup2(&number, sizeof number), g_free));
  }
  const auto numbered = [&](GstEvent* event) {
    if (!ways.are_for_a_seek)
      gst_structure_set(gst_event_writable_structure(event), kOwnFlush, G_TYPE_BOOLEAN, TRUE, nullptr);
    gst_event_set_seqnum(event, number);
    return event;
  };
  // The element's way takes its state lock, which whoever sends it an EOS holds until its thread is free.
  gst_pad_push_event(pad, numbered(gst_event_new_flush_start()));
  gst_element_send_event(source, numbered(gst_event_new_flush_start()));
  constexpr auto kKeptOut = static_cast<GstPadProbeType>(GST_PAD_PROBE_TYPE_BUFFER | GST_PAD_PROBE_TYPE_EVENT_FLUSH);
  for (const Held<GstPad>& input : ways.mixer_inputs) {
    if (ways.are_for_a_seek) gst_pad_add_probe(input.get(), kKeptOut, keep_out_the_past, nullptr, nullptr);
  }
  gst_element_send_event(source, numbered(gst_event_new_flush_stop(ways.are_for_a_seek)));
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

void flush_what_waits(GstElement* source, GstPad* pad) {
  if (Ways ways; leads_to_a_wait(pad, ways)) flush(source, pad, ways, gst_util_seqnum_next());
}

bool flush_for_seeking_mixer(GstElement* source, GstPad* pad, GstEvent* seek) {
  Ways ways{.are_for_a_seek = true};
  if (!leads_to_a_wait(pad, ways) || !ways.mixer_awaits_flush) return false;
  flush(source, pad, ways, gst_event_get_seqnum(seek));
  return true;
}

}  // namespace framealign::switcher::gstreamer
