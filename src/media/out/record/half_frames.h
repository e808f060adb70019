#pragma once

#include <map>
#include <string>

// A file puts each picture on the nearest timecode of its own rate. So a 25 fps camera can be a frame away from a 50
// that exposed with it. These rows say by how much, wherever that changes, so that a project can put it back.
namespace framealign::media::half_frames {

inline constexpr std::string_view kFileName = "half-frames.tsv";

// From each of these frames of a file on, its pictures were exposed so many halves of a period after their timecodes.
using Shifts = std::map<int64_t, int>;
using FileKey = std::pair<std::string, std::string>;  // its camera, and its first timecode

std::string row_of(const FileKey& file, int64_t frame, int halves);  // which is -1, 0 or 1
std::map<FileKey, Shifts> parse(std::string_view rows);              // it passes over damaged ones

}  // namespace framealign::media::half_frames
