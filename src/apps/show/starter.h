#pragma once

#include <string>

namespace framealign::show {

// A show file for these machines, with every block behind a #, so that it starts nothing until it is edited.
std::string starter_file(const std::string& capture_machine, const std::string& output_machine);

}  // namespace framealign::show
