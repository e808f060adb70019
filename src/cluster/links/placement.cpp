#include "cluster/links/placement.h"

#include <algorithm>

#include "base/core/limits.h"
#include "base/wire/manifest.h"

namespace framealign {

std::vector<const Member*> rank_members(const View& view, std::string_view camera) {
  const uint64_t seed = hash_of(bytes_of(camera_of_log(camera)));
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

// Past the shortest ring, some frames have one copy. That is worth it only to outlast a cut, if that ring is far
// shorter.
ClusterTime edge_of_history(std::vector<ClusterTime> edges, ClusterTime now) {
  if (edges.size() < kCopies) return edges.empty() ? ClusterTime{} : edges.front();
  std::ranges::sort(edges, std::greater());
  const bool is_far_shorter = now - edges[0] < edges[0] - edges[1];
  return is_far_shorter ? std::clamp(now - kLeastHistory, edges[1], edges[0]) : edges[0];
}

}  // namespace framealign
