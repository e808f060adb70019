#pragma once

#include "base/wire/catalog.h"

// Tells the present show from a rehearsal, or from an earlier day.
namespace framealign {

ClusterTime ran_until(const KnownSource& source);
// Whatever stopped before this has had no part in it. Zero if nothing shows an earlier one.
ClusterTime start_of_present_show(const Catalog& catalog, const std::set<std::string>& machines);
// It stopped with a show that `finish` called safe a while ago, so it may since have started again for another.
bool is_of_a_finished_show(const Catalog& catalog, const KnownSource& stopped, ClusterTime now);

}  // namespace framealign
