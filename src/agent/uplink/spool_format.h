#pragma once

#include <string>
#include <vector>

#include "base/wire/entry.h"

// A spool is a file of segments. A segment holds batches, each from a block boundary: a SpoolIndex, and then its
// records' payloads. A segment that begins with a batch of no records is free.
namespace framealign {

inline constexpr uint64_t kSpoolSegmentBytes = uint64_t{32} << 20;
inline constexpr uint32_t kSpoolMagic = 0x50534146;  // "FASP"
inline constexpr uint32_t kSpoolVersion = 1;

// The first four fields keep their meaning in every version.
struct SpoolHead {
  uint64_t checksum = 0;  // of the rest of the first `index_bytes`
  uint32_t magic = kSpoolMagic;
  uint32_t version = kSpoolVersion;
  uint32_t index_bytes = 0;
  uint32_t total_bytes = 0;
  uint64_t lap = 0;  // random for each use of a segment, so that what an earlier use left is not read
  uint64_t cluster = 0;
  FRAMEALIGN_FIELDS(checksum, magic, version, index_bytes, total_bytes, lap, cluster)
};

struct SpoolRecord {
  std::string camera;  // its log's name
  EntryHeader header;
  uint32_t payload_bytes = 0;
  uint64_t draft_at = 0;  // or else it has no payload, and replaces the header of the draft whose payload is there
  FRAMEALIGN_FIELDS(camera, header, payload_bytes, draft_at)
};

// As a record's `draft_at`: it has no payload, and replaces the header of the entry at its position, in any segment.
inline constexpr uint64_t kCorrection = UINT64_MAX;

// A frame that had no times yet. Its `capture` is the machine's time of day when it arrived.
inline bool is_draft(const EntryHeader& header) {
  return header.kind == EntryKind::unsynced && header.instant == ClusterTime{};
}

struct SpoolIndex {
  SpoolHead head;
  std::vector<SpoolRecord> records;
  wire::Appended key;  // stands for the agent's, if it has one
  // Of each record's instant, or zero. A batch without any is of a release whose drafts had no places yet.
  wire::AppendedList<WallTime> times_of_day;
  FRAMEALIGN_FIELDS(head, records, key, times_of_day)

  std::vector<std::byte> seal();       // fills in the sizes and the checksum
  static bool intact(ByteView bytes);  // the first `index_bytes` of a batch
};

}  // namespace framealign
