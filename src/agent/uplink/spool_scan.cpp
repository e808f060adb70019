#include "agent/uplink/spool_scan.h"

#include <algorithm>

namespace framealign {

SpoolScan::SpoolScan(Disk& disk, std::function<void(Findings)> done) : disk_(disk), done_(std::move(done)) {
  invariant(disk.size() >= Disk::kBlockBytes);
  for (uint64_t start = 0; start < disk.size(); start += kSpoolSegmentBytes) {
    read_batch({start, std::min(start + kSpoolSegmentBytes, disk.size())});
  }
}

void SpoolScan::read(uint64_t offset, uint32_t size, const std::function<void(ByteView)>& then) {
  ++open_reads_;
  disk_.read({{offset, size}}, lifetime_.guard([this, then](const std::vector<Bytes>& pieces) {
    if (pieces.front().empty()) {
      ++findings_.damaged_batches;
    } else {
      then(pieces.front().view());
    }
    if (--open_reads_ > 0) return;
    drafts_.clear();
    done_(std::move(findings_));
  }));
}

void SpoolScan::read_batch(Cursor cursor) {
  if (cursor.offset + Disk::kBlockBytes > cursor.end) return;
  read(cursor.offset, Disk::kBlockBytes, [this, cursor](ByteView block) { on_head(cursor, block); });
}

void SpoolScan::on_head(Cursor cursor, ByteView block) {
  const SpoolHead head = wire::decode<SpoolHead>(block).value_or(SpoolHead{.magic = 0});
  const bool first = !cursor.lap;
  if (head.magic != kSpoolMagic) {
    const bool unwritten = std::ranges::all_of(block, [](std::byte byte) { return byte == std::byte{}; });
    findings_.strange_segments += first && !unwritten ? 1 : 0;
    return;
  }
  if (!first && head.lap != cursor.lap) return;
  findings_.own_segments += first ? 1 : 0;
  cursor.lap = head.lap;
  if (head.index_bytes <= block.size()) return on_index(cursor, head, block.first(head.index_bytes));
  if (head.index_bytes > cursor.end - cursor.offset) return on_index(cursor, head, {});
  read(cursor.offset, head.index_bytes, [this, cursor, head](ByteView bytes) { on_index(cursor, head, bytes); });
}

void SpoolScan::on_index(Cursor cursor, const SpoolHead& head, ByteView bytes) {
  const bool intact = SpoolIndex::intact(bytes);
  if (intact && head.version != kSpoolVersion) {
    findings_.other_version = head.version;
    return;
  }
  std::optional<SpoolIndex> index = intact ? wire::decode<SpoolIndex>(bytes) : std::nullopt;
  if (!index) {
    ++findings_.damaged_batches;
  } else if (index->records.empty()) {
    return;
  } else {
    uint64_t offset = cursor.offset + head.index_bytes;
    for (SpoolRecord& record : index->records) {
      const uint64_t start = std::exchange(offset, offset + record.payload_bytes);
      if (offset <= cursor.end && record.header.well_formed() && check_name(record.camera)) {
        take({std::move(record), std::min(start, cursor.end - 1), head.cluster});
      } else {
        ++findings_.damaged_batches;
      }
    }
  }
  // The size in a damaged head is most likely still right, and a wrong one leads to nothing that passes as a batch.
  if (head.total_bytes == 0 || head.total_bytes % Disk::kBlockBytes != 0) return;
  findings_.tails[cursor.offset / kSpoolSegmentBytes] = {cursor.offset % kSpoolSegmentBytes + head.total_bytes,
                                                         head.lap};
  cursor.offset += head.total_bytes;
  read_batch(cursor);
}

void SpoolScan::take(Found found) {
  const SpoolRecord& record = found.record;
  if (record.draft_at == 0) {
    if (is_draft(record.header)) drafts_.emplace(std::pair(found.offset, record.camera), findings_.entries.size());
    findings_.entries.push_back(std::move(found));
  } else if (const auto [draft, end] = drafts_.equal_range({record.draft_at, record.camera}); draft != end) {
    findings_.entries[draft->second].record.header = record.header;
    findings_.entries[draft->second].cluster = found.cluster;
    drafts_.erase(draft);
  }
}

}  // namespace framealign
