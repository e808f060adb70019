#pragma once

#include <map>
#include <memory>

#include "base/wire/archive_notice.h"
#include "base/wire/catalog.h"
#include "playout/ledger/ledger_link.h"

namespace framealign {

// A reader's links to the archives that the catalog tells of. A link is never destroyed, so pointers to it stay good.
class ArchiveLinks {
 public:
  struct Known {
    ArchiveNotice notice;
    std::unique_ptr<LedgerLink> link;
  };

  explicit ArchiveLinks(LedgerLinks::Open open) : open_(std::move(open)) {}

  bool follow(const Catalog& catalog);  // returns whether any has been withdrawn, or is served again
  void maintain(MachineTime now);
  const ArchiveNotice* notice_of(const LedgerLink& link) const;  // null for a member's link

  auto begin() const { return known_.begin(); }
  auto end() const { return known_.end(); }

 private:
  LedgerLinks::Open open_;
  std::map<uint64_t, Known> known_;
};

}  // namespace framealign
