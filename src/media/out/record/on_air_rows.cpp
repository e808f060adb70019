#include "media/out/record/on_air_rows.h"

#include <fmt/format.h>

#include <sstream>
#include <utility>

namespace framealign::media::on_air {

// A row begins its line, so one that a crash has torn spoils no other.
std::string rows_of(const std::string& file_name, const Changes& more, bool& was_on_air) {
  std::string rows;
  for (const auto& [frame, is_on_air] : more) {
    if (std::exchange(was_on_air, is_on_air) != is_on_air)
      rows += fmt::format("\n{}\t{}\t{}", file_name, frame, is_on_air ? "on" : "off");
  }
  return rows;
}

std::map<std::string, Changes> parse(std::string_view rows) {
  std::map<std::string, Changes> files;
  std::istringstream lines{std::string(rows)};
  for (std::string line; std::getline(lines, line);) {
    std::istringstream fields(line);
    std::string file_name;
    int32_t frame = 0;
    std::string word;
    if (fields >> file_name >> frame >> word && (word == "on" || word == "off")) files[file_name][frame] = word == "on";
  }
  return files;
}

}  // namespace framealign::media::on_air
