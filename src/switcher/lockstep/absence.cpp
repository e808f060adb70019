#include "switcher/lockstep/absence.h"

namespace framealign::switcher {
namespace {

// A late camera's gaps come only as its frames do, which may be a GOP at a time.
constexpr Duration kWordLasts = 3s;

std::string_view in_words(GapReason reason) {
  switch (reason) {
    case GapReason::late:
      return "its frames come too late for the delay";
    case GapReason::awaiting_keyframe:
      return "it is waiting for a keyframe";
    case GapReason::unsynced:
      return "its capture time cannot be vouched for";
    case GapReason::slow_output:
      return "this machine or its network is too slow";
    case GapReason::shed:
      return "a link is too small for all the cameras";
    case GapReason::source_ended:
      return "its encoder has stopped";
    default:
      return "its frames do not reach this machine in time";
  }
}

}  // namespace

void Absence::note_gap(GapReason reason, SwitcherTime now) { gap_ = {in_words(reason), now + kWordLasts}; }

void Absence::note_late(SwitcherTime now) { late_ = {"its frames are late, or have stopped", now + kWordLasts}; }

void Absence::note_blind(SwitcherTime now) { blind_ = {"no node that holds it can be heard", now + kWordLasts}; }

std::string_view Absence::reason(SwitcherTime now) const {
  for (const Word& word : {blind_, gap_, late_}) {
    if (now < word.until) return word.text;
  }
  return {};
}

}  // namespace framealign::switcher
