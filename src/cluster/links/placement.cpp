#include "cluster/links/placement.h"

#include <algorithm>
#include <set>

#include "base/core/limits.h"
#include "base/wire/manifest.h"

namespace framealign {
namespace {

struct Ranked {
  uint64_t score = 0;
  const Member* member = nullptr;
  Location location;
  size_t turn = 0;
};

// Keeps their order within each turn, so it changes nothing if all keys differ, or none do.
void take_turns(std::vector<Ranked>& ranked, uint64_t Location::* key) {
  for (auto each = ranked.begin(); each != ranked.end(); ++each) {
    const auto is_beside = [&](const Ranked& other) {
      return other.location.domain == each->location.domain && other.location.*key == each->location.*key;
    };
    each->turn = static_cast<size_t>(std::count_if(ranked.begin(), each, is_beside));
  }
  if (!std::ranges::is_sorted(ranked, {}, &Ranked::turn)) std::ranges::stable_sort(ranked, {}, &Ranked::turn);
}

}  // namespace

const Member* member_at(const View& view, const Address& address) {
  const auto found = std::ranges::find_if(view.members, [&](const Member& member) { return member.is_at(address); });
  return found != view.members.end() ? &*found : nullptr;
}

size_t count_stores(const View& view) {
  return static_cast<size_t>(std::ranges::count(view.members, false, &Member::is_arbiter));
}

std::vector<const Member*> rank_members(const View& view, std::string_view camera) {
  const uint64_t seed = hash_of(bytes_of(camera_of_log(camera)));
  std::vector<Ranked> scored;
  scored.reserve(view.members.size());
  for (const Member& member : view.members) {
    if (!member.is_arbiter) scored.push_back({hash_of(bytes_of(member.name), seed), &member, Location::of(member)});
  }
  std::ranges::sort(scored, std::greater(), [](const Ranked& each) { return std::pair(each.score, each.member); });
  take_turns(scored, &Location::host);
  take_turns(scored, &Location::domain);
  std::vector<const Member*> ranked;
  ranked.reserve(scored.size());
  for (const Ranked& each : scored) ranked.push_back(each.member);
  return ranked;
}

size_t candidates_needed(const View& view) {
  std::set<uint64_t> domains;
  std::set<uint64_t> hosts;
  for (const Member& member : view.members) {
    if (!member.takes_frames()) continue;
    const Location location = Location::of(member);
    domains.insert(location.domain);
    hosts.insert(location.host);
    if (domains.size() > kCopies) break;
  }
  return (domains.size() > 1 ? domains : hosts).size() == kCopies ? 2 * kCopies : kCandidates;
}

std::vector<const Member*> candidates_for(const View& view, std::string_view camera) {
  std::vector<const Member*> ranked = rank_members(view, camera);
  const size_t needed = candidates_needed(view);
  size_t kept = 0;
  for (size_t up = 0; kept < ranked.size() && up < needed; ++kept) {
    up += ranked[kept]->state == MemberState::up ? 1 : 0;
  }
  ranked.resize(kept);
  return ranked;
}

std::vector<const Member*> relays_for(const View& view, std::string_view camera, size_t spread) {
  if (spread <= kCopies) return {};
  std::vector<const Member*> ranked = rank_members(view, camera);
  std::erase_if(ranked, [](const Member* member) { return member->state != MemberState::up; });
  ranked.resize(std::min(ranked.size(), spread));
  ranked.erase(ranked.begin(), ranked.begin() + static_cast<ptrdiff_t>(std::min(ranked.size(), kCopies)));
  return ranked;
}

// Past the shortest ring, some frames have one copy. That is worth it only to outlast a cut, if that ring is far
// shorter.
ClusterTime edge_of_history(std::vector<ClusterTime> edges, ClusterTime now) {
  if (edges.size() < kCopies) return edges.empty() ? ClusterTime{} : edges.front();
  std::ranges::sort(edges, std::greater());
  const bool is_far_shorter = now - edges[0] < edges[0] - edges[1];
  return is_far_shorter ? std::clamp(now - kLeastHistory, edges[1], edges[0]) : edges[0];
}

}  // namespace framealign
