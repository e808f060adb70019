#include "time/clock/era_change.h"

#include <algorithm>

#include "base/wire/entry.h"
#include "time/clock/timebase.h"

namespace framealign {
namespace {

bool is_plausible(const Skip& skip) {
  const auto fits = [&](Duration span) {
    return span > -skip.to.time_since_epoch() && span <= skip.to.time_since_epoch();
  };
  return plausible_time(skip.to) && fits(skip.length) && fits(skip.longest);
}

bool spans(const Skip& later, const Skip& earlier) {
  return later.measured && !earlier.measured && !is_stand_in(earlier) && later.era > earlier.era &&
         earlier.to > later.to - later.length;
}

// Frames between the former era's last and this skip's takeover are out of order.
ClusterTime forbids_from(const Skip& skip) { return takes_over_at(skip) - most_of(skip); }

// A full list may have passed brief eras' jumps on to this skip, and a measurement of its own does not take those in.
Duration inherited_by(const Skip& skip, std::span<const Skip> skips) {
  return skips.size() >= kMaxSkips && &skip != &skips.back() && skip.longest > skip.length ? skip.longest : 0ns;
}

// A machine may coast on the time from before a run of brief eras, so only the skip of a long era may be forgotten. A
// brief one's passes to the next, and its own frames count as out of order.
void shorten(std::vector<Skip>& skips) {
  const auto lifetime = [&](size_t index) { return forbids_from(skips[index + 1]) - takes_over_at(skips[index]); };
  size_t briefest = 0;
  for (size_t index = 1; index + 2 < skips.size(); ++index) {
    if (std::max(lifetime(index), 0ns) < std::max(lifetime(briefest), 0ns)) briefest = index;
  }
  if (lifetime(briefest) > kLongestCoast / static_cast<int64_t>(kMaxSkips - 2)) {
    skips.erase(skips.begin());
    return;
  }
  Skip& next = skips[briefest + 1];
  next.longest = takes_over_at(next) - std::min(forbids_from(next), forbids_from(skips[briefest]));
  skips.erase(skips.begin() + static_cast<ptrdiff_t>(briefest));
}

}  // namespace

Skip stand_in_skip(uint32_t era, ClusterTime from, ClusterTime until) {
  const ClusterTime to = std::max(until - kJumpNotice, ClusterTime{});
  return {.to = to, .era = era, .longest = std::clamp(until - from, 0ns, to.time_since_epoch())};
}

bool merge_skips(std::vector<Skip>& skips, std::span<const Skip> news) {
  const std::vector<Skip> before = skips;
  for (const Skip& skip : news) {
    if (!is_plausible(skip)) continue;
    const auto place = std::ranges::lower_bound(skips, skip.era, {}, &Skip::era);
    if (place == skips.end() || place->era != skip.era) {
      skips.insert(place, skip);
    } else if (is_stand_in(*place) && !is_stand_in(skip)) {
      *place = skip;
    } else if (skip.measured && !place->measured && std::chrono::abs(skip.to - place->to) < kJumpNotice) {
      const Duration inherited = inherited_by(*place, skips);
      *place = skip;
      place->longest = std::max(skip.longest, inherited);
    } else if (skip.measured == place->measured && skip.to == place->to) {
      place->longest = std::max(place->longest, skip.longest);
    }
  }
  while (skips.size() > kMaxSkips) shorten(skips);
  return skips != before;
}

std::vector<Skip> without_overlaps(std::vector<Skip> skips) {
  for (Skip& earlier : skips) {
    if (std::ranges::any_of(skips, [&](const Skip& later) { return spans(later, earlier); }))
      earlier = {.to = earlier.to, .era = earlier.era, .measured = true, .longest = inherited_by(earlier, skips)};
  }
  return skips;
}

void separate(std::span<Skip> skips, const Skip& measured) {
  // Two eras' rates can differ by 1,000 ppm, for as long as a clock coasts.
  constexpr Duration kMostError = 2 * kLongestCoast / 1000;
  const auto listed = std::ranges::find(skips, measured.era, &Skip::era);
  if (listed == skips.end() || measured.length < kMostError) return;
  if (listed != skips.begin() && std::prev(listed)->to > measured.to - measured.length) return;  // it is of two jumps
  const auto later = std::ranges::find_if(skips, [&](const Skip& skip) { return spans(skip, *listed); });
  if (later == std::next(listed) && later != skips.end() &&
      (listed == skips.begin() || !spans(*later, *std::prev(listed))))
    later->length -= measured.length - kMostError;
}

bool counts_a_skip_again(const Skip& measured, uint32_t former_era, std::span<const Skip> listed) {
  return std::ranges::any_of(listed, [&](const Skip& missed) {
    return missed.era > former_era && missed.era < measured.era && !is_stand_in(missed) && !spans(measured, missed);
  });
}

}  // namespace framealign
