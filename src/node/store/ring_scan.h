#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "base/core/host.h"
#include "base/core/lifetime.h"
#include "node/store/ring_format.h"

namespace framealign {

// Finds the sound batches in a ring after a restart. It reads their indexes, and skips all but small payloads.
// It looks at each segment's first batch, and then reads the newest segment, and the rest from the oldest. So the ones
// that the ring writes to next are known first.
class RingScan {
 public:
  struct Batch {
    uint64_t offset = 0;
    BatchIndex index;
  };
  struct Observer {
    virtual ~Observer() = default;
    virtual void on_first_batch(uint64_t segment, const BatchIndex* index) = 0;        // null if the segment is unused
    virtual void on_segment(uint64_t segment, const std::vector<Batch>& batches) = 0;  // after every first batch
    virtual void on_scanned(Result<> result) = 0;
  };

  RingScan(Host& host, Disk& disk, Observer& observer);

  // Once a segment has been passed on: each that has not has a batch whose `newest` is at least this.
  ClusterTime unread_from() const { return passed_ < unread_.size() ? unread_[passed_].newest : ClusterTime::max(); }

 private:
  struct Used {
    ClusterTime newest{};  // this and `sequence`: of its first batch
    uint64_t sequence = 0;
    uint64_t segment = 0;
  };
  struct Walk {
    uint64_t segment = 0;
    uint64_t offset = segment * kSegmentBytes;  // of the next batch
    uint64_t end = offset + kSegmentBytes;
    uint64_t previous_checksum = 0;
    uint64_t needed = kBatchHeaderBytes;  // from `offset`, to get any further
    uint64_t read_ahead = 0;
    std::vector<Batch> batches;
    bool finished = false;
  };

  void go_on();
  void look_at_first_batches();
  void read_segments();
  void finish(Result<> result);
  void read_next(Walk& walk);
  Result<> advance(Walk& walk, ByteView bytes) const;

  Host& host_;
  Disk& disk_;
  Observer& observer_;
  uint64_t segments_ = disk_.size() / kSegmentBytes;
  uint64_t looked_at_ = 0;
  uint64_t usual_index_bytes_ = Disk::kBlockBytes;
  bool first_batches_only_ = true;
  bool finished_ = false;
  std::vector<Used> unread_;  // from `passed_` on
  size_t passed_ = 0;
  std::unique_ptr<Timer> timer_ = host_.make_timer([this] { go_on(); });
  std::deque<Walk> walks_;
  Lifetime lifetime_;
};

}  // namespace framealign
