#include "node/server/hold_desk.h"

#include <gmock/gmock.h>

#include "store/store_fixture.h"

namespace framealign {
namespace {

using testing::HasSubstr;

class Desk : public StoreTest {
 protected:
  Result<> put_hold(const Identity& key, HoldId id, HoldState state = HoldState::recording) {
    Result<> taken =
        desk_.take({.id = id, .version = version_ += 2, .name = "iso", .cameras = {"cam*"}, .state = state}, key);
    world_.run_for(30ms);
    return taken;
  }

  const Identity truck_{"truck", Role::output};
  const Identity guest_{"guest", Role::output, {"lobby*"}};
  uint64_t version_ = 0;
  sim::Drive& other_drive_ = computer_.add_drive(Disk::kBlockBytes);
  NodeCatalog catalog_{*process_, process_->open(other_drive_), 0};
  View view_;
  HoldDesk desk_{catalog_, store_->retention(), view_, [] { return ClusterTime(1h); }};
};

TEST_F(Desk, AKeyHoldsOnlyTheCamerasThatItMayWatch) {
  ASSERT_TRUE(put_hold(guest_, 1));
  ASSERT_TRUE(put_hold(truck_, 2));
  put(100);
  world_.run_for(1s);
  EXPECT_EQ(desk_.standings().at(0).lacked_entries, 0);
  EXPECT_EQ(desk_.standings().at(1).lacked_entries, 100);
}

TEST_F(Desk, AnotherKeyMayTakeAHoldOverOnlyIfItCoversItsCameras) {
  ASSERT_TRUE(put_hold(truck_, 1));
  EXPECT_THAT(put_hold(guest_, 1, HoldState::released).error(), HasSubstr("belongs to a key with other cameras"));
  EXPECT_EQ(desk_.answer(1, guest_).hold.version, 0);
  EXPECT_TRUE(put_hold({"spare", Role::output, {"cam*"}}, 1, HoldState::released));
  EXPECT_TRUE(desk_.standings().empty());
}

TEST_F(Desk, AGatewayHasOnlyTheRightsOfTheClientThatItSpeaksFor) {
  ASSERT_TRUE(put_hold(truck_, 1));
  const Identity gateway{"gateway", Role::node};
  const auto release_for = [&](const Identity& client) {
    return Hold{.id = 1,
                .version = version_ += 2,
                .name = "iso",
                .state = HoldState::released,
                .key_name = client.key_name,
                .key_cameras = client.cameras};
  };
  EXPECT_FALSE(desk_.take(release_for(guest_), gateway));
  EXPECT_FALSE(desk_.take(release_for(truck_), guest_));
  EXPECT_TRUE(desk_.take(release_for(truck_), gateway));
}

TEST_F(Desk, ABadHoldIsRefusedAndChangesNothing) {
  ASSERT_TRUE(put_hold(truck_, 1));
  EXPECT_THAT(put_hold(truck_, 1, HoldState::given_up).error(), HasSubstr("only an operator"));
  EXPECT_THAT(put_hold(truck_, 1, HoldState{9}).error(), HasSubstr("unknown state"));
  EXPECT_EQ(desk_.standings().size(), 1);
}

TEST_F(Desk, HoldsCannotFillTheCatalog) {
  HoldId id = 0;
  while (id < HoldDesk::kMostOpenForAKey) ASSERT_TRUE(put_hold(guest_, ++id));
  EXPECT_THAT(put_hold(guest_, ++id).error(), HasSubstr("open holds"));
  ASSERT_TRUE(put_hold(truck_, ++id, HoldState::complete));
  const HoldId complete = id;
  for (size_t ended = 0; ended < HoldDesk::kMostEnded + 10; ++ended)
    ASSERT_TRUE(put_hold(truck_, ++id, HoldState::released));
  EXPECT_EQ(catalog_.catalog().records().size(), HoldDesk::kMostOpenForAKey + HoldDesk::kMostEnded);
  EXPECT_GT(desk_.answer(complete, truck_).hold.version, 0);
}

}  // namespace
}  // namespace framealign
