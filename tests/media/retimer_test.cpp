#include "media/timing/retimer.h"

#include <gmock/gmock.h>

#include <random>

#include "base/core/limits.h"
#include "io/harness.h"

namespace framealign::media {
namespace {

using namespace framealign::testing;
using ::testing::HasSubstr;

constexpr Duration kDelay = 200ms;

// In seconds.
struct Sent {
  double capture = 0;
  double stamp = 0;
  double lateness = 0;  // beyond the declared delay
  bool reads_clock = false;
  size_t sound_tracks = 0;
};

struct Verdict {
  FrameRate rate;
  double live_share = 0;
  double played_share = 0;  // by streams, which also take assumed times
  double worst_live_ms = 0;
  double worst_unstated_ms = 0;  // of a time that is played, beyond its own error
  double worst_guess_ms = 0;
  double longest_hold_ms = 0;  // after the first two seconds
  std::string last_doubt;
  std::vector<double> observed_ms;  // each frame's stamp and arrival
};

void expect_twins(const Verdict& one, const Verdict& other) {
  EXPECT_FALSE(one.observed_ms.empty());
  EXPECT_THAT(one.observed_ms, ::testing::Pointwise(::testing::DoubleNear(1e-5), other.observed_ms));
  EXPECT_NEAR(one.live_share, other.live_share, 1e-3);
}

Verdict with_declared_delay(int frames, const std::function<Sent(int)>& sent_as, bool hidden_drops = false,
                            std::optional<FrameRate> rate = {}) {
  const auto host = must(RealHost::create());
  StampReader stamps(*host, false);
  Retimer retimer(stamps, {.rate = rate, .declared_delay = kDelay, .hidden_drops = hidden_drops});
  retimer.start_run(0);
  const MachineTime origin(1h);
  Verdict verdict;
  std::deque<MachineTime> captures;
  MachineTime now{};
  const auto judge = [&] {
    for (; const std::optional<TimedBundle> bundle = retimer.take(); captures.pop_front()) {
      const Captured& time = bundle->times.front();
      const bool is_live = time.doubt.empty() && time.assumption.empty();
      verdict.played_share += time.doubt.empty() ? 1.0 / frames : 0;
      double& worst = is_live ? verdict.worst_live_ms : verdict.worst_guess_ms;
      worst = std::max(worst, std::abs(to_ms(time.time - captures.front())));
      if (time.doubt.empty()) {
        const double unstated = std::abs(to_ms(time.time - captures.front())) - to_ms(time.error);
        verdict.worst_unstated_ms = std::max(verdict.worst_unstated_ms, unstated);
      }
      verdict.live_share += is_live ? 1.0 / frames : 0;
      if (!time.doubt.empty() && captures.size() > 1) verdict.last_doubt = time.doubt;
      const double hold = now > origin + 2s ? to_ms(now - bundle->frames.front().arrival.time) : 0;
      verdict.longest_hold_ms = std::max(verdict.longest_hold_ms, hold);
    }
  };
  for (int frame = 0; frame < frames; ++frame) {
    const Sent sent = sent_as(frame);
    now = std::max(now,
                   captures.emplace_back(origin + from_seconds(sent.capture)) + kDelay + from_seconds(sent.lateness));
    retimer.note_sound(sent.sound_tracks);
    verdict.observed_ms.insert(verdict.observed_ms.end(), {sent.stamp * 1e3, to_ms(now - origin)});
    const Stamp stamp{.reading = sent.reads_clock ? read_clock(SenderClock::wall) : 0ns};
    retimer.add({.timing = {.pts = TimelineTime(from_seconds(sent.stamp)), .stamp = stamp},
                 .arrival = {now},
                 .key = frame == 0});
    judge();
  }
  retimer.flush();
  judge();
  EXPECT_TRUE(captures.empty());
  verdict.rate = retimer.rate();
  return verdict;
}

Verdict with_hidden_drops(int frames, const std::function<Sent(int)>& sent_as) {
  return with_declared_delay(frames, sent_as, true);
}

TEST(DeclaredDelay, EveryFrameIsLiveFromTheFirstAtItsMeasuredRate) {
  for (const FrameRate rate :
       {FrameRate{60, 1}, {60000, 1001}, {25, 1}, {24000, 1001}, {21, 1}, {1250, 100}, {120, 1}, {1, 1}}) {
    const double period = static_cast<double>(rate.seconds) / rate.frames;
    const Verdict verdict = with_declared_delay(600, [&](int frame) { return Sent{frame * period, frame * period}; });
    EXPECT_EQ(verdict.rate, rate) << rate.frames;
    EXPECT_NEAR(verdict.live_share, 1, 1e-6) << rate.frames;
    EXPECT_LT(verdict.worst_live_ms, 0.01) << rate.frames;
  }
}

TEST(DeclaredDelay, StampsInWholeMillisecondsShowTheirRateFromTheFirst) {
  for (const FrameRate rate :
       {FrameRate{30, 1}, {30000, 1001}, {60, 1}, {60000, 1001}, {24, 1}, {24000, 1001}, {25, 1}, {120000, 1001}}) {
    const double period = static_cast<double>(rate.seconds) / rate.frames;
    for (int first = 0; first < 100; ++first) {
      const Verdict verdict = with_declared_delay(
          200, [&](int frame) { return Sent{frame * period, std::round((first + frame) * period * 1000) / 1000}; });
      ASSERT_EQ(verdict.rate, rate) << rate.frames << " from " << first;
      ASSERT_NEAR(verdict.live_share, 1, 0.03) << rate.frames << " from " << first;
    }
  }
}

TEST(Retimer, StampsThatWanderOrTickCoarselyKeepTheirCamerasRate) {
  const auto host = must(RealHost::create());
  StampReader stamps(*host, false);
  for (const uint32_t frames : {25, 30, 60}) {
    for (uint64_t seed = 0; seed < 40; ++seed) {
      const FrameRate rate{frames, 1};
      const bool is_stated = seed % 2 == 0;
      std::mt19937_64 random(seed);
      Retimer retimer(stamps, {.rate = is_stated ? std::optional(rate) : std::nullopt, .declared_delay = kDelay});
      retimer.start_run(0);
      for (int64_t frame = 0; frame < 20 * int64_t{frames}; ++frame) {
        const Duration capture = 1s + 1ms * static_cast<int64_t>(seed) + rate.period() * frame;
        const Duration stamp =
            seed < 10 ? capture / 10ms * 10ms : capture + 1us * static_cast<int64_t>(random() % 6000);
        retimer.add(
            {.timing = {.pts = TimelineTime(stamp)}, .arrival = {MachineTime(1h + capture)}, .key = frame == 0});
        const bool mends_its_form = retimer.rate() != rate && retimer.best_rate() == rate;
        ASSERT_TRUE(!retimer.needs_new_rate() || mends_its_form) << frames << " with seed " << seed;
      }
      const double error = to_seconds(retimer.rate().period()) * frames - 1;
      ASSERT_NEAR(error, 0, is_stated ? 1e-6 : 0.0011) << frames << " with seed " << seed;
    }
  }
}

// The rate of each timeline in a minute and a half, which `ingest` begins whenever it is asked to.
std::vector<FrameRate> rates_of_uneven_stamps(Duration period, uint64_t seed) {
  const auto host = must(RealHost::create());
  StampReader stamps(*host, false);
  std::mt19937_64 random(seed);
  std::optional<Retimer> retimer;
  std::vector<FrameRate> rates;
  for (Duration capture = 1s + 1ms * static_cast<int64_t>(seed); capture < 90s; capture += period) {
    const bool begins = !retimer || retimer->needs_new_rate();
    if (begins) {
      retimer.emplace(stamps, TimingOptions{.declared_delay = kDelay}, retimer ? retimer->best_rate() : std::nullopt);
      retimer->start_run(0);
      rates.emplace_back();
    }
    const Duration stamp =
        seed == 0 ? capture / 10ms * 10ms : capture + 1us * static_cast<int64_t>(random() % (2000 * seed));
    retimer->add({.timing = {.pts = TimelineTime(stamp)}, .arrival = {MachineTime(1h + capture)}, .key = begins});
    while (retimer->take()) rates.back() = retimer->rate();
  }
  return rates;
}

TEST(Retimer, UnevenStampsShowInTheEndWhetherTheirRateIsNtsc) {
  for (const FrameRate rate : {FrameRate{30, 1}, {30000, 1001}, {60, 1}, {60000, 1001}, {25, 1}}) {
    for (const int64_t crystal_ppm : {-100, 100}) {
      for (uint64_t seed = 0; seed < 4; ++seed) {
        SCOPED_TRACE(fmt::format("{}/{} at {} ppm, seed {}", rate.frames, rate.seconds, crystal_ppm, seed));
        const auto rates = rates_of_uneven_stamps(rate.period() + rate.period() * crystal_ppm / 1'000'000, seed);
        EXPECT_EQ(rates.back(), rate);
        EXPECT_LE(rates.size(), 2);
      }
    }
  }
}

TEST(Cadence, RoundedStampsThatAlsoJitterShowNtscInTheEnd) {
  std::mt19937_64 random(1);
  Cadence cadence;
  int right = 0;
  for (int frame = 0; frame < 1100; ++frame) {
    cadence.add(TimelineTime(std::llround(frame * 1001 / 30.0 + static_cast<double>(random() % 300) / 1000) * 1ms));
    right += frame >= 100 && nominal_rate(cadence.read(32, 1500ms), {}) == FrameRate{30000, 1001} ? 1 : 0;
  }
  EXPECT_EQ(right, 1000);
}

TEST(Retimer, AScreenThatBeginsQuietlyHasItsStatedRateAndAHalvedOneDoesNot) {
  const auto host = must(RealHost::create());
  StampReader stamps(*host, false);
  for (const Duration interval : {480ms, 80ms}) {
    Retimer retimer(stamps, {.declared_delay = kDelay});
    retimer.start_run(0);
    for (int frame = 0; frame < 200; ++frame) {
      retimer.add({.timing = {.pts = TimelineTime(frame * interval)},
                   .arrival = {MachineTime(1h + frame * interval)},
                   .stated_rate = FrameRate{25, 1}});
    }
    EXPECT_EQ(retimer.best_rate(), (interval == 480ms ? FrameRate{25, 1} : FrameRate{1250, 100}));
  }
}

TEST(DeclaredDelay, StampsThatCountSixtyWhileNtscComesAreFollowed) {
  const Verdict verdict =
      with_declared_delay(6000, [](int frame) { return Sent{frame * 1.001 / 60, frame / 60.0, frame % 7 * 1e-4}; });
  EXPECT_GT(verdict.live_share, 0.999);
  EXPECT_LT(verdict.worst_live_ms, 1);
}

TEST(DeclaredDelay, AGivenRateTellsAPathThatSlowsFromNtsc) {
  const auto slowing = [](int frame) { return Sent{frame / 60.0, frame / 60.0, frame * 0.001 / 60}; };
  const Verdict path = with_declared_delay(6000, slowing, false, FrameRate{60, 1});
  EXPECT_LT(path.worst_live_ms, 4);
  EXPECT_LT(path.worst_unstated_ms, 2);
  EXPECT_GT(path.played_share, 0.99);
  const auto ntsc = [](int frame) { return Sent{frame * 1.001 / 60, frame / 60.0}; };
  EXPECT_GT(with_declared_delay(6000, ntsc, false, FrameRate{60000, 1001}).live_share, 0.999);
}

TEST(DeclaredDelay, StampsThatCountAnotherRateAreNeverLiveAndAreRecordedInTrueTime) {
  const Verdict verdict = with_declared_delay(400, [](int frame) { return Sent{frame / 21.0, frame / 25.0}; });
  EXPECT_EQ(verdict.live_share, 0);
  EXPECT_LT(verdict.worst_guess_ms, 1);
  for (const double true_rate : {24.0, 24.8, 24.9, 25.1, 25.3, 30.0}) {
    EXPECT_LT(with_declared_delay(3000, [&](int frame) { return Sent{frame / true_rate, frame / 25.0}; }).worst_live_ms,
              4)
        << true_rate;
  }
}

TEST(DeclaredDelay, ADropThatTheStampsHideAndAQueueOnThePathAreGapsAndHeal) {
  const Verdict drop =
      with_hidden_drops(1800, [](int frame) { return Sent{(frame + (frame > 300 ? 1 : 0)) / 60.0, frame / 60.0}; });
  const Verdict queue = with_declared_delay(
      1800, [](int frame) { return Sent{frame / 60.0, frame / 60.0, frame / 300 == 1 ? 0.05 : 0}; });
  for (const Verdict& verdict : {drop, queue}) {
    EXPECT_LT(verdict.worst_live_ms, 1);
    EXPECT_GT(verdict.live_share, 0.65);
    EXPECT_THAT(verdict.last_doubt, HasSubstr("later than they did"));
  }
}

TEST(DeclaredDelay, APathThatStaysSlowerIsAGapUntilItRecovers) {
  for (const double step : {0.006, 0.025, 0.21}) {
    const Verdict verdict = with_declared_delay(
        4800, [&](int frame) { return Sent{frame / 60.0, frame / 60.0, frame >= 600 && frame < 2400 ? step : 0}; });
    EXPECT_LT(verdict.worst_live_ms, 1) << step;
    EXPECT_GT(verdict.live_share, 0.6) << step;
  }
  const Verdict by_clock = with_declared_delay(
      1800, [](int frame) { return Sent{frame / 60.0, frame / 60.0, frame >= 600 ? 0.05 : 0, true}; });
  EXPECT_LT(by_clock.worst_live_ms, 1);
}

TEST(DeclaredDelay, APathThatSlowsInTheFirstTwoSecondsIsAGap) {
  for (const int from : {30, 54}) {
    const Verdict verdict =
        with_declared_delay(900, [&](int frame) { return Sent{frame / 30.0, frame / 30.0, frame >= from ? 0.11 : 0}; });
    EXPECT_LT(verdict.worst_live_ms, 1) << from;
  }
}

TEST(DeclaredDelay, ADropInTheFirstTwoSecondsAndTheDriftOfALongOutageHeal) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    std::mt19937_64 random(seed);
    std::exponential_distribution<double> jitter(1 / 0.001);
    const Verdict drop = with_hidden_drops(3000, [&](int frame) {
      return Sent{(frame + (frame > 20 + static_cast<int>(seed) ? 1 : 0)) / 30.0, frame / 30.0, jitter(random)};
    });
    EXPECT_GT(drop.live_share, 0.85) << seed;
    const Verdict outage = with_hidden_drops(3000, [&](int frame) {
      const double stamp = frame / 30.0 + (frame > 600 ? 600 : 0);
      return Sent{stamp + (frame > 600 ? 0.012 : 0), stamp, jitter(random), true};
    });
    EXPECT_GT(outage.live_share, 0.99) << seed;
  }
}

