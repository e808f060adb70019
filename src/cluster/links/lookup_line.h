#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "base/wire/store_messages.h"

namespace framealign {

// One link's open Lookups. They begin in turn, so that their answers never queue more than a link may.
class LookupLine {
 public:
  LookupLine(Host& host, Link& link, std::function<void(const Lookup&)> begin);

  Result<> add(const Lookup& request);
  void note_answered();  // one that had begun

 private:
  void begin_next();

  Host& host_;
  Link& link_;
  std::function<void(const Lookup&)> begin_;
  std::deque<Lookup> waiting_;
  size_t begun_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace framealign
