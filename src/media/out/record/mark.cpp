#include "media/out/record/mark.h"

#include <unistd.h>

#include <ranges>

#include "media/common/bit_reader.h"
#include "media/out/mp4/boxes.h"

namespace framealign::media {
namespace {

using Buffer = std::vector<std::byte>;

// A mark is a box's size, this, a Mark, and the hash of all that was written with it.
constexpr std::string_view kMarkType = "freeframealign mark";
constexpr size_t kSizeBytes = 4;
constexpr size_t kMarkHeader = kSizeBytes + kMarkType.size();
constexpr size_t kHashBytes = sizeof(uint64_t);
constexpr uint32_t kMostReels = 1 << 16;

struct MarkedWrite {
  uint64_t start = 0;
  uint64_t mark = 0;
  uint64_t end = 0;
};

// A power loss can leave a mark without the bytes before it.
Result<std::optional<Mark>> last_whole_mark(const Descriptor& file, const std::vector<MarkedWrite>& writes) {
  for (const MarkedWrite& write : writes | std::views::reverse) {
    Result<Buffer> bytes = file.read_at(write.start, write.end - write.start);
    if (!bytes) return tl::unexpected(bytes.error());
    if (const auto length = write.start == 0 ? Fragments::place_of_length(*bytes) : std::nullopt)
      std::ranges::fill(std::span(*bytes).subspan(*length, sizeof(uint64_t)), std::byte{});
    const ByteView all(*bytes);
    if (wire::decode<uint64_t>(all.last(kHashBytes)) != hash_of(all.first(all.size() - kHashBytes))) continue;
    std::optional<Mark> mark =
        wire::decode<Mark>(all.first(all.size() - kHashBytes).subspan(write.mark - write.start + kMarkHeader));
    if (!mark || !well_formed(mark->file) || mark->reel >= kMostReels) return failure("it is from another version");
    mark->file.bytes = write.end;
    for (PartContents& part : mark->parts) part.reel = mark->reel;
    if (!mark->parts.empty()) mark->parts.back().bytes = write.end;
    mark->counts.resize(kMaxTracks, TrackClock::kNever);
    for (size_t track = 0; track < kMaxTracks; ++track) mark->file.reel.tracks[track].counted = mark->counts[track];
    return mark;
  }
  return std::nullopt;
}

}  // namespace

void add_mark(Buffer& written, Mark mark) {
  for (const auto& track : mark.file.reel.tracks) mark.counts.push_back(track.counted);
  const size_t size = kMarkHeader + wire::encoded_size(mark) + kHashBytes;
  for (const int shift : {24, 16, 8, 0}) written.push_back(static_cast<std::byte>(size >> shift));
  std::ranges::copy(bytes_of(kMarkType), std::back_inserter(written));
  wire::append(written, mark);
  wire::append(written, hash_of(written));
}

Reel as_it_was(Reel written, const Mark& mark) {
  std::erase_if(written.spans, [&](const Span& span) {
    const Span* last = mark.latest.current(span.log);
    if (last != nullptr && last->entries.run == span.entries.run) return span.entries.first > last->entries.first;
    return span.first_time > (last != nullptr ? last->last_time : mark.latest.spans.front().first_time);
  });
  written.catch_up_with(mark.latest);
  return written;
}

Result<Tail> read_tail(const Descriptor& file, uint64_t from, uint64_t until) {
  const off_t end = ::lseek(file.get(), 0, SEEK_END);
  if (end < 0) return failure("{}", errno_text());
  const auto length = std::min(static_cast<uint64_t>(end), until);
  std::vector<MarkedWrite> writes;
  Tail tail;
  for (uint64_t at = from; at + kBoxHeader <= length;) {
    const Result<Buffer> header = file.read_at(at, std::min<uint64_t>(kMarkHeader, length - at));
    if (!header) return tl::unexpected(header.error());
    const uint64_t size = BitReader(*header).bits(32);
    const std::string_view type = text_of(*header).substr(kSizeBytes);
    const bool is_whole = size >= kBoxHeader && at + size <= length;
    // Other programs write sizes of 0 and 1, for "to the end" and "64 bits". An empty body ends a plain file's header.
    if (type.starts_with("mdat") && size != kBoxHeader && (is_whole || size < kBoxHeader)) ++tail.bodies;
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

}  // namespace framealign::media
