#pragma once

#include <memory>

#include "cluster/links/sessions.h"
#include "cluster/links/view_follower.h"
#include "gateway/hold_releases.h"
#include "gateway/inner_relay.h"

namespace framealign {

struct GatewayOptions {
  Address listen;
  std::vector<Address> nodes;        // any of them leads to the rest
  std::vector<RelayAddress> relays;  // of its site
};

// Serves groups over one socket to clients that cannot link the library.
class Gateway {
 public:
  static Result<std::unique_ptr<Gateway>> start(Host& host, GatewayOptions options);

  // For users inside this process, who share the clients' pulls. `options.nodes` is filled in. The gateway must outlive
  // the output, and checks no key for it.
  Result<std::unique_ptr<Output>> open_output(OutputOptions options, std::function<void()> on_ready);

 private:
  Gateway(Host& host, GatewayOptions options) : host_(host), options_(std::move(options)) {}
  Result<std::unique_ptr<Session>> open_session(Link& link, const Hello& hello);

  Host& host_;
  GatewayOptions options_;
  Hello hello_{.name = "gateway", .instance = host_.random()};
  ViewFollower cluster_{host_, options_.nodes, hello_, [this] { relay_.on_view(); }};
  InnerRelay relay_{host_, hello_, cluster_.view(), options_.nodes, options_.relays};
  HoldReleases releases_{host_, cluster_.view()};
  Sessions sessions_{host_, [this](Link& link, const Hello& hello) { return open_session(link, hello); }};
  std::unique_ptr<Listener> listener_;
  Ticker upkeep_{host_, Sessions::kCheckInterval, [this] {
                   cluster_.maintain(host_.now());
                   releases_.maintain();
                   sessions_.check();
                 }};
};

}  // namespace framealign
