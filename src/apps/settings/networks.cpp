#include "apps/settings/networks.h"

#include "platform/io/interfaces.h"
#include "platform/io/names.h"

namespace framealign {
namespace {

constexpr std::string_view kAdvice = "second_address must be on another network, with a card of its own";

// A name that cannot be looked up just now proves nothing.
std::optional<asio::ip::address> number_of(const Address& address) {
  const auto found = io::resolve_now(address.host);
  return found ? std::optional(found->front()) : std::nullopt;
}

// Looking up the other seats' names could hold up the start for as long as a name server is out of reach.
bool is_on(const std::optional<io::Interface>& interface, const Address& address) {
  const auto number = io::numeric_address(address.host);
  return interface && number && interface->has_on_its_network(*number);
}

Result<> check_other_seats(const NodeOptions& node, const std::optional<io::Interface>& first,
                           const std::optional<io::Interface>& second) {
  for (const Member& seat : node.seats) {
    if (seat.name == node.name || !seat.has_two_networks()) continue;
    if (is_on(second, seat.address) && is_on(first, seat.second_address)) {
      return failure(
          "the second_address of {} is on the network of {}'s address; give every node's two in the same order",
          seat.name, node.name);
    }
    for (const auto& interface : {first, second}) {
      if (is_on(interface, seat.address) && is_on(interface, seat.second_address))
        return failure("{}'s addresses {} and {} are on one network; {}", seat.name, seat.address.text(),
                       seat.second_address.text(), kAdvice);
    }
  }
  return {};
}

}  // namespace

Result<> use_second_address(NodeOptions& node, const Address& second) {
  const auto one = number_of(node.advertise);
  const auto other = number_of(second);
  const auto first_interface = one ? io::interface_with(*one) : std::nullopt;
  const auto second_interface = other ? io::interface_with(*other) : std::nullopt;
  const std::string both = fmt::format("{}'s addresses {} and {}", node.name, node.advertise.text(), second.text());
  if (node.advertise.host == second.host ||
      (one && other && (one == other || (one->is_loopback() && other->is_loopback()))) ||
      (first_interface && other && first_interface->has_on_its_network(*other)))
    return failure("{} are on one network; {}", both, kAdvice);
  if (first_interface && second_interface && first_interface->card == second_interface->card)
    return failure("{} are both on {}; {}", both, first_interface->card, kAdvice);
  if (other && other->is_loopback()) return failure("no other machine can reach {}; {}", second.text(), kAdvice);

  const bool listens_there = node.listen.host == "::" || (node.listen.host == "0.0.0.0" && (!other || other->is_v4()));
  if (!listens_there && !second_interface) {
    return failure(
        "the second_address {} is not this machine's; correct it, or listen on 0.0.0.0:{} to start while that card has "
        "no address",
        second.text(), node.listen.port);
  }
  return check_other_seats(node, first_interface, second_interface).map([&] {
    node.second_address = second;
    const Address at = listens_there ? Address{node.listen.host, second.port} : second;
    if (at != node.listen) node.second_listen = at;
  });
}

}  // namespace framealign
