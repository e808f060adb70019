#pragma once

#include <functional>
#include <memory>

#include "platform/io/sockets.h"

// Links carried by libsrt in place of TCP, on the UDP port 1000 above the TCP one. Each is a local socket pair to the
// rest of the driver, so that handshakes, encryption and queues are the same for both.
namespace framealign::io {

bool links_use_srt();  // FRAMEALIGN_TRANSPORT=srt, at both ends

// The channel takes bytes at once, and ends if the peer does not answer.
Result<Channel> dial_srt(Loop& loop, const Endpoint& to);
Result<std::unique_ptr<Listener>> listen_srt(Loop& loop, const Endpoint& at, std::function<void(Channel)> accept);

}  // namespace framealign::io
