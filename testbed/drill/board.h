#pragma once

#include <array>
#include <atomic>

#include "platform/io/real_host.h"
#include "testbed/director/clock_truth.h"
#include "testbed/drill/faulty_disk.h"
#include "testbed/drill/network.h"
#include "testbed/scenario/plan.h"

namespace framealign::drill {

// True time as a function of this machine's raw clock. On one machine they are the same.
struct TrueLine {
  Duration raw{};
  TrueTime time{};
  double rate_error = 0;

  TrueTime at(Duration now) const { return time + (now - raw) + from_seconds(to_seconds(now - raw) * rate_error); }
};

struct ClockChange {
  StationId station = 0;
  TrueTime at{};
  Duration wall_step{};
  double drift_ppm = 0;
  Duration over{};
};

struct ConductorsTime {
  TrueTime at{};
  ClusterTime time{};
  uint32_t era = 0;
};

// All that the drill steers through shared memory. A change takes hold in every process at once, paused ones too.
struct Board {
  static constexpr size_t kMaxClockChanges = 65536;

  Published<TrueLine> true_line;
  std::array<Station, kMostNetworks * kMaxStations> stations;
  std::array<DiskState, kMaxStations> disks;  // nodes' alone
  Published<ConductorsTime> conductors_time;
  std::array<Published<ClockTruth>, kMaxStations> clock_truths;  // machines' alone
  std::atomic<size_t> clock_change_count{0};
  std::array<ClockChange, kMaxClockChanges> clock_changes;

  TrueTime true_now() const { return true_line.load().at(raw_now()); }
  void announce(const ClockChange& change);
};

// Nodes come first, then machines, outputs, relays and lines.
StationId station_of(const Plan& plan, Party party);
size_t station_count(const Plan& plan);

// One station's drifting clocks, which are all the time that its process is shown.
class StationClocks : public Clocks {
 public:
  StationClocks(const Board& board, StationId station, ClockModel model)
      : board_(board), station_(station), model_(std::move(model)) {}

  MachineTime machine_time(Duration raw) const override { return model().machine_time(true_time(raw)); }
  WallTime wall_time(Duration raw) const override { return model().wall_time(true_time(raw)); }
  const ClockModel& model() const;

 private:
  TrueTime true_time(Duration raw) const { return board_.true_line.load().at(raw); }

  const Board& board_;
  StationId station_;
  mutable ClockModel model_;
  mutable size_t changes_seen_ = 0;
};

}  // namespace framealign::drill
