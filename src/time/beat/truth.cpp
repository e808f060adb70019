#include "time/beat/truth.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace framealign::beat {
namespace {

constexpr double kNoise = 200e-6;  // of anchors and of a young fit
constexpr double kAverageIsCloseEnough = 50e-6;

}  // namespace

// Marzullo's algorithm, so that a few wrong claims are outvoted.
double Truth::most_claimed() const {
  std::vector<std::pair<double, int>> edges;
  edges.reserve(2 * claims_.size());
  for (const PhaseInterval& claim : claims_) {
    edges.emplace_back(claim.earliest - kNoise, 1);
    edges.emplace_back(claim.latest + kNoise, -1);
  }
  std::ranges::sort(edges);
  double best = 0;
  int most = 0;
  int count = 0;
  for (size_t index = 0; index + 1 < edges.size(); ++index) {
    count += edges[index].second;
    if (count > most) best = (edges[index].first + edges[index + 1].first) / 2;
    most = std::max(most, count);
  }
  return best;
}

Truth::Estimate Truth::estimate(double average) const {
  const double agreed = most_claimed();
  PhaseInterval common{-std::numeric_limits<double>::infinity(), std::numeric_limits<double>::infinity()};
  for (const PhaseInterval& claim : claims_) {
    if (agreed < claim.earliest - kNoise || agreed > claim.latest + kNoise) continue;
    common = {std::max(common.earliest, claim.earliest), std::min(common.latest, claim.latest)};
  }
  // Noise can leave the claims nothing in common. The truth is then between those that are furthest apart.
  const double middle = (common.earliest + common.latest) / 2;
  const double slack = std::max(kAverageIsCloseEnough, common.earliest - middle);
  const double lateness = std::clamp(average, middle - slack, middle + slack);
  return {lateness, std::max({lateness - common.earliest, common.latest - lateness, 0.0})};
}

double Truth::doubt_without_surest(double lateness) const {
  const auto width = [](const PhaseInterval& claim) { return claim.latest - claim.earliest; };
  Truth others = *this;
  if (claims_.size() > 1) others.claims_.erase(std::ranges::min_element(others.claims_, {}, width));
  const Estimate theirs = others.estimate(lateness);
  return theirs.doubt + std::abs(theirs.lateness - lateness);
}

}  // namespace framealign::beat
