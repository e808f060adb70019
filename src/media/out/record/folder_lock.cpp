#include "media/out/record/folder_lock.h"

#include <fcntl.h>
#include <mntent.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <thread>

#include "base/files/durable.h"

namespace framealign::media {
namespace {

constexpr Duration kLongestWait = 5s;
constexpr Duration kRetryInterval = 50ms;

// Of the path and each of its parents, as far as they exist, from the innermost.
std::vector<dev_t> devices_of(const std::filesystem::path& folder) {
  std::vector<dev_t> devices;
  std::error_code gives_no_path;
  for (auto path = std::filesystem::absolute(folder, gives_no_path);; path = path.parent_path()) {
    if (struct stat status{}; ::stat(path.c_str(), &status) == 0) devices.push_back(status.st_dev);
    if (path == path.parent_path()) return devices;
  }
}

std::set<dev_t> devices_under(const std::filesystem::path& folder, dev_t its_own) {
  std::set<dev_t> devices;
  std::error_code gives_no_path;
  for (const std::filesystem::path& path : {folder, std::filesystem::canonical(folder, gives_no_path)})
    std::ranges::copy(devices_of(path), std::inserter(devices, devices.end()));
  devices.erase(its_own);
  return devices;
}

std::set<std::filesystem::path> mount_points_in(const std::filesystem::path& table) {
  std::set<std::filesystem::path> points;
  FILE* file = ::setmntent(table.c_str(), "re");
  if (file == nullptr) return points;
  std::vector<char> line(size_t{4} * PATH_MAX);
  for (mntent entry{}; ::getmntent_r(file, &entry, line.data(), static_cast<int>(line.size())) != nullptr;)
    points.insert((std::filesystem::path(entry.mnt_dir) / "").lexically_normal());
  ::endmntent(file);
  return points;
}

}  // namespace

Result<> check_mounted(const std::filesystem::path& folder, const std::filesystem::path& table) {
  const auto listed = mount_points_in(table);
  const auto mounted = mount_points_in("/proc/self/mounts");
  std::error_code gives_no_path;
  const auto given = std::filesystem::absolute(folder, gives_no_path).lexically_normal();
  for (auto path : {given, std::filesystem::weakly_canonical(given, gives_no_path)}) {
    for (; !mounted.empty() && path != path.parent_path(); path = path.parent_path()) {
      if (listed.contains(path / "") && !mounted.contains(std::filesystem::weakly_canonical(path, gives_no_path) / ""))
        return failure("{} has a disk for {}, which is not mounted", table.string(), path.string());
    }
  }
  return {};
}

bool FolderLock::disk_is_unmounted() const {
  const std::vector<dev_t> devices = devices_of(folder_);
  return !devices.empty() && covered_.contains(devices.front());
}

Result<> FolderLock::hold() {
  struct stat held{};
  struct stat named{};
  const bool are_known = ::fstat(held_.get(), &held) == 0 && ::stat(folder_.c_str(), &named) == 0;
  if (are_known && held.st_dev == named.st_dev && held.st_ino == named.st_ino) return {};
  if (disk_is_unmounted()) return failure("the disk of {} is no longer mounted", folder_.string());
  Result<Descriptor> folder =
      make_folder(folder_).and_then([this] { return Descriptor::open(folder_, O_RDONLY | O_DIRECTORY); });
  if (!folder) return tl::unexpected(folder.error());
  if (::fstat(folder->get(), &named) != 0) return failure("cannot use {}: {}", folder_.string(), errno_text());
  std::set<dev_t> covered = devices_under(folder_, named.st_dev);
  // Its record.state would be written over, and the files so far would be taken for moved.
  if (held_ && covered.contains(device_))
    return failure(
        "another disk has been mounted over {}; the files so far are under it, and show once it is unmounted",
        folder_.string());
  // One that has just been stopped needs a moment to reach its end.
  for (Duration waited{}; ::flock(folder->get(), LOCK_EX | LOCK_NB) != 0; waited += kRetryInterval) {
    if (waited >= kLongestWait) return failure("another recorder is using {}", folder_.string());
    std::this_thread::sleep_for(kRetryInterval);
  }
  held_ = std::move(*folder);
  device_ = named.st_dev;
  inode_ = named.st_ino;
  covered_ = std::move(covered);
  return {};
}

}  // namespace framealign::media
