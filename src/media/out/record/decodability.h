#pragma once

#include "base/wire/entry.h"

namespace framealign::media {

// Tells which of a track's frames a decoder can use, given those that came before.
struct Decodability {
  bool admit(const EntryHeader& header, bool follows_on);  // in decode order

  Position next;
  bool intact = false;  // every frame since the last keyframe that later ones need has come
  // In an open GOP, the frames of a keyframe's bundle are shown before it. They need the GOP before, and no later
  // frame needs them.
  uint64_t leading_end = 0;
  bool leading_intact = false;
  FRAMEALIGN_FIELDS(next, intact, leading_end, leading_intact)
};

}  // namespace framealign::media
