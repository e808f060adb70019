#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/core/result.h"

namespace framealign {

// "host:port", "[v6]:port", or "unix:PATH" for a local socket. A node uses one port for both TCP and UDP.
struct Address {
  std::string host;  // or the local socket's path
  uint16_t port = 0;

  static Result<Address> parse(std::string_view text);
  bool is_local_socket() const { return port == 0; }
  std::string text() const;
  auto operator<=>(const Address&) const = default;
};

}  // namespace framealign
