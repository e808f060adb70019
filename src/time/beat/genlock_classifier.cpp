#include "time/beat/genlock_classifier.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>
#include <tuple>

#include "base/core/limits.h"
#include "time/beat/truth.h"

namespace framealign::beat {
namespace {

// How genlocked cameras scatter, against how free-running ones do.
constexpr double kPhaseScatter = 120e-6;
constexpr double kOneClockScatter = 70e-6;  // cameras on one machine share their clock's error
constexpr Duration kBestBound = 1ms;        // an agent with a wider bound may stray by the excess as well
constexpr Duration kBoundsGrowth = 500us;
// A lopsided path leaves its cameras little room for a young or congested clock's bound, so the tick leans their way.
constexpr Duration kWidestLikelyBound = 3200us;
constexpr Duration kLongestFavour = 600us;
constexpr double kDriftScatter = 1.5e-6;
constexpr double kFreeDriftRange = 200e-6;
// With these odds a camera counts as half a member, when a party's line is averaged.
constexpr double kHalfMemberOdds = 5;
constexpr double kSureOdds = 40;
// Of following the house signal.
constexpr double kTellingOdds = 2;
constexpr double kMeetingOdds = 5;
constexpr double kStrongOdds = 10;
constexpr Duration kMeetingReach = 250us;
constexpr Duration kTieSlack = 100us;
constexpr double kOutOfStepCredence = 0.1;
// As a supporter it needs odds of this much for each camera present, since chance pairs grow with the crowd.
constexpr double kHalfSupporterOdds = 4;
// Two declared cameras in step outvote any party that chance makes. One alone only breaks a tie, so that a wrong
// declaration cannot take the beat from a true pair.
constexpr double kDeclaredVote = 2;
constexpr double kLoneDeclaredVote = 0.25;
constexpr size_t kLeastSureParty = 5;   // among other undeclared cameras; chance has matched parties of four
constexpr double kYoungFitSeconds = 4;  // turns a young fit's doubt about the rate into one about the phase

// How far a camera is from a line, and how much likelier that is for a genlocked camera than for a free one.
struct Kinship {
  double lateness = 0;
  double odds = 0;
};

// At about the party's rate, and no further from it than the errors of two distant clocks can explain.
bool is_stray_member(const Kinship& kin, const Camera& head, const Camera& camera) {
  constexpr double kLeastOdds = 0.3;
  return kin.odds * std::max(camera.credence, 1.0) > kLeastOdds &&
         std::abs(kin.lateness) < 1.5 * to_seconds(std::max(head.bound, camera.bound));
}

// The ticks whose window holds every member's interval. Distant cameras err both ways, and can leave out the average.
struct Room {
  double earliest = -std::numeric_limits<double>::infinity();
  double latest = std::numeric_limits<double>::infinity();
  double surest_lateness = 0;
  Duration surest_bound = kHalfWindow;

