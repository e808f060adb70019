#include "testbed/sim/recovery_check.h"

#include <gmock/gmock.h>

namespace framealign::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Plan plan_with_a_kill_at(int seconds) {
  return make_plan(parse_scenario(fmt::format("duration_s = 30\n[[machines]]\ncameras = 1\n[[outputs]]\n[[events]]\n"
                                              "at_s = {}\ndo = 'kill'\ntarget = 'node:all'\nfor_s = 1",
                                              seconds),
                                  "test")
                       .value());
}

TEST(RecoveryCheck, DemandsThatNewFramesAreSavedAndSeen) {
  const Plan plan = plan_with_a_kill_at(1);
  RecoveryCheck check(plan, TrueTime());
  const auto show = [&](uint64_t seq) {
    check.take(OutputBatch{.received = TrueTime(29s), .rows = {{.run = 1, .seq = seq}}});
  };
  check.take(CaptureBatch{.taken = {{.run = 1, .seq = 100, .index = 100, .captured = TrueTime(28s)}},
                          .saved = {{.run = 1, .first = 0, .end = 100}}});
  show(99);
  EXPECT_THAT(check.failures(), ElementsAre(HasSubstr("is saved"), HasSubstr("output 0 gets no frame")));
  check.take(CaptureBatch{.saved = {{.run = 1, .first = 100, .end = 101}}});
  show(100);
  EXPECT_THAT(check.failures(), IsEmpty());
}

TEST(RecoveryCheck, AsksNothingWhenTheLastFaultIsRecent) {
  const Plan plan = plan_with_a_kill_at(20);
  EXPECT_THAT(RecoveryCheck(plan, TrueTime()).failures(), IsEmpty());
}

TEST(RecoveryCheck, NorWhenASeatIsWipedBeforeOneThatIsGoneCanHavePassedToASpare) {
  const auto asks = [](int nodes, int wiped_at, int lost = 0) {
    const std::string text = fmt::format(
        "duration_s = 90\n[cluster]\nnodes = {}\n[[machines]]\ncameras = 1\n[[outputs]]\n"
        "[[events]]\nat_s = 20\ndo = 'kill'\ntarget = 'node:{}'\n"
        "[[events]]\nat_s = {}\ndo = 'kill'\ntarget = 'node:1'\nfor_s = 1\ndisk = 'empty'",
        nodes, lost, wiped_at);
    const Plan plan = make_plan(parse_scenario(text, "test").value());
    return !RecoveryCheck(plan, TrueTime()).failures().empty();
  };
  EXPECT_TRUE(asks(3, 10));
  EXPECT_FALSE(asks(3, 60));
  EXPECT_FALSE(asks(4, 30));
  EXPECT_TRUE(asks(4, 60));
  EXPECT_TRUE(asks(5, 30));
  EXPECT_TRUE(asks(4, 30, 3)) << "the lost node had no seat";
  EXPECT_TRUE(asks(3, 18, 1)) << "the wiped seat is the one that is then lost";
}

}  // namespace
}  // namespace framealign::sim
