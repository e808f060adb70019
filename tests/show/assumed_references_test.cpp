#include <gtest/gtest.h>

#include "base/wire/group_messages.h"
#include "show/encoder.h"
#include "show/gateways.h"

namespace framealign::rig {
namespace {

class LiveAssumedFrames : public testing::Test, protected Rig, protected Link::Handler {
 protected:
  void on_message(Message& message) override {
    has_frame |= message.type == static_cast<uint8_t>(GroupFrame::kType);
    if (message.type != static_cast<uint8_t>(GroupSeal::kType)) return;
    if (std::exchange(has_frame, false))
      shelf_lives.push_back(wire::decode<GroupSeal>(message.body).value_or(GroupSeal{}).shelf_life);
    wire::send(*link, Ready{});
  }
  void on_closed(const std::string& reason) override { ADD_FAILURE() << reason; }

  Encoder encoder{on_air(add_machine()), "other", {.b_frames = 2, .basis = Basis::assumed, .error = 140ms}};
  std::unique_ptr<Link> link;
  bool has_frame = false;
  std::vector<Duration> shelf_lives;
};

TEST_F(LiveAssumedFrames, ReachAProgramThatDidNotAskForDecodeOrderSinceLaterMembersNeedThem) {
  const Viewer& viewer = add_viewer({.cameras = {"other"}});
  world.run_for(3s);
  encoder.begin_take();
  world.run_for(5s);
  encoder.end_take();
  world.run_for(5s);
  std::vector<Position> given;
  for (const Group& group : viewer.groups) {
    for (const Frame& frame : group.to_decode) given.push_back({frame.header.run, frame.header.seq});
  }
  std::ranges::sort(encoder.taken);
  ASSERT_GT(encoder.taken.size(), 200U);
  EXPECT_TRUE(given == encoder.taken);
}

TEST_F(LiveAssumedFrames, GrowTooOldAtAGatewayLikeAnyOthers) {
  const GatewaySite site(*this, "gateway");
  link = world.add_computer("client").start_process().connect(site.address(), *this);
  wire::send(*link, Hello{.purpose = Purpose::watch, .name = "client"});
  wire::send(*link, Watch{.cameras = {"other"}, .delay = kDefaultDelay, .decode_order = true});
  wire::send(*link, Ready{});
  encoder.begin_take();
  world.run_for(8s);
  ASSERT_GT(shelf_lives.size(), 100U);
  EXPECT_LT(std::ranges::max(shelf_lives), kMaxLiveAge - kDefaultDelay + 20ms);
}

}  // namespace
}  // namespace framealign::rig
