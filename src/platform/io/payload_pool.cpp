#include "platform/io/payload_pool.h"

#include <array>
#include <atomic>
#include <bit>
#include <list>
#include <mutex>
#include <new>
#include <utility>
#include <vector>

#include "platform/io/heap_warmer.h"

namespace framealign::io {
namespace {

constexpr size_t kSmallestPooled = size_t{1} << 10;
constexpr size_t kLargestPooled = size_t{1} << 20;
constexpr size_t kLargestInSlab = kPoolBlockBytes / 8;
constexpr unsigned kStepBits = 3;  // eight sizes to each doubling, which wastes 6% on average
constexpr size_t kMaxSpareBytes = size_t{24} << 20;

struct SizeClass {
  size_t number;
  size_t bytes;
};

constexpr SizeClass class_of(size_t size) {
  const auto shift = static_cast<size_t>(std::bit_width(size - 1)) - 1 - kStepBits;
  const size_t steps = ((size - 1) >> shift) + 1;
  return {(shift << kStepBits) + steps, steps << shift};
}
static_assert(class_of(16384).bytes == 16384 && class_of(16385).bytes == 18432);
static_assert(class_of(16385).number == class_of(16384).number + 1);

void* take_from_heap(size_t bytes) {
  void* chunk = operator new(bytes);
  note_heap_use(static_cast<std::byte*>(chunk) + bytes);
  return chunk;
}

class Pool {
 public:
  void* take(SizeClass size) {
    if (const std::scoped_lock lock(mutex_); !spare_[size.number].chunks.empty()) return pop(size.number);
    return take_from_heap(size.bytes);
  }

  void give_back(void* chunk, SizeClass size) {
    const std::scoped_lock lock(mutex_);
    spare_[size.number].bytes = size.bytes;
    spare_[size.number].chunks.push_back(chunk);
    spare_bytes_ += size.bytes;
    // Every size gives up its share in turn, so sizes that are no longer asked for cannot crowd out the rest.
    while (spare_bytes_ > kMaxSpareBytes) {
      next_to_trim_ = (next_to_trim_ + 1) % spare_.size();
      if (!spare_[next_to_trim_].chunks.empty()) operator delete(pop(next_to_trim_));
    }
  }

 private:
  struct Spare {
    size_t bytes = 0;
    std::vector<void*> chunks;
  };

  void* pop(size_t number) {
    void* chunk = spare_[number].chunks.back();
    spare_[number].chunks.pop_back();
    spare_bytes_ -= spare_[number].bytes;
    return chunk;
  }

  std::mutex mutex_;
  std::array<Spare, class_of(kLargestPooled).number + 1> spare_;
  size_t spare_bytes_ = 0;
  size_t next_to_trim_ = 0;
};

// Cuts small chunks from the pool's blocks, one size to a block. Taken from the heap one by one, they would leave holes
// too small for a block, and a node would keep enough memory for its frames in each form.
class Slabs {
 public:
  explicit Slabs(Pool& pool) : pool_(pool) {}

  void* take(size_t bytes) {
    const SizeClass size = class_of(sizeof(Label) + bytes);
    const std::scoped_lock lock(mutex_);
    auto& [open, full] = shelves_[size.number];
    if (open.empty()) open.push_back({static_cast<std::byte*>(pool_.take(kBlock))});
    const auto slab = open.begin();
    void* chunk = slab->block + (slab->in_use * size.bytes);
    if (slab->returned != nullptr) chunk = std::exchange(slab->returned, slab->returned->next_returned);
    if (++slab->in_use == kBlock.bytes / size.bytes) full.splice(full.end(), open, slab);
    return new (chunk) Label{slab} + 1;
  }

  void give_back(void* payload, size_t bytes) {
    const SizeClass size = class_of(sizeof(Label) + bytes);
    Label* const label = static_cast<Label*>(payload) - 1;
    const std::scoped_lock lock(mutex_);
    auto& [open, full] = shelves_[size.number];
    const auto slab = label->slab;
    // It goes last, so that it can empty while others fill.
    if (slab->in_use-- == kBlock.bytes / size.bytes) open.splice(open.end(), full, slab);
    label->next_returned = std::exchange(slab->returned, label);
    if (slab->in_use > 0) return;
    pool_.give_back(slab->block, kBlock);
    open.erase(slab);
  }

 private:
  struct Label;
  struct Slab {
    std::byte* block = nullptr;
    size_t in_use = 0;
    Label* returned = nullptr;
  };
  struct Label {  // before each chunk
    std::list<Slab>::iterator slab;
    Label* next_returned = nullptr;
  };
  struct Shelf {
    std::list<Slab> open;
    std::list<Slab> full;
  };
  static constexpr SizeClass kBlock = class_of(kPoolBlockBytes);

  Pool& pool_;
  std::mutex mutex_;
  std::array<Shelf, class_of(sizeof(Label) + kLargestInSlab).number + 1> shelves_;
};

// Never destroyed, since an application may hold a payload until it exits.
Pool& pool() {
  static Pool* const shared = new Pool;
  return *shared;
}

Slabs& slabs() {
  static auto* const shared = new Slabs(pool());
  return *shared;
}

bool is_pooled(size_t bytes) { return bytes >= kSmallestPooled && bytes <= kLargestPooled; }

void* take(size_t bytes) {
  if (bytes > kLargestPooled) return take_from_heap(bytes);
  if (!is_pooled(bytes)) return operator new(bytes);
  return bytes <= kLargestInSlab ? slabs().take(bytes) : pool().take(class_of(bytes));
}

void give_back(void* chunk, size_t bytes) {
  if (!is_pooled(bytes)) return operator delete(chunk);
  return bytes <= kLargestInSlab ? slabs().give_back(chunk, bytes) : pool().give_back(chunk, class_of(bytes));
}

// Puts the reference count in the same chunk as the bytes.
template <class T>
struct PoolAllocator {
  using value_type = T;
  PoolAllocator() = default;
  template <class Other>
  PoolAllocator(const PoolAllocator<Other>& /*other*/) {}
  bool operator==(const PoolAllocator&) const = default;

  T* allocate(size_t count) { return static_cast<T*>(take(count * sizeof(T))); }
  void deallocate(T* chunk, size_t count) { give_back(chunk, count * sizeof(T)); }
};

std::atomic<bool> small_ones_share_blocks = false;

std::shared_ptr<std::byte[]> allocate_alone(size_t size) {
  return std::allocate_shared_for_overwrite<std::byte[]>(PoolAllocator<std::byte>(), size);
}

std::shared_ptr<std::byte[]> cut_from_a_block(size_t size) {
  constexpr size_t kBlockBytes = (size_t{16} << 10) - 64;  // with its reference count, one of the pool's sizes
  thread_local std::shared_ptr<std::byte[]> block;
  thread_local size_t used = 0;
  if (!block || used + size > kBlockBytes) {
    block = allocate_alone(kBlockBytes);
    used = 0;
  }
  return {block, block.get() + std::exchange(used, used + size)};
}

}  // namespace

std::shared_ptr<std::byte[]> allocate_payload(size_t size) {
  const bool shares = size < kSmallestPooled && small_ones_share_blocks.load(std::memory_order_relaxed);
  return shares ? cut_from_a_block(size) : allocate_alone(size);
}

void let_small_payloads_share_blocks() { small_ones_share_blocks = true; }

}  // namespace framealign::io
