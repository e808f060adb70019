#include "access/files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <system_error>

namespace framealign {
namespace {

constexpr off_t kMaxFileBytes = off_t{16} << 20;

}  // namespace

std::string errno_text() { return std::generic_category().message(errno); }

Result<> write_private_file(const std::filesystem::path& file, std::string_view text, IfExists if_exists) {
  std::string draft = file.string() + ".XXXXXX";
  const Descriptor out(mkostemp(draft.data(), O_CLOEXEC));
  if (!out) return failure("cannot create {}: {}", file.string(), errno_text());
  errno = ENOSPC;  // which a short write does not set
  const auto publish = if_exists == IfExists::replace ? rename : link;
  const bool written = write(out.get(), text.data(), text.size()) == std::ssize(text) && fsync(out.get()) == 0 &&
                       publish(draft.c_str(), file.c_str()) == 0;
  const std::string error = errno_text();
  unlink(draft.c_str());
  if (!written) return failure("cannot write {}: {}", file.string(), error);
  return sync_folder_of(file);
}

Result<std::string> read_private_file(const std::filesystem::path& file) {
  const Descriptor in(open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat status{};
  if (!in || fstat(in.get(), &status) != 0) return failure("cannot read {}: {}", file.string(), errno_text());
  if (!S_ISREG(status.st_mode) || status.st_size > kMaxFileBytes) {
    return failure("{} is not a small, regular file", file.string());
  }
  if ((status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return failure("other users have access to {0}; make it private with `chmod 600 {0}`", file.string());
  }
  std::string text(static_cast<size_t>(status.st_size), '\0');
  if (read(in.get(), text.data(), text.size()) != status.st_size) {
    return failure("cannot read {}: {}", file.string(), errno_text());
  }
  return text;
}

Result<> make_private_folder(const std::filesystem::path& folder) {
  std::error_code error;
  if (!folder.empty() && std::filesystem::create_directories(folder, error)) {
    std::filesystem::permissions(folder, std::filesystem::perms::owner_all, error);
  }
  return error ? failure("cannot make the folder {}: {}", folder.string(), error.message()) : Result<>();
}

Result<> sync_folder_of(const std::filesystem::path& file) {
  const std::filesystem::path folder = file.has_parent_path() ? file.parent_path() : ".";
  const Descriptor handle(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!handle || fsync(handle.get()) != 0) return failure("cannot sync {}: {}", folder.string(), errno_text());
  return {};
}

}  // namespace framealign
