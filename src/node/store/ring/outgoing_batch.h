#pragma once

#include <memory>
#include <span>
#include <vector>

#include "node/store/index/log_index.h"
#include "node/store/ring/log_names.h"
#include "node/store/ring/ring_format.h"
#include "node/store/ring/write_list.h"

namespace framealign {

// What is left of a write once it has its place on the disk.
struct PlacedWrite {
  uint32_t camera_id = 0;
  uint32_t slot = 0;
  uint64_t writer = 0;
  Position position;
  Held held;
};

// One batch on its way to the disk, whose thread does all the work for each entry. From when it is handed over until
// the disk reports, the ring touches none of it.
class OutgoingBatch {
 public:
  // A batch's checksum seeds the next one's, which is queued before it is known. The disk composes them in order.
  using Checksum = std::shared_ptr<uint64_t>;
  struct Place {
    uint64_t offset = 0;
    uint64_t index_bytes = 0;
    Checksum checksum_before;
    Checksum checksum;  // that it fills in
  };

  // `index` has all but its records.
  OutgoingBatch(BatchIndex index, WriteList writes, LogNames::Table names, Place place)
      : index_(std::move(index)), writes_(std::move(writes)), names_(std::move(names)), place_(std::move(place)) {}

  std::vector<Bytes> compose();  // once
  // By camera. A disk may refuse a batch without composing it.
  std::span<const PlacedWrite> placed();

 private:
  std::vector<RingWrite*> place_by_camera();

  BatchIndex index_;
  WriteList writes_;
  LogNames::Table names_;
  Place place_;
  std::vector<PlacedWrite> placed_;
};

}  // namespace framealign
