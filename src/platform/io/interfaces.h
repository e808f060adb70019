#pragma once

#include <asio/ip/address.hpp>
#include <optional>
#include <string>

// This machine's network interfaces, as this network namespace has them now.
namespace framealign::io {

struct Interface {
  std::string card;  // its name, or that of the one that it is a VLAN or an alias of
  asio::ip::address address;
  asio::ip::address mask;

  bool has_on_its_network(const asio::ip::address& other) const;
};

std::optional<Interface> interface_with(const asio::ip::address& own_address);
// By the routing table. Empty if there is no route, or if the address is this machine's own.
std::optional<Interface> interface_toward(const asio::ip::address& peer);

}  // namespace framealign::io
