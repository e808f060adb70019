#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <ranges>
#include <span>

#include "agent/capture/camera_log.h"
#include "agent/uplink/outbox.h"
#include "base/wire/store_messages.h"
#include "time/clock/cluster_clock.h"

namespace framealign {

// One camera's frames that wait for its name, and so have neither numbers nor cluster times. They go to the spool like
// any others. One that outlives its take is an orphan: nobody can vouch for its time, so it is saved as unsynced.
// The next agent must not number a spooled draft again. So it goes to no store before its number is in the spool too,
// unless it can be live or the disk refuses. For those cases the stores are told the numbers as well.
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
  std::span<const Numbering> numberings() const { return numberings_; }
  std::span<const Numbering> take_new_numberings();

  using IsWanted = std::function<bool(ClusterTime arrived)>;
  void forget_saved(const RangeSet& saved);  // orphans that the stores have under an earlier agent's numbers
  void sift_refused(const ClockReading& now, const IsWanted& is_wanted);
  // For when another agent keeps the name. It believes any pause, and returns how many it gave up.
  uint64_t sift_orphans(const ClockReading& now, const IsWanted& is_wanted);
  // Otherwise. `after`: the camera's earlier frames.
  void date_orphans(const ClockReading& now, ClusterTime after);
  ClusterTime first_orphan_arrived(const ClockReading& now) const { return arrival_of(orphans_.front(), now); }
  // Gives each stretch of orphans a run of its own, until `begin_run` has none.
  void save_orphans(Outbox& outbox, const ClockReading& now, const std::function<RunId()>& begin_run);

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
    bool refused = false;    // the name was, so it is kept only if it came before the other agent
  };

  std::ranges::subrange<std::deque<Draft>::iterator> recovered();  // the first of the orphans
  void date_recovered(Duration longest_pause);
  std::optional<Draft> take_oldest(RunId take);
  ClusterTime arrival_of(const Draft& draft, const ClockReading& now) const;
  uint64_t drop_orphans_if(const std::function<bool(const Draft&)>& is_unwanted);
  void hand_over(Draft draft, const EntryHeader& header, Outbox& outbox, bool may_be_live = false);
  void note_numbering(Position draft, Position entry);
  size_t whole_bundle_at(size_t place) const;  // its size, or 0
  void release(const Draft& draft);

  Host& host_;
  Spool* spool_;
  std::string camera_;
  MachineTime agent_began_;
  std::deque<Draft> orphans_;  // these two: oldest first
  std::deque<Draft> waiting_;
  std::map<Position, EntryHeader> numbered_;  // while they were on their way to the spool
  std::vector<Numbering> numberings_;
  size_t new_numberings_ = 0;  // at their end
  bool bundle_may_be_live_ = false;
};

using DraftsByCamera = std::map<std::string, Drafts*>;

}  // namespace framealign
