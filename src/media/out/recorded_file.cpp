#include "media/out/recorded_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <ranges>

#include "base/files/descriptor.h"
#include "base/files/durable.h"
#include "media/common/bit_reader.h"
#include "media/out/boxes.h"

namespace framealign::media {
namespace {

namespace fs = std::filesystem;
using Buffer = std::vector<std::byte>;

// A mark is a box's size, this, a Mark, and the hash of all that was written with it.
constexpr std::string_view kMarkType = "freeframealign mark";
constexpr size_t kSizeBytes = 4;
constexpr size_t kMarkHeader = kSizeBytes + kMarkType.size();
constexpr size_t kHashBytes = sizeof(uint64_t);
constexpr size_t kSpansInMark = 32;  // the checkpoint has the earlier ones
constexpr uint32_t kMostReels = 1 << 16;
constexpr size_t kPictureTypeWithin = 1024;  // of a file's start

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

// The types avc1 and hvc1 promise that the header has every parameter set. Their twins send readers to the pictures.
Result<> say_that_sets_vary(const fs::path& file) {
  const Result<Buffer> start = Descriptor::open(file, O_RDONLY).and_then([](const Descriptor& open) {
    return open.read_at(0, kPictureTypeWithin);
  });
  if (!start) return failure("{}: {}", file.string(), start.error());
  const size_t descriptions = text_of(*start).find("stsd");
  for (const auto& [fixed, varying] : {std::pair("avc1", "avc3"), std::pair("hvc1", "hev1")}) {
    if (const size_t at = text_of(*start).find(fixed, descriptions); at != std::string_view::npos)
      return apply(file, {at, {bytes_of(varying).begin(), bytes_of(varying).end()}});
  }
  return {};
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
    std::optional<Mark> mark =
        wire::decode<Mark>(all.first(all.size() - kHashBytes).subspan(write.mark - write.start + kMarkHeader));
    if (!mark || !well_formed(mark->file) || mark->reel >= kMostReels) return failure("it is from another version");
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

// Goes through a camera's parts from the last, since a mark vouches for its reel's earlier parts.
class Recovery {
 public:
  Recovery(const Destination& to, CameraState& camera) : to_(to), camera_(camera) {}

  Result<std::set<size_t>> run() {
    std::map<uint32_t, std::optional<size_t>> parts;  // with the reel that the checkpoint has in each
    for (size_t reel = 0; reel < camera_.reels.size(); ++reel) parts[camera_.reels[reel].file.reel.part] = reel;
    for (uint32_t part = camera_.last_part() + 1; is_there(to_.file_of(camera_.name, part)); ++part) parts[part];
    for (const auto& [part, reel] : parts | std::views::reverse) {
      const fs::path path = to_.file_of(camera_.name, part);
      if (part == 0 || !is_there(path) || (reel && marked_.contains(*reel))) continue;
      if (auto done = recover_part(path, reel); !done) return failure("{}: {}", path.string(), done.error());
    }
    return stuck_;
  }

 private:
  Result<> recover_part(const fs::path& path, std::optional<size_t> reel) {
    const uint64_t known = reel ? camera_.reels[*reel].file.bytes : 0;
    if (std::error_code error; reel && fs::file_size(path, error) < known) return recover_short_part(path, *reel);
    const Result<Descriptor> file = Descriptor::open(path, O_RDONLY);
    const Result<Tail> tail = file.and_then([&](const Descriptor& open) { return read_tail(open, known); });
    if (!tail) return tl::unexpected(tail.error());
    // Where the disk ignores case, the file may be another camera's.
    if (tail->mark && tail->mark->file.reel.camera == camera_.name) {
      reel = tail->mark->reel;
      if (!marked_.insert(*reel).second) return {};
      take(*tail->mark);
    } else if (known == 0) {
      const bool is_unfinished = marked_.empty() && !tail->mark && tail->is_one_write_at_most();
      return is_unfinished && ::unlink(path.c_str()) != 0 ? failure("{}", errno_text()) : Result<>();
    }
    if (!tail->is_one_write_at_most()) {
      stuck_.insert(*reel);
      return {};
    }
    return Descriptor::open(path, O_WRONLY).and_then([&](const Descriptor& open) {
      return open.cut_to(camera_.reels[*reel].file.bytes);
    });
  }

  // It has lost its end, as in a bad copy. What followed its last whole write is then fetched again.
  Result<> recover_short_part(const fs::path& path, size_t reel) {
    const Result<Descriptor> file = Descriptor::open(path, O_RDWR);
    const Result<Tail> tail = file.and_then([](const Descriptor& open) { return read_tail(open, 0); });
    if (!tail) return tl::unexpected(tail.error());
    if (!tail->mark || tail->mark->latest.spans.empty() || tail->mark->reel != reel) {
      stuck_.insert(reel);
      return {};
    }
    const Mark& mark = *tail->mark;
    std::erase_if(camera_.reels[reel].written.spans, [&](const Span& span) {
      const Span* last = mark.latest.current(span.log);
      return span.first_time > (last != nullptr ? last->last_time : mark.latest.spans.front().first_time);
    });
    take(mark);
    return file->cut_to(mark.file.bytes);
  }

  void take(const Mark& mark) {
    camera_.missing_pictures = std::max(camera_.missing_pictures, mark.missing_pictures);
    if (mark.noted_until != ClusterTime{}) return camera_.take_earlier_file(mark.file, mark.noted_until);
    if (camera_.reels.size() <= mark.reel) camera_.reels.resize(mark.reel + 1, {{.reel = {.camera = camera_.name}}});
    camera_.reels[mark.reel].file = mark.file;
    camera_.reels[mark.reel].written.catch_up_with(mark.latest);
  }

  const Destination& to_;
  CameraState& camera_;
  std::set<size_t> marked_;
  std::set<size_t> stuck_;
};

Result<> append_passage(const fs::path& path, uint64_t at, const Fragments::Writes& writes, bool sets_vary) {
  return append_to(path, at, writes.appended).and_then([&] {
    return sets_vary ? say_that_sets_vary(path) : Result<>();
  });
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

Result<> write_passages(const Destination& to, std::span<const CameraFileWriter::Passage> passages, size_t reel,
                        const CameraFileWriter::State& state, const Reel& written, CameraState& camera,
                        const fs::path& current_part_at) {
  if (camera.reels.size() <= reel) camera.reels.resize(reel + 1, {{.reel = {.camera = camera.name}}});
  const uint32_t last_part = camera.last_part();
  uint32_t part = camera.reels[reel].file.reel.part;
  FileState file = camera.reels[reel].file;
  file.reel = state;
  for (uint32_t passed_over = 0; const CameraFileWriter::Passage& passage : passages) {
    const bool is_elsewhere = !current_part_at.empty() && passage.part == camera.reels[reel].file.reel.part;
    const auto path = [&] {
      return is_elsewhere ? current_part_at : to.file_of(camera.name, passage.part + passed_over);
    };
    if (std::exchange(part, passage.part) != passage.part) {
      file.fragments = {};
      file.bytes = 0;
      for (; passage.part + passed_over <= last_part || is_there(path()); ++file.reel.part) ++passed_over;
    }
    Result<Fragments::Writes> writes = file.fragments.next(to.container, passage.layout, passage.samples);
    if (!writes) return failure("{}: {}", path().string(), writes.error());
    for (const Fragments::Patch& patch : writes->patches) {
      if (auto patched = apply(path(), patch); !patched) return patched;
    }
    if (&passage == &passages.back()) {
      add_mark(writes->appended,
               {file, {}, camera.missing_pictures, static_cast<uint32_t>(reel), written.latest(kSpansInMark)});
    }
    if (auto appended = append_passage(path(), file.bytes, *writes, passage.sets_vary); !appended) return appended;
    file.bytes += writes->appended.size();
  }
  camera.reels[reel] = {std::move(file), written};
  return {};
}

Result<std::set<size_t>> recover(const Destination& to, CameraState& camera) { return Recovery(to, camera).run(); }

}  // namespace framealign::media
