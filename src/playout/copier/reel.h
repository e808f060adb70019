#pragma once

#include <string>
#include <vector>

#include "base/wire/range_set.h"

namespace framealign {

// An entry on its way into a reel. A recorded camera has several logs: its picture, under its own name, and its sound.
struct Handed {
  std::string log;
  uint64_t source = 0;
  Entry entry;
  bool follows_on = false;  // nothing of its stream is missing since the reel's last entry of this log
  bool opens_run = false;   // its run's earlier entries are no part of the recording
  bool on_air = true;       // live outputs could follow its run
};

// Entries of one run that a reel has without a break.
struct Span {
  std::string log;
  Range entries;
  uint64_t source = 0;
  ClusterTime first_time{};
  ClusterTime last_time{};
  FRAMEALIGN_FIELDS(log, entries, source, first_time, last_time)
  bool operator==(const Span&) const = default;
};

// What can be appended to one file after another: in each log, time only goes forward. A camera needs another reel
// only for frames that overlap these, or that lie behind a hole at which this one waits.
struct Reel {
  std::vector<Span> spans;  // the one that last took a frame is last
  FRAMEALIGN_FIELDS(spans)
  bool operator==(const Reel&) const = default;

  void note(const Handed& handed);
  Reel latest(size_t count) const;
  void catch_up_with(const Reel& latest);                                     // of the same reel, at a later moment
  void forget(const std::string& log, Range entries, ClusterTime last_time);  // of those entries, or a little later

  const Span* current(const std::string& log) const;  // null if it has nothing of that log
  const Span* last_begun_by(const std::string& log, ClusterTime time) const;
  ClusterTime last_time() const;
};

}  // namespace framealign
