#include "platform/access/files.h"

#include <fcntl.h>
#include <unistd.h>

namespace framealign {

Result<> write_private_file(const std::filesystem::path& file, std::string_view text, IfExists if_exists) {
  std::string draft = file.string() + ".XXXXXX";
  const Descriptor out(mkostemp(draft.data(), O_CLOEXEC));
  if (!out) return failure("cannot create {}: {}", file.string(), errno_text());
  const auto publish = if_exists == IfExists::replace ? rename : link;
  const bool written = out.write(bytes_of(text)) && out.sync() && publish(draft.c_str(), file.c_str()) == 0;
  const std::string error = errno_text();
  unlink(draft.c_str());
  if (!written) return failure("cannot write {}: {}", file.string(), error);
  return sync_folder_of(file);
}

Result<std::string> read_private_file(const std::filesystem::path& file) {
  using std::filesystem::perms;
  return read_file(file).and_then([&](const std::string& text) -> Result<std::string> {
    std::error_code counts_as_open;
    const perms access = std::filesystem::status(file, counts_as_open).permissions();
    if ((access & (perms::group_all | perms::others_all)) == perms::none) return text;
    return failure("other users have access to {0}; make it private with `chmod 600 {0}`", file.string());
  });
}

}  // namespace framealign
