#pragma once

#include <deque>
#include <map>
#include <set>

#include "playout/copier/reel.h"

namespace framealign::media {

// Joins what a camera's sources had on air into one stream. As in a live output, a later run takes over at its first
// frame, and the earlier one is left at the last bundle that ends before that.
class AirSplice {
 public:
  void take(size_t reel, const Handed& handed);
  std::vector<Handed> release_before(ClusterTime time);  // every frame before that must have been taken
  ClusterTime released_before() const;  // the time of the earliest frame that still waits, or else the last time given
  bool has_all_of(size_t reel) const { return !reels_with_more_.contains(reel); }

 private:
  struct Waiting {
    size_t reel = 0;
    Position after;  // the frame before it in its reel
    Handed handed;
  };
  struct Run {
    uint64_t source = 0;
    ClusterTime start{};
    std::deque<Waiting> waiting;
  };
  struct Log {
    std::map<RunId, Run> runs;
    Position last;  // that it has released
    std::map<size_t, Position> last_of_reels;
  };

  static bool is_displaced(const Log& log, const Handed& handed);

  std::map<std::string, Log> logs_;
  ClusterTime taken_before_{};
  std::set<size_t> reels_with_more_;
};

}  // namespace framealign::media
