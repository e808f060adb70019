#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

namespace framealign::sim {

struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t size() const { return end - begin; }
};

// Parts of a stream, joined where they touch.
class ByteRanges {
 public:
  bool empty() const { return ends_.empty(); }
  uint64_t bytes() const { return bytes_; }
  ByteRange front() const { return {ends_.begin()->first, ends_.begin()->second}; }

  void add(ByteRange range) {
    auto next = ends_.upper_bound(range.begin);
    if (next != ends_.begin() && std::prev(next)->second >= range.begin) --next;
    for (; next != ends_.end() && next->first <= range.end; next = ends_.erase(next)) {
      range = {std::min(range.begin, next->first), std::max(range.end, next->second)};
      bytes_ -= next->second - next->first;
    }
    ends_.emplace_hint(next, range.begin, range.end);
    bytes_ += range.size();
  }

  void drop_before(uint64_t position) {
    while (!empty() && front().begin < position) {
      const ByteRange first = front();
      ends_.erase(ends_.begin());
      bytes_ -= first.size();
      if (first.end > position) add({position, first.end});
    }
  }

 private:
  std::map<uint64_t, uint64_t> ends_;
  uint64_t bytes_ = 0;
};

}  // namespace framealign::sim