  void leave_for(double lateness, Duration bound) {
    const double slack = to_seconds(kHalfWindow - bound);
    earliest = std::max(earliest, lateness - slack);
    latest = std::min(latest, lateness + slack);
  }
  void note_member(double lateness, Duration bound) {
    if (bound < surest_bound) std::tie(surest_lateness, surest_bound) = std::pair(lateness, bound);
  }
  double fitting(double lateness) const {
    return earliest <= latest ? std::clamp(lateness, earliest, latest) : (earliest + latest) / 2;
  }
  Truth::Estimate nearest_within(Truth::Estimate truth, Duration beyond = {}) const {
    const double most = truth.doubt + to_seconds(beyond);
    const double move = std::clamp(fitting(truth.lateness) - truth.lateness, -most, most);
    return {truth.lateness + move, truth.doubt + std::abs(move)};
  }
  // A distant free-running camera can pass for a stray member, so none may draw the tick away from where the
  // best-timed member knows the exposure to be.
  double nearest_to(double lateness) const {
    const double doubt = to_seconds(path_doubt_of(surest_bound));
    return std::clamp(fitting(lateness), std::min(lateness, surest_lateness - doubt),
                      std::max(lateness, surest_lateness + doubt));
  }
};

// A Cauchy density wrapped around the period, over the uniform one.
double phase_odds(double lateness, double scatter, double period) {
  const double turn = 2 * std::numbers::pi / period;
  const double focus = std::exp(-scatter * turn);
  return (1 - focus * focus) / (1 + focus * focus - 2 * focus * std::cos(lateness * turn));
}

// Student's t with three degrees of freedom, over the uniform density. Its tails are heavy, since clocks misbehave.
double drift_odds(const Line& a, const Line& b) {
  constexpr double kWidthInDeviations = 2.72;
  const double variance = kDriftScatter * kDriftScatter + a.drift_error * a.drift_error + b.drift_error * b.drift_error;
  const double falloff = 1 + (a.drift - b.drift) * (a.drift - b.drift) / (3 * variance);
  return std::max(1.0, kFreeDriftRange / (kWidthInDeviations * std::sqrt(variance))) / (falloff * falloff);
}

Kinship kinship(const Camera& head, const Camera& other) {
  const double period = common_period(head, other) * (1 + head.line.drift);
  const double apart = to_seconds(other.line.origin - head.line.origin);
  const double lateness = lateness_of(head, other);
  const Duration stray = std::max({head.bound, other.bound, kBestBound}) - kBestBound;
  const double usual = head.agent == other.agent ? kOneClockScatter : kPhaseScatter + to_seconds(stray);
  const double scatter = usual + head.line.drift_error * std::abs(apart);
  return {lateness,
          phase_odds(lateness, scatter, period) * drift_odds(head.line, other.line) * std::min(other.credence, 1.0)};
}

// Whether another camera is so closely in step with it that chance is an unlikely cause.
bool is_vouched_for(const Camera& camera, std::span<const Camera> family) {
  return camera.credence > 1 || std::ranges::any_of(family, [&](const Camera& other) {
           if (&other == &camera) return false;
           const Kinship kin = kinship(camera, other);
           return kin.odds * std::min(camera.credence, 1.0) >= kSureOdds && std::abs(kin.lateness) < 2 * kPhaseScatter;
         });
}

// A stranger shows the house signal if it is one of at least three in step.
bool is_witness(const Camera& stranger) {
  constexpr double kWeightInATrio = 0.4;
  return stranger.weight <= kWeightInATrio;
}

double house_odds_of(Camera camera, std::span<const Camera> strangers) {
  // Those on its own machine share its clock's error, so they judge it sharply however far away that machine is.
  const auto is_near = [&](const Camera& stranger) { return is_witness(stranger) && stranger.agent == camera.agent; };
  const bool any_near = std::ranges::any_of(strangers, is_near);
  camera.credence = 1;
  double log_odds = 0;
  int witnesses = 0;
  for (const Camera& stranger : strangers) {
    if (any_near ? !is_near(stranger) : !is_witness(stranger)) continue;
    log_odds += std::log(kinship(stranger, camera).odds);
    ++witnesses;
  }
  return witnesses > 0 ? std::exp(log_odds / witnesses) : 0;
}

// Rates that can meet at nearly any phase, as 60 and 59.94 do, say nothing about it.
bool meets_most_witnesses(const Camera& camera, std::span<const Camera> strangers) {
  int lead = 0;
  for (const Camera& stranger : strangers) {
    if (!is_witness(stranger) || common_period(stranger, camera) < to_seconds(4 * kMeetingReach)) continue;
    lead += std::abs(kinship(stranger, camera).lateness) < to_seconds(kMeetingReach) ? 1 : -1;
  }
  return lead > 0;
}

// The member that best fits the house signal holds the tick, which a passing free-running camera would draw away.
struct HouseTie {
  double odds = 0;
  double lateness = 0;

