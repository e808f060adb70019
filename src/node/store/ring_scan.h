#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "base/core/host.h"
#include "base/core/lifetime.h"
#include "node/store/ring_format.h"

namespace framealign {

// Finds the sound batches in a ring after a restart. It reads their indexes, and skips all but small payloads.
class RingScan {
 public:
  struct Batch {
    uint64_t offset = 0;
    BatchIndex index;
  };
  // Batches of one segment come in order.
  RingScan(Disk& disk, std::function<void(const Batch&)> on_batch, std::function<void(Result<>)> on_done);

 private:
  struct Walk {
    uint64_t offset = 0;  // of the next batch
    uint64_t end = 0;
    uint64_t previous_checksum = 0;
    uint64_t needed = kBatchHeaderBytes;  // from `offset`, to get any further
    uint64_t read_ahead = 0;
    std::vector<Batch> batches;
    bool finished = false;
  };

  void pass_on_and_start_more();
  void read_next(Walk& walk);
  static Result<> advance(Walk& walk, ByteView bytes);

  Disk& disk_;
  std::function<void(const Batch&)> on_batch_;
  std::function<void(Result<>)> on_done_;  // null once called
  uint64_t next_segment_ = 0;
  std::deque<Walk> walks_;
  Lifetime lifetime_;
};

}  // namespace framealign
