#include <gtest/gtest.h>

#include <algorithm>

#include "show/rig.h"

namespace framealign::rig {
namespace {

uint64_t sent(const Rig& rig, MessageType type) { return rig.world.messages_by_type.at(static_cast<size_t>(type)); }

struct ViewCounter : Caller {
  using Caller::Caller;
  void on_message(Message& message) override { views += message.type == static_cast<uint8_t>(View::kType) ? 1 : 0; }
  int views = 0;
};

TEST(ViewRenewal, NobodyRedialsWhileNothingChanges) {
  Rig rig;
  rig.on_air(rig.add_machine());
  const Viewer& viewer = rig.add_viewer({.cameras = {"camera"}});
  rig.world.run_for(10s);
  const uint64_t hellos = sent(rig, Hello::kType);
  rig.world.run_for(30s);
  EXPECT_EQ(sent(rig, Hello::kType), hellos);
  EXPECT_GT(viewer.frames(), 1500U);
}

TEST(ViewRenewal, ANodeThatCannotHearTheConductorDoesNotVouchForItsView) {
  Rig rig;
  rig.on_air(rig.add_machine());
  sim::Computer& apart = *std::ranges::find_if(rig.seats, [](auto& seat) { return !seat.node->leading(); })->computer;
  ViewCounter follower(rig.world.add_computer("follower").start_process(), apart.address(),
                       {.purpose = Purpose::control, .name = "follower"});
  wire::send(*follower.link, FollowView{});
  const auto views_in = [&](Duration time) {
    follower.views = 0;
    wire::send(*follower.link, Heartbeat{});
    rig.world.run_for(time);
    return follower.views;
  };
  EXPECT_GE(views_in(6s), 3);
  for (const Rig::Seat& seat : rig.seats) {
    if (seat.computer != &apart) apart.cut_off_from(*seat.computer);
  }
  views_in(3s);
  EXPECT_EQ(views_in(6s), 0);
  EXPECT_FALSE(follower.closed);
}

}  // namespace
}  // namespace framealign::rig
