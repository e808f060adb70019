#include "beat/family.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <vector>

namespace framealign::beat {
namespace {

constexpr size_t kMaxTracks = 256;
constexpr Duration kMissed = 700ms;
constexpr Duration kSilence = 8s;
constexpr Duration kLongestAbsence = 70s;
constexpr Duration kFirstWait = 200ms;
constexpr Duration kRipeSpan = 1800ms;
constexpr Duration kLongestRipening = 4s;
constexpr size_t kChallengersPerFit = 12;

// How genlocked cameras scatter, against how free-running ones do.
constexpr double kPhaseScatter = 150e-6;
constexpr Duration kBestBound = 1ms;  // a camera with a wider bound may stray by the excess as well
constexpr double kDriftScatter = 1.5e-6;
constexpr double kFreeDriftRange = 200e-6;
// A camera with these odds of keeping step counts as half a member of a party, when its line is averaged.
constexpr double kEvenOdds = 5;

constexpr double kYoungFitSeconds = 4;  // turns a young fit's doubt about the rate into one about the phase

struct Camera {
  Line line;
  int level = 0;
  Duration bound{};
};

// How far one camera is from a line, and how much likelier that is for a genlocked camera than for a free one.
struct Kinship {
  double lateness = 0;
  double odds = 0;
};

class Crowd {
 public:
  Crowd(uint64_t family, std::vector<Camera> cameras)
      : family_(family),
        base_period_(std::ldexp(static_cast<double>(family), -kPeriodFractionBits) * 1e-9),
        cameras_(std::move(cameras)) {}

  const std::vector<Camera>& cameras() const { return cameras_; }

  Kinship kinship(const Camera& head, const Camera& other) const {
    const double period = std::ldexp(base_period_ * (1 + head.line.drift), -std::max({0, head.level, other.level}));
    const double apart = to_seconds(other.line.origin - head.line.origin);
    const double lateness = apart - period * std::round(apart / period);
    const double scatter = kPhaseScatter + to_seconds(std::max({head.bound, other.bound, kBestBound}) - kBestBound) +
                           head.line.drift_error * std::abs(apart);
    const double phase_density = scatter / (std::numbers::pi * (scatter * scatter + lateness * lateness));
    const double variance = kDriftScatter * kDriftScatter + head.line.drift_error * head.line.drift_error +
                            other.line.drift_error * other.line.drift_error;
    const double faster = other.line.drift - head.line.drift;
    // Both densities have heavy tails, since clocks misbehave.
    const double drift_density = std::pow(1 + faster * faster / (3 * variance), -2) / std::sqrt(7.4 * variance);
    const double free_range = std::max(kFreeDriftRange, std::sqrt(7.4 * variance));
    return {lateness, phase_density * period * drift_density * free_range};
  }

  // About how many other cameras keep step with this one, beyond what chance gives in a crowd of this size.
  double support(const Camera& head) const {
    const double even_odds = 4.0 * static_cast<double>(cameras_.size());
    double total = 0;
    for (const Camera& other : cameras_) {
      if (&other == &head) continue;
      const double odds = kinship(head, other).odds;
      total += odds / (odds + even_odds);
    }
    return total;
  }

  bool clearly_beats(double challenger, double incumbent) const {
    return challenger > 1.5 * incumbent + 0.5 + static_cast<double>(cameras_.size()) / 100;
  }

  const Camera& closest_to(const Camera& head) const {
    return *std::ranges::max_element(cameras_, {}, [&](const Camera& other) { return kinship(head, other).odds; });
  }

  // The average line of those who keep step with `head`, through an exposure of the slowest of them.
  Fit party_of(const Camera& head) const {
    Fit fit{.family = family_, .line = head.line, .slowest = head.level, .fastest = head.level};
    double phase_weight = 0;
    double lateness = 0;
    double drift_weight = 0;
    double drift = 0;
    for (const Camera& other : cameras_) {
      const Kinship kin = kinship(head, other);
      const double share = kin.odds * kin.odds / (kin.odds * kin.odds + kEvenOdds * kEvenOdds);
      const double precision = share / (other.line.drift_error * other.line.drift_error);
      phase_weight += share;
      lateness += share * kin.lateness;
      drift_weight += precision;
      drift += precision * other.line.drift;
      if (kin.odds < kEvenOdds) continue;
      fit.fastest = std::max(fit.fastest, other.level);
      fit.widest_bound = std::max(fit.widest_bound, other.bound);
      if (other.level >= fit.slowest) continue;
      fit.slowest = other.level;
      fit.line.origin = other.line.origin - from_seconds(kin.lateness);
    }
    fit.line.origin += from_seconds(lateness / phase_weight);
    fit.line.drift = drift / drift_weight;
    fit.line.drift_error = std::min(head.line.drift_error, 1 / std::sqrt(drift_weight));
    fit.phase_doubt = from_seconds(fit.line.drift_error * kYoungFitSeconds);
    return fit;
  }

