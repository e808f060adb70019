#include <nlohmann/json.hpp>

#include "testbed/sim/simulation.h"

namespace framealign::sim {
namespace {

std::string mean_and_most(const std::vector<NodeLoad>& loads, double NodeLoad::* figure) {
  double sum = 0;
  double most = 0;
  for (const NodeLoad& load : loads) {
    sum += load.*figure;
    most = std::max(most, load.*figure);
  }
  return fmt::format("{:.0f} (most {:.0f})", sum / static_cast<double>(loads.size()), most);
}

}  // namespace

std::string Outcome::text() const {
  std::string text = verdict.text();
  text += fmt::format("\n{}\n", clocks.text());
  if (!loads.empty()) {
    text +=
        fmt::format("a node, each second: {} messages, {} datagrams, {} Mbit in, {} Mbit out\n",
                    mean_and_most(loads, &NodeLoad::messages_per_s), mean_and_most(loads, &NodeLoad::datagrams_per_s),
                    mean_and_most(loads, &NodeLoad::mbps_in), mean_and_most(loads, &NodeLoad::mbps_out));
  }
  if (!rare_paths.empty()) text += "rare paths:\n";
  for (const auto& [name, count] : rare_paths) text += fmt::format("  {:<40} {}\n", name, count);
  return text +
         fmt::format("simulated {:.1f} s ({} events) in {:.2f} s of CPU\n", to_seconds(simulated), events, cpu_s);
}

std::string Outcome::json() const {
  auto whole = nlohmann::ordered_json::parse(verdict.json());
  whole["clocks"] = {{"certified", clocks.certified.fraction()},
                     {"worst_error_ms", to_ms(clocks.worst_error)},
                     {"worst_bound_ms", to_ms(clocks.worst_bound)},
                     {"outside_bound", clocks.outside_bound}};
  whole["nodes"] = nlohmann::ordered_json::array();
  for (const NodeLoad& load : loads) {
    whole["nodes"].push_back({{"messages_per_s", load.messages_per_s},
                              {"datagrams_per_s", load.datagrams_per_s},
                              {"mbps_in", load.mbps_in},
                              {"mbps_out", load.mbps_out}});
  }
  whole["rare_paths"] = rare_paths;
  whole["simulation"] = {{"simulated_s", to_seconds(simulated)}, {"events", events}, {"cpu_s", cpu_s}};
  return whole.dump(2) + "\n";
}

}  // namespace framealign::sim
