#pragma once

#include "media/out/recording_folder.h"

namespace framealign::media {

// Records every saved frame of the cameras, from `rewind` ago, until it is stopped. Given a folder that it has used
// before, it goes on from the last frame that it made durable there.
Result<> record(const Selection& selection, const Destination& to, Duration rewind);

}  // namespace framealign::media
