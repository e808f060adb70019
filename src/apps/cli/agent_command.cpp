#include <csignal>

#include "apps/cli/cluster_options.h"
#include "apps/cli/spool_files.h"
#include "apps/show/show_option.h"
#include "platform/access/files.h"
#include "platform/access/keys.h"

namespace framealign::cli {
namespace {

struct AgentArguments {
  ClusterOptions cluster;
  show::ShowOption show;
  std::string name;
  std::string socket;
  std::string data;
};

constexpr Duration kLastSpoolWait = 3s;

int run_until_signalled(RealHost& host, Agent& agent, show::ShowRunner& show, std::optional<double> limit_s) {
  int signals_caught = 0;
  const auto signals = host.watch_signals({SIGTERM, SIGINT}, [&](int /*signal*/) { ++signals_caught; });
  host.run_until([&] {
    if (auto cameras = show.take_new_names()) agent.expect_cameras(std::move(*cameras));
    return signals_caught > 0;
  });

  host.log(Severity::info, "saving what is left; a second signal stops it at once");
  agent.leave_pipes_open(show.tracks_with_kept_pipes());
  show.finish(host, [&] { return signals_caught > 1; });
  bool saved = false;
  agent.finish([&] { saved = true; });
  const MachineTime began = host.now();
  const auto out_of_time = [&] {
    return limit_s ? to_seconds(host.now() - began) >= *limit_s : agent.finish_is_stuck();
  };
  host.run_until([&] { return saved || signals_caught > 1 || out_of_time(); });
  if (saved) return kSuccess;
  agent.spool_at_once();
  host.run_until([&] { return agent.unspooled_frames() == 0; }, host.now() + kLastSpoolWait);
  const uint64_t unsaved = agent.uplink_report().unsaved_frames;
  host.log(Severity::error,
           fmt::format("stopping with {} frames not saved; {} of them are in the spool, for the next start", unsaved,
                       unsaved - agent.unspooled_frames()));
  return kFailure;
}

Result<int> run_agent(const AgentArguments& arguments) {
  auto setup = arguments.cluster.resolve();
  if (!setup) return tl::unexpected(setup.error());
  AgentSettings& settings = setup->settings.agent;
  if (!arguments.name.empty()) settings.name = arguments.name;
  if (!arguments.socket.empty()) settings.socket = arguments.socket;
  if (!arguments.data.empty()) settings.data = arguments.data;
  const AgentOptions given = agent_options(setup->settings);
  const auto host =
      check_name(given.name)
          .and_then([&] { return make_private_folder(std::filesystem::path(given.encoders.host).parent_path()); })
          .and_then([&] { return RealHost::create(setup->host); });
  if (!host) return tl::unexpected(host.error());
  AgentOptions options = given;  // it holds the files, which must close before the host
  options.nodes = setup->nodes;
  const auto spools = find_spools(**host, agent_spool(setup->settings, options.name), options.name);
  if (!spools) return tl::unexpected(spools.error());
  options.spools = *spools;
  if (const auto key = Key::load(setup->host.key_file)) {
    options.key = hash_of(key->grant.id());
    options.key_cameras = key->grant.identity.cameras;
  }
  const auto agent = Agent::start(**host, options);
  if (!agent) return tl::unexpected(agent.error());
  (*host)->log(Severity::info, fmt::format("agent {} takes encoders at {}", options.name, options.encoders.host));
  const auto show = arguments.show.start(Runner::agent, options.name, arguments.cluster, *setup);
  if (!show) return tl::unexpected(show.error());
  const int exit_code = run_until_signalled(**host, **agent, **show, settings.finish_s);
  if ((*agent)->spool_is_empty()) spools->front()->remove();
  return exit_code;
}

Run configure_agent(CLI::App& app) {
  auto arguments = std::make_shared<AgentArguments>();
  app.add_option("--name", arguments->name, "What status and the show file call this machine. Default: its host name")
      ->type_name("NAME");
  app.add_option("--socket", arguments->socket, "Where encoders connect")->type_name("PATH");
  app.add_option("--data", arguments->data, "Where to keep its spool, of frames that wait long to be saved")
      ->type_name("FOLDER");
  arguments->show.add_to(app);
  arguments->cluster.add_to(app, Role::agent);
  app.footer(
      "SIGTERM or Ctrl-C stops taking frames, and waits until the rest are saved. It exits 1 if some were not, and "
      "leaves those in its spool for the next start.");
  return [arguments] { return run_agent(*arguments); };
}

const Subcommand kAgent("agent", "Run a capture machine's cameras: time their frames, and get them saved",
                        configure_agent);

}  // namespace
}  // namespace framealign::cli
