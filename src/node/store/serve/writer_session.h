#pragma once

#include <deque>
#include <functional>
#include <set>
#include <vector>

#include "cluster/links/session.h"
#include "node/catalog/catalog_port.h"
#include "node/store/serve/relays.h"
#include "node/store/store.h"

namespace framealign {

// A store's side of a link from an agent or a repairing store.
class WriterSession : public Session, private Store::Writer {
 public:
  // How old an entry's bundle is now. Empty if its time cannot be real, so that a wild stamp cannot drag the horizon or
  // the next era along.
  using AgeOf = std::function<std::optional<Duration>(const Put&, MachineTime now)>;

  WriterSession(Host& host, Store& store, Relays& relays, NodeCatalog& catalog, Link& link, const Hello& hello,
                AgeOf age_of);
  WriterSession(const WriterSession&) = delete;
  WriterSession& operator=(const WriterSession&) = delete;
  ~WriterSession() override;

  Result<> on_message(Message& message) override;
  Duration answer_interval() const override;
  bool call_on_air(const PutOnAir& request);  // false unless it is that source, and stands by

 private:
  struct Slot {
    uint32_t number = 0;
    PinnedCamera camera;
    MachineTime flowing_until;
    RunId granted_run = 0;  // in which its agent believes that it has the name
    bool stands_by = false;
    std::optional<AirNews> told;
  };
  struct Arrived {
    Put put;
    Bytes payload;
    StoredCamera* camera = nullptr;  // its slot pins it
  };
  struct Expected {
    Expect entry;
    MachineTime until;
  };

  void on_outcome(uint32_t slot, Position position, bool saved) override;
  void on_forgotten(uint32_t slot, Range entries) override;
  void on_commit() override;
  void on_tick(MachineTime now) override;

  Result<> handle(const Claim& claim, Bytes& payload);
  Result<> handle(const Release& release, Bytes& payload);
  Result<> handle(const Relay& relay, Bytes& payload);
  Result<> handle(const Expect& expect, Bytes& payload);
  Result<> handle(const Dropped& dropped, Bytes& payload);
  Result<> handle(const Survey& survey, Bytes& payload);
  Result<> handle(const Heartbeat& heartbeat, Bytes& payload);
  static Result<> handle(const Padding& /*padding*/, Bytes& /*payload*/) { return {}; }  // of protocol 2

  Result<> gather(Message& message);                                  // a Put
  Result<StoredCamera*> admit(const Put& put, const Bytes& payload);  // null if it was refused
  void take_arrived();
  void take(Arrived& arrived, const Relay* relay, MachineTime now);
  void refuse(const Claim& claim, std::string reason);
  void answer(Slot& slot, const Claim& claim);
  void tell_who_has_the_name(Slot& slot, MachineTime now);
  void confirm_expected();
  Result<Slot*> find_slot(uint32_t number);
  bool can_wait_for_commit(MachineTime now) const;
  void set_state(StoredCamera& camera, AgentState state) const;
  void set_silent(bool silent);
  bool wants_more() const;
  void send_receipt();

  Host& host_;
  Store& store_;
  Relays& relays_;
  Link& link_;
  CatalogPort catalog_;
  bool from_agent_;
  AgeOf age_of_;
  NameClaim::Claimant claimant_;
  std::vector<Slot> slots_;           // by number
  std::vector<uint32_t> slot_hints_;  // by a number's low bits: where that slot was last found
  std::set<uint32_t> refused_slots_;  // for want of room; their agent may send before it has heard so
  std::vector<Arrived> arrived_;      // while more frames follow at once
  std::deque<Expected> expected_;
  std::optional<uint64_t> payload_hash_;  // of the message in hand
  Receipt receipt_;
  uint64_t confirmed_ = 0;
  uint64_t received_at_last_tick_ = 0;
  size_t bytes_since_tick_ = 0;
  MachineTime hurry_until_;
  MachineTime last_heard_;
  MachineTime last_receipt_;
  bool is_read_in_turns_ = false;  // which spaces its receipts by itself
  bool quiet_ = false;
  bool silent_ = false;
};

}  // namespace framealign
