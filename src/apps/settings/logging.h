#pragma once

#include "platform/io/real_host.h"

namespace framealign {

// Writes to standard error from a thread of its own. A stuck terminal or journal costs log lines, never frames.
Logger make_logger(Severity least);

}  // namespace framealign
