#include "apps/cli/founding.h"

namespace framealign::cli {
namespace {

constexpr Duration kSeatsStartWithin = 1min;

struct BeginArguments {
  ClusterOptions cluster;
  bool afresh = false;
};

Result<int> run_begin(const BeginArguments& arguments) {
  const auto setup = arguments.cluster.resolve();
  if (!setup) return tl::unexpected(setup.error());
  const auto host = RealHost::create(setup->host);
  if (!host) return tl::unexpected(host.error());
  const auto permit = FoundingPermit::beside(setup->host.key_file);
  Monitor monitor(**host, setup->nodes);
  const MachineTime deadline = (*host)->now() + kSeatsStartWithin;
  const bool may_order = arguments.afresh || setup->host.key_file.empty() || permit.is_valid();
  Overview overview = monitor.look();
  while (may_order ? !can_be_judged(overview) : overview.era == 0 && !overview.awaits_founding()) {
    if ((*host)->now() > deadline) return failure("not every seat answers; see `framealign status`");
    overview = monitor.look();
  }
  if (overview.era == 0 && !may_order) {
    return failure(
        "these keys may have had a cluster, since this is not the folder that `init` wrote, or one has begun with it. "
        "To go on with that cluster, bring back a disk or promote a node. To forget it, give --afresh");
  }
  return begin_cluster(**host, monitor, overview, permit).map([] {
    fmt::print("The cluster has begun.\n");
    return kSuccess;
  });
}

const Subcommand kBegin("begin", "Begin a new cluster whose nodes are on other machines", [](CLI::App& app) -> Run {
  const auto arguments = std::make_shared<BeginArguments>();
  app.add_flag("--afresh", arguments->afresh, "Though these keys may have had a cluster, which is then forgotten");
  arguments->cluster.add_to(app, Role::admin);
  app.footer("Run it once, where `init` ran. It waits a minute for the seats. A cluster that runs is left as it is.");
  return [arguments] { return run_begin(*arguments); };
});

}  // namespace
}  // namespace framealign::cli
