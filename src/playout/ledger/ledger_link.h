#pragma once

#include "base/wire/ledger_messages.h"
#include "base/wire/manifest.h"
#include "cluster/links/member_links.h"
#include "cluster/links/node_link.h"

namespace framealign {

// A ledger reader's link to one member.
class LedgerLink final : public NodeLink {
 public:
  struct Observer {
    virtual ~Observer() = default;
    virtual void on_up(LedgerLink& store) = 0;
    virtual void on_down(LedgerLink& store) = 0;
    virtual Result<> handle(LedgerLink& store, Inventory& inventory) = 0;
    virtual Result<> handle(LedgerLink& store, const CatalogNews& news) = 0;
    virtual Result<> handle(LedgerLink& archive, const View& as_it_was) = 0;
    virtual Result<> handle(LedgerLink& store, const FetchedEntry& fetched, Bytes payload) = 0;
    virtual Result<> handle(LedgerLink& store, const FetchEnded& ended) = 0;
  };

  LedgerLink(Host& host, const Address& address, const Hello& hello, Observer& observer)
      : NodeLink(host, address, hello), observer_(observer) {}

  void note_answer_owed(MachineTime now) { owed_since_ = owed_since_.value_or(now); }

  // It owes an answer, which a store gives at once, and not a packet has come. The link takes 3 s to time out.
  bool is_silent(MachineTime now) const {
    constexpr int kRoundTripsToRepair = 4;
    const Duration allowed = std::max(2 * slow_answer_, kLeastSilence);
    if (!owed_since_ || now - *owed_since_ <= allowed) return false;
    const LinkFacts path = facts();
    return path.silence > allowed + kRoundTripsToRepair * path.round_trip;
  }

  bool has_sent_nothing_for(Duration span, MachineTime now) const {
    return now - last_heard() > span && facts().silence > span;
  }

  LinkReport take_report(MachineTime now) {
    LinkReport report;
    add_path_to(report, now);
    const Duration elapsed = std::max<Duration>(now - std::exchange(reported_at_, now), 1ms);
    report.carried = static_cast<uint64_t>(static_cast<double>(std::exchange(bytes_, 0)) / to_seconds(elapsed));
    return report;
  }

 private:
  static constexpr Duration kLeastSilence = 75ms;  // so one poll that is missed shows at the next
  static constexpr Duration kSlowestAnswer = 200ms;
  static constexpr int kAnswersRemembered = 50;

  // Moving fetches away from a store that is merely busy would only add to every store's load.
  void note_heard() {
    if (!owed_since_) return;
    const Duration wait = std::min(host().now() - *owed_since_, kSlowestAnswer);
    slow_answer_ = std::max(wait, slow_answer_ - slow_answer_ / kAnswersRemembered);
    owed_since_.reset();
  }

  void on_up() override {
    owed_since_.reset();
    observer_.on_up(*this);
  }
  void on_down() override { observer_.on_down(*this); }
  Result<> handle(Message& message) override {
    note_heard();
    bytes_ += message.payload.size();
    return wire::dispatch<FetchedEntry, FetchEnded, Inventory, CatalogNews, CatalogKept, View>(
        message, [&]<class T>(T& body) {
          if constexpr (std::is_same_v<T, FetchedEntry>) {
            return observer_.handle(*this, body, std::move(message.payload));
          } else if constexpr (std::is_same_v<T, CatalogKept>) {
            return Result<>();
          } else {
            return observer_.handle(*this, body);
          }
        });
  }

  Observer& observer_;
  std::optional<MachineTime> owed_since_;  // with nothing heard since
  Duration slow_answer_{};                 // the longest such wait, lately
  uint64_t bytes_ = 0;                     // of frames, since the last report
  MachineTime reported_at_ = host().now();
};

using LedgerLinks = MemberLinks<LedgerLink>;

}  // namespace framealign
