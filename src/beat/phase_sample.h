#pragma once

#include <map>
#include <vector>

#include "wire/view.h"

namespace framealign::beat {

inline constexpr size_t kMaxFamilies = 16;

struct PhaseSample {
  uint64_t camera = 0;  // a hash, so the cameras with the lowest ones are a fair sample that every node agrees on
  CameraPhase phase;
  FRAMEALIGN_FIELDS(camera, phase)
};

std::vector<PhaseSample> samples_of(uint64_t agent_instance, const PhaseReport& report);

// Keeps the latest sample of a bounded number of cameras in each family.
class SampleBox {
 public:
  void add(const std::vector<PhaseSample>& samples, size_t cameras_per_family);
  std::vector<PhaseSample> take();

 private:
  std::map<uint64_t, std::map<uint64_t, CameraPhase>> families_;
};

}  // namespace framealign::beat
