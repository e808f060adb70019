#include "time/clock/era_change.h"

#include <algorithm>

#include "base/wire/entry.h"

namespace framealign {
namespace {

bool is_plausible(const Skip& skip) {
  const auto fits = [&](Duration span) {
    return span > -skip.to.time_since_epoch() && span <= skip.to.time_since_epoch();
  };
  return plausible_time(skip.to) && fits(skip.length) && fits(skip.longest);
}

// A measurement spans any era that was replaced before it took over.
bool spans(const Skip& later, const Skip& earlier) {
  return later.measured && !earlier.measured && later.era > earlier.era && earlier.to > later.to - later.length;
}

}  // namespace

bool merge_skips(std::vector<Skip>& skips, std::span<const Skip> news) {
  const std::vector<Skip> before = skips;
  for (const Skip& skip : news) {
    if (!is_plausible(skip)) continue;
    const auto place = std::ranges::lower_bound(skips, skip.era, {}, &Skip::era);
    if (place == skips.end() || place->era != skip.era) {
      skips.insert(place, skip);
    } else if (skip.measured && !place->measured && std::chrono::abs(skip.to - place->to) < kEraNotice) {
      *place = skip;
    }
  }
  const std::vector<Skip> all = skips;
  std::erase_if(skips, [&](const Skip& earlier) {
    return std::ranges::any_of(all, [&](const Skip& later) { return spans(later, earlier); });
  });
  if (skips.size() > kMaxSkips) skips.erase(skips.begin(), skips.end() - kMaxSkips);
  return skips != before;
}

}  // namespace framealign
