// Agents, outputs and relays beside nodes that speak only protocol 2.
#include <gmock/gmock.h>

#include "base/wire/store_messages.h"
#include "cluster/links/placement.h"
#include "gateway/inner_host.h"
#include "node/relay/site_relay.h"
#include "show/rig.h"

namespace framealign::rig {
namespace {

// Makes a node agree on protocol 2 with its clients, and notes what they say that a real one would not know.
class EarlierHost final : public ForwardingHost {
 public:
  EarlierHost(Host& host, std::set<std::string>& unknown) : ForwardingHost(host), unknown_(unknown) {}

  Result<std::unique_ptr<Listener>> listen(const Address& at, Listener::Accept accept) override {
    return ForwardingHost::listen(at, [this, accept](std::unique_ptr<Link> link) -> Link::Handler* {
      Link::Handler* handler = accept(std::move(link));
      return handler != nullptr ? &filters_.emplace_back(*this, *handler) : nullptr;
    });
  }

  size_t claims = 0;

 private:
  struct Filter final : Link::Handler {
    Filter(EarlierHost& host, Link::Handler& next) : host(host), next(next) {}
    void on_closed(const std::string& reason) override { next.on_closed(reason); }
    void on_message(Message& message) override {
      const auto type = static_cast<MessageType>(message.type);
      std::vector<std::byte> body;
      if (type == Hello::kType) {
        Hello hello = read_hello(message).value();
        if (hello.purpose != Purpose::conduct) hello.newest_version = kOldestVersion;
        hello.wants_lane = false;
        message.body = body = wire::encode(hello);
      } else if (type == Claim::kType) {
        Claim claim = wire::decode<Claim>(message.body).value();
        ++host.claims;
        claim.standby = false;
        message.body = body = wire::encode(claim);
      } else if (type == Subscribe::kType && wire::decode<Subscribe>(message.body).value().relayed) {
        host.unknown_.insert("a relayed subscription");
      } else if (type == RelayReport::kType) {
        host.unknown_.insert("a relay's report");
      } else if (type == FollowCatalog::kType) {
        const FollowCatalog request = wire::decode<FollowCatalog>(message.body).value();
        const auto is_new = [](RecordKind kind) { return kind > RecordKind::hold_closure; };
        if (!request.as_node && std::ranges::any_of(request.kinds, is_new)) host.unknown_.insert("a kind of record");
      }
      next.on_message(message);
    }

    EarlierHost& host;
    Link::Handler& next;
  };

  std::set<std::string>& unknown_;
  std::deque<Filter> filters_;
};

class EarlierNodes : public testing::TestWithParam<size_t> {
 protected:
  void downgrade(size_t nodes) {
    for (size_t seat = 0; seat < nodes; ++seat) {
      rig.seats[seat].disguise = [this](Host& process) -> Host& { return hosts.emplace_back(process, unknown); };
      restart(seat);
    }
  }

  void restart(size_t seat) {
    rig.seats[seat].computer->lose_power();
    rig.start_node(seat);
    rig.world.run_for(4s);
  }

  Machine& add_standby() {
    Machine& standby = rig.add_machine();
    standby.agent->stand_by_for({"camera"});
    rig.world.run_for(5s);
    return standby;
  }

  static bool plays(const Viewer& viewer, const Machine& machine) {
    const auto has_one = [](const Group& group) { return !group.frames.empty(); };
    const auto last = std::ranges::find_if(viewer.groups.rbegin(), viewer.groups.rend(), has_one);
    return last != viewer.groups.rend() && machine.taken.contains(last->frames.front().header.position());
  }

