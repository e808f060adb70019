#include "base/core/address.h"

#include <charconv>

namespace framealign {
namespace {
constexpr std::string_view kLocalPrefix = "unix:";
}

Result<Address> Address::parse(std::string_view text) {
  if (text.starts_with(kLocalPrefix) && text.size() > kLocalPrefix.size()) {
    return Address{std::string(text.substr(kLocalPrefix.size()))};
  }
  const size_t colon = text.rfind(':');
  if (colon != std::string_view::npos) {
    std::string_view host = text.substr(0, colon);
    if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
    uint16_t port = 0;
    const char* end = text.data() + text.size();
    const auto parsed = std::from_chars(text.data() + colon + 1, end, port);
    if (!host.empty() && parsed.ec == std::errc() && parsed.ptr == end && port != 0) {
      return Address{std::string(host), port};
    }
  }
  return failure("\"{}\" is not an address; write HOST:PORT with a port from 1 to 65535, or unix:PATH", text);
}

std::string Address::text() const {
  if (is_local_socket()) return fmt::format("{}{}", kLocalPrefix, host);
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port) : fmt::format("[{}]:{}", host, port);
}

}  // namespace framealign
