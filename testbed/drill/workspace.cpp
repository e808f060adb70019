#include "testbed/drill/workspace.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <thread>
#include <vector>

#include "base/core/time.h"

namespace framealign::drill {
namespace {

namespace fs = std::filesystem;

constexpr double kGigabyte = 1e9;
constexpr uint64_t kSpareBytes = uint64_t{256} << 20;
constexpr int kRemovalAttempts = 20;

std::string last_error() { return std::generic_category().message(errno); }

Result<> check_room(const fs::path& parent, uint64_t needed_bytes) {
  struct statfs disk{};
  if (statfs(parent.c_str(), &disk) != 0 || access(parent.c_str(), W_OK) != 0) {
    return failure("{}: {}", parent.string(), last_error());
  }
  if (disk.f_type == TMPFS_MAGIC || disk.f_type == RAMFS_MAGIC) {
    return failure("{} is in memory, not on a disk", parent.string());
  }
  const uint64_t free_bytes = disk.f_bavail * static_cast<uint64_t>(disk.f_bsize);
  if (free_bytes < needed_bytes + kSpareBytes) {
    return failure("{} has {:.1f} GB free", parent.string(), static_cast<double>(free_bytes) / kGigabyte);
  }
  return {};
}

Result<fs::path> choose_parent(const fs::path& wanted, uint64_t needed_bytes) {
  std::vector<fs::path> candidates{"/var/tmp", "."};
  if (const char* temporary = secure_getenv("TMPDIR")) candidates.insert(candidates.begin(), temporary);
  if (!wanted.empty()) candidates = {wanted};
  std::string objections;
  for (const fs::path& parent : candidates) {
    const Result<> room = check_room(parent, needed_bytes);
    if (room) return fs::absolute(parent);
    objections += fmt::format("{}; ", room.error());
  }
  return failure("this drill needs {:.1f} GB of disk: {}name a folder with --dir, or lower history_s",
                 static_cast<double>(needed_bytes + kSpareBytes) / kGigabyte, objections);
}

[[noreturn]] void remove_when_abandoned(const fs::path& folder, int lifeline) {
  setsid();
  prctl(PR_SET_NAME, "drill-janitor");
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) signal(number, SIG_IGN);
  dup2(lifeline, STDIN_FILENO);
  close_range(STDOUT_FILENO, ~0U, 0);
  char nothing = 0;
  while (read(STDIN_FILENO, &nothing, 1) < 0 && errno == EINTR) continue;
  // A dying child can still create a file while the folder is being emptied.
  for (int attempt = 0; attempt < kRemovalAttempts; ++attempt) {
    std::error_code error;
    fs::remove_all(folder, error);
    if (!error) break;
    std::this_thread::sleep_for(100ms);
  }
  _exit(0);
}

}  // namespace

Result<std::unique_ptr<Workspace>> Workspace::create(const fs::path& parent, uint64_t needed_bytes) {
  const auto chosen = choose_parent(parent, needed_bytes);
  if (!chosen) return tl::unexpected(chosen.error());
  std::string path = *chosen / "framealign-drill-XXXXXX";
  std::array<int, 2> lifeline{};
  if (pipe2(lifeline.data(), O_CLOEXEC) != 0 || mkdtemp(path.data()) == nullptr) {
    return failure("cannot make a folder in {}: {}", chosen->string(), last_error());
  }
  const pid_t janitor = fork();
  if (janitor == 0) remove_when_abandoned(path, lifeline[0]);
  const std::string error = last_error();
  close(lifeline[0]);
  if (janitor < 0) {
    close(lifeline[1]);
    rmdir(path.c_str());
    return failure("cannot start a process: {}", error);
  }
  return std::make_unique<Workspace>(path, lifeline[1], janitor);
}

Result<std::unique_ptr<Workspace>> Workspace::resume(const fs::path& parent, uint64_t needed_bytes,
                                                     std::string_view name) {
  const auto chosen = choose_parent(parent, 0);
  if (!chosen) return tl::unexpected(chosen.error());
  const fs::path path = *chosen / fmt::format("framealign-share-{}", name);
  struct stat found{};
  if (lstat(path.c_str(), &found) == 0 && S_ISDIR(found.st_mode) && found.st_uid == geteuid()) {
    return std::make_unique<Workspace>(path);
  }
  if (const auto roomy = choose_parent(*chosen, needed_bytes); !roomy) return tl::unexpected(roomy.error());
  if (mkdir(path.c_str(), S_IRWXU) != 0) return failure("cannot make {}: {}", path.string(), last_error());
  return std::make_unique<Workspace>(path);
}

Workspace::Workspace(fs::path path, int lifeline, pid_t janitor)
    : path_(std::move(path)),
      folder_(open(path_.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)),
      lifeline_(lifeline),
      janitor_(janitor) {}

Workspace::~Workspace() {
  close(folder_);
  if (janitor_ < 0) {
    std::error_code ignored;
    fs::remove_all(path_, ignored);
    return;
  }
  close(lifeline_);
  while (waitpid(janitor_, nullptr, 0) < 0 && errno == EINTR) continue;
}

fs::path Workspace::short_path() const { return fmt::format("/proc/self/fd/{}", folder_); }

}  // namespace framealign::drill
