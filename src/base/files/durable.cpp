#include "base/files/durable.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>

#include "base/files/descriptor.h"

namespace framealign {
namespace {

namespace fs = std::filesystem;

Result<> sync(const fs::path& path) {
  return Descriptor::open(path, O_RDONLY).and_then([&](const Descriptor& opened) -> Result<> {
    const Result<> synced = opened.sync();
    // EINVAL comes from a file system that has no such thing, as many network ones say of folders.
    return synced || errno == EINVAL ? Result<>() : failure("{}: {}", path.string(), synced.error());
  });
}

}  // namespace

Result<> sync_folder_of(const fs::path& file) { return sync(file.has_parent_path() ? file.parent_path() : "."); }

Result<> sync_file(const fs::path& file) {
  return sync(file).and_then([&] { return sync_folder_of(file); });
}

Result<> replace_file(const fs::path& file, std::span<const ByteView> pieces) {
  const fs::path draft = file.string() + ".new";
  const Result<> drafted = Descriptor::open(draft, O_WRONLY | O_CREAT | O_TRUNC).and_then([&](const Descriptor& open) {
    return open.write(pieces).and_then([&] { return open.sync(); });
  });
  std::error_code error;
  if (!drafted) {
    fs::remove(draft, error);
    return failure("{}: {}", draft.string(), drafted.error());
  }
  fs::rename(draft, file, error);
  return error ? failure("cannot replace {}: {}", file.string(), error.message()) : Result<>();
}

Result<> make_folder(const fs::path& folder, fs::perms access) {
  fs::path made;
  const fs::path last = folder.has_filename() ? folder : folder.parent_path();
  for (const fs::path& name : last) {
    made /= name;
    std::error_code reported_by_mkdir;
    if (fs::is_directory(made, reported_by_mkdir)) continue;
    if (mkdir(made.c_str(), static_cast<mode_t>(made == last ? access : fs::perms::all)) != 0) {
      const std::string error = errno_text();
      // Another process may have made it just now.
      if (!fs::is_directory(made, reported_by_mkdir))
        return failure("cannot make the folder {}: {}", made.string(), error);
    }
    if (auto synced = sync_folder_of(made); !synced) return synced;
  }
  return {};
}

}  // namespace framealign
