#pragma once

#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "time/beat/fitter.h"
#include "time/beat/instants.h"

namespace framealign::beat {

inline constexpr ClusterTime kStart{1'800'000'000s};
inline constexpr Duration kSharedPeriod = 100ms;
inline constexpr uint64_t kDistantMachine = 4;
inline constexpr uint64_t kOtherDistantMachine = 40;

// Cameras with exact stamps report to a fitter. Their rates meet ten times a second.
class Venue {
 public:
  struct Source {
    FrameRate rate;
    uint64_t machine = 0;
    bool genlocked = false;
    Genlock declared{};
    double phase = 0;
    double drift = 0;
    bool is_labelled = false;
  };

  void add(const Source& camera) { cameras_.push_back(camera); }
  void add_genlocked(FrameRate rate, uint64_t machine, Genlock declared = {}) {
    cameras_.push_back({rate, machine, true, declared});
  }
  void add_free(FrameRate rate, uint64_t machine, Duration lateness, double ppm, Genlock declared = {}) {
    cameras_.push_back({rate, machine, false, declared, to_seconds(lateness), ppm * 1e-6});
  }
  void change_conductor(Duration allowance) {
    fitter_ = {};
    allowance_ = allowance;
  }
  // For genlocked cameras whose rates meet at another place in the shared period than their phases.
  void meet_at(Duration place) { meeting_ = place; }
  // All that the fitter was told.
  const auto& reports() const { return reports_; }
  void settle() { splits_within(14s); }
  Duration phase_of(FrameRate rate) const { return next_tick(view_, rate, now_ - 1ms) - now_; }
  Sharing sharing_of(FrameRate rate) const { return sharing_at(view_, tempo_of(rate).family, now_); }

  int splits_within(Duration span) {
    int splits = 0;
    for (const ClusterTime end = now_ + span; now_ < end; now_ += kSharedPeriod) {
      std::set<ClusterTime> instants;
      for (size_t index = 0; index < cameras_.size(); ++index) {
        const Source& camera = cameras_[index];
        const bool is_distant = camera.machine == kDistantMachine || camera.machine == kOtherDistantMachine;
        const Duration bound = allowance_ + (is_distant ? 1750us : 250us);
        const CameraPhase phase{camera.rate, last_exposure(camera), bound, camera.declared, 0, camera.is_labelled};
        fitter_.hear({{{index, camera.machine, phase}}}, now_);
        reports_.emplace_back(camera.machine, phase.rate, phase.exposure, phase.bound, phase.genlock,
                              phase.is_labelled);
        if (!camera.genlocked) continue;
        const ClusterTime exposed = now_ + meeting_.value_or(from_seconds(camera.phase));
        instants.insert(choose_instant(view_, camera.rate, exposed - bound, exposed + bound, {}).value().instant);
      }
      fitter_.revise(view_, now_);
      splits += instants.size() > 1 ? 1 : 0;
    }
    return splits;
  }

 private:
  ClusterTime last_exposure(const Source& camera) const {
    const double period = (1 + camera.drift) * camera.rate.seconds / camera.rate.frames;
    return kStart +
           from_seconds(camera.phase + period * std::floor((to_seconds(now_ - kStart) - camera.phase) / period));
  }

  std::vector<Source> cameras_;
  std::optional<Duration> meeting_;
  std::vector<std::tuple<uint64_t, FrameRate, ClusterTime, Duration, Genlock, bool>> reports_;
  Duration allowance_ = 300us;
  ClusterTime now_ = kStart;
  Fitter fitter_;
  View view_;
};

class ExactCameras : public testing::Test, public Venue {};

}  // namespace framealign::beat
