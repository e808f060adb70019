#include "apps/status/diagnose/relays.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <ranges>

namespace framealign {
namespace {

constexpr size_t kShedNamesShown = 5;

struct Fault {
  Severity severity = Severity::warning;
  std::string cause;
  std::string what;
  std::string advice;
};

bool is_silent(const RelayReport& relay) { return relay.silence >= kOfflineAfter; }

std::optional<Fault> fault_of(const RelayReport& relay, const Overview& overview) {
  const std::string it = "the relay at " + relay.address;
  const auto partner = std::ranges::find(overview.relays, relay.partner, &RelayReport::address);
  const bool partner_is_listed = partner != overview.relays.end();
  const bool partner_runs = partner_is_listed && !is_silent(*partner);
  if (is_silent(relay)) {
    if (overview.is_dismissed(relay.address, relay.silence)) return std::nullopt;
    return Fault{partner_runs ? Severity::warning : Severity::error, "relay_silent",
                 fmt::format("{} has been silent for {}", it, describe(relay.silence)),
                 "check its power and its site's line, or dismiss this"};
  }
  if (!relay.shed.empty()) {
    return Fault{Severity::error, "line_too_small",
                 fmt::format("{} has no room on its line for {} of its {} cameras, such as {}", it, relay.shed.size(),
                             relay.cameras, fmt::join(relay.shed | std::views::take(kShedNamesShown), ", ")),
                 "watch fewer cameras at that site, or get a faster line"};
  }
  if (relay.partner.empty() || relay.hears_partner || relay.process.uptime < kOfflineAfter) return std::nullopt;
  if (!partner_is_listed) {
    return Fault{Severity::warning, "relay_alone", fmt::format("{} has no partner at {}", it, relay.partner),
                 "start `framealign relay` there"};
  }
  // One that has just died is not yet called silent.
  if (partner->silence > relay.silence + 1s) return std::nullopt;
  return Fault{
      Severity::warning, "relays_apart",
      fmt::format("{} does not hear its partner at {}, so cameras may cross the line twice", it, relay.partner),
      "check the site's network, and that both have the same site.relays"};
}

}  // namespace

std::vector<RelayReport> relays_in(const std::vector<NodeAnswer>& answers, MachineTime now) {
  std::map<std::string, RelayReport> latest;
  for (const NodeAnswer& answer : answers) {
    if (!answer.report) continue;
    for (RelayReport relay : answer.report->relays) {
      relay.silence += now - answer.received;
      RelayReport& known = latest.try_emplace(relay.address, relay).first->second;
      if (relay.instance == known.instance ? relay.number > known.number : relay.silence < known.silence)
        known = std::move(relay);
    }
  }
  std::vector<RelayReport> relays;
  for (RelayReport& relay : latest | std::views::values) {
    if (!relay.process.goodbye) relays.push_back(std::move(relay));
  }
  return relays;
}

std::string state_of(const RelayReport& relay) {
  if (is_silent(relay)) return "silent";
  return relay.pulls ? "pulling" : "following";
}

void diagnose_relays(const Overview& overview, ProblemList& problems) {
  for (const RelayReport& relay : overview.relays) {
    const std::optional<Fault> fault = fault_of(relay, overview);
    if (!fault) continue;
    problems.about(Subject::cluster, relay.address);
    Problem& problem = problems.add(fault->severity, fault->cause, fault->what, fault->advice);
    if (is_silent(relay)) problem.dismiss = {relay.address};
  }
}

Finding check_relays(const Overview& overview) {
  const auto running = std::ranges::count_if(overview.relays, std::not_fn(is_silent));
  Finding finding{"relays", fmt::format("{} of {} are running", running, overview.relays.size())};
  for (const RelayReport& relay : overview.relays) {
    if (const std::optional<Fault> fault = fault_of(relay, overview)) {
      finding.reasons.push_back(fault->what);
    } else if (relay.partner.empty()) {
      finding.warnings.push_back(fmt::format("the relay at {} is its site's only one", relay.address));
    }
  }
  return finding;
}

}  // namespace framealign
