#pragma once

#include "node/store/index/steady_queue.h"
#include "node/store/index/stored_camera.h"

namespace framealign {

Held describe(const Entry& entry);

// The entries that a store has in memory. Their cameras' indexes point to them for as long as they are here.
class FrameMemory {
 public:
  explicit FrameMemory(size_t limit) : limit_(limit) {}

  // `age`: of the entry's bundle, now.
  void hold(StoredCamera& camera, Entry&& entry, bool live, Duration age, MachineTime now);
  void evict_old(MachineTime now);
  size_t bytes() const { return bytes_; }
  uint64_t received_bytes() const { return received_bytes_; }

 private:
  struct InMemory {
    Entry entry;
    StoredCamera* camera = nullptr;
    Held* held = nullptr;
    MachineTime arrived;
  };

  void evict_before(MachineTime time, SteadyQueue<InMemory>& queue);
  void evict_oldest(SteadyQueue<InMemory>& queue);

  size_t limit_;
  SteadyQueue<InMemory> live_;
  SteadyQueue<InMemory> passing_;  // backlog and repair, kept only briefly
  size_t bytes_ = 0;
  uint64_t received_bytes_ = 0;
};

}  // namespace framealign
