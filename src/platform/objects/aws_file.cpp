#include "platform/objects/aws_file.h"

#include <fmt/ranges.h>
#include <ini.h>

#include <algorithm>
#include <cctype>
#include <iomanip>
#include <mutex>
#include <sstream>
#include <vector>

namespace framealign {
namespace {

constexpr int kLongestLine = 1 << 16;  // a session token has thousands of letters

// inih gives an indented line as one more value of the key above it.
struct Line {
  std::string heading;
  std::string key;
  std::string value;
};

std::string words_of(const char* heading) {
  std::istringstream text(heading);
  std::vector<std::string> words;
  for (std::string word; text >> std::quoted(word);) words.push_back(word);
  return fmt::format("{}", fmt::join(words, " "));
}

int take_line(void* lines, const char* heading, const char* key, const char* value) {
  Line& line = static_cast<std::vector<Line>*>(lines)->emplace_back(Line{words_of(heading), key, value});
  for (char& letter : line.key) letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  return 1;
}

Result<std::vector<Line>> lines_of(const std::string& text) {
  static std::once_flag is_set_up;
  std::call_once(is_set_up, [] {
    ini_use_stack = false;
    ini_allow_realloc = true;
    ini_max_line = kLongestLine;
    ini_allow_inline_comments = false;
  });
  std::vector<Line> lines;
  const int bad_line = ini_parse_string(text.c_str(), take_line, &lines);
  if (bad_line != 0) return failure("line {} is neither a heading nor a setting", bad_line);
  return lines;
}

}  // namespace

Result<AwsFile> AwsFile::parse(const std::string& text) {
  return lines_of(text).map([](const std::vector<Line>& lines) {
    AwsFile file;
    const Line* above = nullptr;
    for (const Line& line : lines) {
      Section& section = file.sections[line.heading];
      const bool may_be_indented = above != nullptr && above->heading == line.heading && above->key == line.key;
      const auto inner = may_be_indented ? lines_of(line.value).value_or(std::vector<Line>()) : std::vector<Line>();
      if (inner.empty()) {
        section[line.key] = line.value;
        above = &line;
      } else {
        // Under a key that has a value there is no block, so all of the section's keys are indented.
        section[(above->value.empty() ? above->key + '.' : "") + inner.front().key] = inner.front().value;
      }
    }
    return file;
  });
}

}  // namespace framealign
