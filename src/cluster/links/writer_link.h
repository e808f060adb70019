#pragma once

#include "base/core/limits.h"
#include "base/wire/store_messages.h"
#include "cluster/links/node_link.h"

namespace framealign {

// A link that writes to a store, and knows from its receipts how the store is keeping up.
class WriterLink : public NodeLink {
 public:
  using NodeLink::NodeLink;

  void maintain(MachineTime now) {
    NodeLink::maintain(now);
    note_sent(now);
  }
  void put(uint32_t slot, const Entry& entry, bool live, MachineTime now, ArrivalAge age = kNoAge,
           bool put_off = false) {
    send_frame(Put{slot, live, entry.header, age, put_off}, entry.payload, now);
  }
  using NodeLink::set_urgency;
  template <class T>
  void send_frame(const T& message, const Bytes& payload, MachineTime now) {
    send(message, payload);
    last_put_ = now;
    note_sent(now);
  }

  Duration lag(MachineTime now) const { return lag_.current(now); }
  Duration unanswered_for(MachineTime now) const { return lag_.waiting(now); }
  Duration extra_lag(MachineTime now) const { return lag(now) - lag_.distance(); }
  bool carries_frames(MachineTime now) const { return last_put_ && now - *last_put_ < 1s; }
  bool saving() const { return saving_; }
  bool draining() const { return draining_; }

 protected:
  void start_afresh() {
    lag_.reset();
    last_put_.reset();
    noted_ = 0;
    saving_ = true;
    draining_ = false;
  }
  void note_receipt(const Receipt& receipt) {
    lag_.answered(receipt.received, host().now());
    noted_ = std::max(noted_, receipt.received);  // or a claim that is answered before it is noted stays open
    saving_ = receipt.saving;
    draining_ = receipt.draining;
  }

 private:
  void note_sent(MachineTime now) {
    if (up() && sent() > noted_) lag_.asked(noted_ = sent(), now);
  }

  Lag lag_;
  std::optional<MachineTime> last_put_;
  uint64_t noted_ = 0;
  bool saving_ = true;
  bool draining_ = false;
};

}  // namespace framealign
