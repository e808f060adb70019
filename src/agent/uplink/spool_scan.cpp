#include "agent/uplink/spool_scan.h"

#include <algorithm>

#include "agent/uplink/run_ids.h"
#include "base/wire/manifest.h"

namespace framealign {
namespace {

// Earlier releases told one take's drafts from another's by the time of day, in nanoseconds.
RunId run_of_take(uint64_t take) { return first_run_at(moment_of(ClusterTime(Duration(take))), take); }

}  // namespace

SpoolScan::SpoolScan(SpoolReader& reader, uint64_t file_bytes, std::function<void(Findings)> done)
    : reader_(reader), done_(std::move(done)) {
  invariant(file_bytes >= Disk::kBlockBytes);
  for (uint64_t start = 0; start < file_bytes; start += kSpoolSegmentBytes) {
    read_batch({start, std::min(start + kSpoolSegmentBytes, file_bytes)});
  }
}

void SpoolScan::read(Cursor cursor, uint32_t size, const std::function<void(ByteView)>& then) {
  ++open_reads_;
  const auto on_read = [this, then](const std::vector<Bytes>& pieces) {
    then(pieces.front().view());
    if (--open_reads_ > 0) return;
    drafts_.clear();
    done_(std::move(findings_));
  };
  reader_.read({{cursor.offset, size}}, on_read, cursor.searching ? 0s : SpoolReader::kPatience);
}

void SpoolScan::read_batch(Cursor cursor) {
  if (cursor.offset + Disk::kBlockBytes > cursor.end) return;
  read(cursor, Disk::kBlockBytes, [this, cursor](ByteView block) { on_head(cursor, block); });
}

void SpoolScan::search_on(Cursor cursor) {
  findings_.damaged_batches += std::exchange(cursor.searching, true) ? 0 : 1;
  cursor.offset += Disk::kBlockBytes;
  read_batch(cursor);
}

void SpoolScan::on_head(Cursor cursor, ByteView block) {
  const SpoolHead head = wire::decode<SpoolHead>(block).value_or(SpoolHead{.magic = 0});
  const bool first = !cursor.lap;
  if (block.empty() || (cursor.searching && head.magic != kSpoolMagic)) return search_on(cursor);
  if (head.magic != kSpoolMagic) {
    const bool unwritten = std::ranges::all_of(block, [](std::byte byte) { return byte == std::byte{}; });
    findings_.strange_segments += first && !unwritten ? 1 : 0;
    return;
  }
  if (!first && head.lap != cursor.lap) return;
  findings_.own_segments += first ? 1 : 0;
  cursor.lap = head.lap;
  cursor.searching = false;
  if (head.index_bytes <= block.size()) return on_index(cursor, head, block.first(head.index_bytes));
  if (head.index_bytes > cursor.end - cursor.offset) return on_index(cursor, head, {});
  read(cursor, head.index_bytes, [this, cursor, head](ByteView bytes) { on_index(cursor, head, bytes); });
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
    std::vector<WallTime>& times_of_day = index->times_of_day.items;
    const bool drafts_have_places = !times_of_day.empty();
    times_of_day.resize(index->records.size());
    auto time_of_day = times_of_day.begin();
    for (SpoolRecord& record : index->records) {
      const WallTime wall = *time_of_day++;
      const uint64_t start = std::exchange(offset, offset + record.payload_bytes);
      if (offset <= cursor.end && record.header.well_formed() && check_log_name(record.camera) &&
          plausible_time(ClusterTime(wall.time_since_epoch()))) {
        if (is_draft(record.header) && !drafts_have_places) record.header.run = run_of_take(record.header.run);
        take({std::move(record), std::min(start, cursor.end - 1), head.cluster, index->key.value, wall});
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
  if (record.draft_at == kCorrection) {
    findings_.corrections.push_back(std::move(found));
  } else if (record.draft_at == 0) {
    if (is_draft(record.header)) drafts_.emplace(std::pair(found.offset, record.camera), findings_.entries.size());
    findings_.entries.push_back(std::move(found));
  } else if (const auto [draft, end] =
                 drafts_.equal_range({record.draft_at, std::string(camera_of_log(record.camera))});
             draft != end) {
    findings_.entries[draft->second].record.camera = record.camera;
    findings_.entries[draft->second].record.header = record.header;
    findings_.entries[draft->second].cluster = found.cluster;
    drafts_.erase(draft);
  }
}

}  // namespace framealign
