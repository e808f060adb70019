#pragma once

#include <algorithm>
#include <span>

#include "time/beat/phase_fit.h"

// A camera as the conductor sees it, and how two of them compare.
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
  Genlock declared = Genlock::undeclared;
  Duration span{};           // of the samples that its line rests on
  bool believed = false;     // it is declared genlocked, and the cameras nearest it do not contradict that
  double credence = 1;       // how its machine's other cameras change the odds that it is genlocked
  double house_odds = 0;     // that it follows the house signal, if other families show one
  bool meets_house = false;  // it probably does, and its exposures are seen to coincide with that signal's
  double weight = 1;         // as a supporter
};

inline Duration path_doubt_of(Duration bound) { return std::max(bound - kShortPathBound, 0ns); }
inline bool is_declared_genlocked(const Camera& camera) { return camera.declared == Genlock::genlocked; }
inline bool is_believed(const Camera& camera) { return camera.believed; }

// Genlocked exposures of these two are a whole number of this many nominal seconds apart.
double common_period(const Camera& a, const Camera& b);
// Of `other`, in seconds, against the nearest moment at which it would expose if it were genlocked to `head`.
double lateness_of(const Camera& head, const Camera& other);
bool agree_in_rate(const Line& a, const Line& b);

// Their stamps bear out a declaration that both are genlocked.
bool are_in_step(const Camera& head, const Camera& other);
// They do not rule it out. A troubled clock can bend a camera's rate for a while.
bool may_be_in_step(const Camera& head, const Camera& other);
// Cameras on one machine share its clock, so no path explains a difference between them.
void believe_declarations(std::span<Camera> family);

}  // namespace framealign::beat
