#include <gtest/gtest.h>

#include "testbed/world/world.h"

namespace framealign::sim {
namespace {

// When each thing came from `a` to `b`, over a path with jitter and loss.
struct Watched : Link::Handler {
  explicit Watched(uint64_t seed) : world(seed) {
    a.up.jitter = 2ms;
    a.up.congestion.loss = 0.1;
  }
  void on_message(Message& /*message*/) override { arrivals.push_back(world.now()); }
  void on_closed(const std::string& /*reason*/) override {}

  std::vector<TrueTime> run(const std::function<void()>& meanwhile) {
    std::unique_ptr<Link> accepted;
    const auto listener = *serving.listen(b.address(), [&](std::unique_ptr<Link> link) {
      accepted = std::move(link);
      return this;
    });
    const auto port =
        *serving.open_datagrams({.bind = b.address()}, [&](const Datagram&) { arrivals.push_back(world.now()); });
    meanwhile();
    const auto link = calling.connect(b.address(), *this);
    const auto prober = *calling.open_datagrams({}, [](const Datagram&) {});
    for (int round = 0; round < 50; ++round) {
      link->send(1, bytes_of("body"), {});
      prober->send(b.address(), bytes_of("probe"));
      meanwhile();
      world.run_for(100ms);
    }
    return arrivals;
  }

  World world;
  Computer& a = world.add_computer("a");
  Computer& b = world.add_computer("b");
  Process& calling = a.start_process();
  Process& serving = b.start_process();
  std::vector<TrueTime> arrivals;
};

TEST(RandomStreams, OtherTrafficChangesNoDrawOfALink) {
  const std::vector<TrueTime> alone = Watched(1).run([] {});
  ASSERT_GT(alone.size(), 80U);
  EXPECT_NE(Watched(2).run([] {}), alone);

  Watched busy(1);
  const Computer& third = busy.world.add_computer("c");
  const auto stray = *busy.calling.open_datagrams({}, [](const Datagram&) {});
  std::unique_ptr<Link> refused;
  const auto other_work = [&] {
    busy.calling.random();
    stray->send(third.address(), bytes_of("probe"));
    refused = busy.calling.connect(third.address(), busy);
  };
  EXPECT_EQ(busy.run(other_work), alone);
}

TEST(RandomStreams, ARestartedProcessDrawsAnew) {
  World world;
  Computer& computer = world.add_computer("a");
  const uint64_t first = computer.start_process().random();
  EXPECT_NE(computer.start_process().random(), first);
  EXPECT_NE(world.add_computer("b").start_process().random(), first);
}

}  // namespace
}  // namespace framealign::sim
