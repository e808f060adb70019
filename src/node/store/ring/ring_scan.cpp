#include "node/store/ring/ring_scan.h"

#include <algorithm>
#include <utility>

namespace framealign {
namespace {

constexpr size_t kFirstBatchesAtOnce = 256;
constexpr size_t kSegmentsAtOnce = 32;
constexpr size_t kSegmentsForWriting = 2;  // the newest and the oldest, which have the disk to themselves

}  // namespace

RingScan::RingScan(Host& host, SegmentReader& reader, uint64_t segments, Observer& observer)
    : host_(host), reader_(reader), observer_(observer), survey_(segments) {
  go_on();
}

void RingScan::go_on() {
  if (survey_ && !finished_) look_at_first_batches();
  if (!survey_ && !finished_) read_segments();
}

void RingScan::look_at_first_batches() {
  for (; !readings_.empty() && readings_.front().batches; readings_.pop_front()) {
    auto& [segment, batches] = readings_.front();
    BatchIndex* index = batches && !batches->empty() ? &batches->front().index : nullptr;
    if (index != nullptr) observer_.on_first_batch(*index);
    survey_->note(segment, index);
  }
  while (readings_.size() < kFirstBatchesAtOnce) {
    const std::optional<uint64_t> segment = survey_->next_to_read();
    if (!segment) break;
    reader_.read_first_batch(*segment, begin_reading(*segment));
  }
  if (!survey_->is_done()) return;
  RingSurvey::Findings findings = survey_->take_findings();
  survey_.reset();
  observer_.on_unused(findings.unused, findings.has_gaps);
  for (const ChapterDigest& digest : findings.chapters) observer_.on_chapter(digest);
  unread_ = std::move(findings.undescribed);
  std::ranges::sort(unread_, {}, [](const RingSurvey::Used& used) { return std::pair(used.newest, used.sequence); });
  if (!unread_.empty()) std::ranges::rotate(unread_, unread_.end() - 1);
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
