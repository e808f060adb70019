#include "time/beat/fitter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <numbers>
#include <random>
#include <set>

#include "time/beat/instants.h"

namespace framealign::beat {
namespace {

constexpr ClusterTime kStart{1'800'000'000s};
constexpr Duration kStep = 100ms;
constexpr size_t kStepsPerAnchor = 10;
constexpr size_t kStepsPerReport = 3;
constexpr Duration kBound = 900us;

// Cameras that report their phases to a fitter. Each has its own clock error, and a new anchor error each second.
class Studio {
 public:
  explicit Studio(uint64_t seed) : random_(seed), house_phase_(uniform(0, 1)), house_drift_(uniform(-250e-6, 250e-6)) {}

  void add(int count, FrameRate rate, bool genlocked) {
    for (int index = 0; index < count; ++index) {
      cameras_.push_back({rate, genlocked, uniform(0, 1), uniform(-100e-6, 100e-6), uniform(-80e-6, 80e-6)});
    }
  }
  void change_conductor() { fitter_ = {}; }
  void change_drift(double by) { house_drift_ += by; }

  void step() {
    seconds_ += to_seconds(kStep);
    const double wander = 1e-6 * std::sin(seconds_ * 2 * std::numbers::pi / 300);
    house_phase_ += (house_drift_ + wander) * to_seconds(kStep);
    for (size_t index = 0; index < cameras_.size(); ++index) {
      Camera& camera = cameras_[index];
      if ((steps_ + index) % kStepsPerAnchor == 0) {
        camera.seen = exposure(camera) + from_seconds(camera.clock_error + uniform(-100e-6, 100e-6));
      }
      if ((steps_ + index) % kStepsPerReport != 0 || (index == 0 && cut_off_view_)) continue;
      fitter_.hear(samples_of(index, {1, {{camera.rate, camera.seen, kBound}}}), now());
    }
    ++steps_;
    fitter_.revise(view_, now());
    if (history_.empty() || history_.back().second.beats != view_.beats ||
        history_.back().second.sharing != view_.sharing)
      history_.emplace_back(now(), view_);
  }

  // Runs on, and counts the steps in which genlocked cameras disagreed. Some agents get each view a little late.
  int splits_within(Duration span) {
    int splits = 0;
    for (const ClusterTime end = now() + span; now() < end;) {
      step();
      splits += is_split(cut_off_view_ ? *cut_off_view_ : view_at(now() - kStep * 2)) ? 1 : 0;
    }
    return splits;
  }

  // The first camera's agent reports nothing and learns nothing.
  int splits_while_cut_off(Duration span) {
    cut_off_view_ = view_;
    const int splits = splits_within(span);
    cut_off_view_.reset();
    return splits;
  }

  Duration settle() {
    const ClusterTime from = now();
    const auto settled = [&](const Camera& camera) { return beat_settled(view_, camera.rate, now()); };
    while (!std::ranges::all_of(cameras_, settled) && now() < from + 20s) step();
    return now() - from;
  }

  ClusterTime now() const { return kStart + from_seconds(seconds_); }
  const View& view() const { return view_; }
  size_t views_published() const { return history_.size(); }
  Duration worst_error() const { return worst_error_; }

 private:
  struct Camera {
    FrameRate rate;
    bool genlocked = false;
    double phase = 0;
    double drift = 0;
    double clock_error = 0;
    ClusterTime seen{};
  };

  double uniform(double low, double high) { return std::uniform_real_distribution(low, high)(random_); }

  ClusterTime exposure(const Camera& camera) const {
    const double period = static_cast<double>(camera.rate.seconds) / camera.rate.frames;
    const double phase = camera.genlocked ? house_phase_ : camera.phase + camera.drift * seconds_;
    return kStart + from_seconds(phase + period * std::floor((seconds_ - phase) / period));
  }

  const View& view_at(ClusterTime time) {
    return std::prev(std::ranges::upper_bound(history_, time, {}, &std::pair<ClusterTime, View>::first))->second;
  }

  // Looks at the next exposure of each rate, at which every rate that coincides with it must agree.
  bool is_split(const View& stale) {
    std::set<std::pair<uint32_t, uint32_t>> rates;
    for (const Camera& camera : cameras_) {
      if (camera.genlocked) rates.emplace(camera.rate.frames, camera.rate.seconds);
    }
    for (const auto& [frames, seconds] : rates) {
      const double period = static_cast<double>(seconds) / frames;
      const double house_time = period * std::ceil((seconds_ - house_phase_) / period);
      const ClusterTime truth = kStart + from_seconds(house_time + house_phase_);
      std::set<ClusterTime> instants;
      for (const auto& [other_frames, other_seconds] : rates) {
        if (std::abs(std::remainder(house_time, static_cast<double>(other_seconds) / other_frames)) > 60e-6) continue;
        for (const auto& [view, error] : {std::pair{&stale, -200us}, {&view_, 200us}, {&view_, -200us}}) {
          const ClusterTime seen = truth + error;
          const auto chosen = choose_instant(*view, {other_frames, other_seconds}, seen - kBound, seen + kBound, {});
          instants.insert(chosen.value().instant);
        }
      }
      worst_error_ = std::max(worst_error_, std::chrono::abs(*instants.begin() - truth));
      if (instants.size() > 1) return true;
    }
    return false;
  }

  std::mt19937_64 random_;
  double house_phase_;
  double house_drift_;
  double seconds_ = 0;
  size_t steps_ = 0;
  std::vector<Camera> cameras_;
  Fitter fitter_;
  View view_;
  std::deque<std::pair<ClusterTime, View>> history_;
  std::optional<View> cut_off_view_;
  Duration worst_error_{};
};

class Fitting : public testing::TestWithParam<uint64_t> {
 protected:
  void add_mixed_rates() {
    for (const FrameRate rate : {FrameRate{25, 1}, {30, 1}, {50, 1}, {60, 1}, {60000, 1001}, {120, 1}, {240, 1}}) {
      studio.add(4, rate, true);
      studio.add(2, rate, false);
    }
  }

  Studio studio{GetParam()};
};

TEST_P(Fitting, SettlesWithinFourSecondsOfTheStart) {
  studio.add(240, {60, 1}, true);
  EXPECT_LE(studio.settle(), 3500ms);
  EXPECT_EQ(studio.splits_within(20s), 0);
  EXPECT_LT(studio.worst_error(), 500us);
}

TEST_P(Fitting, OneCameraIsEnough) {
  studio.add(1, {48000, 1024}, true);
  EXPECT_LE(studio.settle(), 7500ms);
  EXPECT_EQ(studio.splits_within(5min), 0);
}

TEST_P(Fitting, AnAgentCutOffAsTheShowStartsStillAgrees) {
  studio.add(40, {60, 1}, true);
  studio.settle();
  EXPECT_EQ(studio.splits_while_cut_off(65s), 0);
}

TEST_P(Fitting, AnAgentCutOffEarlyInASmallShowStillAgrees) {
  studio.add(8, {60, 1}, true);
  studio.settle();
  studio.splits_within(5s);
  EXPECT_EQ(studio.splits_while_cut_off(65s), 0);
}

TEST_P(Fitting, MixedRatesStayTogetherFromTheStart) {
  add_mixed_rates();
  studio.settle();
  EXPECT_EQ(studio.splits_within(3min), 0);
}

TEST_P(Fitting, StaleViewsAgreeThroughConductorChanges) {
  add_mixed_rates();
  studio.settle();
  studio.splits_within(20s);
  for (int change = 0; change < 30; ++change) {
    studio.change_conductor();
    ASSERT_EQ(studio.splits_within(change % 5 * 2s), 0) << change;
    ASSERT_EQ(studio.splits_while_cut_off(65s), 0) << change;
  }
  EXPECT_LT(studio.views_published(), 150U);
  EXPECT_LT(wire::encoded_size(studio.view()), 4000U);
}

TEST_P(Fitting, FollowsASuddenChangeOfTheTimebasesRate) {
  add_mixed_rates();
  studio.settle();
  studio.splits_within(30s);
  studio.change_drift(100e-6);
  EXPECT_EQ(studio.splits_within(3min), 0);
}

TEST_P(Fitting, FollowsAChangeOfRateThoughNoConductorLastsLong) {
  studio.add(1, {50, 1}, true);
  studio.add(1, {25, 1}, false);
  studio.add(12, {60, 1}, true);
  studio.settle();
  studio.splits_within(30s);
  studio.change_drift(60e-6);
  for (int change = 0; change < 12; ++change) {
    studio.change_conductor();
    ASSERT_EQ(studio.splits_within(7s), 0) << change;
  }
}

TEST_P(Fitting, FindsAFewGenlockedCamerasAmongManyFreeOnes) {
  studio.add(44, {60, 1}, false);
  studio.add(4, {60, 1}, true);
  studio.settle();
  EXPECT_EQ(studio.splits_within(4min), 0);
}

TEST_P(Fitting, AnotherFamilyShowsWhichLoneCameraIsGenlocked) {
  studio.add(2, {60, 1}, false);
  studio.add(1, {60, 1}, true);
  studio.add(2, {50, 1}, true);
  studio.settle();
  EXPECT_EQ(studio.splits_within(1min), 0);
}

TEST_P(Fitting, ALoneCameraOnTheHouseSignalKeepsItsBeatThroughACutAndAnElection) {
  studio.add(1, {50, 1}, true);
  studio.add(4, {25, 1}, false);
  studio.add(12, {60, 1}, true);
  studio.settle();
  EXPECT_EQ(studio.splits_within(30s), 0);
  EXPECT_EQ(studio.splits_while_cut_off(20s), 0);
  studio.change_conductor();
  EXPECT_EQ(studio.splits_while_cut_off(40s), 0);
  EXPECT_EQ(studio.splits_within(20s), 0);
}

TEST_P(Fitting, AFewUnlikeCamerasSettleOnlyOnceTheirRatesCanBeToldApart) {
  studio.add(1, {50, 1}, true);
  studio.add(1, {25, 1}, true);
  studio.add(12, {60, 1}, true);
  const Duration time = studio.settle();
  EXPECT_GT(time, 10s);
  EXPECT_LT(time, 13s);
  EXPECT_EQ(studio.splits_within(20s), 0);
}

TEST_P(Fitting, AFamilyThatJoinsLaterFallsIntoStep) {
  studio.add(8, {30, 1}, true);
  studio.settle();
  studio.splits_within(40s);
  studio.add(2, {25, 1}, true);
  studio.settle();
  EXPECT_EQ(studio.splits_within(3min), 0);
}

TEST_P(Fitting, AFreeRunningShowKeepsASteadyBeat) {
  studio.add(40, {60, 1}, false);
  studio.settle();
  ClusterTime tick = next_tick(studio.view(), {60, 1}, studio.now());
  int jumps = 0;
  while (studio.now() < kStart + 10min) {
    for (studio.step(); tick < studio.now();) {
      const ClusterTime last = std::exchange(tick, next_tick(studio.view(), {60, 1}, tick));
      jumps += std::chrono::abs(tick - last - FrameRate{60, 1}.period()) > 2ms ? 1 : 0;
    }
  }
  EXPECT_LE(jumps, 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Fitting, testing::Range<uint64_t>(1, 9));

// With two tracks, a camera would bear out its own declaration.
TEST(Fitter, ACameraKeepsItsTrackWhenAnotherLeavesItsAgentsReport) {
  const CameraPhase leaves{{60, 1}, kStart, kBound, Genlock::genlocked, 7};
  const CameraPhase stays{{60, 1}, kStart + 5ms, kBound, Genlock::genlocked, 8};
  const PhaseBatch both = samples_of(1, {1, {leaves, stays}});
  EXPECT_NE(both.samples[0].camera, both.samples[1].camera);
  EXPECT_EQ(samples_of(1, {1, {stays}}).samples[0].camera, both.samples[1].camera);
}

TEST(Fitter, IgnoresImplausibleSamplesAndBoundsItsFamilies) {
  Fitter fitter;
  View view;
  for (ClusterTime now = kStart; now < kStart + 5s; now += kStep) {
    fitter.hear(samples_of(1, {1, {{{0, 0}, now, kBound}, {{60, 1}, ClusterTime::min(), kBound}, {{60, 1}, now, -1h}}}),
                now);
    fitter.revise(view, now);
  }
  EXPECT_TRUE(view.beats.empty());
  for (ClusterTime now = kStart + 5s; now < kStart + 10s; now += kStep) {
    for (uint32_t frames = 1; frames < 200; ++frames)
      fitter.hear(samples_of(1, {1, {{{frames, 7}, now, kBound}}}), now);
    fitter.revise(view, now);
  }
  EXPECT_EQ(view.beats.size(), kMaxFamilies);
}

TEST(Fitter, AFamilyWhoseDormantBeatWasGivenUpGetsANewOne) {
  const auto rate_of = [](uint32_t each) { return FrameRate{101 + 2 * each, 3}; };
  Fitter fitter;
  View view;
  ClusterTime now = kStart;
  const auto step_with = [&](const std::vector<FrameRate>& rates) {
    for (const FrameRate rate : rates) {
      const CameraPhase phase{rate, now - (now - kStart + 7ms) % rate.period(), kBound, Genlock::genlocked};
      fitter.hear(samples_of(rate.frames, {1, {phase}}), now);
    }
    fitter.revise(view, now);
    now += kStep;
  };
  std::vector<FrameRate> rates(kMaxFamilies);
  for (uint32_t each = 0; each < kMaxFamilies; ++each) rates[each] = rate_of(each);
  while (now < kStart + 5s) step_with(rates);
  while (now < kStart + 150s) step_with({});
  const FrameRate newcomer = rate_of(kMaxFamilies);
  while (!has_beat(view, newcomer) && now < kStart + 155s) step_with({newcomer});

  std::erase_if(rates, [&](FrameRate rate) { return has_beat(view, rate); });
  ASSERT_EQ(rates.size(), 1U);
  for (const Sharing& entry : view.sharing) EXPECT_NE(find_beat(view, entry.family), nullptr);
  fitter = {};  // so the newcomer's sharing is not revised meanwhile
  while (now < kStart + 170s) step_with(rates);
  EXPECT_TRUE(has_beat(view, rates.front()));
}

TEST(FamilyPlaces, KeysThatEachHaveHalfStillMakeRoomForAThird) {
  FamilyPlaces places;
  for (uint64_t family = 0; family < kMaxFamilies; ++family) ASSERT_TRUE(places.admit(family, family % 2).has_place);
  const FamilyPlaces::Admission third = places.admit(100, 2);
  EXPECT_TRUE(third.has_place);
  const uint64_t displaced = third.displaced.value_or(100);
  EXPECT_FALSE(places.admit(displaced, displaced % 2).has_place);
}

TEST(Fitter, AKeyThatHasEveryPlaceGivesUpHalfToAnother) {
  constexpr uint64_t kGuest = 1;
  constexpr uint64_t kShow = 2;
  const auto rate_of = [](uint64_t key, uint32_t each) { return FrameRate{101 + 2 * each, key == kGuest ? 3U : 5U}; };
  Fitter fitter;
  SampleBox relay;
  View view;
  for (ClusterTime now = kStart; now < kStart + 30s; now += kStep) {
    for (const uint64_t key : {kGuest, kShow}) {
      for (uint32_t each = 0; each < kMaxFamilies && (key == kGuest || now > kStart + 15s); ++each) {
        const FrameRate rate = rate_of(key, each);
        relay.add(samples_of(key, {1, {{rate, now - (now - kStart) % rate.period(), kBound}}}, key), 1);
      }
    }
    fitter.hear(relay.take(), now);
    fitter.revise(view, now);
  }
  for (const uint64_t key : {kGuest, kShow}) {
    size_t beats = 0;
    for (uint32_t each = 0; each < kMaxFamilies; ++each) beats += has_beat(view, rate_of(key, each)) ? 1 : 0;
    EXPECT_EQ(beats, kMaxFamilies / 2) << key;
  }
}

}  // namespace
}  // namespace framealign::beat
