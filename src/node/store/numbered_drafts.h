#pragma once

#include <utility>
#include <vector>

#include "base/wire/store_messages.h"

namespace framealign {

// Which of a camera's entries were once drafts in an agent's spool. If that agent dies before its disk has taken their
// numbers, the next one learns here not to save them again.
class NumberedDrafts {
 public:
  Result<> add(const Numbering& numbering);
  std::vector<Numbering> numberings_from(RunId run) const;
  void assume_saved(std::vector<Range> drafts) { assumed_ = std::move(drafts); }  // until the ring has been read
  void note_overwriting(Range entries);
  std::vector<Range> ever_saved(const RangeSet& saved_entries) const;

 private:
  struct Known {
    Numbering numbering;
    RangeSet overwritten;
  };

  std::vector<Known> known_;
  std::vector<Range> assumed_;
};

}  // namespace framealign
