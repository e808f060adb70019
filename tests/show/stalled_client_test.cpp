#include <gmock/gmock.h>

#include "base/wire/group_messages.h"
#include "show/gateways.h"

namespace framealign::rig {
namespace {

// A plain client that stays connected, and takes groups only when told to.
class Dawdler : public Link::Handler {
 public:
  Dawdler(Host& host, const Address& gateway, bool complete) : link(host.connect(gateway, *this)) {
    wire::send(*link, Hello{.purpose = Purpose::watch, .name = "dawdler"});
    wire::send(
        *link,
        Watch{.cameras = {"camera"}, .complete = complete, .delay = kDefaultDelay, .patience = Watch::kUsualPatience});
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
      ASSERT_NE(gap.last_seq, UINT64_MAX);
      for (uint64_t seq = gap.first_seq; seq <= gap.last_seq; ++seq) ++mentions[gap.camera][seq];
      called_late += gap.reason == GapReason::late ? 1 : 0;
    }
    if (taking_) wire::send(*link, Ready{});
  }

  void on_closed(const std::string& reason) override { ADD_FAILURE() << reason; }

  bool taking_ = false;
};

class StalledClient : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Complete, StalledClient, testing::Bool());

TEST_P(StalledClient, CostsItsGatewayNoFramesForAMinuteWhateverItSendsAndThenCarriesOn) {
  Rig rig;
  const Machine& machine = rig.on_air(rig.add_machine());
  rig.on_air(rig.add_machine("other"));
  const GatewaySite site(rig, "gateway");
  Dawdler client(rig.world.add_computer("client").start_process(), site.address(), GetParam());
  const auto sent_by_stores = [&] {
    uint64_t bytes = 0;
    for (const Rig::Seat& seat : rig.seats) bytes += seat.node->report().store.sent_bytes;
    return bytes;
  };
  const auto pester_for = [&](Duration time) {
    for (Duration passed{}; passed < time; passed += 100ms) {
      wire::send(*client.link, ChangeCameras{.add = {"other"}});
      wire::send(*client.link, Lookup{.camera = "camera"});  // of no frame
      rig.world.run_for(100ms);
    }
  };
  client.take_groups(true);
  rig.world.run_for(3s);
  client.take_groups(false);
  pester_for(2s);
  const uint64_t before = sent_by_stores();
  pester_for(30s);
  rig.world.run_for(30s);
  EXPECT_EQ(sent_by_stores(), before);

  client.take_groups(true);
  rig.world.run_for(3s);
  EXPECT_GT(client.last_released + 75, machine.saved.back().index);
  EXPECT_GT(client.mentions["camera"].size(), 66 * 50);
  for (const char* camera : {"camera", "other"}) {
    const std::map<uint64_t, int>& seen = client.mentions[camera];
    ASSERT_GT(seen.size(), 100);
    EXPECT_EQ(seen.rbegin()->first - seen.begin()->first + 1, seen.size());
    EXPECT_THAT(seen, testing::Each(testing::Pair(testing::_, 1)));
  }
  EXPECT_EQ(client.numbers.back() + 1, client.numbers.size());
  EXPECT_EQ(client.called_late, 0);
}

TEST_P(StalledClient, IsNotMissedAfterItsGoodbye) {
  Rig rig;
  rig.on_air(rig.add_machine());
  const GatewaySite site(rig, "gateway");
  Dawdler client(rig.world.add_computer("client").start_process(), site.address(), GetParam());
  for (const bool takes : {true, false, true, false}) {
    client.take_groups(takes);
    rig.world.run_for(3s);
  }
  wire::send(*client.link, Goodbye{});
  rig.world.run_for(1s);
  std::map<uint64_t, bool> said_goodbye;
  for (const Rig::Seat& seat : rig.seats) {
    for (const OutputReport& report : seat.node->report().outputs)
      said_goodbye[report.instance] |= report.process.goodbye;
  }
  ASSERT_FALSE(said_goodbye.empty());
  EXPECT_THAT(said_goodbye, testing::Each(testing::Pair(testing::_, true)));
}

