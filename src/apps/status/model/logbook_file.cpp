#include "apps/status/model/logbook_file.h"

#include <fcntl.h>

#include "base/files/descriptor.h"
#include "base/files/durable.h"

namespace framealign {
namespace {

struct Sealed {
  uint64_t hash = 0;
  std::string logbook;
  FRAMEALIGN_FIELDS(hash, logbook)
};

// The draft has one name, so that power cuts leave no litter.
Result<> replace(const std::filesystem::path& path, ByteView bytes) {
  const std::string draft = path.string() + ".new";
  return Descriptor::open(draft, O_WRONLY | O_CREAT | O_TRUNC)
      .and_then([&](const Descriptor& file) { return file.write(bytes).and_then([&] { return file.sync(); }); })
      .and_then([&]() -> Result<> {
        if (rename(draft.c_str(), path.c_str()) != 0) return failure("{}", errno_text());
        return sync_folder_of(path);
      });
}

}  // namespace

std::optional<Logbook> LogbookFile::read() const {
  const auto sealed = wire::decode<Sealed>(bytes_of(read_file(path_).value_or("")));
  if (!sealed || sealed->hash != hash_of(bytes_of(sealed->logbook))) return std::nullopt;
  return Logbook::decode(sealed->logbook);
}

void LogbookFile::write(Logbook logbook) {
  if (writing_.valid() && writing_.wait_for(0s) != std::future_status::ready) return;
  writing_ = std::async(std::launch::async, [this, bytes = std::move(logbook).encode()] {
    // The ring is on the same disk, and reports its faults.
    std::ignore = replace(path_, wire::encode(Sealed{hash_of(bytes_of(bytes)), bytes}));
  });
}

}  // namespace framealign
