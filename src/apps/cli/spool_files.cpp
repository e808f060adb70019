#include "apps/cli/spool_files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <regex>

#include "agent/uplink/note_file.h"
#include "apps/settings/resolve.h"
#include "platform/access/files.h"
#include "platform/io/file_disk.h"

namespace framealign::cli {
namespace {

namespace fs = std::filesystem;

bool is_unclaimed(const fs::path& file) {
  const Descriptor opened(open(file.c_str(), O_RDONLY | O_CLOEXEC));
  return opened ? flock(opened.get(), LOCK_SH | LOCK_NB) == 0 : errno != ENOENT;
}

class SpoolOnDisk final : public SpoolSource {
 public:
  enum class Whose : uint8_t { own, stray };

  SpoolOnDisk(RealHost& host, fs::path file, Whose whose) : host_(host), file_(std::move(file)), whose_(whose) {}

  std::string name() const override { return file_.string(); }

  Result<Disk*> open() override {
    if (whose_ == Whose::stray && !is_unclaimed(file_)) return nullptr;
    return make_private_folder(file_.parent_path())
        .and_then([&] { return host_.open_disk(file_, kSpoolSize); })
        .map([&](std::unique_ptr<Disk>&& disk) { return (disk_ = std::move(disk)).get(); });
  }

  Disk* open_note() override {
    const DiskSize size{.at_first = NoteFile::kBytes, .at_most = NoteFile::kBytes, .readers = 1};
    note_ = host_.open_disk(note_path(), size).value_or(nullptr);
    return note_.get();
  }

  bool may_hold_frames() const override {
    std::error_code error;
    const uintmax_t bytes = fs::file_size(file_, error);
    return error ? error != std::errc::no_such_file_or_directory : bytes > Disk::kBlockBytes;
  }

  void remove() override {
    unlink(fs::path(file_).replace_extension(".agent").c_str());  // which earlier releases kept beside it
    unlink(file_.c_str());
    // An agent's own list and note stay, in case no node heard its goodbye. A stray's have been added to those.
    if (whose_ == Whose::own) return;
    unlink(io::side_file_of(file_, SideFile::sources).c_str());
    unlink(note_path().c_str());
  }

  void close() override {
    note_.reset();
    disk_.reset();
  }

 private:
  fs::path note_path() const { return file_.string() + ".note"; }

  RealHost& host_;
  fs::path file_;
  Whose whose_;
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<Disk> note_;
};

Result<> check_may_write_in(const fs::path& folder) {
  for (fs::path nearest = fs::absolute(folder); access((nearest / ".").c_str(), W_OK) != 0;
       nearest = nearest.parent_path()) {
    if (errno == EACCES || errno == ENOTDIR) return failure("cannot write in {}: {}", nearest.string(), errno_text());
    if (errno != ENOENT || !nearest.has_relative_path()) break;
  }
  return {};
}

}  // namespace

Result<std::vector<std::shared_ptr<SpoolSource>>> find_spools(RealHost& host, const fs::path& own,
                                                              std::string_view agent) {
  if (const auto allowed = check_may_write_in(own.parent_path()); !allowed)
    return failure("the agent's spool: {}; give another folder with --data", allowed.error());
  std::vector<std::shared_ptr<SpoolSource>> spools{std::make_shared<SpoolOnDisk>(host, own, SpoolOnDisk::Whose::own)};
  const std::string stem = folder_name_for(agent);
  const std::regex ending(R"((\.[0-9a-f]{8})?\.spool)");
  std::error_code error;
  for (fs::directory_iterator file(own.parent_path(), error); file != fs::directory_iterator(); file.increment(error)) {
    const std::string name = file->path().filename().string();
    const bool namesakes = name.starts_with(stem) && std::regex_match(name.substr(stem.size()), ending);
    if (namesakes && name != own.filename() && is_unclaimed(*file))
      spools.push_back(std::make_shared<SpoolOnDisk>(host, *file, SpoolOnDisk::Whose::stray));
  }
  return spools;
}

}  // namespace framealign::cli
