#pragma once

#include <map>
#include <string>

#include "base/core/result.h"

namespace framealign {

// One of Amazon's two files of settings. Keys are in lower case, and one in a block is "BLOCK.KEY", as "s3.region".
struct AwsFile {
  using Section = std::map<std::string, std::string>;

  std::map<std::string, Section> sections;  // by the words of their headings, with one blank between them

  static Result<AwsFile> parse(const std::string& text);
  Section section(const std::string& heading) const {
    return sections.contains(heading) ? sections.at(heading) : Section();
  }
};

}  // namespace framealign
