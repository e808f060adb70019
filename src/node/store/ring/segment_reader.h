#pragma once

#include <functional>
#include <list>
#include <vector>

#include "base/core/host.h"
#include "base/core/lifetime.h"
#include "node/store/ring/disk_watch.h"
#include "node/store/ring/ring_format.h"

namespace framealign {

// Finds the sound batches in a ring's segments. It reads their indexes, and skips all but small payloads.
// A damaged index costs its own batch, and at most the next. While the whole disk fails, it waits.
class SegmentReader {
 public:
  struct Batch {
    uint64_t offset = 0;
    BatchIndex index;
  };
  using Batches = Result<std::vector<Batch>>;  // an error if one is from a later release
  using Done = std::function<void(Batches)>;

  SegmentReader(Disk& disk, DiskWatch& watch) : disk_(disk), watch_(watch) {}

  void read(uint64_t segment, Done done);
  void read_first_batch(uint64_t segment, Done done);

 private:
  struct Walk {
    uint64_t offset = 0;  // of the next batch
    Done done;
    bool first_only = false;
    uint64_t read_ahead = 0;
    uint64_t end = offset + kSegmentBytes;
    uint64_t previous_checksum = 0;
    uint64_t needed = kBatchHeaderBytes;  // from `offset`, to get any further
    std::vector<Batch> batches;
    bool finished = false;
    bool broken = false;   // no sound batch is at `offset`, though the segment may go on
    bool resumed = false;  // behind such a place
    int failed_reads = 0;  // at `offset`
  };

  void read_next(std::list<Walk>::iterator walk);
  void search(std::list<Walk>::iterator walk);
  void go_on(std::list<Walk>::iterator walk, const Result<>& advanced = {});
  bool will_try_again(std::list<Walk>::iterator walk);
  Result<> advance(Walk& walk, ByteView bytes);
  static void resume(Walk& walk, const std::vector<Bytes>& headers);

  Disk& disk_;
  DiskWatch& watch_;
  uint64_t ring_label_ = 0;  // of a batch that needed no search
  uint64_t usual_index_bytes_ = Disk::kBlockBytes;
  std::list<Walk> walks_;
  Lifetime lifetime_;
};

}  // namespace framealign
