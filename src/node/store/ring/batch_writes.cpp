#include "node/store/ring/batch_writes.h"

#include <algorithm>
#include <numeric>

#include "node/store/index/prefetch.h"

namespace framealign {

// Camera ids are dense, so counting them finds each entry's place, and it moves only once.
std::vector<RingWrite> take_by_camera(std::span<RingWrite> writes) {
  std::vector<uint32_t> next_place;  // by camera id
  for (const RingWrite& write : writes) {
    if (write.camera_id >= next_place.size()) next_place.resize(2 * (size_t{write.camera_id} + 1));
    ++next_place[write.camera_id];
  }
  std::exclusive_scan(next_place.begin(), next_place.end(), next_place.begin(), uint32_t{0});
  std::vector<RingWrite*> order(writes.size());
  for (RingWrite& write : writes) order[next_place[write.camera_id]++] = &write;

  std::vector<RingWrite> taken;
  taken.reserve(writes.size());
  in_staggered_steps(order, [](const RingWrite* write) { prefetch(write, sizeof *write); }, [&](RingWrite* write) {
        prefetch_beyond_end(taken);
        taken.push_back(std::move(*write));
      });
  return taken;
}

void summarize(std::span<RingWrite> writes, std::vector<RecordSummary>& records) {
  constexpr size_t kLookAhead = 8;
  records.resize(writes.size());
  for (size_t place = 0; place < writes.size(); ++place) {
    if (place + kLookAhead < writes.size()) __builtin_prefetch(writes[place + kLookAhead].camera);
    RingWrite& write = writes[place];
    const bool is_same_camera = place > 0 && writes[place - 1].camera == write.camera;
    write.seed = is_same_camera ? writes[place - 1].seed : record_seed(*write.camera);
    RecordSummary& record = records[place];
    record.camera = *write.camera;
    record.position = write.entry.header.position();
    record.bundle_time = write.entry.header.bundle_time;
    record.payload_bytes = static_cast<uint32_t>(write.entry.payload.size());
    record.key = write.entry.header.key;
  }
}

std::vector<Bytes> compose_batch(Bytes index, std::span<const RingWrite> writes) {
  const auto headers = std::make_shared<std::vector<std::byte>>();
  headers->reserve(writes.size() * kRecordHeaderBytes);
  for (const RingWrite& write : writes) append_record_header(*headers, write.seed, write.entry.header);

  std::vector<Bytes> pieces;
  pieces.reserve(1 + (2 * writes.size()));
  pieces.push_back(std::move(index));
  ByteView rest(*headers);
  for (const RingWrite& write : writes) {
    pieces.emplace_back(headers, rest.first(kRecordHeaderBytes));
    rest = rest.subspan(kRecordHeaderBytes);
    if (!write.entry.payload.empty()) pieces.push_back(write.entry.payload);
  }
  return pieces;
}

}  // namespace framealign