TEST(DeclaredDelay, AStreamThatIsJoinedAtAnOpenGopIsLiveFromItsFirstFrame) {
  const auto host = must(RealHost::create());
  StampReader stamps(*host, false);
  Retimer retimer(stamps, {.declared_delay = kDelay});
  retimer.start_run(2);
  const Duration period = 40ms;
  const MachineTime origin(1h);
  int64_t frames = 3;  // those before the keyframe cannot be decoded
  for (int64_t index = 0; index < 200; ++index) {
    const int64_t shown = index / 4 * 4 + std::array{3, 1, 0, 2}[index % 4];
    retimer.add({.timing = {.pts = TimelineTime(shown * period)},
                 .arrival = {origin + (index + 3) * period + kDelay},
                 .key = index % 32 == 0});
    while (const std::optional<TimedBundle> bundle = retimer.take()) {
      for (const Captured& time : bundle->times) {
        ASSERT_EQ(time.doubt, "") << frames;
        ASSERT_LT(std::chrono::abs(time.time - origin - frames++ * period), 1ms) << frames;
      }
    }
  }
  EXPECT_GT(frames, 190);
}

TEST(DeclaredDelay, ASlowPictureBeforeAStillLeavesUnlessItMayFollowADrop) {
  for (const Duration lateness : {20ms, 40ms}) {
    ArrivalFit fit;
    std::deque<Captured> out;
    for (int frame = 0; frame <= 100; ++frame) {
      const MachineTime stamp(1h + frame * 40ms);
      fit.add({{stamp}, stamp + (frame == 100 ? lateness : 0ns)}, out);
    }
    fit.pause(200ms, out);
    EXPECT_EQ(out.size(), lateness == 20ms ? 101 : 100);
    EXPECT_EQ(out.back().doubt, "");
    EXPECT_EQ(out.back().time, MachineTime(1h + (std::ssize(out) - 1) * 40ms));
  }
}

