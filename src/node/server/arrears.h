#pragma once

#include "base/wire/catalog.h"
#include "base/wire/hold.h"
#include "time/clock/era_map.h"

// What the catalog shows of a recording whose recorder is not there to say.
namespace framealign {

Arrears arrears_of(Hold hold, const Catalog& catalog, const EraMap& eras);
// When `finish` last found it whole, unless it has recorded something since. Otherwise zero.
ClusterTime seal_of(const Hold& hold, const Catalog& catalog);

}  // namespace framealign
