#pragma once

#include "time/beat/camera.h"

namespace framealign::beat {

inline constexpr double kSureOdds = 40;

// How far a camera is from a line, and how much likelier that is for a genlocked camera than for a free one.
struct Kinship {
  double lateness = 0;
  double odds = 0;
};

Kinship kinship(const Camera& head, const Camera& other);
bool surely_keep_step(const Camera& head, const Camera& other);
// Whether another camera is so closely in step with it that chance is an unlikely cause.
bool is_vouched_for(const Camera& camera, std::span<const Camera> family);
// Whether so many of a crowd of free-running cameras can hardly match one line by chance. About one in 200 does.
constexpr bool is_beyond_chance(ptrdiff_t matches, ptrdiff_t crowd) { return matches >= 2 + crowd / 20; }

}  // namespace framealign::beat
