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
      CameraReport& added = agent.cameras.back();
      added.usual_age = added.worst_age;
      added.format = 0x34363248;  // H264
      added.holders = {fmt::format("node{}", camera % 3 + 1), fmt::format("node{}", (camera + 1) % 3 + 1)};
    }
    agent.process.links = made_up_links();
    agent.clock.coasts_for = 75s;
    return agent;
  }

  static std::vector<LinkReport> made_up_links() {
    return {{"node1", 0ns, 0ns, 700ms, 0, 2'000'000},
            {"node2", 0ns, 0ns, 700ms, 0, 2'000'000},
            {"node3", 0ns, 0ns, 700ms, 0, 2'000'000}};
  }

  // A live output of the first machine's cameras, which starts now.
  OutputReport& add_output(const std::string& name) {
    OutputReport output{
        .name = name, .instance = outputs.size() + 1, .delay = kDefaultDelay, .cameras = kCamerasPerMachine};
    for (const CameraReport& camera : agents.front().cameras) output.watched.push_back({camera.name});
    output.process = {.links = made_up_links(), .host = fmt::format("10.0.1.{}", outputs.size() + 1)};
    return outputs.emplace_back(std::move(output));
  }

  // It has lacked these frames over the last `length`.
  Freeze& miss(OutputReport& output, const GapTotal& gap, Duration length) const {
    if (gap.frames > 0) output.gaps.push_back(gap);
    return output.freezes.emplace_back(
        Freeze{output.freezes.size() + 1, gap.camera, time_of_day() - length, time_of_day(), gap.frames, gap.reason});
  }

  void dismiss(const std::vector<std::string>& names) {
    for (const std::string& name : names) nodes.back().dismissals.push_back({name, time_of_day()});
  }

  // A second passes, in which everything that is not silent reports.
  Overview step() {
    now += 1s;
    for (AgentReport& agent : agents) {
      if (agent.silence == 0ns) {
        for (ClosedCamera& camera : agent.closed) camera.since += 1s;
      }
      pass_second(agent);
    }
    for (OutputReport& output : outputs) pass_second(output);
    for (ShowReport& runner : runners) {
      for (TaskReport& task : runner.tasks) task.since += runner.silence == 0ns ? 1s : 0s;
      pass_second(runner);
    }
    return tracker.update(answers(), now);
  }

  // As a client that has only just started would see it, given the logbook that a page has left with the last node.
  Overview first_look() {
    std::vector<NodeAnswer> first = answers();
    if (auto& report = first.back().report) report->logbook = tracker.logbook(now).encode();
    return Tracker().update(first, now);
  }

  std::vector<NodeAnswer> answers() {
    std::vector<NodeAnswer> answers;
    for (size_t place = 0; place < nodes.size(); ++place) {
      NodeReport& node = nodes[place];
      node.now = cluster_now();
      node.time_of_day = time_of_day();
      node.agents = agents;
      node.outputs = outputs;
      node.shows = runners;
      std::erase_if(node.agents, [](const AgentReport& agent) { return agent.silence > kRememberAgents; });
      std::erase_if(node.outputs, [](const OutputReport& output) { return output.silence > kRememberOffline; });
      answers.push_back({node.view.members[place].address, node, now});
      if (node.name == dead_node || dead_node == "all") answers.back() = {answers.back().address, {}, now, "refused"};
    }
    return answers;
  }

  Overview step(int seconds) {
    while (--seconds > 0) step();
    return step();
  }

  void count_copies() {
    for (NodeReport& node : nodes) node.store.all_copied_at = cluster_now();
  }

  ClusterTime cluster_now() const { return ClusterTime(now.time_since_epoch()); }

  WallTime time_of_day() const { return WallTime(now.time_since_epoch() + 500'000h); }

  template <class Report>
  static void pass_second(Report& report) {
    if (report.silence > 0ns) {
      report.silence += 1s;
    } else {
      ++report.number;
      report.process.uptime += 1s;
    }
  }

  MachineTime now{1h};
  std::vector<NodeReport> nodes;
  std::vector<AgentReport> agents;
  std::vector<OutputReport> outputs;
  std::vector<ShowReport> runners;
  std::string dead_node;
  Tracker tracker;
};

inline std::vector<std::string> vanished_machines(const Overview& overview) {
  std::vector<std::string> names;
  for (const MachineStatus& machine : overview.machines) {
    if (machine.vanished) names.push_back(machine.name);
  }
  return names;
}

}  // namespace framealign
