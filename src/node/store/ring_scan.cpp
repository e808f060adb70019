#include "node/store/ring_scan.h"

#include <algorithm>
#include <utility>

namespace framealign {
namespace {

constexpr size_t kFirstBatchesAtOnce = 256;
constexpr size_t kSegmentsAtOnce = 32;
constexpr size_t kSegmentsForWriting = 2;  // the newest and the oldest, which have the disk to themselves

}  // namespace

RingScan::RingScan(Host& host, SegmentReader& reader, uint64_t segments, Observer& observer)
    : host_(host), reader_(reader), observer_(observer), segments_(segments) {
  go_on();
}

void RingScan::go_on() {
  if (first_batches_only_ && !finished_) look_at_first_batches();
  if (!first_batches_only_ && !finished_) read_segments();
}

void RingScan::look_at_first_batches() {
  for (; !readings_.empty() && readings_.front().batches; readings_.pop_front()) {
    auto& [segment, batches] = readings_.front();
    BatchIndex* index = batches && !batches->empty() ? &batches->front().index : nullptr;
    observer_.on_first_batch(segment, index);
    if (index == nullptr) continue;
    unread_.push_back({index->header.newest, index->header.sequence, segment});
    std::ranges::move(index->digests.items, std::back_inserter(digests_));
  }
  for (; readings_.size() < kFirstBatchesAtOnce && looked_at_ < segments_; ++looked_at_)
    reader_.read_first_batch(looked_at_, begin_reading(looked_at_));
  if (!readings_.empty()) return;
  first_batches_only_ = false;
  pass_on_chapters();
  std::ranges::sort(unread_, {}, [](const Used& used) { return std::pair(used.newest, used.sequence); });
  if (!unread_.empty()) std::ranges::rotate(unread_, unread_.end() - 1);
}

// A digest is good while all its segments are the ones that it was made from.
void RingScan::pass_on_chapters() {
  std::vector<uint64_t> undescribed(segments_);  // their sequences
  for (const Used& used : unread_) undescribed[used.segment] = used.sequence;
  const auto is_there = [&](const SegmentDigest& segment) {
    return segment.number < segments_ && segment.sequence != 0 && undescribed[segment.number] == segment.sequence;
  };
  std::erase_if(digests_, [](const ChapterDigest& digest) { return digest.segments.empty(); });
  std::ranges::sort(digests_, {}, [](const ChapterDigest& digest) { return digest.segments.front().rank; });
  for (const ChapterDigest& digest : std::exchange(digests_, {})) {
    if (!std::ranges::all_of(digest.segments, is_there)) continue;
    for (const SegmentDigest& segment : digest.segments) undescribed[segment.number] = 0;
    observer_.on_chapter(digest);
  }
  std::erase_if(unread_, [&](const Used& used) { return undescribed[used.segment] != used.sequence; });
}

// One segment in each turn, since live frames may be passing meanwhile.
void RingScan::read_segments() {
  if (!readings_.empty()) {
    if (const auto& [segment, batches] = readings_.front(); batches) {
      ++passed_;
      observer_.on_segment(segment, *batches);
      readings_.pop_front();
      timer_->set(host_.now());
    }
  }
  const size_t at_once = passed_ < kSegmentsForWriting ? kSegmentsForWriting : kSegmentsAtOnce;
  while (readings_.size() < at_once && passed_ + readings_.size() < unread_.size()) {
    const uint64_t segment = unread_[passed_ + readings_.size()].segment;
    reader_.read(segment, begin_reading(segment));
  }
  if (readings_.empty()) finish({});
}

SegmentReader::Done RingScan::begin_reading(uint64_t segment) {
  return [this, &reading = readings_.emplace_back(Reading{segment})](SegmentReader::Batches batches) {
    if (finished_) return;
    if (!batches) return finish(tl::unexpected(batches.error()));
    reading.batches = std::move(*batches);
    go_on();
  };
}

void RingScan::finish(Result<> result) {
  finished_ = true;
  observer_.on_scanned(std::move(result));
}

}  // namespace framealign
