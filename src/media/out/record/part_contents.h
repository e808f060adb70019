#pragma once

#include <string>
#include <vector>

#include "playout/copier/reel.h"

namespace framealign::media {

// The frames that went into one file, so that they can be fetched again if it loses them.
struct PartContents {
  struct OfLog {
    std::string log;
    Range entries;
    FRAMEALIGN_FIELDS(log, entries)
  };

  uint32_t part = 0;
  uint32_t reel = 0;
  uint64_t bytes = 0;
  std::vector<OfLog> frames;  // the one that last grew is last
  ClusterTime last_time{};
  Position last_keyframe;
  bool is_full = false;  // its disk takes no larger file
  int64_t length = 0;    // in its picture's ticks
  std::string timecode;  // in its header
  FRAMEALIGN_FIELDS(part, reel, bytes, frames, last_time, last_keyframe, is_full, length, timecode)

  void add(OfLog more);
  void add(const PartContents& later);
  PartContents latest(size_t count) const;  // with only so many of its ranges
  // Takes those that `kept` lacks out of this, and out of what its reel has `written`.
  void keep_only(const Reel& kept, Reel& written);
};

}  // namespace framealign::media
