#pragma once

#include <deque>
#include <map>
#include <optional>
#include <ranges>

#include "agent/capture/camera_log.h"
#include "agent/uplink/outbox.h"
#include "base/wire/manifest.h"
#include "time/clock/cluster_clock.h"

namespace framealign {

// One camera's frames that wait for its name or for their times. They have their places in a run, so whoever saves them
// saves the same entries, but no cluster times. They go to the spool like any others. One that outlives its take is an
// orphan: nobody can vouch for its time, so it is saved as unsynced. A spooled draft that has been given its times
// goes to no store before they are in the spool too, unless it can be live or the disk refuses.
class Drafts {
 public:
  // `spool` may be null.
  Drafts(Host& host, Spool* spool, std::string camera) : host_(host), spool_(spool), camera_(std::move(camera)) {}

  void add(Entry draft, MachineTime arrived);
  // `timed_until`: the last instant in the spool, of frames that were not drafts.
  void recover(const std::vector<SpoolScan::Found>& left_behind, MachineTime agent_began, ClusterTime timed_until);
  // Where a run's entries go.
  struct Home {
    const std::string& log;
    Outbox& outbox;
  };
  // These two are about the oldest draft of that run.
  void give_times(const EntryHeader& header, Home home);
  bool note_dropped(RunId run, CameraLog::Cause cause);  // as in CameraLog
  void orphan_all();
  void drop_own_orphans();

  struct OrphanRun {
    RunId run = 0;
    bool is_inherited = false;
  };
  OrphanRun first_orphan_run() const { return {orphans_.front().entry.header.run, orphans_.front().recovered}; }
  // Returns whether any was in a whole bundle. `clusters_day` is its time of day now.
  bool save_first_orphan_run(Home home, const ClockReading& now, std::optional<WallTime> clusters_day);

  // As in Outbox.
  bool offer_to_spool(MachineTime arrived_by, size_t room, std::vector<Spool::Item>& items);
  bool note_spooled(Position position, uint64_t offset);
  void note_no_write_is_under_way(const Outboxes& outboxes);

  bool has_orphans() const { return !orphans_.empty(); }
  bool empty() const { return size() == 0 && timed_.empty(); }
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
  struct Timed {
    EntryHeader header;
    std::string log;
  };

  std::ranges::subrange<std::deque<Draft>::iterator> recovered();  // the first of the orphans
  void date_recovered(Duration longest_pause, std::optional<WallTime> clusters_day);
  std::optional<Draft> take_oldest(RunId run);
  ClusterTime arrival_of(const Draft& draft, const ClockReading& now) const;
  void hand_over(Draft draft, const EntryHeader& header, Home home, bool may_be_live = false);
  size_t whole_bundle_at(size_t place) const;  // its size, or 0
  void release(const Draft& draft);

  Host& host_;
  Spool* spool_;
  std::string camera_;
  MachineTime agent_began_;
  ClusterTime timed_until_{};
  std::deque<Draft> orphans_;  // these two: oldest first
  std::deque<Draft> waiting_;
  std::map<Position, Timed> timed_;  // while they were on their way to the spool
  ClusterTime last_orphan_instant_{1ns};
  bool bundle_may_be_live_ = false;
};

using DraftsByCamera = std::map<std::string, Drafts*>;

}  // namespace framealign
