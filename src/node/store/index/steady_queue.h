#pragma once

#include <cstddef>
#include <deque>
#include <utility>
#include <vector>

#include "node/store/index/prefetch.h"

namespace framealign {

// A queue whose items stay at one address. std::deque would allocate for every few of them, if they are large.
template <class Item>
class SteadyQueue {
 public:
  bool empty() const { return size_ == 0; }
  size_t size() const { return size_; }
  Item& operator[](size_t place) { return chunks_[(first_ + place) / kChunkItems][(first_ + place) % kChunkItems]; }
  Item& front() { return chunks_.front()[first_]; }

  template <class... Fields>
  Item& emplace_back(Fields&&... fields) {
    if (chunks_.empty() || chunks_.back().size() == kChunkItems) chunks_.emplace_back().reserve(kChunkItems);
    prefetch_beyond_end(chunks_.back());
    ++size_;
    return chunks_.back().emplace_back(std::forward<Fields>(fields)...);
  }

  // It is destroyed only with the rest of its chunk.
  void pop_front() {
    --size_;
    if (++first_ < kChunkItems) return;
    chunks_.pop_front();
    first_ = 0;
  }

 private:
  static constexpr size_t kChunkItems = 128;

  std::deque<std::vector<Item>> chunks_;
  size_t first_ = 0;  // in the first chunk
  size_t size_ = 0;
};

}  // namespace framealign
