#include "media/out/recorded_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <ranges>

#include "base/files/descriptor.h"
#include "base/files/durable.h"
#include "media/common/bit_reader.h"

namespace framealign::media {
namespace {

namespace fs = std::filesystem;
using Buffer = std::vector<std::byte>;

// A mark is a box's size, this, a Mark, and the hash of all that was written with it.
constexpr std::string_view kMarkType = "freeframealign mark";
constexpr size_t kSizeBytes = 4;
constexpr size_t kBoxHeader = 8;
constexpr size_t kMarkHeader = kSizeBytes + kMarkType.size();
constexpr size_t kHashBytes = sizeof(uint64_t);

void add_mark(Buffer& written, const Mark& mark) {
  const size_t size = kMarkHeader + wire::encoded_size(mark) + kHashBytes;
  for (const int shift : {24, 16, 8, 0}) written.push_back(static_cast<std::byte>(size >> shift));
  std::ranges::copy(bytes_of(kMarkType), std::back_inserter(written));
  wire::append(written, mark);
  wire::append(written, hash_of(written));
}

Result<> apply(const fs::path& file, const Fragments::Patch& patch) {
  return Descriptor::open(file, O_WRONLY)
      .and_then([&](const Descriptor& open) -> Result<> {
        if (::lseek(open.get(), static_cast<off_t>(patch.offset), SEEK_SET) < 0) return failure("{}", errno_text());
        return open.write(patch.bytes).and_then([&] { return open.sync(); });
      })
      .map_error([&](const std::string& why) { return fmt::format("{}: {}", file.string(), why); });
}

// What a file holds from some place on.
struct Tail {
  std::optional<Mark> mark;  // the last that is whole, with all that was written with it
  int heads = 0;             // of fragments, whole, after that mark
  int bodies = 0;

