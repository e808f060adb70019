// One genlocked 50 fps camera among free-running 25s must meet the 60 fps house ten times a second.
#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "time/beat/fitter.h"
#include "time/beat/instants.h"

namespace framealign::beat {
namespace {

constexpr ClusterTime kStart{1'800'000'000s};
constexpr Duration kSharedPeriod = 100ms;
constexpr uint64_t kDistantMachine = 4;

class LoneCamera : public testing::Test {
 protected:
  void SetUp() override {
    for (uint64_t machine = 1; machine <= kDistantMachine; ++machine) {
      add_genlocked({60, 1}, machine);
      add_genlocked({60, 1}, machine);
    }
    add_free({60, 1}, 1, 7ms, 50);
  }

  void add_genlocked(FrameRate rate, uint64_t machine) { cameras_.push_back({rate, machine, true}); }
  void add_free(FrameRate rate, uint64_t machine, Duration lateness, double ppm) {
    cameras_.push_back({rate, machine, false, to_seconds(lateness), ppm * 1e-6});
  }
  void change_conductor(Duration allowance) {
    fitter_ = {};
    allowance_ = allowance;
  }
  void settle() { splits_within(14s); }

  int splits_within(Duration span) {
    int splits = 0;
    for (const ClusterTime end = now_ + span; now_ < end; now_ += kSharedPeriod) {
      std::set<ClusterTime> instants;
      for (size_t index = 0; index < cameras_.size(); ++index) {
        const Source& camera = cameras_[index];
        const Duration bound = allowance_ + (camera.machine == kDistantMachine ? 1750us : 250us);
        fitter_.hear({{{index, camera.machine, {camera.rate, last_exposure(camera), bound}}}}, now_);
        if (!camera.genlocked) continue;
        instants.insert(choose_instant(view_, camera.rate, now_ - bound, now_ + bound, {}).value().instant);
      }
      fitter_.revise(view_, now_);
      splits += instants.size() > 1 ? 1 : 0;
    }
    return splits;
  }

 private:
  struct Source {
    FrameRate rate;
    uint64_t machine = 0;
    bool genlocked = false;
    double phase = 0;
    double drift = 0;
  };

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

TEST_F(LoneCamera, ADistantDropFrameCameraDoesNotDrawTheHouseAway) {
  add_genlocked({50, 1}, 1);
  add_free({25, 1}, 2, 8ms, 40);
  add_free({60000, 1001}, kDistantMachine, 3ms, 30);
  settle();
  EXPECT_EQ(splits_within(1min), 0);
}

TEST_F(LoneCamera, ANewConductorWithWideBoundsKeepsItWithTheHouse) {
  add_genlocked({50, 1}, 1);
  add_free({25, 1}, 2, 8ms, 40);
  add_free({60000, 1001}, kDistantMachine, 3ms, 30);
  settle();
  for (int change = 0; change < 8; ++change) {
    change_conductor(1100us);
    EXPECT_EQ(splits_within(7s), 0) << change;
  }
}

TEST_F(LoneCamera, APassingFreeCameraDoesNotDrawItsTickAway) {
  add_genlocked({50, 1}, kDistantMachine);
  add_free({25, 1}, 2, -1ms, 1);
  settle();
  EXPECT_EQ(splits_within(1min), 0);
}

TEST_F(LoneCamera, ItsMachinesOtherCamerasPickItOutAtADistantSite) {
  add_genlocked({50, 1}, kDistantMachine);
  add_free({25, 1}, 1, -2800us, -3);
  settle();
  EXPECT_EQ(splits_within(1min), 0);
}

}  // namespace
}  // namespace framealign::beat