TEST(DeclaredDelay, ASlideBetweenLongStillsIsVouchedForOrAssumedAtOnce) {
  for (const Duration still : {10s, 600s}) {
    ArrivalFit fit;
    std::deque<Captured> out;
    MachineTime stamp(1h);
    for (int frame = 0; frame < 300; ++frame) fit.add({{stamp += 40ms}, stamp}, out);
    for (size_t slides = 1; slides <= 3; ++slides) {
      fit.add({{stamp += still}, stamp + 60ms}, out);
      const bool is_soon = still == 10s && slides == 1;
      fit.pause(200ms, out);
      ASSERT_EQ(out.size(), 300 + slides);
      EXPECT_EQ(out.back().doubt, "");
      EXPECT_EQ(out.back().assumption.empty(), is_soon);
      EXPECT_GE(out.back().error, out.back().time - stamp);
      EXPECT_EQ(out.back().time, is_soon ? stamp : stamp + 60ms);
    }
  }
}

TEST(DeclaredDelay, APictureThatWasHeldThroughAStillKeepsItsTime) {
  for (const double still : {9.0, 30.0, 600.0}) {
    const Verdict verdict = with_declared_delay(900, [&](int frame) {
      const double capture = frame / 30.0 + (frame > 450 ? still : 0);
      return Sent{capture, capture, frame == 450 ? still : 0};
    });
    EXPECT_GT(verdict.live_share, 0.9995) << still;
    EXPECT_LT(verdict.worst_live_ms, 1) << still;
  }
}

TEST(DeclaredDelay, AQuietStretchOnAJitteryPathIsNoSlowerPath) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    std::uniform_real_distribution jitter(0.0, 0.006);
    const int every = seed % 2 == 0 ? 15 : 30;
    const Verdict verdict = with_declared_delay(1200, [&](int frame) {
      const double capture = (frame + std::clamp(frame - 270, 0, 900 / every) * (every - 1)) / 30.0;
      return Sent{capture, capture, jitter(random)};
    });
    EXPECT_GT(verdict.live_share, 0.97) << seed;
    EXPECT_LT(verdict.worst_live_ms, to_ms(kHalfWindow)) << seed;
  }
}

TEST(DeclaredDelay, WanderBeforeAnOutageIsNotCarriedOverIt) {
  for (const double wander : {-0.008, -0.0025, 0.002, 0.008}) {
    for (int slower_ms = 0; slower_ms < 40; ++slower_ms) {
      const Verdict verdict = with_declared_delay(1200, [&](int frame) {
        const double capture = frame / 30.0 + (frame >= 300 ? 40 : 0);
        const double settled = wander * std::min(frame / 300.0, 1.0) - wander;
        return Sent{capture + settled, capture, frame == 300 ? slower_ms / 1000.0 : 0};
      });
      EXPECT_LT(verdict.worst_live_ms, 4) << wander << " " << slower_ms;
      EXPECT_GT(verdict.live_share, 0.99) << wander << " " << slower_ms;
    }
  }
}

TEST(DeclaredDelay, ABacklogAfterALongStallIsNotAlignedWithWrongTimes) {
  for (const double stall : {9.0, 20.0}) {
    const Verdict verdict = with_declared_delay(1800, [&](int frame) {
      return Sent{frame / 30.0, frame / 30.0, frame < 300 ? 0 : std::max(10 + stall - frame / 30.0, 0.0)};
    });
    EXPECT_LT(verdict.worst_live_ms, 4) << stall;
    EXPECT_GT(verdict.live_share, 0.65) << stall;
  }
}

TEST(DeclaredDelay, AQueueThatDrainsSlowlyEndsTheGap) {
  for (const double step : {0.02, 0.11}) {
    for (const double frames_to_drain : {60.0, 240.0}) {
      const Verdict verdict = with_declared_delay(4800, [&](int frame) {
        const double share = frame < 600 ? 0 : std::clamp(1 - (frame - 1500) / frames_to_drain, 0.0, 1.0);
        return Sent{frame / 60.0, frame / 60.0, step * share};
      });
      EXPECT_LT(verdict.worst_live_ms, 2) << step << " " << frames_to_drain;
      EXPECT_GT(verdict.live_share, 0.6) << step << " " << frames_to_drain;
    }
  }
}

