#pragma once

#include <string>
#include <vector>

#include "base/wire/store_messages.h"
#include "base/wire/view.h"

// The ring is a file of segments, reused by the age of their frames. A segment holds batches, each from a block
// boundary:
//
//   BatchHeader, a list of RecordSummary, RingLabel, a list of Skip, a list of ChapterDigest, the off-air records,
//   and for each record its EntryHeader, its checksum, the payload.
//
// A batch's checksum is seeded with the one before it, so nothing left from an earlier lap can pass as its successor.
namespace framealign {

inline constexpr uint64_t kSegmentBytes = uint64_t{32} << 20;
inline constexpr Duration kBacklogAge = 10s;  // frames that trail the newest by less are never written out of turn
inline constexpr uint32_t kRingMagic = 0x47524146;  // "FARG"
inline constexpr uint32_t kRingVersion = 1;

// The first four fields keep their meaning in every version.
struct BatchHeader {
  uint64_t checksum = 0;  // of the rest of the first `index_bytes`
  uint32_t magic = kRingMagic;
  uint32_t version = kRingVersion;
  uint32_t index_bytes = 0;  // this header and the summaries
  uint32_t total_bytes = 0;
  uint64_t sequence = 0;  // of the segment
  uint64_t salt = 0;
  uint32_t era = 0;      // this and `horizon`: the highest that the store has known
  ClusterTime newest{};  // the same, but in a batch of repaired copies only the highest of those
  ClusterTime horizon{};
  FRAMEALIGN_FIELDS(checksum, magic, version, index_bytes, total_bytes, sequence, salt, era, newest, horizon)
};

struct RecordSummary {
  std::string camera;  // on the disk; before encoding and after decoding, its log's name
  Position position;
  ClusterTime bundle_time{};
  uint32_t payload_bytes = 0;
  bool key = false;
  FRAMEALIGN_FIELDS(camera, position, bundle_time, payload_bytes, key)
};

// Every batch repeats it, so no one bad block can lose it. Release 0.1.0 wrote none, which reads as zeros.
struct RingLabel {
  wire::Appended cluster;
  wire::Appended ring;  // random
  FRAMEALIGN_FIELDS(cluster, ring)
};

// Entries of one camera that follow each other.
struct Passage {
  Range entries;
  ClusterTime oldest{};
  ClusterTime newest{};
  uint32_t mean_payload_bytes = 0;
  ArrivalAge worst_age = kNoAge;
  FRAMEALIGN_FIELDS(entries, oldest, newest, mean_payload_bytes, worst_age)
};

struct CameraDigest {
  std::string camera;
  std::vector<Passage> passages;
  FRAMEALIGN_FIELDS(camera, passages)
};

struct SegmentDigest {
  uint64_t number = 0;
  uint64_t sequence = 0;
  ClusterTime oldest{};
  ClusterTime newest{};
  ClusterTime rank{};
  FRAMEALIGN_FIELDS(number, sequence, oldest, newest, rank)
};

// What some full segments hold, so that a start need not read them. It only saves time: nothing is lost with it.
struct ChapterDigest {
  std::vector<SegmentDigest> segments;
  std::vector<CameraDigest> cameras;
  FRAMEALIGN_FIELDS(segments, cameras)
};

struct BatchIndex {
  BatchHeader header;
  std::vector<RecordSummary> records;
  RingLabel label;
  wire::AppendedList<Skip> skips;  // of cluster time, without which a replay could not order two eras' frames
  wire::AppendedList<ChapterDigest> digests;  // only in a segment's first batch
  wire::AppendedList<uint32_t> off_air;       // places in `records`
  FRAMEALIGN_FIELDS(header, records, label, skips, digests, off_air)
};

inline const size_t kBatchHeaderBytes = wire::encoded_size(BatchHeader{});
inline const size_t kRecordHeaderBytes = wire::encoded_size(EntryHeader{}) + sizeof(uint64_t);

constexpr uint64_t whole_blocks(uint64_t bytes) {
  return (bytes + Disk::kBlockBytes - 1) / Disk::kBlockBytes * Disk::kBlockBytes;
}

size_t index_bytes_of_record(std::string_view log);
// Fills in the sizes and the checksum.
std::vector<std::byte> encode_batch_index(BatchIndex& index, uint64_t previous_checksum);
// Empty if no batch can start with these bytes and fit in `room`.
std::optional<BatchHeader> decode_batch_header(ByteView bytes, uint64_t room);
// Empty if it is torn, stale or corrupt. An error if it is sound, but from a release that this one cannot read.
Result<std::optional<BatchIndex>> decode_batch_index(ByteView bytes, uint64_t previous_checksum);

uint64_t record_seed(std::string_view log);  // of the checksums of its records
void append_record_header(std::vector<std::byte>& out, uint64_t seed, const EntryHeader& header);
// Empty unless these are the intact record of that camera and position.
std::optional<Entry> decode_record(ByteView header_bytes, Bytes payload, std::string_view camera, Position position);

}  // namespace framealign
