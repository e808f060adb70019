#include "gateway/inner_relay.h"

#include "node/relay/relay_store.h"
#include "playout/barrier/barrier.h"
#include "playout/complete/start_output.h"

namespace framealign {

InnerRelay::InnerRelay(Host& host, const Hello& hello, const View& view, const std::vector<Address>& nodes,
                       const std::vector<RelayAddress>& site_relays)
    : host_(host),
      store_(std::make_unique<RelayStore>(host, hello, view, FeedOptions{nodes, site_relays})),
      sessions_(inner_host_, [this](Link& link, const Hello& reader) { return store_->serve(link, reader); }) {
  std::ignore = sessions_.listen(InnerHost::address());
}

InnerRelay::~InnerRelay() = default;

void InnerRelay::on_view() { store_->feeds().on_view(); }

Result<std::unique_ptr<Output>> InnerRelay::open_output(OutputOptions options, std::function<void()> on_ready) {
  if (options.mode != OutputMode::live) return start_output(host_, options, std::move(on_ready));
  options.relays = {RelayAddress{InnerHost::address()}};
  return start_barrier(inner_host_, options, std::move(on_ready), &store_->links());
}

}  // namespace framealign
