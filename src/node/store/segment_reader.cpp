#include "node/store/segment_reader.h"

#include <algorithm>
#include <utility>

namespace framealign {
namespace {

// Each batch says where the next one is, so a segment is a chain of reads. Reading through batches this small is
// cheaper than a request for each.
constexpr uint64_t kSmallBatchBytes = uint64_t{64} << 10;
constexpr uint64_t kMostReadAhead = uint64_t{1} << 20;

uint64_t room_for_index_after(const BatchHeader& header) {
  return whole_blocks(header.index_bytes + (header.index_bytes / 2));
}

}  // namespace

void SegmentReader::read(uint64_t segment, Done done) {
  read_next(walks_.insert(walks_.end(), {segment * kSegmentBytes, std::move(done), false, usual_index_bytes_}));
}

void SegmentReader::read_first_batch(uint64_t segment, Done done) {
  read_next(walks_.insert(walks_.end(), {segment * kSegmentBytes, std::move(done), true, usual_index_bytes_}));
}

void SegmentReader::read_next(std::list<Walk>::iterator walk) {
  const uint64_t size = std::min(std::max(walk->needed, walk->read_ahead), walk->end - walk->offset);
  const auto take = [this, walk, size](const std::vector<Bytes>& results) {
    Result<> advanced;
    if (results.front().empty()) {
      // A bad block among the payloads must not hide the indexes around it.
      walk->finished = size <= walk->needed;
      walk->read_ahead = 0;
    } else {
      advanced = advance(*walk, results.front().view());
    }
    if (advanced && !walk->finished) return read_next(walk);
    Walk ended = std::move(*walk);
    walks_.erase(walk);
    ended.done(advanced.map([&] { return std::move(ended.batches); }));
  };
  disk_.read({{walk->offset, static_cast<uint32_t>(size)}}, lifetime_.guard(take));
}

// Takes every batch whose index is within `bytes`.
Result<> SegmentReader::advance(Walk& walk, ByteView bytes) {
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
    if (index->digests.items.empty()) usual_index_bytes_ = room_for_index_after(*header);
    walk.batches.push_back({walk.offset, std::move(*index)});
    walk.offset += header->total_bytes;
    walk.previous_checksum = header->checksum;
    walk.needed = kBatchHeaderBytes;
    walk.read_ahead = header->total_bytes <= kSmallBatchBytes
                          ? std::clamp(2 * was_read, kSmallBatchBytes, kMostReadAhead)
                          : room_for_index_after(*header);
    walk.finished = walk.offset == walk.end || walk.first_only;
    bytes = bytes.subspan(std::min<size_t>(bytes.size(), header->total_bytes));
  }
  return {};
}

}  // namespace framealign