// Both give the same stamps at the same moments, so one of them is wrong, or else the other is off air for good.
TEST(Twins, APathThatSlowsByWholePeriodsAndADropThatTheStampsHide) {
  for (const double size : {0.05, 1.0, 2.37}) {
    const auto step = [&](int frame) { return frame >= 600 ? size : 0; };
    const auto drop = [&](int at) { return Sent{at / 60.0 + step(at), at / 60.0}; };
    const auto path = [&](int at) { return Sent{at / 60.0, at / 60.0, step(at)}; };
    for (const Verdict& verdict : {with_declared_delay(1800, drop), with_declared_delay(1800, path)}) {
      EXPECT_NEAR(verdict.live_share, 1 / 3.0, 1e-6) << size;
      EXPECT_LT(verdict.worst_live_ms, 1) << size;
      EXPECT_THAT(verdict.last_doubt, HasSubstr("--hidden-drops"));
    }
    EXPECT_EQ(with_hidden_drops(1800, drop).live_share, with_hidden_drops(1800, path).live_share);
    EXPECT_NEAR(with_hidden_drops(1800, path).worst_live_ms - with_hidden_drops(1800, drop).worst_live_ms, size * 1e3,
                1);
  }
}

TEST(DeclaredDelay, ASlowCameraOnAJitteryPathHealsAfterAHiddenDrop) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    std::uniform_real_distribution jitter(0.0, 0.015);
    const Verdict verdict = with_hidden_drops(
        1200, [&](int frame) { return Sent{(frame + (frame >= 120 ? 1 : 0)) / 10.0, frame / 10.0, jitter(random)}; });
    EXPECT_GT(verdict.live_share, 0.3) << seed;  // a tenth came before the drop
  }
}

TEST(DeclaredDelay, JitterStallsAndAVariableRateDoNoHarm) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    std::mt19937_64 random(seed);
    std::exponential_distribution<double> jitter(1 / 0.004);
    double capture = 0;
    const Verdict verdict = with_declared_delay(1800, [&](int frame) {
      capture += seed % 2 == 0 ? 1 / 60.0 : std::uniform_real_distribution(0.012, 0.05)(random);
      const double stall = frame >= 900 ? std::max(0.5 - (frame - 900) * 0.006, 0.0) : 0;
      return Sent{capture, capture * (1 + 100e-6), jitter(random) + stall};
    });
    ASSERT_LT(verdict.worst_live_ms, 4) << seed;
    ASSERT_GT(verdict.live_share, 0.995) << seed;
    ASSERT_LT(verdict.longest_hold_ms, 600) << seed;
  }
}

// As ffmpeg's muxer holds a picture: until every track of sound has a frame past it.
double wait_for_sound(double capture, std::span<const double> sound_periods, uint64_t seed) {
  double wait = 0;
  for (const double period : sound_periods)
    wait = std::max(wait, period - std::fmod(capture + static_cast<double>(seed), period));
  return wait;
}

TEST(DeclaredDelay, PicturesThatWaitForManyTracksOfSoundPlayOnAndAreNeverAlignedWrongly) {
  constexpr std::array kSoundPeriods{1024 / 48e3, 1152 / 48e3, 1536 / 48e3, 960 / 48e3};
  for (uint64_t seed = 0; seed < 10; ++seed) {
    std::mt19937_64 random(seed);
    std::uniform_real_distribution polling(0.0, 0.01);
    double least_wait = 1;
    const Verdict verdict = with_declared_delay(3600, [&](int frame) {
      const double capture = frame / 30.0;
      const double wait = wait_for_sound(capture * (1 + 50e-6), kSoundPeriods, seed);
      least_wait = std::min(least_wait, wait);
      return Sent{capture, capture, wait + polling(random), false, kSoundPeriods.size()};
    });
    EXPECT_LT(verdict.worst_live_ms, 4 + least_wait * 1e3) << seed;
    EXPECT_GT(verdict.played_share, 0.98) << seed;
  }
}

TEST(DeclaredDelay, PicturesThatWaitForSoundAreAlignedOnlyOnceTheQuickestHaveShown) {
  constexpr std::array kSoundPeriods{1024 / 48e3, 1152 / 48e3, 1536 / 48e3, 960 / 48e3};
  for (size_t tracks = 1; tracks <= kSoundPeriods.size(); ++tracks) {
    for (const double fps : {25.0, 30.0, 30 / 1.001, 60.0}) {
      for (uint64_t seed = 0; seed < 2; ++seed) {
        std::mt19937_64 random(seed);
        std::array<double, kSoundPeriods.size()> phases{};
        for (double& phase : phases) phase = std::uniform_real_distribution(0.0, 1.0)(random);
        std::vector<double> waits(4000);
        for (int frame = 0; double& wait : waits) {
          for (size_t track = 0; track < tracks; ++track)
            wait = std::max(wait, wait_for_sound(frame / fps + phases[track], {&kSoundPeriods[track], 1}, 0));
          ++frame;
        }
        const double least = std::ranges::min(waits);  // which the declared delay includes
        const Verdict verdict = with_declared_delay(4000, [&](int frame) {
          return Sent{frame / fps, frame / fps,
                      waits[frame] - least + std::uniform_real_distribution(0.0, 0.0003)(random), false, tracks};
        });
        EXPECT_LT(verdict.worst_live_ms, 4) << tracks << " " << fps << " " << seed;
        const double seconds_off_air = (1 - verdict.live_share) * 4000 / fps;
        EXPECT_TRUE(tracks == 4 || seconds_off_air < (tracks == 1 ? 5 : 60)) << tracks << " " << fps;
      }
    }
  }
}

TEST(DeclaredDelay, PicturesThatWaitedForSoundWhichARelayStrippedAreNotAlignedWrongly) {
  constexpr std::array kSoundPeriods{1024 / 48e3, 1152 / 48e3, 1536 / 48e3, 960 / 48e3};
  for (size_t tracks = 2; tracks <= kSoundPeriods.size(); ++tracks) {
    for (const double fps : {25.0, 30.0, 30 / 1.001, 60.0}) {
      for (uint64_t seed = 0; seed < 20; ++seed) {
        std::mt19937_64 random(seed);
        std::vector<double> waits(1500);
        for (const double& period : std::span(kSoundPeriods).first(tracks)) {
          const double phase = std::uniform_real_distribution(0.0, 1.0)(random);
          for (int frame = 0; double& wait : waits)
            wait = std::max(wait, wait_for_sound(frame++ / fps + phase, {&period, 1}, 0));
        }
        const double least = std::ranges::min(waits);
        const Verdict verdict =
            with_declared_delay(1500, [&](int frame) { return Sent{frame / fps, frame / fps, waits[frame] - least}; });
        EXPECT_LT(verdict.worst_live_ms, 4) << tracks << " " << fps << " " << seed;
      }
    }
  }
}

// As from ffmpeg -re, which polls every 10 ms.
TEST(DeclaredDelay, PicturesThatWaitForOneTrackOfSoundOnAJitteryPathAreAlignedTruly) {
  constexpr std::array kSoundPeriods{1024 / 48e3};
  for (uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    std::uniform_real_distribution polling(0.0, 0.01);
    const Verdict verdict = with_declared_delay(900, [&](int frame) {
      return Sent{frame / 30.0, frame / 30.0, wait_for_sound(frame / 30.0, kSoundPeriods, seed) + polling(random),
                  false, 1};
    });
    ASSERT_LT(verdict.worst_live_ms, to_ms(kHalfWindow)) << seed;
    ASSERT_GT(verdict.played_share, 0.9) << seed;
  }
}

