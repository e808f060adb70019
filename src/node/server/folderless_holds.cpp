#include "node/server/folderless_holds.h"

#include <algorithm>
#include <ranges>

#include "base/core/track_name.h"
#include "base/wire/debts.h"
#include "base/wire/owed.h"

namespace framealign {
namespace {

bool may_be_owed_sound(const Hold& hold, const Catalog& catalog) {
  if (!has_sound(hold)) return false;
  HeldCameras cameras(hold);
  const auto is_its_sound = [&](const std::string& log) { return camera_of(log) != log && cameras.includes(log); };
  return std::ranges::any_of(catalog.sources() | std::views::keys,
                             [&](SourceId source) { return catalog.through(source) < hold.to; }) ||
         !catalog.runs(is_its_sound).empty();
}

}  // namespace

bool is_folderless(const Hold& hold) {
  return hold.state == HoldState::complete && hold.written_through == ClusterTime{} && !hold.debts.empty();
}

// What such a recording still lacks of that time, as of a silent machine, stays in its own hold.
bool is_written_elsewhere(const Hold& folderless, const std::vector<const Hold*>& others, const Catalog& catalog) {
  const bool needs_sound = may_be_owed_sound(folderless, catalog);
  Debts written;
  for (const Hold* other : others) {
    if (!other->is_honoured() || other->key_name != folderless.key_name ||
        !other->overlaps(folderless.from, folderless.to) || (needs_sound && !has_sound(*other)))
      continue;
    const ClusterTime reached = std::max(other->written_through, other->heard_through);
    std::ranges::move(between(debts_of(*other), {}, reached), std::back_inserter(written));
  }
  return without(debts_of(folderless), std::move(written)).empty();
}

}  // namespace framealign
