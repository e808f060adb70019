#include "time/beat/fitter.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/core/limits.h"
#include "time/beat/schedule.h"
#include "time/clock/timebase.h"

namespace framealign::beat {
namespace {

constexpr Duration kFitInterval = 1s;
constexpr Duration kFirstFitInterval = 150ms;
constexpr Duration kReportInterval = 900ms;
constexpr size_t kStrangersPerFamily = 16;
constexpr int kWholeRateLevel = 4;  // 16 times a base rate is a whole number, unless it is one of the 1001ths
constexpr Duration kOldestSample = 8s;
constexpr Duration kFurthestAhead = 2s;
constexpr Duration kLeastListening = 1s;  // for every node to pass on what it remembers
constexpr Duration kLeastRollCall = 10s;

bool plausible(const CameraPhase& phase, ClusterTime now) {
  return phase.rate.valid() && phase.exposure > now - kOldestSample && phase.exposure < now + kFurthestAhead &&
         phase.bound >= 0ns && phase.bound <= kHalfWindow && phase.genlock <= Genlock::free_running;
}

// Those of a family that may support another's cameras. A party shares one vote, since one chance matches all of it.
std::vector<Camera> envoys_of(std::span<const Camera> cameras) {
  cameras = cameras.first(std::min(cameras.size(), kStrangersPerFamily));
  const auto declared = std::ranges::count_if(cameras, is_declared_genlocked);
  std::vector<Camera> envoys;
  for (const Camera& camera : cameras) {
    const auto is_mate = [&](const Camera& other) { return &other == &camera || surely_keep_step(camera, other); };
    const auto bears_out = [&](const Camera& other) { return other.believed && are_in_step(camera, other); };
    Camera& envoy = envoys.emplace_back(camera);
    envoy.weight = 1.0 / static_cast<double>(std::ranges::count_if(cameras, is_mate));
    // One that most of its declared family contradicts speaks for nobody.
    if (2 * std::ranges::count_if(cameras, bears_out) <= declared) envoy.believed = false;
  }
  return envoys;
}

// Earlier beats keep their ticks, and later ones come to them. So until they have settled, those that cannot move go
// first and then the best timed, and those that meet the others only by chance, such as 59.94 fps, go last. A party
// that may be no party goes ahead only if there are no two others that it could draw apart.
std::vector<Beat> in_best_order(std::vector<Beat> beats, size_t fixed_places, const std::map<uint64_t, Fit>& fits) {
  const auto after_settled = std::ranges::find_if(std::views::reverse(beats), is_settled).base();
  const auto first =
      std::max(after_settled, beats.begin() + static_cast<ptrdiff_t>(std::min(fixed_places, beats.size())));
  std::ranges::stable_sort(first, beats.end(), {}, [&](const Beat& beat) {
    const auto found = fits.find(beat.family);
    const Fit fit = found != fits.end() ? found->second : Fit{};
    const bool goes_ahead = fit.credible || (!fit.can_move() && beats.size() <= 2);
    const double rate = 1 / period_in_seconds(beat.family, kWholeRateLevel);
    return std::tuple(!goes_ahead, fit.can_move(), !fit.credible, fit.doubt_grade(),
                      std::abs(std::remainder(rate, 1)) > 1e-4);
  });
  return beats;
}

// An agent that has yet to find a new conductor would miss a new order. Declared beats gain too little from it.
size_t places_through_last_declared(const View& view) {
  const auto is_declared = [&](const Beat& beat) {
    return sharing_at(view, beat.family, ClusterTime::max()).basis == Genlock::genlocked;
  };
  return static_cast<size_t>(std::ranges::find_if(std::views::reverse(view.beats), is_declared).base() -
                             view.beats.begin());
}

bool must_wake(const View& view, uint64_t family, bool all_run_free, ClusterTime now) {
  return awaits_waking(view, family, now) && (!all_run_free || is_dormant(sharing_at(view, family, now)));
}

bool is_established(const View& view, uint64_t family, bool all_run_free, ClusterTime now) {
  const Beat* beat = find_beat(view, family);
  return beat != nullptr && is_settled(*beat) && !must_wake(view, family, all_run_free, now);
}

// The sharing of a beat that was given up goes too, since its family may return.
void add_beat(View& view, uint64_t family) {
  std::erase_if(view.sharing, [&](const Sharing& entry) { return find_beat(view, entry.family) == nullptr; });
  view.beats.push_back({.family = family});
}

// Brings one party's beat and its sharing into line with its fit. Returns when the beat moves, if it does.
std::optional<ClusterTime> revise_party(View& view, const Party& party, bool others_are_awake, ClusterTime now) {
  Beat& beat = *party.beat;
  const auto leader = party.leader ? std::optional(Leader{*party.leader->beat, party.leader->fit}) : std::nullopt;
  const Leader* followed = leader ? &*leader : nullptr;
  const bool is_waking = !beat.segments.empty() && must_wake(view, beat.family, party.fit.runs_free(), now);
  if (is_waking) wake_beat(beat, party.fit, followed, now);
  const bool reaches_back = is_waking || beat.segments.empty();
  if (!reaches_back) revise_sharing(view, party.fit, is_settled(beat), now);
  const auto moves_at = revise_beat(beat, party.fit, followed, now);
  if (reaches_back) begin_sharing(view, beat, party.fit, others_are_awake, now);
  revise_most_allowance(view, party.fit);
  return moves_at;
}

}  // namespace

void Fitter::hear(const PhaseBatch& batch, ClusterTime now) {
  if (batch.more_are_coming) expecting_more_until_ = now + kReportInterval;
  for (const PhaseSample& sample : batch.samples) {
    if (!plausible(sample.phase, now)) continue;
    const uint64_t family = tempo_of(sample.phase.rate).family;
    const auto [has_place, displaced] = places_.admit(family, sample.key);
    if (!has_place) continue;
    if (displaced) families_.erase(*displaced);
    families_.try_emplace(family, now).first->second.hear(sample, now);
  }
}

// A full list gives up its youngest idle beat, on whose ticks the fewest others rest.
bool Fitter::make_room(std::vector<Beat>& beats, ClusterTime now) const {
  if (beats.size() < kMaxFamilies) return true;
  if (now - started_ < kLeastRollCall) return false;
  const auto youngest_first = std::views::reverse(beats);
  const auto idle =
      std::ranges::find_if(youngest_first, [&](const Beat& beat) { return !families_.contains(beat.family); });
  if (idle == youngest_first.end()) return false;
  beats.erase(std::next(idle).base());
  return true;
}

std::map<uint64_t, Fit> Fitter::fit_families(View& view, ClusterTime now) {
  std::vector<Beat>& beats = view.beats;
  // Families that start together settle together, so that those on one house signal start with one rate.
  const bool knows_rate = std::ranges::any_of(families_, [](const auto& entry) { return entry.second.knows_rate(); });
  const bool all_are_heard = now >= std::max(expecting_more_until_, started_ + kLeastListening);
  const bool all_ripe = all_are_heard && std::ranges::all_of(families_, [&](const auto& entry) {
                          return entry.second.is_ripe(knows_rate);
                        });
  // A beat at the wrong rate cannot wait for the slowest family, since this conductor may not last that long.
  const bool any_overdue = std::ranges::any_of(families_, [&](const auto& entry) {
    return entry.second.is_overdue(now) || (entry.second.has_left_beat() && entry.second.could_settle(now));
  });
  std::map<uint64_t, Family::Cameras> cameras;
  std::map<uint64_t, std::vector<Camera>> envoys;
  for (const auto& [id, family] : families_) {
    cameras[id] = family.cameras();
    envoys[id] = envoys_of(cameras[id].candidates);
  }

  std::map<uint64_t, Fit> fits;
  for (auto& [id, family] : families_) {
    std::vector<Camera> strangers;
    for (const auto& [other, theirs] : envoys) {
      if (other != id) strangers.insert(strangers.end(), theirs.begin(), theirs.end());
    }
    weigh_by_house(cameras[id].candidates, strangers);
    if (all_ripe || (any_overdue && family.could_settle(now))) family.settle();
    const auto published = std::ranges::find(beats, id, &Beat::family);
    const bool is_new = published == beats.end();
    const GenlockClassifier crowd(cameras[id].candidates, cameras[id].free, strangers);
    const Beat* guide = is_new || must_wake(view, id, crowd.all_run_free(), now) ? nullptr : &*published;
    const auto fit = family.fit(crowd, guide, sharing_at(view, id, ClusterTime::max()).basis, now);
    if (!fit || (is_new && !make_room(beats, now))) continue;
    if (is_new) add_beat(view, id);
    fits.emplace(id, *fit);
  }
  return fits;
}

void Fitter::review_families(View& view, ClusterTime now) {
  for (auto& [id, family] : families_) {
    if (now < started_ + kLeastRollCall) family.inherit(sharing_at(view, id, ClusterTime::max()));
    family.forget_the_silent(now);
    if (family.empty()) places_.release(id);
  }
  std::erase_if(families_, [](const auto& entry) { return entry.second.empty(); });
  for (const Beat& beat : view.beats) {
    const bool is_heard = families_.contains(beat.family);
    if (is_heard || now >= started_ + kLeastListening) revise_dormancy(view, beat, is_heard, now);
  }
}

void Fitter::revise(View& view, ClusterTime now, Duration allowance) {
  std::vector<Beat>& beats = view.beats;
  if (started_ == ClusterTime{}) {
    started_ = now;
    fixed_places_ = places_through_last_declared(view);
  }
  const auto awaits_beat = [&](const auto& entry) {
    return !is_established(view, entry.first, entry.second.all_run_free(), now);
  };
  const bool starting = std::ranges::any_of(families_, awaits_beat);
  if (!starting) expecting_more_until_ = {};
  if (now - last_fit_ < (starting ? kFirstFitInterval : kFitInterval)) return;
  last_fit_ = now;

  review_families(view, now);
  const std::map<uint64_t, Fit> fits = fit_families(view, now);
  revise_order(beats, in_best_order(beats, fixed_places_, fits), now);
  std::vector<Party> parties;
  for (Beat& beat : beats) {
    if (const auto fit = fits.find(beat.family); fit != fits.end())
      parties.push_back({&beat, fit->second, is_established(view, beat.family, fit->second.runs_free(), now)});
  }
  houses_.join(parties, now);
  // Long paths blur a party's phases, but not the rate that it shares with another.
  for (Party& party : parties) {
    party.fit.on_house |= party.fit.members > 1 && party.leader != nullptr && party.leader->fit.credible;
  }
  // Handovers need that much of the room, or may.
  for (Party& party : parties) party.fit.spare_in_house -= std::max(allowance, out_of_touch_allowance_of(view));
  const bool some_are_awake = std::ranges::any_of(
      beats, [&](const Beat& beat) { return !beat.segments.empty() && is_awake(sharing_at(view, beat.family, now)); });
  for (const Party& party : parties) {
    const auto moves_at = revise_party(view, party, some_are_awake, now);
    for (const Beat& other : beats) {
      if (moves_at && !fits.contains(other.family)) doubt_beat_left_behind(view, other.family, *moves_at);
    }
  }
}

}  // namespace framealign::beat
