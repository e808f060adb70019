#include "node/store/ring_scan.h"

#include <algorithm>
#include <utility>

namespace framealign {
namespace {

constexpr size_t kSegmentsAtOnce = 32;
constexpr size_t kSegmentsForWriting = 2;  // the newest and the oldest, which have the disk to themselves
// Each batch says where the next one is, so a segment is a chain of reads. Reading through batches this small is
// cheaper than a request for each.
constexpr uint64_t kSmallBatchBytes = uint64_t{64} << 10;
constexpr uint64_t kMostReadAhead = uint64_t{1} << 20;

uint64_t room_for_index_after(const BatchHeader& header) {
  return whole_blocks(header.index_bytes + (header.index_bytes / 2));
}

}  // namespace

RingScan::RingScan(Host& host, Disk& disk, Observer& observer) : host_(host), disk_(disk), observer_(observer) {
  go_on();
}

void RingScan::go_on() {
  if (first_batches_only_ && !finished_) look_at_first_batches();
  if (!first_batches_only_ && !finished_) read_segments();
}

void RingScan::look_at_first_batches() {
  for (; !walks_.empty() && walks_.front().finished; walks_.pop_front()) {
    const Walk& walk = walks_.front();
    observer_.on_first_batch(walk.segment, walk.batches.empty() ? nullptr : &walk.batches.front().index);
    if (walk.batches.empty()) continue;
    const BatchHeader& header = walk.batches.front().index.header;
    unread_.push_back({header.newest, header.sequence, walk.segment});
    usual_index_bytes_ = room_for_index_after(header);
  }
  while (walks_.size() < kSegmentsAtOnce && looked_at_ < segments_)
    read_next(walks_.emplace_back(Walk{.segment = looked_at_++, .read_ahead = usual_index_bytes_}));
  if (!walks_.empty()) return;
  first_batches_only_ = false;
  std::ranges::sort(unread_, {}, [](const Used& used) { return std::pair(used.newest, used.sequence); });
  if (!unread_.empty()) std::ranges::rotate(unread_, unread_.end() - 1);
}

// One segment in each turn, since live frames may be passing meanwhile.
void RingScan::read_segments() {
  if (!walks_.empty() && walks_.front().finished) {
    ++passed_;
    observer_.on_segment(walks_.front().segment, walks_.front().batches);
    walks_.pop_front();
    timer_->set(host_.now());
  }
  const size_t at_once = passed_ < kSegmentsForWriting ? kSegmentsForWriting : kSegmentsAtOnce;
  while (walks_.size() < at_once && passed_ + walks_.size() < unread_.size())
    read_next(walks_.emplace_back(Walk{unread_[passed_ + walks_.size()].segment}));
  if (walks_.empty()) finish({});
}

void RingScan::finish(Result<> result) {
  finished_ = true;
  observer_.on_scanned(std::move(result));
}

void RingScan::read_next(Walk& walk) {
  const uint64_t size = std::min(std::max(walk.needed, walk.read_ahead), walk.end - walk.offset);
  const auto take = [this, &walk, size](const std::vector<Bytes>& results) {
    if (finished_) return;
    if (results.front().empty()) {
      // A bad block among the payloads must not hide the indexes around it.
      walk.finished = size <= walk.needed;
      walk.read_ahead = 0;
    } else if (Result<> advanced = advance(walk, results.front().view()); !advanced) {
      return finish(std::move(advanced));
    }
    walk.finished ? go_on() : read_next(walk);
  };
  disk_.read({{walk.offset, static_cast<uint32_t>(size)}}, lifetime_.guard(take));
}

// Takes every batch whose index is within `bytes`.
Result<> RingScan::advance(Walk& walk, ByteView bytes) const {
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
                          : room_for_index_after(*header);
    walk.finished = walk.offset == walk.end || first_batches_only_;
    bytes = bytes.subspan(std::min<size_t>(bytes.size(), header->total_bytes));
  }
  return {};
}

}  // namespace framealign
