#include <csignal>

#include "apps/cli/cluster_options.h"
#include "apps/cli/spool_files.h"
#include "apps/show/restart_in_place.h"
#include "apps/show/show_option.h"
#include "media/common/codec.h"
#include "platform/access/files.h"
#include "platform/access/keys.h"

namespace framealign::cli {
namespace {

struct AgentArguments {
  ClusterOptions cluster;
  show::ShowOption show;
  show::RestartInPlace restart;
  std::string name;
  std::string socket;
  std::string data;
  std::vector<std::string> standby_for;
};

constexpr Duration kLastSpoolWait = 3s;
constexpr Duration kLongestHandOver = 10s;

void follow_show(Agent& agent, const show::Plan& share, std::vector<std::string> standby_for) {
  std::vector<std::string> cameras;
  for (const show::Task& task : share.tasks) {
    cameras.push_back(task.name);
    if (share.is_standby(task)) standby_for.push_back(task.name);
  }
  agent.expect_cameras(std::move(cameras));
  agent.stand_by_for(standby_for);
}

std::vector<std::string> tracks_with_kept_pipes(const show::Plan& share) {
  std::vector<std::string> tracks;
  for (const show::Task& task : share.tasks) {
    if (!task.keeps_its_pipe()) continue;
    tracks.insert(tracks.end(), {task.name, task.name + ".audio"});
    for (size_t track = 2; track < media::kMaxTracks; ++track)
      tracks.push_back(fmt::format("{}.audio{}", task.name, track));
  }
  return tracks;
}

int save_what_is_left(RealHost& host, Agent& agent, std::optional<double> limit_s, const std::function<bool()>& hurry) {
  const MachineTime began = host.now();
  const auto out_of_time = [&] {
    return limit_s ? to_seconds(host.now() - began) >= *limit_s : agent.finish_is_stuck();
  };
  const Duration longest_hand_over =
      limit_s ? std::min(from_seconds(*limit_s) / 2, kLongestHandOver) : kLongestHandOver;
  agent.ask_to_hand_over();
  host.run_until([&] { return !agent.is_handing_over() || hurry(); }, began + longest_hand_over);
  bool saved = false;
  agent.finish([&] { saved = true; });
  host.run_until([&] { return saved || hurry() || out_of_time(); });
  if (saved) return kSuccess;
  agent.spool_at_once();
  host.run_until([&] { return agent.unspooled_frames() == 0; }, host.now() + kLastSpoolWait);
  const uint64_t unsaved = agent.uplink_report().unsaved_frames;
  host.log(Severity::error,
           fmt::format("stopping with {} frames not saved; {} of them are in the spool, for the next start", unsaved,
                       unsaved - agent.unspooled_frames()));
  return kFailure;
}

struct Ending {
  int exit_code = kSuccess;
  std::optional<show::KeptShow> kept;  // if it is to restart in place
};

Ending run_until_signalled(RealHost& host, Agent& agent, show::ShowRunner& show, const AgentSettings& settings) {
  int stops = 0;
  bool restarts = false;
  const auto signals = host.watch_signals({SIGTERM, SIGINT, SIGUSR2}, [&](int signal) {
    if (signal != SIGUSR2) {
      ++stops;
    } else if (const Result<> can_run = show::RestartInPlace::check_program(); !can_run) {
      host.log(Severity::error, "not restarting: " + can_run.error());
    } else {
      restarts = true;
    }
  });
  std::vector<std::string> piped;
  host.run_until([&] {
    if (const auto share = show.take_new_share()) {
      follow_show(agent, *share, settings.standby_for);
      piped = tracks_with_kept_pipes(*share);
    }
    return stops > 0 || restarts;
  });

  const auto hurry = [&] { return stops > 1; };
  host.log(Severity::info, stops > 0 ? "saving what is left; a second signal stops it at once" : "restarting in place");
  if (stops > 0) {
    agent.leave_pipes_open(piped);
    show.finish(host, hurry);
  }
  const int exit_code =
      save_what_is_left(host, agent, stops > 0 ? settings.finish_s : to_seconds(kLongestHandOver), hurry);
  if (stops == 0) return {exit_code, show.keep()};
  show.finish(host, hurry);
  return {exit_code};
}

Result<Ending> run_agent(const AgentArguments& arguments) {
  std::signal(SIGUSR2, SIG_IGN);  // until it has started
  const Result<show::KeptShow> kept = arguments.restart.take_kept();
  if (!kept) return tl::unexpected(kept.error());
  auto setup = arguments.cluster.resolve();
  if (!setup) return tl::unexpected(setup.error());
  AgentSettings& settings = setup->settings.agent;
  if (!arguments.name.empty()) settings.name = arguments.name;
  if (!arguments.socket.empty()) settings.socket = arguments.socket;
  if (!arguments.data.empty()) settings.data = arguments.data;
  if (!arguments.standby_for.empty()) settings.standby_for = arguments.standby_for;
  for (const std::string& camera : arguments.standby_for) {
    if (auto valid = check_name(camera); !valid) return failure("--standby-for: {}", valid.error());
  }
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
  const auto show = arguments.show.start(Runner::agent, options.name, arguments.cluster, *setup, *kept);
  if (!show) return tl::unexpected(show.error());
  Ending ending = run_until_signalled(**host, **agent, **show, settings);
  if ((*agent)->spool_is_empty()) spools->front()->remove();
  return ending;
}

Run configure_agent(CLI::App& app) {
  auto arguments = std::make_shared<AgentArguments>();
  app.add_option("--name", arguments->name, "What status and the show file call this machine. Default: its host name")
      ->type_name("NAME");
  app.add_option("--socket", arguments->socket, "Where encoders connect")->type_name("PATH");
  app.add_option("--data", arguments->data, "Where to keep its spool, of frames that wait long to be saved")
      ->type_name("FOLDER");
  add_list(app, "--standby-for", arguments->standby_for,
           "Cameras that go on air from here only when their first source, on another machine, stops")
      ->type_name("NAME|PATTERN,...");
  arguments->show.add_to(app);
  arguments->restart.add_to(app);
  arguments->cluster.add_to(app, Role::agent);
  app.footer(
      "SIGTERM or Ctrl-C stops taking frames, and waits until the rest are saved. It exits 1 if some were not, and "
      "leaves those in its spool for the next start. SIGUSR2 restarts it as the program that is installed now, while "
      "its cameras go on.");
  return [arguments] {
    return run_agent(*arguments).and_then([](const Ending& ending) -> Result<int> {
      return ending.kept ? show::RestartInPlace::restart(*ending.kept) : ending.exit_code;
    });
  };
}

const Subcommand kAgent("agent", "Run a capture machine's cameras: time their frames, and get them saved",
                        configure_agent);

}  // namespace
}  // namespace framealign::cli
