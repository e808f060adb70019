#include <csignal>

#include "apps/cli/cluster_options.h"
#include "node/relay/site_relay.h"

namespace framealign::cli {
namespace {

struct RelayArguments {
  ClusterOptions cluster;
  std::string address;
};

// Of a site's two addresses, its own is the one that it can listen on.
Result<std::unique_ptr<SiteRelay>> start_relay(Host& host, const ClusterOptions::Resolved& setup,
                                               const std::string& wanted) {
  const std::vector<RelayAddress>& relays = setup.settings.site.relays;
  std::string problems;
  for (const RelayAddress& address : relays) {
    if (!wanted.empty() && address.first.text() != wanted) continue;
    SiteRelayOptions options{.name = machine_name(), .listen = address, .nodes = setup.nodes};
    if (relays.size() > 1) options.partner = address == relays.front() ? relays.back() : relays.front();
    auto relay = SiteRelay::start(host, options);
    if (relay) {
      host.log(Severity::info, fmt::format("the relay serves outputs at {}", address.first.text()));
      return relay;
    }
    problems += "; " + relay.error();
  }
  if (problems.empty()) return failure("--address: {} is not among the settings' site.relays", wanted);
  return failure("this machine can be none of the settings' site.relays{}", problems);
}

Result<int> run_relay(const RelayArguments& arguments) {
  const auto setup = arguments.cluster.resolve();
  if (!setup) return tl::unexpected(setup.error());
  if (setup->settings.site.relays.empty())
    return failure("the settings name no relay; list this site's one or two as `relays` under [site]");
  const auto host = RealHost::create(setup->host);
  if (!host) return tl::unexpected(host.error());
  bool is_stopped = false;
  const auto signals = (*host)->watch_signals({SIGTERM, SIGINT}, [&](int /*signal*/) { is_stopped = true; });
  const auto relay = start_relay(**host, *setup, arguments.address);
  if (!relay) return tl::unexpected(relay.error());

  std::string told;
  const Ticker telling(**host, 5s, [&] {
    const std::string problem = (*relay)->problem();
    if (std::exchange(told, problem) != problem)
      (*host)->log(Severity::warning, problem.empty() ? "the nodes answer again" : problem);
  });
  (*host)->run_until([&] { return is_stopped; });
  (*relay)->say_goodbye();
  return kSuccess;
}

Run configure_relay(CLI::App& app) {
  auto arguments = std::make_shared<RelayArguments>();
  app.add_option("--address", arguments->address,
                 "Which of the settings' site.relays this is. Default: the first that this machine can listen on")
      ->type_name("HOST:PORT");
  arguments->cluster.add_to(app, Role::node);
  app.footer("It needs a node's key, with which it checks each output's own key.");
  return [arguments] { return run_relay(*arguments); };
}

const Subcommand kRelay("relay", "Bring each camera to a distant site once, for all its live outputs", configure_relay);

}  // namespace
}  // namespace framealign::cli
