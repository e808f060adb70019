#include "platform/io/file_disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <array>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <cstring>
#include <numeric>

#include "platform/access/files.h"
#include "platform/io/file_identity.h"
#include "platform/io/payload_pool.h"
#include "platform/io/process_tuning.h"

namespace framealign::io {
namespace {

constexpr size_t kHugePageBytes = size_t{2} << 20;
constexpr size_t kWriteBytes = 2 * kHugePageBytes;
constexpr size_t kReadBytes = size_t{1} << 20;  // each reading thread keeps this much
// Reading through a gap this small is cheaper than a second request.
constexpr uint64_t kMaxGapBytes = uint64_t{64} << 10;

constexpr uint64_t block_floor(uint64_t offset) { return offset / Disk::kBlockBytes * Disk::kBlockBytes; }
constexpr uint64_t block_ceiling(uint64_t offset) { return block_floor(offset + Disk::kBlockBytes - 1); }

// Direct I/O needs aligned memory, and pins it page by page, so this asks for huge ones.
template <size_t Size>
std::span<std::byte> staging() {
  thread_local const auto owned = [] {
    constexpr size_t kAlignment = Size < kHugePageBytes ? Disk::kBlockBytes : kHugePageBytes;
    std::unique_ptr<void, void (*)(void*)> memory(std::aligned_alloc(kAlignment, Size), std::free);
    invariant(memory != nullptr);
    madvise(memory.get(), Size, MADV_HUGEPAGE);
    return memory;
  }();
  return {static_cast<std::byte*>(owned.get()), Size};
}

template <class Call>
Result<> transfer_all(Call call, int file, std::span<std::byte> buffer, uint64_t offset) {
  while (!buffer.empty()) {
    const ssize_t moved = call(file, buffer.data(), buffer.size(), static_cast<off_t>(offset));
    if (moved < 0 && errno == EINTR) continue;
    if (moved <= 0) return tl::unexpected(moved < 0 ? errno_text() : "the file ends early");
    buffer = buffer.subspan(static_cast<size_t>(moved));
    offset += static_cast<uint64_t>(moved);
  }
  return {};
}

uint64_t size_of(const std::vector<Bytes>& pieces) {
  return std::transform_reduce(pieces.begin(), pieces.end(), uint64_t{0}, std::plus(), std::mem_fn(&Bytes::size));
}

Result<> write_durably(int file, uint64_t offset, const std::vector<Bytes>& pieces) {
  const std::span<std::byte> buffer = staging<kWriteBytes>();
  size_t filled = 0;
  for (const Bytes& piece : pieces) {
    for (ByteView rest = piece.view(); !rest.empty();) {
      const size_t size = std::min(rest.size(), buffer.size() - filled);
      std::memcpy(&buffer[filled], rest.data(), size);
      rest = rest.subspan(size);
      filled += size;
      if (filled < buffer.size()) continue;
      if (auto written = transfer_all(pwrite, file, buffer, offset); !written) return written;
      offset += std::exchange(filled, 0);
    }
  }
  const std::span<std::byte> last = buffer.first(block_ceiling(filled));
  std::ranges::fill(last.subspan(filled), std::byte{0});
  if (auto written = transfer_all(pwrite, file, last, offset); !written) return written;
  if (fdatasync(file) != 0) return tl::unexpected(errno_text());
  return {};
}

// Serves extents in order of offset, reading neighbours in one request. Each gets a buffer of its own size.
class ExtentReader {
 public:
  ExtentReader(int file, uint64_t file_size, const std::vector<Disk::Extent>& extents)
      : file_(file), extents_(extents) {
    for (size_t index = 0; index < extents.size(); ++index) {
      if (extents[index].offset <= file_size && end_of(index) <= file_size) order_.push_back(index);
    }
    std::ranges::sort(order_, {}, [&](size_t index) { return extents[index].offset; });
  }

  std::vector<Bytes> read_all() {
    std::vector<Bytes> results(extents_.size());
    for (size_t rank = 0; rank < order_.size(); ++rank) results[order_[rank]] = read_one(rank);
    return results;
  }

