#include "time/beat/phase_sample.h"

#include <utility>

#include "time/beat/grid.h"

namespace framealign::beat {

PhaseBatch samples_of(uint64_t agent_instance, const PhaseReport& report, uint64_t key) {
  constexpr uint64_t kDeclaredFavour = 64;  // so that a few declared cameras among thousands are in the sample
  constexpr uint64_t kLabelledFavour = 8;
  std::vector<PhaseSample> samples;
  samples.reserve(report.cameras.size());
  for (const CameraPhase& phase : report.cameras) {
    const uint64_t identity[] = {phase.camera, phase.rate.frames, phase.rate.seconds};
    const uint64_t hash = hash_of(std::as_bytes(std::span(identity)), agent_instance);
    const uint64_t favour = phase.is_labelled ? kLabelledFavour : kDeclaredFavour;
    samples.push_back({phase.genlock == Genlock::genlocked ? hash / favour : hash, agent_instance | 1, phase, key});
  }
  return {std::move(samples), report.untimed > 0};
}

void SampleBox::add(const PhaseBatch& batch, size_t cameras_per_family) {
  more_are_coming_ |= batch.more_are_coming;
  for (const PhaseSample& sample : batch.samples) {
    const uint64_t family = tempo_of(sample.phase.rate).family;
    const auto [has_place, displaced] = places_.admit(family, sample.key);
    if (!has_place) continue;
    if (displaced) families_.erase(*displaced);
    auto& cameras = families_[family];
    cameras[sample.camera] = sample;
    if (cameras.size() > cameras_per_family) cameras.erase(std::prev(cameras.end()));
  }
}

PhaseBatch SampleBox::take() {
  constexpr size_t kRemembered = 35;  // at least 7 s of relays
  std::vector<PhaseSample> samples;
  for (const auto& [family, cameras] : families_) {
    for (const auto& [camera, sample] : cameras) samples.push_back(sample);
  }
  families_.clear();
  places_ = {};
  if (!samples.empty()) taken_.push_back({samples});
  if (taken_.size() > kRemembered) taken_.pop_front();
  return {std::move(samples), std::exchange(more_are_coming_, false)};
}

}  // namespace framealign::beat
