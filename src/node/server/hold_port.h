#pragma once

#include <optional>

#include "node/server/hold_desk.h"

namespace framealign {

// A node's side of the link of one hold's author.
class HoldPort : private NodeCatalog::Watcher, private HoldDesk::Author {
 public:
  HoldPort(HoldDesk& desk, Link& link, std::function<uint16_t()> protocol)
      : desk_(desk), link_(link), protocol_(std::move(protocol)) {}
  HoldPort(const HoldPort&) = delete;
  HoldPort& operator=(const HoldPort&) = delete;
  ~HoldPort() override;

  bool handles(const Message& message) const;
  Result<> on_message(const Message& message);
  void check();  // a few times a second
  void on_hung_up();
  void note_heard() { std::tie(silent_checks_, is_paused_) = std::pair(0U, false); }
  bool author_is_paused() const { return is_paused_; }  // so its link should stay, to show a copy that it lives

 private:
  void on_record(RecordKey /*key*/, NodeCatalog::From /*from*/) override {}
  void on_watermark(SourceId /*source*/, NodeCatalog::From /*from*/) override {}
  void flush() override;
  bool is_heard() const override;
  void probe() override;
  bool has_passed_its_probe() const override;

  Result<> handle(const AskHold& request);
  Result<> handle(PutHold& request);
  Result<> handle(const Goodbye& goodbye);
  void send_receipt();
  void answer();
  std::vector<Author*> rivals_for(HoldId id) const;

  HoldDesk& desk_;
  Link& link_;
  std::function<uint16_t()> protocol_;  // the charter's
  bool is_watching_ = false;
  bool is_author_ = false;
  bool will_return_ = false;     // it has said that it hangs up only since it cannot hear this node
  std::optional<HoldId> asked_;  // and not yet answered
  HoldReceipt receipt_;          // the latest; its id is 0 before any PutHold
  uint64_t version_spoken_ = 0;  // on this link
  unsigned checks_ = 0;
  unsigned silent_checks_ = 0;
  bool is_paused_ = false;
  bool is_a_proxy_ = false;
  bool is_asked_in_full_ = false;
  std::optional<unsigned> probes_until_;  // that count of checks
  std::optional<uint64_t> delivered_before_probe_;
};

}  // namespace framealign
