#pragma once

#include <filesystem>

#include "apps/status/diagnose/preshow.h"
#include "platform/io/real_host.h"

namespace framealign {

// Whether each node that is up keeps every revocation that any other does, or this machine, or the records in
// `key_folder` if keys are managed there. It runs the host while it asks them.
Finding check_revocations(RealHost& host, const Overview& overview, const std::filesystem::path& key_folder);

}  // namespace framealign
