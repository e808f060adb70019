#include "playout/gateway/shared_camera.h"

#include <gmock/gmock.h>

#include "playout/gateway/timing.h"

namespace framealign {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr RunId kRun = 1;
constexpr MachineTime kNow{10s};

struct FakeTap final : CameraTap {
  FakeTap(SharedCamera& camera, uint64_t output) : output_(output) { camera.add(*this); }

  uint64_t output() const override { return output_; }
  const Advance& credit() const override { return last_credit; }
  MachineTime last_answer() const override { return answered_at; }
  void allow_pushing(bool allowed) override { may_push = allowed; }
  void ask_store(const Fetch& request) override { asked.push_back(request.entries.range); }
  void give_output(const DeliveredFrame& frame) override { given.push_back(frame.message.header.index); }

  Advance last_credit;  // with none, it cannot lead
  MachineTime answered_at;
  bool may_push = false;
  std::vector<Range> asked;
  std::vector<uint64_t> given;

 private:
  uint64_t output_;
};

class SharedCameraTest : public testing::Test {
 protected:
  static Range frames(uint64_t first, uint64_t end) { return {kRun, first, end}; }
  void fetch(FakeTap& tap, Range range = frames(5, 6)) { camera_.fetch(tap, {.entries = {0, range}}, kNow); }
  void deliver(const FakeTap& tap, uint64_t index) {
    camera_.on_delivered(tap, {{.header = {.run = kRun, .index = index}}}, kNow);
  }

  SharedCamera camera_;
  FakeTap first_{camera_, 1};
  FakeTap second_{camera_, 2};
};

TEST_F(SharedCameraTest, StoresPushOnlyWhileOneOutputHasIt) {
  EXPECT_FALSE(first_.may_push);
  camera_.remove(second_);
  EXPECT_TRUE(first_.may_push);
}

TEST_F(SharedCameraTest, ARequestWaitsForAnotherUntilThatFails) {
  FakeTap third(camera_, 3);
  for (FakeTap* tap : {&first_, &second_, &third}) fetch(*tap);
  EXPECT_THAT(second_.asked, IsEmpty());
  camera_.on_refused(first_, frames(0, 9));
  EXPECT_THAT(second_.asked, ElementsAre(frames(5, 6)));
  EXPECT_THAT(third.asked, IsEmpty());
  camera_.remove(second_);
  EXPECT_THAT(third.asked, ElementsAre(frames(5, 6)));
}

TEST_F(SharedCameraTest, ASecondTryWaitsOnlyForALinkThatStillAnswers) {
  FakeTap elsewhere(camera_, 2);
  fetch(first_, frames(5, 7));
  fetch(second_, frames(5, 7));
  fetch(elsewhere, frames(5, 6));
  EXPECT_THAT(elsewhere.asked, ElementsAre(frames(5, 6)));
  first_.answered_at = kNow + 1ms;
  fetch(elsewhere, frames(6, 7));
  EXPECT_THAT(elsewhere.asked, ElementsAre(frames(5, 6)));
}

// Its owner may have lost interest in the frame, and then never asks again.
TEST_F(SharedCameraTest, NobodyWaitsLongForALinkThatHasStoppedAnswering) {
  fetch(first_);
  fetch(second_);
  first_.answered_at = kNow + kLongestSharedWait;
  camera_.maintain(kNow + kLongestSharedWait + 1ms);
  EXPECT_THAT(second_.asked, IsEmpty());
  camera_.maintain(kNow + 2 * kLongestSharedWait + 1ms);
  EXPECT_THAT(second_.asked, ElementsAre(frames(5, 6)));
}

TEST_F(SharedCameraTest, OthersGetWhatTheOutputWithTheShortestDelayIsSentOrSheds) {
  first_.last_credit = {.number = 1, .in_time_below = 1300};
  second_.last_credit = {.number = 1, .in_time_below = 400};
  FakeTap urgent(camera_, 3);
  urgent.last_credit = {.number = 1, .in_time_below = 1300, .priority = 1};
  EXPECT_TRUE(second_.may_push);
  EXPECT_FALSE(first_.may_push);
  deliver(second_, 4);
  fetch(first_, frames(5, 8));
  fetch(urgent, frames(5, 8));
  deliver(second_, 5);
  camera_.on_left_out(second_, {.header = {.run = kRun, .index = 6}, .left_out = LeftOut::shed});
  EXPECT_THAT(first_.given, ElementsAre(5, 6));
  EXPECT_THAT(first_.asked, IsEmpty());
  EXPECT_THAT(urgent.given, ElementsAre(5));
  EXPECT_THAT(urgent.asked, ElementsAre(frames(6, 7)));
  camera_.on_left_out(second_, {.header = {.run = kRun, .index = 7}, .left_out = LeftOut::too_late});
  EXPECT_THAT(first_.asked, ElementsAre(frames(7, 8)));
}

TEST_F(SharedCameraTest, AnOutputForWhichEveryFrameIsOverdueDoesNotLead) {
  first_.last_credit = {.number = 1, .in_time_below = 1300};
  second_.last_credit = {.number = 1, .in_time_below = 40};
  camera_.on_delivered(first_, {{.header = {.run = kRun, .index = 1, .age_us = 1'260'000}}}, kNow);
  camera_.maintain(kNow);
  EXPECT_TRUE(first_.may_push);
  EXPECT_FALSE(second_.may_push);
  camera_.on_delivered(first_, {{.header = {.run = kRun, .index = 2, .age_us = 20'000}}}, kNow);
  camera_.maintain(kNow);
  EXPECT_TRUE(second_.may_push);
}

TEST_F(SharedCameraTest, HistoryPassesInOnePieceAndRecentFramesComeFromMemory) {
  deliver(first_, 4000);
  fetch(first_, frames(0, 4000));
  fetch(second_, frames(0, 4002));
  EXPECT_THAT(second_.asked, ElementsAre(frames(0, 4000), frames(4001, 4002)));
  EXPECT_THAT(second_.given, ElementsAre(4000));
}

}  // namespace
}  // namespace framealign
