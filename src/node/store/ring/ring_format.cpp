#include "node/store/ring/ring_format.h"

#include "base/wire/manifest.h"

namespace framealign {
namespace {

constexpr size_t kChecksumBytes = sizeof(uint64_t);

uint64_t total_bytes_of(const BatchIndex& index) {
  uint64_t total = index.header.index_bytes;
  for (const RecordSummary& record : index.records) total += kRecordHeaderBytes + record.payload_bytes;
  return whole_blocks(total);
}

// Programs that read a ring know a frame by its camera, and need not know of logs.
void name_cameras(BatchIndex& index) {
  for (uint32_t place = 0; place < index.records.size(); ++place) {
    std::string& name = index.records[place].camera;
    if (!is_off_air_log(name)) continue;
    name.resize(camera_of_log(name).size());
    index.off_air.items.push_back(place);
  }
}

bool name_logs(BatchIndex& index) {
  for (const uint32_t place : std::exchange(index.off_air.items, {})) {
    if (place >= index.records.size() || is_off_air_log(index.records[place].camera)) return false;
    RecordSummary& record = index.records[place];
    record.camera = log_name(record.camera, record.position.run, false);
  }
  return true;
}

}  // namespace

size_t index_bytes_of_record(std::string_view log) {
  return wire::encoded_size(RecordSummary{}) + camera_of_log(log).size() + (is_off_air_log(log) ? sizeof(uint32_t) : 0);
}

std::vector<std::byte> encode_batch_index(BatchIndex& index, uint64_t previous_checksum) {
  name_cameras(index);
  index.header.index_bytes = static_cast<uint32_t>(wire::encoded_size(index));
  index.header.total_bytes = static_cast<uint32_t>(total_bytes_of(index));
  std::vector<std::byte> bytes = wire::encode(index);
  index.header.checksum = hash_of(ByteView(bytes).subspan(kChecksumBytes), previous_checksum);
  wire::encode_into(index.header.checksum, bytes.data());
  return bytes;
}

std::optional<BatchHeader> decode_batch_header(ByteView bytes, uint64_t room) {
  auto header = wire::decode<BatchHeader>(bytes);
  if (header &&
      (header->magic != kRingMagic || header->index_bytes < kBatchHeaderBytes || header->index_bytes > room)) {
    header.reset();
  }
  return header;
}

Result<std::optional<BatchIndex>> decode_batch_index(ByteView bytes, uint64_t previous_checksum) {
  const auto header = wire::decode<BatchHeader>(bytes);
  if (!header || header->checksum != hash_of(bytes.subspan(kChecksumBytes), previous_checksum)) return std::nullopt;
  if (header->version != kRingVersion) {
    return failure("the ring has format version {}, and this release reads version {}; upgrade, or use another folder",
                   header->version, kRingVersion);
  }
  auto index = wire::decode<BatchIndex>(bytes);
  if (index && (index->header.total_bytes != total_bytes_of(*index) || !name_logs(*index))) index.reset();
  return index;
}

uint64_t record_seed(std::string_view log) { return hash_of(bytes_of(camera_of_log(log))); }

void append_record_header(std::vector<std::byte>& out, uint64_t seed, const EntryHeader& header) {
  const size_t start = out.size();
  wire::append(out, header);
  wire::append(out, hash_of(ByteView(out).subspan(start), seed));
}

std::optional<Entry> decode_record(ByteView header_bytes, Bytes payload, std::string_view camera, Position position) {
  Entry entry{.payload = std::move(payload)};
  uint64_t checksum = 0;
  ByteView rest = header_bytes;
  if (!wire::take(rest, entry.header) || !wire::take(rest, checksum) ||
      checksum != hash_of(header_bytes.first(kRecordHeaderBytes - kChecksumBytes), record_seed(camera)) ||
      entry.header.position() != position || !entry.header.well_formed() || !entry.intact()) {
    return std::nullopt;
  }
  return entry;
}

}  // namespace framealign
