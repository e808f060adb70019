// A Lookup of a saved frame is never told that it is not held.
#include <gmock/gmock.h>

#include "base/core/limits.h"
#include "base/wire/group_messages.h"
#include "show/gateways.h"

namespace framealign::rig {
namespace {

class Asker : public Link::Handler {
 public:
  Asker(Host& host, const Address& to, Purpose purpose) : link(host.connect(to, *this)) {
    wire::send(*link, Hello{.purpose = purpose, .name = "asker"});
    if (purpose == Purpose::watch) wire::send(*link, Watch{.delay = kDefaultDelay, .patience = Watch::kUsualPatience});
  }

  std::unique_ptr<Link> link;
  std::vector<bool> held;

 private:
  void on_message(Message& message) override {
    if (message.type == static_cast<uint8_t>(Found::kType))
      held.push_back(wire::decode<Found>(message.body).value_or(Found{}).held);
  }
  void on_closed(const std::string& reason) override { ADD_FAILURE() << reason; }
};

class LookupTest : public testing::Test, protected Rig {
 protected:
  LookupTest() {
    world.run_for(3s);
    const Bytes payload = Bytes::stand_in(bytes_of("large"), kMaxFrameBytes);
    const ClusterTime now = seats[0].node->report().now;
    EntryHeader header{.run = request_.run, .bundle_time = now, .instant = now};
    header.hash = hash_of(payload.view());
    header.era = seats[0].node->report().view.era;
    for (const size_t holder : {0UL, 1UL}) {
      Caller& writer = call_node({.purpose = Purpose::repair, .name = "writer"}, seats[holder].computer->address());
      wire::send(*writer.link, Claim{.camera = request_.camera});
      wire::send(*writer.link, Put{.live = false, .header = header}, payload);
    }
    world.run_for(3s);
  }

  void expect_all_open_lookups_get_it(const Address& address, Purpose purpose) {
    sim::Computer& client = world.add_computer("client");
    client.set_link_mbps(1000);
    Asker asker(client.start_process(), address, purpose);
    for (size_t count = 0; count < kMaxOpenLookups; ++count) wire::send(*asker.link, request_);
    for (int beat = 0; beat < 1000; ++beat) {
      wire::send(*asker.link, Heartbeat{});
      world.run_for(10ms);
    }
    EXPECT_EQ(asker.held, std::vector(kMaxOpenLookups, true));
  }

  Lookup request_{.camera = "still", .run = first_run_of(1)};
  GatewaySite site_{*this, "gateway"};
};

TEST_F(LookupTest, NotByANodeThatIsAskedForTheLargestFramesAtOnce) {
  expect_all_open_lookups_get_it(seats[0].computer->address(), Purpose::read);
}

TEST_F(LookupTest, NorByAGateway) { expect_all_open_lookups_get_it(site_.address(), Purpose::watch); }

TEST_F(LookupTest, NorWhileBothHoldersAreAway) {
  Asker asker(world.add_computer("client").start_process(), site_.address(), Purpose::watch);
  for (const size_t holder : {0UL, 1UL}) seats[holder].computer->lose_power();
  wire::send(*asker.link, request_);
  world.run_for(12s);
  start_node(0);
  world.run_for(12s);
  EXPECT_THAT(asker.held, testing::ElementsAre(true));
}

}  // namespace
}  // namespace framealign::rig