 private:
  uint64_t family_;
  double base_period_;
  std::vector<Camera> cameras_;
};

Line line_of(const Beat& beat, ClusterTime now) {
  const BeatSegment segment = stretch_at(&beat, beat.family, now).segment;
  constexpr double kPublishedDriftError = 10e-6;
  return {.origin = time_at(segment, nearest_step(segment, now, 0)),
          .drift = drift_of(segment, beat.family),
          .drift_error = kPublishedDriftError};
}

}  // namespace

void Family::hear(const PhaseSample& sample, ClusterTime now) {
  const auto [track, added] = tracks_.try_emplace(sample.camera, sample.phase, now);
  if (!added) track->second.add(sample.phase, now);
  if (tracks_.size() > kMaxTracks) tracks_.erase(std::prev(tracks_.end()));
}

void Family::forget_the_silent(ClusterTime now) {
  const auto is_missing = [&](const auto& entry) { return now - entry.second.heard() > kMissed; };
  if (std::ranges::any_of(tracks_, is_missing)) missing_until_ = now + kLongestAbsence;
  std::erase_if(tracks_, [&](const auto& entry) { return now - entry.second.latest() > kSilence; });
}

// Waits for most cameras, or the first few to report would choose the beat alone.
bool Family::is_ripe(ClusterTime now) const {
  const auto ripe = std::ranges::count_if(tracks_, [](const auto& entry) { return entry.second.span() >= kRipeSpan; });
  return settling_ || 3 * ripe >= 2 * std::ssize(tracks_) || now - first_heard_ >= kLongestRipening;
}

std::optional<Fit> Family::fit(ClusterTime now, const Beat* published) {
  if (now - first_heard_ < kFirstWait) return std::nullopt;
  const bool was_settled = settled_;
  settled_ = settling_;
  std::vector<Camera> cameras;
  for (const auto& [key, track] : tracks_) cameras.push_back({track.line(), track.level(), track.bound()});
  const Crowd crowd(family_, std::move(cameras));

  if (!was_settled && published != nullptr && stretch_at(published, family_, ClusterTime::max()).segment.settled) {
    followed_ = line_of(*published, now);
    missing_until_ = first_heard_ + kLongestAbsence;  // only the earlier conductor knew
  } else if (!was_settled) {
    followed_.reset();
  }
  const Camera* head = followed_ ? &crowd.closest_to({*followed_, followed_level_}) : &crowd.cameras().front();
  const double incumbent = crowd.support(*head);
  double best = incumbent;
  const size_t count = crowd.cameras().size();
  // Nobody can clearly beat a party that has most of the cameras.
  const bool safe = followed_ && !crowd.clearly_beats(static_cast<double>(count) - incumbent, incumbent);
  for (size_t tried = 0; !safe && tried < (followed_ ? std::min(count, kChallengersPerFit) : count); ++tried) {
    const Camera& challenger = crowd.cameras()[next_challenger_++ % count];
    const double support = crowd.support(challenger);
    if (support <= best || (followed_ && !crowd.clearly_beats(support, incumbent))) continue;
    best = support;
    head = &challenger;
  }

  // The first average leans toward the head's own errors, so it is taken again around itself.
  Fit fit = crowd.party_of(*head);
  for (int pass = 0; pass < (was_settled ? 1 : 3); ++pass) fit = crowd.party_of({fit.line, fit.slowest, kBestBound});
  fit.settled = settled_;
  fit.someone_missing = now < missing_until_;
  followed_ = fit.line;
  followed_level_ = fit.slowest;
  return fit;
}

}  // namespace framealign::beat
