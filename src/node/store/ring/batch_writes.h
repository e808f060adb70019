#pragma once

#include <span>
#include <string>
#include <vector>

#include "node/store/ring/ring_format.h"

// The entries of one batch on their way to the disk.
namespace framealign {

struct RingWrite {
  const std::string* camera = nullptr;  // stays until it has been written or declined, and is only for the loop
  uint32_t camera_id = 0;
  Entry entry;
  uint64_t writer = 0;  // this and `slot`: whom to tell
  uint32_t slot = 0;
  MachineTime queued_at;
  uint64_t offset = 0;  // this and the next: set by the ring
  uint64_t seed = 0;    // of its record's checksum
};

// Moves them out, with each camera's in their order. Whoever reads one camera would otherwise read its machine's
// others.
std::vector<RingWrite> take_by_camera(std::span<RingWrite> writes);
// Fills in `records` and their seeds. A list that was used before saves allocating the names.
void summarize(std::span<RingWrite> writes, std::vector<RecordSummary>& records);
// The batch's pieces, which any thread may make.
std::vector<Bytes> compose_batch(Bytes index, std::span<const RingWrite> writes);

}  // namespace framealign
