#include "time/beat/family.h"

#include <algorithm>
#include <ranges>

#include "base/core/limits.h"
#include "time/beat/kinship.h"

namespace framealign::beat {
namespace {

constexpr size_t kMaxTracks = 256;
constexpr Duration kMissed = 900ms;
constexpr Duration kSilence = 8s;
constexpr Duration kLongestAbsence = 70s;
constexpr Duration kFirstWait = 200ms;
constexpr Duration kRipeSpan = 1800ms;
constexpr Duration kSlowRipeSpan = 5800ms;      // few cameras
constexpr Duration kHurriedSpan = 3800ms;       // declared ones that have left the beat, whose phase is not in doubt
constexpr Duration kSlowestRipeSpan = 10500ms;  // a party that shows only by its rate
constexpr double kLeastPartySupport = 1;
constexpr double kMostChanceSupport = 1.5;
constexpr double kKnownDriftError = 9e-6;
constexpr Duration kLongestRipening = 12s;
constexpr size_t kChallengersPerFit = 12;

Camera stand_in(const Beat& beat, ClusterTime now) {
  constexpr double kPublishedDriftError = 10e-6;
  const BeatSegment segment = stretch_at(&beat, beat.family, now).segment;
  return {{time_at(segment, nearest_step(segment, now, 0)), drift_of(segment, beat.family), kPublishedDriftError},
          {beat.family, 0}};
}

Camera stand_in(const Fit& fit) {
  return {fit.line, {fit.family, fit.slowest}, kShortPathBound + fit.path_doubt, fit.slowest_rate};
}

bool has_left(const Fit& fit, const Beat& beat, ClusterTime now) {
  constexpr double kSureDeviations = 4;
  constexpr Duration kPastAnyGlide = 4s;
  constexpr Duration kSureLateness = 600us;
  const Camera published = stand_in(beat, now + kPastAnyGlide);
  Camera party = stand_in(fit);
  const BeatSegment exposures = fit.line.segment(fit.family);
  party.line.origin = time_at(exposures, nearest_step(exposures, published.line.origin, fit.slowest));
  return std::abs(fit.line.drift - published.line.drift) > kSureDeviations * fit.line.drift_error ||
         (fit.basis == Genlock::genlocked && std::abs(lateness_of(published, party)) > to_seconds(kSureLateness));
}

// A few unlike cameras can make a majority by chance. The house signal shows that, once their rates are well known.
bool needs_house_to_tell(std::span<const Camera> cameras) {
  constexpr size_t kFew = 4;
  const auto is_unlike = [&](const Camera& camera) {
    return camera.house_odds > 0 && camera.rate != cameras.front().rate;
  };
  return cameras.size() <= kFew && std::ranges::any_of(cameras, is_unlike);
}

// A party that was declared free-running by mistake cannot take the beat, but still knows where the exposures are.
void recall_free_in_step(const Camera& followed, std::span<const Camera> free, std::vector<Camera>& candidates) {
  constexpr size_t kMostHeads = 4;
  const auto is_near = [&](const Camera& camera) { return are_in_step(followed, camera); };
  for (const Camera& head : free | std::views::filter(is_near) | std::views::take(kMostHeads)) {
    const auto is_mate = [&](const Camera& other) { return surely_keep_step(head, other); };
    if (!is_beyond_chance(std::ranges::count_if(free, is_mate) - 1, std::ssize(free))) continue;
    for (Camera mate : free | std::views::filter(is_mate)) {
      mate.declared = Genlock::undeclared;
      candidates.push_back(mate);
    }
    return;
  }
}

// Its bound will probably have fallen before a tick could move to make room for it.
bool is_still_locking(const Camera& camera) {
  constexpr Duration kLooseBound = 1500us;
  return camera.span < kRipeSpan && camera.bound > kLooseBound;
}

// A camera has two tracks once its agent has restarted or its standby has taken over. It must not pass for a pair, or
// bear out its own declaration. The longer track knows more, until it falls silent.
std::map<uint64_t, const PhaseFit*> best_track_of_each_name(const std::map<uint64_t, PhaseFit>& tracks,
                                                            ClusterTime silent_before) {
  const auto worth = [&](const PhaseFit& track) {
    return std::pair(std::min(track.heard(), silent_before), track.span());
  };
  std::map<uint64_t, const PhaseFit*> best;
  for (const PhaseFit& track : tracks | std::views::values) {
    const PhaseFit*& namesake = best[track.latest().phase.camera];
    if (namesake == nullptr || worth(track) > worth(*namesake)) namesake = &track;
  }
  return best;
}

}  // namespace

void Family::hear(const PhaseSample& sample, ClusterTime now) {
  const auto [track, added] = tracks_.try_emplace(sample.camera, sample, now);
  if (!added) track->second.add(sample, now);
  if (tracks_.size() > kMaxTracks) tracks_.erase(std::prev(tracks_.end()));
}

void Family::forget_the_silent(ClusterTime now) {
  const auto is_missing = [&](const auto& entry) { return now - entry.second.heard() > kMissed; };
  if (std::ranges::any_of(tracks_, is_missing)) missing_until_ = now + kLongestAbsence;
  // While none is heard they go together, or the beat would pass to whichever camera happened to stop last.
  const auto is_stale = [&](const auto& entry) { return now - entry.second.latest().phase.exposure > kSilence; };
  if (!std::ranges::all_of(tracks_, is_missing) || std::ranges::all_of(tracks_, is_stale))
    std::erase_if(tracks_, is_stale);
  if (const std::optional<int> level = slowest_anchored_level()) {
    anchored_until_ = now + kLongestAbsence;
    anchored_level_ = *level;
  }
}

void Family::inherit(const Sharing& published) {
  if (!published.is_anchored || anchored_until_ != ClusterTime{}) return;
  anchored_until_ = first_heard_ + kLongestAbsence;
  anchored_level_ = published.anchored_level;
}

std::optional<int> Family::slowest_anchored_level() const {
  std::optional<int> slowest;
  for (const PhaseFit& track : tracks_ | std::views::values) {
    const CameraPhase& phase = track.latest().phase;
    if (phase.genlock == Genlock::genlocked && !phase.is_labelled)
      slowest = std::min(tempo_of(phase.rate).level, slowest.value_or(kFinestLevel));
  }
  return slowest;
}

Family::Cameras Family::cameras() const {
  const bool is_anchored = slowest_anchored_level().has_value();
  ClusterTime newest_start{};
  ClusterTime newest_heard{};
  for (const auto& [key, track] : tracks_) {
    newest_start = std::max(newest_start, track.latest().phase.exposure - track.span());
    newest_heard = std::max(newest_heard, track.heard());
  }
  const std::map<uint64_t, const PhaseFit*> by_name = best_track_of_each_name(tracks_, newest_heard - kMissed);
  Cameras cameras;
  for (const auto& [key, track] : tracks_) {
    const PhaseSample& latest = track.latest();
    if (is_anchored && latest.phase.is_labelled) continue;
    if (latest.phase.camera != 0 && by_name.at(latest.phase.camera) != &track) continue;
    const bool may_be_replaced = newest_heard - track.heard() > kMissed && latest.phase.exposure < newest_start;
    const bool is_free = latest.phase.genlock == Genlock::free_running;
    (is_free ? cameras.free : cameras.candidates)
        .push_back({track.line(), tempo_of(latest.phase.rate), latest.phase.bound, latest.phase.rate, latest.agent,
                    track.usual_bound(), may_be_replaced && !is_free ? Genlock::undeclared : latest.phase.genlock,
                    track.span()});
  }
  if (settled_ && !std::ranges::all_of(cameras.candidates, is_still_locking))
    std::erase_if(cameras.candidates, is_still_locking);
  if (followed_ && !cameras.candidates.empty()) recall_free_in_step(*followed_, cameras.free, cameras.candidates);
  believe_declarations(cameras.candidates);
  weigh_by_machine(cameras.candidates);
  return cameras;
}

bool Family::all_run_free() const {
  return std::ranges::all_of(tracks_ | std::views::values, [](const PhaseFit& track) {
    return track.latest().phase.genlock == Genlock::free_running;
  });
}

bool Family::is_overdue(ClusterTime now) const { return !settling_ && now - first_heard_ >= kLongestRipening; }

bool Family::could_settle(ClusterTime now) const {
  return now - first_heard_ >= (declared_has_left_beat_ ? kHurriedSpan : kSlowRipeSpan);
}

bool Family::is_ripe(bool rate_is_known) const {
  Duration span = has_majority_ && rate_is_known ? kRipeSpan : kSlowRipeSpan;
  if (!has_majority_ && tracks_.size() > 1) span = kSlowestRipeSpan;
  const auto ripe = std::ranges::count_if(tracks_, [&](const auto& entry) { return entry.second.span() >= span; });
  return settling_ || 8 * ripe >= 7 * std::ssize(tracks_);
}

const Camera& Family::choose_head(const GenlockClassifier& crowd) {
  const auto cameras = crowd.cameras();
  const Camera* head = crowd.unless_discredited(followed_ ? &crowd.closest_to(*followed_) : &cameras.front());
  const double incumbent = crowd.support(*head);
  if (crowd.is_unbeatable(incumbent)) return *head;
  double best = incumbent;
  const bool is_guess = !crowd.is_declared_party(*head);
  const auto try_challenger = [&](const Camera& challenger) {
    const double support = crowd.support(challenger);
    const bool needs_margin = followed_ && !(is_guess && crowd.is_declared_party(challenger));
    if (support <= best || (needs_margin && !crowd.clearly_beats(support, incumbent))) return;
    best = support;
    head = &challenger;
  };
  for (size_t left = followed_ ? std::min(cameras.size(), kChallengersPerFit) : cameras.size(); left > 0; --left) {
    try_challenger(cameras[next_challenger_++ % cameras.size()]);
  }
  // Declared cameras do not wait for their turn.
  std::ranges::for_each(cameras | std::views::filter(is_believed) | std::views::take(kChallengersPerFit),
                        try_challenger);
  return *head;
}

// While all of a genlocked party is away, its beat runs on. One that went to a free-running camera would split the
// party's exposures for seconds after its return.
bool Family::awaits_party(const GenlockClassifier& crowd, const Camera& best, double best_support, Genlock basis,
                          ClusterTime now) const {
  if (!followed_ || now >= missing_until_ || now - followed_at_ >= kLongestAbsence) return false;
  if (crowd.all_run_free()) return basis != Genlock::free_running;
  if (surely_keep_step(*followed_, best)) return false;
  if (basis == Genlock::genlocked) {
    Camera beat = *followed_;
    beat.bound = kHalfWindow;  // it may have run on for a while
    const auto is_back = [&](const Camera& camera) {
      return is_declared_genlocked(camera) && may_be_in_step(beat, camera);
    };
    if (std::ranges::any_of(crowd.cameras(), is_back)) return false;
    if (best_support < kMostChanceSupport) return true;
  }
  const bool was_larger = settled_ && support_ >= kLeastPartySupport && best_support < support_ * 3 / 4;
  return was_larger || (best_support < kMostChanceSupport && crowd.may_follow_house(*followed_));
}

std::optional<Fit> Family::fit(const GenlockClassifier& crowd, const Beat* published, Genlock basis, ClusterTime now) {
  if (now - first_heard_ < kFirstWait) return std::nullopt;
  // A new conductor hears some machines before others. Those may have only free-running cameras, or too few declared.
  const bool was_led = published != nullptr && basis != Genlock::free_running;
  if (was_led && crowd.all_run_free() && now - first_heard_ < kSilence) return std::nullopt;
  if (was_led && followed_at_ == ClusterTime{}) missing_until_ = std::max(missing_until_, now + kSilence);
  if (!settled_) followed_.reset();
  const bool inherits = !settled_ && published != nullptr && is_settled(*published);
  if (inherits) {
    followed_ = stand_in(*published, now);
    followed_->rate = crowd.cameras().front().rate;
    followed_at_ = first_heard_;
    missing_until_ = std::max(missing_until_, first_heard_ + kLongestAbsence);  // only the earlier conductor knew
  }
  const Camera& head = choose_head(crowd);
  const double support = crowd.support(head);
  if (awaits_party(crowd, head, support, basis, now)) return std::nullopt;
  followed_ = head;
  support_ = support;
  followed_at_ = now;
  // The first average leans toward the head's own errors, so it is taken again around itself.
  Fit fit = crowd.party_of(*followed_);
  for (int pass = 0; pass < (settled_ ? 1 : 3); ++pass) fit = crowd.party_of(stand_in(fit));
  // As when a restarted camera's young track is carried back to its old one.
  if (settled_ && fit.members == 0) return std::nullopt;
  settled_ = settling_;
  has_majority_ = fit.majority && !needs_house_to_tell(crowd.cameras());
  has_left_beat_ = inherits && (has_majority_ || fit.basis == Genlock::genlocked) && has_left(fit, *published, now);
  declared_has_left_beat_ = has_left_beat_ && fit.basis == Genlock::genlocked;
  knows_rate_ = fit.line.drift_error <= kKnownDriftError;
  // A clock that has just locked bends a few seconds of samples by far more than the rate that was measured is off.
  if (published != nullptr && is_settled(*published) && fit.longest_span < kSlowRipeSpan && !has_left_beat_)
    fit.line.drift = drift_of(published->segments.back(), published->family);
  fit.on_house = head.meets_house;
  fit.settled = settled_;
  if (now < anchored_until_) fit.anchored_level = anchored_level_;
  fit.someone_missing = now < missing_until_;
  return fit;
}

}  // namespace framealign::beat
