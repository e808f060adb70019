#pragma once

#include <map>
#include <vector>

#include "cluster/links/session.h"
#include "node/store/serve/live_fetches.h"
#include "node/store/serve/lookup_server.h"

namespace framealign {

// A store's side of a link from a live output. It sends only as far as the output's credit, so one that stops asking
// soon costs nothing.
class ReaderSession : public Session, private LiveSender::Owner {
 public:
  ReaderSession(Host& host, Store& store, const SilentSources& sources, Link& link, Supplier* supplier = nullptr);
  // With no history, so it answers no Lookup.
  ReaderSession(Host& host, LiveStore& store, const SilentSources& sources, Link& link, Supplier* supplier);

  Result<> on_message(Message& message) override;
  size_t streams_served() const override;

 private:
  Result<> handle(const Subscribe& request);
  Result<> handle(const Unsubscribe& request);
  Result<> handle(const ChooseSource& request);
  Result<> handle(const Want& request);
  Result<> handle(const Advance& request);
  Result<> handle(const Fetch& request) { return fetches_.add(request); }
  Result<> handle(const Lookup& request);
  Result<> handle(const Heartbeat& heartbeat);

  void catch_up_all() override;
  void send_more() override;
  std::optional<MachineTime> next_fetch_asked_at() const override { return fetches_.next_asked_at(); }

  Host& host_;
  LiveStore& store_;
  Link& link_;
  LiveSender sender_;
  Subscription::Context context_;
  std::map<uint32_t, Subscription> subscriptions_;  // by slot
  std::vector<Subscription*> in_order_;             // of subscribing; quicker to walk than the map
  LiveFetches fetches_;
  std::optional<LookupServer> lookups_;
};

}  // namespace framealign
