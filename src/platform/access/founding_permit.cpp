#include "platform/access/founding_permit.h"

#include <fcntl.h>

#include <charconv>

#include "platform/access/files.h"
#include "platform/access/key_folder.h"

namespace framealign {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::system_clock;

constexpr std::chrono::hours kNewFor(24);
constexpr std::string_view kMade = "cluster_made ";
constexpr std::string_view kBegun = "cluster_has begun\n";

fs::path record_in(const fs::path& key_folder) { return key_folder / KeyFolder::kRecordFolder / "cluster.made"; }
fs::path folder_of(const fs::path& key_file) { return key_file.parent_path() / "."; }

std::string made_line(Clock::time_point made) { return fmt::format("{}{}\n", kMade, Clock::to_time_t(made)); }

struct Permit {
  explicit Permit(const fs::path& file) {
    const std::string text = "\n" + read_file(file).value_or("");
    is_withdrawn = text.find(fmt::format("\n{}", kBegun.substr(0, kBegun.size() - 1))) != std::string::npos;
    const size_t line = text.find(fmt::format("\n{}", kMade));
    if (line == std::string::npos) return;
    uint32_t seconds = 0;
    std::from_chars(text.data() + line + 1 + kMade.size(), text.data() + text.size(), seconds);
    made = Clock::from_time_t(seconds);
  }

  std::optional<Clock::time_point> made;  // unless an earlier release ran `init`
  bool is_withdrawn = false;
};

// In place, so that the file keeps its owner. Its last line may have no end.
Result<> mark_begun(const fs::path& file) {
  return Descriptor::open(file, O_WRONLY | O_APPEND).and_then([](const Descriptor& out) {
    return out.write(bytes_of(fmt::format("\n{}", kBegun))).and_then([&] { return out.sync(); });
  });
}

Result<> mark_record(const fs::path& record) {
  std::error_code error;
  if (!fs::is_directory(record.parent_path(), error) || Permit(record).is_withdrawn) return {};
  return fs::exists(record, error) ? mark_begun(record) : write_private_file(record, kBegun, IfExists::replace);
}

}  // namespace

Result<> grant_founding_permit(const fs::path& key_folder, Clock::time_point now) {
  return write_private_file(record_in(key_folder), made_line(now), IfExists::replace);
}

std::string founding_permit_in(const fs::path& key_folder) {
  const Permit permit(record_in(key_folder));
  return fmt::format("{}{}", permit.made ? made_line(*permit.made) : "", permit.is_withdrawn ? kBegun : "");
}

bool is_known_to_have_begun(const fs::path& key_file) {
  return Permit(key_file).is_withdrawn || Permit(record_in(folder_of(key_file))).is_withdrawn;
}

bool has_founding_permit(const fs::path& key_file, Clock::time_point now) {
  if (is_known_to_have_begun(key_file)) return false;
  if (const auto made = Permit(key_file).made) return std::chrono::abs(now - *made) < kNewFor;
  // An earlier release's `init` left no date, except on its own machine.
  std::error_code error;
  const fs::file_time_type written = fs::last_write_time(folder_of(key_file) / KeyFolder::kSecretFile, error);
  return !error && std::chrono::abs(now - std::chrono::file_clock::to_sys(written)) < kNewFor;
}

Result<> withdraw_founding_permit(const fs::path& key_file) {
  const Result<Key> own = Key::load(key_file);
  if (!own) return tl::unexpected(own.error());
  Result<> outcome = mark_record(record_in(folder_of(key_file)));
  std::error_code error;
  for (const fs::path& file : fs::directory_iterator(folder_of(key_file), error)) {
    if (file != folder_of(key_file) / key_file.filename() && file.extension() != ".key") continue;
    if (const Permit permit(file); !permit.made || permit.is_withdrawn) continue;
    if (const Result<Key> key = Key::load(file); !key || key->cluster != own->cluster) continue;
    if (Result<> marked = mark_begun(file); !marked) outcome = std::move(marked);
  }
  return outcome;
}

}  // namespace framealign
