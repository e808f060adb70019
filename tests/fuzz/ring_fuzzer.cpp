#include "fuzz/input.h"
#include "node/store/ring/ring_format.h"
#include "node/store/store.h"
#include "testbed/world/world.h"

// A store recovers a ring whose batches were edited, both before their checksums were taken and after.
namespace framealign::fuzz {
namespace {

constexpr uint64_t kSegments = 8;
constexpr auto kCamera = "camera";

class RingWriter {
 public:
  explicit RingWriter(Disk& disk) : disk_(disk) {}

  void write_batch(Input& input) {
    if (input.below(4) == 0) {
      offset_ = input.below(kSegments) * kSegmentBytes;
      previous_checksum_ = 0;
      ++sequence_;
    }
    BatchIndex index{.header{.sequence = sequence_}};
    std::vector<std::byte> records;
    for (size_t count = input.below(4); count > 0; --count) add_record(index, records, input);
    index = input.edited(index);
    std::vector<std::byte> bytes = encode_batch_index(index, previous_checksum_);
    bytes.insert(bytes.end(), records.begin(), records.end());
    if (input.below(4) == 0) input.edit(bytes);
    const uint64_t size = whole_blocks(bytes.size());
    disk_.write(offset_, {Bytes::adopt(std::move(bytes))}, [](const Result<>& /*written*/) {});
    offset_ += size;
    previous_checksum_ = index.header.checksum;
  }

  std::vector<Position> written;

 private:
  void add_record(BatchIndex& index, std::vector<std::byte>& records, Input& input) {
    const ByteView payload = bytes_of("picture");
    const uint64_t number = written.size();
    const ClusterTime time(1h + number * 16ms);
    const EntryHeader header = input.edited(EntryHeader{
        .run = 1, .index = number, .seq = number, .bundle_time = time, .instant = time, .hash = hash_of(payload)});
    written.push_back(header.position());
    index.records.push_back({kCamera, header.position(), header.bundle_time, static_cast<uint32_t>(payload.size())});
    append_record_header(records, record_seed(kCamera), header);
    records.insert(records.end(), payload.begin(), payload.end());
  }

  Disk& disk_;
  uint64_t offset_ = 0;
  uint64_t sequence_ = 1;
  uint64_t previous_checksum_ = 0;
};

void recover(Input input) {
  sim::World world;
  sim::Computer& computer = world.add_computer("node");
  sim::Process& process = computer.start_process();
  Disk& disk = process.open(computer.add_drive(kSegments * kSegmentBytes));
  RingWriter writer(disk);
  for (int batches = 0; batches < 64 && !input.empty(); ++batches) writer.write_batch(input);
  world.run_for(1s);

  std::optional<Result<>> recovered;
  Store store(process, disk, 0, [&](Result<> result) { recovered = std::move(result); });
  invariant(world.run_until([&] { return recovered.has_value(); }, 10s));
  StoredCamera* camera = store.find_camera(kCamera);
  if (!*recovered || camera == nullptr) return;
  for (const Position position : writer.written) {
    if (camera->index.find(position) == nullptr) continue;
    store.read({{camera, position}}, [position](const std::vector<std::optional<Entry>>& entries) {
      const std::optional<Entry>& entry = entries.front();
      invariant(!entry || (entry->intact() && entry->header.well_formed() && entry->header.position() == position));
    });
  }
  world.run_for(20ms);
  store.report();
}

}  // namespace
}  // namespace framealign::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  framealign::fuzz::recover({data, size});
  return 0;
}
