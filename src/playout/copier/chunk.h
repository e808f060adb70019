#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/wire/range_set.h"

// A chunk keeps consecutive entries of one run that cannot go into a file yet. It never changes.
//
//   "FACH", version (4 bytes), the head's size (4), the head, the hash of all that (8), the entries, their hash (8)
namespace framealign {

// Enough to decide where a chunk's entries go, without reading them.
struct ChunkHead {
  struct Item {
    ClusterTime time{};
    bool may_begin = false;  // a decoder can start here, or it is no frame
    FRAMEALIGN_FIELDS(time, may_begin)
  };

  std::string log;
  Position first;
  std::vector<Item> items;
  FRAMEALIGN_FIELDS(log, first, items)

  static Item item_of(const EntryHeader& header);
  Range entries() const { return {first.run, first.index, first.index + items.size()}; }
  std::string file_name() const;
  static std::string prefix_of_files(const std::string& log);
};

inline constexpr size_t kMostChunkEntries = 4096;
inline constexpr size_t kMostChunkHeadBytes = size_t{64} << 10;

struct Chunk {
  ChunkHead head;
  std::vector<Entry> entries;

  static Chunk of(const std::string& log, std::vector<Entry> entries);
};

std::vector<std::byte> encode_chunk(const Chunk& chunk);
Result<ChunkHead> decode_chunk_head(ByteView start);  // its first kMostChunkHeadBytes are enough
Result<Chunk> decode_chunk(ByteView bytes);

// A folder of chunks.
class ChunkStore {
 public:
  virtual ~ChunkStore() = default;
  virtual Result<std::vector<std::string>> names() = 0;
  // One that has gone is empty. A failure says nothing about the chunk.
  virtual Result<std::vector<std::byte>> read(const std::string& name, size_t most_bytes) = 0;
  // They are durable once it returns. A crash leaves each one whole or absent.
  virtual Result<> write(std::span<const Chunk> chunks) = 0;
  virtual void remove(const std::string& name) = 0;
  virtual void set_aside(const std::string& name) = 0;  // a damaged one, which names() then leaves out
};

}  // namespace framealign
