#include "time/beat/sharing.h"

#include <algorithm>
#include <array>
#include <optional>
#include <span>
#include <tuple>

namespace framealign::beat {
namespace {

// Left free at each end of a room where that can be done, since bounds grow while a conductor is replaced.
constexpr Duration kComfort = 500us;
constexpr Duration kLeastDeclaredRoom = 100us;  // in place of kLeastRoom, which could cost a distant camera its tick
// What several such changes in a row can add. A sure beat does not risk it for one that may not be genlocked.
constexpr Duration kHandoverReserve = 1500us;
constexpr Duration kSureTicksReach = 200us;
constexpr size_t kMostTicks = 20;
constexpr int kUsualFinestLevel = 2;  // cameras of up to 256 fps

struct Room {
  ClusterTime first;
  ClusterTime last;

  Room overlap(const Room& other) const { return {std::max(first, other.first), std::min(last, other.last)}; }
  bool empty() const { return first > last; }
  ClusterTime nearest_to(ClusterTime time) const {
    return empty() ? last + (first - last) / 2 : std::clamp(time, first, last);
  }
};

// Where an instant can be, and where it had better be.
struct Leeway {
  Room room;
  Room comfortable;
  Room snug{ClusterTime::min(), ClusterTime::max()};  // a distant party needs it, so others give up their comfort first
  Room even{ClusterTime::min(), ClusterTime::max()};  // for free-running cameras, which come between those two

  Leeway overlap(const Leeway& other) const {
    return {room.overlap(other.room), comfortable.overlap(other.comfortable), snug.overlap(other.snug),
            even.overlap(other.even)};
  }
  ClusterTime nearest_to(ClusterTime time) const {
    return room.nearest_to(snug.nearest_to(even.nearest_to(comfortable.nearest_to(time))));
  }
};

struct Tick {
  size_t beat = 0;  // its place in the view
  ClusterTime time;
  Duration doubt{};
  Duration half_spacing{};
  Leeway leeway;
  Leeway utmost;  // for the sake of another sure tick
  Room safe{ClusterTime::min(), ClusterTime::max()};
  bool declared = false;
  bool is_sure = false;
  bool may_be_chance = false;

