#include <gtest/gtest.h>

#include "base/core/forwarding_host.h"
#include "ledger/reading.h"

namespace framealign::rig {
namespace {

struct StrainedHost final : ForwardingHost {
  using ForwardingHost::ForwardingHost;
  Strain strain() const override { return felt.value_or(ForwardingHost::strain()); }
  std::optional<Strain> felt;
};

// A recorder shares a machine with a live output, and the node that sends that output the camera runs short of CPU.
class BusyHolder : public testing::Test {
 protected:
  static constexpr uint64_t kEntriesAtOnce = 20;

  BusyHolder() {
    for (size_t seat = 0; seat < rig.seats.size(); ++seat) {
      rig.seats[seat].disguise = [this](Host& process) -> Host& { return hosts.emplace_back(process); };
      rig.seats[seat].computer->lose_power();
      rig.start_node(seat);
    }
    machine = &rig.on_air(rig.add_machine());
    reading.emplace(rig, rig.add_viewer({.delay = 600ms}).computer);
    rig.world.run_for(12s);
    reading->list({{"camera"}});
    while (rig.seats.at(source).node->streams_served() == 0) ++source;
  }

  void fetch(uint64_t first) {
    reading->reader->fetch("camera", {machine->saved.back().run, first, first + kEntriesAtOnce},
                           [this](const std::vector<Entry>& entries) { fetched += entries.size(); });
  }

  // They are all on disk by now, and it asks for two fetches at a time.
  double seconds_to_fetch_eight_seconds() {
    const TrueTime began = rig.world.now();
    fetched = 0;
    for (uint64_t first = 0; first < 400; first += 2 * kEntriesAtOnce) {
      fetch(first);
      fetch(first + kEntriesAtOnce);
      EXPECT_TRUE(rig.world.run_until([&] { return fetched == first + (2 * kEntriesAtOnce); }, 1min));
    }
    return to_seconds(rig.world.now() - began);
  }

  std::deque<StrainedHost> hosts;
  Rig rig;
  Machine* machine = nullptr;
  std::optional<Reading> reading;
  size_t source = 0;
  uint64_t fetched = 0;
};

TEST_F(BusyHolder, ARecorderReadsFromTheOtherWhileItPutsFetchesOff) {
  hosts[source].felt = Strain{.backlog = 30ms, .idle = hosts[source].strain().idle};
  rig.world.run_for(1s);
  ASSERT_GE(rig.seats[source].node->report().store.relief, Relief::history);
  EXPECT_LT(seconds_to_fetch_eight_seconds(), 0.1);
}

TEST_F(BusyHolder, TheLiveOutputDoesNotBlameTheRecorderForIt) {
  for (int fit = 0; fit < 10; ++fit) {
    fetch(0);
    hosts[source].felt = Strain{.idle = hosts[source].strain().idle, .handed_off = 100ms};
    rig.world.run_for(230ms);
    hosts[source].felt.reset();
    rig.world.run_for(2ms);
  }
  rig.world.run_for(500ms);
  EXPECT_LT(seconds_to_fetch_eight_seconds(), 0.5);
}

}  // namespace
}  // namespace framealign::rig
