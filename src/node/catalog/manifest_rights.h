#pragma once

#include "node/catalog/node_catalog.h"

// What an agent's key may say in a manifest, beyond listing its own cameras.
namespace framealign {

// Whether it may replace that source's manifest, or close the source as its heir.
bool may_speak_for(const Catalog& catalog, SourceId source, const Identity& agent, uint64_t spool_secret);
// The agents of a narrow key get a share of the room, so that they cannot crowd out others.
bool has_room_for(const NodeCatalog& catalog, const CatalogRecord& manifest, const Identity& agent);

}  // namespace framealign
