#include "playout/copier/memory_folder.h"

#include <algorithm>
#include <ranges>

namespace framealign {

Result<std::vector<std::string>> MemoryFolder::names() {
  const auto all = chunks_ | std::views::keys;
  return std::vector(all.begin(), all.end());
}

Result<std::vector<std::byte>> MemoryFolder::read(const std::string& name, size_t most_bytes) {
  if (reads_fail_) return failure("cannot read the chunk {}", name);
  const auto found = chunks_.find(name);
  if (found == chunks_.end()) return {};
  const ByteView start = ByteView(found->second).first(std::min(most_bytes, found->second.size()));
  return std::vector(start.begin(), start.end());
}

Result<> MemoryFolder::write(std::span<const Chunk> chunks) {
  for (const Chunk& chunk : chunks)
    chunk_bytes_written_ += (chunks_[chunk.head.file_name()] = encode_chunk(chunk)).size();
  return {};
}

Result<CameraRecord> MemoryFolder::open(const std::string& camera) {
  unwritten_.erase(camera);
  return records_[camera];
}

void MemoryFolder::take(const std::string& camera, size_t reel, const Handed& handed) {
  unwritten_[camera].push_back({reel, handed});
}

Result<> MemoryFolder::write(std::span<Cut> cuts, bool /*last*/) {
  for (Cut& cut : cuts) {
    if (cut.camera == refused_) {
      cut.written = failure("its file cannot be written");
      continue;
    }
    CameraRecord& record = records_[cut.camera];
    record.reels.resize(cut.through.size());
    record.lacks = cut.lacks;
    for (Frame& frame : std::exchange(unwritten_[cut.camera], {})) {
      record.reels.at(frame.reel).note(frame.handed);
      files_[frame.handed.log].push_back(std::move(frame));
    }
    cut.written = record.reels;
  }
  return {};
}

}  // namespace framealign
