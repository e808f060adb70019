#include "client/cursor_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>

#include "access/files.h"
#include "barrier/cursor.h"
#include "io/real_host.h"

namespace framealign {
namespace {

constexpr auto kDraft = ".new";
constexpr auto kSynced = ".synced";
constexpr Duration kSyncInterval = 1s;

Result<std::vector<std::byte>> read_cursor(const std::filesystem::path& file) {
  return read_file(file).and_then([&](const std::string& text) -> Result<std::vector<std::byte>> {
    const ByteView bytes = bytes_of(text);
    if (const auto cursor = decode_cursor(bytes); !cursor) return failure("{}: {}", file.string(), cursor.error());
    return std::vector(bytes.begin(), bytes.end());
  });
}

}  // namespace

Result<std::vector<std::byte>> CursorFile::load() const {
  std::error_code error;
  if (!std::filesystem::exists(file_, error) && !error) {
    unlink(beside(kSynced).c_str());  // it is from the subscription that was thrown away
    return {};
  }
  auto cursor = read_cursor(file_);
  if (cursor) return cursor;
  auto earlier = read_cursor(beside(kSynced));
  return earlier ? earlier : cursor;
}

Result<> CursorFile::save(ByteView cursor) {
  if (auto swapped = swap_in(cursor); !swapped) return swapped;
  if (syncing_.valid()) return syncing_.wait_for(0s) == std::future_status::ready ? syncing_.get() : Result<>();
  if (raw_now() < next_sync_) return {};
  next_sync_ = raw_now() + kSyncInterval;
  syncing_ = std::async(std::launch::async, write_private_file, beside(kSynced), std::string(text_of(cursor)),
                        IfExists::replace);
  return {};
}

// Truncating a file, or renaming over one, makes ext4 wait for the disk; swapping does not.
Result<> CursorFile::swap_in(ByteView cursor) const {
  const std::filesystem::path draft = beside(kDraft);
  const Descriptor out(open(draft.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (out && out.write(cursor) && out.cut_to(cursor.size()) &&
      (renameat2(AT_FDCWD, draft.c_str(), AT_FDCWD, file_.c_str(), RENAME_EXCHANGE) == 0 ||
       std::rename(draft.c_str(), file_.c_str()) == 0)) {
    return {};
  }
  return failure("cannot write {}: {}", file_.string(), errno_text());
}

Result<> CursorFile::close() {
  if (next_sync_ == Duration()) return {};  // nothing was saved
  if (syncing_.valid()) syncing_.wait();
  return sync_file(file_).map([&] {
    unlink(beside(kDraft).c_str());
    unlink(beside(kSynced).c_str());
  });
}

}  // namespace framealign
