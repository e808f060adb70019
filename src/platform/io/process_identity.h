#pragma once

#include <cstdint>
#include <filesystem>

// These are as in Host.
namespace framealign::io {

// Both go by the `sys`, `proc` and `etc` in that folder.
uint64_t machine_id(const std::filesystem::path& root);
bool may_have_twins(const std::filesystem::path& root);
uint64_t process_id();
uint64_t process_id_of_peer(int local_socket);
bool has_ended(uint64_t process);

}  // namespace framealign::io
