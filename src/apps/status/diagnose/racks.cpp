#include "apps/status/diagnose/racks.h"

#include <algorithm>
#include <set>

#include "cluster/links/placement.h"

namespace framealign {
namespace {

struct Domain {
  std::string label;  // such as "rack left" or "host 10.0.0.1"
  bool is_rack = false;
  std::vector<std::string> nodes;
  size_t seats = 0;
  size_t saving = 0;
  size_t voting = 0;
  size_t conductors = 0;  // possible ones
};

bool saves(const NodeStatus& node) { return node.serving() && node.store.saving && !node.is_arbiter; }
bool votes(const NodeStatus& node) { return node.seat && node.state == NodeState::up; }
bool could_conduct(const NodeStatus& node) { return votes(node) && !node.is_arbiter; }

std::vector<Domain> domains_of(const Overview& overview) {
  std::vector<Domain> domains;
  for (const NodeStatus& node : overview.nodes) {
    const std::string label = node.rack.empty() ? "host " + node.address.host : "rack " + node.rack;
    auto domain = std::ranges::find(domains, label, &Domain::label);
    if (domain == domains.end()) domain = domains.insert(domain, {label, !node.rack.empty()});
    domain->nodes.push_back(node.name);
    domain->seats += node.seat ? 1 : 0;
    domain->saving += saves(node) ? 1 : 0;
    domain->voting += votes(node) ? 1 : 0;
    domain->conductors += could_conduct(node) ? 1 : 0;
  }
  return domains;
}

size_t count_nodes(const Overview& overview, bool (*counts)(const NodeStatus&)) {
  return static_cast<size_t>(std::ranges::count_if(overview.nodes, counts));
}

// Agents and outputs that start know only those addresses, wherever the seats have moved since.
bool has_all_configured_seats(const Overview& overview, const Domain& domain) {
  const auto is_elsewhere = [&](const std::string& name) {
    return overview.node(name) != nullptr && std::ranges::count(domain.nodes, name) == 0;
  };
  return std::ranges::any_of(overview.nodes, [&](const NodeStatus& node) {
    const std::vector<std::string>& seats = node.votes.configured;
    return std::ranges::find_first_of(seats, domain.nodes) != seats.end() && std::ranges::none_of(seats, is_elsewhere);
  });
}

std::string why_it_cannot_be_lost(const Overview& overview, const Domain& rack) {
  if (2 * rack.seats > overview.seats()) {
    return fmt::format(
        "{} has a majority of the seats ({} of {}), so the show would go dark without it; put nodes in three racks, "
        "or an arbiter at a third place",
        rack.label, rack.seats, overview.seats());
  }
  if (count_nodes(overview, saves) - rack.saving < kCopies)
    return fmt::format("without {}, nothing could be saved twice; run more nodes in other racks", rack.label);
  if (2 * (count_nodes(overview, votes) - rack.voting) <= overview.seats())
    return fmt::format("without {}, no majority of the seats would be up; start the others", rack.label);
  if (count_nodes(overview, could_conduct) == rack.conductors)
    return fmt::format("without {}, only arbiters would have seats, and they cannot conduct", rack.label);
  if (has_all_configured_seats(overview, rack)) {
    return fmt::format(
        "the settings name only seats in {}, so nothing that starts without it could find the cluster; "
        "name the nodes that have the seats now",
        rack.label);
  }
  return {};
}

std::vector<std::string> notes_on_domains(const Overview& overview) {
  if (overview.nodes.size() < kCopies || overview.nodes_answering() == 0) return {};
  const std::string& host = overview.nodes.front().address.host;
  if (std::ranges::all_of(overview.nodes, [&](const NodeStatus& node) { return node.address.host == host; })) {
    return {fmt::format(
        "all nodes are on one host, {}, so both copies of every frame are there, and its failure ends the show", host)};
  }
  std::vector<std::string> notes;
  std::vector<std::string> without_a_rack;
  for (const Domain& domain : domains_of(overview)) {
    if (domain.is_rack) continue;
    std::ranges::copy(domain.nodes, std::back_inserter(without_a_rack));
    if (domain.seats > 1 && 2 * domain.seats > overview.seats())
      notes.push_back(
          fmt::format("{} has a majority of the seats, so the show would go dark without it", domain.label));
  }
  if (overview.has_racks() && !without_a_rack.empty())
    notes.push_back(
        fmt::format("no rack is declared for {}, so each of their hosts counts as one", some_of(without_a_rack)));
  return notes;
}

std::vector<std::string> retired_seats(const Overview& overview) {
  std::set<std::string> names;
  for (const NodeStatus& node : overview.nodes) {
    for (const std::string& name : node.votes.configured) {
      if (overview.node(name) == nullptr) names.insert(name);
    }
  }
  return {names.begin(), names.end()};
}

}  // namespace

std::vector<std::string> notes_on_layout(const Overview& overview) {
  std::vector<std::string> notes = notes_on_domains(overview);
  if (const std::vector<std::string> retired = retired_seats(overview); !retired.empty()) {
    notes.push_back(
        fmt::format("the settings still give a seat to the retired {}, so nodes that had all lost their disks would "
                    "wait for it; name the nodes that have the seats now",
                    some_of(retired)));
  }
  return notes;
}

void diagnose_racks(const Overview& overview, ProblemList& problems) {
  const std::vector<Domain> domains = domains_of(overview);
  for (const Domain& domain : domains) {
    const auto is_down = [&](const std::string& name) { return overview.node(name)->state == NodeState::down; };
    if (!domain.is_rack || domain.nodes.size() < 2 || !std::ranges::all_of(domain.nodes, is_down)) continue;
    problems.about(Subject::cluster, domain.label);
    problems
        .add(Severity::error, "rack_down",
             fmt::format("{} is down, with {} and {} of the {} seats", domain.label, some_of(domain.nodes),
                         domain.seats, overview.seats()),
             "check its power and its switch")
        .is_routine = true;  // each of its nodes has an event
  }
  problems.about(Subject::cluster, {});
  const size_t saving = count_nodes(overview, saves);
  const auto last = std::ranges::find(domains, saving, &Domain::saving);
  const auto has_a_store = [&](const Domain& domain) {
    return !std::ranges::all_of(domain.nodes, [&](const std::string& name) { return overview.node(name)->is_arbiter; });
  };
  if (std::ranges::count_if(domains, has_a_store) == 1 || saving < kCopies || last == domains.end()) return;
  problems.add(
      Severity::error, "one_domain",
      fmt::format("only one {} is left, so frames are saved on two disks in {}, and its failure would lose them",
                  last->is_rack ? "rack" : "host", last->label),
      "bring back a node elsewhere, and the copies spread by themselves");
}

Finding check_racks(const Overview& overview) {
  const std::vector<Domain> domains = domains_of(overview);
  const auto racks = std::ranges::count(domains, true, &Domain::is_rack);
  Finding finding{
      .topic = "racks",
      .summary = racks > 0 ? fmt::format("{} declared", racks) : "none declared, so each host counts as one",
      .warnings = notes_on_layout(overview)};
  for (const Domain& domain : domains) {
    std::string reason = domain.is_rack ? why_it_cannot_be_lost(overview, domain) : "";
    if (!reason.empty()) finding.reasons.push_back(std::move(reason));
  }
  return finding;
}

}  // namespace framealign
