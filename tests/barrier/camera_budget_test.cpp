#include "playout/barrier/supply/camera_budget.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr Duration kReview = 50ms;
constexpr Duration kLongWait = 300ms;
constexpr double kCamera = 1e6;  // bytes a second

class CameraBudgetTest : public testing::Test {
 protected:
  // A link that carries what it is given, padding too, up to its pace and to `capacity` cameras.
  void run_for(Duration span, double capacity, CameraBudget::Links links = {}) {
    const double seconds = to_seconds(kReview);
    for (const MachineTime end = now_ + span; now_ < end; now_ += kReview) {
      const double kept = kept_rate();
      const double room = seconds * std::min(capacity * kCamera, budget_.is_short() ? budget_.pace() : 1e12);
      behind_ = std::min(behind_ + seconds, to_seconds(kDefaultDelay));
      const double sent = std::min(behind_ * kept, room);
      behind_ = kept > 0 ? behind_ - sent / kept : 0;
      links.arrived = static_cast<size_t>(budget_.pads() ? room : sent);
      links.backlog = static_cast<size_t>(behind_ * kept);
      links.behind = from_seconds(behind_);
      const std::string before = picture();
      budget_.review(cameras_, links, kLongWait, now_);
      changes_ += picture() != before ? 1 : 0;
      most_behind_ = std::max(most_behind_, links.behind);
    }
  }

  double kept_rate() const {
    double kept = 0;
    for (const CameraBudget::Camera& camera : cameras_) kept += camera.shed ? 0 : camera.rate;
    return kept;
  }

  // Each camera, by rank: # plays, and . is shed.
  std::string picture() const {
    std::string text;
    for (const CameraBudget::Camera& camera : cameras_) text += camera.shed ? '.' : '#';
    return text;
  }

  void relapse() {
    run_for(3s, 5);
    run_for(3s, 7);
    ASSERT_EQ(picture(), "######..");
    run_for(4s, 5);
    ASSERT_EQ(picture(), "####....");
  }

  CameraBudget budget_;
  std::vector<CameraBudget::Camera> cameras_{8, {.rate = kCamera}};
  MachineTime now_{1h};
  double behind_ = 0;  // seconds
  Duration most_behind_{};
  size_t changes_ = 0;
};

TEST_F(CameraBudgetTest, ALinkThatJustFitsIsLeftAlone) {
  run_for(10s, 8);
  EXPECT_EQ(changes_, 0);
  EXPECT_FALSE(budget_.is_short());
}

TEST_F(CameraBudgetTest, TheLeastImportantGoAtOnceAndStayOut) {
  run_for(60s, 6.5);
  EXPECT_EQ(picture(), "######..");
  EXPECT_EQ(changes_, 1);
  EXPECT_LT(most_behind_, 2 * kLongWait);
}

TEST_F(CameraBudgetTest, OneLowReadingShedsNoMore) {
  run_for(2s, 6.5);
  run_for(300ms, 5);
  run_for(2s, 6.5);
  EXPECT_EQ(picture(), "######..");
  EXPECT_EQ(changes_, 1);
}

TEST_F(CameraBudgetTest, ALongBacklogIsDrainedBeforeTheLinkIsFilled) {
  behind_ = 0.8;
  run_for(400ms, 5.5);
  EXPECT_EQ(picture(), "####....");
  run_for(4s, 5.5);
  EXPECT_EQ(picture(), "#####...");
  EXPECT_LT(from_seconds(behind_), kLongWait);
}

TEST_F(CameraBudgetTest, AnOutageShedsNoMore) {
  run_for(2s, 6.5);
  run_for(300ms, 0, {.interrupted = true});
  run_for(500ms, 6.5);
  EXPECT_EQ(picture(), "######..");
}

TEST_F(CameraBudgetTest, ABacklogThatIsDrainingShedsNothing) {
  behind_ = 0.9;
  run_for(10s, 9);
  EXPECT_EQ(changes_, 0);
}