TEST(DeclaredDelay, PicturesThatWaitForSoundAndThenForAPollAreAlignedTrulyInTheEnd) {
  for (const auto& [fps, sound_period] : {std::pair(60.0, 1536 / 48e3), {29.97, 1024 / 48e3}, {25.0, 1152 / 48e3}}) {
    for (uint64_t seed = 0; seed < 3; ++seed) {
      std::vector<double> waits(5000);
      for (int frame = 0; double& wait : waits) {
        const double capture = frame++ / fps + 0.0037 * static_cast<double>(seed);
        wait = wait_for_sound(capture, std::array{sound_period}, seed);
        wait += wait_for_sound(capture + wait, std::array{0.010137}, 0);
      }
      const double least = std::ranges::min(waits);
      const Verdict verdict = with_declared_delay(5000, [&waits, least, period = 1 / fps](int frame) {
        return Sent{frame * period, frame * period, waits[frame] - least, false, 1};
      });
      EXPECT_LT(verdict.worst_live_ms, 4) << fps << " " << seed;
      EXPECT_GT(verdict.live_share, 0.3) << fps << " " << seed;
    }
  }
}

TEST(DeclaredDelay, APathThatSlowsByLessThanPicturesWaitForSoundIsNotAlignedWrongly) {
  for (const double outage : {0.0, 60.0}) {
    for (const double step : {0.0, 0.005, 0.014}) {
      std::mt19937_64 random(1);
      const Verdict verdict = with_declared_delay(5400, [&](int frame) {
        const double stamp = frame / 29.97 + (frame > 2400 ? outage : 0);
        const double path = std::uniform_real_distribution(0.0, 0.001)(random) + (frame > 2400 ? step : 0);
        return Sent{stamp * (1 + 30e-6), stamp, wait_for_sound(stamp, std::array{1024 / 48e3}, 1) + path, true, 1};
      });
      EXPECT_LT(verdict.worst_live_ms, 4) << outage << " " << step;
      EXPECT_GT(verdict.played_share, 0.98) << outage << " " << step;
      EXPECT_TRUE(step > 0 || verdict.live_share > 0.85) << outage;
    }
  }
}

// Thirty frames a second, from a clock that is `drift` slow, with an outage after `before` seconds. What comes after
// that is later by `slower`, and by `wander` of the camera's own.
std::function<Sent(int)> around_an_outage(int before, double outage, double drift, double slower, double wander = 0) {
  return [=, random = std::mt19937_64(before)](int frame) mutable {
    const bool is_after = frame >= 30 * before;
    const double stamp = frame / 30.0 + (is_after ? outage : 0);
    const double jitter = std::uniform_real_distribution(0.0, 0.001)(random);
    return Sent{stamp * (1 + drift) + (is_after ? wander : 0), stamp, jitter + (is_after ? slower : 0)};
  };
}

TEST(DeclaredDelay, APathThatReturnsFromAnOutageALittleSlowerIsNotAlignedWrongly) {
  for (const int before : {10, 40}) {
    for (const double outage : {3.0, 12.0, 60.0, 600.0}) {
      for (const double drift : {-100e-6, 0.0, 40e-6, 1000e-6}) {
        for (const double slower : {0.0, 0.003, 0.005, 0.012}) {
          SCOPED_TRACE(fmt::format("{} s, out for {} s, drift {}, slower by {}", before, outage, drift, slower));
          const Verdict verdict = with_declared_delay(3000, around_an_outage(before, outage, drift, slower));
          EXPECT_LT(verdict.worst_live_ms, 4);
          EXPECT_TRUE(slower > 0 || verdict.played_share > 0.99) << verdict.played_share;
          EXPECT_TRUE(slower > 0 || verdict.live_share > (before == 10 ? 0.65 : 0.99)) << verdict.live_share;
        }
      }
    }
  }
}

TEST(DeclaredDelay, APathThatWasSlowerAfterAnOutageIsAlignedOnceItIsQuickAgain) {
  const auto slower = around_an_outage(40, 600, 0, 0.012);
  const auto quick = around_an_outage(40, 600, 0, 0);
  const Verdict verdict = with_declared_delay(3000, [&](int frame) { return (frame < 2100 ? slower : quick)(frame); });
  EXPECT_NEAR(verdict.live_share, 0.7, 0.01);
  EXPECT_LT(verdict.worst_unstated_ms, 2);
}

// Both give the same stamps at the same moments.
TEST(Twins, APathThatReturnsSlowerAndAClockThatWanderedInTheOutage) {
  const auto path = around_an_outage(40, 600, 0, 0.012);
  const auto clock = around_an_outage(40, 600, 0, 0, 0.012);
  for (const Verdict& verdict : {with_declared_delay(3000, path), with_declared_delay(3000, clock)}) {
    EXPECT_NEAR(verdict.live_share, 0.4, 1e-6);
    EXPECT_NEAR(verdict.played_share, 1, 1e-6);
    EXPECT_LT(verdict.worst_unstated_ms, 2);
  }
  expect_twins(with_declared_delay(3000, path), with_declared_delay(3000, clock));
  EXPECT_NEAR(with_hidden_drops(3000, clock).live_share, 1, 1e-6);
}

// After 10 s the stream stops for 9 s, and its stamps then start afresh.
Verdict around_a_reconnection(double later_phase, double slower) {
  return with_declared_delay(900, [=](int frame) {
    const double time = frame / 30.0;
    return frame < 300 ? Sent{time, time} : Sent{time + 9 + later_phase, time + 1000, slower};
  });
}

// Behind a relay, or over UDP, no round trip shows the difference.
TEST(Twins, AReconnectionOverASlowerPathAndACameraThatHasRestarted) {
  const Verdict restarted = around_a_reconnection(0.04, 0);
  expect_twins(restarted, around_a_reconnection(0, 0.04));
  EXPECT_GT(restarted.live_share, 0.95);
  EXPECT_LT(restarted.worst_live_ms, 1);
}

TEST(DeclaredDelay, DISABLED_ACameraOnAPathThatJittersBy25MsIsSoonAligned) {
  std::mt19937_64 random(1);
  const Verdict verdict = with_declared_delay(900, [&](int frame) {
    return Sent{frame / 30.0, frame / 30.0, std::uniform_real_distribution(0.0, 0.025)(random)};
  });
  EXPECT_GT(verdict.live_share, 0.5);
}

TEST(DeclaredDelay, APathThatCreepsMoreQuicklyThanAnyClockDriftsIsOnlyAssumed) {
  for (const double fps : {25.0, 30 / 1.001}) {
    for (const double creep : {600e-6, 1200e-6}) {
      const Verdict verdict =
          with_declared_delay(1500, [&](int at) { return Sent{at / fps, at / fps, at / fps * creep}; });
      EXPECT_LT(verdict.worst_live_ms, 4) << fps << " " << creep;
      EXPECT_LT(verdict.worst_unstated_ms, 2) << fps << " " << creep;
      EXPECT_GT(verdict.played_share, 0.99) << fps << " " << creep;
    }
  }
}

