#pragma once

#include "platform/io/real_host.h"

namespace framealign {

// Writes to standard error from a thread of its own. A stuck terminal or journal costs log lines, never frames.
Logger make_logger(Severity least);

// The severity and text of a line that such a logger wrote. Any other line is a warning.
std::pair<Severity, std::string_view> read_log_line(std::string_view line);

}  // namespace framealign
