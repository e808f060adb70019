#include "media/out/record/chunk_folder.h"

#include <algorithm>

#include "base/files/durable.h"
#include "media/out/record/destination.h"

namespace framealign::media {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kExtension = ".chunk";

}  // namespace

fs::path ChunkFolder::file_of(const std::string& name) const { return folder_ / (name + std::string(kExtension)); }

Result<std::vector<std::string>> ChunkFolder::names() {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator each(folder_, error); !error && each != fs::directory_iterator(); each.increment(error)) {
    if (each->path().extension() == kExtension) names.push_back(each->path().stem());
    if (std::error_code stays; each->path().extension() == ".new") fs::remove(each->path(), stays);
  }
  if (error && error != std::errc::no_such_file_or_directory)
    return failure("cannot read {}: {}", folder_.string(), error.message());
  return names;
}

Result<std::vector<std::byte>> ChunkFolder::read(const std::string& name, size_t most_bytes) {
  const auto attempt = [&](const auto&... /*why*/) { return read_if_there(file_of(name), most_bytes); };
  return attempt().or_else(attempt).map_error(
      [](const std::string& why) { return why + "; if that lasts, move it away to go on without its frames"; });
}

Result<> ChunkFolder::write(std::span<const Chunk> chunks) {
  if (auto made = make_folder(folder_); !made) return made;
  std::vector<Result<>> results(chunks.size());
  do_side_by_side(chunks.size(), [&](size_t each) {
    results[each] = replace_file(file_of(chunks[each].head.file_name()), encode_chunk(chunks[each]));
  });
  const auto failed = std::ranges::find_if(results, [](const Result<>& result) { return !result; });
  return failed != results.end() ? *failed : sync_folder_of(file_of("any"));
}

// One that stays is removed when the recording is next opened.
void ChunkFolder::remove(const std::string& name) {
  std::error_code stays;
  fs::remove(file_of(name), stays);
}

void ChunkFolder::set_aside(const std::string& name) {
  std::error_code stays;
  fs::rename(file_of(name), folder_ / (name + ".damaged"), stays);
}

void ChunkFolder::remove_if_empty() const {
  std::error_code stays;
  fs::remove(folder_, stays);
}

void ChunkFolder::remove_all() const {
  std::error_code stays;
  fs::remove_all(folder_, stays);
}

}  // namespace framealign::media
