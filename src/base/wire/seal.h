#pragma once

#include "base/wire/catalog.h"

// A seal is an admin's word that `finish` said safe at that time. It tells a later day from a break in the show.
namespace framealign {

inline constexpr RecordKey kSealKey{RecordKind::seal, 1};

// Its version is its time, so the latest wins.
inline CatalogRecord seal_at(ClusterTime time) {
  return {kSealKey, static_cast<uint64_t>(time.time_since_epoch().count()), {}};
}

// Zero if there is none.
inline ClusterTime last_seal(const Catalog& catalog) {
  const ClusterTime time(Duration(static_cast<int64_t>(catalog.version_of(kSealKey))));
  return plausible_time(time) ? time : ClusterTime{};
}

}  // namespace framealign
