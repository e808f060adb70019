#include "node/store/serve/ledger_session.h"

namespace framealign {

Result<> LedgerSession::on_message(Message& message) {
  if (CatalogPort::handles(message)) return catalog_.on_message(message);
  return wire::dispatch<FetchEntries, PollRuns, CancelFetch, ListRuns, Heartbeat>(
      message, [this](auto& request) { return handle(request); });
}

Result<> LedgerSession::handle(ListRuns& query) {
  if (auto valid = query.check(); !valid) return valid;
  const PollRuns first{query.number};
  inventory_.emplace(store_, link_.peer(), std::move(query));
  return handle(first);
}

Result<> LedgerSession::handle(const PollRuns& poll) {
  if (!inventory_) return failure("it polls before it has a query");
  entries_.measure();
  std::vector<Inventory> parts = inventory_->answer(poll.number, released_through_());
  parts.back().membership = membership_();
  for (const Inventory& part : parts) entries_.send(part);
  return {};
}

Result<> LedgerSession::handle(const CancelFetch& request) {
  entries_.cancel(request.ticket);
  return {};
}

Result<> LedgerSession::handle(const Heartbeat& heartbeat) {
  entries_.send(heartbeat);
  return {};
}

}  // namespace framealign
