#pragma once

#include "switcher/gstreamer/elements.h"

// What lies downstream of a source's pad.
namespace framealign::switcher::gstreamer {

bool leads_to_mixer(GstPad* pad);  // with no deinterlacer on the way

// Discards the buffers on their way to the mixers and sinks that would wait for their stamps. The flush reaches no
// muxer, encoder or file, which would lose what they have.
void flush_what_waits(GstElement* source, GstPad* pad);
// A mixer that has passed on a flushing seek stands still until each input has flushed. False if none does so.
bool flush_for_seeking_mixer(GstElement* source, GstPad* pad, GstEvent* seek);

}  // namespace framealign::switcher::gstreamer
