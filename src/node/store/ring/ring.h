#pragma once

#include <array>
#include <deque>
#include <list>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/core/lifetime.h"
#include "base/wire/range_set.h"
#include "node/store/index/log_index.h"
#include "node/store/ring/outgoing_batch.h"
#include "node/store/ring/ring_owner.h"
#include "node/store/ring/ring_scan.h"
#include "time/clock/era_change.h"

namespace framealign {

// Writes entries to disk in group commits, and reuses the segment with the oldest frames when it needs room. If the
// disk may grow, it makes it large enough for kDefaultHistory, and for all that recordings lack. After a start, it
// writes while it is still being read.
class Ring : private RingScan::Observer {
 public:
  // Repair brings old frames. They get segments of their own, so that they do not outlast newer ones.
  enum class Origin : uint8_t { agent, repair };

  using Write = RingWrite;

  struct Stretch {
    uint32_t camera_id = 0;
    Range entries;
  };
  struct Segment {
    uint64_t sequence = 0;  // 0: unused
    uint64_t used = 0;      // this and the next: with the commits that are under way
    OutgoingBatch::Checksum last_checksum;
    ClusterTime oldest = ClusterTime::max();
    ClusterTime newest{};
    ClusterTime rank{};  // the highest `newest` in its batches' headers
    uint64_t entries = 0;
    std::vector<Stretch> stretches;
    bool shelved = false;       // so those two are empty
    ClusterTime first_rank{};   // `newest` in its first batch's header; on a shelf since the start, its rank
    bool is_of_copies = false;  // repair has opened it since the start
  };

  struct Observer {
    virtual ~Observer() = default;
    virtual uint32_t id_of_found(const std::string& camera) = 0;
    virtual void on_found(uint32_t camera_id, Position first, std::span<const Held> entries) = 0;
    virtual void on_found_again(uint32_t camera_id, Position first, std::span<const Held> entries) = 0;  // by load()
    virtual void on_found_shelved(const ChapterDigest& digest) = 0;
    virtual void on_new_segment(uint64_t segment) = 0;  // it was found, or is about to be written
    virtual void on_writable() = 0;
    virtual void on_recovered(Result<> result) = 0;
    virtual void on_committed(std::span<const PlacedWrite> writes, const Result<>& result) = 0;
    virtual void on_declined(std::span<const Write> writes) = 0;  // copies older than all that the ring has room for
    virtual void on_overwriting(std::span<const Stretch> stretches, uint64_t segment) = 0;
    virtual bool may_be_lacked(const Write& copy) = 0;
    virtual bool is_lacked(const Segment& segment) = 0;  // by some recording; never asked of one that is shelved
    virtual void on_overwriting_lacked(const Segment& segment) = 0;
  };

  Ring(Host& host, Disk& disk, DiskWatch& watch, RingOwner owner, Observer& observer);

  uint64_t queued_bytes(Origin origin) const { return lane_of(origin).queued_bytes; }
  void name_log(uint32_t camera_id, const std::string& log) { names_.set(camera_id, log); }  // before its first entry
  void append(Write&& write, Origin origin);
  void commit();  // has what is queued written, agents' entries first

  // Each batch from now on repeats them.
  void note_skips(std::span<const Skip> skips) { merge_skips(skips_, skips); }
  const std::vector<Skip>& skips() const { return skips_; }
  void note_horizon(ClusterTime horizon);  // of the disk that this one replaces