  std::set<std::string> unknown;
  std::deque<EarlierHost> hosts;
  Rig rig;
};

TEST_P(EarlierNodes, AStandbyWaitsQuietlyAndTakesOverAsASpare) {
  downgrade(GetParam());
  Machine& first = rig.on_air(rig.add_machine());
  const Machine& second = add_standby();
  const Viewer& viewer = rig.add_viewer({});
  const size_t claims = hosts.front().claims;
  rig.world.run_for(5s);
  EXPECT_LT(hosts.front().claims - claims, 50U);
  EXPECT_TRUE(plays(viewer, first));
  EXPECT_TRUE(second.taken.empty());
  EXPECT_GT(second.saved_off_air, 400U);

  first.computer.cut_off();
  rig.world.run_for(8s);
  EXPECT_TRUE(plays(viewer, second));
}

TEST_P(EarlierNodes, ASpareBecomesAStandbyOnceTheyAreUpgraded) {
  downgrade(GetParam());
  Machine& first = rig.on_air(rig.add_machine());
  const Machine& second = add_standby();
  for (size_t seat = 0; seat < GetParam(); ++seat) {
    rig.seats[seat].disguise = std::identity();
    restart(seat);
  }
  const Viewer& viewer = rig.add_viewer({});
  rig.world.run_for(4s);
  EXPECT_TRUE(plays(viewer, first));
  first.computer.cut_off();
  rig.world.run_for(3s);
  EXPECT_TRUE(plays(viewer, second));
  EXPECT_EQ(rig.world.count_of("standby_took_over"), 1U);
}

TEST_P(EarlierNodes, AHotCameraPlaysAndIsRelayedByNoneOfThem) {
  for (const char* name : {"fourth", "fifth", "sixth"}) rig.add_node(name);
  downgrade(2 * GetParam());
  Machine& machine = rig.add_machine();
  machine.frame_bytes = 125'000;
  rig.on_air(machine);
  std::vector<const Viewer*> viewers(40);
  std::ranges::generate(viewers, [&] { return &rig.add_viewer({}); });
  rig.world.run_for(8s);
  EXPECT_THAT(unknown, testing::IsEmpty());
  for (const Viewer* viewer : viewers) {
    EXPECT_GT(viewer->frames(), 300U);
    for (const GapReason reason : {GapReason::late, GapReason::missed, GapReason::slow_output, GapReason::shed})
      EXPECT_EQ(viewer->gapped(reason), 0U);
  }
}

TEST_P(EarlierNodes, ASiteRelayServesAndSendsThemNoReport) {
  downgrade(GetParam());
  const Machine& machine = rig.on_air(rig.add_machine());
  sim::Computer& computer = rig.world.add_computer("relay");
  const auto relay = SiteRelay::start(computer.start_process(),
                                      {"relay", {computer.address()}, {}, {rig.seats[0].computer->address()}});
  ASSERT_TRUE(relay);
  const Viewer& viewer = rig.add_viewer({.relays = {{computer.address()}}});
  rig.world.run_for(5s);
  EXPECT_TRUE(plays(viewer, machine));
  EXPECT_THAT(unknown, testing::IsEmpty());
}

TEST_P(EarlierNodes, ACompleteOutputAsksThemOfNoArchive) {
  downgrade(GetParam());
  const Machine& machine = rig.on_air(rig.add_machine());
  const Viewer& viewer = rig.add_viewer({.mode = OutputMode::complete});
  rig.world.run_for(8s);
  EXPECT_TRUE(plays(viewer, machine));
  EXPECT_THAT(unknown, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(OfThree, EarlierNodes, testing::Values(1, 2, 3));

TEST(InnerHost, AnswersAsItsHostDoes) {
  struct Secretive final : ForwardingHost {
    using ForwardingHost::ForwardingHost;
    uint64_t secret_random() override { return 7; }
  };
  sim::World world(1);
  Secretive host(world.add_computer("gateway").start_process());
  InnerHost inner(host);
  EXPECT_NE(inner.boot_id(), 0U);
  EXPECT_EQ(inner.boot_id(), host.boot_id());
  EXPECT_EQ(inner.secret_random(), 7U);
}

}  // namespace
}  // namespace framealign::rig
