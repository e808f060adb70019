#pragma once

#include <deque>
#include <map>

#include "base/core/lifetime.h"
#include "cluster/links/writer_link.h"
#include "node/store/index/bound_slots.h"
#include "node/store/index/sweep.h"
#include "node/store/repair/peer_memory.h"

namespace framealign {

// One store's link to another: learns what that one holds, and copies entries to it. Those that some recording lacks
// go first, and otherwise the newest.
class RepairLink : public WriterLink {
 public:
  RepairLink(Host& host, Store& store, PeerMemory& memory, const Address& address, const Hello& hello);

  void survey(std::vector<std::string> cameras);
  // What it last said that it holds, or nothing once it has long been silent. Null if we have yet to hear.
  const RangeSet* holdings(const StoredCamera& camera, MachineTime now) const;
  // When that was seen to be true. Empty unless it answered on this connection, for a disk that it has checked.
  std::optional<MachineTime> confirmed_as_of() const { return confirmed_as_of_; }
  // The node runs as this process now. One that lost power leaves its link open for a while.
  void forget_any_process_but(uint64_t instance);
  bool answering(MachineTime now) const;
  bool can_grow() const { return can_grow_; }
  bool has_room_for_held() const { return has_room_for_held_; }  // entries from before its horizon
  bool has_lost_its_ring() const { return has_lost_its_ring_; }
  bool takes_copies(MachineTime now) const;          // at once, or when its disk has a moment
  bool may_soon_take_copies(MachineTime now) const;  // or it has only just fallen silent

  void clear_jobs();
  void copy(StoredCamera& camera, RangeSet entries, const RangeSet& lacked);
  void send_more();
  uint64_t copied() const { return copied_; }  // entries that it has saved, in all

 private:
  struct Sent {
    uint64_t message = 0;
    size_t bytes = 0;
  };

  void join_its_wire();
  void on_up() override;
  void on_down() override;
  Result<> handle(Message& message) override;
  void take(const Receipt& receipt);
  void take(const Holdings& holdings);
  void send_read(const std::vector<Store::Wanted>& wanted, const std::vector<std::optional<Entry>>& entries);

  Store& store_;
  PeerMemory& memory_;
  std::map<uint32_t, RangeSet> holdings_;  // by our camera id, which is also the slot
  std::map<uint32_t, RangeSet> copying_;
  BoundSlots bound_;
  uint64_t instance_ = 0;  // of the process that `holdings_` came from
  bool can_grow_ = true;
  bool has_room_for_held_ = true;
  bool has_lost_its_ring_ = false;
  bool has_disk_problem_ = false;
  MachineTime had_room_at_;
  std::deque<MachineTime> open_surveys_;
  std::optional<MachineTime> confirmed_as_of_;
  MachineTime last_answer_;
  Sweep lacked_;
  Sweep others_;
  uint64_t copied_ = 0;
  std::deque<Sent> unconfirmed_;
  size_t open_bytes_ = 0;  // being read, or not yet confirmed
  static constexpr size_t kLeastWindow = size_t{128} << 10;
  size_t window_ = kLeastWindow;
  MachineTime paced_until_;
  std::unique_ptr<Timer> pace_timer_;
  std::unique_ptr<SendScheduler::Flow> flow_;  // on the wire of its latest connection
  Lifetime lifetime_;
};

}  // namespace framealign
