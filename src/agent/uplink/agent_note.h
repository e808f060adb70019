#pragma once

#include <vector>

#include "base/wire/hold.h"

namespace framealign {

// What an agent leaves beside its spool for the next one, in case the nodes forget it, or that one has only a copy.
struct AgentNote {
  static constexpr auto kLayout = wire::Layout::growable;
  static constexpr Duration kInterval = 200ms;
  // It allows for watermarks that are sent this long after it, since none waits for the next note.
  static constexpr Duration kHoldsFor = 2s;
  static constexpr size_t kMostSavedRuns = 64;

  uint64_t number = 0;  // counts the notes in its file
  uint64_t file = 0;    // that file's identity
  uint64_t boot = 0;
  Duration day_at_boot{};            // the machine's time of day then, as its clock now has it
  std::vector<LastWord> last_words;  // those that it inherited, and then its own

  uint64_t cluster = 0;           // that the rest is of
  uint64_t destination = 0;       // as in SpoolOwner
  Occasion reached;               // the cluster's time, to the second
  std::vector<ManifestRun> runs;  // as far as they were acknowledged, oldest first
  std::vector<Hold> holds;
  std::vector<EraStart> era_starts;
  Duration clusters_day_at_boot{};  // zero if no agent has had the cluster's time since

  uint64_t machine = 0;      // its writer's, if no other can have that id
  bool has_stopped = false;  // its writer takes no more frames, and all that it took are saved or in the spool
  FRAMEALIGN_FIELDS(number, file, boot, day_at_boot, last_words, cluster, destination, reached, runs, holds,
                    wire::kMayEnd, era_starts, wire::kMayEnd, clusters_day_at_boot, wire::kMayEnd, machine, has_stopped)
};

// What shows that a note's writer is gone.
enum class ProofOfEnd : uint8_t {
  none,    // it may only be cut off, and this a copy of its folder
  ending,  // it said that it had stopped, or its machine has booted since. The note may be from a backup.
  lock,    // it wrote to this very file since the machine started, and held the lock that its reader has now
};

}  // namespace framealign
