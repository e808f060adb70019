#pragma once

#include <functional>
#include <vector>

#include "base/core/lifetime.h"
#include "cluster/links/lookup_line.h"
#include "node/store/store.h"

namespace framealign {

// Answers one link's requests for single frames, from anywhere in the history.
class LookupServer {
 public:
  using Send = std::function<void(const Found& found, Bytes payload)>;

  LookupServer(Host& host, Store& store, Link& link, Send send)
      : store_(store),
        link_(link),
        send_(std::move(send)),
        line_(host, link, [this](const Lookup& request) { look_up(request); }) {}

  Result<> add(const Lookup& request);

 private:
  void look_up(const Lookup& request);
  void look_through(const Lookup& request, std::vector<Position> places);

  Store& store_;
  Link& link_;
  Send send_;
  LookupLine line_;
  Lifetime lifetime_;
};

}  // namespace framealign