// The first camera's pictures all wait 3 ms longer than its declared delay allows for. The second exposes 3 ms later.
TEST(Twins, QuickestPicturesThatStillWaitedAndACameraThatExposesLater) {
  const auto with = [](double later_phase, double least_wait) {
    return with_declared_delay(900, [=](int frame) {
      const double stamp = frame / 30.0;
      return Sent{stamp + later_phase, stamp, least_wait + wait_for_sound(stamp, std::array{1024 / 48e3}, 1), false, 1};
    });
  };
  const Verdict healthy = with(0.003, 0);
  expect_twins(with(0, 0.003), healthy);
  EXPECT_GT(healthy.live_share, 0.8);
  EXPECT_LT(healthy.worst_unstated_ms, 2);
}

TEST(Twins, APathThatSlowsByAMillisecondAndACameraWhosePhaseMoves) {
  const auto with = [](double later_phase, double slower) {
    return with_declared_delay(1800, [=](int frame) {
      const double stamp = frame / 30.0;
      return frame < 600 ? Sent{stamp, stamp} : Sent{stamp + later_phase, stamp, slower};
    });
  };
  expect_twins(with(0, 0.001), with(0.001, 0));
  EXPECT_GT(with(0.001, 0).live_share, 0.95);
  EXPECT_LT(with(0, 0.001).worst_live_ms, 1.5);
}

// These give just what a healthy camera on a steady path does.
TEST(Twins, APathThatSlowsOnlyAsAClockWouldAndAHealthyCamera) {
  const Verdict healthy = with_declared_delay(3000, around_an_outage(40, 600, 0, 0));
  const Verdict cancelled = with_declared_delay(3000, around_an_outage(40, 600, 0, 0.012, -0.012));
  const Verdict drifting = with_declared_delay(3000, [](int at) { return Sent{at / 30.0 + at * 3e-6, at / 30.0}; });
  const Verdict creeping = with_declared_delay(3000, [](int at) { return Sent{at / 30.0, at / 30.0, at * 3e-6}; });
  for (const Verdict& verdict : {healthy, cancelled, drifting, creeping}) EXPECT_NEAR(verdict.live_share, 1, 1e-6);
  expect_twins(healthy, cancelled);
  expect_twins(drifting, creeping);
  for (const Verdict& verdict : {healthy, drifting}) EXPECT_LT(verdict.worst_live_ms, 1);
}

TEST(DeclaredDelay, ADropThatTheStampsHideShowsThoughPicturesWaitForSound) {
  constexpr std::array kSoundPeriods{1024 / 48e3};
  const Verdict verdict = with_hidden_drops(3600, [&](int frame) {
    const double capture = (frame + (frame > 1200 ? 1 : 0)) / 60.0;
    return Sent{capture, frame / 60.0, wait_for_sound(capture, kSoundPeriods, 0), false, 1};
  });
  EXPECT_LT(verdict.worst_live_ms, 4);
  EXPECT_GT(verdict.live_share, 0.8);
}

TEST(Retimer, LateStampsDoNotChangeThePeriod) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    std::mt19937_64 random(seed);
    std::uniform_real_distribution late(-0.004, 0.007);
    const Verdict verdict = with_declared_delay(3550, [&](int frame) {
      const bool busy = frame / 70 % 2 == 1;
      return Sent{frame / 60.0, frame / 60.0 + (busy ? std::max(late(random), 0.0) : 0), 0, true};
    });
    EXPECT_EQ(verdict.last_doubt, "") << seed;
    EXPECT_LT(verdict.worst_live_ms, 1) << seed;
  }
}

// The encoder runs for 15 ms at a time from its 4th second to its 14th, and stamps each frame when it gets to it.
Verdict with_a_starved_encoder(uint64_t seed, bool drops_a_frame) {
  constexpr int kFrames = 540;
  const auto host = must(RealHost::create());
  StampReader stamps(*host, true);
  Retimer retimer(stamps, {.rate = FrameRate{30, 1}});
  retimer.start_run(0);
  const MachineTime origin = host->now();
  const Duration time_of_day = read_clock(SenderClock::wall);
  std::mt19937_64 random(seed);
  std::deque<MachineTime> captures;
  Verdict verdict;
  Duration stamp{};
  Duration runs_until = 4s;
  for (int frame = 0; frame < kFrames; ++frame) {
    const Duration capture = from_seconds((frame + (drops_a_frame && frame > 250 ? 1 : 0)) / 30.0);
    captures.push_back(origin + capture);
    stamp = std::max<Duration>(stamp + 500us, capture + random() % 200 * 1us);
    while (stamp > runs_until && capture < 14s) {
      runs_until += 65ms + random() % 250'000 * 1us;
      stamp = std::max(stamp, runs_until - 15ms);
    }
    retimer.add({.timing = {.pts = TimelineTime(stamp), .stamp = {.reading = time_of_day + stamp}},
                 .arrival = {origin + stamp + 5ms},
                 .key = frame == 0});
    for (; const std::optional<TimedBundle> bundle = retimer.take(); captures.pop_front()) {
      const Captured& time = bundle->times.front();
      // The frame before a drop, if it is stamped just a period late, is the twin of the dropped one.
      const bool has_a_twin = drops_a_frame && captures.front() == origin + from_seconds(250 / 30.0);
      if (!time.doubt.empty() || has_a_twin) continue;
      verdict.live_share += 1.0 / kFrames;
      verdict.worst_live_ms = std::max(verdict.worst_live_ms, std::abs(to_ms(time.time - captures.front())));
    }
  }
  return verdict;
}

TEST(Retimer, FramesThatAStarvedEncoderStampsInBurstsKeepTheirTimes) {
  constexpr int kSeeds = 200;
  double live_share = 0;
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    const Verdict verdict = with_a_starved_encoder(seed, false);
    live_share += verdict.live_share / kSeeds;
    EXPECT_LT(verdict.worst_live_ms, 4) << seed;
    EXPECT_LT(with_a_starved_encoder(seed, true).worst_live_ms, 4) << seed;
  }
  EXPECT_GT(live_share, 0.99);
}

TEST(Retimer, AnEncoderThatIsStarvedFromItsFirstFrameKeepsItsRate) {
  const auto host = must(RealHost::create());
  for (uint64_t seed = 0; seed < 200; ++seed) {
    StampReader stamps(*host, true);
    Retimer retimer(stamps, {});
    retimer.start_run(0);
    const MachineTime origin = host->now();
    const Duration time_of_day = read_clock(SenderClock::wall);
    std::mt19937_64 random(seed);
    const std::optional<FrameRate> stated = seed % 2 == 0 ? std::optional(FrameRate{30, 1}) : std::nullopt;
    Duration stamp{};
    Duration runs_until{};
    for (int frame = 0; frame < 300; ++frame) {
      stamp = std::max<Duration>(stamp + 1ms + random() % 6000 * 1us, from_seconds(frame / 30.0));
      while (stamp > runs_until) {
        runs_until += 100ms + random() % 150'000 * 1us;
        stamp = std::max(stamp, runs_until - 40ms);
      }
      retimer.add({.timing = {.pts = TimelineTime(stamp), .stamp = {.reading = time_of_day + stamp}},
                   .arrival = {origin + stamp + 5ms},
                   .stated_rate = stated});
      ASSERT_FALSE(retimer.needs_new_rate()) << seed;
    }
    EXPECT_NEAR(1 / to_seconds(retimer.rate().period()), 30, stated ? 0.01 : 7) << seed;
  }
}

