#include "time/beat/party_fit.h"

#include <cmath>
#include <limits>
#include <tuple>

#include "base/core/limits.h"
#include "time/beat/kinship.h"
#include "time/beat/sharing.h"
#include "time/beat/truth.h"

namespace framealign::beat {
namespace {

constexpr Duration kBoundsGrowth = 500us;
// A lopsided path leaves its cameras little room for a young or congested clock's bound, so the tick leans their way.
constexpr Duration kWidestLikelyBound = 3400us;
constexpr Duration kLongestFavour = 600us;
// With these odds a camera counts as half a member, when a party's line is averaged.
constexpr double kHalfMemberOdds = 5;
// A period that is shortened by more holds five groups, which only a declaration is worth.
constexpr Duration kLongestGuessedMove = 950us;
constexpr Duration kBoundsRipple = 150us;  // above the usual bound, between probes on an idle path
constexpr Duration kTieSlack = 100us;
constexpr double kYoungFitSeconds = 4;  // turns a young fit's doubt about the rate into one about the phase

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

// What some of a party's cameras say of its exposures, and need of its tick.
struct Claims {
  Truth truth;
  Room room;
  Room usual_room;
  Room ample_room;

  void add(double lateness, const Camera& camera) {
    truth.add(lateness, to_seconds(path_doubt_of(camera.usual_bound)));
    room.leave_for(lateness, camera.bound + kBoundsGrowth);
    usual_room.leave_for(lateness, camera.usual_bound + kBoundsGrowth);
    ample_room.leave_for(lateness, std::min(camera.usual_bound + 3 * kBoundsGrowth, kWidestLikelyBound));
  }
};

class PartyFitter {
 public:
  PartyFitter(const Camera& head, std::span<const Camera> family, PartyTerms terms)
      : head_(head),
        family_(family),
        terms_(terms),
        fit_{.family = head.tempo.family,
             .line = head.line,
             .slowest_rate = head.rate,
             .slowest = head.tempo.level,
             .fastest = head.tempo.level} {
    for (const Camera& camera : family) add(camera);
  }

  Fit finish() {
    const auto [phase, doubt] = place_tick();
    fit_.credible = terms_.by_declaration || (truth().is_known() && family_.size() > 1);
    fit_.line.origin += from_seconds(phase);
    // Among outsiders, the one near camera that seems to place a distant party may only be passing by.
    const bool may_be_passing = !terms_.by_declaration && !all_are_members() && truth().is_known();
    fit_.path_doubt = from_seconds(may_be_passing ? std::max(doubt, truth().doubt_without_surest(phase)) : doubt);
    const Room& usual = vouched_.usual_room;  // a free-running camera that passes by must not begin an era
    fit_.spare =
        kBoundsGrowth + from_seconds(std::min({phase - usual.earliest, usual.latest - phase, to_seconds(kHalfWindow)}));
    if (terms_.by_declaration) {
      fit_.basis = Genlock::genlocked;
      fit_.utmost_earliest = from_seconds(declared_.usual_room.earliest - phase);
      fit_.utmost_latest = from_seconds(declared_.usual_room.latest - phase);
      spare_a_distant_party();
    } else {
      note_guessed_room(phase);
    }
    fit_.tick_holds_all =
        std::max(all_.usual_room.earliest - phase, phase - all_.usual_room.latest) <= to_seconds(kBoundsGrowth);
    if (all_are_members()) {
      fit_.even_room = kHalfWindow;
      fit_.earliest = from_seconds(all_.usual_room.earliest - phase);
      fit_.latest = from_seconds(all_.usual_room.latest - phase);
    }
    fit_.line.drift = drift_ / drift_weight_;
    fit_.line.drift_error = std::min(head_.line.drift_error, 1 / std::sqrt(drift_weight_));
    fit_.phase_doubt = from_seconds(fit_.line.drift_error * kYoungFitSeconds);
    fit_.majority = 2 * fit_.members > family_.size();
    fit_.fastest_in_house = fit_.fastest;
    fit_.spare_in_house = fit_.spare;
    return fit_;
  }

 private:
  void add(const Camera& camera) {
    fit_.fastest_to_share = std::max(fit_.fastest_to_share, camera.tempo.level);
    const bool is_declared = terms_.by_declaration && camera.believed;
    if (is_declared && !may_be_in_step(head_, camera)) return;
    Kinship kin = kinship(head_, camera);
    if (is_declared) kin.odds = std::max(kin.odds, are_in_step(head_, camera) ? kSureOdds : kHalfMemberOdds);
    const bool is_fitted = kin.odds >= kHalfMemberOdds || is_stray_member(kin, head_, camera);
    const bool has_mate = is_fitted && is_vouched_for(camera, family_);
    if (!terms_.by_declaration || is_declared || has_mate) add_to_averages(kin, camera);
    if (!is_declared && !has_mate) fit_.leave_room_for_outsider(camera);
    if (!is_fitted) {
      fit_.undeclared_outsiders += camera.declared == Genlock::undeclared ? 1 : 0;
      return;
    }
    ++fitted_;
    all_.add(kin.lateness, camera);
    if (is_declared || has_mate) vouched_.add(kin.lateness, camera);
    if (is_declared) declared_.add(kin.lateness, camera);
    if (is_declared && has_mate) declared_mates_.add(kin.lateness, camera);
    tie_.note_member(kin.lateness, camera);
    if (kin.odds >= kHalfMemberOdds) add_member(kin, camera);
  }

