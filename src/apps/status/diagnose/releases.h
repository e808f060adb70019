#pragma once

#include "apps/status/diagnose/preshow.h"

// How far an upgrade has come.
namespace framealign {

// A line for each release and kind of process.
std::string list_releases(const Overview& overview);
// What is left to do, or empty.
std::string note_on_upgrade(const Overview& overview);
Finding check_releases(const Overview& overview);
// The newest protocol that every process speaks. It fails if one is not heard, or if releases differ.
Result<uint16_t> protocol_to_commit(const Overview& overview);

}  // namespace framealign
