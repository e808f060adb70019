#include <gmock/gmock.h>

#include "testbed/sim/simulation.h"

// Each of these shows was once called held, with nothing to show that pictures were missing or had not been judged.
namespace framealign::sim {
namespace {

using testing::HasSubstr;
using testing::Not;

Verdict verdict_of(const std::string& show) { return simulate(parse_scenario(show, "show").value()).value().verdict; }

std::string headline_of(const Verdict& verdict) {
  const std::string text = verdict.text();
  return text.substr(0, text.find('\n'));
}

TEST(HiddenLoss, AShowAtALowDelayIsJudgedOnlyWithAShortMargin) {
  const std::string show = "duration_s = 3\nmachines = [{buffer_ms = 5}]\noutputs = [{delay_ms = 60}]\n";
  const Verdict unjudged = verdict_of(show);
  EXPECT_EQ(unjudged.exit_code(), kExitBroken);
  EXPECT_THAT(headline_of(unjudged), HasSubstr("no live frame was judged"));
  EXPECT_THAT(unjudged.text(), Not(HasSubstr("within the goal")));

  const Verdict judged = verdict_of("timely_ms = 40\n" + show);
  EXPECT_TRUE(judged.held()) << judged.text();
  EXPECT_GT(judged.figures.timely.whole, 700U);
}

TEST(HiddenLoss, AFarSiteWithNoTimeToSpareIsNotHeld) {
  const Verdict verdict = verdict_of(R"(duration_s = 3
machines = [{mbps = 50, rtt_ms = 140, declared_asymmetry_ms = 1, buffer_ms = 20}]
outputs = [{delay_ms = 200}])");
  EXPECT_FALSE(verdict.held()) << verdict.text();
}

TEST(HiddenLoss, TheShareThatWasJudgedIsPrinted) {
  const Verdict verdict = verdict_of(R"(duration_s = 3
machines = [{cameras = 1, buffer_ms = 10}, {cameras = 3, buffer_ms = 60}]
outputs = [{delay_ms = 150}, {delay_ms = 100}])");
  EXPECT_THAT(verdict.text(), testing::ContainsRegex(R"(judged: 1[78]. of 14.. live frames \(12)"));
  EXPECT_THAT(verdict.text(), HasSubstr("no frame was timely at output 1;"));
}

TEST(HiddenLoss, AMachineWhoseClockCannotLockIsInTheHeadline) {
  const Verdict verdict = verdict_of(R"(duration_s = 5
machines = [{}, {rtt_ms = 40, declared_asymmetry_ms = 10}]
outputs = [{}])");
  EXPECT_THAT(headline_of(verdict), HasSubstr("DID NOT ARRIVE"));
  EXPECT_LT(verdict.figures.on_air.fraction(), 0.6);
  EXPECT_GT(verdict.figures.longest_hole.length, 3900ms);
}

TEST(HiddenLoss, SoIsAShowThatGoesDarkWithoutAMajority) {
  const Verdict verdict = verdict_of(R"(duration_s = 100
cluster = {nodes = 9}
machines = [{cameras = 2, mbps = 1}]
outputs = [{}]
events = [{at_s = 2, do = "power_loss", target = "node:0-2"}])");
  EXPECT_THAT(headline_of(verdict), HasSubstr("DID NOT ARRIVE"));
  EXPECT_GT(verdict.figures.longest_hole.length, 10s);
}

TEST(HiddenLoss, SoIsTheHistoryThatAReplayLostWithTwoDisks) {
  const Verdict verdict = verdict_of(R"(duration_s = 14
cluster = {nodes = 6}
machines = [{count = 15, mbps = 0.2}]
outputs = [{mode = "complete", start_s = 12, rewind_s = 12}]
events = [{at_s = 6, do = "kill", target = "node:0-1", for_s = 1, disk = "empty"}])");
  EXPECT_THAT(headline_of(verdict), HasSubstr("DID NOT ARRIVE"));
  EXPECT_LT(verdict.figures.recorded.fraction(), 0.99);
  EXPECT_GT(verdict.figures.gap_frames.at("lost"), 500U) << verdict.text();
}

}  // namespace
}  // namespace framealign::sim
