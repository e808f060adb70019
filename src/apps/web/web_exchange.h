#pragma once

#include "apps/web/web_server.h"
#include "apps/web/web_stream.h"

namespace framealign {

// Reads an HTTP request, completes `request` from it, and writes the answer. An endless body is left to
// the caller.
std::function<void(WebStream&)> answer_one_request(WebStream& stream, WebRequest request,
                                                   const WebServer::Answer& answer);

}  // namespace framealign
