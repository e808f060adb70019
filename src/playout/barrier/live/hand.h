#pragma once

#include <deque>
#include <vector>

#include "playout/output/cursor.h"

namespace framealign {

struct InHand {
  Entry entry;
  bool has_payload = true;
  bool came_late = false;
  bool shed = false;
  bool may_be_referred_to = true;
};

// The entries of one camera that an output has yet to account for, by position, from its current bundle on.
class Hand {
 public:
  enum class Added : uint8_t { at_the_end, within, nothing };

  explicit Hand(const Progress& progress) : progress_(progress) {}

  Added add(InHand item);
  void drop_first(size_t count);

  bool empty() const { return items_.empty(); }
  size_t size() const { return items_.size(); }
  auto begin() const { return items_.begin(); }
  auto end() const { return items_.end(); }
  const InHand& front() const { return items_.front(); }
  const InHand& back() const { return items_.back(); }
  const InHand& operator[](size_t place) const { return items_[place]; }

  bool ends_before(Position position) const { return empty() || back().entry.header.position() < position; }
  size_t count_by(ClusterTime time) const;
  size_t count_before(Position position) const;
  bool has_hole() const;                             // in its latest run
  ClusterTime time_before(Position position) const;  // of the last entry in hand before it
  Position last_by(ClusterTime time) const;          // its bundle's end, or the next that it needs
  ClusterTime reach() const;                         // the latest instant of its last bundle
  std::vector<EntryHeader> frames() const;

 private:
  const Progress& progress_;
  std::deque<InHand> items_;
};

}  // namespace framealign
