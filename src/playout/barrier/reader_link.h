#pragma once

#include <array>

#include "base/wire/store_messages.h"
#include "cluster/links/node_link.h"

namespace framealign {

// A barrier's link to one store.
class ReaderLink : public NodeLink {
 public:
  struct Observer {
    virtual ~Observer() = default;
    virtual void on_connection_change(ReaderLink& store) = 0;
    virtual Result<> on_received(ReaderLink& store, const Delivery& delivery, Bytes& payload) = 0;
    virtual Result<> on_received(ReaderLink& store, const Notices& notices, Bytes& payload) = 0;
    virtual Result<> on_received(ReaderLink& store, const Presence& presence, Bytes& payload) = 0;
    virtual Result<> on_received(ReaderLink& store, const Found& found, Bytes& payload) = 0;
  };

  ReaderLink(Host& host, const Address& address, const Hello& hello, Observer& observer)
      : NodeLink(host, address, hello), observer_(observer) {}

  void maintain(MachineTime now);
  // Does nothing while too many are unanswered, so a slow link bounds its own queue.
  void advance(Advance credit, MachineTime now);

  Duration lag(MachineTime now) const { return lag_.current(now); }
  Duration extra_lag(MachineTime now) const { return lag(now) - lag_.distance(); }
  // The lag of a link that is still delivering, which is a queue and not a fault. Zero for a silent one.
  Duration queue_time(MachineTime now) const;
  uint64_t asked() const { return asked_; }
  uint64_t answered() const { return answered_; }
  ClusterTime useful_from() const { return useful_from_; }        // `since`, had the link no queue
  ClusterTime answered_until() const { return answered_until_; }  // `until` of the last Advance that it answered
  ClusterTime horizon() const { return horizon_; }
  ClusterTime at_risk() const { return at_risk_; }
  bool draining() const { return draining_; }
  uint64_t load() const { return load_; }

  size_t subscriptions = 0;

 private:
  static constexpr uint64_t kMaxUnanswered = 8;

  void on_up() override;
  void on_down() override { observer_.on_connection_change(*this); }
  Result<> handle(Message& message) override;

  Observer& observer_;
  Lag lag_;
  MachineTime last_message_;
  MachineTime last_progress_;  // an answer, or a frame that answers may be queued behind
  uint64_t asked_ = 0;
  uint64_t answered_ = 0;
  ClusterTime useful_from_{};
  std::array<ClusterTime, kMaxUnanswered> asked_until_{};  // by number
  ClusterTime answered_until_{};
  ClusterTime horizon_{};
  ClusterTime at_risk_{};
  bool draining_ = false;
  uint64_t load_ = 0;
};

}  // namespace framealign
