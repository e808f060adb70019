#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <string>

#include "base/wire/range_set.h"

namespace framealign::media {

// A saved frame that no file can take.
struct Leftover {
  static constexpr std::string_view kUnknownFormat = "unknown_format";

  std::string log;
  Entry entry;
  std::string timecode;
  std::string_view reason;  // a literal
};

// Keeps one camera's such frames in a recording's folder. For each log, LOG.bin has their bytes end to end, and LOG.csv
// has a row for each. The rows say what is kept, so a crash neither loses nor repeats a frame.
class Leftovers {
 public:
  static constexpr std::string_view kFolderName = "unwritten";

  explicit Leftovers(const std::filesystem::path& recording) : folder_(recording / kFolderName) {}

  Result<> load(const std::string& log);                                             // before any of its frames is kept
  Result<> keep(std::span<const Leftover> frames);                                   // they are durable once it returns
  const RangeSet& kept(const std::string& log) const { return logs_.at(log).kept; }  // once that is loaded
  std::map<std::string, RangeSet> of_unknown_format() const;

 private:
  struct Log {
    RangeSet kept;
    RangeSet of_unknown_format;
    uint64_t bytes = 0;
    uint64_t bytes_of_rows = 0;

    void note(Position position, uint64_t size, std::string_view reason);
  };

  Result<> keep(const std::string& name, Log& log, std::span<const Leftover> frames) const;

  std::filesystem::path folder_;
  std::map<std::string, Log> logs_;
};

}  // namespace framealign::media
