#pragma once

#include <optional>

#include "node/server/hold_desk.h"

namespace framealign {

// A node's side of the link of one hold's author.
class HoldPort : private NodeCatalog::Watcher {
 public:
  HoldPort(HoldDesk& desk, Link& link) : desk_(desk), link_(link) {}
  HoldPort(const HoldPort&) = delete;
  HoldPort& operator=(const HoldPort&) = delete;
  ~HoldPort() override;

  static bool handles(const Message& message);
  Result<> on_message(const Message& message);
  void check();  // a few times a second

 private:
  void on_record(RecordKey /*key*/, NodeCatalog::From /*from*/) override {}
  void on_watermark(SourceId /*source*/, NodeCatalog::From /*from*/) override {}
  void flush() override;

  Result<> handle(const AskHold& request);
  Result<> handle(PutHold& request);
  void send_receipt();

  HoldDesk& desk_;
  Link& link_;
  bool is_watching_ = false;
  bool is_author_ = false;
  std::optional<HoldId> asked_;  // and not yet answered
  HoldReceipt receipt_;          // the latest; its id is 0 before any PutHold
  unsigned checks_ = 0;
};

}  // namespace framealign
