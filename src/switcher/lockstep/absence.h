#pragma once

#include <string_view>

#include "base/wire/reports.h"
#include "switcher/lockstep/time.h"

namespace framealign::switcher {

// What the groups have lately said about a camera's missing frames, in words for an operator.
class Absence {
 public:
  void note_gap(GapReason reason, SwitcherTime now);
  void note_late(SwitcherTime now);
  void note_blind(SwitcherTime now);

  std::string_view reason(SwitcherTime now) const;  // empty if they said nothing

 private:
  struct Word {
    std::string_view text;
    SwitcherTime until = SwitcherTime::min();
  };

  Word blind_;
  Word gap_;
  Word late_;
};

}  // namespace framealign::switcher
