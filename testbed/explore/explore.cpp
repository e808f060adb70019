#include "testbed/explore/explore.h"

#include <fstream>
#include <map>

#include "testbed/explore/draw.h"
#include "testbed/explore/draw_blackouts.h"
#include "testbed/explore/draw_buildings.h"
#include "testbed/explore/draw_edges.h"
#include "testbed/explore/draw_networks.h"
#include "testbed/explore/draw_racks.h"
#include "testbed/explore/draw_recordings.h"
#include "testbed/explore/draw_scale.h"
#include "testbed/explore/draw_show_file.h"
#include "testbed/explore/draw_sites.h"
#include "testbed/explore/draw_standbys.h"
#include "testbed/explore/shrink.h"

namespace framealign::sim {
namespace {

struct Tally {
  uint64_t seeds = 0;
  uint64_t failures = 0;
  std::map<std::string, uint64_t> symptoms;
  std::map<std::string, uint64_t> rare_paths;
  Duration simulated{};
  Duration picture_freeze{};
  Duration worst_spread{};

  void add(const Trial& trial) {
    ++seeds;
    if (!trial.symptom.empty()) {
      ++failures;
      ++symptoms[trial.symptom];
    }
    for (const std::string& path : trial.rare_paths) ++rare_paths[path];
    simulated += trial.simulated;
    picture_freeze = std::max(picture_freeze, trial.picture_freeze);
    worst_spread = std::max(worst_spread, trial.worst_spread);
  }

  void print() const {
    fmt::print(stderr, "seeds that reached each rare path:\n");
    for (const auto& [path, count] : rare_paths) fmt::print(stderr, "  {:<40} {}\n", path, count);
    fmt::print(stderr, "{} seeds, {:.1f} simulated hours; worst picture freeze {:.2f} ms, worst spread {:.2f} ms\n",
               seeds, to_seconds(simulated) / 3600, to_ms(picture_freeze), to_ms(worst_spread));
    for (const auto& [symptom, count] : symptoms) fmt::print(stderr, "  {:<12} {}\n", symptom, count);
    fmt::print(stderr, "{} failed\n", failures);
  }
};

std::string file_of(const Finding& finding) {
  const std::string& detail = finding.trial.detail;
  return fmt::format("# {}: {}\n{}", finding.trial.symptom, detail.substr(0, detail.find('\n')),
                     to_toml(finding.scenario));
}

Result<> keep(const std::filesystem::path& folder, const Finding& finding) {
  const auto path = folder / fmt::format("{}-{}.toml", finding.trial.symptom, finding.scenario.seed);
  std::error_code ignored;  // the write then fails too
  std::filesystem::create_directories(folder, ignored);
  if (!(std::ofstream(path) << file_of(finding) << std::flush)) return failure("cannot write {}", path.string());
  return {};
}

Scenario nth_scenario(const ExploreOptions& options, uint64_t n) {
  Scenario scenario = options.scenario ? *options.scenario : draw_scenario(options.first_seed + n, options.hard_paths);
  scenario.seed = options.first_seed + n;
  if (options.blackouts) draw_blackouts(scenario);
  if (options.edges) draw_edges(scenario);
  if (options.scale) draw_scale(scenario);
  if (options.recordings) draw_recordings(scenario);
  if (options.show_file) draw_show_file(scenario);
  if (options.racks) draw_racks(scenario);
  if (options.buildings) draw_buildings(scenario);
  if (options.networks) draw_networks(scenario);
  if (options.standbys) draw_standbys(scenario);
  if (options.sites) draw_sites(scenario);
  return scenario;
}

}  // namespace

Result<bool> explore(const ExploreOptions& options) {
  const auto scenario_for = [&](uint64_t n) { return nth_scenario(options, n); };
  Tally tally;
  std::optional<Finding> first;
  Result<> kept;
  const Result<> ran = run_trials(options.seeds, options.jobs, scenario_for, [&](uint64_t n, const Trial& trial) {
    tally.add(trial);
    if (trial.symptom.empty()) return true;
    fmt::print(stderr, "seed {}: {}: {}\n", options.first_seed + n, trial.symptom, trial.detail);
    const Finding finding{scenario_for(n), trial};
    if (!first) first = finding;
    if (options.keep) kept = keep(*options.keep, finding);
    return kept && !options.stop_at_first;
  });
  if (!ran || !kept) return tl::unexpected(ran ? kept.error() : ran.error());
  tally.print();
  if (!first) return true;
  return (options.shrink ? shrink(*first, options.jobs) : *first).map([](const Finding& finding) {
    fmt::print("{}", file_of(finding));
    return false;
  });
}

}  // namespace framealign::sim
