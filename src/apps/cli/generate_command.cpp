#include <csignal>

#include "apps/cli/subcommand.h"
#include "apps/settings/resolve.h"
#include "testbed/check/generator.h"

namespace framealign::cli {
namespace {

constexpr Duration kLockLimit = 30s;
constexpr Duration kSaveLimit = 10s;
constexpr Duration kCloseLimit = 1s;
constexpr Duration kReportInterval = 1s;
constexpr Duration kForever = 24h * 365;

struct GenerateOptions {
  std::string settings;
  std::string socket;
  std::string prefix = "camera";
  std::string fps = "60";
  bool genlocked = false;
  bool free_running = false;
  std::vector<double> buffer_ms{20, 400};
  double mbps = 8;
  double drift_ppm = 0;
  double duration_s = 0;
  uint64_t seed = 1;
  MachineBlock block;
};

struct Totals final : RowSink {
  uint64_t taken = 0;
  uint64_t saved = 0;
  bool finished = false;

  void take(CaptureBatch batch) override {
    taken += batch.taken.size();
    for (const SavedRow& row : batch.saved) saved += row.end - row.first;
    finished = batch.finished;
  }
  void take(OutputBatch /*batch*/) override {}
};

Result<std::vector<CameraPlan>> plan_cameras(const GenerateOptions& options) {
  const auto rate = parse_frame_rate(options.fps);
  if (!rate) return failure("--fps: {}", rate.error());
  MachineBlock block = options.block;
  block.fps = *rate;
  block.phase = options.free_running ? Phase::free : Phase::genlock;
  if (options.genlocked) block.declared = Genlock::genlocked;
  if (options.free_running) block.declared = Genlock::free_running;
  block.mbps = {options.mbps, options.mbps};
  block.buffer_ms = {options.buffer_ms.front(), options.buffer_ms.back()};
  block.encoder_drift_ppm = {options.drift_ppm, options.drift_ppm};
  std::vector<CameraPlan> cameras = make_plan({.seed = options.seed, .machines = {block}}).cameras;
  for (CameraPlan& camera : cameras) {
    camera.name = fmt::format("{}-{}", options.prefix, camera.index);
    if (const Result<> named = check_name(camera.name); !named) return failure("--prefix: {}", named.error());
  }
  return cameras;
}

Result<Address> find_agent(const GenerateOptions& options) {
  if (!options.socket.empty()) return Address{.host = options.socket};
  return find_settings(options.settings).map(agent_socket);
}

int play(RealHost& host, GeneratorOptions generator_options, Duration length) {
  bool aligned = false;
  bool interrupted = false;
  // This machine's own clock stands for true time, so generators on one machine with one seed are genlocked.
  const ClockModel clock({}, {});
  const TrueClock now = [&] { return clock.true_time(host.now()); };
  generator_options.true_now = now;
  generator_options.on_aligned = [&] { aligned = true; };
  Totals totals;
  const auto generator = Generator::start(host, clock, std::move(generator_options), totals);
  const auto signals = host.watch_signals({SIGINT, SIGTERM}, [&](int /*signal*/) { interrupted = true; });
  const auto report = [&] {
    const std::string problem = generator->problem();
    fmt::print("{} frames taken, {} saved{}{}\n", totals.taken, totals.saved, problem.empty() ? "" : "; ", problem);
    std::fflush(stdout);
  };
  const Ticker reports(host, kReportInterval, report);

  host.run_until([&] { return aligned || interrupted; }, host.now() + kLockLimit);
  const TrueTime start = now();
  generator->capture(start, start + length);
  host.run_until([&] { return totals.finished || interrupted; });
  host.run_until([&] { return totals.saved >= totals.taken || interrupted; }, host.now() + kSaveLimit);
  if (interrupted) {
    generator->stop();
    host.run_until([&] { return totals.finished; }, host.now() + kCloseLimit);
  }
  report();
  return interrupted || (totals.taken > 0 && totals.saved >= totals.taken) ? kSuccess : kFailure;
}

Result<int> generate(const GenerateOptions& options) {
  const auto cameras = plan_cameras(options);
  if (!cameras) return tl::unexpected(cameras.error());
  const auto agent = find_agent(options);
  if (!agent) return tl::unexpected(agent.error());
  const Duration length = options.duration_s > 0 ? from_seconds(options.duration_s) : kForever;
  return RealHost::create().map([&](const std::unique_ptr<RealHost>& host) {
    return play(*host, {.cameras = *cameras, .agent = *agent}, length);
  });
}

const Subcommand kGenerate("generate", "Feed an agent with made-up cameras", [](CLI::App& app) -> Run {
  const auto options = std::make_shared<GenerateOptions>();
  const auto add = [&](const char* name, auto& value, const char* help) {
    return app.add_option(name, value, help)->capture_default_str();
  };
  app.add_option("--settings", options->settings, "The settings file that names the agent's socket")->type_name("FILE");
  app.add_option("--socket", options->socket, "Or the agent's socket itself")->type_name("PATH");
  add("--cameras", options->block.cameras, "How many cameras")->check(CLI::Range(size_t{1}, kMaxCamerasPerAgent));
  add("--prefix", options->prefix, "Cameras are named PREFIX-0, PREFIX-1 and so on");
  add("--fps", options->fps, "Such as 50, 59.94 or 60000/1001");
  add("--mbps", options->mbps, "Each camera's mean bit rate")->check(CLI::Range(0.001, 10'000.0));
  add("--gop-frames", options->block.gop_frames, "Keyframe spacing")->check(CLI::Range(1, 100'000));
  add("--b-frames", options->block.b_frames, "B-frames in a row")->check(CLI::Range(size_t{0}, kMaxBundleFrames - 1));
  add("--buffer-ms", options->buffer_ms, "Encoder buffering, or LOW,HIGH to draw it for each camera")
      ->delimiter(',')
      ->expected(1, 2)
      ->check(CLI::Range(0.0, 60'000.0));
  add("--drift-ppm", options->drift_ppm, "The encoders' timelines against this machine's clock")
      ->check(CLI::Range(-10'000.0, 10'000.0));
  auto* genlocked = app.add_flag("--genlocked", options->genlocked, "Declare that the cameras are genlocked");
  app.add_flag("--free-running", options->free_running, "Give each camera its own phase, and declare that")
      ->excludes(genlocked);
  app.add_option("--duration-s", options->duration_s, "Default: until interrupted")
      ->check(CLI::Range(0.01, to_seconds(kForever)));
  add("--seed", options->seed, "For buffering, frame sizes and phases");
  return [options] { return generate(*options); };
});

}  // namespace
}  // namespace framealign::cli
