#include "testbed/director/director.h"

#include <gmock/gmock.h>

namespace framealign {
namespace {

using testing::ElementsAre;

// Runs nothing, and notes what it is told during the capture.
class NotingStage final : public Stage {
 public:
  TrueTime time{};
  TrueTime locks_at{2s};
  TrueTime capture_start = TrueTime::max();
  std::vector<std::string> notes;
  std::map<Party, Conditions> conditions;
  std::map<uint32_t, NodeStanding> standings;

  TrueTime now() const override { return time; }
  void start(Party party) override { note("start", party); }
  void kill(Party party) override { note("kill", party); }
  void cut_power(Party party) override { note("cut power", party); }
  void set_conditions(Party party, const Conditions& set) override { conditions[party] = set; }
  void copy_disk(uint32_t node) override { note("copy disk", {TargetKind::node, node}); }
  void change_disk(uint32_t node, DiskFate fate) override {
    note(kDiskFateNames.at(static_cast<size_t>(fate)), {TargetKind::node, node});
  }
  void drain(uint32_t node, Departure departure) override {
    note(departure == Departure::restart ? "sigterm" : "drain", {TargetKind::node, node});
  }
  NodeStanding standing(uint32_t node) const override {
    return standings.contains(node) ? standings.at(node) : NodeStanding();
  }
  void step_wall(Party party, Duration /*by*/) override { note("step", party); }
  void change_drift(Party party, Duration /*over*/, double /*ppm*/) override { note("drift", party); }
  bool aligned(uint32_t /*machine*/) const override { return time >= locks_at; }
  void capture(TrueTime start, TrueTime /*end*/) override { capture_start = start; }
  void apply_to_encoders(uint32_t machine, const PlannedEvent& event) override {
    note(name_of(event.event.kind), {TargetKind::machine, machine});
  }
  bool close_viewers() override { return true; }
  std::vector<ProcessUse> process_use() const override { return {}; }

 private:
  void note(std::string_view what, Party party) {
    if (time < capture_start) return;
    notes.push_back(
        fmt::format("{:g} {} {}:{}", to_seconds(time - capture_start), what, name_of(party.kind), party.index));
  }
};

struct Directing : testing::Test {
  void load(const std::string& events) {
    const auto scenario = parse_scenario(
        "duration_s = 20\nevents = [" + events + "]\n[cluster]\nlink_mbps = 100\n[[machines]]\ncount = 2", "test");
    ASSERT_TRUE(scenario) << scenario.error();
    plan = make_plan(*scenario);
    director.emplace(plan, stage, std::nullopt);
  }
  void run_to(Duration since_capture) {
    while (const auto next = director->advance()) {
      if (director->audit() != nullptr && *next > stage.capture_start + since_capture) return;
      stage.time = *next;
    }
  }

  Plan plan;
  NotingStage stage;
  std::optional<Director> director;
};

TEST_F(Directing, CaptureWaitsForLockButNotForEver) {
  load("");
  run_to(0s);
  EXPECT_EQ(stage.capture_start, stage.locks_at + kLeadIn);

  stage = {};
  stage.locks_at = TrueTime::max();
  load("");
  run_to(0s);
  EXPECT_EQ(stage.capture_start, TrueTime(kLockLimit + kLeadIn));
}

TEST_F(Directing, OverlappingOutagesEndWithTheLast) {
  load(R"({at_s = 2, do = "kill", target = "node:1", for_s = 3, disk = "old"},
          {at_s = 3, do = "kill", target = "node:1", for_s = 1},
          {at_s = 4.5, do = "power_loss", target = "node:1", for_s = 2})");
  run_to(20s);
  EXPECT_THAT(stage.notes, ElementsAre("1 copy disk node:1", "2 kill node:1", "4.5 cut power node:1", "6.5 old node:1",
                                       "6.5 start node:1"));
}

TEST_F(Directing, ANodeDrainsBeforeAKillWithNotice) {
  load(R"({at_s = 5, do = "kill", target = "node:1", for_s = 1, notice_s = 3})");
  run_to(20s);
  EXPECT_THAT(stage.notes, ElementsAre("2 sigterm node:1", "5 kill node:1", "6 start node:1"));
}

TEST_F(Directing, ConditionsAddUpAndLiftOneByOne) {
  load(R"({at_s = 1, do = "congest", target = "node:0", for_s = 4, floor_ms = 10, loss = 0.5},
          {at_s = 2, do = "congest", target = "node:0", for_s = 1, floor_ms = 5, loss = 0.5, direction = "both"},
          {at_s = 2, do = "throttle", target = "node:0", for_s = 1, mbps = 7})");
  const Conditions& now = stage.conditions[{TargetKind::node, 0}];
  run_to(2500ms);
  EXPECT_EQ(now.receiving.floor, 15ms);
  EXPECT_EQ(now.receiving.loss, 0.75);
  EXPECT_EQ(now.sending.floor, 5ms);
  EXPECT_EQ(now.link_mbps, 7);
  run_to(4s);
  EXPECT_EQ(now.receiving.floor, 10ms);
  EXPECT_EQ(now.sending.floor, 0ms);
  EXPECT_EQ(now.link_mbps, 100);
}

TEST_F(Directing, TargetsAreResolvedAsEventsFire) {
  load(R"({at_s = 1, do = "step_clock", target = "node:timebase", ms = 5},
          {at_s = 2, do = "kill", target = "node:busiest"},
          {at_s = 3, do = "kill", target = "node:busiest"},
          {at_s = 4, do = "stall", target = "camera:5", for_s = 1})");
  stage.standings = {{1, {.streams_served = 9}}, {2, {.leading = true, .streams_served = 4}}};
  run_to(20s);
  EXPECT_THAT(stage.notes, ElementsAre("1 step node:2", "2 kill node:1", "3 kill node:2", "4 stall machine:1"));
}

TEST_F(Directing, ADrainOutlivesARestartAndTheNodeThenStaysAway) {
  load(R"({at_s = 1, do = "drain_node", target = "node:2"},
          {at_s = 2, do = "kill", target = "node:2", for_s = 1},
          {at_s = 6, do = "kill", target = "node:2", for_s = 1})");
  run_to(4s);
  stage.standings[2].left = true;
  run_to(20s);
  EXPECT_THAT(stage.notes,
              ElementsAre("1 drain node:2", "2 kill node:2", "3 start node:2", "3 drain node:2", "4.1 kill node:2"));
}

}  // namespace
}  // namespace framealign
