#pragma once

#include "base/wire/catalog.h"

// Tells the present show from a rehearsal, or from an earlier day.
namespace framealign {

ClusterTime ran_until(const KnownSource& source);
// Whatever stopped before this has had no part in it. Zero if nothing shows an earlier one.
ClusterTime start_of_present_show(const Catalog& catalog, const std::set<std::string>& machines);
// It stopped with a show that `finish` called safe a while ago, so it may since have started again for another.
bool is_of_a_finished_show(const Catalog& catalog, const KnownSource& stopped, ClusterTime now);
const KnownSource* last_source_of(const Catalog& catalog, const std::string& machine);  // null if there is none
// It stopped while the show went on without it, and an operator has given it up since.
bool has_left_for_good(const Catalog& catalog, const std::string& machine);

}  // namespace framealign
