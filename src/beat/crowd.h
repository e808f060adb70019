#pragma once

#include <algorithm>
#include <span>

#include "beat/track.h"

namespace framealign::beat {

struct Camera {
  Line line;
  Tempo tempo;
  Duration bound{};
  FrameRate rate;      // needed only against other families
  uint64_t agent = 0;  // 0: none
  double weight = 1;   // as a supporter
};

bool surely_keep_step(const Camera& head, const Camera& other);

// The line that a party of cameras shares.
struct Fit {
  uint64_t family = 0;
  Line line;        // through an exposure of its slowest camera
  int slowest = 0;  // levels
  int fastest = 0;
  int fastest_in_house = 0;
  Duration widest_bound{};
  Duration phase_doubt{};
  Duration path_doubt{};  // how far lopsided paths may have moved the whole party
  Duration freedom{};  // how far its ticks can move and still fit; none if free-running cameras need them evenly spaced
  bool majority = false;         // the party is most of its family
  bool genlocked = false;        // and more than one camera, so it is no accident
  bool settled = false;          // its rate has been measured
  bool someone_missing = false;  // a camera fell silent lately, so its agent may be cut off

  // See BeatSegment. A tick may go that far twice, when the one that it joins has itself moved.
  Duration extra_reach() const { return std::clamp((freedom - kLongestShift) / 2, 0ns, kMostExtraReach); }
};

// One family's cameras at one moment. Nobody says which are genlocked, so it weighs how likely each pair is to keep
// step by design and not by chance. `strangers`, from other families, count too: one house signal drives them all.
class Crowd {
 public:
  Crowd(std::span<const Camera> cameras, std::span<const Camera> strangers)
      : cameras_(cameras), strangers_(strangers) {}

  std::span<const Camera> cameras() const { return cameras_; }
  // About how many others keep step with this camera.
  double support(const Camera& head) const;
  bool clearly_beats(double challenger, double incumbent) const;
  bool is_unbeatable(double incumbent) const { return !clearly_beats(size() - incumbent, incumbent); }
  const Camera& closest_to(const Camera& head) const;
  Fit party_of(const Camera& head) const;

 private:
  double size() const { return static_cast<double>(cameras_.size() + strangers_.size()); }

  std::span<const Camera> cameras_;
  std::span<const Camera> strangers_;
};

}  // namespace framealign::beat
