#pragma once

#include <filesystem>
#include <memory>
#include <string_view>
#include <vector>

#include "agent/uplink/spool_source.h"
#include "platform/io/real_host.h"

namespace framealign::cli {

// An agent's own file, and then those that agents of its name left in that folder when they had other sockets.
// Fails only if the folder is not this user's to write in. A disk that is full or failing must not cost the show.
Result<std::vector<std::shared_ptr<SpoolSource>>> find_spools(RealHost& host, const std::filesystem::path& own,
                                                              std::string_view agent);

}  // namespace framealign::cli
