#pragma once

#include <map>

#include "base/core/host.h"
#include "base/wire/catalog.h"
#include "base/wire/hold.h"

namespace framealign {

// The terms of the holds that should outlast a node's disk.
class HoldTerms {
 public:
  void note(const Catalog& catalog, HoldId id);  // after each change to that hold's records
  uint64_t edition() const { return edition_; }
  HoldReminders reminders_for(const Identity& agent) const;

 private:
  struct Noted {
    Hold terms;
    uint64_t edition = 0;
  };

  std::map<HoldId, Noted> terms_;
  uint64_t edition_ = 0;
};

// A reminder has this for its `author`.
inline uint64_t mark_of_key(const std::string& name) { return hash_of(bytes_of(name)) | 1; }

// What a node that has never heard of the hold makes of an agent's word. It holds only that agent's cameras.
Result<CatalogRecord> record_of_reminder(Hold hold, const Identity& agent);

}  // namespace framealign
