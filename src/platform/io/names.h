#pragma once

#include <asio/ip/address.hpp>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "platform/io/loop.h"

// Host names. A name that was found once answers at once from then on, and is looked up again in the background, so a
// slow or dead name server never holds up a reconnection.

namespace framealign::io {

using IpAddresses = std::vector<asio::ip::address>;  // IPv4 first, so that TCP and UDP pick the same one

std::optional<asio::ip::address> numeric_address(const std::string& host);

// Blocks, so it is for start-up.
Result<IpAddresses> resolve_now(const std::string& host);
// Empty until a look-up has succeeded.
std::optional<IpAddresses> known_addresses(Loop& loop, const std::string& host);
// Calls `done` in a later turn.
void resolve(Loop& loop, const std::string& host, std::function<void(Result<IpAddresses>)> done);

}  // namespace framealign::io
