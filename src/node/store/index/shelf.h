#pragma once

#include <optional>
#include <vector>

#include "node/store/ring/ring_format.h"

namespace framealign {

// One camera's saved entries that are not in its index just now, and where on the disk to find out more.
class Shelf {
 public:
  struct Piece : Passage {
    uint64_t segment = 0;  // the last of its chapter
  };

  void add(const Piece& piece);
  std::vector<Passage> remove_chapter(uint64_t segment);  // returns its pieces

  bool empty() const { return pieces_.empty(); }
  const RangeSet& entries() const { return entries_; }
  // These are valid until the shelf changes, and null if there is none.
  const Piece* find(Position position) const;
  const Piece* first_from(Position position) const;
  const Piece* last_before(Position position) const;
  const Piece* first_reaching(ClusterTime time) const;

 private:
  std::vector<Piece> pieces_;  // by their starts; they overlap where an entry is on the disk twice
  RangeSet entries_;
  ClusterTime newest_{};  // no piece has a later time
};

}  // namespace framealign