 private:
  uint64_t end_of(size_t index) const { return extents_[index].offset + extents_[index].size; }

  Bytes read_one(size_t rank) {
    const Disk::Extent extent = extents_[order_[rank]];
    const uint64_t end = end_of(order_[rank]);
    auto buffer = allocate_payload(extent.size);
    for (uint64_t at = extent.offset; at < end;) {
      // One bad block should not cost the neighbours, so a failed request is tried again for this extent alone.
      if ((at < staged_from_ || at >= staged_end_) && !stage(at, end_of_neighbours(rank, at)) && !stage(at, end)) {
        return {};
      }
      const uint64_t size = std::min(end, staged_end_) - at;
      std::memcpy(buffer.get() + (at - extent.offset), &buffer_[at - staged_from_], size);
      at += size;
    }
    const ByteView view(buffer.get(), extent.size);
    return {std::move(buffer), view};
  }

  uint64_t end_of_neighbours(size_t rank, uint64_t from) const {
    uint64_t end = end_of(order_[rank]);
    for (const size_t index : std::span(order_).subspan(rank + 1)) {
      if (extents_[index].offset > end + kMaxGapBytes || end_of(index) > block_floor(from) + kReadBytes) break;
      end = std::max(end, end_of(index));
    }
    return end;
  }

  bool stage(uint64_t from, uint64_t end) {
    staged_from_ = staged_end_ = block_floor(from);
    const size_t size = std::min<uint64_t>(block_ceiling(end) - staged_from_, kReadBytes);
    if (!transfer_all(pread, file_, buffer_.first(size), staged_from_)) return false;
    staged_end_ += size;
    return true;
  }

  int file_;
  const std::vector<Disk::Extent>& extents_;
  std::vector<size_t> order_;
  std::span<std::byte> buffer_ = staging<kReadBytes>();
  uint64_t staged_from_ = 0;
  uint64_t staged_end_ = 0;
};

// XFS wants as much free space as a range is long, even where the file already has all of it. So a whole file is left
// alone, and one that a copy has made sparse is filled in small steps. Returns an errno, or 0.
int fill_holes(int file, uint64_t from, const struct stat& facts) {
  constexpr uint64_t kStepBytes = uint64_t{8} << 20;
  const auto size = static_cast<uint64_t>(facts.st_size);
  if (facts.st_blocks * S_BLKSIZE >= facts.st_size) return 0;
  int error = 0;
  for (; from < size && error == 0; from += kStepBytes)
    error = posix_fallocate(file, static_cast<off_t>(from), static_cast<off_t>(std::min(kStepBytes, size - from)));
  return error;
}

// Where a file system cannot reserve space, the C library rewrites a byte of each block. So `from` must be past all
// that is in use.
Result<uint64_t> reserve(int file, const std::filesystem::path& path, uint64_t from, uint64_t wanted) {
  struct stat old{};
  if (fstat(file, &old) != 0) return failure("cannot measure {}: {}", path.string(), errno_text());
  const uint64_t size = block_floor(std::max(wanted, static_cast<uint64_t>(old.st_size)));
  const off_t new_from = std::max(old.st_size, static_cast<off_t>(from));
  int error = fill_holes(file, from, old);
  if (error == 0 && std::cmp_less(new_from, size))
    error = posix_fallocate(file, new_from, static_cast<off_t>(size) - new_from);
  if (error != 0) {
    std::ignore = ftruncate(file, old.st_size);  // gives back only what the attempt took
    return failure("cannot reserve {} MiB for {}: {}", size >> 20, path.string(),
                   std::generic_category().message(error));
  }
  if (fsync(file) != 0) return failure("cannot sync {}: {}", path.string(), errno_text());
  return sync_folder_of(path).map([&] { return size; });
}

// A process can go on writing to a file that has been deleted, or grow one again that was cut, and hear of no error.
Result<> check_whole(int file, const std::string& path, uint64_t size) {
  struct stat opened{};
  struct stat named{};
  if (fstat(file, &opened) != 0) return {};  // a failing disk shows in its writes, and may recover
  const bool has_name = stat(path.c_str(), &named) == 0;
  if (opened.st_nlink == 0 || (has_name ? named.st_ino != opened.st_ino : errno == ENOENT)) {
    return failure("{} was deleted or replaced", path);
  }
  if (std::cmp_less(opened.st_size, size)) return failure("{} was truncated", path);
  return {};
}

Result<Bytes> read_side_file(const std::filesystem::path& file) {
  std::error_code reported_by_reading;
  if (!std::filesystem::exists(file, reported_by_reading) && !reported_by_reading) return Bytes();
  return read_file(file).map([](const std::string& text) { return Bytes::copy_of(bytes_of(text)); });
}

std::map<SideFile, Result<Bytes>> read_side_files(const std::filesystem::path& disk) {
  std::map<SideFile, Result<Bytes>> files;
  for (const SideFile which : {SideFile::facts, SideFile::catalog, SideFile::sources})
    files.emplace(which, read_side_file(side_file_of(disk, which)));
  return files;
}

class FileDisk final : public Disk {
 public:
  FileDisk(Loop& loop, std::string path, Descriptor file, uint64_t size, DiskSize allowed)
      : loop_(loop), path_(std::move(path)), file_(std::move(file)), size_(size), allowed_(allowed) {
    const Result<Bytes> facts = FileDisk::side_file(SideFile::facts);
    if (facts && was_overwritten(side_file_of(path_, SideFile::facts), facts->view())) renew_identity(file_.get());
  }
  FileDisk(const FileDisk&) = delete;
  FileDisk& operator=(const FileDisk&) = delete;

