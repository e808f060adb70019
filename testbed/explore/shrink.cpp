#include "testbed/explore/shrink.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <sstream>

namespace framealign::sim {
namespace {

// Their defaults are no simpler than any other value.
constexpr auto kKeptKeys = std::to_array<std::string_view>({"name ", "seed ", "duration_s ", "at_s ", "for_s "});

std::vector<std::string> lines_of(const std::string& text) {
  std::vector<std::string> lines;
  std::istringstream stream(text);
  for (std::string line; std::getline(stream, line);) lines.push_back(line);
  return lines;
}

std::string without(const std::vector<std::string>& lines, size_t first, size_t end) {
  std::string text;
  for (size_t i = 0; i < lines.size(); ++i) {
    if (i < first || i >= end) text += lines[i] + '\n';
  }
  return text;
}

uint64_t cost_of(const Scenario& scenario) {
  return uint64_t{scenario.count_of(TargetKind::camera)} *
         (scenario.count_of(TargetKind::output) + scenario.count_of(TargetKind::recording));
}

}  // namespace

std::vector<Scenario> smaller_scenarios(const Scenario& scenario) {
  std::vector<Scenario> smaller;
  const auto offer = [&](const std::string& text) {
    Result<Scenario> parsed = parse_scenario(text, scenario.name);
    if (parsed && *parsed != scenario && cost_of(*parsed) <= cost_of(scenario)) smaller.push_back(std::move(*parsed));
  };
  const std::vector<std::string> lines = lines_of(to_toml(scenario));
  for (size_t end = lines.size(), first = end; first-- > 0;) {
    if (!lines[first].starts_with('[')) continue;
    offer(without(lines, first, end));
    end = first;
  }
  Scenario shorter = scenario;
  shorter.duration_s = std::ceil(scenario.duration_s * 0.7);
  offer(to_toml(shorter));
  for (size_t i = 0; i < lines.size(); ++i) {
    const auto is_kept = [&](std::string_view key) { return lines[i].starts_with(key); };
    if (!lines[i].starts_with('[') && std::ranges::none_of(kKeptKeys, is_kept)) offer(without(lines, i, i + 1));
  }
  return smaller;
}

// After a cut it carries on from the same place in the list, and it stops after one whole round without a cut.
Result<Finding> shrink(Finding finding, size_t jobs) {
  size_t place = 0;
  for (bool cut = true; cut;) {
    cut = false;
    const std::vector<Scenario> candidates = smaller_scenarios(finding.scenario);
    const size_t first = place;
    const auto candidate = [&](uint64_t n) { return candidates[(first + n) % candidates.size()]; };
    const Result<> ran = run_trials(candidates.size(), jobs, candidate, [&](uint64_t n, const Trial& trial) {
      cut = trial.symptom == finding.trial.symptom;
      if (cut) std::tie(finding, place) = std::pair(Finding{candidate(n), trial}, (first + n) % candidates.size());
      return !cut;
    });
    if (!ran) return tl::unexpected(ran.error());
  }
  return finding;
}

}  // namespace framealign::sim
