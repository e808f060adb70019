#include <gtest/gtest.h>

#include "check/ideal_show.h"

// The checker waits only so long for a frame's fate.
namespace framealign {
namespace {

constexpr Duration kStep = 3s;  // 300 frames then take 15 minutes

// A recorder is given one frame with each step, or else all but the first after a pause.
bool holds(const std::string& events, bool saves_as_slowly, Duration pause = 0s) {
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
  for (uint64_t seq = 0; seq < show.groups[0].size(); ++seq) {
    if (saves_as_slowly && seq < show.frames.size())
      audit->take(CaptureBatch{.saved = {{0, IdealShow::kRun, seq, seq + 1, now}}, .finished = true});
    OutputBatch& group = show.group(0, seq);
    group.due += now - group.received;
    group.received = now;
    audit->take(group);
    const Duration usual_wait = pause == 0s ? kStep : 10ms;
    audit->advance(now += seq == 0 ? usual_wait + pause : usual_wait);
  }
  const Verdict verdict = audit->finish(now, {});
  return verdict.count(Breach::missing) + verdict.count(Breach::repeated) == 0;
}

TEST(CheckersDeadline, ARecorderMayPassItOnlyWhileItsCamerasOldFramesAreStillBeingSaved) {
  EXPECT_TRUE(holds("", true));
  EXPECT_FALSE(holds("", false));
}

TEST(CheckersDeadline, ItDoesNotRunWhileTheOutputIsStopped) {
  EXPECT_TRUE(holds(R"({do = "kill", target = "output:0", at_s = 4, for_s = 900})", false, 900s));
  EXPECT_FALSE(holds("", false, 900s));
}

}  // namespace
}  // namespace framealign
