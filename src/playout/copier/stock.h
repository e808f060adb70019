#pragma once

#include <map>
#include <memory>
#include <optional>

#include "playout/copier/chunk.h"
#include "playout/copier/period.h"

namespace framealign {

// One log's entries that have been fetched and not yet handed on. Each is in memory, in a chunk, or both.
class Stock {
 public:
  void add(Entry entry, MachineTime now);
  void add_chunk(const ChunkHead& head, const RangeSet& handed);

  const RangeSet& entries() const { return entries_; }
  RangeSet in_chunks() const;  // also those that have been taken
  size_t bytes_in_memory() const { return bytes_; }
  ClusterTime time_of(Position position) const { return items_.at(position).facts.time; }
  std::optional<Position> first_that_may_begin(Range range) const;

  // If its chunk is damaged, that is set aside, and the stock no longer has any of it. One that cannot be read stays.
  Result<Entry> take(Position position, ChunkStore& store);

  // All of the period that are only in memory, if any of them came by `came_by`. They count as kept after add_chunk().
  std::vector<Chunk> chunks_to_write(const std::string& log, const Period& period, MachineTime came_by) const;
  void free_memory();  // of those that are in chunks
  void remove_chunks_within(const RangeSet& written, ChunkStore& store);

 private:
  struct Item {
    ChunkHead::Item facts;
    bool is_in_chunk = false;
  };
  struct Fetched {
    Entry entry;
    MachineTime came_at;
  };

  void remember(Entry entry, MachineTime now);
  void erase_from_memory(Position position);
  void erase(Position position);
  Result<> load_chunk_with(Position position, ChunkStore& store);

  std::map<Position, Item> items_;
  std::map<Position, Fetched> in_memory_;
  std::map<std::string, Range> chunks_;
  RangeSet entries_;  // of items_
  size_t bytes_ = 0;
};

// Tells the user of it, in one sentence.
std::string damaged_chunk_text(const std::string& name, const std::string& why);

}  // namespace framealign
