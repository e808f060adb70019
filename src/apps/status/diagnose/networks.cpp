#include "apps/status/diagnose/networks.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr auto kNetworkDown = "network_down";
constexpr auto kOneNetwork = "one_network";
constexpr std::array kOrdinals{"first", "second"};

struct NetworkUser {
  Subject subject;
  std::string name;
  std::string label;
  const NetworkReport* report;
};

bool has_second_address(const NodeStatus& node) { return node.second_address.has_value(); }

std::vector<NetworkUser> users_in(const Overview& overview) {
  std::vector<NetworkUser> users;
  for (const NodeStatus& node : overview.nodes) {
    if (node.state != NodeState::down && node.second_address)
      users.push_back({Subject::node, node.name, "node " + node.name, &node.networks});
  }
  for (const MachineStatus& machine : overview.machines) {
    if (machine.online) users.push_back({Subject::machine, machine.label, machine.label, &machine.latest.networks});
  }
  for (const OutputStatus& output : overview.outputs) {
    if (output.online) users.push_back({Subject::output, output.label, output.label, &output.latest.networks});
  }
  return users;
}

// Most nodes lack it. Their reports do not all come at once.
bool is_down(Network network, const std::vector<NetworkUser>& users) {
  const auto lacking = std::ranges::count_if(
      users, [&](const NetworkUser& user) { return user.subject == Subject::node && user.report->lacks(network); });
  return 2 * lacking > std::ranges::count(users, Subject::node, &NetworkUser::subject);
}

void diagnose_silence(Network network, const std::vector<NetworkUser>& users, ProblemList& problems) {
  const std::string silent = kOrdinals.at(network);
  const std::string left = kOrdinals.at(other_than(network));
  if (is_down(network, users)) {
    problems.about(Subject::cluster, silent);
    problems.add(Severity::warning, kNetworkDown,
                 fmt::format("the {} network is down, so the show depends on the {}", silent, left),
                 "check its switches");
    return;
  }
  for (const NetworkUser& user : users) {
    if (!user.report->lacks(network)) continue;
    problems.about(user.subject, user.name);
    problems
        .add_alike(silent, Severity::warning, kOneNetwork,
                   fmt::format("{} has only one network, since it reaches no node by the {}", user.label, silent),
                   "check its card, cable, routes and firewall")
        .began_ago = user.report->silent_for;
  }
}

}  // namespace

bool has_two_networks(const Overview& overview) { return std::ranges::any_of(overview.nodes, has_second_address); }

bool is_about_networks(const Problem& problem) { return problem.cause == kNetworkDown || problem.cause == kOneNetwork; }

void diagnose_networks(const Overview& overview, ProblemList& problems) {
  if (!has_two_networks(overview)) return;
  const std::vector<NetworkUser> users = users_in(overview);
  for (const Network network : kNetworks) diagnose_silence(network, users, problems);
  for (const NetworkUser& user : users) {
    if (user.report->shared_interface.empty() || user.report->silent_for > 0ns) continue;
    problems.about(user.subject, user.name);
    problems.add_alike(
        "card", Severity::warning, kOneNetwork,
        fmt::format("{} has only one network, since it reaches both by {}", user.label, user.report->shared_interface),
        "give its machine a card on each, and a route by each");
  }
  for (const NodeStatus& node : overview.nodes) {
    if (node.state == NodeState::down || node.second_address) continue;
    problems.about(Subject::node, node.name);
    problems.add_alike("address", Severity::warning, kOneNetwork,
                       fmt::format("node {} has only one network, since it has no second_address", node.name),
                       "give it one, and restart it");
  }
}

Finding check_networks(const Overview& overview) {
  Finding finding{"networks",
                  fmt::format("{} nodes, agents and outputs asked whether they have both", users_in(overview).size())};
  for (const Problem& problem : overview.problems) {
    if (is_about_networks(problem)) finding.reasons.push_back(problem.text);
  }
  if (std::ranges::none_of(overview.nodes, [](const NodeStatus& node) { return node.votes.names_second_addresses; })) {
    finding.reasons.emplace_back(
        "no seat in the settings has a second_address, so nothing that starts while the first network is down could "
        "find the cluster; add them there");
  }
  return finding;
}

}  // namespace framealign
