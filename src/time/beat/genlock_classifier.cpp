#include "time/beat/genlock_classifier.h"

#include <algorithm>
#include <cmath>

namespace framealign::beat {
namespace {

// Of following the house signal.
constexpr double kTellingOdds = 2;
constexpr double kMeetingOdds = 5;
constexpr double kStrongOdds = 10;
constexpr Duration kMeetingReach = 250us;
constexpr double kOutOfStepCredence = 0.1;
// As a supporter it needs odds of this much for each camera present, since chance pairs grow with the crowd.
constexpr double kHalfSupporterOdds = 4;
// Two declared cameras in step outvote any party that chance makes. One alone only breaks a tie, so that a wrong
// declaration cannot take the beat from a true pair.
constexpr double kDeclaredVote = 2;
constexpr double kLoneDeclaredVote = 0.25;
constexpr size_t kLeastSureParty = 5;  // among other undeclared cameras; chance has matched parties of four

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

// A long path blurs a camera's phase, so it can show less of the house signal than near ones do by chance. If it is its
// family's only declared one, that word counts against those that are out of step with it, and the more so the more
// of them had that chance.
void favour_lone_declaration(std::span<Camera> family, double best_odds) {
  if (std::ranges::count_if(family, is_declared_genlocked) != 1) return;
  Camera& declared = *std::ranges::find_if(family, is_declared_genlocked);
  const double odds = declared.house_odds * static_cast<double>(family.size() - 1);
  if (path_doubt_of(declared.usual_bound) < kMeetingReach || declared.house_odds <= 1 || odds <= best_odds) return;
  declared.house_odds = odds;
  declared.credence = std::max(declared.credence, 1.0);
  for (Camera& rival : family) {
    if (!may_be_in_step(declared, rival))
      rival.credence = std::min(rival.credence, std::pow(rival.house_odds / odds, 2));
  }
}

}  // namespace

void weigh_by_house(std::vector<Camera>& cameras, std::span<const Camera> strangers) {
  constexpr size_t kMostCameras = 32;  // the cost grows with their square
  constexpr size_t kPlainParty = 4;
  if (cameras.size() > kMostCameras) return;
  double best = 0;
  for (Camera& camera : cameras) {
    camera.house_odds = house_odds_of(camera, strangers);
    if (camera.house_odds > 0) camera.house_odds *= share_in_step(camera, cameras) * std::min(camera.credence, 1.0);
    camera.meets_house = camera.house_odds >= kMeetingOdds && meets_most_witnesses(camera, strangers);
    best = std::max(best, camera.house_odds);
  }
  if (best < kTellingOdds) return;
  // Chance makes pairs. One with a signal of its own has to be declared.
  std::vector<Camera*> loners;
  std::vector<Camera*> vouched;
  for (Camera& camera : cameras) (is_vouched_for(camera, cameras) ? vouched : loners).push_back(&camera);
  if (vouched.size() >= kPlainParty && best < kStrongOdds) return;
  // A pair that meets the house is not discredited by a loner whose rate merely lets it match more sharply.
  if (vouched.size() <= 2 && !std::ranges::any_of(vouched, &Camera::meets_house))
    loners.insert(loners.end(), vouched.begin(), vouched.end());
  for (Camera* camera : loners) camera->credence = std::pow(camera->house_odds / best, 2);
  if (vouched.size() <= 2) favour_lone_declaration(cameras, best);
}

bool GenlockClassifier::may_follow_house(const Camera& camera) const {
  return house_odds_of(camera, strangers_) >= kTellingOdds;
}

const Camera* GenlockClassifier::unless_discredited(const Camera* head) const {
  const Camera& likeliest = *std::ranges::max_element(cameras_, {}, &Camera::house_odds);
  return likeliest.house_odds >= kStrongOdds && head->credence < kOutOfStepCredence && !is_declared_party(*head)
             ? &likeliest
             : head;
}

// A machine's cameras share a clock, so they are compared more sharply than any others. They also tend to be alike.
void weigh_by_machine(std::vector<Camera>& cameras) {
  constexpr int kMostCompared = 3;
  constexpr double kInStepCredence = 10;
  constexpr double kInStepOdds = 10;
  std::vector<double> credences;
  for (const Camera& camera : cameras) {
    int siblings = 0;
    int mates = 0;
    double likeliest = 0;  // the odds that it keeps step with one of them
    for (auto other = cameras.begin(); other != cameras.end() && siblings < kMostCompared; ++other) {
      if (other->agent != camera.agent || &*other == &camera) continue;
      ++siblings;
      const double odds = kinship(camera, *other).odds;
      mates += odds >= kInStepOdds ? 1 : 0;
      likeliest = std::max(likeliest, other->rate == camera.rate ? odds : kInStepOdds);
    }
    const double unless_in_step = siblings > 0 ? std::clamp(likeliest / kInStepOdds, kOutOfStepCredence, 1.0) : 1;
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

bool GenlockClassifier::free_keep_step(const Camera& head) const {
  const auto matches = std::ranges::count_if(free_, [&](const Camera& other) { return surely_keep_step(head, other); });
  return is_beyond_chance(matches - (all_run_free() ? 1 : 0), std::ssize(free_));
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
  Fit fit = fit_party(head, cameras_, {is_declared_party(head), !strangers_.empty()});
  // No room at all would mark a lone camera as chance, though the others' declarations speak for it.
  const Duration room_beside_free = fit.credible || all_run_free() ? 0ns : kLeastRoom;
  if (!free_.empty()) {
    fit.earliest = std::max(fit.earliest, -room_beside_free);
    fit.latest = std::min(fit.latest, room_beside_free);
  }
  for (const Camera& camera : free_) fit.leave_room_for_outsider(camera);
  if (all_run_free()) {
    fit.basis = Genlock::free_running;
    fit.credible = false;
    fit.majority = true;  // so there is no party to wait for
  } else if (fit.basis == Genlock::undeclared) {
    const bool is_plain = fit.members > 1
                              ? (fit.undeclared_outsiders == 0 && fit.tick_holds_all) || fit.members >= kLeastSureParty
                              : cameras_.size() == 1 && (strangers_.empty() || cameras_.front().meets_house);
    fit.findings = {.in_doubt = !is_plain && std::ssize(cameras_) > declared_,
                    .disputed = fit.members == 1 && is_disputed(head)};
  }
  fit.findings.free_in_step = free_keep_step(head);
  return fit;
}

}  // namespace framealign::beat
