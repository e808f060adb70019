#include "node/store/ring/segment_reader.h"

#include <algorithm>
#include <utility>

namespace framealign {
namespace {

// Each batch says where the next one is, so a segment is a chain of reads. Reading through batches this small is
// cheaper than a request for each.
constexpr uint64_t kSmallBatchBytes = uint64_t{64} << 10;
constexpr uint64_t kMostReadAhead = uint64_t{1} << 20;
constexpr int kMostRetries = 3;

bool is_blank(ByteView bytes) {
  return std::ranges::all_of(bytes, [](std::byte byte) { return byte == std::byte{0}; });
}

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
    if (!results.front().empty()) return go_on(walk, advance(*walk, results.front().view()));
    // A bad block among the payloads must not hide the indexes around it.
    walk->read_ahead = 0;
    if (size <= walk->needed && will_try_again(walk)) return;
    walk->broken = size <= walk->needed;
    go_on(walk);
  };
  disk_.read({{walk->offset, static_cast<uint32_t>(size)}}, lifetime_.guard(take));
}

// A read that fails proves no damage, unless it does so again and again on a disk that works.
bool SegmentReader::will_try_again(std::list<Walk>::iterator walk) {
  if (++walk->failed_reads > kMostRetries) return false;
  watch_.when_readable(lifetime_.guard([this, walk] { go_on(walk); }));
  return true;
}

void SegmentReader::go_on(std::list<Walk>::iterator walk, const Result<>& advanced) {
  if (walk->broken && walk->end - walk->offset <= Disk::kBlockBytes) walk->finished = true;
  if (advanced && !walk->finished) return walk->broken ? search(walk) : read_next(walk);
  Walk ended = std::move(*walk);
  walks_.erase(walk);
  ended.done(advanced.map([&] { return std::move(ended.batches); }));
}

// Nothing tells damage from the end of what this lap has written, but a later batch of the same lap.
void SegmentReader::search(std::list<Walk>::iterator walk) {
  std::vector<Disk::Extent> extents;
  for (uint64_t block = walk->offset; block < walk->end; block += Disk::kBlockBytes)
    extents.push_back({block, static_cast<uint32_t>(kBatchHeaderBytes)});
  disk_.read(std::move(extents), lifetime_.guard([this, walk](const std::vector<Bytes>& headers) {
    if (std::ranges::any_of(headers, &Bytes::empty) && will_try_again(walk)) return;
    resume(*walk, headers);
    go_on(walk);
  }));
}

// A batch is checked by the checksum of the one before it, so this goes to the second of two that follow each other.
void SegmentReader::resume(Walk& walk, const std::vector<Bytes>& headers) {
  const auto header_at = [&](size_t block) {
    const uint64_t room = (headers.size() - std::min(block, headers.size())) * Disk::kBlockBytes;
    const auto header = room > 0 ? decode_batch_header(headers[block].view(), room) : std::nullopt;
    const bool is_of_this_lap =
        header && (walk.batches.empty() || header->sequence == walk.batches.front().index.header.sequence);
    return is_of_this_lap ? header : std::nullopt;
  };
  for (size_t block = 0; block < headers.size(); ++block) {
    const std::optional<BatchHeader> header = header_at(block);
    const size_t next = block + (header ? header->total_bytes / Disk::kBlockBytes : 0);
    if (next == block || !header_at(next)) continue;
    walk.offset += next * Disk::kBlockBytes;
    walk.previous_checksum = header->checksum;
    walk.needed = kBatchHeaderBytes;
    walk.failed_reads = 0;
    walk.broken = false;
    walk.resumed = true;
    return;
  }
  walk.finished = true;
}

// Takes every batch whose index is within `bytes`.
Result<> SegmentReader::advance(Walk& walk, ByteView bytes) {
  const uint64_t was_read = bytes.size();
  while (!walk.finished && bytes.size() >= walk.needed) {
    const uint64_t room = walk.end - walk.offset;
    const std::optional<BatchHeader> header = decode_batch_header(bytes, room);
    walk.broken = !header;
    if (!header) {
      // Searching every unused segment would mean reading a new ring whole.
      walk.finished = room == kSegmentBytes && is_blank(bytes);
      break;
    }
    walk.needed = header->index_bytes;
    if (bytes.size() < walk.needed) break;

    Result<std::optional<BatchIndex>> decoded = decode_batch_index(bytes.first(walk.needed), walk.previous_checksum);
    if (!decoded && !walk.resumed) return tl::unexpected(decoded.error());
    std::optional<BatchIndex> index = std::move(decoded).value_or(std::nullopt);
    // A search may have led into a payload, whose sender could imitate all of a batch but the ring's random label.
    if (index && !walk.resumed) ring_label_ = std::max(ring_label_, index->label.ring.value);
    const bool is_imitation = index && walk.resumed && ring_label_ != 0 && index->label.ring.value != ring_label_;
    walk.broken = !index || is_imitation || header->total_bytes > room;
    if (!index || walk.broken) break;
    walk.failed_reads = 0;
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
