#include <algorithm>

#include "apps/cli/cluster_options.h"
#include "apps/status/diagnose/releases.h"
#include "apps/status/monitor.h"
#include "apps/status/survey/order.h"

namespace framealign::cli {
namespace {

constexpr Duration kReportsHeardWithin = 1500ms;
constexpr Duration kStoredWithin = 15s;

struct UpgradeArguments {
  ClusterOptions cluster;
  bool commit = false;
};

Result<> commit(RealHost& host, Monitor& monitor, Overview overview) {
  const Result<uint16_t> protocol = protocol_to_commit(overview);
  if (!protocol) return tl::unexpected(protocol.error());
  const NodeStatus* conductor = overview.node(overview.conductor);
  if (conductor == nullptr) return failure("there is no conductor; see `framealign status`");
  if (auto accepted = give_order(host, conductor->address, CommandKind::commit_upgrade); !accepted) return accepted;
  const auto has_stored_it = [&](const NodeStatus& node) { return node.protocol >= *protocol; };
  const MachineTime deadline = host.now() + kStoredWithin;
  for (; !std::ranges::all_of(overview.nodes, has_stored_it); overview = monitor.look()) {
    if (host.now() > deadline)
      return failure("not every node has stored the change; do not go back, and run this again");
  }
  fmt::print("Protocol {} is in use. A release that does not speak it can no longer run a node.\n", *protocol);
  return {};
}

Result<int> run_upgrade(const UpgradeArguments& arguments) {
  const auto setup = arguments.cluster.resolve();
  if (!setup) return tl::unexpected(setup.error());
  const auto host = RealHost::create(setup->host);
  if (!host) return tl::unexpected(host.error());
  Monitor monitor(**host, setup->nodes);
  const Overview overview = monitor.look_for(kReportsHeardWithin);
  if (overview.nodes_answering() == 0) return failure("no node answers: {}", overview.nodes.front().error);
  if (!arguments.commit) {
    fmt::print("{}", list_releases(overview));
    return kSuccess;
  }
  const Result<> committed = commit(**host, monitor, overview);
  if (!committed) fmt::print("The upgrade is not complete: {}.\n", committed.error());
  return committed ? kSuccess : kFailure;
}

Run configure_upgrade(CLI::App& app) {
  auto arguments = std::make_shared<UpgradeArguments>();
  app.add_flag("--commit", arguments->commit, "Start using the new release's protocol. There is then no way back");
  arguments->cluster.add_to(app, Role::admin);
  app.footer("--commit exits 1, and changes nothing, unless every process is heard and runs the same release.");
  return [arguments] { return run_upgrade(*arguments); };
}

const Subcommand kUpgrade("upgrade", "List each process's release, or end a rolling upgrade", configure_upgrade);

}  // namespace
}  // namespace framealign::cli
