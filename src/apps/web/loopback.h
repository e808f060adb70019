#pragma once

#include <string>

#include "apps/web/web_server.h"

namespace framealign {

bool is_loopback_name(const std::string& host);
// From this process's own user, and addressed to loopback. Without the second test, any web site could point a name of
// its own at 127.0.0.1, and read a page through the engineer's browser.
bool is_from_own_desk(const WebRequest& request);

}  // namespace framealign
