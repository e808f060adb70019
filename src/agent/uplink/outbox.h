#pragma once

#include <array>
#include <deque>
#include <vector>

#include "agent/uplink/backlog_budget.h"
#include "agent/uplink/store_link.h"

namespace framealign {

// One camera's entries, from when they are made until they are saved twice and past due.
class Outbox {
 public:
  Outbox(uint32_t slot, BacklogBudget& pacer) : slot_(slot), backlog_budget_(pacer) {}

  // The stores that may be written to, in the camera's order of preference.
  void route_to(std::vector<StoreLink*> stores, MachineTime now);
  void append(Entry entry, MachineTime now);
  // Sends one entry that is short of copies. False if there is none.
  bool send_backlog(MachineTime now);
  // The same, but only of a slow encoder's latest. Behind a long backlog, those would miss the recorders too.
  bool send_recent(MachineTime now);
  // Returns what now has two copies on disk for the first time.
  RangeSet on_saved(const StoreLink& store, Range range);
  void on_unsaved(const StoreLink& store, Range range);
  void discard_finished(MachineTime now);
  // Drops the oldest group of pictures, and returns what was not saved of it. Empty if there is nothing to drop.
  std::optional<RangeSet> drop_oldest();

  bool has_backlog() const { return scanned_ < waiting_.size(); }
  size_t bytes() const { return bytes_; }
  size_t unsaved_bytes() const { return unsaved_bytes_; }
  size_t unsaved_entries() const { return unsaved_entries_; }
  std::optional<MachineTime> oldest_frame() const;

 private:
  struct Copy {
    const StoreLink* store = nullptr;
    uint32_t connection = 0;
    bool saved = false;
    bool refused = false;  // the store will not save it, but still offers it to live outputs
    // After a reconnection the store may have lost its disk, so an older copy does not count.
    bool valid() const { return store != nullptr && store->up() && store->connection() == connection; }
    bool counts(bool live) const;  // toward the two that a frame needs
  };
  struct Waiting {
    Entry entry;
    MachineTime live_until;
    std::array<Copy, 4> copies{};
    bool acknowledged = false;
  };

  static Copy* copy_at(Waiting& waiting, const StoreLink& store);
  static bool worth_sending(Waiting& waiting, const StoreLink& store);
  static size_t weight_of(const Waiting& waiting) { return sizeof(Waiting) + waiting.entry.payload.size(); }
  bool send_missing_copies(Waiting& waiting, MachineTime now);
  std::deque<Waiting>::iterator first_at(Position position);
  void note_settled(const Waiting& waiting);

  uint32_t slot_;
  BacklogBudget& backlog_budget_;
  std::vector<StoreLink*> stores_;   // best first
  std::vector<StoreLink*> watched_;  // those that outputs subscribe at
  MachineTime counted_until_;
  std::deque<Waiting> waiting_;
  size_t scanned_ = 0;           // entries before this have every copy that they can get for now
  std::deque<Position> recent_;  // not live, but no older than an encoder may buffer
  size_t bytes_ = 0;
  size_t unsaved_bytes_ = 0;
  size_t unsaved_entries_ = 0;
};

}  // namespace framealign
