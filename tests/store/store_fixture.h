#pragma once

#include <gtest/gtest.h>

#include "node/store/store.h"
#include "testbed/world/world.h"

namespace framealign {

inline constexpr RunId kRun = first_run_of(1);

inline Entry make_entry(uint64_t index, size_t size) {
  Entry entry{.payload = Bytes::stand_in(wire::encode(index), size)};
  const ClusterTime time(1s + 10ms * index);
  entry.header = {.run = kRun, .index = index, .seq = index, .bundle_time = time, .instant = time};
  entry.header.hash = hash_of(entry.payload.view());
  entry.header.era = 1;
  return entry;
}

class StoreTest : public testing::Test, private Store::Writer {
 protected:
  explicit StoreTest(uint64_t segments = 8) : drive_(computer_.add_drive(segments * kSegmentBytes)) { restart(); }

  void restart(const RingOwner& owner = {}) {
    begin_restart(owner);
    ASSERT_TRUE(world_.run_until([this] { return recovery_.has_value(); }, 5s));
  }

  void begin_restart(const RingOwner& owner = {}) {
    computer_.lose_power();
    store_.reset();
    computer_.restore_power();
    process_ = &computer_.start_process();
    recovery_.reset();
    store_ = std::make_unique<Store>(
        *process_, process_->open(drive_), size_t{64} << 20, [this](Result<> result) { recovery_ = std::move(result); },
        owner);
    camera_ = store_->open_camera("camera", Store::Use::writing).value();
    writer_ = store_->add_writer(*this);
  }

  void put(size_t count, size_t size = 8) {
    for (size_t i = 0; i < count; ++i) {
      store_->put(*camera_, make_entry(next_index_++, size), true, writer_, 0);
      world_.run_for(10ms);
    }
  }

  // Just before a commit, which has begun on return.
  void put_at_once(size_t count, size_t size) {
    for (size_t i = 0; i < count; ++i) store_->put(*camera_, make_entry(next_index_++, size), false, writer_, 0);
    world_.run_for(next_multiple(process_->now(), Store::kCommitInterval) - process_->now() + 1us);
  }

  // Reads back all that the store says it has saved, and returns what came out intact.
  RangeSet readable() {
    std::vector<Store::Wanted> wanted;
    for (const Range& range : camera_->saved.ranges()) {
      for (uint64_t index = range.first; index < range.end; ++index) wanted.push_back({camera_, {kRun, index}});
    }
    RangeSet intact;
    store_->read(wanted, [&](const std::vector<std::optional<Entry>>& entries) {
      for (const auto& entry : entries) {
        if (entry && entry->header.hash == make_entry(entry->header.index, 8).header.hash) {
          intact.add(Range::of(entry->header.position()));
        }
      }
    });
    world_.run_for(1s);
    return intact;
  }

  void overwrite_start_of_disk(std::vector<std::byte> bytes) {
    process_->open(drive_).write(0, {Bytes::adopt(std::move(bytes))}, [](const Result<>& /*result*/) {});
    world_.run_for(1s);
  }

  sim::World world_;
  sim::Computer& computer_ = world_.add_computer("node");
  sim::Drive& drive_;
  sim::Process* process_ = nullptr;
  std::unique_ptr<Store> store_;
  std::optional<Result<>> recovery_;
  StoredCamera* camera_ = nullptr;
  uint64_t writer_ = 0;
  uint64_t next_index_ = 0;
  RangeSet confirmed_;
  RangeSet refused_;

 private:
  void on_outcome(uint32_t /*slot*/, Position position, bool saved) override {
    (saved ? confirmed_ : refused_).add(Range::of(position));
  }
  void on_commit() override {}
  void on_tick(MachineTime /*now*/) override {}
};

}  // namespace framealign
