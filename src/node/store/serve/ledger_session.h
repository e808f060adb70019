#pragma once

#include <functional>
#include <optional>

#include "cluster/links/session.h"
#include "node/catalog/catalog_port.h"
#include "node/store/serve/entry_server.h"
#include "node/store/serve/run_inventory.h"

namespace framealign {

// A store's side of a link from a ledger reader. It only answers, so a reader that stops asking costs nothing.
class LedgerSession final : public Session {
 public:
  LedgerSession(Host& host, Store& store, NodeCatalog& catalog, Link& link, std::function<Membership()> membership,
                const ReleasedThrough& released_through)
      : store_(store),
        link_(link),
        membership_(std::move(membership)),
        released_through_(released_through),
        catalog_(catalog, link),
        entries_(host, store, link, released_through) {}

  Result<> on_message(Message& message) override;

 private:
  Result<> handle(ListRuns& query);
  Result<> handle(const PollRuns& poll);
  Result<> handle(const FetchEntries& request) { return entries_.open(request); }
  Result<> handle(const CancelFetch& request);
  Result<> handle(const Heartbeat& heartbeat);

  Store& store_;
  Link& link_;
  std::function<Membership()> membership_;
  ReleasedThrough released_through_;
  CatalogPort catalog_;
  std::optional<RunInventory> inventory_;
  EntryServer entries_;
};

}  // namespace framealign
