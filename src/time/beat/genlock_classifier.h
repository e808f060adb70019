#pragma once

#include <span>

#include "time/beat/phase_fit.h"
#include "time/beat/sharing.h"

namespace framealign::beat {

// This much of a bound is allowances, and no doubt about the path.
inline constexpr Duration kShortPathBound = 650us;

struct Camera {
  Line line;
  Tempo tempo;
  Duration bound{};
  FrameRate rate;      // needed only against other families
  uint64_t agent = 0;  // 0: none
  Duration usual_bound{};
  double credence = 1;       // how its machine's other cameras change the odds that it is genlocked
  double house_odds = 0;     // that it follows the house signal, if other families show one
  bool meets_house = false;  // it probably does, and its exposures are seen to coincide with that signal's
  double weight = 1;         // as a supporter
};

void weigh_by_machine(std::vector<Camera>& cameras);
// Strangers that keep step among themselves show the house signal. It tells which of a few cameras are genlocked.
void weigh_by_house(std::vector<Camera>& cameras, std::span<const Camera> strangers);
bool surely_keep_step(const Camera& head, const Camera& other);

// The line that a party of cameras shares.
struct Fit {
  uint64_t family = 0;
  Line line;        // through an exposure of its slowest camera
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
  bool majority = false;         // the party is most of its family
  bool credible = false;         // it is not just free-running cameras that keep step by chance
  bool on_house = false;         // its exposures coincide with those of another family's party
  bool settled = false;          // its rate has been measured
  bool someone_missing = false;  // a camera fell silent lately, so its agent may be cut off

  int64_t doubt_grade() const { return path_doubt / 200us; }  // so that noise does not decide between equals
  bool can_move() const { return earliest < latest; }
};

// One family's cameras at one moment. Nobody says which are genlocked, so it weighs how likely each pair is to keep
// step by design and not by chance. `strangers`, from other families, count too: one house signal drives them all.
class GenlockClassifier {
 public:
  GenlockClassifier(std::span<const Camera> cameras, std::span<const Camera> strangers)
      : cameras_(cameras), strangers_(strangers) {}

  std::span<const Camera> cameras() const { return cameras_; }
  // About how many others keep step with this camera.
  double support(const Camera& head) const;
  bool clearly_beats(double challenger, double incumbent) const;
  bool is_unbeatable(double incumbent) const { return !clearly_beats(size() - incumbent, incumbent); }
  bool may_follow_house(const Camera& camera) const;
  const Camera& unless_discredited(const Camera& head) const;  // or else the likeliest to follow the house signal
  const Camera& closest_to(const Camera& head) const;
  Fit party_of(const Camera& head) const;

 private:
  double size() const { return static_cast<double>(cameras_.size() + strangers_.size()); }

  std::span<const Camera> cameras_;
  std::span<const Camera> strangers_;
};

}  // namespace framealign::beat
