#include <map>
#include <thread>

#include "apps/cli/subcommand.h"
#include "testbed/explore/explore.h"
#include "testbed/sim/simulation.h"

namespace framealign::cli {
namespace {

struct SimArguments {
  std::optional<std::string> scenario;
  std::optional<std::string> record;
  std::optional<uint64_t> seed;
  std::optional<std::string> log;
  bool json = false;
  std::optional<uint64_t> explore;
  size_t jobs = std::max(1U, std::thread::hardware_concurrency());
  std::optional<std::string> keep;
  bool paths = false;
  bool blackouts = false;
  bool edges = false;
  bool scale = false;
  bool recordings = false;
  bool show_file = false;
  bool racks = false;
  bool buildings = false;
  bool networks = false;
  bool standbys = false;
  bool sites = false;
  bool no_shrink = false;
  bool stop_at_first = false;
};

const std::map<std::string, Severity>& severities() {
  static const std::map<std::string, Severity> names{
      {"debug", Severity::debug}, {"info", Severity::info}, {"warning", Severity::warning}, {"error", Severity::error}};
  return names;
}

Result<int> run_once(const Scenario& scenario, const SimArguments& arguments) {
  sim::SimOptions options{.record = arguments.record};
  if (arguments.log) options.log = severities().at(*arguments.log);
  return sim::simulate(scenario, options).map([&](const sim::Outcome& outcome) {
    fmt::print("{}", arguments.json ? outcome.json() : outcome.text());
    return outcome.verdict.exit_code();
  });
}

Result<int> run_sim(const SimArguments& arguments) {
  std::optional<Scenario> scenario;
  if (arguments.scenario) {
    Result<Scenario> loaded = load_scenario(*arguments.scenario);
    if (!loaded) return tl::unexpected(loaded.error());
    scenario = std::move(*loaded);
    scenario->seed = arguments.seed.value_or(scenario->seed);
  }
  if (!arguments.explore) return scenario ? run_once(*scenario, arguments) : failure("give a scenario, or --explore N");
  return sim::explore({.first_seed = scenario ? scenario->seed : arguments.seed.value_or(1),
                       .seeds = *arguments.explore,
                       .jobs = arguments.jobs,
                       .scenario = scenario,
                       .hard_paths = arguments.paths,
                       .blackouts = arguments.blackouts,
                       .edges = arguments.edges,
                       .scale = arguments.scale,
                       .recordings = arguments.recordings,
                       .show_file = arguments.show_file,
                       .racks = arguments.racks,
                       .buildings = arguments.buildings,
                       .networks = arguments.networks,
                       .standbys = arguments.standbys,
                       .sites = arguments.sites,
                       .shrink = !arguments.no_shrink,
                       .stop_at_first = arguments.stop_at_first,
                       .keep = arguments.keep})
      .map([](bool held) { return held ? kSuccess : kFailure; });
}

Run configure(CLI::App& app) {
  constexpr int64_t kLargestSeed = int64_t{1} << 62;
  constexpr int kMostJobs = 1024;
  const auto arguments = std::make_shared<SimArguments>();
  app.add_option("scenario", arguments->scenario, "A scenario file");
  app.add_option("--seed", arguments->seed, "Replaces the scenario's seed; with --explore, the first seed")
      ->check(CLI::Range(int64_t{0}, kLargestSeed));
  auto* explore =
      app.add_option("--explore", arguments->explore, "Try this many seeds: of the scenario, or drawn whole")
          ->check(CLI::Range(int64_t{1}, kLargestSeed));
  app.add_option("--record", arguments->record, "Write what the clients sent and got to this folder")
      ->excludes(explore);
  app.add_flag("--json", arguments->json, "Print the verdict as JSON")->excludes(explore);
  app.add_option("--log", arguments->log, "Print events, and each process's log from this level up, with true times")
      ->check(CLI::IsMember(severities()))
      ->excludes(explore);
  app.add_option("--jobs", arguments->jobs, "Simulations at once (default: one a core)")
      ->check(CLI::Range(1, kMostJobs))
      ->needs(explore);
  app.add_option("--keep", arguments->keep, "Write each failing seed's scenario to this folder")->needs(explore);
  app.add_flag("--paths", arguments->paths, "Draw shows on distant, lossy and narrow paths")->needs(explore);
  app.add_flag("--blackouts", arguments->blackouts, "Draw faults in which all nodes stop, again and again")
      ->needs(explore);
  app.add_flag("--edges", arguments->edges, "Draw takes inside faults, long GOPs, wipes, disk errors and nights")
      ->needs(explore)
      ->excludes("--blackouts");
  app.add_flag("--scale", arguments->scale, "Draw up to 12 nodes, short delays, heavy cameras and far outputs")
      ->needs(explore);
  app.add_flag("--recordings", arguments->recordings,
               "Draw recordings in place of outputs, with long stops and dead machines")
      ->needs(explore);
  app.add_flag("--show-file", arguments->show_file, "Have gateways run those from a show file, and draw its edits")
      ->needs("--recordings");
  app.add_flag("--racks", arguments->racks, "Draw nodes in racks, and faults that hit a whole rack")->needs(explore);
  app.add_flag("--buildings", arguments->buildings, "Draw two buildings and an arbiter, and lose a building for good")
      ->needs(explore)
      ->excludes("--racks");
  app.add_flag("--networks", arguments->networks, "Draw two networks, of which one dies, flaps or loses a direction")
      ->needs(explore);
  app.add_flag("--standbys", arguments->standbys, "Draw cameras with a second source, and stop either")->needs(explore);
  app.add_flag("--sites", arguments->sites, "Draw outputs at sites, whose relays and lines fail")->needs(explore);
  app.add_flag("--no-shrink", arguments->no_shrink, "Print the first failure as it was drawn")->needs(explore);
  app.add_flag("--stop-at-first", arguments->stop_at_first, "Stop at the first failure")->needs(explore);
  return [arguments] { return run_sim(*arguments); };
}

const Subcommand kSim("sim", "Run a scenario in virtual time, or explore many", configure);

}  // namespace
}  // namespace framealign::cli
