#include "testbed/drill/load_report.h"

#include <gmock/gmock.h>

namespace framealign::drill {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Not;
using testing::StartsWith;

constexpr PartId kNode{PartKind::node, 0};

TEST(LoadReport, ANodeHasItsMeanAndItsWorstSecond) {
  LoadReport report;
  report.add_sample(TrueTime(10s), {{kNode, {7, 5s, 1s, 4s, 1s}}});
  report.add_sample(TrueTime(11s), {{kNode, {7, 6s, 1500ms, 4200ms, 1100ms}}});
  report.add_sample(TrueTime(12s), {{kNode, {7, 9s, 2s, 5100ms, 1100ms}}});
  EXPECT_THAT(report.lines(), ElementsAre("node 0: 2.00 cores, 25% in the kernel; at most 3.00 in a second, with its "
                                          "loop 90% busy and 10% waiting for a core"));
  EXPECT_THAT(report.full_seconds(kNode), ElementsAre(1));
}

TEST(LoadReport, ARestartIsNoSpan) {
  LoadReport report;
  report.add_sample(TrueTime(0s), {{kNode, {7, 5s, 1s, 4s, 1s}}});
  report.add_sample(TrueTime(1s), {{kNode, {8, 1s, 0s, 1s, 0s}}});
  EXPECT_THAT(report.lines(), ElementsAre());
}

std::vector<std::string> lines_when_outputs_wait(uint32_t waiting) {
  std::map<PartId, Effort> before;
  std::map<PartId, Effort> after;
  for (uint32_t output = 0; output < 20; ++output) {
    before[{PartKind::output, output}] = {};
    after[{PartKind::output, output}] = {.loop_wait = output < waiting ? 400ms : 10ms};
  }
  LoadReport report;
  report.add_sample(TrueTime(0s), before);
  report.add_sample(TrueTime(1s), after);
  return report.lines();
}

TEST(LoadReport, ClientsAreStarvedWhenATenthOfThemWait) {
  EXPECT_THAT(lines_when_outputs_wait(2), Contains(StartsWith("STARVED: outputs waited for a core for 40%")));
  EXPECT_THAT(lines_when_outputs_wait(1), Not(Contains(StartsWith("STARVED"))));
}

}  // namespace
}  // namespace framealign::drill
