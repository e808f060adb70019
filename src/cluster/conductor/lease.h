#pragma once

#include <cstdint>
#include <vector>

#include "base/core/time.h"

namespace framealign::conductor {

inline constexpr Duration kLease = 1s;

// One seat's vote. It goes to one process at a time, and nothing about it is kept on disk.
class Vote {
 public:
  // An earlier life may have voted just before `started`, so this one begins by waiting out a lease.
  explicit Vote(MachineTime started) : usable_from_(started + kLease) {}

  bool usable(MachineTime now) const { return now >= usable_from_; }
  bool grant(uint64_t candidate, MachineTime now);
  // Only on the candidate's own word that it has given up its claim.
  void release(uint64_t candidate);

 private:
  MachineTime usable_from_;
  uint64_t holder_ = 0;
  MachineTime expires_ = MachineTime::min();
};

// One attempt to win the lease and keep it. Once it is given up, its votes are never counted again.
class Candidacy {
 public:
  Candidacy(size_t seats, MachineTime started) : started_(started), asked_(seats, MachineTime::min()) {}

  // A vote runs from when it was asked for, so it ends here before it ends at the voter.
  void count(size_t seat, MachineTime asked);
  MachineTime started() const { return started_; }
  bool holds(MachineTime now) const { return now < held_until_; }

 private:
  MachineTime started_;
  std::vector<MachineTime> asked_;
  MachineTime held_until_ = MachineTime::min();
};

}  // namespace framealign::conductor