  Tick() = default;
  Tick(size_t place, ClusterTime own_time, const Sharing& sharing)
      : beat(place),
        time(own_time),
        doubt(sharing.doubt),
        half_spacing(spacing_at(sharing.family, sharing.level + 1)),  // further, and two ticks could pass each other
        declared(sharing.basis == Genlock::genlocked),
        is_sure(sharing.is_sure),
        may_be_chance(sharing.earliest == sharing.latest) {
    const auto around = [&](Duration back, Duration ahead, Duration least) {
      return Room{time - std::max(back, least), time + std::max(ahead, least)};
    };
    const Duration back = std::min(-sharing.earliest, half_spacing);
    const Duration ahead = std::min(sharing.latest, half_spacing);
    const Room even = around(0ns, 0ns, sharing.even_room);
    leeway = {around(back - 1ns, ahead - 1ns, kLeastRoom - 1ns),
              around(back - kComfort, ahead - kComfort, kSharingReach).overlap(even)};
    leeway.even = even;
    if (is_sure && back < kLeastRoom) leeway.snug.first = time - back;
    if (is_sure && ahead < kLeastRoom) leeway.snug.last = time + ahead;
    utmost = leeway;
    if (is_sure) safe = around(back - kHandoverReserve, ahead - kHandoverReserve, 0ns);
    const Duration most_back = std::min(-sharing.utmost_earliest, half_spacing);
    const Duration most_ahead = std::min(sharing.utmost_latest, half_spacing);
    if (!declared) {
      utmost.room = around(std::max(back, most_back) - 1ns, std::max(ahead, most_ahead) - 1ns, kLeastRoom - 1ns);
      return;
    }
    const Room comfortable = around(most_back - kComfort, most_ahead - kComfort, 0ns);
    leeway = leeway.overlap({around(most_back, most_ahead, kLeastDeclaredRoom), comfortable});
    utmost = {around(most_back - 1ns, most_ahead - 1ns, kLeastRoom / 2), comfortable};
  }
};

Duration reach_of(const Tick& a, const Tick& b) { return kSharingReach + a.doubt + b.doubt; }
Duration distance_of(const Tick& a, const Tick& b) { return std::chrono::abs(a.time - b.time); }

// At the edge of their reach, even declared ticks are seldom one exposure.
bool are_far_apart(const Tick& a, const Tick& b) { return distance_of(a, b) >= reach_of(a, b) - kSharingReach / 2; }

// Each is the other's nearest, and they may be one exposure.
bool are_twins(const Tick& a, const Tick& b) {
  return a.beat != b.beat && distance_of(a, b) < std::min({reach_of(a, b), a.half_spacing, b.half_spacing});
}

enum class Evidence : uint8_t { declared, sure, lone, chance };
using Rank = std::pair<Evidence, Duration>;

// The lower, the likelier that twins are truly one exposure.
Rank rank_of(const Tick& a, const Tick& b) {
  Evidence evidence = a.is_sure && b.is_sure ? Evidence::sure : Evidence::lone;
  if (a.may_be_chance || b.may_be_chance) evidence = Evidence::chance;
  if (a.declared && b.declared && !are_far_apart(a, b)) evidence = Evidence::declared;
  return {evidence, reach_of(a, b) + distance_of(a, b)};
}

template <class Predicate>
std::optional<Tick> twin_of(const Tick& tick, const View& view, size_t place, Predicate takes_part) {
  const Beat& beat = view.beats[place];
  const Stretch stretch = stretch_at(&beat, beat.family, tick.time);
  if (!stretch.fitted) return {};
  const Sharing sharing = sharing_at(view, beat.family, tick.time);
  if (!takes_part(sharing)) return {};
  const Tick nearest(place, time_at(stretch.segment, nearest_step(stretch.segment, tick.time, sharing.level)), sharing);
  return are_twins(tick, nearest) ? std::optional(nearest) : std::nullopt;
}

std::optional<Tick> twin_of(const Tick& tick, const View& view, size_t place) {
  return twin_of(tick, view, place, is_awake);
}

size_t place_at(const View& view, size_t beat, ClusterTime time) {
  const std::vector<FormerPlace>& places = view.beats[beat].former_places;
  const auto former = std::ranges::find_if(places, [&](const FormerPlace& each) { return time < each.until; });
  return former != places.end() ? former->place : beat;
}

// A tick, its twins, theirs and so on, which are the same from whichever of them one starts. Twins join, the likeliest
// first, for as long as some instant suits all of a party.
class Meeting {
 public:
  Meeting(const View& view, const Tick& own, const Tick& twin) : ticks_{own, twin} {
    for (size_t index = 0; index < count_; ++index) {
      for (size_t beat = 0; beat < view.beats.size(); ++beat) add_twin(ticks_[index], view, beat);
    }
    std::ranges::sort(ticks(), {}, [&](const Tick& tick) {
      return std::tuple(place_at(view, tick.beat, own.time), tick.beat, tick.time);
    });
    for (size_t index = 0; index < count_; ++index) {
      const Tick& tick = ticks_[index];
      parties_[index] = {index, uint64_t{1} << (tick.beat % 64), tick.leeway, tick.utmost, tick.safe};
      if (tick.beat == own.beat && tick.time == own.time) own_ = index;
    }
    while (const auto party = likeliest_union()) {
      for (Party& old : std::span(parties_).first(count_)) {
        if (old.oldest == party->first.oldest || old.oldest == party->second) old = party->first;
      }
    }
  }

  ClusterTime instant() const { return instant_of(parties_[own_]); }

 private:
  struct Party {
    size_t oldest = 0;
    uint64_t beats = 0;  // a bit for each
    Leeway leeway;
    Leeway utmost;
    Room safe;
  };

  std::span<Tick> ticks() { return std::span(ticks_).first(count_); }

  ClusterTime instant_of(const Party& party) const { return party.leeway.nearest_to(ticks_[party.oldest].time); }

  // Staying about where it is risks nothing more.
  Room safe_room_of(const Party& party) const {
    const ClusterTime instant = instant_of(party);
    const Room nearby{instant - kSureTicksReach, instant + kSureTicksReach};
    if (party.safe.empty()) return nearby;
    return {std::min(party.safe.first, nearby.first), std::max(party.safe.last, nearby.last)};
  }

  void add_twin(const Tick& tick, const View& view, size_t beat) {
    const auto is_known = [&](const Tick& known) {
      return known.beat == beat && distance_of(known, tick) < known.half_spacing;
    };
    if (count_ == kMostTicks || std::ranges::any_of(ticks(), is_known)) return;
    if (const auto twin = twin_of(tick, view, beat)) ticks_[count_++] = *twin;
  }

