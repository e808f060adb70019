#include "time/beat/house.h"

#include <algorithm>
#include <cmath>
#include <functional>

namespace framealign::beat {
namespace {

// While the timebase changes rate, families notice at different speeds. They stay together through that.
constexpr Duration kMemory = 20s;

void pool_rates(Line& pooled, const Line& other) {
  const double both = std::hypot(pooled.drift_error, other.drift_error);
  pooled.drift += (other.drift - pooled.drift) * std::pow(pooled.drift_error / both, 2);
  pooled.drift_error *= other.drift_error / both;
}

}  // namespace

bool Houses::admit(Party& leader, const Party& party, ClusterTime now) {
  if (leader.fit.basis == Genlock::free_running || party.fit.basis == Genlock::free_running) return false;
  const std::pair pair(leader.fit.family, party.fit.family);
  if (agree_in_rate(leader.fit.line, party.fit.line)) {
    pool_rates(leader.fit.line, party.fit.line);
    if (leader.fit.settled && party.fit.settled) together_until_[pair] = now + kMemory;
  } else if (!together_until_.contains(pair)) {
    return false;
  }
  leader.fit.fastest_in_house = std::max(leader.fit.fastest_in_house, party.fit.fastest);
  leader.fit.widest_bound = std::max(leader.fit.widest_bound, party.fit.widest_bound);
  leader.fit.spare_in_house = std::min(leader.fit.spare_in_house, party.fit.spare);
  leader.fit.someone_missing |= party.fit.someone_missing;
  return true;
}

void Houses::join(std::vector<Party>& parties, ClusterTime now) {
  // A party that may be one free-running camera must not set the rate for those that are surely genlocked.
  std::ranges::stable_sort(parties, std::greater(),
                           [](const Party& party) { return std::pair(party.fit.credible, party.is_established); });
  std::erase_if(together_until_, [&](const auto& entry) { return entry.second < now; });
  for (auto party = parties.begin(); party != parties.end(); ++party) {
    for (auto older = parties.begin(); older != party && party->leader == nullptr; ++older) {
      if (older->leader == nullptr && admit(*older, *party, now)) party->leader = &*older;
    }
  }
  for (Party& party : parties) {
    if (party.leader != nullptr) party.fit.line.drift = party.leader->fit.line.drift;
  }
}

}  // namespace framealign::beat
