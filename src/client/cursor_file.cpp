#include "client/cursor_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include <cstdio>
#include <ctime>

#include "platform/access/files.h"
#include "platform/io/real_host.h"
#include "playout/output/cursor.h"

namespace framealign {
namespace {

constexpr auto kDraft = ".new";
constexpr auto kSynced = ".synced";
constexpr Duration kSyncInterval = 1s;

struct Saved {
  std::vector<std::byte> bytes;
  uint64_t next_group = 0;
};

Result<Saved> read_cursor(const std::filesystem::path& file) {
  return read_file(file).and_then([&](const std::string& text) -> Result<Saved> {
    const ByteView bytes = bytes_of(text);
    const Result<Cursor> cursor = decode_cursor(bytes);
    if (!cursor) return failure("{}: {}", file.string(), cursor.error());
    return Saved{{bytes.begin(), bytes.end()}, cursor->next_group};
  });
}

// One that was written since the machine started is as its writer left it, and that may be a user who wants to go back.
bool may_have_lost_writes(const std::filesystem::path& file) {
  struct sysinfo machine{};
  struct stat status{};
  return sysinfo(&machine) == 0 && stat(file.c_str(), &status) == 0 && status.st_mtime < time(nullptr) - machine.uptime;
}

}  // namespace

Result<std::vector<std::byte>> CursorFile::load() const {
  std::error_code error;
  if (!std::filesystem::exists(file_, error) && !error) {
    unlink(beside(kSynced).c_str());  // it is from the subscription that was thrown away
    return {};
  }
  Result<Saved> saved = read_cursor(file_);
  if (!saved || may_have_lost_writes(file_)) {
    Result<Saved> synced = read_cursor(beside(kSynced));
    if (synced && (!saved || synced->next_group > saved->next_group)) saved = std::move(synced);
  }
  return saved.map([](const Saved& latest) { return latest.bytes; });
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
