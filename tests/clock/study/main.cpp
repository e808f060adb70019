#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <future>

#include "clock/study/trial.h"

namespace framealign::study {
namespace {

struct Options {
  uint64_t seeds = 200;
  uint64_t first_seed = 2000;  // most tuning was done on seeds 0 to 199
  uint64_t jobs = 4;
  std::string only;
};

Score run_seeds(const Condition& condition, const Options& options) {
  std::vector<std::future<Score>> jobs;
  jobs.reserve(options.jobs);
  for (uint64_t job = 0; job < options.jobs; ++job) {
    jobs.push_back(std::async(std::launch::async, [&, job] {
      Score score;
      for (uint64_t index = job; index < options.seeds; index += options.jobs) {
        score.add(run_trial(condition, options.first_seed + index));
      }
      return score;
    }));
  }
  Score total;
  for (auto& job : jobs) total.add(job.get());
  return total;
}

// Returns whether every target was met.
bool print_table(const Options& options) {
  bool all_met = true;
  fmt::print("{:34} {:>8} {:>8} {:>9} {:>7} {:>7} {:>7} {:>7} {:>7} {:>7} {:>8}\n", "condition", "error ms", "bound ms",
             "any error", "on %", "lapse s", "outside", "by ms", "wrong", "wrong s", "probes/s");
  for (const Condition& condition : all_conditions()) {
    if (condition.name.find(options.only) == std::string::npos) continue;
    const Score score = run_seeds(condition, options);
    const bool met = !condition.target || score.meets(*condition.target);
    all_met &= met;
    fmt::print("{:34} {:8.2f} {:8.2f} {:9.2f} {:7.2f} {:>7.0f} {:7} {:7.2f} {:7} {:7.2f} {:8.0f}{}\n", condition.name,
               score.error_ms, score.bound_ms, score.any_error_ms, 100 * score.on_share(), score.first_lapse_s,
               score.out_of_bound_seeds, score.out_by_ms, score.wrong_seeds, score.wrong_s,
               score.probe_rate_sum / score.seeds, met ? "" : "  MISSED");
    std::fflush(stdout);
  }
  return all_met;
}

}  // namespace
}  // namespace framealign::study

int main(int argc, char** argv) try {
  framealign::study::Options options;
  CLI::App app("Scores the clock estimator against true time, one row for each condition.");
  app.add_option("--seeds", options.seeds)->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--first-seed", options.first_seed)->capture_default_str();
  app.add_option("--jobs", options.jobs)->check(CLI::Range(1, 256))->capture_default_str();
  app.add_option("only", options.only, "Only the conditions whose name contains this");
  CLI11_PARSE(app, argc, argv);
  return framealign::study::print_table(options) ? 0 : 1;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 2;
}
