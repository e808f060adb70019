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

// Cameras with exact stamps report to a fitter. Their rates meet ten times a second.
class ExactCameras : public testing::Test {
 protected:
  struct Source {
    FrameRate rate;
    uint64_t machine = 0;
    bool genlocked = false;
    Genlock declared{};
    double phase = 0;
    double drift = 0;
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
  void settle() { splits_within(14s); }
  Sharing sharing_of(FrameRate rate) const { return sharing_at(view_, tempo_of(rate).family, now_); }

  int splits_within(Duration span) {
    int splits = 0;
    for (const ClusterTime end = now_ + span; now_ < end; now_ += kSharedPeriod) {
      std::set<ClusterTime> instants;
      for (size_t index = 0; index < cameras_.size(); ++index) {
        const Source& camera = cameras_[index];
        const Duration bound = allowance_ + (camera.machine == kDistantMachine ? 1750us : 250us);
        fitter_.hear({{{index, camera.machine, {camera.rate, last_exposure(camera), bound, camera.declared}}}}, now_);
        if (!camera.genlocked) continue;
        const ClusterTime exposed = now_ + from_seconds(camera.phase);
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
  Duration allowance_ = 300us;
  ClusterTime now_ = kStart;
  Fitter fitter_;
  View view_;
};

}  // namespace framealign::beat
