#include "playout/barrier/camera_budget.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace framealign {
namespace {

constexpr Duration kReview = 150ms;

class CameraBudgetTest : public testing::Test {
 protected:
  // A link that carries what it is given, padding too, up to `capacity`.
  void run_for(Duration span, double capacity, bool contended = false) {
    for (const MachineTime end = now_ + span; now_ < end; now_ += kReview) {
      double kept = 0;
      double all = 0;
      for (const CameraBudget::Camera& camera : cameras_) {
        kept += camera.shed ? 0 : camera.rate;
        all += camera.rate;
      }
      for (CameraBudget::Camera& camera : cameras_) camera.starved = kept > capacity;
      const std::string before = picture();
      budget_.review(cameras_, {std::min(std::max(kept, all * budget_.probe_share(now_)), capacity), contended}, now_);
      changes_ += picture() != before ? 1 : 0;
    }
  }

  // Each camera, by rank: # plays, and . is shed.
  std::string picture() const {
    std::string text;
    for (const CameraBudget::Camera& camera : cameras_) text += camera.shed ? '.' : '#';
    return text;
  }

  void relapse() {
    run_for(1s, 5);
    run_for(2s, 7);
    ASSERT_EQ(picture(), "######..");
    run_for(1s, 5);
    ASSERT_EQ(picture(), "####....");
  }

  CameraBudget budget_;
  std::vector<CameraBudget::Camera> cameras_{8, {.rate = 1}};
  MachineTime now_{1h};
  size_t changes_ = 0;
};

TEST_F(CameraBudgetTest, ALinkThatJustFitsIsLeftAlone) {
  run_for(10s, 8);
  EXPECT_EQ(changes_, 0);
  EXPECT_EQ(budget_.probe_share(now_), 0);
}

TEST_F(CameraBudgetTest, TheLeastImportantGoAtOnceAndStayOut) {
  run_for(60s, 6.5);
  EXPECT_EQ(picture(), "######..");
  EXPECT_EQ(changes_, 1);
}

TEST_F(CameraBudgetTest, OneLowReadingShedsNoMore) {
  run_for(2s, 6.5);
  run_for(kReview, 5);
  EXPECT_EQ(picture(), "######..");
}

TEST_F(CameraBudgetTest, ALongQueueOnThePathIsDrainedBeforeTheLinkIsFilled) {
  for (CameraBudget::Camera& camera : cameras_) camera.starved = true;
  budget_.review(cameras_, {.carried = 5.5, .bloated = true}, now_);
  EXPECT_EQ(picture(), "####....");
  for (int review = 0; review < 10; ++review) {
    budget_.review(cameras_, {.carried = 5.5, .bloated = true}, now_ += kReview);
    EXPECT_EQ(budget_.probe_share(now_), 0);
  }
  EXPECT_EQ(picture(), "####....");
  run_for(2s, 5.5);
  EXPECT_EQ(picture(), "#####...");
}

TEST_F(CameraBudgetTest, ALinkThatHasJustFallenSilentShedsNoMore) {
  run_for(2s, 6.5);
  for (CameraBudget::Camera& camera : cameras_) camera.starved = true;
  for (int review = 0; review < 4; ++review)
    budget_.review(cameras_, {.carried = 4, .in_doubt = true}, now_ += kReview);
  EXPECT_EQ(picture(), "######..");
}

TEST_F(CameraBudgetTest, ALesserCameraDoesNotTakeTheRoomThatABetterOneLacks) {
  cameras_ = {{.rate = 3}, {.rate = 3}, {.rate = 1}};
  run_for(10s, 5);
  EXPECT_EQ(picture(), "#..");
}

TEST_F(CameraBudgetTest, OneThatCouldNotPlayAloneTakesNoOtherWithIt) {
  cameras_ = {{.rate = 10}, {.rate = 1}, {.rate = 1}};
  run_for(10s, 5);
  EXPECT_EQ(picture(), ".##");
}

TEST_F(CameraBudgetTest, AllReturnSoonAfterTheShortageEvenIfSomeOnceReturnedTooSoon) {
  relapse();
  run_for(1500ms, 100);
  EXPECT_EQ(picture(), "########");
  EXPECT_EQ(budget_.probe_share(now_), 0);
}

TEST_F(CameraBudgetTest, AfterARelapseALittleRoomMustWait) {
  relapse();
  run_for(10s, 7);
  EXPECT_EQ(picture(), "####....");
  run_for(10s, 7);
  EXPECT_EQ(picture(), "######..");
}

TEST_F(CameraBudgetTest, AfterARelapseRoomOnAFullWireMustWait) {
  relapse();
  run_for(10s, 100, true);
  EXPECT_EQ(picture(), "####....");
}

TEST(CameraRate, IsForEachSecondOfTheCamerasOwnTime) {
  CameraRate rate;
  EXPECT_EQ(rate.value(), 0);
  for (int frame = 0; frame < 600; ++frame) rate.note_frame(frame % 60 == 30 ? 61'000 : 1000, {60, 1});
  EXPECT_NEAR(rate.value(), 120'000, 2000);
}

}  // namespace
}  // namespace framealign
