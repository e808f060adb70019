#pragma once

#include <vector>

#include "base/wire/store_messages.h"

namespace framealign {

// Which of a camera's entries were once drafts in an agent's spool. If that agent dies before its disk has taken their
// numbers, the next one learns here not to save them again.
class NumberedDrafts {
 public:
  Result<> add(const Numbering& numbering);
  void note_overwriting(Range entries);
  std::vector<Range> ever_saved(const RangeSet& saved_entries) const;

 private:
  struct Known {
    Numbering numbering;
    RangeSet overwritten;
  };

  std::vector<Known> known_;
};

}  // namespace framealign
