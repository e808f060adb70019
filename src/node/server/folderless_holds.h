#pragma once

#include "base/wire/catalog.h"
#include "base/wire/hold.h"

// Two gateways read an edit at different moments, so the time between can be left in a hold that no folder stands for.
namespace framealign {

// It has ended, and no recorder has ever spoken for it.
bool is_folderless(const Hold& hold);
// Whether the files of its key's other recordings have all that it is owed.
bool is_written_elsewhere(const Hold& folderless, const std::vector<const Hold*>& others, const Catalog& catalog);

}  // namespace framealign