void expect_a_step_of_phase_to_be_followed(Duration period, Duration step) {
  const auto host = must(RealHost::create());
  StampReader stamps(*host, true);
  Retimer retimer(stamps, {});
  retimer.start_run(0);
  const MachineTime origin = host->now();
  const Duration time_of_day = read_clock(SenderClock::wall);
  int vouched_after_the_step = 0;
  for (int frame = 0; frame < 150; ++frame) {
    const Duration stamp = frame * period + (frame >= 50 ? step : 0ns) + frame * frame % 7 * 30us;
    retimer.add({.timing = {.pts = TimelineTime(stamp), .stamp = {.reading = time_of_day + stamp}},
                 .arrival = {origin + stamp + 20ms}});
    retimer.pause(period - 10ms);
    while (const std::optional<TimedBundle> bundle = retimer.take()) {
      const Duration captured = bundle->frames.front().timing.pts.time_since_epoch();
      if (!bundle->times.front().doubt.empty()) continue;
      ASSERT_LT(std::chrono::abs(bundle->times.front().time - origin - captured), 4ms) << frame;
      vouched_after_the_step += captured > 50 * period ? 1 : 0;
    }
  }
  EXPECT_GT(vouched_after_the_step, 90);
}

TEST(Retimer, ThePausesOfASlowCameraHideNoStepOfItsPhase) {
  for (const Duration period : {250ms, 2000ms}) expect_a_step_of_phase_to_be_followed(period, period / 3);
}

TEST(Retimer, NorDoesTheSlackOfItsPeriod) {
  expect_a_step_of_phase_to_be_followed(250ms, 10ms);
  expect_a_step_of_phase_to_be_followed(2000ms, 50ms);
}

// Ten minutes of stamps from the time of day. Both functions give seconds, from the frame's nominal time.
Verdict with_stamps(uint32_t fps, const std::function<double(double)>& camera_is_behind,
                    const std::function<double(double)>& stamp_is_late, bool prompt_stamps = false) {
  const auto host = must(RealHost::create());
  StampReader stamps(*host, true);
  Retimer retimer(stamps, {.rate = FrameRate{fps, 1}, .prompt_stamps = prompt_stamps});
  retimer.start_run(0);
  const MachineTime origin = host->now();
  const Duration time_of_day = read_clock(SenderClock::wall);
  std::mt19937_64 random(fps);
  std::deque<MachineTime> captures;
  Verdict verdict;
  const double frames = 600.0 * fps;
  for (int frame = 0; frame < frames; ++frame) {
    const double nominal = static_cast<double>(frame) / fps;
    const Duration capture = from_seconds(nominal + camera_is_behind(nominal));
    const Duration stamp = capture + from_seconds(stamp_is_late(nominal)) + random() % 200 * 1us;
    verdict.observed_ms.insert(verdict.observed_ms.end(), {to_ms(stamp), to_ms(stamp + 5ms)});
    captures.push_back(origin + capture);
    retimer.add({.timing = {.pts = TimelineTime(stamp), .stamp = {.reading = time_of_day + stamp}},
                 .arrival = {origin + stamp + 5ms}});
    for (; const std::optional<TimedBundle> bundle = retimer.take(); captures.pop_front()) {
      const Captured& time = bundle->times.front();
      if (!time.doubt.empty()) continue;
      const double off_ms = std::abs(to_ms(time.time - captures.front()));
      verdict.played_share += 1 / frames;
      verdict.worst_unstated_ms = std::max(verdict.worst_unstated_ms, off_ms - to_ms(time.error));
      if (!time.assumption.empty()) continue;
      verdict.live_share += 1 / frames;
      verdict.worst_live_ms = std::max(verdict.worst_live_ms, off_ms);
    }
  }
  return verdict;
}

double never(double /*time*/) { return 0; }

// Each pair gives the same stamps at the same moments.
TEST(Twins, ACameraThatFallsBehindItsPaceAndStampsThatBecomeLateAndStaySo) {
  const std::map<std::string, std::function<double(double)>> lags{
      {"a small step", [](double time) { return time > 60 ? 0.005 : 0; }},
      {"a step", [](double time) { return time > 60 ? 0.012 : 0; }},
      {"a ramp", [](double time) { return std::clamp((time - 60) * 1e-3, 0.0, 0.008); }},
      {"a steep ramp", [](double time) { return std::clamp((time - 60) * 4e-3, 0.0, 0.012); }},
      {"growth", [](double time) { return std::max((time - 60) * 300e-6, 0.0); }}};
  for (const uint32_t fps : {2, 5, 10, 25, 60}) {
    for (const auto& [name, lag] : lags) {
      SCOPED_TRACE(fmt::format("{} at {} fps", name, fps));
      for (const Verdict& verdict : {with_stamps(fps, lag, never), with_stamps(fps, never, lag)}) {
        EXPECT_LT(verdict.worst_live_ms, 4);
        EXPECT_LT(verdict.worst_unstated_ms, 2);
        EXPECT_NEAR(verdict.live_share, 0.11, 0.02);
        EXPECT_GT(verdict.played_share, 0.97);
      }
      EXPECT_GT(with_stamps(fps, lag, never, true).live_share, 0.97);
    }
  }
}

TEST(Twins, ACameraThatIsSlowerThanAnyCrystalAndStampsWhoseLatenessGrowsFromTheFirst) {
  const auto lag = [](double time) { return time * 1e-3; };
  for (const Verdict& verdict : {with_stamps(10, lag, never), with_stamps(10, never, lag)}) {
    EXPECT_LT(verdict.worst_live_ms, 4);
    EXPECT_LT(verdict.worst_unstated_ms, 2);
    EXPECT_GT(verdict.played_share, 0.99);
  }
}

// To doubt these would be to doubt every real camera, so the manual lists it as an assumption.
TEST(Twins, ACameraWithAnOrdinaryCrystalAndStampsWhoseLatenessAlwaysGrewAsSlowly) {
  const auto lag = [](double time) { return time * 100e-6; };
  EXPECT_GT(with_stamps(10, lag, never).live_share, 0.999);
  expect_twins(with_stamps(10, lag, never), with_stamps(10, never, lag));
}

TEST(Twins, ACameraThatDropsAFrameAndStampsThatStayAWholePeriodLate) {
  const auto lag = [](double time) { return time > 60 ? 0.1 : 0; };
  EXPECT_GT(with_stamps(10, lag, never).live_share, 0.999);
  expect_twins(with_stamps(10, lag, never), with_stamps(10, never, lag));
}

