// What a frame's time rests on reaches every kind of output, and a frame of doubtful time joins no group.
#include <gmock/gmock.h>

#include "base/wire/group_messages.h"
#include "show/encoder.h"
#include "show/gateways.h"

namespace framealign::rig {
namespace {

class BasisTest : public testing::Test, protected Rig {
 protected:
  void play_take(Encoder::Options options) {
    world.run_for(3s);
    encoder.emplace(machine, "other", options);
    encoder->begin_take();
    world.run_for(10s);
    encoder->end_take();
    world.run_for(10s);
    ASSERT_GT(encoder->taken.size(), 400U);
  }

  static std::vector<EntryHeader> headers(const Viewer& viewer, std::vector<Frame> Group::* list) {
    std::vector<EntryHeader> all;
    for (const Group& group : viewer.groups) {
      for (const Frame& frame : group.*list) all.push_back(frame.header);
    }
    return all;
  }

  Machine& machine = on_air(add_machine());
  std::optional<Encoder> encoder;
};

auto has_basis(Basis basis) { return testing::Each(testing::Field(&EntryHeader::basis, basis)); }

TEST_F(BasisTest, AssumedFramesGoToDecodersButJoinNoGroup) {
  const GatewaySite site(*this, "gateway");
  const OutputOptions live{.cameras = {"other"}, .decode_order = true};
  OutputOptions complete = live;
  complete.mode = OutputMode::complete;
  const std::array viewers{&add_viewer(live), &add_viewer(complete), &add_plain_viewer(*this, live, {site.address()})};
  play_take({.b_frames = 2, .basis = Basis::assumed, .error = 140ms});

  for (const Viewer* viewer : viewers) {
    const Fates fates(viewer->groups, encoder->taken);
    EXPECT_EQ(fates.only_named, encoder->taken.size());
    EXPECT_THAT(fates.reasons, testing::ElementsAre(GapReason::unsynced));
    const std::vector<EntryHeader> decoded = headers(*viewer, &Group::to_decode);
    ASSERT_EQ(decoded.size(), encoder->taken.size());
    EXPECT_THAT(decoded, has_basis(Basis::assumed));
    EXPECT_TRUE(std::ranges::is_sorted(decoded, {}, &EntryHeader::index));
    EXPECT_GT(decoded.back().bound_us, 140'000U);
  }
  EXPECT_THAT(viewers[0]->output->report()->gaps, testing::IsEmpty()) << "status would count them as missing";
}

TEST_F(BasisTest, ALiveOutputCanAskForDoubtfulFramesBesideItsGroups) {
  const Viewer& asks = add_viewer({.cameras = {"other"}, .keep_unaligned = true});
  const Viewer& does_not = add_viewer({.cameras = {"other"}, .decode_order = true});
  play_take({.basis = Basis::declared, .error = 30ms});

  EXPECT_EQ(Fates(asks.groups, encoder->taken).unaligned, encoder->taken.size());
  const std::vector<EntryHeader> kept = headers(asks, &Group::unaligned);
  EXPECT_THAT(kept, has_basis(Basis::declared));
  for (const EntryHeader& header : kept) ASSERT_NEAR(header.bound_us, 31'000, 1'000);
  EXPECT_EQ(Fates(does_not.groups, encoder->taken).only_named, encoder->taken.size());
  EXPECT_THAT(headers(does_not, &Group::to_decode), testing::IsEmpty());
}

TEST_F(BasisTest, TheBasisOutlastsARestartOfEveryNode) {
  play_take({.basis = Basis::declared});
  for (Seat& seat : seats) seat.computer->lose_power();
  for (size_t index = 0; index < seats.size(); ++index) {
    seats[index].computer->restore_power();
    start_node(index);
  }
  world.run_for(10s);
  const Viewer& replay = add_viewer({.cameras = {"other"}, .mode = OutputMode::complete, .rewind = 1min});
  world.run_for(20s);
  const std::vector<EntryHeader> members = headers(replay, &Group::frames);
  EXPECT_EQ(members.size(), encoder->taken.size());
  EXPECT_THAT(members, has_basis(Basis::declared));
}

TEST(PublicHeader, KeepsTheKindsByteAndHasTheBasisAfterIt) {
  constexpr size_t kKindAt = 92;
  const EntryHeader header{.kind = EntryKind::unsynced, .basis = Basis::assumed};
  const std::vector<std::byte> bytes = wire::encode(PublicHeader{header});
  ASSERT_EQ(bytes.size(), wire::encoded_size(header) + 1);
  EXPECT_EQ(bytes[kKindAt], std::byte{1});
  EXPECT_EQ(bytes.back(), std::byte{3});
}

}  // namespace
}  // namespace framealign::rig
