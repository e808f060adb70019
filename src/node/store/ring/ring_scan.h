#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "node/store/ring/ring_survey.h"
#include "node/store/ring/segment_reader.h"

namespace framealign {

// Finds what a ring holds after a restart. It looks at segments' first batches, where it also finds the digests of
// chapters. Of the segments that none describes, it reads the newest, and then the rest from the oldest. So the ones
// that the ring writes to next are known first.
class RingScan {
 public:
  struct Observer {
    virtual ~Observer() = default;
    virtual void on_first_batch(const BatchIndex& index) = 0;
    virtual void on_unused(const std::vector<uint64_t>& segments, bool has_gaps) = 0;
    // After those, each used segment comes to one of these two.
    virtual void on_chapter(const ChapterDigest& digest) = 0;
    virtual void on_segment(uint64_t segment, const std::vector<SegmentReader::Batch>& batches) = 0;
    virtual void on_scanned(Result<> result) = 0;
  };

  RingScan(Host& host, SegmentReader& reader, uint64_t segments, Observer& observer);

  // Once a segment has been passed on: each that has not has a batch whose `newest` is at least this.
  ClusterTime unread_from() const { return passed_ < unread_.size() ? unread_[passed_].newest : ClusterTime::max(); }

 private:
  struct Reading {
    uint64_t segment = 0;
    std::optional<std::vector<SegmentReader::Batch>> batches;
  };

  void go_on();
  void look_at_first_batches();
  void read_segments();
  SegmentReader::Done begin_reading(uint64_t segment);
  void finish(Result<> result);

  Host& host_;
  SegmentReader& reader_;
  Observer& observer_;
  std::optional<RingSurvey> survey_;  // until the first batches have been looked at
  bool finished_ = false;
  std::vector<RingSurvey::Used> unread_;  // from `passed_` on
  size_t passed_ = 0;
  std::unique_ptr<Timer> timer_ = host_.make_timer([this] { go_on(); });
  std::deque<Reading> readings_;
};

}  // namespace framealign
