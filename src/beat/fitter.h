#pragma once

#include <map>
#include <vector>

#include "beat/family.h"

namespace framealign::beat {

// The conductor's side of the beats: hears cameras' phases, and keeps the published beats on them.
class Fitter {
 public:
  void hear(const PhaseBatch& batch, ClusterTime now);
  // Call several times a second. Mostly it changes nothing.
  void revise(std::vector<Beat>& beats, ClusterTime now);

 private:
  struct Party;

  std::map<uint64_t, Fit> fit_families(std::vector<Beat>& beats, ClusterTime now);
  void join_houses(std::vector<Party>& parties, ClusterTime now);
  bool make_room(std::vector<Beat>& beats, ClusterTime now) const;

  std::map<uint64_t, Family> families_;
  std::map<std::pair<uint64_t, uint64_t>, ClusterTime> housemates_until_;
  ClusterTime started_{};
  ClusterTime last_fit_{};
  ClusterTime expecting_more_until_{};
};

}  // namespace framealign::beat
