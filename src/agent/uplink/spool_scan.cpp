#include "agent/uplink/spool_scan.h"

#include <algorithm>

#include "agent/uplink/run_ids.h"
#include "base/wire/manifest.h"

namespace framealign {
namespace {

constexpr size_t kBlocksInASearch = 1024;

SpoolHead head_in(ByteView bytes) { return wire::decode<SpoolHead>(bytes).value_or(SpoolHead{.magic = 0}); }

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

void SpoolScan::read(std::vector<Disk::Extent> extents, Duration patience, const SpoolReader::Done& then) {
  ++open_reads_;
  const auto on_read = [this, then](std::vector<Bytes> pieces) {
    then(std::move(pieces));
    if (--open_reads_ > 0) return;
    drafts_.clear();
    done_(std::move(findings_));
  };
  reader_.read(std::move(extents), on_read, patience);
}

void SpoolScan::read_batch(Cursor cursor) {
  if (cursor.offset + Disk::kBlockBytes > cursor.end) return;
  read({{cursor.offset, Disk::kBlockBytes}}, SpoolReader::kPatience,
       [this, cursor](const std::vector<Bytes>& block) { on_head(cursor, block.front().view()); });
}

// Nothing marks where a segment's batches end, so only the lack of any later one shows that this is no damage.
void SpoolScan::search_on(Cursor cursor) {
  std::vector<Disk::Extent> heads;
  while (heads.size() < kBlocksInASearch && cursor.offset + 2 * Disk::kBlockBytes <= cursor.end) {
    cursor.offset += Disk::kBlockBytes;
    heads.push_back({cursor.offset, static_cast<uint32_t>(wire::encoded_size(SpoolHead{}))});
  }
  if (heads.empty()) return;
  cursor.trail = std::max(cursor.trail, Trail::searching);
  read(heads, 0s, [this, cursor, heads](const std::vector<Bytes>& pieces) mutable {
    const auto found = std::ranges::find_if(pieces, [&](const Bytes& piece) {
      const SpoolHead head = head_in(piece.view());
      return head.magic == kSpoolMagic && head.lap == cursor.lap.value_or(head.lap);
    });
    if (found == pieces.end()) return search_on(cursor);
    cursor.offset = heads[static_cast<size_t>(found - pieces.begin())].offset;
    read_batch(cursor);
  });
}

void SpoolScan::note_damage(Cursor& cursor) {
  findings_.damaged_batches += std::exchange(cursor.trail, Trail::damaged) == Trail::damaged ? 0 : 1;
}

void SpoolScan::on_head(Cursor cursor, ByteView block) {
  const SpoolHead head = head_in(block);
  const bool first = cursor.offset % kSpoolSegmentBytes == 0;
  const bool marks_free = first && head.lap == 0 && head.index_bytes == wire::encoded_size(SpoolIndex{});
  findings_.own_segments += marks_free || (first && head.magic == kSpoolMagic) ? 1 : 0;
  // Even if it is damaged, since all that lies behind it has been saved.
  if (marks_free && head.version == kSpoolVersion) return;
  if (head.magic != kSpoolMagic) {
    if (block.empty() || head.lap == cursor.lap) note_damage(cursor);
    if (first && std::ranges::any_of(block, [](std::byte byte) { return byte != std::byte{}; })) {
      ++findings_.strange_segments;
      cursor.trail = Trail::damaged;
    }
    return search_on(cursor);
  }
  if (head.index_bytes <= block.size()) return on_index(cursor, head, block.first(head.index_bytes));
  if (head.index_bytes > cursor.end - cursor.offset) return on_index(cursor, head, {});
  read({{cursor.offset, head.index_bytes}}, SpoolReader::kPatience,
       [this, cursor, head](const std::vector<Bytes>& index) { on_index(cursor, head, index.front().view()); });
}

void SpoolScan::on_index(Cursor cursor, const SpoolHead& head, ByteView bytes) {
  const bool intact = SpoolIndex::intact(bytes);
  if (intact && head.lap != cursor.lap.value_or(head.lap)) return search_on(cursor);
  if (intact && head.version != kSpoolVersion) {
    findings_.other_version = head.version;
    return;
  }
  std::optional<SpoolIndex> index = intact ? wire::decode<SpoolIndex>(bytes) : std::nullopt;
  if (!index || cursor.trail == Trail::searching) note_damage(cursor);
  if (!index) return search_on(cursor);
  if (index->records.empty()) return;
  take_batch(cursor, std::move(*index));
  if (head.total_bytes == 0 || head.total_bytes % Disk::kBlockBytes != 0) return;
  findings_.tails[cursor.offset / kSpoolSegmentBytes] = {cursor.offset % kSpoolSegmentBytes + head.total_bytes,
                                                         head.lap};
  read_batch({cursor.offset + head.total_bytes, cursor.end, head.lap});
}

void SpoolScan::take_batch(const Cursor& cursor, SpoolIndex index) {
  uint64_t offset = cursor.offset + index.head.index_bytes;
  std::vector<WallTime>& times_of_day = index.times_of_day.items;
  const bool drafts_have_places = !times_of_day.empty();
  times_of_day.resize(index.records.size());
  auto time_of_day = times_of_day.begin();
  for (SpoolRecord& record : index.records) {
    const WallTime wall = *time_of_day++;
    const uint64_t start = std::exchange(offset, offset + record.payload_bytes);
    if (offset <= cursor.end && record.header.well_formed() && check_log_name(record.camera) &&
        plausible_time(ClusterTime(wall.time_since_epoch()))) {
      if (is_draft(record.header) && !drafts_have_places) record.header.run = run_of_take(record.header.run);
      take({std::move(record), std::min(start, cursor.end - 1), index.head.cluster, index.key.value, wall});
    } else {
      ++findings_.damaged_batches;
    }
  }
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
