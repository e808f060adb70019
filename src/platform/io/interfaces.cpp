#include "platform/io/interfaces.h"

#include <ifaddrs.h>

#include <asio/ip/udp.hpp>
#include <cstring>
#include <filesystem>
#include <memory>
#include <vector>

#include "base/files/descriptor.h"

namespace framealign::io {
namespace {

std::optional<asio::ip::address> address_in(const sockaddr* address) {
  if (address == nullptr || (address->sa_family != AF_INET && address->sa_family != AF_INET6)) return std::nullopt;
  asio::ip::udp::endpoint end;
  std::memcpy(end.data(), address, address->sa_family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
  return end.address();
}

asio::ip::address_v6::bytes_type bytes_in(const asio::ip::address& address) {
  return (address.is_v6() ? address.to_v6() : asio::ip::make_address_v6(asio::ip::v4_mapped, address.to_v4()))
      .to_bytes();
}

// A bond or a bridge of several cards is a card of its own.
std::string card_under(std::string name) {
  constexpr std::string_view kLower = "lower_";
  name = name.substr(0, name.find(':'));
  std::vector<std::string> lower;
  std::error_code unknown;
  for (const auto& entry : std::filesystem::directory_iterator("/sys/class/net/" + name, unknown)) {
    if (const std::string file = entry.path().filename(); file.starts_with(kLower))
      lower.push_back(file.substr(kLower.size()));
  }
  return lower.size() == 1 ? card_under(lower.front()) : name;
}

}  // namespace

bool Interface::has_on_its_network(const asio::ip::address& other) const {
  if (other.is_v4() != address.is_v4()) return false;
  const auto [own, theirs, kept] = std::array{bytes_in(address), bytes_in(other), bytes_in(mask)};
  for (size_t byte = 0; byte < own.size(); ++byte) {
    if (((own.at(byte) ^ theirs.at(byte)) & kept.at(byte)) != 0) return false;
  }
  return true;
}

std::optional<Interface> interface_with(const asio::ip::address& own_address) {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return std::nullopt;
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> list(first, freeifaddrs);
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    const auto mask = address_in(each->ifa_netmask);
    if (mask && address_in(each->ifa_addr) == own_address)
      return Interface{card_under(each->ifa_name), own_address, *mask};
  }
  return std::nullopt;
}

// Connecting a datagram socket sends nothing, but has the kernel choose its source address.
std::optional<Interface> interface_toward(const asio::ip::address& peer) {
  const asio::ip::udp::endpoint there(peer, 1);
  asio::ip::udp::endpoint here;
  auto size = static_cast<socklen_t>(here.capacity());
  const Descriptor probe(socket(there.protocol().family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const bool is_routed = connect(probe.get(), there.data(), static_cast<socklen_t>(there.size())) == 0 &&
                         getsockname(probe.get(), here.data(), &size) == 0;
  return is_routed && here.address() != peer ? interface_with(here.address()) : std::nullopt;
}

}  // namespace framealign::io
