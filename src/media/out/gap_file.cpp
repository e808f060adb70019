#include "media/out/gap_file.h"

#include <fstream>

#include "media/out/recorded_file.h"

namespace framealign::media {

namespace fs = std::filesystem;

Result<GapFile> GapFile::open(const fs::path& folder, uint64_t known_bytes) {
  GapFile file;
  file.path_ = folder / GapIndex::kFileName;
  std::ifstream in(file.path_, std::ios::binary);
  in.seekg(static_cast<std::streamoff>(known_bytes));
  uint64_t whole = known_bytes;
  std::string row;
  while (std::getline(in, row) && !in.eof()) {
    whole += row.size() + 1;
    file.may_come_again_.insert(std::exchange(row, {}) + '\n');
  }
  std::error_code error;
  if (!row.empty() && !in.bad()) fs::resize_file(file.path_, whole, error);
  if (error) return failure("{}: {}", file.path_.string(), error.message());
  return file;
}

// It goes by the file as it is now, which somebody may have moved or edited.
Result<> GapFile::add(std::string_view rows) {
  std::error_code absent;
  bytes_ = fs::file_size(path_, absent);
  if (absent) bytes_ = 0;
  if (!absent && bytes_ == 0) fs::remove(path_, absent);
  std::string text(bytes_ == 0 ? GapIndex::kHeader : "");
  while (!rows.empty()) {
    const std::string_view row = rows.substr(0, rows.find('\n') + 1);
    rows.remove_prefix(row.size());
    if (const auto known = may_come_again_.find(row); known != may_come_again_.end()) {
      may_come_again_.erase(known);
    } else {
      text += row;
    }
  }
  if (text.empty()) return {};
  return append_to(path_, bytes_, bytes_of(text)).map([&] { bytes_ += text.size(); });
}

}  // namespace framealign::media
