#pragma once

#include <optional>
#include <string>

#include "node/store/ring/ring.h"
#include "node/store/ring/saving_line.h"

namespace framealign {

// Judges whether the disk keeps up, and so which entries may join the ring's queues.
class WriteGate {
 public:
  // Agents' frames may always queue up to this. A large show's go past it for as long as they are in memory anyway.
  static constexpr uint64_t kQueueBytes = uint64_t{96} << 20;

  WriteGate(Host& host, const Ring& ring, const DiskWatch& watch, size_t memory_limit)
      : host_(host), ring_(ring), watch_(watch), memory_limit_(memory_limit) {}

  bool admit(const Entry& entry, Ring::Origin origin);
  // At each commit. The time for which the store itself was paused, before `listening_since`, is not the disk's fault.
  void review(MachineTime now, Duration elapsed, MachineTime listening_since);
  void note_no_hold_is_open();  // so nobody needs what was refused to be saved in order
  void note_problem(std::string problem);

  bool saving() const { return saving_; }
  bool has_room_for_repair() const;
  bool has_room_for_backlog() const;
  std::optional<ClusterTime> saves_until() const;  // set while the disk is behind the show, or refuses for a hold
  // Unless zero: frames up to here are older than the history, and had better stay in their spools for now.
  ClusterTime saves_after() const { return ring_.old_backlog_must_wait() ? ring_.end_of_old() : ClusterTime{}; }
  const std::string& problem() const { return problem_; }

 private:
  bool ring_is_lost() const { return !watch_.problem().empty(); }

  Host& host_;
  const Ring& ring_;
  const DiskWatch& watch_;
  size_t memory_limit_;
  SavingLine line_;
  bool saving_ = true;
  std::string problem_;
  MachineTime last_problem_;
};

}  // namespace framealign
