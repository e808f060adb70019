#include <csignal>

#include "apps/cli/cluster_options.h"
#include "apps/show/show_option.h"
#include "gateway/gateway.h"
#include "platform/access/files.h"

namespace framealign::cli {
namespace {

struct GatewayArguments {
  ClusterOptions cluster;
  show::ShowOption show;
  std::string name;
  std::string listen;
};

Result<int> run_gateway(const GatewayArguments& arguments) {
  auto setup = arguments.cluster.resolve();
  if (!setup) return tl::unexpected(setup.error());
  std::string name = arguments.name.empty() ? setup->settings.gateway.name : arguments.name;
  if (name.empty()) name = machine_name();
  if (auto valid = check_name(name); !valid) return tl::unexpected(valid.error());
  const Result<Address> listen =
      arguments.listen.empty() ? gateway_address(setup->settings) : Address::parse(arguments.listen);
  if (!listen) return failure("--listen: {}", listen.error());
  if (listen->is_local_socket()) {
    const auto folder = make_private_folder(std::filesystem::absolute(listen->host).parent_path());
    if (!folder) return tl::unexpected(folder.error());
  } else {
    arguments.cluster.prefer_node_key(*setup);
  }
  const auto host = RealHost::create(setup->host);
  if (!host) return tl::unexpected(host.error());
  int signals_caught = 0;
  const auto signals = (*host)->watch_signals({SIGTERM, SIGINT}, [&](int /*signal*/) { ++signals_caught; });
  const auto gateway = Gateway::start(**host, {*listen, setup->nodes, setup->relays});
  if (!gateway) return tl::unexpected(gateway.error());
  (*host)->log(Severity::info, fmt::format("the gateway takes clients at {}", listen->text()));
  const auto show = arguments.show.start(Runner::gateway, name, arguments.cluster, *setup);
  if (!show) return tl::unexpected(show.error());
  (*host)->run_until([&] { return signals_caught > 0; });
  (*show)->finish(**host, [&] { return signals_caught > 1; });
  return kSuccess;
}

Run configure_gateway(CLI::App& app) {
  auto arguments = std::make_shared<GatewayArguments>();
  app.add_option("--listen", arguments->listen,
                 "Where clients connect. Default: gateway.sock, beside the agent's socket")
      ->type_name("unix:PATH|HOST:PORT");
  app.add_option("--name", arguments->name, "What the show file calls this machine. Default: its host name")
      ->type_name("NAME");
  arguments->show.add_to(app);
  arguments->cluster.add_to(app, Role::output);
  app.footer(
      "On a local socket it uses the output key, and serves that key's cameras. On TCP it needs a node's key, and each "
      "client shows an output key of its own.");
  return [arguments] { return run_gateway(*arguments); };
}

const Subcommand kGateway("gateway", "Run a machine's outputs, and serve programs that cannot link the library",
                          configure_gateway);

}  // namespace
}  // namespace framealign::cli
