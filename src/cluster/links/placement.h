#pragma once

#include <string_view>
#include <vector>

#include "base/wire/view.h"

namespace framealign {

inline constexpr size_t kCopies = 2;
inline constexpr size_t kCandidates = kCopies + 1;

// All members, in the order that this camera prefers them (rendezvous hashing), whatever their state.
std::vector<const Member*> rank_members(const View& view, std::string_view camera);

// Where a camera's frames normally are: the head of the ranking, up to its kCandidates-th member that is up.
std::vector<const Member*> candidates_for(const View& view, std::string_view camera);

// The members that get a hot camera's live frames from its holders, so that `spread` stores serve it in all.
std::vector<const Member*> mirrors_for(const View& view, std::string_view camera, size_t spread);

// Where the history ends, given how far each store's ring has overwritten frames, or is about to.
ClusterTime edge_of_history(std::vector<ClusterTime> edges, ClusterTime now);

}  // namespace framealign
