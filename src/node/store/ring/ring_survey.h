#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "node/store/ring/ring_format.h"

namespace framealign {

// Chooses which segments' first batches a start reads, and works out from them which digests are still good.
//
// A digest is written just after its chapter, so a chapter's first few segments lead to the digest before. The rest of
// a chapter need not be read: segments are reused in order of rank, so they are there while the first to go is.
class RingSurvey {
 public:
  struct Used {
    ClusterTime newest{};  // this and `sequence`: of its first batch
    uint64_t sequence = 0;
    uint64_t segment = 0;
  };
  struct Findings {
    std::vector<ChapterDigest> chapters;  // the good ones, by rank
    std::vector<Used> undescribed;
    std::vector<uint64_t> unused;
    bool has_gaps = false;  // a first lap takes the segments in order
  };

  explicit RingSurvey(uint64_t segments) : segments_(segments) {}

  std::optional<uint64_t> next_to_read();  // empty if that depends on reads that are under way, or if it is done
  void note(uint64_t segment, BatchIndex* first_batch);  // null if it is unused; this takes its digests
  bool is_done() const { return stage_ == Stage::done; }
  Findings take_findings();

 private:
  enum class Stage : uint8_t { sweeping, checking, done };
  struct Segment {
    bool is_asked = false;
    bool is_read = false;
    bool is_claimed = false;  // by a digest, which may be stale
    uint64_t sequence = 0;    // 0: unused
    ClusterTime newest{};
  };

  void take(ChapterDigest digest);
  bool agrees(const ChapterDigest& digest) const;
  std::optional<uint64_t> next_in_sweep();
  void queue_checks();
  void queue_all_of(const ChapterDigest& digest);

  std::vector<Segment> segments_;
  std::vector<ChapterDigest> digests_;
  std::deque<uint64_t> queue_;  // goes before the sweep
  uint64_t swept_ = 0;
  size_t under_way_ = 0;
  Stage stage_ = Stage::sweeping;
};

}  // namespace framealign
