#include "apps/show/shell.h"

#include "platform/access/files.h"

namespace framealign::show {

namespace fs = std::filesystem;

Result<std::unique_ptr<Child>> RealShell::start(const Child::Options& options) { return Child::start(host_, options); }

std::unique_ptr<Child> RealShell::adopt(const Child::Kept& kept, Child::OnLine on_line) {
  return Child::adopt(host_, kept, std::move(on_line));
}

Result<std::string> RealShell::read(const fs::path& file) const { return read_private_file(file); }

Result<> RealShell::write(const fs::path& file, std::string_view text) {
  return make_private_folder(file.parent_path()).and_then([&] {
    return write_private_file(file, text, IfExists::replace);
  });
}

bool RealShell::remove(const fs::path& file) {
  std::error_code usually_absent;
  return fs::remove(file, usually_absent);
}

bool RealShell::exists(const fs::path& file) const {
  std::error_code counts_as_gone;
  return fs::exists(file, counts_as_gone);
}

fs::path RealShell::canonical(const fs::path& path) const {
  std::error_code reported_by_its_user;
  return fs::weakly_canonical(path, reported_by_its_user);
}

}  // namespace framealign::show
