#include "beat/house.h"

#include <algorithm>
#include <cmath>

namespace framealign::beat {
namespace {

constexpr double kSameHouseDrift = 3e-6;
constexpr double kSameHouseDeviations = 4;
// While the timebase changes rate, families notice at different speeds. They stay together through that.
constexpr Duration kMemory = 20s;
constexpr Duration kSureOverdraft = 300us;  // of the room that is kept for bounds to grow
constexpr int kLongestCycle = 32;

bool agree_in_rate(const Line& a, const Line& b) {
  return std::abs(a.drift - b.drift) <=
         kSameHouseDrift + kSameHouseDeviations * std::hypot(a.drift_error, b.drift_error);
}

void pool_rates(Line& pooled, const Line& other) {
  const double both = std::hypot(pooled.drift_error, other.drift_error);
  pooled.drift += (other.drift - pooled.drift) * std::pow(pooled.drift_error / both, 2);
  pooled.drift_error *= other.drift_error / both;
}

// The nominal time, in seconds, of which both periods are whole multiples. Zero for rates such as 60 and 59.94.
double common_period(const Fit& a, const Fit& b) {
  const double period = period_in_seconds(a.family, std::max(a.slowest, 0));
  const double ratio = period_in_seconds(b.family, std::max(b.slowest, 0)) / period;
  for (int cycle = 1; cycle <= kLongestCycle; ++cycle) {
    if (std::abs(std::remainder(ratio * cycle, 1)) < 1e-9) return period / cycle;
  }
  return 0;
}

// Exposures that would coincide but for their agents' clock errors are taken to coincide.
void snap(Party& party, std::span<Party* const> surer) {
  const auto house_of = [](const Party& member) { return member.leader != nullptr ? member.leader : &member; };
  const Fit* anchor = nullptr;
  double period = 0;
  for (const Party* other : surer) {
    const double common = common_period(other->fit, party.fit);
    // A free-running camera may pass for a housemate for a while, and must not pull two real ones apart.
    const bool is_trusted = other->fit.credible || anchor == nullptr;
    if (common <= period || house_of(*other) != house_of(party) || !is_trusted) continue;
    anchor = &other->fit;
    period = common;
  }
  if (anchor == nullptr) return;
  Line& line = party.fit.line;
  const Duration apart =
      from_seconds(std::remainder(to_seconds(line.origin - anchor->line.origin), period * (1 + line.drift)));
  const Duration reach = kSharingReach + party.fit.path_doubt + anchor->path_doubt;
  const bool is_sure =
      (anchor->credible || anchor->can_move()) && from_seconds(period) - std::chrono::abs(apart) > reach;
  if (std::chrono::abs(apart) > reach) return;
  // A party that can reach as far does without a guess.
  if (party.fit.can_move()) {
    if (!is_sure || -apart < party.fit.earliest - kSureOverdraft || -apart > party.fit.latest + kSureOverdraft) return;
    party.fit.earliest += apart;
    party.fit.latest += apart;
  }
  line.origin -= apart;
  if (is_sure) party.fit.path_doubt = anchor->path_doubt;
}

}  // namespace

bool Houses::admit(Party& leader, const Party& party, ClusterTime now) {
  const std::pair pair(leader.fit.family, party.fit.family);
  if (agree_in_rate(leader.fit.line, party.fit.line)) {
    pool_rates(leader.fit.line, party.fit.line);
    if (leader.fit.settled && party.fit.settled) together_until_[pair] = now + kMemory;
  } else if (!together_until_.contains(pair)) {
    return false;
  }
  leader.fit.fastest_in_house = std::max(leader.fit.fastest_in_house, party.fit.fastest);
  leader.fit.widest_bound = std::max(leader.fit.widest_bound, party.fit.widest_bound);
  leader.fit.someone_missing |= party.fit.someone_missing;
  return true;
}

void Houses::join(std::vector<Party>& parties, ClusterTime now) {
  // A party that may be one free-running camera must not set the rate for those that are surely genlocked.
  std::ranges::stable_partition(parties, [](const Party& party) { return party.fit.credible; });
  std::erase_if(together_until_, [&](const auto& entry) { return entry.second < now; });
  for (auto party = parties.begin(); party != parties.end(); ++party) {
    for (auto older = parties.begin(); older != party && party->leader == nullptr; ++older) {
      if (older->leader == nullptr && admit(*older, *party, now)) party->leader = &*older;
    }
  }
  std::vector<Party*> surest_first;
  for (Party& party : parties) {
    if (party.leader != nullptr) party.fit.line.drift = party.leader->fit.line.drift;
    surest_first.push_back(&party);
  }
  std::ranges::stable_sort(
      surest_first, {}, [](const Party* party) { return std::pair(!party->fit.credible, party->fit.doubt_grade()); });
  for (size_t index = 0; index < surest_first.size(); ++index)
    snap(*surest_first[index], std::span(surest_first).first(index));
}

}  // namespace framealign::beat
