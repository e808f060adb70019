#include "playout/gateway/gateway.h"

#include "playout/gateway/client_session.h"

namespace framealign {

Result<std::unique_ptr<Gateway>> Gateway::start(Host& host, GatewayOptions options) {
  if (options.nodes.empty()) return failure("a gateway needs the address of at least one node");
  std::unique_ptr<Gateway> gateway(new Gateway(host, std::move(options)));
  auto listener = host.listen(gateway->options_.listen,
                              [&self = *gateway](std::unique_ptr<Link> link) { return self.accept(std::move(link)); });
  if (!listener) return tl::unexpected(listener.error());
  gateway->listener_ = std::move(*listener);
  return gateway;
}

Gateway::Gateway(Host& host, GatewayOptions options)
    : host_(host), options_(std::move(options)), pull_(host), upkeep_(host, Connection::kCheckInterval, [this] {
        for (auto next = connections_.begin(); next != connections_.end();) {
          Connection& connection = (next++)->second;
          if (const Result<> health = connection.check(); !health) connection.refuse(health.error());
        }
      }) {}

Result<std::unique_ptr<Output>> Gateway::open_output(OutputOptions options, std::function<void()> on_ready) {
  options.nodes = options_.nodes;
  return pull_.open_output(options, std::move(on_ready));
}

Link::Handler* Gateway::accept(std::unique_ptr<Link> link) {
  if (connections_.size() >= kMaxConnectionsPerNode) {
    wire::send(*link, Goodbye{fmt::format("a gateway has at most {} connections", kMaxConnectionsPerNode)});
    return nullptr;
  }
  ++last_connection_;
  Connection::Owner& owner = *this;
  return &connections_.try_emplace(last_connection_, host_, owner, last_connection_, std::move(link)).first->second;
}

Result<std::unique_ptr<Session>> Gateway::open_session(Connection& connection, const Hello& hello) {
  Link& link = connection.link();
  if (hello.purpose != Purpose::watch) return failure("this is a gateway, which serves only plain clients");
  if (!link.peer().may(Action::watch)) return failure("this key may not watch");
  wire::send(link, Welcome{"gateway"});
  return std::make_unique<ClientSession>(host_, link, pull_,
                                         OutputOptions{.name = hello.name, .nodes = options_.nodes});
}

void Gateway::remove(Connection& connection) {
  const uint64_t id = connection.id();
  connections_.erase(id);
}

}  // namespace framealign
