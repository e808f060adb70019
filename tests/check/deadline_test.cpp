#include <gtest/gtest.h>

#include "check/ideal_show.h"

// The checker waits only so long for a frame's fate.
namespace framealign {
namespace {

constexpr Duration kStep = 3s;  // 300 frames then take 15 minutes

struct Outcome {
  bool held = false;
  bool would_be_closed_early = false;
};

// A recorder is given one frame with each step, or else all but the first after a pause.
Outcome play(const std::string& events, bool saves_as_slowly, Duration pause = 0s) {
  IdealShow show(fmt::format(R"(duration_s = 5
    cluster = {{history_s = 10}}
    machines = [{{cameras = 1}}]
    outputs = [{{mode = "complete"}}]
    events = [{}])",
                             events));
  const std::unique_ptr<Audit> audit = Audit::open(show.plan, IdealShow::kStart, {}).value();
  for (const PlannedEvent& event : show.plan.events) audit->event_began(event, 0, IdealShow::kStart + event.at);
  TrueTime now = IdealShow::kStart + 6s;
  CaptureBatch captured{.finished = true};
  for (const IdealShow::Captured& frame : show.frames) captured.taken.push_back(frame.row);
  if (!saves_as_slowly) captured.saved = {{0, IdealShow::kRun, 0, show.frames.size(), now}};
  audit->take(captured);
  bool would_be_closed_early = false;
  for (uint64_t seq = 0; seq < show.groups[0].size(); ++seq) {
    if (saves_as_slowly && seq < show.frames.size())
      audit->take(CaptureBatch{.saved = {{0, IdealShow::kRun, seq, seq + 1, now}}, .finished = true});
    if (seq == show.frames.size() / 2) would_be_closed_early = audit->drained();
    OutputBatch& group = show.group(0, seq);
    group.due += now - group.received;
    group.received = now;
    audit->take(group);
    const Duration usual_wait = pause == 0s ? kStep : 10ms;
    audit->advance(now += seq == 0 ? usual_wait + pause : usual_wait);
  }
  const Verdict verdict = audit->finish(now, {});
  return {verdict.count(Breach::missing) + verdict.count(Breach::repeated) == 0, would_be_closed_early};
}

TEST(CheckersDeadline, ARecorderMayPassItOnlyWhileItsCamerasOldFramesAreStillBeingSaved) {
  EXPECT_TRUE(play("", true).held);
  EXPECT_FALSE(play("", false).held);
}

TEST(CheckersDeadline, ItDoesNotRunWhileTheOutputIsStopped) {
  EXPECT_TRUE(play(R"({do = "kill", target = "output:0", at_s = 4, for_s = 900})", false, 900s).held);
  EXPECT_FALSE(play("", false, 900s).held);
}

TEST(CheckersDeadline, ARunWaitsForARecorderThatIsCatchingUpOnlyOverABadLink) {
  EXPECT_FALSE(play(R"({do = "congest", target = "output:0", at_s = 0, queue_ms = 80})", false).would_be_closed_early);
  EXPECT_TRUE(play("", false).would_be_closed_early);
}

}  // namespace
}  // namespace framealign
