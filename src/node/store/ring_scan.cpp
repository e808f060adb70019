#include "node/store/ring_scan.h"

namespace framealign {
namespace {

constexpr size_t kSegmentsAtOnce = 128;

}  // namespace

RingScan::RingScan(Disk& disk, std::function<void(const Batch&)> on_batch, std::function<void(Result<>)> on_done)
    : disk_(disk), on_batch_(std::move(on_batch)), on_done_(std::move(on_done)) {
  start_next_segments();
}

void RingScan::start_next_segments() {
  for (const Walk& walk : walks_) {
    for (const Batch& batch : walk.batches) on_batch_(batch);
  }
  walks_.clear();
  for (; walks_.size() < kSegmentsAtOnce && next_segment_ < disk_.size() / kSegmentBytes; ++next_segment_) {
    walks_.push_back({.offset = next_segment_ * kSegmentBytes, .end = (next_segment_ + 1) * kSegmentBytes});
  }
  if (walks_.empty()) {
    on_done_({});
  } else {
    read_next();
  }
}

void RingScan::read_next() {
  std::vector<Disk::Extent> extents;
  for (const Walk& walk : walks_) {
    if (walk.finished) continue;
    extents.push_back(
        {walk.offset, walk.index_bytes > 0 ? walk.index_bytes : static_cast<uint32_t>(kBatchHeaderBytes)});
  }
  if (extents.empty()) {
    start_next_segments();
    return;
  }
  disk_.read(std::move(extents), lifetime_.guard([this](const std::vector<Bytes>& results) {
    auto result = results.begin();
    for (Walk& walk : walks_) {
      if (walk.finished) continue;
      if (auto advanced = advance(walk, (result++)->view()); !advanced) {
        on_done_(advanced);
        return;
      }
    }
    read_next();
  }));
}

Result<> RingScan::advance(Walk& walk, ByteView bytes) {
  const uint64_t room = walk.end - walk.offset;
  if (walk.index_bytes == 0) {
    const auto header = decode_batch_header(bytes, room);
    walk.finished = !header;
    if (header) walk.index_bytes = header->index_bytes;
    return {};
  }
  return decode_batch_index(bytes, walk.previous_checksum).map([&](std::optional<BatchIndex> index) {
    walk.finished = !index || index->header.total_bytes > room;
    if (!index || walk.finished) return;
    const BatchHeader header = index->header;
    walk.batches.push_back({walk.offset, std::move(*index)});
    walk.offset += header.total_bytes;
    walk.previous_checksum = header.checksum;
    walk.index_bytes = 0;
    walk.finished = walk.offset == walk.end;
  });
}

}  // namespace framealign
