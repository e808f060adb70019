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

  // Not a packet has come, though it is polled ten times a second. The link takes 3 s to time out.
  bool is_silent(MachineTime now) const {
    constexpr Duration kLongestSilence = 400ms;
    constexpr int kRoundTripsToRepair = 4;
    if (now - last_heard() <= kLongestSilence) return false;
    const LinkFacts path = facts();
    return path.silence > kLongestSilence + kRoundTripsToRepair * path.round_trip;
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
  void on_up() override { observer_.on_up(*this); }
  void on_down() override { observer_.on_down(*this); }
  Result<> handle(Message& message) override {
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
  uint64_t bytes_ = 0;  // of frames, since the last report
  MachineTime reported_at_ = host().now();
};

using LedgerLinks = MemberLinks<LedgerLink>;

}  // namespace framealign
