// Encoders with clocks of their own, in virtual time.
#include <gmock/gmock.h>

#include <random>

#include "io/harness.h"
#include "media/common/frame_numbers.h"
#include "media/timing/exposure_picker.h"
#include "media/timing/retimer.h"
#include "media/timing/sound_timer.h"

namespace framealign::media {
namespace {

using namespace framealign::testing;
using ::testing::HasSubstr;

constexpr std::array kSources{TimeSource::pts, TimeSource::timecode, TimeSource::misb, TimeSource::rtcp};

constexpr WallTime kStart(1'799'500'000s);

struct Shot {
  int64_t number = 0;
  Duration at{};             // since the first
  Duration exposed_later{};  // than `at`
  Duration clock_ahead{};
  Duration delay = 100ms;
  bool is_sent = true;
  bool has_sei = true;
  bool is_locked = true;
  int32_t frames_a_label = 1;
  std::optional<Timecode> label;  // in place of one that counts from midnight
};

struct Fate {
  Duration at{};
  Duration off{};
  Captured verdict;

  bool is_live() const { return verdict.doubt.empty() && verdict.assumption.empty(); }
};

struct Fates {
  std::vector<Fate> all;
  size_t most_held = 0;                                                   // at once, after the first second
  std::vector<std::tuple<MachineTime, TimelineTime, WallTime>> observed;  // each arrival, with its PTS and its time

  // What is said of the frames in that span, once each. A live frame that is out of place counts as "wrong".
  std::set<std::string> between(Duration from, Duration until = Duration::max()) const {
    std::set<std::string> said;
    for (const auto& [at, off, verdict] : all) {
      if (at < from || at >= until) continue;
      const bool is_wrong = verdict.doubt.empty() && std::chrono::abs(off) > verdict.error + 300us;
      const std::string_view word = verdict.doubt.empty() ? verdict.assumption : verdict.doubt;
      said.emplace(is_wrong ? "wrong" : word);
    }
    return said;
  }
};
auto all_live() { return ::testing::ElementsAre(""); }
auto all_say(const char* words) { return ::testing::ElementsAre(HasSubstr(words)); }

Timecode label_of(WallTime time, FrameRate rate) {
  const std::string text = timecode_of(frame_number_at(time, rate), rate);
  const auto field = [&](size_t place) { return std::stoi(text.substr(3 * place)); };
  return {(field(0) * 60 + field(1)) * 60 + field(2), field(3), text[8] == ';'};
}

// The camera is genlocked to the time of day, and its path jitters by up to 8 ms.
Fates shoot(TimingOptions options, Duration length, const std::function<void(Shot&)>& spoil, FrameRate rate = {60, 1},
            WallTime start = kStart) {
  const auto host = must(RealHost::create());
  StampReader stamps(*host, false);
  const int64_t first = frame_number_at(start, rate);
  const MachineTime origin(1000h);
  stamps.follow({.at = origin, .day = time_of_frame(first, rate), .is_served = true});
  Retimer retimer(stamps, options);
  retimer.start_run(0);
  std::mt19937 random(1);
  Fates fates;
  size_t judged = 0;
  MachineTime now{};
  std::optional<Packet> last;
  for (int64_t number = 0; rate.period() * number < length; ++number) {
    const WallTime exposed = time_of_frame(first + number, rate);
    Shot shot{number, exposed - time_of_frame(first, rate)};
    spoil(shot);
    if (!shot.is_sent) continue;
    now = std::max(now, origin + shot.at + shot.exposed_later + shot.delay + 1us * static_cast<int>(random() % 8000));
    const Duration reads_later = shot.exposed_later + shot.clock_ahead;
    const WallTime read = exposed + reads_later;
    const bool is_pts = options.time_from == TimeSource::pts;
    Packet picture{.timing = {.pts = TimelineTime(1h + shot.at + (is_pts ? reads_later : 0ns)),
                              .stamp = {.reading = read.time_since_epoch(),
                                        .source = is_pts ? TimeSource::pts : TimeSource::rtcp}},
                   .arrival = {now},
                   .stated_rate = rate,
                   .key = number == 0};
    if (shot.has_sei) {
      Timecode label = shot.label.value_or(label_of(read, rate));
      label.frame /= shot.frames_a_label;
      picture.sei = {label, MisbTime{read.time_since_epoch(), shot.is_locked}};
    }
    if (stamps_jumped(std::exchange(last, picture).value_or(picture), picture, 200ms)) retimer.note_jump();
    retimer.add(picture);
    fates.observed.emplace_back(now, picture.timing.pts, read);
    fates.all.push_back({shot.at + shot.exposed_later});
    for (; const std::optional<TimedBundle> bundle = retimer.take();) {
      for (const Captured& time : bundle->times) {
        Fate& fate = fates.all.at(judged++);
        fate = {fate.at, time.time - origin - fate.at, time};
      }
    }
    if (shot.at > 1s) fates.most_held = std::max(fates.most_held, fates.all.size() - judged);
  }
  EXPECT_LT(fates.all.size() - judged, 3);
  fates.all.resize(judged);
  return fates;
}

TimingOptions by(TimeSource source, Duration clock_error = 1ms) {
  return {.time_from = source, .clock_error = clock_error, .daily_jam = 0h, .genlocked = true};
}

TEST(TimeFrom, EveryFrameIsLiveWhileThePathSlowsAndRecoversAndTheCameraDropsFrames) {
  for (const TimeSource source : kSources) {
    for (const FrameRate rate : {FrameRate{60, 1}, {25, 1}, {30000, 1001}}) {
      const Fates fates = shoot(
          by(source), 2min,
          [](Shot& shot) {
            if (shot.at > 20s && shot.at < 50s) shot.delay += 200ms;
            if (shot.at > 70s) shot.delay += std::min<Duration>((shot.at - 70s) / 20, 200ms);
            shot.is_sent = shot.number % 400 < 397;
          },
          rate);
      EXPECT_THAT(fates.between(0s), all_live()) << name_of(source) << rate.frames;
    }
  }
}

TEST(TimeFrom, TheDeclaredErrorIsInTheBoundAndTooMuchOfItJoinsNoGroup) {
  for (const TimeSource source : {TimeSource::pts, TimeSource::misb, TimeSource::rtcp}) {
    EXPECT_THAT(shoot(by(source, 2ms), 5s, [](Shot& shot) { shot.clock_ahead = 2ms; }).between(0s), all_live());
    EXPECT_THAT(shoot(by(source, 9ms), 5s, [](Shot& shot) { shot.clock_ahead = -9ms; }).between(0s),
                all_say("not known closely enough"));
  }
}

TEST(TimeFrom, AClockThatIsPlainlyWrongIsNamedAndBelievedOnceItIsSet) {
  const std::map<Duration, const char*> causes{{300ms, "in the future"},
                                               {37s, "in the future"},
                                               {1h, "another time zone"},
                                               {-330min, "another time zone"},
                                               {-7min, "far behind"}};
  for (const TimeSource source : kSources) {
    for (const auto& cause : causes) {
      const Fates fates = shoot(by(source), 30s, [&](Shot& shot) {
        if (shot.at < 20s) shot.clock_ahead = cause.first;
        if (shot.at > 5s) shot.delay += 400ms;
      });
      EXPECT_THAT(fates.between(0s, 20s), all_say(cause.second)) << name_of(source) << to_seconds(cause.first);
      EXPECT_THAT(fates.between(22s), all_live()) << name_of(source) << to_seconds(cause.first);
    }
  }
}

TEST(TimeFrom, AJumpOfEvenWholeFramesIsDoubtedUntilItIsUndone) {
  for (const TimeSource source : kSources) {
    for (const Duration jump : {FrameRate{}.period(), -FrameRate{}.period(), Duration(50ms), Duration(-2s)}) {
      const Fates fates = shoot(by(source), 60s, [&](Shot& shot) {
        if (shot.at > 20s && shot.at < 50s) shot.clock_ahead = jump;
        if (shot.at > 30s) shot.delay += 200ms;
      });
      SCOPED_TRACE(fmt::format("{} {}", name_of(source), to_ms(jump)));
      EXPECT_THAT(fates.between(0s, 20s), all_live());
      EXPECT_FALSE(fates.between(0s).contains("wrong"));
      EXPECT_THAT(fates.between(20'100ms, 50s), all_say("jumped"));
      EXPECT_THAT(fates.between(52s), all_live());
    }
  }
}

TEST(TimeFrom, AnEncoderThatEmptiesItsQueueByDroppingFramesComesBack) {
  const Fates fates = shoot(by(TimeSource::pts), 60s, [](Shot& shot) {
    if (shot.at > 10s && shot.at < 30s) shot.delay += 500ms;
    shot.is_sent = shot.at < 30s || shot.at > 30'500ms;
  });
  EXPECT_THAT(fates.between(37s), all_live());
}

TEST(TimeFrom, ADriftIsFoundThroughJitterAndAQueueThatDrainsIsForgiven) {
  for (const TimeSource source : {TimeSource::pts, TimeSource::misb, TimeSource::rtcp}) {
    for (const int64_t one_part_in : {5000, -5000, 1000, -1000}) {
      const Fates fates = shoot(by(source), 80s, [&](Shot& shot) { shot.clock_ahead = shot.at / one_part_in; });
      EXPECT_THAT(fates.between(25s), all_say("drifts")) << name_of(source) << one_part_in;
    }
    const Fates fates = shoot(by(source), 60s, [](Shot& shot) {
      if (shot.at > 10s && shot.at < 30s) shot.delay += (shot.at - 10s) / 100;
    });
    EXPECT_THAT(fates.between(36s), all_live());
  }
}

TEST(TimeFrom, AnHourOfJitterRaisesNoDoubt) {
  std::mt19937 random(2);
  std::exponential_distribution<double> queue(1 / 0.02);
  const Fates fates =
      shoot(by(TimeSource::rtcp, 200us), 1h, [&](Shot& shot) { shot.delay += from_seconds(queue(random)); }, {25, 1});
  EXPECT_THAT(fates.between(0s), all_live());
}

// So a steady lag is an assumption.
TEST(TimeFrom, AClockThatIsSteadilyBehindIsTheTwinOfASlowerEncoder) {
  for (const TimeSource source : kSources) {
    SCOPED_TRACE(name_of(source));
    const Fates slower = shoot(by(source), 30s, [](Shot& shot) { shot.delay += 50ms; });
    const Fates behind = shoot(by(source), 30s, [](Shot& shot) {
      shot.exposed_later = 50ms;  // three periods, so on the same beat
      shot.clock_ahead = -50ms;
    });
    EXPECT_TRUE(slower.observed == behind.observed);
    EXPECT_THAT(slower.between(0s), all_live());
    EXPECT_THAT(behind.between(0s), all_say("wrong"));
  }
}

TEST(TimeFrom, SenderReportsThatStepWithinTheClocksErrorHoldNoPictureBack) {
  const auto step = [](Shot& shot) { shot.clock_ahead = shot.at / 4s % 2 == 0 ? -4ms : 4ms; };
  const Fates fates = shoot(by(TimeSource::rtcp, 5ms), 20s, step, {30, 1});
  EXPECT_LE(fates.most_held, 1);
  EXPECT_THAT(fates.between(0s), all_say("not known closely enough"));
}

TEST(TimeFrom, NoOtherHostsClockIsBelievedUnasked) {
  const Fates fates = shoot({}, 9s, [](Shot& /*shot*/) {});
  EXPECT_TRUE(std::ranges::none_of(fates.all, &Fate::is_live));
}

TEST(TimeFrom, MisbSaysWhenItIsUnlockedAndMayCountFromTai) {
  const Fates fates = shoot(by(TimeSource::misb), 9s, [](Shot& shot) {
    shot.is_locked = shot.at < 4s || shot.at >= 6s;
    shot.clock_ahead = 28'999'918us + (shot.is_locked ? 0ms : -80ms);
  });
  EXPECT_THAT(fates.between(0s, 4s), all_live());
  EXPECT_THAT(fates.between(4s, 6s), all_say("not locked"));
  EXPECT_FALSE(fates.between(0s).contains("wrong"));
  EXPECT_THAT(fates.between(6100ms), all_live());
}

TEST(TimeFrom, MisbThatHasNeverStatedALockPlaysButJoinsNoGroupUntilItDoes) {
  const Fates fates = shoot(by(TimeSource::misb), 12s, [](Shot& shot) { shot.is_locked = shot.at >= 8s; });
  EXPECT_THAT(fates.between(0s, 8s), all_say("only assumed"));
  EXPECT_TRUE(std::ranges::all_of(fates.all, [](const Fate& fate) { return fate.verdict.doubt.empty(); }));
  EXPECT_THAT(fates.between(8s), all_live());
}

TEST(TimeFrom, AClockThatIsSetAsItFirstLocksIsBelievedFromThen) {
  for (const Duration ahead : {-80ms, 40ms}) {
    const Fates fates = shoot(by(TimeSource::misb), 14s, [&](Shot& shot) {
      shot.is_locked = shot.at >= 8s;
      shot.clock_ahead = shot.is_locked ? 0ms : ahead;
    });
    EXPECT_TRUE(std::ranges::none_of(fates.all, [](const Fate& fate) { return fate.at < 8s && fate.is_live(); }));
    EXPECT_FALSE(fates.between(8s).contains("wrong"));
    EXPECT_THAT(fates.between(10s), all_live());
  }
}

TEST(TimeFrom, PicturesWhoseSeiIsMissingOrDamagedKeepTheirTimes) {
  for (const TimeSource source : {TimeSource::timecode, TimeSource::misb}) {
    const Fates damaged = shoot(by(source), 9s, [](Shot& shot) {
      shot.has_sei = shot.number % 6 != 1;
      if (shot.number % 50 == 0) shot.clock_ahead = 50ms * (shot.number - 70);
    });
    EXPECT_THAT(damaged.between(0s), all_live()) << name_of(source);
    const Fates rare =
        shoot(by(source), 30s, [](Shot& shot) { shot.has_sei = shot.number % 50 == 0 && shot.at < 10s; }, {25, 1});
    EXPECT_THAT(rare.between(0s, 10s), all_live());
    EXPECT_THAT(rare.between(21s), all_say("the pictures carry no"));
  }
}

TEST(TimeFrom, APicturesBoundGrowsWithTheTimeSinceItsStreamLastGaveOne) {
  const Fates fates = shoot(by(TimeSource::misb), 12s, [](Shot& shot) { shot.has_sei = shot.at < 1s; });
  EXPECT_NEAR(to_ms(fates.all.back().verdict.error), 1 + 1.1, 0.05);
}

TEST(TimeFrom, ATimecodeMayCountPairsOfFrames) {
  for (const FrameRate rate : {FrameRate{50, 1}, {60000, 1001}}) {
    // Midnight falls elsewhere among the frames on each of these days.
    for (int day = 0; day < 7; ++day) {
      const auto label_pairs = [](Shot& shot) {
        shot.frames_a_label = 2;
        shot.is_sent = shot.number % 101 != 100;
      };
      const Fates fates = shoot(by(TimeSource::timecode), 9s, label_pairs, rate, kStart + 24h * day);
      EXPECT_THAT(fates.between(0s), all_live()) << rate.frames << " on day " << day;
    }
  }
}

// Such a camera takes its labels from the house's timecode, which counts at 29.97.
TEST(TimeFrom, APairsLabelIsTheOneThatACameraAtHalfTheRateHas) {
  const FrameRate rate{60000, 1001};
  const FrameRate half{30000, 1001};
  for (int day = 0; day < 20; ++day) {
    SeiStamper stamper(TimeSource::timecode, rate);
    const int64_t first = 2 * frame_number_at(kStart + 24h * day, half);
    Stamp stamp;
    WallTime exposed{};
    for (int64_t number = first; number < first + 120; ++number) {
      exposed = time_of_frame(number, rate);
      const Timecode label = label_of(time_of_frame(number / 2, half), half);
      stamp = stamper.add(TimelineTime(exposed - time_of_frame(first, rate)), {label}, exposed);
    }
    EXPECT_NEAR(to_ms(WallTime(stamp.reading) - exposed), 0, 0.01) << "on day " << day;
  }
}

TEST(TimeFrom, ADropFrameTimecodeJoinsGroupsOnlyByTheTimeAtWhichItWasSet) {
  const FrameRate rate{30000, 1001};
  const WallTime midnight = nearest_local_time(0s, kStart);
  // A generator that is set at 18:30 runs on through midnight.
  for (const Duration running : {Duration(99min), Duration(11h)}) {
    const WallTime start = midnight + 1110min + running;
    const int64_t counted = frame_number_at(start, rate) - frame_number_at(midnight + 1110min, rate);
    const auto set_in_the_evening = [&](Shot& shot) {
      const WallTime as_if_from_midnight = time_of_frame(frame_number_at(midnight, rate) + counted + shot.number, rate);
      Timecode& label = shot.label.emplace(label_of(as_if_from_midnight, rate));
      label.second = (label.second + 1110 * 60) % 86'400;
    };
    const auto fates_with = [&](std::optional<Duration> jam) {
      TimingOptions options = by(TimeSource::timecode);
      options.daily_jam = jam;
      return shoot(options, 9s, set_in_the_evening, rate, start).between(0s);
    };
    EXPECT_THAT(fates_with(1110min), all_live());
    EXPECT_THAT(fates_with(std::nullopt), all_say("--daily-jam"));
  }
}

TEST(TimeFrom, ATimecodeAloneIsOnlyRoughAndRoundedPtssAreRefused) {
  const auto not_genlocked = [](TimeSource source) {
    return shoot({.time_from = source, .clock_error = 1ms}, 5s, [](Shot& /*shot*/) {}).between(0s);
  };
  EXPECT_THAT(not_genlocked(TimeSource::timecode), all_say("only to a frame"));
  EXPECT_THAT(not_genlocked(TimeSource::pts), all_say("whole number of frames"));
}

TEST(ExposurePicker, TakesTheNearestTickUnlessTheLabelMayBeOfEither) {
  const MachineTime tick(1h);
  const auto picked = [&](Duration off, const HouseTime& house) {
    Captured labelled{.time = tick + off, .error = 4ms, .assumption = kRoughEncoderClock};
    pick_exposure(labelled, house, 20ms);
    return labelled;
  };
  const HouseTime anchored{.has_beat = true, .tick = tick - 200ms, .tick_spacing = 20ms};
  for (const Duration off : {-5ms, 0ms, 5ms}) {
    EXPECT_EQ(picked(off, anchored).time, tick);
    EXPECT_EQ(picked(off, anchored).assumption, "");
  }
  EXPECT_THAT(picked(7ms, anchored).doubt, HasSubstr("either of two"));
  EXPECT_EQ(picked(7ms, {.has_beat = true}).time, tick + 7ms);
  EXPECT_THAT(picked(7ms, {}).assumption, HasSubstr("no beat yet"));
}

}  // namespace
}  // namespace framealign::media
