#pragma once

#include "base/core/host.h"

namespace framealign::io {

LinkFacts read_tcp_facts(int socket);

}  // namespace framealign::io
