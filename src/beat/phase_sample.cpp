#include "beat/phase_sample.h"

#include "beat/grid.h"

namespace framealign::beat {

std::vector<PhaseSample> samples_of(uint64_t agent_instance, const PhaseReport& report) {
  std::vector<PhaseSample> samples;
  samples.reserve(report.cameras.size());
  for (const CameraPhase& phase : report.cameras) {
    // When an agent's list changes, a place passes to another camera. The track sees the jump and starts again.
    const uint64_t place[] = {samples.size(), phase.rate.frames, phase.rate.seconds};
    samples.push_back({hash_of(std::as_bytes(std::span(place)), agent_instance), phase});
  }
  return samples;
}

void SampleBox::add(const std::vector<PhaseSample>& samples, size_t cameras_per_family) {
  for (const PhaseSample& sample : samples) {
    const uint64_t family = tempo_of(sample.phase.rate).family;
    if (families_.size() >= kMaxFamilies && !families_.contains(family)) continue;
    auto& cameras = families_[family];
    cameras[sample.camera] = sample.phase;
    if (cameras.size() > cameras_per_family) cameras.erase(std::prev(cameras.end()));
  }
}

std::vector<PhaseSample> SampleBox::take() {
  std::vector<PhaseSample> samples;
  for (const auto& [family, cameras] : families_) {
    for (const auto& [camera, phase] : cameras) samples.push_back({camera, phase});
  }
  families_.clear();
  return samples;
}

}  // namespace framealign::beat
