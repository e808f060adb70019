#pragma once

#include "base/wire/entry.h"

// An agent that has heard of a jump keeps an exposure in the former era only if all others that have heard do too. One
// that has not knows nothing of that, so an output must tell their frames apart. The last bit of a placed frame's
// capture time says it, since the header's spare bits are in fields that readers check, and they would refuse it.
namespace framealign {

inline void mark_jump(EntryHeader& frame, bool has_heard_of_it) {
  if (frame.is_placed()) frame.capture = ClusterTime(Duration((to_ns(frame.capture) & ~1) + (has_heard_of_it ? 1 : 0)));
}

// Earlier releases' frames, which have no basis, do not say.
inline bool knew_of_no_jump(const EntryHeader& frame) {
  return frame.basis != Basis::none && to_ns(frame.capture) % 2 == 0;
}

}  // namespace framealign