  void note_member(double members_lateness, const Camera& member) {
    if (member.meets_house && member.house_odds > odds) *this = {member.house_odds, members_lateness};
  }
  double nearest_to(double phase) const {
    return odds > 0 ? std::clamp(phase, lateness - to_seconds(kTieSlack), lateness + to_seconds(kTieSlack)) : phase;
  }
};

// Cameras of one rate tend to be alike.
double share_in_step(const Camera& camera, std::span<const Camera> family) {
  double same_rate = 0;
  double in_step = 0;
  for (const Camera& other : family) {
    if (other.rate != camera.rate) continue;
    ++same_rate;
    in_step += &other == &camera || surely_keep_step(camera, other) ? 1 : 0;
  }
  return in_step / same_rate;
}

}  // namespace

void weigh_by_house(std::vector<Camera>& cameras, std::span<const Camera> strangers) {
  constexpr size_t kMostCameras = 32;  // the cost grows with their square
  constexpr size_t kPlainParty = 4;
  if (cameras.size() > kMostCameras) return;
  double best = 0;
  for (Camera& camera : cameras) {
    camera.house_odds = house_odds_of(camera, strangers);
    if (camera.house_odds > 0) camera.house_odds *= share_in_step(camera, cameras);
    camera.meets_house = camera.house_odds >= kMeetingOdds && meets_most_witnesses(camera, strangers);
    best = std::max(best, camera.house_odds);
  }
  if (best < kTellingOdds) return;
  // Chance makes pairs. One with a signal of its own has to be declared.
  std::vector<Camera*> loners;
  std::vector<Camera*> vouched;
  for (Camera& camera : cameras) (is_vouched_for(camera, cameras) ? vouched : loners).push_back(&camera);
  if (vouched.size() >= kPlainParty && best < kStrongOdds) return;
  if (vouched.size() <= 2) loners.insert(loners.end(), vouched.begin(), vouched.end());
  for (Camera* camera : loners) camera->credence = std::pow(camera->house_odds / best, 2);
}

bool GenlockClassifier::may_follow_house(const Camera& camera) const {
  return house_odds_of(camera, strangers_) >= kTellingOdds;
}

const Camera& GenlockClassifier::unless_discredited(const Camera& head) const {
  if (is_declared_party(head)) return head;
  const Camera& likeliest = *std::ranges::max_element(cameras_, {}, &Camera::house_odds);
  return likeliest.house_odds >= kStrongOdds && head.credence < kOutOfStepCredence ? likeliest : head;
}

bool surely_keep_step(const Camera& head, const Camera& other) { return kinship(head, other).odds >= kSureOdds; }

// A machine's cameras share a clock, so they are compared more sharply than any others. They also tend to be alike.
void weigh_by_machine(std::vector<Camera>& cameras) {
  constexpr int kMostCompared = 3;
  constexpr double kInStepCredence = 10;
  constexpr double kInStepOdds = 10;
  std::vector<double> credences;
  for (const Camera& camera : cameras) {
    int siblings = 0;
    int mates = 0;
    int strangers = 0;
    for (auto other = cameras.begin(); other != cameras.end() && siblings < kMostCompared; ++other) {
      if (other->agent != camera.agent || &*other == &camera) continue;
      ++siblings;
      const double odds = kinship(camera, *other).odds;
      mates += odds >= kInStepOdds ? 1 : 0;
      strangers += odds < 1 && other->rate == camera.rate ? 1 : 0;
    }
    const double unless_in_step = siblings > 0 && strangers == siblings ? kOutOfStepCredence : 1;
    credences.push_back(2 * mates > siblings ? kInStepCredence : unless_in_step);
  }
  for (size_t index = 0; index < cameras.size(); ++index) cameras[index].credence = credences[index];
}

// Zero unless they include most of this family's declared cameras. Over one, they bear each other out.
double GenlockClassifier::declared_in_step(const Camera& head) const {
  const auto count = [&](std::span<const Camera> group) {
    double total = 0;
    for (const Camera& other : group) total += other.believed && are_in_step(head, other) ? other.weight : 0;
    return total;
  };
  // Many false declarations make pairs by chance. Where most are contradicted, only the guess is left.
  const double own = count(cameras_);
  return 2 * own > static_cast<double>(declared_) ? own + count(strangers_) : 0;
}

// For a party of one. Another family may be locked to the house in rate alone.
bool GenlockClassifier::is_disputed(const Camera& head) const {
  const auto shows_house = [](const Camera& other) { return other.believed || is_witness(other); };
  const auto agrees = [&](const Camera& other) { return shows_house(other) && agree_in_rate(head.line, other.line); };
  return is_declared_genlocked(closest_to(head)) && std::ranges::none_of(strangers_, agrees) &&
         (declared_ > 1 || std::ranges::any_of(strangers_, shows_house));
}

// About one free-running camera in 200 matches a given line by chance.
bool GenlockClassifier::free_keep_step(const Camera& head) const {
  constexpr size_t kFreePerMatch = 20;
  const auto matches = static_cast<size_t>(
      std::ranges::count_if(free_, [&](const Camera& other) { return surely_keep_step(head, other); }));
  return matches >= (all_run_free() ? 3 : 2) + free_.size() / kFreePerMatch;
}

bool GenlockClassifier::is_unbeatable(double incumbent) const {
  const auto declared = declared_ + std::ranges::count_if(strangers_, is_declared_genlocked);
  return !clearly_beats(size() + kDeclaredVote * static_cast<double>(declared) - incumbent, incumbent);
}

double GenlockClassifier::support(const Camera& head) const {
  const double declared = declared_in_step(head);
  double total = declared > 0 ? kLoneDeclaredVote + kDeclaredVote * (declared - 1) : 0;
  for (const auto group : {cameras_, strangers_}) {
    for (const Camera& other : group) {
      if (&other == &head) continue;
      const double odds = kinship(head, other).odds * std::min(head.credence, 1.0) * std::max(other.credence, 1.0);
      total += other.weight * odds / (odds + kHalfSupporterOdds * size());
    }
  }
  return total;
}

bool GenlockClassifier::clearly_beats(double challenger, double incumbent) const {
  return challenger > 1.5 * incumbent + 0.5 + size() / 100;
}

const Camera& GenlockClassifier::closest_to(const Camera& head) const {
  const Camera* closest = &cameras_.front();
  double best = 0;
  for (const Camera& other : cameras_) {
    const double odds = kinship(head, other).odds;
    if (odds > best) closest = &other;
    best = std::max(best, odds);
  }
  return *closest;
}

Fit GenlockClassifier::party_of(const Camera& head) const {
  Fit fit{.family = head.tempo.family,
          .line = head.line,
          .slowest_rate = head.rate,
          .slowest = head.tempo.level,
          .fastest = head.tempo.level};
  const bool by_declaration = is_declared_party(head);
  size_t members = 0;
  size_t undeclared_outsiders = 0;
  size_t fitted = 0;
  double slowest_odds = 0;
  double phase_weight = 0;
  double lateness = 0;
  double drift_weight = 0;
  double drift = 0;
  Room room;
  Room usual_room;
  Room ample_for_all;
  Room ample_for_vouched;
  Room declared_room;
  Room declared_usual_room;
  Truth by_declared;
  Truth by_declared_mates;
  Truth by_all;
  Truth by_vouched;
  HouseTie tie;
  for (const Camera& other : cameras_) {
    Kinship kin = kinship(head, other);
    const bool is_declared = by_declaration && other.believed && may_be_in_step(head, other);
    if (is_declared) kin.odds = std::max(kin.odds, are_in_step(head, other) ? kSureOdds : kHalfMemberOdds);
    if (by_declaration && !is_declared && other.believed) kin.odds = 0;
    const bool is_fitted = kin.odds >= kHalfMemberOdds || is_stray_member(kin, head, other);
    const bool has_mate = is_fitted && is_vouched_for(other, cameras_);
    const bool is_vouched = is_declared || has_mate;
    const double share = by_declaration && !is_vouched
                             ? 0
                             : kin.odds * kin.odds / (kin.odds * kin.odds + kHalfMemberOdds * kHalfMemberOdds);
    const double precision = share / (other.line.drift_error * other.line.drift_error);
    phase_weight += share;
    lateness += share * kin.lateness;
    drift_weight += precision;
    drift += precision * other.line.drift;
    fit.fastest_to_share = std::max(fit.fastest_to_share, other.tempo.level);
    undeclared_outsiders += !is_fitted && other.declared == Genlock::undeclared ? 1 : 0;
    if (is_fitted) {
      room.leave_for(kin.lateness, other.bound + kBoundsGrowth);
      usual_room.leave_for(kin.lateness, other.usual_bound + kBoundsGrowth);
      const double doubt = to_seconds(path_doubt_of(other.usual_bound));
      const Duration ample_bound = std::min(other.usual_bound + 2 * kBoundsGrowth, kWidestLikelyBound);
      by_all.add(kin.lateness, doubt);
      ample_for_all.leave_for(kin.lateness, ample_bound);
      if (is_declared) {
        by_declared.add(kin.lateness, doubt);
        if (has_mate) by_declared_mates.add(kin.lateness, doubt);
        declared_room.leave_for(kin.lateness, other.bound + kBoundsGrowth);
        declared_usual_room.leave_for(kin.lateness, other.usual_bound + kBoundsGrowth);
      }
      if (is_vouched) {
        by_vouched.add(kin.lateness, doubt);
        ample_for_vouched.leave_for(kin.lateness, ample_bound);
      }
      tie.note_member(kin.lateness, other);
      ++fitted;
    }
    if (kin.odds < kHalfMemberOdds) continue;
    ++members;
    room.note_member(kin.lateness, other.bound);
    fit.fastest = std::max(fit.fastest, other.tempo.level);
    fit.widest_bound = std::max(fit.widest_bound, other.bound);
    if (std::pair(-other.tempo.level, kin.odds) <= std::pair(-fit.slowest, slowest_odds)) continue;
    slowest_odds = kin.odds;
    fit.slowest = other.tempo.level;
    fit.slowest_rate = other.rate;
    fit.line.origin = other.line.origin - from_seconds(kin.lateness);
  }
  // A free-running camera that passes for a member must not say where the truth is.
  const bool all_are_members = fitted == cameras_.size();
  const Room& ample_room = all_are_members && !by_declaration ? ample_for_all : ample_for_vouched;
  const Truth& guessed = by_vouched.is_known() || !all_are_members ? by_vouched : by_all;
  const Truth& declared = by_declared_mates.is_known() ? by_declared_mates : by_declared;
  const Truth& truth = by_declaration ? declared : guessed;
  const Duration favour = strangers_.empty() ? kLongestFavour : 0ns;  // it would part the tick from other families'
  const double average = lateness / phase_weight;
  const auto [own_phase, doubt] =
      truth.is_known() ? ample_room.nearest_within(room.nearest_within(truth.estimate(average)), favour)
                       : Truth::Estimate{room.nearest_to(average), to_seconds(path_doubt_of(fit.widest_bound))};
  // A sure party knows its own phase best: a lopsided path can make one of its cameras meet the house by chance.
  const double phase = declared_room.fitting(by_vouched.is_known() ? own_phase : tie.nearest_to(own_phase));
  fit.credible = by_declaration || (truth.is_known() && cameras_.size() > 1 && !all_run_free());
  fit.line.origin += from_seconds(phase);
  fit.path_doubt = from_seconds(doubt + (by_declaration ? std::abs(phase - own_phase) : 0));
  if (by_declaration) {
    fit.basis = Genlock::genlocked;
    fit.utmost_earliest = from_seconds(declared_usual_room.earliest - phase);
    fit.utmost_latest = from_seconds(declared_usual_room.latest - phase);
  } else if (all_run_free()) {
    fit.basis = Genlock::free_running;
  } else {
    const bool is_plain = members > 1 ? undeclared_outsiders == 0 || members >= kLeastSureParty
                                      : cameras_.size() == 1 && (strangers_.empty() || cameras_.front().meets_house);
    fit.findings = {.in_doubt = !is_plain && std::ssize(cameras_) > declared_,
                    .disputed = members == 1 && is_disputed(head)};
  }
  fit.findings.free_in_step = free_keep_step(head);
  if (all_are_members && free_.empty()) {
    fit.earliest = from_seconds(usual_room.earliest - phase);
    fit.latest = from_seconds(usual_room.latest - phase);
  }
  fit.line.drift = drift / drift_weight;
  fit.line.drift_error = std::min(head.line.drift_error, 1 / std::sqrt(drift_weight));
  fit.phase_doubt = from_seconds(fit.line.drift_error * kYoungFitSeconds);
  fit.majority = 2 * members > cameras_.size() || all_run_free();
  fit.fastest_in_house = fit.fastest;
  return fit;
}

}  // namespace framealign::beat
