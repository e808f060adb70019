#pragma once

#include <functional>

#include "media/out/record/destination.h"
#include "media/out/record/record_state.h"

namespace framealign::media {

// Makes a finished recording's files plain. That can take minutes after a long day, so it asks between files whether it
// `goes_on`. It gives a warning for each file that stays fragmented, and plays all the same.
std::vector<std::string> make_files_plain(const Destination& to, const Checkpoint& state,
                                          const std::function<bool()>& goes_on);

}  // namespace framealign::media
