#include "client/cursor_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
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

// This runs for every group. Truncating a file, or renaming over one, makes ext4 wait for the disk; swapping does not.
Result<> save_cursor(const std::filesystem::path& file, ByteView cursor) {
  const std::string draft = file.string() + ".new";
  const int out = open(draft.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
  const auto size = std::ssize(cursor);
  const bool written = out >= 0 && write(out, cursor.data(), cursor.size()) == size &&
                       (lseek(out, 0, SEEK_END) == size || ftruncate(out, size) == 0);
  const bool closed = out >= 0 && close(out) == 0;
  if (!written || !closed ||
      (renameat2(AT_FDCWD, draft.c_str(), AT_FDCWD, file.c_str(), RENAME_EXCHANGE) != 0 &&
       std::rename(draft.c_str(), file.c_str()) != 0)) {
    return failure("cannot write {}: {}", file.string(), std::strerror(errno));
  }
  return {};
}

}  // namespace framealign
