#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <memory>

#include "base/core/host.h"

namespace framealign::drill {

// One node's disk, in shared memory.
struct DiskState {
  struct Write {
    std::atomic<uint64_t> offset{0};
    std::atomic<uint64_t> size{0};  // 0: the slot is free
  };

  std::atomic<double> bits_per_second{0};  // 0 for no cap
  std::atomic<bool> full{false};
  std::atomic<bool> unreadable{false};
  std::array<Write, 16> unsynced;  // begun, but not yet reported as durable: what a power loss takes

  std::vector<Disk::Extent> writes_under_way() const;
};

// A real disk that can be slow, full or unreadable, and that tells which of its writes are under way.
class FaultyDisk : public Disk {
 public:
  FaultyDisk(Host& host, Disk& disk, DiskState& state);

  uint64_t size() const override { return disk_.size(); }
  uint64_t size_limit() const override { return disk_.size_limit(); }
  uint64_t file_identity() const override { return disk_.file_identity(); }
  void verify(std::function<void(Result<>)> done) override { disk_.verify(std::move(done)); }
  void grow_by(uint64_t bytes) override { disk_.grow_by(bytes); }
  std::string growth_problem() const override { return disk_.growth_problem(); }
  void write(uint64_t offset, std::vector<Bytes> pieces, std::function<void(Result<>)> done) override;
  void compose_and_write(uint64_t offset, uint64_t size, Compose compose, std::function<void(Result<>)> done) override;
  void read(std::vector<Extent> extents, std::function<void(std::vector<Bytes>)> done) override;
  Result<Bytes> side_file(SideFile which) const override { return disk_.side_file(which); }
  void read_side_file_again(SideFile which) override { disk_.read_side_file_again(which); }
  void replace_side_file(SideFile which, Bytes contents, std::function<void(Result<>)> done) override {
    disk_.replace_side_file(which, std::move(contents), std::move(done));
  }

 private:
  struct Queued {
    uint64_t offset = 0;
    uint64_t size = 0;
    Compose compose;
    std::function<void(Result<>)> done;
    double bits_left = 0;
  };

  void pump();
  bool pay_for(Queued& queued);
  bool begin(Queued& queued);

  Host& host_;
  Disk& disk_;
  DiskState& state_;
  std::deque<Queued> queue_;
  MachineTime paid_until_{};
  std::unique_ptr<Timer> timer_;
};

}  // namespace framealign::drill