  ~FileDisk() override {
    readers_.stop();
    readers_.join();
    writer_.join();
  }

  uint64_t size() const override { return size_; }

  uint64_t file_identity() const override { return identity_of(file_.get()); }

  void verify(std::function<void(Result<>)> done) override {
    run(writer_, std::move(done), [this, size = size_] { return still_whole(size); });
  }

  uint64_t size_limit() const override {
    struct statvfs system{};
    if (size_ >= allowed_.at_most || fstatvfs(file_.get(), &system) != 0) return size_;
    return block_floor(allowed_.limit(size_, system.f_bavail * system.f_frsize));
  }

  void grow_by(uint64_t bytes) override {
    const uint64_t wanted = std::min(size_ + bytes, size_limit());
    if (wanted <= size_ || std::exchange(growing_, true)) return;
    const auto done = [this](const Result<uint64_t>& reserved) {
      size_ = reserved.value_or(size_);
      growth_problem_ = reserved ? "" : reserved.error();
      growing_ = false;
    };
    run<Result<uint64_t>>(readers_, done, [this, from = size_, wanted] {
      // Direct I/O would refuse those single bytes.
      const Descriptor buffered(open(fmt::format("/proc/self/fd/{}", file_.get()).c_str(), O_RDWR | O_CLOEXEC));
      return reserve(buffered.get(), path_, from, wanted);
    });
  }

  std::string growth_problem() const override { return growth_problem_; }

  void write(uint64_t offset, std::vector<Bytes> pieces, std::function<void(Result<>)> done) override {
    const uint64_t bytes = size_of(pieces);
    compose_and_write(offset, bytes, [pieces = std::move(pieces)] { return pieces; }, std::move(done));
  }

  void compose_and_write(uint64_t offset, uint64_t bytes, Compose compose,
                         std::function<void(Result<>)> done) override {
    invariant(offset % kBlockBytes == 0 && offset + bytes <= size_);
    run(writer_, std::move(done), [this, offset, bytes, size = size_, compose = std::move(compose)] {
      const std::vector<Bytes> pieces = compose();
      invariant(size_of(pieces) == bytes);
      return still_whole(size)
          .and_then([&] { return write_durably(file_.get(), offset, pieces); })
          .map_error([&](const std::string& error) { return fmt::format("cannot write to {}: {}", path_, error); });
    });
  }