TEST_F(CameraBudgetTest, AShortQueueThatStandsOnASharedWireShedsNothing) {
  behind_ = 0.4;
  run_for(1s, 8, {.contended = true});
  run_for(10s, 8);
  EXPECT_EQ(changes_, 0);
}

TEST_F(CameraBudgetTest, AfterAFalseAlarmCamerasReturnBeforeTheirFramesAreDue) {
  while (!budget_.is_short()) run_for(kReview, 5);
  run_for(400ms, 100);
  EXPECT_EQ(picture(), "########");
}

TEST_F(CameraBudgetTest, ALesserCameraDoesNotTakeTheRoomThatABetterOneLacks) {
  cameras_ = {{.rate = 3 * kCamera}, {.rate = 3 * kCamera}, {.rate = kCamera}};
  run_for(10s, 5);
  EXPECT_EQ(picture(), "#..");
}

TEST_F(CameraBudgetTest, OneThatCouldNotPlayAloneTakesNoOtherWithIt) {
  cameras_ = {{.rate = 10 * kCamera}, {.rate = kCamera}, {.rate = kCamera}};
  run_for(10s, 5);
  EXPECT_EQ(picture(), ".##");
}

TEST_F(CameraBudgetTest, AllReturnSoonAfterTheShortageEvenIfSomeOnceReturnedTooSoon) {
  relapse();
  run_for(1500ms, 100);
  EXPECT_EQ(picture(), "########");
  run_for(500ms, 100);
  EXPECT_FALSE(budget_.is_short());
}

TEST_F(CameraBudgetTest, TheFirstCameraIsNeverGivenUpForNothing) {
  run_for(5s, 0.1);
  EXPECT_EQ(picture(), "#.......");
  run_for(2s, 100);
  EXPECT_EQ(picture(), "########");
}

TEST_F(CameraBudgetTest, AfterARelapseALittleRoomMustWait) {
  relapse();
  run_for(10s, 6.7);
  EXPECT_EQ(picture(), "#####...");
  run_for(10s, 6.7);
  EXPECT_EQ(picture(), "######..");
}

TEST_F(CameraBudgetTest, AfterARelapseRoomOnAFullWireMustWait) {
  relapse();
  run_for(10s, 7.7, {.contended = true});
  EXPECT_EQ(picture(), "#####...");
  run_for(2s, 100, {.contended = true});
  EXPECT_EQ(picture(), "########");
}

TEST_F(CameraBudgetTest, ANodeThatReturnsEndsTheWait) {
  relapse();
  run_for(2s, 7.7, {.up = 1, .contended = true});
  EXPECT_EQ(picture(), "#######.");
}

TEST_F(CameraBudgetTest, ACameraThatWasDroppedWhileShedComesBackUnshed) {
  cameras_.back().shed = true;
  run_for(kReview, 100);
  EXPECT_EQ(picture(), "########");
}

TEST_F(CameraBudgetTest, CrowdedLinksCatchUpAtAPace) {
  behind_ = 1;
  run_for(600ms, 12, {.crowded = true});
  EXPECT_GT(budget_.pace(), 12 * kCamera);
  EXPECT_EQ(changes_, 0);
}

TEST(CameraRate, IsForEachSecondOfTheCamerasOwnTime) {
  CameraRate rate;
  EXPECT_EQ(rate.value(), 0);
  for (int frame = 0; frame < 600; ++frame) rate.note_frame(frame % 60 == 30 ? 61'000 : 1000, {60, 1});
  EXPECT_NEAR(rate.value(), 120'000, 2000);
}

// A rate that rests on a few frames and a keyframe can be several times too high.
TEST_F(CameraBudgetTest, TheFirstCameraTakesItsPlaceBackOnceItIsSeenToFit) {
  cameras_[0].rate = 4 * kCamera;
  run_for(4s, 1.5);
  ASSERT_EQ(picture(), ".#......");
  cameras_[0].rate = kCamera;
  run_for(2s, 1.5);
  EXPECT_EQ(picture(), "#.......");
}

}  // namespace
}  // namespace framealign
