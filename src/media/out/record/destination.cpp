#include "media/out/record/destination.h"

#include <fcntl.h>

#include <algorithm>
#include <atomic>
#include <cctype>
#include <charconv>
#include <thread>

#include "base/files/descriptor.h"
#include "base/files/durable.h"

namespace framealign::media {
namespace {

constexpr size_t kLongestStem = 200;
constexpr size_t kFilesAtOnce = 32;

}  // namespace

std::string file_name_of(std::string_view camera, uint32_t part, std::string_view extension) {
  std::string stem;
  for (const char letter : camera) {
    const auto byte = static_cast<unsigned char>(letter);
    const bool plain = std::isalnum(byte) != 0 || byte >= 0x80 || letter == '_' || (letter == '-' && !stem.empty());
    stem += plain ? std::string(1, letter) : fmt::format("%{:02X}", byte);
  }
  if (stem.size() > kLongestStem)
    stem = fmt::format("{}~{:016x}", stem.substr(0, kLongestStem), hash_of(bytes_of(camera)));
  return part <= 1 ? fmt::format("{}.{}", stem, extension) : fmt::format("{}.{}.{}", stem, part, extension);
}

std::string camera_of_file(const std::filesystem::path& file) {
  const std::string name = file.filename();
  std::string camera;
  for (size_t at = 0; at < name.size() && name[at] != '.'; ++at) {
    uint8_t byte = 0;
    const bool is_escape = name[at] == '%' && at + 3 <= name.size() &&
                           std::from_chars(&name[at + 1], &name[at + 3], byte, 16).ptr == &name[at + 3];
    camera += is_escape ? static_cast<char>(byte) : name[at];
    if (is_escape) at += 2;
  }
  return camera;
}

std::filesystem::path Destination::file_of(const std::string& camera, uint32_t part) const {
  return folder / file_name_of(camera, part, name_of(container));
}

Result<> Destination::create_empty() const {
  if (auto made = make_folder(folder); !made) return made;
  std::error_code error;
  const bool empty = std::filesystem::is_empty(folder, error);
  if (error) return failure("cannot use {}: {}", folder.string(), error.message());
  if (!empty) return failure("{} is not empty; choose a new folder", folder.string());
  return {};
}

Result<bool> is_there(const std::filesystem::path& file) {
  std::error_code error;
  const bool exists = std::filesystem::exists(file, error);
  if (error) return failure("cannot read {}: {}", file.string(), error.message());
  return exists;
}

Result<std::vector<std::byte>> read_if_there(const std::filesystem::path& file, size_t most_bytes) {
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(file, error);
  if (error == std::errc::no_such_file_or_directory) return {};
  if (error) return failure("cannot read {}: {}", file.string(), error.message());
  return Descriptor::open(file, O_RDONLY).and_then([&](const Descriptor& open) {
    return open.read_at(0, std::min<size_t>(size, most_bytes)).map_error([&](const std::string& why) {
      return fmt::format("cannot read {}: {}", file.string(), why);
    });
  });
}

Result<> append_rows(const std::filesystem::path& file, const std::string& rows) {
  if (rows.empty()) return {};
  return Descriptor::open(file, O_WRONLY | O_CREAT | O_APPEND)
      .and_then([&](const Descriptor& open) { return open.write(bytes_of(rows)); })
      .and_then([&] { return sync_file(file); });
}

void do_side_by_side(size_t count, const std::function<void(size_t)>& work) {
  std::atomic<size_t> next = 0;
  const auto take_turns = [&] {
    for (size_t each = next++; each < count; each = next++) work(each);
  };
  std::vector<std::jthread> others;
  while (others.size() + 1 < std::min(count, kFilesAtOnce)) others.emplace_back(take_turns);
  take_turns();
}

}  // namespace framealign::media