  // Any more has no marks because an earlier release or another program wrote it.
  bool is_one_write_at_most() const { return bodies <= std::min(heads, 1); }
};

struct MarkedWrite {
  uint64_t start = 0;
  uint64_t mark = 0;
  uint64_t end = 0;
};

// A power loss can leave a mark without the bytes before it.
Result<std::optional<Mark>> last_whole_mark(const Descriptor& file, const std::vector<MarkedWrite>& writes) {
  for (const MarkedWrite& write : writes | std::views::reverse) {
    const Result<Buffer> bytes = file.read_at(write.start, write.end - write.start);
    if (!bytes) return tl::unexpected(bytes.error());
    const ByteView all(*bytes);
    if (wire::decode<uint64_t>(all.last(kHashBytes)) != hash_of(all.first(all.size() - kHashBytes))) continue;
    std::optional<Mark> mark = wire::decode<Mark>(all.subspan(write.mark - write.start + kMarkHeader));
    if (!mark || !well_formed(mark->file)) return failure("it is from another version");
    mark->file.bytes = write.end;
    return mark;
  }
  return std::nullopt;
}

Result<Tail> read_tail(const Descriptor& file, uint64_t from) {
  const auto length = static_cast<uint64_t>(::lseek(file.get(), 0, SEEK_END));
  std::vector<MarkedWrite> writes;
  Tail tail;
  for (uint64_t at = from; at + kBoxHeader <= length;) {
    const Result<Buffer> header = file.read_at(at, std::min<uint64_t>(kMarkHeader, length - at));
    if (!header) return tl::unexpected(header.error());
    const uint64_t size = BitReader(*header).bits(32);
    const std::string_view type = text_of(*header).substr(kSizeBytes);
    const bool is_whole = size >= kBoxHeader && at + size <= length;
    // Other programs write sizes of 0 and 1, for "to the end" and "64 bits".
    if (type.starts_with("mdat") && (is_whole || size < kBoxHeader)) ++tail.bodies;
    if (!is_whole) break;
    if (type.starts_with("moof")) ++tail.heads;
    if (type == kMarkType && size > kMarkHeader + kHashBytes) {
      writes.push_back({writes.empty() ? from : writes.back().end, at, at + size});
      tail = {};
    }
    at += size;
  }
  return last_whole_mark(file, writes).map([&](std::optional<Mark> mark) {
    tail.mark = std::move(mark);
    return tail;
  });
}

bool is_there(const fs::path& file) {
  std::error_code reported_by_opening;
  return fs::exists(file, reported_by_opening);
}

Result<> recover_part(const Destination& to, uint32_t part, Recovery& found) {
  const fs::path path = to.file_of(found.mark.file.reel.camera, part);
  const uint64_t known = part == found.mark.file.reel.part ? found.mark.file.bytes : 0;
  const Result<Descriptor> file = Descriptor::open(path, O_RDONLY);
  const Result<Tail> tail = file.and_then([&](const Descriptor& open) { return read_tail(open, known); });
  if (!tail) return tl::unexpected(tail.error());
  // Where the disk ignores case, the file may be another camera's.
  const bool is_ours = tail->mark && tail->mark->file.reel.camera == found.mark.file.reel.camera;
  if (is_ours) found = {*tail->mark};
  if (is_ours || known > 0) {
    found.can_go_on = tail->is_one_write_at_most();
    if (!found.can_go_on) return {};
    return Descriptor::open(path, O_WRONLY).and_then([&](const Descriptor& open) {
      return open.cut_to(found.mark.file.bytes);
    });
  }
  if (!tail->mark && tail->is_one_write_at_most() && ::unlink(path.c_str()) != 0) return failure("{}", errno_text());
  return {};
}

}  // namespace

Result<> append_to(const fs::path& file, uint64_t length, ByteView bytes) {
  const auto append = [&](const Descriptor& open) {
    return open.cut_to(length).and_then([&] {
      // Readers refuse a whole file for half a fragment.
      return open.write(bytes).and_then([&] { return open.sync(); }).or_else([&](const std::string& /*why*/) {
        std::ignore = length == 0 ? ::unlink(file.c_str()) : ::ftruncate(open.get(), static_cast<off_t>(length));
      });
    });
  };
  const Result<> written = Descriptor::open(file, O_WRONLY | (length == 0 ? O_CREAT | O_EXCL : 0)).and_then(append);
  if (!written) return failure("{}: {}", file.string(), written.error());
  // A new file's name must be on the disk before a checkpoint that counts on it.
  return length == 0 ? sync_folder_of(file) : Result<>();
}

Result<> write_passages(const Destination& to, uint32_t part, std::span<const CameraFileWriter::Passage> passages,
                        Mark& mark) {
  FileState& file = mark.file;
  for (uint32_t passed_over = 0; const CameraFileWriter::Passage& passage : passages) {
    const auto path = [&] { return to.file_of(file.reel.camera, passage.part + passed_over); };
    if (std::exchange(part, passage.part) != passage.part) {
      file.fragments = {};
      file.bytes = 0;
      for (; is_there(path()); ++file.reel.part) ++passed_over;
    }
    Result<Fragments::Writes> writes = file.fragments.next(to.container, passage.layout, passage.samples);
    if (!writes) return tl::unexpected(writes.error());
    for (const Fragments::Patch& patch : writes->patches) {
      if (auto patched = apply(path(), patch); !patched) return patched;
    }
    if (&passage == &passages.back()) add_mark(writes->appended, mark);
    if (auto appended = append_to(path(), file.bytes, writes->appended); !appended) return appended;
    file.bytes += writes->appended.size();
  }
  return {};
}

Result<Recovery> recover(const Destination& to, Mark checkpoint) {
  const std::string camera = checkpoint.file.reel.camera;
  const uint32_t first = checkpoint.file.reel.part;
  Recovery found{std::move(checkpoint)};
  std::vector<uint32_t> parts;
  for (uint32_t part = std::max(first, 1U); part == first || is_there(to.file_of(camera, part)); ++part) {
    if (is_there(to.file_of(camera, part))) parts.push_back(part);
  }
  // From the last, since a mark there vouches for the parts before it.
  for (const uint32_t part : parts | std::views::reverse) {
    if (part < found.mark.file.reel.part) break;
    const Result<> recovered = recover_part(to, part, found);
    if (!recovered) return failure("{}: {}", to.file_of(camera, part).string(), recovered.error());
  }
  return found;
}

}  // namespace framealign::media
