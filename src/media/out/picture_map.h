#pragma once

#include <vector>

#include "base/wire/range_set.h"

namespace framealign::media {

// Which timecodes have a picture in any of one camera's files, and which are holes. In these ranges the run stands for
// a frame rate, and the indexes are frame numbers.
class PictureMap {
 public:
  struct Saved {
    std::vector<Range> filled;
    std::vector<Range> holes;
    FRAMEALIGN_FIELDS(filled, holes)

    void excuse_until(WallTime time);  // from its last picture: that is no hole
  };
  // Of the list of holes.
  struct Change {
    std::vector<Range> gone;
    std::vector<Range> come;
    int64_t frames() const;
  };

  static Range frames_at(FrameRate rate, int64_t first, int64_t end);
  static FrameRate rate_of(const Range& frames);

  PictureMap() = default;
  explicit PictureMap(const Saved& saved);

  Change fill(Range frames);
  Change add_hole(Range frames);  // but for what another file has
  Saved saved() const { return {filled_.ranges(), holes_.ranges()}; }

 private:
  Change replace_holes(RangeSet holes);

  RangeSet filled_;
  RangeSet holes_;
};

}  // namespace framealign::media
