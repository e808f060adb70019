#include <gmock/gmock.h>

#include "base/wire/group_messages.h"
#include "node/server/routes.h"
#include "show/rig.h"

namespace framealign::rig {
namespace {

// A live plain client that stays connected, and takes groups only when told to.
class Dawdler : public Link::Handler {
 public:
  Dawdler(Host& host, const Address& node)
      : link(host.connect(node, *this)), heartbeats_(host, 250ms, [this] { wire::send(*link, Heartbeat{}); }) {
    wire::send(*link, Hello{.purpose = Purpose::watch, .name = "dawdler"});
    wire::send(*link, Watch{.cameras = {"camera"}, .delay = kDefaultDelay});
  }

  void take_groups(bool wanted) {
    if (!std::exchange(taking_, wanted) && wanted) wire::send(*link, Ready{});
  }

  std::unique_ptr<Link> link;
  std::map<std::string, std::map<uint64_t, int>> mentions;  // of each camera's frames
  std::vector<uint64_t> numbers;
  uint64_t last_released = 0;
  size_t called_late = 0;

 private:
  void on_message(Message& message) override {
    if (message.type == static_cast<uint8_t>(GroupFrame::kType)) {
      const GroupFrame frame = wire::decode<GroupFrame>(message.body).value_or(GroupFrame{});
      ++mentions[frame.camera][frame.header.seq];
      if (frame.camera == "camera") last_released = frame.header.seq;
    } else if (message.type == static_cast<uint8_t>(GroupSeal::kType)) {
      take(wire::decode<GroupSeal>(message.body).value_or(GroupSeal{}));
    }
  }

  void take(const GroupSeal& seal) {
    numbers.push_back(seal.number);
    for (const NamedGap& gap : seal.gaps) {
      for (uint64_t seq = gap.first_seq; seq <= gap.last_seq; ++seq) ++mentions[gap.camera][seq];
      called_late += gap.reason == GapReason::late ? 1 : 0;
    }
    if (taking_) wire::send(*link, Ready{});
  }

  void on_closed(const std::string& reason) override { ADD_FAILURE() << reason; }

  bool taking_ = false;
  Ticker heartbeats_;
};

TEST(StalledClient, CostsItsNodeNoFramesAndThenCarriesOn) {
  Rig rig;
  const Machine& machine = rig.on_air(rig.add_machine());
  rig.on_air(rig.add_machine("other"));
  Dawdler client(rig.world.add_computer("client").start_process(), rig.seats[0].computer->address());
  const auto sent_by_stores = [&] {
    uint64_t bytes = 0;
    for (const Rig::Seat& seat : rig.seats) bytes += seat.node->report().store.sent_bytes;
    return bytes;
  };
  client.take_groups(true);
  rig.world.run_for(3s);
  client.take_groups(false);
  rig.world.run_for(3s);
  wire::send(*client.link, ChangeCameras{.add = {"other"}});
  rig.world.run_for(3s);
  const uint64_t before = sent_by_stores();
  rig.world.run_for(20s);
  EXPECT_EQ(sent_by_stores(), before);

  client.take_groups(true);
  rig.world.run_for(3s);
  EXPECT_GT(client.last_released + 75, machine.saved.back().index);
  EXPECT_GT(client.mentions["camera"].size(), 30 * 50);
  for (const char* camera : {"camera", "other"}) {
    const std::map<uint64_t, int>& seen = client.mentions[camera];
    ASSERT_GT(seen.size(), 100);
    EXPECT_EQ(seen.rbegin()->first - seen.begin()->first + 1, seen.size());
    EXPECT_THAT(seen, testing::Each(testing::Pair(testing::_, 1)));
  }
  EXPECT_EQ(client.numbers.back() + 1, client.numbers.size());
  EXPECT_EQ(client.called_late, 0);
}

struct Keeper : Link::Handler {
  void on_message(Message& message) override { kept = std::move(message.payload); }
  void on_closed(const std::string& /*reason*/) override {}
  Bytes kept;
};

TEST(StalledClient, ARecordersBarrierPinsNoBlockOfItsNodesInput) {
  sim::World world;
  sim::Process& host = world.add_computer("a").start_process();
  Keeper store;
  std::unique_ptr<Link> from_store;
  Routes routes(host, "a", [&](std::unique_ptr<Link> link) {
    from_store = std::move(link);
    return &store;
  });
  const Address own{"a", 1};
  routes.follow({.members = {{"a", own}}});

  Keeper barrier;
  const auto link = routes.host_for(OutputMode::complete).connect(own, barrier);
  const auto block = std::make_shared<std::string>("one frame of many");
  from_store->send(1, {}, Bytes(block, bytes_of(*block).first(9)));
  world.run_for(1ms);
  EXPECT_EQ(text_of(barrier.kept.view()), "one frame");
  EXPECT_EQ(block.use_count(), 1);
}

}  // namespace
}  // namespace framealign::rig