TEST(PlainClient, MayGoOnChangingItsCameras) {
  Rig rig;
  rig.on_air(rig.add_machine());
  const GatewaySite site(rig, "gateway");
  Dawdler client(rig.world.add_computer("client").start_process(), site.address(), false);
  client.take_groups(true);
  rig.world.run_for(3s);
  for (size_t match = 0; match < kMaxCamerasPerOutput / 1000 + 2; ++match) {
    std::vector<std::string> names(1000);
    for (size_t camera = 0; camera < names.size(); ++camera) names[camera] = fmt::format("{}-{}", match, camera);
    wire::send(*client.link, ChangeCameras{.add = names});
    wire::send(*client.link, ChangeCameras{.drop = names});
    rig.world.run_for(300ms);
  }
  const std::map<uint64_t, int>& seen = client.mentions["camera"];
  ASSERT_GT(seen.size(), 7 * 50);
  EXPECT_EQ(seen.rbegin()->first - seen.begin()->first + 1, seen.size());
  EXPECT_THAT(seen, testing::Each(testing::Pair(testing::_, 1)));
}

// It takes every group until it asks for the last.
class Leaver : public Link::Handler {
 public:
  Leaver(Host& host, const Address& gateway) : link_(host.connect(gateway, *this)) {
    wire::send(*link_, Hello{.purpose = Purpose::watch, .name = "leaver"});
    wire::send(*link_, Watch{.cameras = {"camera", "other"}, .complete = true, .delay = kDefaultDelay, .patience = 5s});
    wire::send(*link_, Ready{});
  }

  void leave() {
    is_leaving_ = true;
    wire::send(*link_, Ready{.is_last = true});
  }

  std::vector<GroupSeal> seals;
  bool was_told_goodbye = false;

 private:
  void on_message(Message& message) override {
    was_told_goodbye |= message.type == static_cast<uint8_t>(Goodbye::kType);
    if (message.type != static_cast<uint8_t>(GroupSeal::kType)) return;
    EXPECT_FALSE(was_told_goodbye);
    seals.push_back(wire::decode<GroupSeal>(message.body).value_or(GroupSeal{}));
    if (!is_leaving_) wire::send(*link_, Ready{});
  }
  void on_closed(const std::string& reason) override { ADD_FAILURE() << reason; }

  std::unique_ptr<Link> link_;
  bool is_leaving_ = false;
};

TEST(PlainClient, IsToldInItsLastGroupOfFramesThatItWentOnWithout) {
  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine());
  rig.on_air(rig.add_machine("other"));
  const GatewaySite site(rig, "gateway");
  Leaver client(rig.world.add_computer("client").start_process(), site.address());
  rig.world.run_for(5s);
  machine.computer.lose_power();
  rig.world.run_for(15s);
  const Position last_saved = machine.saved.back();
  const auto names_the_rest = [&](const GroupSeal& seal) {
    return std::ranges::any_of(seal.gaps, [&](const NamedGap& gap) {
      return gap.run == last_saved.run && gap.first_seq > last_saved.index && gap.last_seq == Gap::kToEndOfRun;
    });
  };
  ASSERT_TRUE(std::ranges::none_of(client.seals, names_the_rest));

  client.leave();
  rig.world.run_for(3s);
  EXPECT_TRUE(names_the_rest(client.seals.back()));
  EXPECT_THAT(client.seals.back().dropped, testing::UnorderedElementsAre("camera", "other"));
  EXPECT_TRUE(client.was_told_goodbye);
  EXPECT_THAT(rig.seats[0].node->report().holds, testing::IsEmpty());
}

TEST(StalledRecorder, IsHeldForFromItsWatch) {
  Rig rig;
  rig.on_air(rig.add_machine());
  const GatewaySite site(rig, "gateway");
  const Dawdler client(rig.world.add_computer("client").start_process(), site.address(), true);
  rig.world.run_for(20s);
  const auto holds = rig.seats[0].node->report().holds;
  ASSERT_EQ(holds.size(), 1U);
  EXPECT_EQ(holds[0].state, HoldState::recording);
}

}  // namespace
}  // namespace framealign::rig