TEST(Retimer, OrdinaryCamerasStayAlignedThroughDriftDropsAndBusySpells) {
  for (const auto& [fps, drift] : {std::pair(10U, 300e-6), {25, -300e-6}, {30, 1100e-6}, {60, 0.0}, {60, 1200e-6}}) {
    std::mt19937_64 random(1);
    const auto behind = [period = 1.0 / fps, slow = drift](double time) {
      return (time + std::floor(time / 47) * period) * (1 + slow) - time + 0.001 * std::sin(time / 100);
    };
    const auto busy = [&](double time) {
      return std::fmod(time, 20) > 15 ? std::max(std::uniform_real_distribution(-0.004, 0.007)(random), 0.0) : 0;
    };
    const Verdict verdict = with_stamps(fps, behind, busy);
    EXPECT_GT(verdict.live_share, std::max(0.95, with_stamps(fps, behind, busy, true).live_share - 0.02))
        << fps << " " << drift;
    EXPECT_LT(verdict.worst_live_ms, 2) << fps << " " << drift;
  }
}

TEST(Retimer, StampsThatWereLateForAMinuteAreAlignedOnceTheyArePromptAgain) {
  for (const uint32_t fps : {5, 10, 60}) {
    const Verdict verdict = with_stamps(fps, never, [](double time) { return time > 60 && time < 120 ? 0.007 : 0; });
    EXPECT_NEAR(verdict.live_share, 0.9, 0.02) << fps;
    EXPECT_LT(verdict.worst_unstated_ms, 2) << fps;
  }
}

TEST(Cadence, ABusyMachineIsNoVariableRate) {
  std::mt19937_64 random(1);
  const Duration period = FrameRate().period();
  Cadence busy;
  Cadence varying;
  TimelineTime capture{};
  for (int frame = 0; frame < 200; ++frame) {
    busy.add(TimelineTime(frame * period + random() % 12000 * 1us));
    varying.add(capture += 10ms + random() % 20000 * 1us);
  }
  EXPECT_FALSE(busy.read(96, 0s).value_or(Cadence::Reading{}).steady);
  EXPECT_TRUE(busy.keeps_to(period, 96));
  EXPECT_FALSE(varying.keeps_to(period, 96));
}

TEST(Cadence, ABusyMachineProvesItsPeriodAndARateThatVariesAboutItDoesNot) {
  std::mt19937_64 random(1);
  std::uniform_real_distribution late_ms(-4.0, 10.0);
  const Duration period = FrameRate().period();
  Cadence busy;
  Cadence varying;
  for (int frame = 0; frame < 5000; ++frame) {
    busy.add(TimelineTime(frame * period + from_ms(std::max(late_ms(random), 0.0))));
    varying.add(TimelineTime(frame * period + from_ms(late_ms(random))));
    ASSERT_TRUE(frame < 96 || !varying.proves(period, 96)) << frame;
  }
  EXPECT_FALSE(busy.read(96, 0s).value_or(Cadence::Reading{}).steady);
  EXPECT_TRUE(busy.proves(period, 96));
}

TEST(Cadence, UnevenFirstFramesDoNotOverruleAStatedRate) {
  const std::array<std::optional<FrameRate>, 1> stated{FrameRate{60, 1}};
  EXPECT_EQ(nominal_rate(Cadence::Reading{.period = 12ms}, stated), stated[0]);
  EXPECT_EQ(nominal_rate(Cadence::Reading{.period = 20ms, .steady = true}, stated), (FrameRate{50, 1}));
}

TEST(StampSmoother, AShortChangeLeavesInTheStillAfterItUnlessItsStampsAreLate) {
  const auto doubted_of = [](const std::vector<Duration>& stamps, std::string_view Captured::* why = &Captured::doubt) {
    StampSmoother smoother(40ms);
    std::deque<Captured> out;
    const MachineTime origin(1h);
    for (int frame = -100; frame <= 0; ++frame) smoother.add({origin + frame * 40ms}, out);
    out.clear();
    for (const Duration stamp : stamps) smoother.add({origin + stamp}, out);
    smoother.pause(1600ms, out);
    EXPECT_EQ(out.size(), stamps.size());
    return std::ranges::count_if(out, [&](const Captured& time) { return !(time.*why).empty(); });
  };
  EXPECT_EQ(doubted_of({3000ms}), 0);
  EXPECT_EQ(doubted_of({3010ms, 3050ms, 3096ms, 3130ms}), 0);
  EXPECT_EQ(doubted_of({3000ms}, &Captured::assumption), 0);
  EXPECT_EQ(doubted_of({3010ms, 3050ms, 3096ms, 3130ms}, &Captured::assumption), 0);
  EXPECT_EQ(doubted_of({3010ms}), 0);
  EXPECT_EQ(doubted_of({3010ms}, &Captured::assumption), 1);
  std::vector<Duration> waking{3005ms};
  for (int frame = 1; frame < 20; ++frame) waking.emplace_back(3s + frame * 40ms);
  EXPECT_EQ(doubted_of(waking), 0);
  EXPECT_EQ(doubted_of(waking, &Captured::assumption), 1);
  EXPECT_EQ(doubted_of({3000ms, 3001ms, 3002ms}), 3);
}

TEST(StampSmoother, ALoneSlideOfASourceThatDriftsKeepsToItsMeasuredPeriod) {
  StampSmoother smoother(40ms);
  std::deque<Captured> out;
  const auto exposure = [](int frame) { return MachineTime(1h + frame * 40'012us); };
  for (int frame = 0; frame < 240; ++frame) smoother.add({exposure(frame)}, out);
  smoother.add({exposure(600)}, out);
  smoother.pause(200ms, out);
  ASSERT_EQ(out.size(), 241);
  EXPECT_EQ(out.back().time, exposure(600));
  EXPECT_TRUE(out.back().doubt.empty() && out.back().assumption.empty());
}

TEST(StampSmoother, ACameraThatLeavesOutManyFramesIsFollowed) {
  std::mt19937_64 random(1);
  const Duration period = FrameRate().period();
  StampSmoother smoother(period);
  std::deque<Captured> out;
  std::vector<MachineTime> captures{MachineTime(1h)};
  for (int frame = 0; frame < 1000; ++frame) {
    smoother.add({captures.back() + random() % 200 * 1us + (frame % 9 == 8 ? 5ms : 0ms)}, out);
    captures.push_back(captures.back() + period * static_cast<int64_t>(1 + random() % 3));
    ASSERT_LT(frame - std::ssize(out), 13);
  }
  for (size_t frame = 0; frame < out.size(); ++frame) {
    ASSERT_EQ(out[frame].doubt, "") << frame;
    ASSERT_LT(std::chrono::abs(out[frame].time - captures[frame]), 1ms) << frame;
  }
}

TEST(LatenessWatch, FramesWithNoTimeAreNoStillThatLateStampsCouldFollow) {
  constexpr FrameRate kRate{60, 1};
  LatenessWatch watch;
  watch.set_rate(kRate);
  const auto add = [&](int frame, Duration late) { return watch.add(MachineTime(1h) + kRate.period() * frame + late); };
  for (int frame = 0; frame < 360; ++frame) add(frame, 0ms);
  for (int frame = 360; frame < 368; ++frame) watch.pass_over({});
  for (int frame = 368; frame < 390; ++frame) EXPECT_GT(add(frame, 5ms), 4ms);
  for (int frame = 391; frame < 900; ++frame) ASSERT_LT(add(frame, 0ms), 1ms);
}

}  // namespace
}  // namespace framealign::media
