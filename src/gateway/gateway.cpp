#include "gateway/gateway.h"

#include <charconv>

#include "gateway/client_session.h"

namespace framealign {
namespace {

constexpr size_t kCrowd = 256;  // clients

// A client on this machine cannot outlive its boot. On a local socket, its address ends with "#" and its process.
AuthorPlace place_of_client(Host& host, const Link& link, const Hello& hello) {
  AuthorPlace place{.session = host.random() | 1, .client = hello.instance};
  const std::string from = link.peer_address();
  const bool is_local = from.starts_with("unix:");
  if (const size_t mark = from.rfind('#'); is_local && mark != std::string::npos)
    std::from_chars(from.data() + mark + 1, from.data() + from.size(), place.process);
  if (is_local || from.starts_with("127.") || from.starts_with("[::1]"))
    std::tie(place.machine, place.boot) = std::pair(id_of_this_machine_alone(host), host.boot_id());
  return place;
}

}  // namespace

Result<std::unique_ptr<Gateway>> Gateway::start(Host& host, GatewayOptions options) {
  if (options.nodes.empty()) return failure("a gateway needs the address of at least one node");
  std::unique_ptr<Gateway> gateway(new Gateway(host, std::move(options)));
  return gateway->sessions_.listen(gateway->options_.listen).map([&](std::unique_ptr<Listener> listener) {
    gateway->listener_ = std::move(listener);
    return std::move(gateway);
  });
}

Result<std::unique_ptr<Output>> Gateway::open_output(OutputOptions options, std::function<void()> on_ready) {
  options.nodes = options_.nodes;
  options.relays = options_.relays;
  return relay_.open_output(std::move(options), std::move(on_ready));
}

Result<std::unique_ptr<Session>> Gateway::open_session(Link& link, const Hello& hello) {
  if (hello.purpose != Purpose::watch) return failure("this is a gateway, which serves only plain clients");
  if (!link.peer().may(Action::watch)) return failure("{}", link.peer().why_it_may_not_watch());
  wire::send(link, Welcome{.name = "gateway", .version = hello.agreed_version()});
  return std::make_unique<ClientSession>(host_, link, relay_, releases_,
                                         OutputOptions{.name = hello.name,
                                                       .nodes = options_.nodes,
                                                       .relays = options_.relays,
                                                       .client = link.peer(),
                                                       .client_place = place_of_client(host_, link, hello)},
                                         sessions_.size() > kCrowd);
}

}  // namespace framealign
