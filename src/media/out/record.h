#pragma once

#include "media/out/recording_folder.h"

namespace framealign::media {

struct RecordOptions {
  Destination to;
  Duration rewind{};  // for a new recording
  // Set for a show's recording, whose cameras may change, also between its runs. It gives the selection's new ones.
  std::function<std::optional<std::vector<std::string>>()> take_new_cameras;
  // Whether the show has moved on. The recording then goes up to that moment, however long that takes, and ends.
  std::function<bool()> is_retired = [] { return false; };
  std::function<void()> on_begun = [] {};  // its start is on the disk
};

// Records every saved frame of the cameras until it is stopped. A pattern among them takes each camera that it matches,
// as that turns up. Given a folder that it has used before, it goes on from the last frame that it made durable there.
Result<> record(const Selection& selection, const RecordOptions& options);

}  // namespace framealign::media
