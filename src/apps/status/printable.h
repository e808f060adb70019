#pragma once

#include "base/wire/reports.h"

namespace framealign {

// Puts U+FFFD for whatever is not UTF-8, or could steer a terminal.
void make_printable(std::string& text);
// Nodes pass on what encoders, agents and outputs say unchecked.
void make_printable(NodeReport& report);

}  // namespace framealign
