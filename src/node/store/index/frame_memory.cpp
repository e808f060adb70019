#include "node/store/index/frame_memory.h"

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr Duration kPassingHold = 100ms;
constexpr size_t kLookAhead = 40;  // entries, whose cache misses then overlap

}  // namespace

Held describe(const Entry& entry) {
  return {.time = entry.header.bundle_time,
          .payload_bytes = static_cast<uint32_t>(entry.payload.size()),
          .key = entry.header.key};
}

void FrameMemory::hold(StoredCamera& camera, Entry&& entry, bool live, Duration age, MachineTime now) {
  const Position position = entry.header.position();
  received_bytes_ += entry.payload.size();
  Held* held = camera.index.find(position);
  const bool is_new = held == nullptr;
  if (is_new) {
    held = &camera.index.insert(position, describe(entry));
    camera.index.note_arrival(entry.header, age);
    camera.note_era(entry.header);
  }
  if (is_new && live) camera.demand.note_frame(entry.payload.size());
  if (held->in_memory != nullptr) return;

  bytes_ += sizeof(InMemory) + entry.payload.size();
  held->in_memory = &(live ? live_ : passing_).emplace_back(std::move(entry), &camera, held, now).entry;
  if (is_new) camera.announce(position, *held, now);
  while (bytes_ > limit_) evict_oldest(passing_.empty() ? live_ : passing_);
}

void FrameMemory::evict_old(MachineTime now) {
  evict_before(now - kMaxLiveAge, live_);
  evict_before(now - kPassingHold, passing_);
}

void FrameMemory::evict_before(MachineTime time, SteadyQueue<InMemory>& queue) {
  while (!queue.empty() && queue.front().arrived < time) {
    if (queue.size() > 2 * kLookAhead) {
      __builtin_prefetch(&queue[2 * kLookAhead].entry.payload);
      __builtin_prefetch(&queue[2 * kLookAhead].arrived);
      __builtin_prefetch(queue[kLookAhead].held);
    }
    evict_oldest(queue);
  }
}

void FrameMemory::evict_oldest(SteadyQueue<InMemory>& queue) {
  auto& [entry, camera, held, arrived] = queue.front();
  invariant(held->in_memory == &entry);
  held->in_memory = nullptr;
  if (!held->saved()) camera->index.erase(entry.header.position());
  bytes_ -= sizeof(InMemory) + entry.payload.size();
  entry.payload = {};
  queue.pop_front();
}

}  // namespace framealign
