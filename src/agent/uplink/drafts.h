#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <ranges>

#include "agent/capture/camera_log.h"
#include "agent/uplink/outbox.h"
#include "time/clock/cluster_clock.h"

namespace framealign {

// One camera's frames that wait for its name, and so have neither numbers nor cluster times. They go to the spool like
// any others. One that outlives its take is an orphan: nobody can vouch for its time, so it is saved as unsynced.
// No store gets a spooled draft before its number is in the spool too, or the next agent would number it again.
class Drafts {
 public:
  // `spool` may be null.
  Drafts(Host& host, Spool* spool, std::string camera) : host_(host), spool_(spool), camera_(std::move(camera)) {}

  void add(Entry draft, MachineTime arrived);
  void recover(const std::vector<SpoolScan::Found>& left_behind, MachineTime agent_began);
  // These two are about the oldest draft of that take.
  void number(RunId take, const EntryHeader& header, Outbox& outbox);
  bool note_dropped(RunId take, CameraLog::Cause cause);  // as in CameraLog
  void orphan_all();
  uint64_t discard_orphans();  // how many

  // Gives each stretch of orphans a run of its own, until `begin_run` has none. `after`: the camera's earlier frames.
  void save_orphans(Outbox& outbox, const ClockReading& now, ClusterTime after,
                    const std::function<RunId()>& begin_run);

  // As in Outbox.
  bool offer_to_spool(MachineTime arrived_by, size_t room, std::vector<Spool::Item>& items);
  bool note_spooled(Position position, uint64_t offset);
  void note_no_write_is_under_way(Outbox& outbox);

  bool has_orphans() const { return !orphans_.empty(); }
  bool empty() const { return size() == 0 && numbered_.empty(); }
  uint64_t size() const { return orphans_.size() + waiting_.size(); }
  uint64_t unspooled() const;

 private:
  struct Draft {
    Entry entry;  // an orphan in the spool is without its payload
    MachineTime arrived;
    uint32_t payload_bytes = 0;
    std::optional<uint64_t> spooled_at;
    bool offered = false;    // so it may be on its way to the spool
    bool recovered = false;  // from an earlier agent, so `arrived` is a guess
  };

  std::ranges::subrange<std::deque<Draft>::iterator> recovered();  // the first of the orphans
  void date_recovered(Duration longest_pause);
  std::optional<Draft> take_oldest(RunId take);
  void hand_over(Draft draft, const EntryHeader& header, Outbox& outbox);
  size_t whole_bundle_at(size_t place) const;  // its size, or 0
  void release(const Draft& draft);

  Host& host_;
  Spool* spool_;
  std::string camera_;
  MachineTime agent_began_;
  std::deque<Draft> orphans_;  // these two: oldest first
  std::deque<Draft> waiting_;
  std::map<Position, EntryHeader> numbered_;  // while they were on their way to the spool
};

using DraftsByCamera = std::map<std::string, Drafts*>;

}  // namespace framealign
