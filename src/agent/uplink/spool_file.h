#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "agent/uplink/spool_scan.h"

namespace framealign {

// What an agent knows of its cluster before a node has said which that is.
struct SpoolOwner {
  uint64_t destination = 0;  // stands for the nodes that it was told to call
  uint64_t key = 0;          // and for its key, if it has one
};

// A file of entries that have waited long for their acknowledgement. It is not written while there are none.
class SpoolFile {
 public:
  static constexpr std::string_view kOnlyInMemory =
      "waiting frames are kept only in memory, where a crash would lose them";
  struct Item {
    std::string camera;
    Entry entry;
    bool is_correction = false;
    WallTime time_of_day{};
  };
  // Gets the payload's offset for each of the first items. There are none if the write failed.
  using Written = std::function<void(const std::vector<uint64_t>&)>;
  using Numbered = std::function<void(std::vector<SpoolRecord>)>;

  // `name`: for messages.
  SpoolFile(Host& host, Disk& disk, std::string name, SpoolOwner owner);

  bool scanned() const { return scanned_; }
  bool understood() const { return scanned_ && unusable_.empty(); }
  std::optional<MachineTime> unreadable_since() const { return reader_.failing_since(); }
  // Returns what earlier agents left for this cluster, under any of its identities, and has not been returned before.
  std::vector<SpoolScan::Found> join(uint64_t cluster, const std::vector<uint64_t>& former);
  uint64_t untaken_entries() const;

  bool can_write() const { return scanned_ && !writing_to_ && unusable_.empty() && host_.now() >= retry_at_; }
  // Drafts or, once joined, entries. Writes as many as fit in one batch. If there is no room just now, `done` is not
  // called.
  void write(const std::vector<Item>& items, const Written& done);
  // Writes new headers for entries, as write() would. `done` gets how many. They last while any entry is needed.
  void correct(const std::vector<Item>& corrections, const std::function<void(size_t)>& done);
  // A draft's timed header is written in the draft's own segment, so no agent can find the draft without it.
  void number(const std::string& camera, uint64_t draft_at, const EntryHeader& header);
  bool has_numbers() const { return !numbers_.empty(); }
  // Writes those of one segment. `done` gets them even if that fails: a bad disk must not keep frames from the stores.
  void write_numbers(const Numbered& done);
  // Without the numbers and the marks that the disk refused, the next agent would only guess those drafts' times.
  void retry_failed_writes();
  void read(std::vector<Disk::Extent> payloads, SpoolReader::Done done) {
    reader_.read(std::move(payloads), std::move(done));
  }
  void release(uint64_t offset);  // that entry is no longer needed
  void note_damaged(uint64_t frames);

  bool empty() const;   // so that nothing would be lost with the file
  bool in_use() const;  // it holds entries that this agent has taken, or is being read or written
  bool full() const { return full_; }
  uint64_t used_bytes() const;
  uint64_t size_limit() const { return unusable_.empty() ? disk_.size_limit() : 0; }
  std::string problem() const;

 private:
  struct Segment {
    uint64_t used = 0;
    uint64_t kept_for_numbers = 0;
    uint64_t entries = 0;  // that are still needed
    uint64_t lap = 0;
    uint64_t untaken = 0;  // of those
  };

  void on_scanned(SpoolScan::Findings findings);
  void apply_corrections(SpoolScan::Findings& findings);
  void release_corrections_if_unused();
  size_t count_that_fit(const std::vector<Item>& items, size_t segment) const;
  bool open_segment(std::optional<size_t>& current);
  using BatchWritten = std::function<void(const SpoolIndex&, std::optional<uint64_t> offset)>;
  void write_batch(size_t segment, std::vector<SpoolRecord> records, std::vector<WallTime> times_of_day,
                   std::vector<Bytes> pieces, const BatchWritten& done);
  void append_numbers(size_t segment, std::vector<SpoolRecord> records, const Numbered& done);
  void note_write_problem(std::string problem);
  void free_if_finished(size_t segment);
  void mark_free(size_t segment);
  void stop_filling(size_t segment);

  Host& host_;
  Disk& disk_;
  std::string name_;
  std::vector<Segment> segments_;
  SpoolOwner owner_;
  // Drafts have segments of their own, with room for their numbers.
  std::optional<size_t> for_entries_;
  std::optional<size_t> for_drafts_;
  std::optional<size_t> writing_to_;
  std::map<size_t, std::vector<SpoolRecord>> numbers_;  // by segment, until they are written
  std::map<size_t, std::vector<SpoolRecord>> refused_numbers_;
  std::set<size_t> refused_marks_;
  std::set<size_t> with_corrections_;  // segments, each of which counts one entry for them
  MachineTime next_retry_;
  std::map<uint64_t, std::vector<SpoolScan::Found>> left_behind_;  // by cluster
  std::optional<uint64_t> cluster_;
  bool scanned_ = false;
  bool full_ = false;  // it had no segment to spare when it last looked
  MachineTime retry_at_;
  std::string unusable_;       // why the file is left alone
  std::string write_problem_;  // until a write works, or none has been needed for a while
  MachineTime write_problem_at_;
  SpoolReader reader_;
  SpoolScan scan_;
  Lifetime lifetime_;
};

}  // namespace framealign
