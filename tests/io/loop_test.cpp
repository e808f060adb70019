#include <gmock/gmock.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "io/harness.h"

namespace framealign::testing {
namespace {

using ::testing::ElementsAre;

struct SteppedClocks final : Clocks {
  MachineTime machine_time(Duration raw) const override { return MachineTime(raw + step.load()); }
  WallTime wall_time(Duration raw) const override { return WallTime(raw + 1000h); }
  std::atomic<Duration> step{5h};
};

TEST(Timers, FireInOrderNeverEarlyAndOnlyOnce) {
  const auto host = must(RealHost::create({.coalesce = 2ms}));
  std::vector<int> fired;
  std::vector<std::unique_ptr<Timer>> timers;
  const MachineTime start = host->now();
  for (const int ms : {30, 5, 12, 20, 25}) {
    timers.push_back(host->make_timer([&, ms] {
      EXPECT_GE(host->now(), start + ms * 1ms);
      fired.push_back(ms);
      if (ms == 5) timers[2].reset();
      if (ms == 20) timers[3].reset();
    }));
    timers.back()->set(start);
    timers.back()->set(start + ms * 1ms);
  }
  timers[4]->cancel();
  host->run_until(start + 60ms);
  EXPECT_THAT(fired, ElementsAre(5, 20, 30));
}

TEST(Timers, OneThatIsAlwaysDueDoesNotStarveAnother) {
  const auto host = must(RealHost::create());
  std::unique_ptr<Timer> greedy;
  greedy = host->make_timer([&] { greedy->set({}); });
  greedy->set({});
  bool fired = false;
  const auto other = host->make_timer([&] { fired = true; });
  other->set(host->now() + 2ms);
  EXPECT_TRUE(host->run_until([&] { return fired; }, host->now() + kPatience));
}

TEST(Timers, AChainOfThemCannotKeepTheLoop) {
  const auto host = must(RealHost::create());
  int fired = 0;
  std::unique_ptr<Timer> timer = host->make_timer([&] {
    ++fired;
    timer->set(host->now() - 1s);
  });
  timer->set(host->now() - 1s);
  host->run_until(host->now());
  EXPECT_EQ(fired, 1);
  host->run_until(host->now());
  EXPECT_EQ(fired, 2);
}

TEST(Timers, FollowAnInjectedClockThroughAStep) {
  const auto clocks = std::make_shared<SteppedClocks>();
  const auto host = must(RealHost::create({.clocks = clocks}));
  EXPECT_GT(host->now(), MachineTime(raw_now() + 4h));
  const auto timer = host->make_timer([&] { host->stop(); });
  const MachineTime due = host->now() + 1h;
  timer->set(due);
  const std::jthread stepper([&] {
    std::this_thread::sleep_for(20ms);
    clocks->step = 6h;
  });
  host->run();
  EXPECT_GE(host->now(), due);
}

TEST(Loop, TakesWorkAndAStopFromAnotherThread) {
  const auto host = must(RealHost::create());
  std::thread::id ran_on;
  const std::jthread other([&] {
    host->post([&] {
      ran_on = std::this_thread::get_id();
      host->count("posted");
      std::jthread([&] { host->stop(); });
    });
  });
  host->run();
  EXPECT_EQ(ran_on, std::this_thread::get_id());
  EXPECT_EQ(host->counters().at("posted"), 1);
}

TEST(Loop, CatchesSignals) {
  const auto host = must(RealHost::create());
  int caught = 0;
  const auto watch = host->watch_signals({SIGUSR1}, [&](int signal) { caught = signal; });
  ASSERT_EQ(raise(SIGUSR1), 0);
  EXPECT_TRUE(host->run_until([&] { return caught == SIGUSR1; }, host->now() + kPatience));
}

TEST(Loop, WatchesADescriptorForAsLongAsItCanBeRead) {
  const auto host = must(RealHost::create());
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const Descriptor in(ends[0]);
  const Descriptor out(ends[1]);
  std::string text;
  const auto watch = must(host->watch_readable(in.get(), [&] {
    char letter = 0;
    ASSERT_EQ(read(in.get(), &letter, 1), 1);
    text += letter;
  }));
  ASSERT_EQ(write(out.get(), "abc", 3), 3);
  EXPECT_TRUE(host->run_until([&] { return text == "abc"; }, host->now() + kPatience));
}

TEST(Datagrams, AreStampedOnArrivalByTheInjectedClockAndCanBeAnswered) {
  const auto host = must(RealHost::create({.clocks = std::make_shared<SteppedClocks>()}));
  const Address address = free_address();
  MachineTime stamp{};
  const auto server = must(host->open_datagrams({address}, [&](const Datagram& datagram) {
    stamp = datagram.received;
    datagram.reply(bytes_of("re: " + text_of(datagram.bytes)));
  }));
  std::string answer;
  const auto client =
      must(host->open_datagrams({.dscp = 46}, [&](const Datagram& datagram) { answer = text_of(datagram.bytes); }));
  client->send({"localhost", address.port}, bytes_of("by name"));
  ASSERT_TRUE(run_until({host.get()}, [&] { return answer == "re: by name"; }));

  std::this_thread::sleep_for(100ms);  // the kernel turns stamping on in the background
  const MachineTime before = host->now();
  client->send(address, bytes_of("probe"));
  std::this_thread::sleep_for(300ms);
  const MachineTime read_at = host->now();
  ASSERT_TRUE(run_until({host.get()}, [&] { return answer == "re: probe"; }));
  EXPECT_GE(stamp, before);
  EXPECT_LT(stamp, read_at - 100ms);
}

}  // namespace
}  // namespace framealign::testing
