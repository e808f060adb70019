#include "cluster/links/placement.h"

#include <algorithm>

namespace framealign {

std::vector<const Member*> rank_members(const View& view, std::string_view camera) {
  const uint64_t seed = hash_of(bytes_of(camera));
  std::vector<std::pair<uint64_t, const Member*>> scored;
  scored.reserve(view.members.size());
  for (const Member& member : view.members) scored.emplace_back(hash_of(bytes_of(member.name), seed), &member);
  std::ranges::sort(scored, std::greater());
  std::vector<const Member*> ranked;
  ranked.reserve(scored.size());
  for (const auto& [score, member] : scored) ranked.push_back(member);
  return ranked;
}

std::vector<const Member*> candidates_for(const View& view, std::string_view camera) {
  std::vector<const Member*> ranked = rank_members(view, camera);
  size_t kept = 0;
  for (size_t up = 0; kept < ranked.size() && up < kCandidates; ++kept) {
    up += ranked[kept]->state == MemberState::up ? 1 : 0;
  }
  ranked.resize(kept);
  return ranked;
}

std::vector<const Member*> mirrors_for(const View& view, std::string_view camera, size_t spread) {
  if (spread <= kCopies) return {};
  std::vector<const Member*> ranked = rank_members(view, camera);
  std::erase_if(ranked, [](const Member* member) { return member->state != MemberState::up; });
  ranked.resize(std::min(ranked.size(), spread));
  ranked.erase(ranked.begin(), ranked.begin() + static_cast<ptrdiff_t>(std::min(ranked.size(), kCopies)));
  return ranked;
}

ClusterTime edge_of_last_copies(std::vector<ClusterTime> edges) {
  std::ranges::sort(edges, std::greater());
  return edges.empty() ? ClusterTime{} : edges[std::min(kCopies, edges.size()) - 1];
}

}  // namespace framealign