  // The lowest rank of a segment that some recording lacks. The ring grows in good time to keep it.
  // `time_left`: until it is reused, at the present rate of writing.
  void note_lacked_from(std::optional<ClusterTime> rank, Duration time_left);
  bool can_grow() const { return room_to_grow() >= kSegmentBytes; }
  uint64_t room_before(ClusterTime rank) const;  // what can be written, growth included, until that rank is reused
  void refuse_when_full() { refuses_when_full_ = true; }  // in place of overwriting what a recording lacks
  bool refuses_when_full() const { return refuses_when_full_; }
  // Such a ring keeps a reserve for the frames that its recorders need next, without which they could free no room.
  uint64_t reserve() const;
  bool is_in_its_reserve() const;
  bool has_no_room() const;
  ClusterTime needed_until() const;  // what the reserve may be used for
  // The times of the oldest frames that a hold keeps, and that one has yet to fetch. Zero if there is none.
  void note_hold_times(ClusterTime kept_from, ClusterTime needed_from);
  bool copies_must_wait() const;   // the recording may yet lose nothing
  bool has_room_for_held() const;  // for copies from before its horizon or the usual history
  // A backlog that is older than the history gets a share of the ring, and then overwrites only itself.
  ClusterTime end_of_old() const;  // zero while nothing is that old
  bool is_older_than_history(ClusterTime time) const { return end_of_old() != ClusterTime{} && time <= end_of_old(); }
  uint64_t queued_old_backlog() const { return old_backlog_.queued_bytes; }
  bool old_backlog_must_wait() const;

  const Segment& segment(uint64_t number) const { return segments_[number]; }
  bool is_finished(uint64_t segment) const;                        // nothing more will be written to it in this lap
  std::vector<uint64_t> next_to_be_reused(size_t segments) const;  // for writing that many more
  SegmentDigest digest_of(uint64_t segment) const;
  void add_digest(ChapterDigest digest);  // to a later segment
  // The ring forgets what is in it, and does not reuse it until load() has read it again.
  void shelve(uint64_t segment);
  void load(const std::vector<uint64_t>& segments, std::function<void()> done);

  bool writable() const { return writable_; }
  bool recovered() const { return recovered_; }  // every entry has been found
  // Copies count as two only if this differs. Known once it is writable.
  uint64_t identity(std::string_view node) const;
  bool has_gaps() const { return has_gaps_; }    // the start found batches missing that had been written whole
  bool may_be_torn(uint64_t offset) const;       // it was in the last write before the start
  std::vector<uint64_t> written_places() const;  // a few, far apart
  const std::vector<uint64_t>& former_clusters() const { return former_clusters_; }  // complete once it has recovered
  Duration oldest_wait(MachineTime now, Origin origin) const;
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
  ClusterTime at_risk() const;

 private:
  struct WriteQueue {
    uint64_t max_batch_bytes = 0;  // unless one frame is larger
    WriteList queue;
    uint64_t waiting_bytes = 0;  // in the queue
    uint64_t queued_bytes = 0;   // there, or being written
    std::optional<uint64_t> segment;
    bool due = false;
  };
  struct Commit {
    WriteQueue* lane = nullptr;
    uint64_t segment = 0;
    uint64_t used_before = 0;
    OutgoingBatch::Checksum checksum_before;
    MachineTime started;
    MachineTime first_queued_at;
    std::shared_ptr<OutgoingBatch> batch;
    uint64_t queued_bytes = 0;
    uint64_t size = 0;  // before its last block is padded
    Result<> earlier;   // a batch cannot be found behind one that failed
  };

  WriteQueue& lane_of(Origin origin) { return origin == Origin::agent ? from_agents_ : from_repair_; }
  const WriteQueue& lane_of(Origin origin) const { return origin == Origin::agent ? from_agents_ : from_repair_; }

