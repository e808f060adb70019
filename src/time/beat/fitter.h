#pragma once

#include <map>
#include <vector>

#include "time/beat/family.h"
#include "time/beat/house.h"

namespace framealign::beat {

// The conductor's side of the beats: hears cameras' phases, and keeps the published beats on them.
class Fitter {
 public:
  void hear(const PhaseBatch& batch, ClusterTime now);
  // Call several times a second. Mostly it changes nothing.
  // `allowance`: what recent handovers make every clock add.
  void revise(View& view, ClusterTime now, Duration allowance = {});

 private:
  void review_families(View& view, ClusterTime now);
  std::map<uint64_t, Fit> fit_families(View& view, ClusterTime now);
  bool make_room(std::vector<Beat>& beats, ClusterTime now) const;

  std::map<uint64_t, Family> families_;
  FamilyPlaces places_;
  Houses houses_;
  size_t fixed_places_ = 0;  // of the beats that an earlier conductor left
  ClusterTime started_{};
  ClusterTime last_fit_{};
  ClusterTime expecting_more_until_{};
};

}  // namespace framealign::beat
