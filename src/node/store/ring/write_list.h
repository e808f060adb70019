#pragma once

#include <deque>
#include <functional>
#include <ranges>
#include <vector>

#include "base/wire/entry.h"

namespace framealign {

struct RingWrite {
  uint32_t camera_id = 0;
  Entry entry;
  uint64_t writer = 0;  // this and `slot`: whom to tell
  uint32_t slot = 0;
  MachineTime queued_at;
};

// Entries that wait for the disk. A batch leaves in whole chunks, so it costs no more when many wait behind it.
class WriteList {
 public:
  bool empty() const { return size_ == 0; }
  size_t size() const { return size_; }
  const RingWrite& front() const { return chunks_.front().front(); }
  auto all() { return std::views::join(chunks_); }
  auto all() const { return std::views::join(chunks_); }

  void push_back(RingWrite&& write);
  WriteList take_first(size_t count);
  std::vector<RingWrite> take_if(const std::function<bool(const RingWrite&)>& is_taken);

 private:
  std::deque<std::vector<RingWrite>> chunks_;  // none is empty
  size_t size_ = 0;
};

}  // namespace framealign