  void on_first_batch(const BatchIndex& index) override { note_batch(index); }
  void on_unused(const std::vector<uint64_t>& segments, bool has_gaps) override;
  void on_chapter(const ChapterDigest& digest) override;
  void on_segment(uint64_t number, const std::vector<SegmentReader::Batch>& batches) override;
  void on_scanned(Result<> result) override;
  std::vector<std::vector<Held>> note_entries(Segment& segment, const std::vector<SegmentReader::Batch>& batches);
  void offer_to_repair(uint64_t segment);
  void add_to_order(uint64_t segment);
  std::vector<ChapterDigest> take_digests();
  void note_batch(const BatchIndex& index);
  bool is_ours() const { return accepted_ || !has_foreign_label_; }
  void begin_writing();
  void note_entry(Segment& segment, uint32_t camera_id, Position position, ClusterTime time);
  WriteQueue& lane_for_agents(const Write& write);
  WriteQueue& lane_for_copies(const Write& copy);
  std::array<WriteQueue*, 3> lanes() { return {&from_agents_, &from_repair_, &old_backlog_}; }
  void write_next();
  bool write_batch(WriteQueue& lane);
  bool knows_next_segment() const;
  std::optional<uint64_t> choose_segment(WriteQueue& lane);
  std::optional<uint64_t> choose_for_old_backlog();
  // Nothing that is lacked can be overwritten then, so a backlog need not be kept apart.
  bool guards_a_hold() const { return refuses_when_full_ && lacked_from_ && !can_grow(); }
  std::optional<uint64_t> choose_spent();
  uint64_t room_for_agents() const;
  bool is_worth_a_segment(WriteQueue& copies);
  bool grows();
  uint64_t room_to_grow() const;
  size_t segments_before(ClusterTime rank) const;
  void open_segment(WriteQueue& lane, uint64_t number);
  bool is_reused_before(uint64_t segment, uint64_t other) const;
  void raise_rank(uint64_t segment, ClusterTime rank);
  ClusterTime newest_within(size_t segments) const;
  void keep_what_is_lacked();
  void assess_risk();
  static size_t count_that_fit(const WriteQueue& lane, uint64_t room);
  void fill_in(Commit& commit, BatchIndex& index, const WriteList& writes);
  void finish_commit(std::list<Commit>::iterator place, const Result<>& written);

  Host& host_;
  Disk& disk_;
  Observer& observer_;
  RingLabel label_;
  bool accepted_;  // as this cluster's, whatever other labels it has
  bool has_foreign_label_ = false;
  std::vector<uint64_t> former_clusters_;
  std::vector<uint64_t> adopted_before_;  // those of them that were known at the start
  std::vector<Segment> segments_;
  std::deque<uint64_t> order_;  // the used segments that have been read, in the order of their reuse
  std::deque<uint64_t> unused_;
  std::vector<uint32_t> last_stretch_;  // by camera id: where its segment probably has it
  LogNames names_;
  WriteQueue from_agents_;
  WriteQueue from_repair_;
  WriteQueue old_backlog_;
  std::deque<uint64_t> old_backlog_segments_;  // oldest first
  std::list<Commit> commits_;                  // under way
  bool failing_ = false;
  uint64_t bytes_since_backlog_ = 0;  // from agents, since one began that has not paused
  uint64_t old_backlog_bytes_ = 0;    // of those
  MachineTime last_backlog_at_{};
  std::optional<ClusterTime> lacked_from_;
  Duration time_left_{};
  ClusterTime needed_from_{};
  std::deque<uint64_t> spent_;  // of a refusing ring: behind one that is lacked, with only older frames than any hold's
  bool pressed_ = false;        // it cannot grow, and what a recording lacks will soon be reused
  bool overwrites_lacked_ = false;  // as it did in the last segment that it reused
  bool refuses_when_full_ = false;
  uint64_t last_sequence_ = 0;
  uint64_t written_ = 0;
  Duration commit_time_{};
  std::vector<Skip> skips_;
  std::deque<ChapterDigest> digests_;  // yet to be written
  uint32_t era_ = 0;
  ClusterTime newest_{};
  ClusterTime horizon_{};
  ClusterTime at_risk_{};
  bool writable_ = false;
  bool resumed_ = false;  // the last segment from before the start
  bool recovered_ = false;
  bool has_gaps_ = false;
  uint64_t last_found_sequence_ = 0;
  std::array<Disk::Extent, 2> last_writes_{};  // before the start: to the newest segment, and to the one opened last
  SegmentReader reader_;
  RingScan scan_;
  Lifetime lifetime_;
};

}  // namespace framealign
