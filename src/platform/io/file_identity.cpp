#include "platform/io/file_identity.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <random>
#include <span>

namespace framealign::io {
namespace {

constexpr const char* kRenewal = "user.framealign.restored";
constexpr const char* kSeal = "user.framealign.seal";

// Not by its device, whose number can change at a reboot.
uint64_t hash_of_inode(int file_or_folder, const char* path) {
  struct statx facts{};
  if (statx(file_or_folder, path, AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &facts) != 0) return 0;
  const std::array<uint64_t, 3> parts{facts.stx_ino, static_cast<uint64_t>(facts.stx_btime.tv_sec),
                                      facts.stx_btime.tv_nsec};
  return hash_of(std::as_bytes(std::span(parts)));
}

// A copy may bring its own seal along, so that names the inode too.
uint64_t seal_for(const std::filesystem::path& path, ByteView contents) {
  return hash_of_inode(AT_FDCWD, path.c_str()) ^ hash_of(contents);
}

}  // namespace

uint64_t identity_of(int file) {
  uint64_t renewal = 0;
  fgetxattr(file, kRenewal, &renewal, sizeof renewal);
  const uint64_t inode = hash_of_inode(file, "");
  return inode == 0 ? 0 : inode ^ renewal;
}

void renew_identity(int file) {
  std::random_device random;
  const uint64_t renewal = std::uniform_int_distribution<uint64_t>(1)(random);
  if (fsetxattr(file, kRenewal, &renewal, sizeof renewal, 0) == 0) fsync(file);
}

void seal(const std::filesystem::path& path, ByteView contents) {
  const uint64_t value = seal_for(path, contents);
  setxattr(path.c_str(), kSeal, &value, sizeof value, 0);
}

bool was_overwritten(const std::filesystem::path& path, ByteView contents) {
  uint64_t value = 0;
  return getxattr(path.c_str(), kSeal, &value, sizeof value) > 0 && value != seal_for(path, contents);
}

}  // namespace framealign::io
