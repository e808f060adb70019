#pragma once

#include <cstdint>

// These are as in Host.
namespace framealign::io {

uint64_t machine_id();
uint64_t process_id();
uint64_t process_id_of_peer(int local_socket);
bool has_ended(uint64_t process);

}  // namespace framealign::io
