#include "node/server/folderless_holds.h"

#include <algorithm>

#include "base/wire/debts.h"

namespace framealign {

bool is_folderless(const Hold& hold) {
  return hold.state == HoldState::complete && hold.written_through == ClusterTime{} && !hold.debts.empty();
}

// What such a recording still lacks of that time, as of a silent machine, stays in its own hold.
bool is_written_elsewhere(const Hold& folderless, const std::vector<const Hold*>& others) {
  Debts written;
  for (const Hold* other : others) {
    if (!other->is_honoured() || other->key_name != folderless.key_name ||
        !other->overlaps(folderless.from, folderless.to) || (has_sound(folderless) && !has_sound(*other)))
      continue;
    const ClusterTime reached = std::max(other->written_through, other->heard_through);
    std::ranges::move(between(debts_of(*other), {}, reached), std::back_inserter(written));
  }
  return without(debts_of(folderless), std::move(written)).empty();
}

}  // namespace framealign
