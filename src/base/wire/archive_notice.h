#pragma once

#include "base/wire/manifest.h"

namespace framealign {

// In the catalog: an archive answers ledger readers at this address. Only a node's key can say so, or listen there.
struct ArchiveNotice {
  static constexpr auto kLayout = wire::Layout::growable;

  std::string name;
  Address address;
  bool is_served = true;  // otherwise its server has ended on purpose
  FRAMEALIGN_FIELDS(name, address, is_served)
};

// An archive never hears a source, so it calls each one closed. That holds only while no node knows of the source.
inline CatalogRecord archives_closure_of(SourceId source) {
  return record_of(SourceClosure{hash_of(bytes_of("archive"), source) | 1, source});
}

}  // namespace framealign
