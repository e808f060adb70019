#include "node/store/ring/ring_survey.h"

#include <algorithm>
#include <ranges>

namespace framealign {
namespace {

constexpr uint64_t kSweeps = 256;          // side by side, so that each soon meets a digest
constexpr size_t kLeadingSegments = 4;     // of a chapter
constexpr size_t kOldestChapters = 2;      // where a failed write may have let a later segment go first
constexpr uint64_t kReadsInASegment = 16;  // roughly, to walk one that no digest describes

auto order_of_reuse(const SegmentDigest& segment) { return std::pair(segment.rank, segment.sequence); }

auto order_of_chapters(const ChapterDigest& digest) {
  return order_of_reuse(std::ranges::min(digest.segments, {}, order_of_reuse));
}

}  // namespace

std::optional<uint64_t> RingSurvey::next_to_read() {
  while (stage_ != Stage::done) {
    std::optional<uint64_t> next;
    if (!queue_.empty()) {
      next = queue_.front();
      queue_.pop_front();
    } else if (next = next_in_sweep(); !next) {
      if (under_way_ > 0) break;
      queue_checks();
      stage_ = queue_.empty() ? Stage::done : Stage::checking;
    }
    if (!next || std::exchange(segments_[*next].is_asked, true)) continue;
    ++under_way_;
    return next;
  }
  return std::nullopt;
}

std::optional<uint64_t> RingSurvey::next_in_sweep() {
  const uint64_t stride = (segments_.size() + kSweeps - 1) / kSweeps;
  while (swept_ < stride * kSweeps) {
    const uint64_t segment = (swept_ % kSweeps * stride) + (swept_ / kSweeps);
    ++swept_;
    if (segment < segments_.size() && !segments_[segment].is_claimed) return segment;
  }
  return std::nullopt;
}

void RingSurvey::note(uint64_t segment, BatchIndex* first_batch) {
  --under_way_;
  segments_[segment].is_read = true;
  if (first_batch == nullptr) return;
  segments_[segment].sequence = first_batch->header.sequence;
  segments_[segment].newest = first_batch->header.newest;
  for (ChapterDigest& digest : first_batch->digests.items) take(std::move(digest));
}

void RingSurvey::take(ChapterDigest digest) {
  const auto is_possible = [this](const SegmentDigest& each) {
    return each.number < segments_.size() && each.sequence != 0;
  };
  if (digest.segments.empty() || !std::ranges::all_of(digest.segments, is_possible)) return;
  queue_.push_back(std::ranges::min(digest.segments, {}, order_of_reuse).number);
  for (size_t place = 0; place < digest.segments.size(); ++place) {
    const SegmentDigest& segment = digest.segments[place];
    segments_[segment.number].is_claimed = true;
    const bool may_go_out_of_turn = segment.rank - segment.newest >= kBacklogAge;
    if (place < kLeadingSegments || may_go_out_of_turn) queue_.push_back(segment.number);
  }
  digests_.push_back(std::move(digest));
}

bool RingSurvey::agrees(const ChapterDigest& digest) const {
  return std::ranges::all_of(digest.segments, [this](const SegmentDigest& each) {
    return !segments_[each.number].is_read || segments_[each.number].sequence == each.sequence;
  });
}

void RingSurvey::queue_all_of(const ChapterDigest& digest) {
  for (const SegmentDigest& segment : digest.segments) {
    if (!segments_[segment.number].is_asked) queue_.push_back(segment.number);
  }
}

// Leaves the queue empty once nothing that is unread is in doubt.
void RingSurvey::queue_checks() {
  std::erase_if(digests_, [this](const ChapterDigest& digest) { return !agrees(digest); });
  std::ranges::sort(digests_, {}, order_of_chapters);
  for (const ChapterDigest& digest : digests_ | std::views::take(kOldestChapters)) queue_all_of(digest);

  std::vector<uint64_t> described(segments_.size());  // their sequences
  for (const ChapterDigest& digest : digests_) {
    for (const SegmentDigest& segment : digest.segments) {
      const uint64_t other = std::exchange(described[segment.number], segment.sequence);
      if (other != 0 && other != segment.sequence) queue_.push_back(segment.number);
    }
  }
  uint64_t undescribed = 0;
  uint64_t unread = 0;
  for (uint64_t number = 0; number < segments_.size(); ++number) {
    undescribed += described[number] == 0 && segments_[number].sequence != 0 ? 1 : 0;
    unread += segments_[number].is_asked ? 0 : 1;
  }
  // Their digests may be anywhere, as after a start that had to make many at once.
  const bool is_worth_a_search = undescribed * kReadsInASegment > unread;
  for (uint64_t number = 0; number < segments_.size(); ++number) {
    if (!segments_[number].is_asked && (described[number] == 0 || is_worth_a_search)) queue_.push_back(number);
  }
}

RingSurvey::Findings RingSurvey::take_findings() {
  Findings findings;
  std::vector<bool> is_described(segments_.size());
  const auto is_taken = [&](const SegmentDigest& segment) -> bool { return is_described[segment.number]; };
  for (ChapterDigest& digest : digests_) {
    if (std::ranges::any_of(digest.segments, is_taken)) continue;
    for (const SegmentDigest& segment : digest.segments) is_described[segment.number] = true;
    findings.chapters.push_back(std::exchange(digest, {}));
  }
  // One of two digests that overlap is left out, and the rest of its segments are walked.
  for (const ChapterDigest& digest : digests_) {
    for (const SegmentDigest& each : digest.segments) {
      Segment& segment = segments_[each.number];
      if (!segment.is_read) std::tie(segment.sequence, segment.newest) = std::pair(each.sequence, ClusterTime{});
    }
  }
  for (uint64_t number = 0; number < segments_.size(); ++number) {
    const Segment& segment = segments_[number];
    if (!is_described[number] && segment.sequence == 0) {
      findings.unused.push_back(number);
      continue;
    }
    findings.has_gaps |= !findings.unused.empty();
    if (!is_described[number]) findings.undescribed.push_back({segment.newest, segment.sequence, number});
  }
  return findings;
}

}  // namespace framealign
