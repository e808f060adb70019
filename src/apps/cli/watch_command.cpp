#include <csignal>

#include "apps/cli/cluster_options.h"
#include "apps/cli/rank_options.h"
#include "client/cursor_file.h"
#include "client/group_text.h"
#include "client/subscriber.h"

namespace framealign::cli {
namespace {

constexpr Duration kComplainAfter = 3s;
constexpr std::string_view kWaiting = "still waiting for the cluster";

struct WatchArguments {
  ClusterOptions cluster;
  OutputOptions output{.name = "watch"};
  std::string delay;
  bool complete = false;
  double rewind_s = 0;
  double patience_s = to_seconds(kDefaultPatience);
  std::string cursor_file;
  bool json = false;
  bool heartbeats = false;
  uint64_t count = UINT64_MAX;
  double seconds = 0;
};

Result<OutputOptions> output_options(const WatchArguments& arguments) {
  OutputOptions options = arguments.output;
  if (arguments.complete || arguments.rewind_s > 0) options.mode = OutputMode::complete;
  options.rewind = from_seconds(arguments.rewind_s);
  options.patience = from_seconds(arguments.patience_s);
  options.auto_delay = arguments.delay == "auto";
  if (!arguments.delay.empty() && !options.auto_delay) options.delay = from_ms(std::stod(arguments.delay));
  if (!arguments.cursor_file.empty()) {
    auto cursor = CursorFile(arguments.cursor_file).load();
    if (!cursor) return tl::unexpected(cursor.error());
    options.cursor = std::move(*cursor);
  }
  if (options.cameras.empty() && options.cursor.empty()) {
    return failure("name the cameras to watch; `framealign status --all` lists them");
  }
  return options;
}

class Watcher {
 public:
  Watcher(const WatchArguments& arguments, Subscriber& subscriber) : arguments_(arguments), subscriber_(subscriber) {}

  Result<int> run() {
    RealHost& host = subscriber_.host();
    bool stopping = false;
    const auto stop = [&] {
      stopping = true;
      subscriber_.interrupt();
    };
    const auto signals = host.watch_signals({SIGTERM, SIGINT}, [&](int /*signal*/) { stop(); });
    const auto time_limit = host.make_timer(stop);
    if (arguments_.seconds > 0) time_limit->set(host.now() + from_seconds(arguments_.seconds));

    while (!stopping && groups_with_frames_ < arguments_.count && !subscriber_.output().is_refused()) {
      const Group* group = subscriber_.next(kComplainAfter);
      if (!stopping) subscriber_.log_problem(group == nullptr ? kWaiting : "");
      if (const Result<> shown = show(group); !shown) return tl::unexpected(shown.error());
    }
    if (!heard_) {
      const std::string problem = subscriber_.output().problem();
      return failure("no group came: {}", problem.empty() ? kWaiting : problem);
    }
    // With a cursor the subscription is only put down, to be taken up again.
    const Result<> ended = arguments_.cursor_file.empty() ? show(subscriber_.output().close()) : cursor_file_.close();
    if (ended) subscriber_.output().say_goodbye();
    return ended.map([] { return kSuccess; });
  }

 private:
  Result<> show(const Group* group) {
    if (group == nullptr) return {};
    heard_ = true;
    if (is_heartbeat(*group) && !arguments_.heartbeats) return {};
    if (!group->frames.empty()) ++groups_with_frames_;
    const Calendar calendar = subscriber_.output().calendar();
    const std::string text = arguments_.json ? as_json_line(*group, calendar) : as_text(*group, calendar);
    if (std::fputs(text.c_str(), stdout) < 0 || std::fflush(stdout) != 0) return failure("cannot write the output");
    if (arguments_.cursor_file.empty()) return {};
    subscriber_.output().set_resumes(Resumes::always);
    return cursor_file_.save(subscriber_.output().cursor());
  }

  const WatchArguments& arguments_;
  Subscriber& subscriber_;
  CursorFile cursor_file_{arguments_.cursor_file};
  uint64_t groups_with_frames_ = 0;
  bool heard_ = false;
};

Result<int> run_watch(const WatchArguments& arguments) {
  const auto setup = arguments.cluster.resolve();
  if (!setup) return tl::unexpected(setup.error());
  Result<OutputOptions> options = output_options(arguments);
  if (!options) return tl::unexpected(options.error());
  options->nodes = setup->nodes;
  options->relays = setup->relays;
  const auto subscriber = Subscriber::open(*options, setup->host);
  if (!subscriber) return tl::unexpected(subscriber.error());
  return Watcher(arguments, **subscriber).run();
}

Run configure_watch(CLI::App& app) {
  auto arguments = std::make_shared<WatchArguments>();
  const auto seconds = CLI::Range(0.0, kLongestSeconds).description("");
  add_names(app, "cameras", arguments->output.cameras, "The cameras' names");
  app.add_flag("--json", arguments->json, "Print a line of JSON for each group");
  app.add_flag("--heartbeats", arguments->heartbeats, "Print empty groups too");
  app.add_option("--delay", arguments->delay, "From capture to hand-over, 20 to 1480. Default: 1400")
      ->type_name("MS|auto")
      ->check((CLI::Range(to_ms(kMinDelay), to_ms(kMaxDelay)) | CLI::IsMember({"auto"})).description(""));
  app.add_flag("--complete", arguments->complete, "Wait for every saved frame, late ones too, as a recorder does");
  app.add_option("--rewind", arguments->rewind_s, "Start this far in the past; implies --complete")
      ->type_name("SECONDS")
      ->check(seconds);
  app.add_option("--patience", arguments->patience_s,
                 "With --complete, how long to wait for a silent machine. Default: 120")
      ->type_name("SECONDS")
      ->check(seconds);
  app.add_option("--cursor", arguments->cursor_file,
                 "Keep the place in this file. If it exists, go on from there, with its cameras")
      ->type_name("FILE");
  app.add_option("--count", arguments->count, "Stop after this many groups with frames")->type_name("N");
  app.add_option("--for", arguments->seconds, "Stop after this long")->type_name("SECONDS")->check(seconds);
  app.add_option("--name", arguments->output.name, "What status calls this output")->type_name("NAME");
  add_rank_options(app, arguments->output);
  arguments->cluster.add_to(app, Role::output);
  return [arguments] { return run_watch(*arguments); };
}

const Subcommand kWatch("watch", "Subscribe to cameras, and print their groups, late marks and gaps", configure_watch);

}  // namespace
}  // namespace framealign::cli
