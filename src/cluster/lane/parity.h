#pragma once

#include <map>
#include <vector>

#include "base/core/bytes.h"

// A systematic Reed-Solomon code, by ISA-L.
namespace framealign::lane {

// The fewest spare packets with which `needed` of them arrive, except about once in a million times.
size_t spares_for(size_t needed, double loss);

// `block` has `needed` shards of one size. This appends `spares` more.
void append_parity(std::vector<std::byte>& block, size_t needed, size_t spares);

// Takes just as many shards as are needed, of one size and by their rows, and gives the block without its parity.
std::vector<std::byte> rebuild(std::map<uint8_t, std::vector<std::byte>> shards);

}  // namespace framealign::lane
