#pragma once

#include "base/wire/reports.h"

namespace framealign {

// Spells out a byte that is not UTF-8, as in "caf\xe9", and puts U+FFFD for whatever could steer a terminal.
void make_printable(std::string& text);
// Nodes pass on what encoders, agents and outputs say unchecked.
void make_printable(NodeReport& report);

}  // namespace framealign
