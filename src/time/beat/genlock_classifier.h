#pragma once

#include <span>

#include "time/beat/camera.h"
#include "time/beat/sharing.h"

namespace framealign::beat {

void weigh_by_machine(std::vector<Camera>& cameras);
// Strangers that keep step among themselves show the house signal. It tells which of a few cameras are genlocked.
void weigh_by_house(std::vector<Camera>& cameras, std::span<const Camera> strangers);
bool surely_keep_step(const Camera& head, const Camera& other);

// The line that a party of cameras shares.
struct Fit {
  uint64_t family = 0;
  Line line;  // through an exposure of its slowest camera
  FrameRate slowest_rate;
  int slowest = 0;  // levels
  int fastest = 0;
  int fastest_in_house = 0;
  int fastest_to_share = 0;  // of all its cameras: a fast one is hard to tell for a member
  Duration widest_bound{};
  Duration phase_doubt{};
  Duration path_doubt{};  // how far lopsided paths may have moved the line
  // How far its ticks can move and still fit. Not at all if free-running cameras need them evenly spaced.
  Duration earliest{};
  Duration latest{};
  Duration utmost_earliest{};  // the same for those declared genlocked, whatever it does to the others
  Duration utmost_latest{};
  Genlock basis = Genlock::undeclared;
  BeatFindings findings;
  bool majority = false;         // the party is most of its family
  bool credible = false;         // it is not just free-running cameras that keep step by chance
  bool on_house = false;         // its exposures coincide with those of another family's party
  bool settled = false;          // its rate has been measured
  bool someone_missing = false;  // a camera fell silent lately, so its agent may be cut off

  int64_t doubt_grade() const { return path_doubt / 200us; }  // so that noise does not decide between equals
  bool can_move() const { return earliest < latest; }
};

// One family's cameras at one moment. Declarations that bear each other out say which are genlocked. Without them, it
// weighs how likely each pair is to keep step by design and not by chance. `strangers`, from other families, count too:
// one house signal drives them all.
class GenlockClassifier {
 public:
  // Those declared `free` have no say, unless the family has no others.
  GenlockClassifier(std::span<const Camera> cameras, std::span<const Camera> free, std::span<const Camera> strangers)
      : cameras_(cameras.empty() ? free : cameras),
        free_(free),
        strangers_(cameras.empty() ? cameras : strangers),
        declared_(std::ranges::count_if(cameras, is_declared_genlocked)) {}

  std::span<const Camera> cameras() const { return cameras_; }
  // About how many others keep step with this camera.
  double support(const Camera& head) const;
  bool clearly_beats(double challenger, double incumbent) const;
  bool is_unbeatable(double incumbent) const;
  bool is_declared_party(const Camera& head) const { return declared_in_step(head) > 1; }
  bool all_run_free() const { return cameras_.front().declared == Genlock::free_running; }
  bool may_follow_house(const Camera& camera) const;
  const Camera& unless_discredited(const Camera& head) const;  // or else the likeliest to follow the house signal
  const Camera& closest_to(const Camera& head) const;
  Fit party_of(const Camera& head) const;

 private:
  double declared_in_step(const Camera& head) const;
  bool is_disputed(const Camera& head) const;
  bool free_keep_step(const Camera& head) const;
  double size() const { return static_cast<double>(cameras_.size() + strangers_.size()); }

  std::span<const Camera> cameras_;
  std::span<const Camera> free_;
  std::span<const Camera> strangers_;
  ptrdiff_t declared_;  // genlocked
};

}  // namespace framealign::beat
