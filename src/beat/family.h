#pragma once

#include <map>
#include <optional>

#include "beat/phase_sample.h"
#include "beat/track.h"

namespace framealign::beat {

// The line that most of a family shares.
struct Fit {
  uint64_t family = 0;
  Line line;
  int slowest = 0;  // the levels of the cameras that share it
  int fastest = 0;
  Duration widest_bound{};
  Duration phase_doubt{};
  bool settled = false;          // its rate has been measured
  bool someone_missing = false;  // a camera fell silent lately, so its agent may be cut off
};

// The cameras of one family of rates. It follows one of them, together with those that keep step with it, and changes
// only to a clearly larger party. So a show with no genlock keeps a steady beat too.
class Family {
 public:
  Family(uint64_t family, ClusterTime now) : family_(family), first_heard_(now) {}

  void hear(const PhaseSample& sample, ClusterTime now);
  void forget_the_silent(ClusterTime now);
  bool empty() const { return tracks_.empty(); }
  // Whether enough cameras have been heard for long enough to measure a rate.
  bool is_ripe(ClusterTime now) const;
  void settle() { settling_ = true; }
  // `published` says which party an earlier conductor followed. Empty while too little has been heard.
  std::optional<Fit> fit(ClusterTime now, const Beat* published);

 private:
  uint64_t family_;
  ClusterTime first_heard_;
  std::map<uint64_t, Track> tracks_;
  std::optional<Line> followed_;
  int followed_level_ = 0;
  size_t next_challenger_ = 0;
  bool settling_ = false;
  bool settled_ = false;
  ClusterTime missing_until_{};
};

}  // namespace framealign::beat
