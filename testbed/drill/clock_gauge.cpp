#include "testbed/drill/clock_gauge.h"

namespace framealign::drill {
namespace {

constexpr Duration kLongestReading = 20us;  // a longer one was preempted
constexpr Duration kOldestMoment = 200ms;

}  // namespace

void publish_conductors_time(Board& board, const Node& node) {
  if (!node.leading()) return;
  const TrueTime before = board.true_now();
  const std::optional<ClockReading> reading = node.cluster_now();
  if (reading && board.true_now() - before < kLongestReading) {
    board.conductors_time.store({before, reading->estimate, reading->era});
  }
}

void score_agents_clock(Board& board, StationId station, const ClockModel& model, const Agent& agent) {
  const ConductorsTime conductors = board.conductors_time.load();
  if (board.true_now() - conductors.at > kOldestMoment) return;
  ClockTruth truth = board.clock_truths.at(station).load();
  truth.score(agent.clock_at(model.machine_time(conductors.at)), conductors.era, conductors.time);
  // The wait for a machine's first lock comes before the capture, and does not count.
  if (truth.certified.part > 0) board.clock_truths.at(station).store(truth);
}

ClockTruth clock_truth_of(const Board& board, const Plan& plan) {
  ClockTruth total;
  for (const MachinePlan& machine : plan.machines) {
    total.add(board.clock_truths.at(station_of(plan, {TargetKind::machine, machine.index})).load());
  }
  return total;
}

}  // namespace framealign::drill
