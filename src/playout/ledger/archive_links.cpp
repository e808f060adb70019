#include "playout/ledger/archive_links.h"

#include <ranges>

namespace framealign {

bool ArchiveLinks::follow(const Catalog& catalog) {
  bool has_changed = false;
  for (const CatalogRecord* record : catalog.records_of(RecordKind::archive)) {
    const std::optional<ArchiveNotice> notice = body_of<ArchiveNotice>(*record);
    if (!notice || !check_name(notice->name) || notice->address.is_local_socket()) continue;
    if (!notice->is_served && !known_.contains(record->key.author)) continue;
    Known& known = known_[record->key.author];
    has_changed |= std::exchange(known.notice, *notice).is_served != notice->is_served;
    if (!known.link) known.link = open_(notice->address);
    known.link->follow({.name = notice->name, .address = notice->address});
  }
  return has_changed;
}

void ArchiveLinks::maintain(MachineTime now) {
  for (const auto& [notice, link] : known_ | std::views::values) {
    if (notice.is_served || link->up()) link->maintain(now);
  }
}

const ArchiveNotice* ArchiveLinks::notice_of(const LedgerLink& link) const {
  for (const Known& known : known_ | std::views::values) {
    if (known.link.get() == &link) return &known.notice;
  }
  return nullptr;
}

}  // namespace framealign
