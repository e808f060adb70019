#pragma once

#include "base/wire/hold.h"
#include "media/out/destination.h"
#include "media/out/selection.h"

namespace framealign::media {

struct RecordOptions {
  Destination to;
  Duration rewind{};  // for a new recording
  HoldId hold = 0;    // that a gateway has registered for it
  // Set for a show's recording, whose cameras may change, also between its runs. It gives the selection's new ones.
  std::function<std::optional<std::vector<std::string>>()> take_new_cameras;
  // Whether the show has moved on. The recording then goes up to that moment, however long that takes, and ends.
  std::function<bool()> is_retired = [] { return false; };
  std::function<void()> on_begun = [] {};  // its start is on the disk
  // It is retired, and was whole or has a successor. Otherwise a missing folder may be on a disk that is not mounted.
  bool may_be_gone = false;
};

// Records every saved frame of the cameras until it is stopped. A pattern among them takes each camera that it matches,
// as that turns up. Given a folder that it has used before, it fetches whatever that still lacks.
Result<> record(const Selection& selection, const RecordOptions& options);

}  // namespace framealign::media
