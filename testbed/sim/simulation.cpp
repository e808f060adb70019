#include "testbed/sim/simulation.h"

#include <ctime>

#include "testbed/director/director.h"
#include "testbed/sim/copies_check.h"
#include "testbed/sim/day_check.h"
#include "testbed/sim/huge_pages.h"
#include "testbed/sim/racks_check.h"
#include "testbed/sim/recording/recording_check.h"
#include "testbed/sim/recovery_check.h"

namespace framealign::sim {
namespace {

constexpr Duration kClockSampleEvery = 250ms;
constexpr size_t kCamerasForHugePages = 32;

class Simulation final : RowSink {
 public:
  Simulation(const Scenario& scenario, const SimOptions& options)
      : plan_(make_plan(scenario)),
        world_(scenario.seed),
        stage_(world_, plan_, *this,
               {.fail = [this](std::string what) { director_.fail(std::move(what)); },
                .cursor_of = [this](uint32_t output) { return director_.audit()->cursor_of(output); },
                .wrap_up_recordings = [this] { return recordings_->wrap_up(); }}),
        director_(plan_, stage_, options.record),
        on_progress_(options.on_progress) {
    if (!options.log) return;
    world_.print_logs(*options.log);
    director_.narrate = [this](const std::string& text) {
      fmt::print(stderr, "{:12.6f} = {}\n", to_seconds(world_.now().time_since_epoch()), text);
    };
  }

  Result<Outcome> run(uint64_t most_events) {
    const auto is_over_budget = [&] { return world_.scheduler().events_fired() > most_events; };
    while (const auto next = director_.advance()) {
      if (!recovery_ && director_.audit() != nullptr) watch_capture();
      if (plan_.cameras.size() >= kCamerasForHugePages) prefer_huge_pages();
      const TrueTime before = world_.now();
      if (world_.run_until(is_over_budget, *next - world_.now())) {
        return failure("the simulation had used up its {} events at {:.3f} s", most_events,
                       to_seconds(world_.now().time_since_epoch()));
      }
      if (on_progress_ && world_.now() > before) on_progress_(world_.now().time_since_epoch());
      if (inspects()) copies_.look();
      if (recordings_) recordings_->look();
    }
    if (!director_.verdict()) return tl::unexpected(director_.verdict().error());
    outcome_.verdict = *director_.verdict();
    if (recordings_) recordings_->judge(outcome_.verdict);
    if (recovery_) std::ranges::move(recovery_->failures(), std::back_inserter(outcome_.verdict.failures));
    for (const std::optional<std::string>& failure : {day_.failure(), copies_.failure(), racks_.failure()}) {
      if (failure) outcome_.verdict.failures.push_back(*failure);
    }
    outcome_.rare_paths = world_.counts();
    outcome_.simulated = world_.now().time_since_epoch();
    outcome_.events = world_.scheduler().events_fired();
    return std::move(outcome_);
  }

 private:
  bool inspects() const { return plan_.scenario.cluster.inspect; }

  void take(CaptureBatch batch) override {
    if (inspects()) samples_.take(batch);
    if (recordings_) recordings_->take(batch);
    racks_.take(batch);
    pass_on(std::move(batch));
  }
  void take(OutputBatch batch) override {
    if (inspects()) day_.take(batch);
    pass_on(std::move(batch));
  }

  template <class Batch>
  void pass_on(Batch batch) {
    if (recovery_) recovery_->take(batch);
    director_.audit()->take(std::move(batch));
  }

  void watch_capture() {
    const TrueTime start = director_.capture_start();
    recovery_.emplace(plan_, start);
    if (!plan_.recordings.empty()) recordings_.emplace(plan_, stage_, start);
    director_.on_event = [this](const EventInfo& info) {
      racks_.note_event(info);
      if (recordings_) recordings_->note_event(info);
    };
    world_.at(start, [this] {
      meter_.emplace(plan_, stage_);
      sample_clocks();
    });
    world_.at(start + plan_.duration, [this] { outcome_.loads = meter_->loads(); });
  }

  void sample_clocks() {
    sim::sample_clocks(outcome_.clocks, plan_, stage_);
    const TrueTime next = world_.now() + kClockSampleEvery;
    if (next < director_.capture_start() + plan_.duration) world_.at(next, [this] { sample_clocks(); });
  }

  Plan plan_;
  World world_;
  SimStage stage_;
  Director director_;
  std::function<void(Duration)> on_progress_;
  SampledFrames samples_{plan_.cameras.size(), 2 * from_seconds(plan_.scenario.cluster.history_s)};
  DayCheck day_{plan_, samples_};
  CopiesCheck copies_{plan_, samples_, stage_};
  RacksCheck racks_{plan_, stage_};
  std::optional<RecoveryCheck> recovery_;
  std::optional<RecordingCheck> recordings_;
  std::optional<LoadMeter> meter_;
  Outcome outcome_;
};

}  // namespace

Result<Outcome> simulate(const Scenario& scenario, const SimOptions& options) {
  const std::clock_t began = std::clock();
  Result<Outcome> outcome = Simulation(scenario, options).run(options.most_events);
  if (outcome) outcome->cpu_s = static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
  return outcome;
}

}  // namespace framealign::sim
