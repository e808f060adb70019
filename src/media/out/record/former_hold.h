#pragma once

#include "base/wire/debts.h"
#include "cluster/links/hold_keeper.h"
#include "media/out/ledger_client.h"

namespace framealign::media {

// A hold that no recorder will speak for again, since its folder has gone, or has passed to another hold.
class FormerHold {
 public:
  FormerHold(LedgerClient& client, HoldId id, std::string name)
      : client_(client), keeper_(client.host(), id, std::move(name)) {}

  bool try_to_release();  // call it until it is true
  // These wait for the nodes.
  Result<Hold> read();  // released, if they have none
  // The nodes release it once other files have that time.
  Result<> leave_owing(const Debts& debts, bool with_sound);

 private:
  Result<> wait_until(const std::function<bool()>& done);

  LedgerClient& client_;
  HoldKeeper keeper_;
};

}  // namespace framealign::media
