#include "playout/copier/chunk.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr std::string_view kMagic = "FACH";
constexpr uint32_t kVersion = 1;
constexpr size_t kHashBytes = sizeof(uint64_t);

struct Preamble {
  uint32_t version = kVersion;
  uint32_t head_bytes = 0;
  FRAMEALIGN_FIELDS(version, head_bytes)
};

bool ends_in_its_hash(ByteView bytes) {
  return bytes.size() >= kHashBytes &&
         wire::decode<uint64_t>(bytes.last(kHashBytes)) == hash_of(bytes.first(bytes.size() - kHashBytes));
}

bool well_formed(const ChunkHead& head) {
  return !head.log.empty() && head.first.run != 0 && head.first.index < uint64_t{1} << 62 && !head.items.empty() &&
         head.items.size() <= kMostChunkEntries &&
         std::ranges::all_of(head.items, plausible_time, &ChunkHead::Item::time);
}

Result<ChunkHead> take_head(ByteView& bytes) {
  if (!text_of(bytes).starts_with(kMagic)) return failure("it is no chunk");
  ByteView rest = bytes.subspan(kMagic.size());
  Preamble preamble;
  if (!wire::take(rest, preamble)) return failure("it is cut short");
  if (preamble.version != kVersion) return failure("it is from another version");
  if (preamble.head_bytes + kHashBytes > rest.size()) return failure("it is cut short");
  const size_t size = bytes.size() - rest.size() + preamble.head_bytes + kHashBytes;
  if (!ends_in_its_hash(bytes.first(size))) return failure("its head has a wrong checksum");
  std::optional<ChunkHead> head = wire::decode<ChunkHead>(rest.first(preamble.head_bytes));
  if (!head || !well_formed(*head)) return failure("its head is malformed");
  bytes = bytes.subspan(size);
  return std::move(*head);
}

}  // namespace

ChunkHead::Item ChunkHead::item_of(const EntryHeader& header) {
  return {header.bundle_time, header.key || header.kind == EntryKind::end};
}

std::string ChunkHead::prefix_of_files(const std::string& log) {
  return fmt::format("{:016x}-", hash_of(bytes_of(log)));
}

std::string ChunkHead::file_name() const {
  return fmt::format("{}{:x}-{}-{}", prefix_of_files(log), first.run, first.index, entries().end);
}

Chunk Chunk::of(const std::string& log, std::vector<Entry> entries) {
  invariant(!entries.empty() && entries.size() <= kMostChunkEntries);
  ChunkHead head{log, entries.front().header.position()};
  for (const Entry& entry : entries) {
    invariant(entry.header.position() == head.entries().limit());
    head.items.push_back(ChunkHead::item_of(entry.header));
  }
  return {std::move(head), std::move(entries)};
}

std::vector<std::byte> encode_chunk(const Chunk& chunk) {
  std::vector<std::byte> out(bytes_of(kMagic).begin(), bytes_of(kMagic).end());
  wire::append(out, Preamble{.head_bytes = static_cast<uint32_t>(wire::encoded_size(chunk.head))});
  wire::append(out, chunk.head);
  wire::append(out, hash_of(out));
  invariant(out.size() <= kMostChunkHeadBytes);
  const size_t body = out.size();
  for (const Entry& entry : chunk.entries) {
    const ByteView payload = entry.payload.view();
    wire::append(out, entry.header);
    wire::append(out, static_cast<uint32_t>(payload.size()));
    out.insert(out.end(), payload.begin(), payload.end());
  }
  wire::append(out, hash_of(ByteView(out).subspan(body)));
  return out;
}

Result<ChunkHead> decode_chunk_head(ByteView start) { return take_head(start); }

Result<Chunk> decode_chunk(ByteView bytes) {
  Result<ChunkHead> head = take_head(bytes);
  if (!head) return tl::unexpected(head.error());
  if (!ends_in_its_hash(bytes)) return failure("its frames have a wrong checksum");
  bytes = bytes.first(bytes.size() - kHashBytes);
  Chunk chunk{std::move(*head)};
  for (Position next = chunk.head.first; next != chunk.head.entries().limit(); ++next.index) {
    EntryHeader header;
    uint32_t size = 0;
    if (!wire::take(bytes, header) || !wire::take(bytes, size) || size > bytes.size() || !header.well_formed() ||
        header.position() != next) {
      return failure("its frames are malformed");
    }
    chunk.entries.push_back({header, Bytes::copy_of(bytes.first(size))});
    bytes = bytes.subspan(size);
  }
  return chunk;
}

}  // namespace framealign
