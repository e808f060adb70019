#include "node/store/ring_scan.h"

#include <algorithm>
#include <utility>

namespace framealign {
namespace {

constexpr size_t kSegmentsAtOnce = 32;
// Each batch says where the next one is, so a segment is a chain of reads. Reading through batches this small is
// cheaper than a request for each.
constexpr uint64_t kSmallBatchBytes = uint64_t{64} << 10;
constexpr uint64_t kMostReadAhead = uint64_t{1} << 20;

}  // namespace

RingScan::RingScan(Disk& disk, std::function<void(const Batch&)> on_batch, std::function<void(Result<>)> on_done)
    : disk_(disk), on_batch_(std::move(on_batch)), on_done_(std::move(on_done)) {
  pass_on_and_start_more();
}

void RingScan::pass_on_and_start_more() {
  for (; !walks_.empty() && walks_.front().finished; walks_.pop_front()) {
    for (const Batch& batch : walks_.front().batches) on_batch_(batch);
  }
  for (; walks_.size() < kSegmentsAtOnce && next_segment_ < disk_.size() / kSegmentBytes; ++next_segment_) {
    walks_.push_back({.offset = next_segment_ * kSegmentBytes, .end = (next_segment_ + 1) * kSegmentBytes});
    read_next(walks_.back());
  }
  if (walks_.empty()) std::exchange(on_done_, nullptr)({});
}

void RingScan::read_next(Walk& walk) {
  const uint64_t size = std::min(std::max(walk.needed, walk.read_ahead), walk.end - walk.offset);
  const auto take = [this, &walk, size](const std::vector<Bytes>& results) {
    if (!on_done_) return;
    if (results.front().empty()) {
      // A bad block among the payloads must not hide the indexes around it.
      walk.finished = size <= walk.needed;
      walk.read_ahead = 0;
    } else if (Result<> advanced = advance(walk, results.front().view()); !advanced) {
      return std::exchange(on_done_, nullptr)(std::move(advanced));
    }
    walk.finished ? pass_on_and_start_more() : read_next(walk);
  };
  disk_.read({{walk.offset, static_cast<uint32_t>(size)}}, lifetime_.guard(take));
}

// Takes every batch whose index is within `bytes`.
Result<> RingScan::advance(Walk& walk, ByteView bytes) {
  const uint64_t was_read = bytes.size();
  while (!walk.finished && bytes.size() >= walk.needed) {
    const uint64_t room = walk.end - walk.offset;
    const std::optional<BatchHeader> header = decode_batch_header(bytes, room);
    walk.finished = !header;
    if (!header) break;
    walk.needed = header->index_bytes;
    if (bytes.size() < walk.needed) break;

    Result<std::optional<BatchIndex>> decoded = decode_batch_index(bytes.first(walk.needed), walk.previous_checksum);
    if (!decoded) return tl::unexpected(decoded.error());
    std::optional<BatchIndex>& index = *decoded;
    walk.finished = !index || header->total_bytes > room;
    if (!index || walk.finished) break;
    walk.batches.push_back({walk.offset, std::move(*index)});
    walk.offset += header->total_bytes;
    walk.previous_checksum = header->checksum;
    walk.needed = kBatchHeaderBytes;
    walk.read_ahead = header->total_bytes <= kSmallBatchBytes
                          ? std::clamp(2 * was_read, kSmallBatchBytes, kMostReadAhead)
                          : whole_blocks(header->index_bytes + (header->index_bytes / 2));
    walk.finished = walk.offset == walk.end;
    bytes = bytes.subspan(std::min<size_t>(bytes.size(), header->total_bytes));
  }
  return {};
}

}  // namespace framealign