  // The joined party, and the oldest tick of the party that ends.
  std::optional<std::pair<Party, size_t>> likeliest_union() const {
    std::optional<std::pair<Party, size_t>> best;
    Rank best_rank;
    for (size_t second = 1; second < count_; ++second) {
      for (size_t first = 0; first < second; ++first) {
        const Party& a = parties_[first];
        const Party& b = parties_[second];
        if ((a.beats & b.beats) != 0 || !are_twins(ticks_[first], ticks_[second])) continue;
        const auto rank = rank_of(ticks_[first], ticks_[second]);
        Party both{std::min(a.oldest, b.oldest), a.beats | b.beats, a.leeway.overlap(b.leeway),
                   a.utmost.overlap(b.utmost), a.safe.overlap(b.safe)};
        // One exposure in one group comes before evenly spaced groups for free-running cameras.
        const bool is_far = are_far_apart(ticks_[first], ticks_[second]);
        if (rank.first == Evidence::declared && both.leeway.room.empty()) both.leeway = both.utmost;
        if (rank.first == Evidence::sure && !is_far && both.leeway.room.overlap(both.leeway.even).empty())
          both.leeway = both.utmost;
        if (rank.first >= Evidence::lone)
          both.leeway.room = both.leeway.room.overlap(safe_room_of(a)).overlap(safe_room_of(b));
        // A beat that may follow no genlocked camera is not worth another's comfort.
        const bool fits =
            !both.leeway.room.empty() && !(rank.first == Evidence::chance && both.leeway.comfortable.empty());
        const bool is_needless_risk =
            is_far && both.leeway.room.overlap(both.leeway.snug).overlap(both.leeway.even).empty();
        if (!fits || is_needless_risk || (best && rank >= best_rank)) continue;
        best.emplace(both, std::max(a.oldest, b.oldest));
        best_rank = rank;
      }
    }
    return best;
  }

  std::array<Tick, kMostTicks> ticks_;
  std::array<Party, kMostTicks> parties_;  // of each tick
  size_t count_ = 2;
  size_t own_ = 0;
};

ClusterTime instant_of(const View& view, const Tick& own) {
  for (size_t other = 0; other < view.beats.size(); ++other) {
    if (other == own.beat) continue;
    if (const auto twin = twin_of(own, view, other)) return Meeting(view, own, *twin).instant();
  }
  return own.time;
}

template <class Predicate>
std::optional<Tick> nearest_twin_of(const Tick& own, const View& view, Predicate takes_part) {
  std::optional<Tick> nearest;
  for (size_t other = 0; other < view.beats.size(); ++other) {
    const auto twin = twin_of(own, view, other, takes_part);
    if (twin && !are_far_apart(own, *twin) && (!nearest || distance_of(own, *twin) < distance_of(own, *nearest)))
      nearest = twin;
  }
  return nearest;
}

// The instants of beats that are awake are settled, since their frames have not waited for this one. Beats that were
// published together can still go to one of themselves.
ClusterTime instant_of_dormant(const View& view, const Tick& own, ClusterTime dormant_since) {
  const auto came_together = [&](const Sharing& other) {
    return is_dormant(other) && other.start == dormant_since && other.family < view.beats[own.beat].family;
  };
  ClusterTime wanted = own.time;
  if (const auto awake = nearest_twin_of(own, view, is_awake)) {
    wanted = instant_of(view, *awake);
  } else if (const auto dormant = nearest_twin_of(own, view, came_together)) {
    wanted = instant_of_dormant(view, *dormant, dormant_since);
  }
  return own.utmost.room.nearest_to(wanted) == wanted ? wanted : own.time;
}

}  // namespace

Sharing sharing_at(const View& view, uint64_t family, ClusterTime time) {
  const Sharing* found = nullptr;
  for (const Sharing& entry : view.sharing) {
    if (entry.family == family && (found == nullptr || entry.start <= time)) found = &entry;
  }
  Sharing sharing = found != nullptr ? *found : Sharing{.family = family, .level = kUsualFinestLevel};
  sharing.level = std::min<uint8_t>(sharing.level, kFinestSharedLevel);
  sharing.doubt = std::clamp(sharing.doubt, 0ns, kMostRoom);
  sharing.earliest = std::clamp(sharing.earliest, -kMostRoom, 0ns);
  sharing.latest = std::clamp(sharing.latest, 0ns, kMostRoom);
  sharing.utmost_earliest = std::clamp(sharing.utmost_earliest, -kMostRoom, 0ns);
  sharing.utmost_latest = std::clamp(sharing.utmost_latest, 0ns, kMostRoom);
  sharing.even_room = std::clamp(sharing.even_room, 0ns, kMostRoom);
  return sharing;
}

bool awaits_waking(const View& view, uint64_t family, ClusterTime now) {
  return !is_awake(sharing_at(view, family, now)) && !is_awake(sharing_at(view, family, ClusterTime::max()));
}

ClusterTime shared_time(const View& view, const Beat& beat, const BeatSegment& segment, Step step) {
  const ClusterTime time = time_at(segment, step);
  if (view.beats.size() == 1) return time;
  const Sharing sharing = sharing_at(view, beat.family, time);
  const bool runs_free = sharing.basis == Genlock::free_running && !is_dormant(sharing);
  if (step != round_down(step, sharing.level) || runs_free) return time;
  const Tick own(static_cast<size_t>(&beat - view.beats.data()), time, sharing);
  return is_dormant(sharing) ? instant_of_dormant(view, own, sharing.start) : instant_of(view, own);
}

}  // namespace framealign::beat
