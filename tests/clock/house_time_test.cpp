#include <gmock/gmock.h>

#include "base/wire/bend_messages.h"
#include "base/wire/crystal_stamps.h"
#include "testbed/world/world.h"
#include "time/clock/ntp.h"
#include "time/clock/ntp_server.h"
#include "time/clock/probe_server.h"

namespace framealign {
namespace {

using testing::HasSubstr;

constexpr WallTime kNoon(500'004h);
constexpr uint16_t kNtpPort = 123;

// A machine with an NTP server of its own, which GNSS keeps to true time.
struct Site {
  Site(sim::World& world, const std::string& name, const sim::ComputerOptions& options)
      : computer(world.add_computer(name, options)),
        process(computer.start_process()),
        server(*process.open_datagrams({.bind = address()}, [this, &world](const Datagram& datagram) {
          const WallTime time = kNoon + world.now().time_since_epoch() + wrong_by;
          std::vector<std::byte> reply = ntp::answer_to(datagram.bytes, {time, time, stated_error, true});
          if (time - std::exchange(last_asked, time) < least_spacing) {
            reply[1] = std::byte{0};
            std::ranges::copy(bytes_of("RATE"), reply.begin() + 12);
          }
          datagram.reply(reply);
        })) {}

  Address address() const { return {computer.address().host, kNtpPort}; }
  void start_clock() {
    clock = *ClusterClock::start(process, {.own_node = computer.name(), .reference = {{address()}}});
  }

  sim::Computer& computer;
  sim::Process& process;
  Duration wrong_by{};
  std::optional<Duration> stated_error = 100us;
  Duration least_spacing = Duration::min();  // of the questions that it answers
  WallTime last_asked{};
  std::unique_ptr<DatagramSocket> server;
  std::unique_ptr<ClusterClock> clock;
};

struct TwoSites {
  explicit TwoSites(const sim::ComputerOptions& far_options = {.drift_ppm = 200}) : far(world, "far", far_options) {
    far.computer.up.delay = 45ms;
    far.computer.down.delay = 25ms;
    far.computer.up.congestion = far.computer.down.congestion = {.queue = 4ms, .loss = 0.02};
    venue.start_clock();
  }

  void start() {
    far.start_clock();
    far.clock->follow(view);
    world.run_for(4s);
  }
  // For what share of that span it is certified. It must never be so outside its bound.
  double certified_for(Duration span, Duration slack = {}) {
    double share = 0;
    for (Duration left = span; left > 0ns; left -= 50ms) {
      world.run_for(50ms);
      const ClockReading reading = far.clock->at(far.process.now()).value_or(ClockReading{});
      if (!reading.certified || testing::Test::HasFailure()) continue;
      EXPECT_LE(to_ms(abs(reading.estimate - line.at(venue.process.now()))), to_ms(reading.bound + slack));
      share += to_seconds(50ms) / to_seconds(span);
    }
    return std::round(share * 1e4) / 1e4;
  }

  sim::World world{1};
  Site venue{world, "venue", {.drift_ppm = -120}};
  Site far;
  std::vector<std::pair<MachineTime, uint64_t>> probes_heard;  // with their hashes
  Timebase line = Timebase::begin_era(1, 1, venue.process.now(), ClusterTime(1000h));
  View view{.conductor = "venue", .members = {{"venue", venue.computer.address()}}, .day = {{line.cluster, kNoon}}};
  ProbeServer probes{venue.process, 1};
  std::unique_ptr<DatagramSocket> socket =
      *venue.process.open_datagrams({.bind = venue.computer.address()}, [this](const Datagram& probe) {
        probes_heard.emplace_back(probe.received, hash_of(probe.bytes));
        probes.answer(probe, line, venue.clock->reference());
      });
};

struct HouseTimeTest : testing::Test, TwoSites {};

// Whatever the far site does, it does `lag` later than its twin, by a reference that is so far behind. Its path is
// that much quicker one way, and slower the other.
struct ReferenceTwin : TwoSites {
  explicit ReferenceTwin(Duration lag) : TwoSites({.clock_reads = MachineTime(1h - lag)}) {
    far.wrong_by = -lag;
    far.computer.up.delay -= lag;
    far.computer.down.delay += lag;
    far.computer.up.congestion = far.computer.down.congestion = {};
    world.run_for(lag);
    start();
    for (int step = 0; step < 600; ++step) {
      world.run_for(100ms);
      last = far.clock->at(far.process.now()).value_or(ClockReading{});
      readings.emplace_back(far.process.now(), last.estimate, last.bound, last.certified);
    }
  }
  Duration true_error() const { return last.estimate - line.at(venue.process.now()); }

  ClockReading last;
  std::vector<std::tuple<MachineTime, ClusterTime, Duration, bool>> readings;
};

TEST(HouseTimeTwins, AReferenceThatIsWrongFromTheStartAndALopsidedPath) {
  const ReferenceTwin lopsided(0ms);
  const ReferenceTwin wrong(10ms);
  ASSERT_GT(lopsided.probes_heard.size(), 60);
  EXPECT_TRUE(lopsided.probes_heard == wrong.probes_heard);
  EXPECT_TRUE(lopsided.readings == wrong.readings);
  EXPECT_NEAR(to_ms(lopsided.true_error()), 0, to_ms(lopsided.last.bound));
  EXPECT_NEAR(to_ms(wrong.true_error()), -10, 1);
  EXPECT_TRUE(wrong.last.certified);
  EXPECT_TRUE(wrong.last.is_declared);
}

// A prober that knows of no references takes whatever follows the crystal's stamps for a bend.
TEST_F(HouseTimeTest, AReferencesStampNeverTakesThePlaceOfABend) {
  world.run_for(2s);
  const size_t start = wire::encoded_size(TimeReply{}) + wire::encoded_size(CrystalStamps{});
  std::optional<BendAnswer> answer;
  const auto prober = *venue.process.open_datagrams(
      {}, [&](const Datagram& reply) { answer = wire::decode<BendAnswer>(reply.bytes.subspan(start)); });
  std::vector<std::byte> probe = wire::encode(TimeProbe{});
  wire::append(probe, BendQuestion{line.cluster});
  probe.resize(start + wire::encoded_size(BendAnswer{}));
  prober->send(venue.computer.address(), probe);
  world.run_for(1s);
  EXPECT_LT(answer.value_or(BendAnswer{}).bend, 0ns);
}

TEST_F(HouseTimeTest, NoReferenceIsBelievedUnlessTheSettingsNameIt) {
  far.wrong_by = 10ms;
  far.clock = *ClusterClock::start(far.process, {});
  far.clock->follow(view);
  EXPECT_EQ(certified_for(1min), 0);
}

TEST_F(HouseTimeTest, AFarSiteLocksThroughAnyAsymmetryAndAOneWayQueue) {
  far.wrong_by = 90us;
  start();
  EXPECT_EQ(certified_for(10min), 1);
  far.computer.up.congestion = {.floor = 30ms, .queue = 50ms};
  EXPECT_EQ(certified_for(3min), 1);
  far.computer.up.congestion = {};
  far.computer.up.delay = 20ms;
  EXPECT_EQ(certified_for(3min), 1);
  EXPECT_EQ(far.clock->report().problem, "");
  EXPECT_LT(far.clock->report().bound, 1500us);
  EXPECT_TRUE(far.clock->at(far.process.now()).value_or(ClockReading{}).is_declared);
}

TEST_F(HouseTimeTest, AReferenceThatTheRoundTripsRuleOutIsNamed) {
  far.wrong_by = 1s;
  start();
  EXPECT_EQ(certified_for(1min), 0);
  EXPECT_THAT(far.clock->report().problem, HasSubstr("disagrees with the round trips"));
}

TEST_F(HouseTimeTest, OneThatStepsWithinTheRoundTripIsNotFollowedAndIsBelievedOnceItIsBack) {
  start();
  for (Site* site : {&far, &venue}) {
    certified_for(1min);
    EXPECT_EQ(certified_for(10s), 1);
    site->wrong_by = 10ms;
    certified_for(5min);
    EXPECT_THAT(far.clock->report().problem, HasSubstr("disagrees with the round trips"));
    site->wrong_by = {};
  }
}

TEST_F(HouseTimeTest, OneThatCreepsIsCaughtWithinAMillisecondOrSo) {
  start();
  certified_for(30s);
  for (; far.wrong_by < 20ms; far.wrong_by += 20us) certified_for(1s, 1500us);
  EXPECT_THAT(far.clock->report().problem, HasSubstr("disagrees with the round trips"));
}

TEST_F(HouseTimeTest, OneThatIsUnlockedRoughOrMissingAtTheNodeIsNamed) {
  far.stated_error.reset();
  start();
  EXPECT_THAT(far.clock->report().problem, HasSubstr("locked to no source"));
  far.stated_error = 8ms;
  EXPECT_EQ(certified_for(20s), 0);
  EXPECT_THAT(far.clock->report().problem, HasSubstr("good only to 8."));
  venue.stated_error.reset();
  world.run_for(20s);
  far.stated_error = 100us;
  EXPECT_EQ(certified_for(20s), 0);
  EXPECT_THAT(far.clock->report().problem, HasSubstr("on each node too"));
}

TEST_F(HouseTimeTest, OneThatLimitsItsClientsIsAskedLessOften) {
  far.least_spacing = 1900ms;
  start();
  world.run_for(20s);
  EXPECT_EQ(certified_for(1min), 1);
  far.least_spacing = 1h;
  world.run_for(20s);
  EXPECT_THAT(far.clock->report().problem, HasSubstr("refuses this machine's questions"));
}

TEST(Ntp, AnOrphanedServerHasNoOutsideSource) {
  using namespace std::string_view_literals;
  for (const auto& [source, is_outside] : {std::pair("GPS\0"sv, true), {"LOOP", false}, {"\x7f\0\0\1"sv, false}}) {
    std::vector<std::byte> packet = ntp::answer_to(ntp::question(7), {kNoon, kNoon, 0ns, true});
    std::ranges::copy(bytes_of(source), packet.begin() + 12);
    EXPECT_EQ(ntp::read_answer(packet, 7, kNoon).value().has_outside_source, is_outside) << source;
  }
}

TEST(Ntp, ClientsAndActivePeersAreAnsweredButNoAnswerIs) {
  std::vector<int> modes;
  for (int mode = 0; mode < 8; ++mode) {
    std::vector<std::byte> packet = ntp::question(7);
    packet[0] = std::byte(0x20 | mode);
    const std::vector<std::byte> reply = ntp::answer_to(packet, {kNoon, kNoon, 0ns});
    modes.push_back(reply.empty() ? 0 : std::to_integer<int>(reply[0]) & 7);
  }
  EXPECT_THAT(modes, testing::ElementsAre(0, 2, 0, 4, 0, 0, 0, 0));
}

TEST_F(HouseTimeTest, AnAgentServesTheTimeOfDayAndSaysWhenItCannotVouchForIt) {
  far.stated_error.reset();
  start();
  const Address at{far.computer.address().host, kNtpPort + 1};
  const auto serving = *serve_ntp(far.process, at, *far.clock, view);
  std::optional<ntp::Answer> answer;
  const auto asker =
      *far.process.open_datagrams({}, [&](const Datagram& got) { answer = ntp::read_answer(got.bytes, 7, kNoon); });
  const auto ask = [&] {
    answer.reset();
    asker->send(at, ntp::question(7));
    EXPECT_TRUE(world.run_until([&] { return answer.has_value(); }, 1s));
    return answer.value_or(ntp::Answer{});
  };
  EXPECT_FALSE(ask().error);
  far.stated_error = 100us;
  world.run_for(10s);
  const ntp::Answer locked = ask();
  EXPECT_LE(abs(locked.sent - kNoon - (line.at(venue.process.now()) - line.cluster)), locked.error.value_or(0ns));
  EXPECT_FALSE(locked.has_outside_source);
}

}  // namespace
}  // namespace framealign