  void add_to_averages(const Kinship& kin, const Camera& camera) {
    const double share = kin.odds * kin.odds / (kin.odds * kin.odds + kHalfMemberOdds * kHalfMemberOdds);
    const double precision = share / (camera.line.drift_error * camera.line.drift_error);
    phase_weight_ += share;
    lateness_ += share * kin.lateness;
    drift_weight_ += precision;
    drift_ += precision * camera.line.drift;
  }

  void add_member(const Kinship& kin, const Camera& camera) {
    ++fit_.members;
    all_.room.note_member(kin.lateness, camera.bound);
    fit_.fastest = std::max(fit_.fastest, camera.tempo.level);
    fit_.widest_bound = std::max(fit_.widest_bound, camera.bound);
    fit_.longest_span = std::max(fit_.longest_span, camera.span);
    if (std::pair(-camera.tempo.level, kin.odds) <= std::pair(-fit_.slowest, slowest_odds_)) return;
    slowest_odds_ = kin.odds;
    fit_.slowest = camera.tempo.level;
    fit_.slowest_rate = camera.rate;
    fit_.line.origin = camera.line.origin - from_seconds(kin.lateness);
  }

  // Its bounds grow most when its line gets busy. So its tick makes up for its own path, and leaves the rest of the way
  // to the other family's.
  void spare_a_distant_party() {
    if (fit_.path_doubt <= kSharingReach) return;
    const Duration most = fit_.path_doubt + kSharingReach;
    fit_.utmost_earliest = std::max(fit_.utmost_earliest, -most);
    fit_.utmost_latest = std::min(fit_.utmost_latest, most);
  }

  void note_guessed_room(double phase) {
    const Room& room = (vouched_.truth.is_known() ? vouched_ : all_).usual_room;
    const double most = to_seconds(kLongestGuessedMove);
    fit_.utmost_earliest = from_seconds(std::max(room.earliest - phase, -most));
    fit_.utmost_latest = from_seconds(std::min(room.latest - phase, most));
    if (!vouched_.truth.is_known()) return;
    fit_.sure_earliest = from_seconds(room.earliest - phase);
    fit_.sure_latest = from_seconds(room.latest - phase);
  }

  bool all_are_members() const { return fitted_ == family_.size(); }

  // A free-running camera that passes for a member must not say where the truth is, whatever was declared of it.
  const Truth& truth() const {
    if (terms_.by_declaration) return declared_mates_.truth.is_known() ? declared_mates_.truth : declared_.truth;
    return vouched_.truth.is_known() || !all_are_members() ? vouched_.truth : all_.truth;
  }

  Truth::Estimate place_tick() const {
    const double average = lateness_ / phase_weight_;
    const Room& ample_room = (all_are_members() && !terms_.by_declaration ? all_ : vouched_).ample_room;
    // It would part the tick from other families', which join only declared ones from so far.
    const Duration favour = terms_.has_strangers && !terms_.by_declaration ? 0ns : kLongestFavour;
    const auto [phase, doubt] =
        truth().is_known()
            ? ample_room.nearest_within(all_.room.nearest_within(truth().estimate(average)), favour)
            : Truth::Estimate{all_.room.nearest_to(average), to_seconds(path_doubt_of(fit_.widest_bound))};
    // A sure party knows its own phase best: a lopsided path can make one of its cameras meet the house by chance.
    if (!vouched_.truth.is_known()) return {tie_.nearest_to(phase), doubt};
    const double fitting = declared_.room.fitting(phase);
    return {fitting, doubt + std::abs(fitting - phase)};
  }

  const Camera& head_;
  std::span<const Camera> family_;
  PartyTerms terms_;
  Fit fit_;
  size_t fitted_ = 0;  // members, and strays whose room is kept too
  double slowest_odds_ = 0;
  double phase_weight_ = 0;
  double lateness_ = 0;
  double drift_weight_ = 0;
  double drift_ = 0;
  Claims all_;
  Claims vouched_;
  Claims declared_;
  Claims declared_mates_;
  HouseTie tie_;
};

}  // namespace

void Fit::leave_room_for_outsider(const Camera& camera) {
  constexpr Duration kWidestQuarter = 5250us;  // four windows cannot cover a longer period, so it has eight
  Duration spacing = spacing_at(family, std::max(camera.tempo.level, 0) + 2);
  if (spacing > kWidestQuarter) spacing /= 2;
  even_room = std::clamp(2 * (kHalfWindow - camera.usual_bound - kBoundsRipple) - spacing, 0ns, even_room);
}

Fit fit_party(const Camera& head, std::span<const Camera> family, PartyTerms terms) {
  return PartyFitter(head, family, terms).finish();
}

}  // namespace framealign::beat
