#include "testbed/drill/ring_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <system_error>

#include "node/store/ring/ring_format.h"
#include "testbed/scenario/random.h"

namespace framealign::drill {
namespace {

namespace fs = std::filesystem;

// A copy is synced in small steps, so that no node's commit ever waits behind much of it.
constexpr off_t kCopyStepBytes = 4 << 20;
constexpr int kDamagedBlocks = 200;
constexpr auto kBlockBytes = static_cast<off_t>(Disk::kBlockBytes);

class File {
 public:
  File(const fs::path& path, int flags) : descriptor_(open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) {}
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File() {
    if (is_open()) close(descriptor_);
  }
  bool is_open() const { return descriptor_ >= 0; }
  int descriptor() const { return descriptor_; }

 private:
  int descriptor_;
};

struct Span {
  off_t begin = 0;
  off_t end = 0;
};

std::vector<Span> written_spans(const File& file) {
  std::vector<Span> spans;
  for (off_t at = 0; (at = lseek(file.descriptor(), at, SEEK_DATA)) >= 0; at = spans.back().end) {
    spans.push_back({at, lseek(file.descriptor(), at, SEEK_HOLE)});
  }
  return spans;
}

tl::unexpected<std::string> cannot(std::string_view action, const fs::path& path) {
  return failure("cannot {} {}: {}", action, path.string(), std::generic_category().message(errno));
}

bool copy_span(const File& from, const File& to, Span span) {
  for (off_t read_at = span.begin, write_at = span.begin; read_at < span.end;) {
    const auto step = static_cast<size_t>(std::min(kCopyStepBytes, span.end - read_at));
    if (copy_file_range(from.descriptor(), &read_at, to.descriptor(), &write_at, step, 0) <= 0) return false;
    if (fdatasync(to.descriptor()) != 0) return false;
  }
  return true;
}

bool damage_block(const File& file, off_t offset, Random& random) {
  std::array<uint64_t, Disk::kBlockBytes / sizeof(uint64_t)> block{};
  if (pread(file.descriptor(), block.data(), sizeof block, offset) != sizeof block) return false;
  if (random.chance(0.5)) {
    block.at(random.below(block.size())) ^= uint64_t{1} << random.below(64);
  } else {
    std::ranges::generate(block, [&] { return random.next(); });
  }
  return pwrite(file.descriptor(), block.data(), sizeof block, offset) == sizeof block;
}

// The part of that write's segment which this lap has yet to reach.
Span older_part_beside(const Disk::Extent& write, const std::vector<Disk::Extent>& writes) {
  const uint64_t segment = write.offset / kSegmentBytes;
  uint64_t reached = 0;
  for (const Disk::Extent& other : writes) {
    if (other.offset / kSegmentBytes == segment) reached = std::max(reached, other.offset + other.size);
  }
  return {(static_cast<off_t>(reached) + kBlockBytes - 1) / kBlockBytes * kBlockBytes,
          static_cast<off_t>((segment + 1) * kSegmentBytes)};
}

}  // namespace

Result<> copy_ring(const fs::path& ring, const fs::path& copy) {
  const File to(copy, O_WRONLY | O_CREAT | O_TRUNC);
  if (!to.is_open()) return cannot("create", copy);
  const File from(ring, O_RDONLY);
  if (!from.is_open()) return errno == ENOENT ? Result<>() : cannot("read", ring);
  // Reading ahead would make reserved space look written.
  posix_fadvise(from.descriptor(), 0, 0, POSIX_FADV_RANDOM);
  for (const Span span : written_spans(from)) {
    if (!copy_span(from, to, span)) return cannot("write", copy);
  }
  for (const File* file : {&from, &to}) posix_fadvise(file->descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  return {};
}

Result<> undo_writes(const fs::path& ring, const std::vector<Disk::Extent>& writes, double chance, uint64_t seed) {
  if (writes.empty()) return {};
  const File file(ring, O_RDWR);
  Random random(seed);
  for (const Disk::Extent& write : writes) {
    const Span older = older_part_beside(write, writes);
    const auto first = static_cast<off_t>(write.offset);
    for (off_t done = 0; done < write.size; done += kBlockBytes) {
      if (!random.chance(chance)) continue;
      std::array<char, Disk::kBlockBytes> block{};
      const off_t from = older.begin + done;
      if (from < older.end && pread(file.descriptor(), block.data(), block.size(), from) < 0)
        return cannot("read", ring);
      if (pwrite(file.descriptor(), block.data(), block.size(), first + done) != kBlockBytes)
        return cannot("write", ring);
    }
  }
  return {};
}

Result<> corrupt_ring(const fs::path& ring, uint64_t seed) {
  const File file(ring, O_RDWR);
  if (!file.is_open()) return errno == ENOENT ? Result<>() : cannot("open", ring);
  const std::vector<Span> spans = written_spans(file);
  Random random(seed);
  for (int count = 0; count < kDamagedBlocks && !spans.empty(); ++count) {
    const Span span = spans[random.below(spans.size())];
    const auto blocks = static_cast<uint64_t>(std::max<off_t>(1, (span.end - span.begin) / kBlockBytes));
    const off_t offset = span.begin + static_cast<off_t>(random.below(blocks)) * kBlockBytes;
    if (!damage_block(file, offset, random)) return cannot("write", ring);
  }
  return {};
}

}  // namespace framealign::drill
