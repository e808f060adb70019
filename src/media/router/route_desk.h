#pragma once

#include <functional>
#include <list>
#include <memory>

#include "base/core/host.h"
#include "base/wire/channel_messages.h"
#include "media/router/doorkeeper.h"

namespace framealign::media {

// Takes the requests of `framealign route`, `srt-url` and the HTTP API, one on each link. The driver has checked the
// caller's key.
class RouteDesk {
 public:
  using Answer = std::function<void(const Result<RouteAnswer>&)>;  // harmless once the caller has gone
  using Handle = std::function<void(const Identity& caller, const Route& route, Answer answer)>;
  using Report = std::function<void(const OrRefusal<ChannelAnswer>&)>;  // likewise
  using Obey = std::function<void(const Identity& caller, const ChannelRequest& request, Report report)>;

  RouteDesk(Host& host, Handle handle, Obey obey, const Doorkeeper& doorkeeper)
      : host_(host), handle_(std::move(handle)), obey_(std::move(obey)), doorkeeper_(doorkeeper) {}

  Result<> listen(const Address& at);
  void dismiss_callers();  // those that are done or overdue

 private:
  class Caller;

  Host& host_;
  Handle handle_;
  Obey obey_;
  const Doorkeeper& doorkeeper_;
  std::list<std::shared_ptr<Caller>> callers_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace framealign::media
