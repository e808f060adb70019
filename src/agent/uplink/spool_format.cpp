#include "agent/uplink/spool_format.h"

namespace framealign {
namespace {

uint64_t checksum_of(ByteView index) { return hash_of(index.subspan(sizeof(SpoolHead::checksum))); }

}  // namespace

std::vector<std::byte> SpoolIndex::seal() {
  head.index_bytes = static_cast<uint32_t>(wire::encoded_size(*this));
  uint64_t total = head.index_bytes;
  for (const SpoolRecord& record : records) total += record.payload_bytes;
  head.total_bytes = static_cast<uint32_t>((total + Disk::kBlockBytes - 1) / Disk::kBlockBytes * Disk::kBlockBytes);
  std::vector<std::byte> bytes = wire::encode(*this);
  head.checksum = checksum_of(bytes);
  wire::encode_into(head.checksum, bytes.data());
  return bytes;
}

bool SpoolIndex::intact(ByteView bytes) {
  const auto head = wire::decode<SpoolHead>(bytes);
  return head && head->checksum == checksum_of(bytes);
}

}  // namespace framealign
