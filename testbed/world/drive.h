#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "base/core/host.h"
#include "testbed/world/scheduler.h"

namespace framealign::sim {

// What a drive holds. Written pieces are kept by reference, so a copy is cheap.
class Platter {
 public:
  // The pieces of one write, laid end to end.
  struct Writing {
    Writing(uint64_t start, std::vector<Bytes> written);
    uint64_t offset;
    uint64_t end;  // padded to a block
    std::vector<Bytes> pieces;
    std::vector<uint32_t> starts;
  };

  // Makes [from, to) of `writing` part of the contents.
  void apply(const std::shared_ptr<const Writing>& writing, uint64_t from, uint64_t to);
  // An extent that is exactly one piece gives that piece back, a stand-in too. Any other is composed of real bytes.
  Bytes read(Disk::Extent extent) const;
  // Overwrites a few bytes or blocks at each of `places` places that hold data.
  void corrupt(Random& random, size_t places);

  std::map<SideFile, Bytes> side_files;

 private:
  struct Span {
    uint64_t end;
    std::shared_ptr<const Writing> writing;
  };
  std::map<uint64_t, Span> spans_;
};

// A disk, which outlives the processes that use it.
class Drive {
 public:
  Drive(Scheduler& scheduler, uint64_t size, const Random& random)
      : scheduler_(scheduler), random_(random), size_(size), write_done_(scheduler, *this) {}

  Duration write_latency = 1ms;  // with its sync
  Duration read_latency = 200us;
  bool full = false;           // writes fail
  uint64_t size_limit = 0;     // it may grow to this
  std::string growth_problem;  // unless it has one
  bool unreadable = false;     // reads fail
  Disk::Extent bad_blocks;     // and so do those that touch these bytes
  bool side_files_unreadable = false;
  uint64_t file_identity = 1;  // change it for contents that were restored from a backup, and not rolled back
  std::function<void(const std::vector<Bytes>& pieces)> on_written;  // if set, before the writer is told

  static constexpr double kDefaultMbps = 16000;
  void set_write_mbps(double mbps);

  uint64_t size() const { return size_; }
  uint64_t written_bytes() const { return written_bytes_; }
  // Copy it, and assign the copy back later, for an old disk. Assign {} for an empty one.
  Platter& contents() { return contents_; }
  void corrupt(size_t places = 16) { contents_.corrupt(random_, places); }

  // For the process that has the drive open.
  std::unique_ptr<Disk> open(const RunState& owner);
  // Writes that were not yet reported land whole, in part, or not at all.
  void tear_pending_writes();

 private:
  class Handle;
  struct PendingWrite {
    std::shared_ptr<const Platter::Writing> writing;
    std::function<void(Result<>)> finished;
  };

  void start_write(PendingWrite write);
  void time_first_write();
  void finish_write();
  static std::vector<Bytes> pieces_that_start_in(const Platter::Writing& writing, uint64_t from, uint64_t to);

  Scheduler& scheduler_;
  Random random_;
  uint64_t size_;
  uint64_t written_bytes_ = 0;
  double write_mbps_ = kDefaultMbps;
  Platter contents_;
  std::deque<PendingWrite> pending_;
  TrueTime first_write_ends_{};
  MethodEvent<Drive, &Drive::finish_write> write_done_;
};

}  // namespace framealign::sim
