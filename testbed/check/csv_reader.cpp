#include "testbed/check/csv_reader.h"

#include <fmt/ranges.h>

#include <cerrno>
#include <fstream>

namespace framealign {
namespace {

constexpr size_t kChunkBytes = size_t{64} << 10;

}  // namespace

CsvReader::CsvReader(std::filesystem::path path, std::string_view header) : path_(std::move(path)) {
  const bool has_header = next_line() && fmt::format("{}", fmt::join(fields_, ",")) == header;
  if (!has_header && status_) status_ = failure("{}:1: the first line must be {}", path_.string(), header);
  columns_.assign(fields_.begin(), fields_.end());
}

bool CsvReader::next_row() {
  if (!status_ || !next_line()) return false;
  if (fields_.size() != columns_.size()) {
    status_ =
        failure("{}:{}: {} fields where there should be {}", path_.string(), line_, fields_.size(), columns_.size());
  }
  return status_.has_value();
}

void CsvReader::reject(size_t column) {
  if (status_)
    status_ = failure("{}:{}: {} cannot be \"{}\"", path_.string(), line_, columns_[column], fields_[column]);
}

bool CsvReader::next_line() {
  std::string_view line;
  while (line.empty()) {
    if (buffer_.find('\n', used_) == std::string::npos) refill();
    if (used_ >= buffer_.size()) return false;
    line = split_at(std::string_view(buffer_).substr(used_), '\n').first;
    used_ += line.size() + 1;
    ++line_;
    if (line.ends_with('\r')) line.remove_suffix(1);
  }
  fields_.clear();
  for (size_t comma = 0; comma != std::string_view::npos; line.remove_prefix(comma + 1)) {
    comma = line.find(',');
    fields_.push_back(line.substr(0, comma));
  }
  return true;
}

void CsvReader::refill() {
  buffer_.erase(0, std::exchange(used_, 0));
  const size_t kept = buffer_.size();
  buffer_.resize(kept + kChunkBytes);
  std::ifstream file(path_, std::ios::binary);
  file.seekg(file_offset_).read(&buffer_[kept], kChunkBytes);
  if (!file.is_open() || file.bad()) {
    status_ = failure("cannot read {}: {}", path_.string(), std::generic_category().message(errno));
  }
  file_offset_ += file.gcount();
  buffer_.resize(kept + static_cast<size_t>(file.gcount()));
}

}  // namespace framealign
