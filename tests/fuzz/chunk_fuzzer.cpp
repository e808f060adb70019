#include <algorithm>

#include "playout/copier/chunk.h"

// A recording's chunks, as they are and with their checksums mended, so that the parser behind those is reached.
namespace framealign::fuzz {
namespace {

constexpr size_t kPreambleBytes = 12;
constexpr size_t kHashBytes = sizeof(uint64_t);

void parse(ByteView bytes) {
  const Result<ChunkHead> head = decode_chunk_head(bytes);
  const Result<Chunk> chunk = decode_chunk(bytes);
  if (!chunk) return;
  invariant(head && head->entries() == chunk->head.entries() && chunk->entries.size() == head->items.size());
}

void mend_checksums(std::span<std::byte> bytes) {
  if (bytes.size() < kPreambleBytes) return;
  const size_t head_end = kPreambleBytes + wire::decode<uint32_t>(bytes.subspan(kPreambleBytes - 4)).value_or(0);
  if (head_end + (2 * kHashBytes) > bytes.size()) return;
  wire::encode_into(hash_of(bytes.first(head_end)), &bytes[head_end]);
  const std::span<std::byte> body = bytes.subspan(head_end + kHashBytes);
  wire::encode_into(hash_of(body.first(body.size() - kHashBytes)), body.last(kHashBytes).data());
}

}  // namespace
}  // namespace framealign::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const framealign::ByteView given = std::as_bytes(std::span(data, size));
  std::vector<std::byte> bytes(given.begin(), given.end());
  framealign::fuzz::parse(bytes);
  framealign::fuzz::mend_checksums(bytes);
  framealign::fuzz::parse(bytes);
  return 0;
}
