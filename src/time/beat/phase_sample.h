#pragma once

#include <deque>
#include <map>
#include <vector>

#include "base/wire/view.h"
#include "time/beat/family_places.h"

namespace framealign::beat {

struct PhaseSample {
  uint64_t camera = 0;  // a hash, so the cameras with the lowest ones are a fair sample that every node agrees on
  uint64_t agent = 0;
  CameraPhase phase;
  uint64_t key = 0;  // a hash of its agent's
  FRAMEALIGN_FIELDS(camera, agent, phase, wire::kPeersOnly, wire::kMayEnd, key)
};

struct PhaseBatch {
  std::vector<PhaseSample> samples;
  bool more_are_coming = false;  // some agent has cameras that it cannot time yet
  FRAMEALIGN_FIELDS(samples, more_are_coming)
};

PhaseBatch samples_of(uint64_t agent_instance, const PhaseReport& report, uint64_t key = 0);

// Keeps the latest sample of a bounded number of cameras in each family. It also remembers what was taken from it
// lately, so that a new conductor need not listen for seconds before it knows the cameras' rate.
class SampleBox {
 public:
  void add(const PhaseBatch& batch, size_t cameras_per_family);
  PhaseBatch take();
  const std::deque<PhaseBatch>& taken_lately() const { return taken_; }  // oldest first

 private:
  std::map<uint64_t, std::map<uint64_t, PhaseSample>> families_;
  FamilyPlaces places_;
  bool more_are_coming_ = false;
  std::deque<PhaseBatch> taken_;
};

}  // namespace framealign::beat
