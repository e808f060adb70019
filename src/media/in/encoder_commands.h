#pragma once

#include <string>

#include "media/in/ingest_options.h"

namespace framealign::media {

// Shell commands whose stamps are right for these options, with a test picture as their source.
Result<std::string> ffmpeg_command(const IngestOptions& options);
Result<std::string> gstreamer_command(const IngestOptions& options);

}  // namespace framealign::media
