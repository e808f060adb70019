#include "media/out/folder_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <thread>

#include "base/files/durable.h"

namespace framealign::media {
namespace {

constexpr Duration kLongestWait = 5s;
constexpr Duration kRetryInterval = 50ms;

}  // namespace

Result<> FolderLock::hold() {
  struct stat held{};
  struct stat named{};
  const bool are_known = ::fstat(held_.get(), &held) == 0 && ::stat(folder_.c_str(), &named) == 0;
  if (are_known && held.st_dev == named.st_dev && held.st_ino == named.st_ino) return {};
  Result<Descriptor> folder =
      make_folder(folder_).and_then([this] { return Descriptor::open(folder_, O_RDONLY | O_DIRECTORY); });
  if (!folder) return tl::unexpected(folder.error());
  // One that has just been stopped needs a moment to reach its end.
  for (Duration waited{}; ::flock(folder->get(), LOCK_EX | LOCK_NB) != 0; waited += kRetryInterval) {
    if (waited >= kLongestWait) return failure("another recorder is using {}", folder_.string());
    std::this_thread::sleep_for(kRetryInterval);
  }
  held_ = std::move(*folder);
  return {};
}

}  // namespace framealign::media
