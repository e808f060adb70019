#pragma once

#include "time/clock/era_map.h"

// Which listed frames belong to a hold.
namespace framealign {

// By the hold's span as the run's own eras count it.
bool may_be_in(const Hold& hold, const ManifestRun& run, const EraMap& eras);
// Whether some of those may have times outside the hold's own, so that a store cannot go by their times.
bool is_misdated_for(const Hold& hold, const ManifestRun& run, const EraMap& eras);
// Whether the hold is owed it, though its start has moved on past later runs that its output has forgotten.
bool has_turned_up_late(const Hold& hold, const RunStanding& run);
RangeSet frames_of(const RunStanding& run);  // without the entry that only marks its end
// Those of a covered camera's run that the hold's recorder has yet to account for.
RangeSet unsettled_frames(const Hold& hold, const RunStanding& run, const EraMap& eras);

}  // namespace framealign
