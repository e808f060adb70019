#pragma once

#include "media/common/endpoint.h"
#include "media/out/selection.h"

namespace framealign::media {

// Sends the cameras as one MPEG-TS, a program each, until it is stopped or a pipe's reader leaves. `delay` runs from
// capture to the reader's decoder, so it includes the stream's own lead and SRT's latency.
Result<> serve(const Selection& selection, const Endpoint& to, Duration delay);

Result<> check_stream(const Selection& selection, const Endpoint& to);
// For a live stream whose reader's decoder is `delay` behind capture.
Result<OutputOptions> live_stream_options(const Selection& selection, const Endpoint& to, Duration delay);

}  // namespace framealign::media
