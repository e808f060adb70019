#pragma once

#include <deque>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "core/lifetime.h"
#include "store/ring_scan.h"
#include "wire/range_set.h"

namespace framealign {

// Writes entries to disk in group commits, and reuses the oldest segment when it needs room. If the disk may grow,
// it makes it large enough for kDefaultHistory.
class Ring {
 public:
  struct Write {
    const std::string* camera = nullptr;  // outlives the ring
    uint32_t camera_id = 0;
    Entry entry;
    uint64_t writer = 0;  // this and `slot`: whom to tell
    uint32_t slot = 0;
    MachineTime queued_at;
    uint64_t offset = 0;  // set by the ring
  };

  struct Observer {
    virtual ~Observer() = default;
    // Returns the camera's id.
    virtual uint32_t on_found(const RecordSummary& record, uint64_t offset) = 0;
    virtual void on_recovered(Result<> result) = 0;
    virtual void on_committed(std::span<const Write> writes, const Result<>& result) = 0;
    virtual void on_overwriting(uint32_t camera_id, Range entries, uint64_t segment) = 0;
  };

  Ring(Host& host, Disk& disk, Observer& observer);

  bool has_room_for(const Entry& entry) const;
  void append(Write write);
  void commit();  // starts writing what is queued, unless a write is under way

  bool recovered() const { return recovered_; }
  Duration oldest_wait(MachineTime now) const;
  Duration commit_time() const { return commit_time_; }
  uint64_t capacity() const { return segments_.size() * kSegmentBytes; }
  uint64_t used() const { return order_.size() * kSegmentBytes; }
  uint64_t written() const { return written_; }
  // Orders places on the disk by when they were written.
  uint64_t written_before(uint64_t offset) const {
    return (segments_[offset / kSegmentBytes].sequence * kSegmentBytes) + (offset % kSegmentBytes);
  }
  uint32_t era() const { return era_; }
  ClusterTime newest() const { return newest_; }
  ClusterTime oldest() const;
  ClusterTime horizon() const { return horizon_; }
  ClusterTime at_risk() const { return at_risk_; }

 private:
  struct Stretch {
    uint32_t camera_id = 0;
    Range entries;
  };
  struct Segment {
    uint64_t sequence = 0;  // 0: unused
    uint64_t used = 0;
    uint64_t last_checksum = 0;
    ClusterTime oldest = ClusterTime::max();
    ClusterTime newest{};
    std::vector<Stretch> stretches;
  };

  void adopt(const RingScan::Batch& batch);
  void note_entry(Segment& segment, uint32_t camera_id, Position position, ClusterTime time);
  void finish_recovery(Result<> result);
  void open_segment();
  ClusterTime newest_within(size_t segments) const;
  void assess_risk();
  size_t count_that_fit(uint64_t room) const;
  std::vector<Bytes> lay_out(BatchIndex& index, uint64_t offset, uint64_t previous_checksum);
  void finish_commit(const BatchHeader& header, const Result<>& result);

  Host& host_;
  Disk& disk_;
  Observer& observer_;
  std::vector<Segment> segments_;
  std::deque<uint64_t> order_;  // the used segments, oldest first
  std::deque<uint64_t> unused_;
  std::vector<uint32_t> last_stretch_;  // by camera id: where its segment probably has it
  std::vector<Write> queue_;
  std::vector<Write> writing_;
  uint64_t queued_bytes_ = 0;  // in both
  uint64_t written_ = 0;
  MachineTime commit_started_;
  Duration commit_time_{};
  uint32_t era_ = 0;
  ClusterTime newest_{};
  ClusterTime horizon_{};
  ClusterTime at_risk_{};
  bool recovered_ = false;
  RingScan scan_;
  Lifetime lifetime_;
};

}  // namespace framealign
