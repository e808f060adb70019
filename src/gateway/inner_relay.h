#pragma once

#include "base/wire/store_messages.h"
#include "cluster/links/sessions.h"
#include "gateway/inner_host.h"
#include "playout/output/output.h"

namespace framealign {

class RelayStore;

// Opens outputs, of which the live ones get their frames from a relay inside this process. Each has its own options and
// cursor, so one that stalls or leaves costs the others nothing. It must outlive them.
class InnerRelay {
 public:
  // `view` is kept current by the caller, who then calls on_view().
  InnerRelay(Host& host, const Hello& hello, const View& view, const std::vector<Address>& nodes,
             const std::vector<RelayAddress>& site_relays);
  ~InnerRelay();

  void on_view();
  Result<std::unique_ptr<Output>> open_output(OutputOptions options, std::function<void()> on_ready);

 private:
  Host& host_;
  InnerHost inner_host_{host_};
  std::unique_ptr<RelayStore> store_;
  Sessions sessions_;
  Ticker upkeep_{host_, Sessions::kCheckInterval, [this] { sessions_.check(); }};
};

}  // namespace framealign
