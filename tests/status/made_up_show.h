#pragma once

#include <vector>

#include "apps/status/tracker.h"

namespace framealign {

// The reports of a healthy show on three nodes, for a test to spoil.
struct MadeUpShow {
  static constexpr size_t kCamerasPerMachine = 4;

  explicit MadeUpShow(size_t machine_count = 2) {
    View view{.era = 1, .epoch = 1, .conductor = "node1"};
    for (uint16_t number = 1; number <= 3; ++number) {
      view.members.push_back({fmt::format("node{}", number), {"127.0.0.1", static_cast<uint16_t>(7400 + number)}});
    }
    for (const Member& member : view.members) {
      nodes.push_back(
          {.name = member.name,
           .ready = true,
           .view = view,
           .clock = {.certified = true, .bound = 90us},
           .store = {.recovering = false, .saving = true, .ring_bytes = 900'000'000'000, .commit_time = 4ms},
           .seats = view.members,
           .capacity = {.link = 12'500'000'000, .disk = 6'000'000'000}});
    }
    for (size_t number = 0; number < machine_count; ++number) agents.push_back(made_up_agent(number));
  }

  static AgentReport made_up_agent(size_t number) {
    AgentReport agent{.name = fmt::format("pc-{}", number),
                      .instance = number + 1,
                      .clock = {true, 150us + 10us * (number % 17), 240us, static_cast<double>(number % 23) * 9 - 100}};
    for (size_t camera = number * kCamerasPerMachine; agent.cameras.size() < kCamerasPerMachine; ++camera) {
      agent.cameras.push_back({.name = fmt::format("stage-{}", camera),
                               .condition = CameraCondition::aligned,
                               .frames = 60,
                               .bytes = 1'000'000,
                               .worst_age = 100ms + 37ms * (camera % 11)});
    }
    agent.clock.coasts_for = 75s;
    return agent;
  }

  // A second passes, in which everything that is not silent reports.
  Overview step() {
    now += 1s;
    for (AgentReport& agent : agents) pass_second(agent);
    for (OutputReport& output : outputs) pass_second(output);
    std::vector<NodeAnswer> answers;
    for (size_t place = 0; place < nodes.size(); ++place) {
      NodeReport& node = nodes[place];
      node.now = cluster_now();
      node.agents = agents;
      node.outputs = outputs;
      answers.push_back({node.view.members[place].address, node, now});
      if (node.name == dead_node || dead_node == "all") answers.back() = {answers.back().address, {}, now, "refused"};
    }
    return tracker.update(answers, now);
  }

  Overview step(int seconds) {
    while (--seconds > 0) step();
    return step();
  }

  void count_copies() {
    for (NodeReport& node : nodes) node.store.all_copied_at = cluster_now();
  }

  ClusterTime cluster_now() const { return ClusterTime(now.time_since_epoch()); }

  template <class Report>
  static void pass_second(Report& report) {
    if (report.silence > 0ns) {
      report.silence += 1s;
    } else {
      ++report.number;
    }
  }

  MachineTime now{1h};
  std::vector<NodeReport> nodes;
  std::vector<AgentReport> agents;
  std::vector<OutputReport> outputs;
  std::string dead_node;
  Tracker tracker;
};

}  // namespace framealign
