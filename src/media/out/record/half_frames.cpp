#include "media/out/record/half_frames.h"

#include <fmt/format.h>

#include <sstream>

namespace framealign::media::half_frames {

// A row begins its line, so one that a crash has torn spoils no other.
std::string row_of(const FileKey& file, int64_t frame, int halves) {
  return fmt::format("\n{}\t{}\t{}\t{}", file.first, file.second, frame, halves);
}

std::map<FileKey, Shifts> parse(std::string_view rows) {
  std::map<FileKey, Shifts> files;
  std::istringstream lines{std::string(rows)};
  for (std::string line; std::getline(lines, line);) {
    std::istringstream fields(line);
    FileKey file;
    int32_t frame = 0;
    int halves = 0;
    if (std::getline(fields, file.first, '\t') >> file.second >> frame >> halves && -1 <= halves && halves <= 1)
      files[file][frame] = halves;
  }
  return files;
}

}  // namespace framealign::media::half_frames
