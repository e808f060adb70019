#include "apps/cli/founding.h"
#include "apps/status/monitor.h"
#include "apps/status/survey/order.h"

namespace framealign::cli {
namespace {

constexpr Duration kBeginsWithin = 1min;

struct BeginArguments {
  ClusterOptions cluster;
  bool afresh = false;
};

Result<> tell_seats(RealHost& host, const Overview& overview) {
  for (const NodeStatus& node : overview.nodes) {
    if (!node.seat) continue;
    if (const Result<> told = give_order(host, node.address_to_call(), CommandKind::begin); !told)
      return failure("{}: {}", node.name, told.error());
  }
  return {};
}

Result<int> run_begin(const BeginArguments& arguments) {
  const auto setup = arguments.cluster.resolve();
  if (!setup) return tl::unexpected(setup.error());
  const auto host = RealHost::create(setup->host);
  if (!host) return tl::unexpected(host.error());
  const bool may_order = arguments.afresh || !is_known_to_have_begun(setup->host.key_file);
  Monitor monitor(**host, setup->nodes);
  const MachineTime deadline = (*host)->now() + kBeginsWithin;
  Overview overview = monitor.look();
  for (; overview.era == 0; overview = monitor.look()) {
    if ((*host)->now() > deadline) return failure("the seats have chosen no conductor; see `framealign status`");
    if (!may_order && overview.awaits_founding()) {
      return failure(
          "these keys have had a cluster. To go on with it, bring back a disk or promote a node. To forget it, give "
          "--afresh");
    }
    if (!may_order || overview.seats_answering() < overview.seats()) continue;
    if (const Result<> told = tell_seats(**host, overview); !told) return tl::unexpected(told.error());
  }
  note_whether_begun(*setup, overview);
  fmt::print("The cluster has begun.\n");
  return kSuccess;
}

const Subcommand kBegin("begin", "Tell seats that remember nothing that their cluster is new",
                        [](CLI::App& app) -> Run {
                          const auto arguments = std::make_shared<BeginArguments>();
                          app.add_flag("--afresh", arguments->afresh,
                                       "Though these keys have had a cluster, which is then forgotten");
                          arguments->cluster.add_to(app, Role::admin);
                          app.footer(
                              "A first start within a day of `init` does not need it. It waits a minute for the seats, "
                              "and leaves a cluster "
                              "that runs as it is.");
                          return [arguments] { return run_begin(*arguments); };
                        });

}  // namespace
}  // namespace framealign::cli
