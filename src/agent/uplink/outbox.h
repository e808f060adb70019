#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "agent/uplink/copies.h"
#include "agent/uplink/spool.h"

namespace framealign {

// In the order in which they are served.
enum class Errand : uint8_t {
  live,    // it can still be on time, and no store that answers has it
  saving,  // it was sent a moment ago but is short of copies, or has just come from a slow encoder
  backlog,
};

// One camera's entries, from when they are made until they are saved twice and past due.
class Outbox {
 public:
  struct Waiting {
    Entry entry;  // without its payload unless it is `in_memory`
    MachineTime arrived;
    MachineTime live_until;
    std::optional<uint64_t> spooled_at;
    uint32_t payload_bytes = 0;
    Copies copies;
    bool in_memory = true;
    bool acknowledged = false;
    bool relay_failed = false;
    MachineTime at_risk_since;  // earlier than `arrived` if it has already waited for its stamp

    Position position() const { return entry.header.position(); }
  };

  using OnEntry = std::function<void(const EntryHeader&)>;
  // `spool` may be null. `on_entry` is told of each that it takes in, and `on_loaded` follows each load().
  Outbox(uint32_t slot, Spool* spool, OnEntry on_entry, std::function<void()> on_loaded)
      : slot_(slot), spool_(spool), on_entry_(std::move(on_entry)), on_loaded_(std::move(on_loaded)) {}

  void route_to(StoreRoute route, MachineTime now);
  void append(Entry entry, MachineTime left_encoder, MachineTime now);
  void recover(std::vector<SpoolScan::Found> left_behind);
  // Takes an entry that may go to no store until let_go(). It can be without its payload, if the spool has that.
  void hold(Entry entry, uint32_t payload_bytes);
  void let_go(Position position, std::optional<uint64_t> spooled_at, MachineTime now);
  // Entries that are about to be appended. They are spooled, but go to no store until end_provisional().
  void make_provisional(Range entries) { provisional_.add(entries); }
  bool has_provisional() const { return !provisional_.empty(); }
  // From the first provisional entry on, all of them. Only the times of provisional ones may be changed.
  std::vector<Waiting*> provisional_and_later();
  bool is_provisional(Position position) const { return provisional_.contains(Range::of(position)); }
  void end_provisional();
  // Returns what now has two copies on disk for the first time.
  RangeSet on_saved(const StoreLink& store, Range range, MachineTime now);
  RangeSet on_closer_copies_allowed(MachineTime now);
  void on_unsaved(const StoreLink& store, Range range);
  void on_forgotten(const StoreLink& store, Range range);
  // `at_risk`: recorders stop waiting for frames before this.
  void maintain(MachineTime now, ClusterTime at_risk);
  // Drops the oldest group of pictures, and returns what was not saved of it. Empty if there is nothing to drop.
  // `unspooled`: the oldest that is not all in the spool.
  std::optional<RangeSet> drop_oldest(bool unspooled);
  void unspool_oldest_ends();

  // The entry of that errand that should go next, or null. It is valid until the outbox changes.
  Waiting* next(Errand errand, MachineTime now);
  // It has gone to every store that it can go to for now.
  void note_sent(Waiting& waiting, bool relayed, MachineTime now);
  // Whether it has yet to pass its time, as which any copy that was put off joins the backlog.
  bool may_put_off(const Waiting& waiting) const { return waiting.position() >= past_due_; }
  void load(const Waiting& first);  // reads it, and some that will follow it, back from the spool
  // While it is left out, its frames wait as backlog. It is live again from a keyframe.
  void leave_out(bool left_out) { left_out_ = left_out; }

  // Adds the entries that arrived by that time and are not in the spool. True if `room` ran out first.
  bool offer_to_spool(const std::string& camera, MachineTime arrived_by, bool one_disk_is_all, size_t room,
                      std::vector<Spool::Item>& items);
  bool note_spooled(Position position, uint64_t offset, MachineTime now);  // false if it is no longer needed

  void keep_off_air() { is_off_air_ = true; }  // so that its frames never take the room of live ones
  bool has(Position position) { return find(position) != nullptr; }
  uint32_t slot() const { return slot_; }
  const StoreRoute& route() const { return route_; }
  bool left_out() const { return left_out_; }
  bool empty() const { return waiting_.empty(); }
  bool has_backlog() const { return !backlog_.empty(); }
  double input_rate() const { return input_rate_; }  // bytes a second, as of its last frames
  double live_rate(MachineTime now) const { return now < last_live_until_ ? input_rate_ : 0; }
  size_t bytes() const { return bytes_; }  // in memory or in the spool
  size_t unsaved_bytes() const { return unsaved_bytes_; }
  const RangeSet& unsaved() const { return unsaved_; }
  uint64_t unspooled_entries() const { return unspooled_.size(); }
  Position end() const { return end_; }
  std::optional<MachineTime> oldest_frame(bool unspooled);

 private:
  using Place = std::deque<Waiting>::iterator;
  struct Relayed {
    Position position;
    MachineTime at;
  };

  static size_t weight_of(const Waiting& waiting) { return sizeof(Waiting) + waiting.payload_bytes; }
  Place first_at(Position position);
  Waiting* find(Position position);
  Place first_frame(bool unspooled);
  Waiting& take_in(Waiting added);
  Waiting* next_live(MachineTime now);
  Waiting* next_of_backlog();
  void skip_ahead_of_recorders(ClusterTime at_risk);
  bool is_wanted_from_spool(const Waiting& waiting) const;
  void on_loaded(const std::vector<Position>& positions, std::vector<Bytes> payloads);
  void acknowledge_if_saved(Waiting& waiting, MachineTime now, RangeSet& frames);
  void settle(Waiting& waiting);
  void shed_payload(Waiting& waiting, MachineTime now);
  void erase(const Place& first, const Place& last);

  uint32_t slot_;
  Spool* spool_;
  OnEntry on_entry_;
  std::function<void()> on_loaded_;
  StoreRoute route_;
  std::deque<Waiting> waiting_;
  RangeSet unsaved_;  // the next four are parts of this one
  RangeSet held_;
  RangeSet backlog_;
  RangeSet to_save_;
  RangeSet unspooled_;
  RangeSet provisional_;
  Position end_;
  Position next_live_;     // those before it have had their chance to go as live frames
  Position past_due_;      // those before it are kept in memory only for want of a disk
  Position backlog_from_;  // those before it go last
  Position on_a_disk_before_;
  std::deque<Relayed> relayed_;
  bool is_off_air_ = false;
  bool left_out_ = false;
  bool awaits_keyframe_ = false;  // a live frame was not sent, so the rest of its GOP cannot be shown
  bool loading_ = false;
  Position last_load_from_;
  Position last_load_end_;
  double input_rate_ = 0;
  uint32_t frames_in_rate_ = 0;
  MachineTime last_live_until_;
  size_t bytes_ = 0;
  size_t unsaved_bytes_ = 0;
  Lifetime lifetime_;
};

using Outboxes = std::map<std::string, Outbox*>;  // by log

}  // namespace framealign
