#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "agent/uplink/spool_format.h"
#include "agent/uplink/spool_reader.h"

namespace framealign {

// Reads the indexes of what earlier agents left in a spool. Payloads are checked when they are read back.
class SpoolScan {
 public:
  struct Found {
    SpoolRecord record;
    uint64_t offset = 0;
    uint64_t cluster = 0;
    uint64_t key = 0;
    WallTime time_of_day{};  // of its instant, if that was known
  };
  struct Tail {
    uint64_t used = 0;
    uint64_t lap = 0;
  };
  struct Findings {
    std::vector<Found> entries;
    std::vector<Found> corrections;
    std::map<size_t, Tail> tails;  // by segment: where its next batch would go
    size_t damaged_batches = 0;
    size_t own_segments = 0;  // these two: by how each begins
    size_t strange_segments = 0;
    std::optional<uint32_t> other_version;
  };

  SpoolScan(SpoolReader& reader, uint64_t file_bytes, std::function<void(Findings)> done);

 private:
  // What lies between the last whole batch and a cursor: nothing, what may be the end, or damage that has been counted.
  enum class Trail : uint8_t { unbroken, searching, damaged };
  struct Cursor {
    uint64_t offset = 0;
    uint64_t end = 0;
    std::optional<uint64_t> lap;  // of the segment's first whole batch
    Trail trail = Trail::unbroken;
  };

  void read(std::vector<Disk::Extent> extents, Duration patience, const SpoolReader::Done& then);
  void read_batch(Cursor cursor);
  void search_on(Cursor cursor);
  void on_head(Cursor cursor, ByteView block);
  void on_index(Cursor cursor, const SpoolHead& head, ByteView bytes);
  void note_damage(Cursor& cursor);
  void take_batch(const Cursor& cursor, SpoolIndex index);
  void take(Found found);

  SpoolReader& reader_;
  std::function<void(Findings)> done_;
  Findings findings_;
  std::multimap<std::pair<uint64_t, std::string>, size_t> drafts_;  // by offset and camera; empty frames share one
  size_t open_reads_ = 0;
};

}  // namespace framealign
