#include "client/cursor_file.h"

#include <cstring>
#include <fstream>

namespace framealign {

Result<std::vector<std::byte>> load_cursor(const std::filesystem::path& file) {
  constexpr uintmax_t kMaxCursorBytes = uintmax_t{64} << 20;
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(file, error);
  if (error == std::errc::no_such_file_or_directory) return {};
  if (error) return failure("cannot read {}: {}", file.string(), error.message());
  if (size == 0 || size > kMaxCursorBytes) return failure("{} is not a cursor file", file.string());

  std::vector<std::byte> cursor(size);
  std::ifstream in(file, std::ios::binary);
  if (!in.read(reinterpret_cast<char*>(cursor.data()), std::ssize(cursor))) {
    return failure("cannot read {}: {}", file.string(), std::strerror(errno));
  }
  return cursor;
}

Result<> save_cursor(const std::filesystem::path& file, ByteView cursor) {
  const std::string draft = file.string() + ".new";
  std::ofstream out(draft, std::ios::binary);
  out.write(reinterpret_cast<const char*>(cursor.data()), std::ssize(cursor));
  out.close();
  if (!out || std::rename(draft.c_str(), file.c_str()) != 0) {
    return failure("cannot write {}: {}", file.string(), std::strerror(errno));
  }
  return {};
}

}  // namespace framealign
