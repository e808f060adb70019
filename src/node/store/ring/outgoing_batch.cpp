#include "node/store/ring/outgoing_batch.h"

#include <numeric>

#include "node/store/index/frame_memory.h"
#include "node/store/index/prefetch.h"

namespace framealign {
namespace {

// Each camera's keep their order. Ids are dense, so counting them finds each one's place.
std::vector<RingWrite*> by_camera(WriteList& writes) {
  std::vector<uint32_t> next_place;  // by camera id
  for (const RingWrite& write : writes.all()) {
    if (write.camera_id >= next_place.size()) next_place.resize(2 * (size_t{write.camera_id} + 1));
    ++next_place[write.camera_id];
  }
  std::exclusive_scan(next_place.begin(), next_place.end(), next_place.begin(), uint32_t{0});
  std::vector<RingWrite*> order(writes.size());
  for (RingWrite& write : writes.all()) order[next_place[write.camera_id]++] = &write;
  return order;
}

void prefetch_write(const RingWrite* write) { prefetch(write, sizeof *write); }

}  // namespace

// Whoever reads one camera would otherwise read its machine's others too.
std::vector<RingWrite*> OutgoingBatch::place_by_camera() {
  std::vector<RingWrite*> order = by_camera(writes_);
  placed_.reserve(order.size());
  uint64_t offset = place_.offset + place_.index_bytes;
  in_staggered_steps(order, prefetch_write, [&](const RingWrite* write) {
    placed_.push_back(
        {write->camera_id, write->slot, write->writer, write->entry.header.position(), describe(write->entry)});
    placed_.back().held.offset = offset;
    offset += kRecordHeaderBytes + write->entry.payload.size();
  });
  return order;
}

std::vector<Bytes> OutgoingBatch::compose() {
  const std::vector<RingWrite*> order = place_by_camera();
  index_.records.reserve(order.size());
  for (const PlacedWrite& each : placed_) {
    index_.records.push_back(
        {(*names_)[each.camera_id], each.position, each.held.time, each.held.payload_bytes, each.held.key});
  }
  std::vector<Bytes> pieces;
  pieces.reserve(1 + (2 * order.size()));
  pieces.push_back(Bytes::adopt(encode_batch_index(index_, *place_.checksum_before)));
  invariant(index_.header.index_bytes == place_.index_bytes);
  *place_.checksum = index_.header.checksum;

  const auto headers = std::make_shared<std::vector<std::byte>>();
  headers->reserve(order.size() * kRecordHeaderBytes);  // so that they stay in place
  in_staggered_steps(order, prefetch_write, [&](RingWrite* write) {
    append_record_header(*headers, record_seed((*names_)[write->camera_id]), write->entry.header);
    pieces.emplace_back(headers, ByteView(*headers).last(kRecordHeaderBytes));
    if (!write->entry.payload.empty()) pieces.push_back(std::move(write->entry.payload));
  });
  index_ = {};
  writes_ = {};
  return pieces;
}

std::span<const PlacedWrite> OutgoingBatch::placed() {
  if (placed_.empty()) place_by_camera();
  return placed_;
}

}  // namespace framealign
