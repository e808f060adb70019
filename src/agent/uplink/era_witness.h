#pragma once

#include <span>
#include <vector>

#include "base/wire/entry.h"
#include "base/wire/view.h"

namespace framealign {

// A header names its era only by a number, and nodes that have forgotten everything may use that number again. Frames
// of the forgotten era would then join groups of another time, so they leave as `unsynced`.
class EraWitness {
 public:
  void follow(const View& view);
  void inherit(std::span<const EraStart> noted);
  void hear(std::span<const EraStart> of_a_store);  // before any frame goes there

  const std::vector<EraStart>& seen() const { return seen_; }
  bool is_reused(uint32_t era) const;
  void disown_if_reused(EntryHeader& header) const;

 private:
  void add(const EraStart& start);
  void compare();

  std::vector<EraStart> seen_;  // oldest first
  std::vector<EraStart> told_;
  std::vector<uint32_t> reused_;
  uint32_t followed_era_ = 0;
};

}  // namespace framealign
