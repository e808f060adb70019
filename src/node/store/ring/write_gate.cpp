#include "node/store/ring/write_gate.h"

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr Duration kBusyDisk = 150ms;
constexpr Duration kSlowDisk = 500ms;
constexpr Duration kDiskRest = 1s;        // before it asks for frames again
constexpr Duration kDiskWellAgain = 10s;  // before the problem is no longer reported
constexpr Duration kLongestQueue = 1s;
constexpr uint64_t kRepairQueueBytes = uint64_t{48} << 20;
constexpr uint64_t kRoomOverBacklog = 4;  // the show goes on meanwhile, and recorders must then read it all
constexpr std::string_view kTooSlow = "the disk is too slow for the show";
constexpr std::string_view kFull = "the disk is full of frames that a recording lacks, so it refuses new ones";
static_assert(kLongestQueue < kMaxLiveAge && kMaxFrameBytes < kRepairQueueBytes);

}  // namespace

bool WriteGate::admit(const Entry& entry, Ring::Origin origin) {
  const uint64_t bytes = ring_.queued_bytes(origin) + entry.payload.size();
  // Copies that were on their way when it said that it had no room are not worth sending twice.
  if (origin == Ring::Origin::repair) return bytes <= 2 * kRepairQueueBytes;
  if (ring_.is_older_than_history(entry.header.bundle_time) && ring_.queued_old_backlog() > kQueueBytes) return false;
  const bool fits =
      bytes <= kQueueBytes || (bytes <= memory_limit_ && ring_.oldest_wait(host_.now(), origin) < kLongestQueue);
  if (ring_.is_in_its_reserve()) {
    note_problem(std::string(kFull));
    line_.admit(entry.header.bundle_time, entry.payload.size(),
                false);  // so that what it refuses is later saved in order
    return fits && !ring_.has_no_room() && entry.header.bundle_time <= ring_.needed_until();
  }
  if (!fits) note_problem(std::string(kTooSlow));
  return line_.admit(entry.header.bundle_time, entry.payload.size(), fits);
}

void WriteGate::review(MachineTime now, Duration elapsed, MachineTime listening_since) {
  const Duration wait = ring_.oldest_wait(now, Ring::Origin::agent);
  const bool was_behind = line_.until().has_value();
  if (problem_ != kFull) {
    line_.advance(elapsed, wait);
    // New frames wait behind the line, and would die with their machines. The order matters only to a ring that turns.
    const std::optional<uint64_t> backlog = line_.backlog_of_a_recovered_disk();
    if (backlog && kRoomOverBacklog * *backlog < ring_.room_before(ring_.newest())) line_.drop();
  } else if (!ring_.is_in_its_reserve()) {
    line_.advance_for_a_hold(elapsed, wait);
  }
  if (ring_.is_in_its_reserve() || (line_.until() && problem_ == kFull)) {
    note_problem(std::string(kFull));
  } else if (line_.until() || (wait > kSlowDisk && now - listening_since > kSlowDisk)) {
    note_problem(std::string(kTooSlow));
  } else if (was_behind || now - last_problem_ > kDiskRest) {
    saving_ = true;
  }
  if (ring_is_lost()) note_problem(watch_.problem());
  if (now - last_problem_ > kDiskWellAgain) problem_.clear();
}

void WriteGate::note_no_hold_is_open() {
  if (problem_ == kFull ? !ring_.is_in_its_reserve() : line_.backlog_of_a_recovered_disk().has_value()) line_.drop();
}

std::optional<ClusterTime> WriteGate::saves_until() const {
  return ring_.is_in_its_reserve() ? ring_.needed_until() : line_.until();
}

void WriteGate::note_problem(std::string problem) {
  if (problem_.empty() && !ring_is_lost()) host_.log(Severity::warning, problem);
  if (saving_) host_.count("store_stopped_saving");
  saving_ = false;
  problem_ = std::move(problem);
  last_problem_ = host_.now();
}

// A disk that is only slow to answer is not full, and agents' entries wait for one batch of copies at most.
bool WriteGate::has_room_for_repair() const {
  const bool keeps_up = !line_.until() && (saving_ || problem_ == kTooSlow);
  return keeps_up && !ring_.copies_must_wait() && ring_.queued_bytes(Ring::Origin::repair) <= kRepairQueueBytes / 2;
}

bool WriteGate::has_room_for_backlog() const {
  const Duration wait = ring_.oldest_wait(host_.now(), Ring::Origin::agent);
  return saves_until() ? wait < kSlowDisk && !ring_is_lost() && !ring_.has_no_room() : saving_ && wait < kBusyDisk;
}

}  // namespace framealign
