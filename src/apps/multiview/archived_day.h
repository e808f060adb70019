#pragma once

#include <map>
#include <string>

#include "base/wire/marks.h"

// What nodes and agents would tell of a show, from the recording that stands in for them.
namespace framealign::multiview {

Result<std::map<MarkId, Mark>> marks_of_recording(const std::string& recording);
Result<std::map<std::string, FrameRate>> rates_in_archive(const std::string& recording);  // each camera's last

}  // namespace framealign::multiview
