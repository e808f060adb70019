#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "testbed/check/audit.h"
#include "testbed/check/run_info.h"
#include "testbed/sim/simulation.h"

// The checker against the real nodes, agents and outputs, in virtual time.
namespace framealign {
namespace {

Verdict verdict_of(const std::string& text, const sim::SimOptions& options = {}) {
  return sim::simulate(parse_scenario(text, "whole.toml").value(), options).value().verdict;
}

TEST(WholeRun, FailsWhenFramesAreStampedOnArrival) {
  const std::string show = "duration_s = 3\noutputs = [{}]\n[[machines]]\ncount = 2\n";
  EXPECT_TRUE(verdict_of(show).held());
  const Verdict verdict = verdict_of(show + "stamp_on_arrival = true");
  EXPECT_GT(verdict.count(Breach::misaligned), 100U);
  EXPECT_GT(verdict.figures.worst_spread, 100ms);
  EXPECT_EQ(verdict.exit_code(), kExitBroken);
}

// The checker excuses splits after a blackout, so only the figure shows them.
TEST(WholeRun, ExposuresStayTogetherAsANewEraBegins) {
  const Verdict verdict = verdict_of(R"(duration_s = 15
    machines = [{count = 3, fps = "30"}, {count = 3, fps = "25"}, {count = 3}]
    outputs = [{}]
    events = [{at_s = 6, do = "power_loss", target = "node:all", for_s = 3}])");
  EXPECT_TRUE(verdict.held());
  EXPECT_GT(verdict.figures.together.whole, 800U);
  EXPECT_EQ(verdict.figures.together.part, verdict.figures.together.whole);
}

TEST(WholeRun, ViewersResumeRepickAndRewindAndTheRecordAgrees) {
  const std::filesystem::path folder = fmt::format("{}whole-run-{}", testing::TempDir(), getpid());
  const Verdict verdict = verdict_of(R"(duration_s = 16
    machines = [{count = 2, mbps = 1}, {mbps = 1, b_frames = 2}, {cameras = 1, mbps = 1, buffer_ms = 1900}]
    outputs = [{cameras = 4, repick_every_s = 2, start_s = 1}, {delay_ms = "auto"},
               {mode = "complete"}, {mode = "complete", start_s = 8, rewind_s = 5}]
    events = [{at_s = 4, do = "kill", target = "output:0-2", for_s = 3},
              {at_s = 9, do = "kill", target = "machine:1", for_s = 1}])",
                                     {.record = folder});
  EXPECT_TRUE(verdict.held()) << verdict.text();
  EXPECT_GT(verdict.figures.timely.whole, 2000U);
  EXPECT_GT(verdict.figures.recorded.whole, 15'000U);
  EXPECT_GT(verdict.figures.late_marks, 0U);
  EXPECT_EQ(verify_record(folder).value().text(), verdict.text());
  std::filesystem::remove_all(folder);
}

// An overloaded node stamps probes late, which no event of a drill shows.
TEST(WholeRun, AnOutputWhoseClockBeginsFastIsNotOwedFramesFromBeforeItsSubscription) {
  const std::filesystem::path folder = fmt::format("{}fast-clock-{}", testing::TempDir(), getpid());
  EXPECT_TRUE(verdict_of(R"(seed = 1
    duration_s = 12
    needs_timely_frames = false
    machines = [{cameras = 2, mbps = 2}]
    outputs = [{start_s = 3}, {}]
    events = [{at_s = 3.0005, do = "congest", target = "output:0", direction = "up", floor_ms = 1200, for_s = 20}])",
                         {.record = folder})
                  .held());
  std::stringstream text;
  text << std::ifstream(folder / "run.json").rdbuf();
  RunInfo run = parse_run_json(text.str()).value();
  run.events.clear();
  std::ofstream(folder / "run.json") << to_json(run);
  EXPECT_EQ(verify_record(folder).value().count(Breach::missing), 0U);
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace framealign
