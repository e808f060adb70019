#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/result.h"
#include "testbed/scenario/text_number.h"

namespace framealign {

// Reads one of a record's files, whose fields are never quoted. The file is open only while a buffer is filled, so
// thousands can be read side by side. After an error there are no more rows.
class CsvReader {
 public:
  CsvReader(std::filesystem::path path, std::string_view header);

  bool next_row();
  std::string_view text(size_t column) const { return fields_[column]; }
  template <class Number>
  Number number(size_t column) {
    const auto value = number_from<Number>(fields_[column]);
    if (!value) reject(column);
    return value.value_or(0);
  }
  void reject(size_t column);
  const Result<>& status() const { return status_; }

 private:
  bool next_line();
  void refill();

  std::filesystem::path path_;
  std::vector<std::string> columns_;
  std::string buffer_;
  size_t used_ = 0;
  std::streamoff file_offset_ = 0;
  uint64_t line_ = 0;
  std::vector<std::string_view> fields_;
  Result<> status_;
};

}  // namespace framealign
