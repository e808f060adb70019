#include "apps/web/loopback.h"

#include <arpa/inet.h>

namespace framealign {

bool is_loopback_name(const std::string& host) {
  in_addr address{};
  if (inet_pton(AF_INET, host.c_str(), &address) == 1)
    return ntohl(address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  return host == "localhost" || host == "::1";
}

bool is_from_own_desk(const WebRequest& request) {
  const auto addressed = Address::parse(request.host).or_else([&](const auto& /*no_port*/) {
    return Address::parse(request.host + ":80");
  });
  return request.from_own_user && addressed && is_loopback_name(addressed->host);
}

}  // namespace framealign
