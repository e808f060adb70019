#include <csignal>

#include "apps/cli/cluster_options.h"
#include "platform/access/files.h"
#include "playout/gateway/gateway.h"

namespace framealign::cli {
namespace {

struct GatewayArguments {
  ClusterOptions cluster;
  std::string listen;
};

Result<int> run_gateway(const GatewayArguments& arguments) {
  auto setup = arguments.cluster.resolve();
  if (!setup) return tl::unexpected(setup.error());
  const Result<Address> listen =
      arguments.listen.empty() ? gateway_address(setup->settings) : Address::parse(arguments.listen);
  if (!listen) return failure("--listen: {}", listen.error());
  if (listen->is_local_socket()) {
    const auto folder = make_private_folder(std::filesystem::absolute(listen->host).parent_path());
    if (!folder) return tl::unexpected(folder.error());
  } else if (!arguments.cluster.key_is_given() && !setup->settings.keys.node.empty()) {
    setup->host.key_file = setup->settings.keys.node;  // only a node's key can check other keys
  }
  const auto host = RealHost::create(setup->host);
  if (!host) return tl::unexpected(host.error());
  const auto signals = (*host)->watch_signals({SIGTERM, SIGINT}, [&](int /*signal*/) { (*host)->stop(); });
  const auto gateway = Gateway::start(**host, {*listen, setup->nodes});
  if (!gateway) return tl::unexpected(gateway.error());
  (*host)->log(Severity::info, fmt::format("the gateway takes clients at {}", listen->text()));
  (*host)->run();
  return kSuccess;
}

Run configure_gateway(CLI::App& app) {
  auto arguments = std::make_shared<GatewayArguments>();
  app.add_option("--listen", arguments->listen,
                 "Where clients connect. Default: gateway.sock, beside the agent's socket")
      ->type_name("unix:PATH|HOST:PORT");
  arguments->cluster.add_to(app, Role::output);
  app.footer(
      "On a local socket it uses the output key, and serves that key's cameras. On TCP it needs a node's key, and each "
      "client shows an output key of its own.");
  return [arguments] { return run_gateway(*arguments); };
}

const Subcommand kGateway("gateway", "Serve groups over a socket, to programs that cannot link the library",
                          configure_gateway);

}  // namespace
}  // namespace framealign::cli
