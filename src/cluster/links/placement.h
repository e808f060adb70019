#pragma once

#include <string_view>
#include <vector>

#include "base/wire/view.h"
#include "cluster/links/domains.h"

namespace framealign {

inline constexpr size_t kCopies = 2;
inline constexpr size_t kCandidates = kCopies + 1;

const Member* member_at(const View& view, const Address& address);  // on either network; null if there is none

size_t count_stores(const View& view);  // the members that are not arbiters, whatever their state

// All of those, in the order that this camera prefers them (rendezvous hashing), whatever their state. Each domain has
// a turn before any has another, and so has each host within its rack.
std::vector<const Member*> rank_members(const View& view, std::string_view camera);

// How many working members at the head of a ranking are enough for two copies well apart, when any of them fails.
// That is kCandidates, or one more if they would be in only two places.
size_t candidates_needed(const View& view);

// Where a camera's frames normally are: the head of the ranking, until it has that many members that are up.
std::vector<const Member*> candidates_for(const View& view, std::string_view camera);

// The members that pull a hot camera from its holders, so that `spread` stores serve it in all.
std::vector<const Member*> relays_for(const View& view, std::string_view camera, size_t spread);

// Where the history ends, given how far each store's ring has overwritten frames, or is about to.
ClusterTime edge_of_history(std::vector<ClusterTime> edges, ClusterTime now);

}  // namespace framealign