  void read(std::vector<Extent> extents, std::function<void(std::vector<Bytes>)> done) override {
    run(readers_, std::move(done), [this, size = size_, extents = std::move(extents)] {
      return ExtentReader(file_.get(), size, extents).read_all();
    });
  }

  Result<Bytes> side_file(SideFile which) const override { return side_files_.at(which); }

  void read_side_file_again(SideFile which) override {
    run<Result<Bytes>>(
        readers_, [this, which](const Result<Bytes>& file) { side_files_.at(which) = file; },
        [this, which] { return read_side_file(side_file_of(path_, which)); });
  }

  void replace_side_file(SideFile which, Bytes contents, std::function<void(Result<>)> done) override {
    // Its syncs may wait for the whole file system, and commits must not wait for that.
    run(readers_, std::move(done), [this, which, contents = std::move(contents)] {
      const std::filesystem::path file = side_file_of(path_, which);
      Result<> written = write_private_file(file, text_of(contents.view()), IfExists::replace);
      if (written && which == SideFile::facts) seal(file, contents.view());
      return written;
    });
  }

 private:
  // On the writing thread. What was lost stays lost, even if the file regains its size.
  Result<> still_whole(uint64_t size) {
    if (whole_) whole_ = check_whole(file_.get(), path_, size);
    return whole_;
  }

  // The callback stays on the loop's thread, so that what it captured is never copied or destroyed on another.
  template <class Outcome, class Job>
  void run(asio::thread_pool& threads, std::function<void(Outcome)> done, Job job) {
    const auto outcome = std::make_shared<Outcome>();
    const uint64_t number = ++jobs_started_;
    callbacks_[number] = [outcome, done = std::move(done)] { done(std::move(*outcome)); };
    auto report = lifetime_.guard([this, number] { callbacks_.extract(number).mapped()(); });
    asio::post(threads, [&loop = loop_, outcome, job = std::move(job), report, reads = &threads == &readers_] {
      if (reads) give_way_to_other_threads();  // or a dozen of them would starve the loop for a recorder's sake
      *outcome = job();
      loop.post(report);
    });
  }

  Loop& loop_;
  std::string path_;
  Descriptor file_;
  uint64_t size_;
  DiskSize allowed_;
  std::map<SideFile, Result<Bytes>> side_files_ = read_side_files(path_);
  Result<> whole_;
  bool growing_ = false;
  std::string growth_problem_;
  std::map<uint64_t, Loop::Work> callbacks_;
  uint64_t jobs_started_ = 0;
  asio::thread_pool writer_{1};
  asio::thread_pool readers_{allowed_.readers};
  Lifetime lifetime_;
};

}  // namespace

std::filesystem::path side_file_of(const std::filesystem::path& disk, SideFile which) {
  if (which == SideFile::facts) return disk.string() + ".facts";
  return disk.string() + (which == SideFile::catalog ? ".catalog" : ".sources");
}

Result<std::unique_ptr<Disk>> open_file_disk(Loop& loop, const std::filesystem::path& path, DiskSize size) {
  Descriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file) return failure("cannot open {}: {}", path.string(), errno_text());
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) return failure("{} is in use by another process", path.string());
  for (const SideFile which : {SideFile::facts, SideFile::catalog}) {
    const std::filesystem::path side_file = side_file_of(path, which);
    if (lseek(file.get(), 0, SEEK_END) == 0 && unlink(side_file.c_str()) != 0 && errno != ENOENT)
      return failure("cannot remove {}, whose ring is gone: {}", side_file.string(), errno_text());
  }
  const Result<uint64_t> reserved = reserve(file.get(), path, 0, size.at_first);
  if (!reserved) return tl::unexpected(reserved.error());
  if (fcntl(file.get(), F_SETFL, O_DIRECT) != 0) {
    loop.log(Severity::info, fmt::format("{} cannot bypass the page cache, which costs some CPU", path.string()));
  }
  return std::make_unique<FileDisk>(loop, path.string(), std::move(file), *reserved, size);
}

}  // namespace framealign::io
