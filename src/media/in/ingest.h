#pragma once

#include <optional>
#include <string>

#include "apps/client/publisher.h"
#include "media/common/codec.h"
#include "media/common/endpoint.h"

namespace framealign::media {

struct IngestOptions {
  std::string camera;
  Endpoint from;
  FrameRate rate;
  Codec codec = Codec::h264;  // of RTP, which does not say
  Duration offset{};
  std::optional<Duration> declared_delay;
};

// Carries one stock encoder's stream to the agent, until the input ends or `keep_going` says no.
Result<> ingest(const IngestOptions& options, Publisher& publisher, const KeepWaiting& keep_going);

// Shell commands whose stamps are right for these options, with a test picture as their source.
std::string ffmpeg_command(const IngestOptions& options);
Result<std::string> gstreamer_command(const IngestOptions& options);

}  // namespace framealign::media
