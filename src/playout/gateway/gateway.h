#pragma once

#include <map>
#include <memory>

#include "node/server/connection.h"
#include "playout/gateway/shared_pull.h"

namespace framealign {

struct GatewayOptions {
  Address listen;
  std::vector<Address> nodes;  // any of them leads to the rest
};

// Serves groups over one socket to clients that cannot link the library.
class Gateway final : private Connection::Owner {
 public:
  static Result<std::unique_ptr<Gateway>> start(Host& host, GatewayOptions options);

  // For users inside this process, who share the clients' pulls. `options.nodes` is filled in. The gateway must outlive
  // the output, and checks no key for it.
  Result<std::unique_ptr<Output>> open_output(OutputOptions options, std::function<void()> on_ready);

 private:
  Gateway(Host& host, GatewayOptions options);
  Link::Handler* accept(std::unique_ptr<Link> link);
  Result<std::unique_ptr<Session>> open_session(Connection& connection, const Hello& hello) override;
  void remove(Connection& connection) override;

  Host& host_;
  GatewayOptions options_;
  SharedPull pull_;
  uint64_t last_connection_ = 0;
  std::map<uint64_t, Connection> connections_;
  std::unique_ptr<Listener> listener_;
  Ticker upkeep_;
};

}  // namespace framealign
