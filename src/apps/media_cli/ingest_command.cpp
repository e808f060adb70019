#include <csignal>
#include <regex>

#include "apps/cli/media_subcommands.h"
#include "apps/cli/reload.h"
#include "apps/media_cli/options.h"
#include "apps/settings/logging.h"
#include "media/in/encoder_commands.h"
#include "media/in/ingest.h"
#include "testbed/scenario/scenario.h"

namespace framealign::cli {
namespace {

constexpr Duration kFinishWithin = 5s;
constexpr double kMaxOffsetMs = 10'000;
constexpr double kMaxClockErrorMs = 1000;
constexpr double kMaxDeclaredDelayMs = 60'000;

struct Arguments {
  std::string camera;
  EndpointOptions from;
  std::string fps;
  std::optional<int> program;
  bool genlocked = false;
  bool free_running = false;
  bool no_audio = false;
  bool locked_sound = false;
  bool no_hold = false;
  bool hidden_drops = false;
  bool prompt_stamps = false;
  std::string codec = "h264";
  double offset_ms = 0;
  std::optional<double> declared_delay_ms;
  std::string time_from;
  std::optional<double> clock_error_ms;
  std::string daily_jam;
  std::string print_command;
  std::string settings;
  std::string socket;

  std::optional<Duration> declared_delay() const {
    return declared_delay_ms ? std::optional(from_ms(*declared_delay_ms)) : std::nullopt;
  }
};

std::optional<Duration> parse_daily_jam(const std::string& text) {
  if (!std::regex_match(text, std::regex(R"(([01]\d|2[0-3]):[0-5]0)"))) return std::nullopt;
  return std::stoi(text) * 1h + std::stoi(text.substr(3)) * 1min;
}

void check_timing(const Arguments& arguments) {
  if (arguments.time_from.empty() == arguments.clock_error_ms.has_value()) {
    throw CLI::ValidationError(
        "--time-from and --clock-error-ms go together, since nothing in a stream shows how good its clock is; 1 ms "
        "suits NTP on a LAN");
  }
  if (!arguments.daily_jam.empty() && arguments.time_from != "timecode")
    throw CLI::ValidationError("--daily-jam needs --time-from timecode");
  if (!arguments.time_from.empty() && arguments.declared_delay_ms)
    throw CLI::ValidationError(
        "--time-from replaces --declared-delay-ms; for a steady lag of the encoder's stamps, give --offset-ms");
}

void declare(CLI::App& app, Arguments& arguments) {
  app.add_option("camera", arguments.camera, "The camera's name")->type_name("NAME")->required();
  arguments.from.add_to(app, "--from", "-, a named pipe, an SDP file, or udp, srt, rtp, rtsp or rtmp://HOST:PORT");
  app.add_option("--fps", arguments.fps, "The camera's exact frame rate, such as 50 or 59.94. Default: it is measured")
      ->check([](const std::string& text) {
        const Result<FrameRate> rate = parse_frame_rate(text);
        return rate ? "" : rate.error();
      });
  app.add_option("--program", arguments.program, "Of an MPEG-TS that has several. Default: the first with a picture")
      ->check(CLI::Range(1, UINT16_MAX));
  app.add_flag("--no-audio", arguments.no_audio, "Leave out the sound");
  app.add_flag("--locked-sound", arguments.locked_sound,
               "The sound's clock is locked to the one that stamps the pictures, so the sound may join groups");
  auto* genlocked = app.add_flag("--genlocked", arguments.genlocked, "The camera is locked to the house reference");
  app.add_flag("--free-running", arguments.free_running, "It is not")->excludes(genlocked);
  app.add_flag("--no-hold", arguments.no_hold,
               "Save a frame of delay, for an encoder that always starts a new packet for each frame");
  app.add_option("--codec", arguments.codec, "Of a printed command; streams show their own")
      ->check(CLI::IsMember({"h264", "hevc"}))
      ->capture_default_str();
  reloadable(app.add_option("--offset-ms", arguments.offset_ms, "From the exposure to the encoder's stamp"))
      ->check(CLI::Range(-kMaxOffsetMs, kMaxOffsetMs));
  reloadable(app.add_option("--declared-delay-ms", arguments.declared_delay_ms,
                            "For an encoder that cannot stamp by this machine's clock: the least time from capture "
                            "until a frame is here"))
      ->check(CLI::Range(0.0, kMaxDeclaredDelayMs));
  app.add_option("--time-from", arguments.time_from, "Read capture times from the stream, by the encoder's own clock")
      ->check(CLI::IsMember(std::vector<std::string>(media::kTimeSourceNames.begin(), media::kTimeSourceNames.end())));
  app.add_option("--clock-error-ms", arguments.clock_error_ms,
                 "With --time-from: how far the encoder's clock may be from this machine's")
      ->check(CLI::Range(0.0, kMaxClockErrorMs));
  app.add_option("--daily-jam", arguments.daily_jam,
                 "For a drop-frame timecode: the local time at which its generator is set to the time of day")
      ->type_name("HH:MM")
      ->check([](const std::string& text) {
        return parse_daily_jam(text) ? "" : "give a time on a multiple of ten minutes, such as 00:00 or 04:30";
      });
  app.add_flag("--hidden-drops", arguments.hidden_drops,
               "With a declared delay: the path never slows, so frames that stay later follow dropped ones");
  app.add_flag("--prompt-stamps", arguments.prompt_stamps,
               "Stamps never stay late, as a driver's do not, so those that fall behind follow the camera itself");
  app.add_option("--print-command", arguments.print_command,
                 "Print an encoder command that suits these options, and exit")
      ->check(CLI::IsMember({"ffmpeg", "gstreamer"}));
  app.add_option("--settings", arguments.settings, "The settings file, which names the agent's socket")
      ->type_name("FILE");
  app.add_option("--socket", arguments.socket, "The agent's socket, in place of the one in the settings")
      ->type_name("PATH");
  app.callback([&arguments] {
    arguments.from.outline();
    check_timing(arguments);
  });
}

Result<media::IngestOptions> resolve(const Arguments& arguments) {
  if (auto named = check_name(arguments.camera); !named) return tl::unexpected(named.error());
  const Result<media::Endpoint> from = arguments.from.resolve();
  if (!from) return tl::unexpected(from.error());
  media::IngestOptions options{.camera = arguments.camera,
                               .input = {.from = *from,
                                         .program = arguments.program,
                                         .codec = arguments.codec == "hevc" ? media::Codec::hevc : media::Codec::h264},
                               .trim = media::Trim(from_ms(arguments.offset_ms)),
                               .with_sound = !arguments.no_audio,
                               .trust_habit = arguments.no_hold};
  if (!arguments.fps.empty()) options.timing.rate = parse_frame_rate(arguments.fps).value();
  options.timing.declared_delay = arguments.declared_delay();
  for (size_t source = 0; source < media::kTimeSourceNames.size(); ++source) {
    if (arguments.time_from == media::kTimeSourceNames[source])
      options.timing.time_from = static_cast<media::TimeSource>(source);
  }
  options.timing.clock_error = from_ms(arguments.clock_error_ms.value_or(0));
  options.timing.daily_jam = parse_daily_jam(arguments.daily_jam);
  options.timing.hidden_drops = arguments.hidden_drops;
  options.timing.prompt_stamps = arguments.prompt_stamps;
  options.timing.locked_sound = arguments.locked_sound;
  if (arguments.genlocked) options.genlock = Genlock::genlocked;
  if (arguments.free_running) options.genlock = Genlock::free_running;
  return options;
}

Result<int> print_command(const std::string& tool, const media::IngestOptions& options) {
  const Result<std::string> command = tool == "ffmpeg" ? ffmpeg_command(options) : gstreamer_command(options);
  if (command && !options.input.from.on_this_machine && !options.timing.declared_delay && !options.timing.time_from) {
    return failure(
        "{} is beyond loopback, so no command's stamps could be trusted there; use 127.0.0.1 if the encoder runs on "
        "this machine, or else declare its delay with --declared-delay-ms, or give --time-from",
        options.input.from.address.text());
  }
  return command.map([](const std::string& text) {
    fmt::print("{}\n", text);
    return kSuccess;
  });
}

Result<int> run(const Arguments& arguments) {
  const Result<media::IngestOptions> options = resolve(arguments);
  if (!options) return tl::unexpected(options.error());
  if (!arguments.print_command.empty()) return print_command(arguments.print_command, *options);
  const Result<Settings> settings = find_settings(arguments.settings);
  if (!settings) return tl::unexpected(settings.error());
  prepare_libav(settings->log_level);

  const Address agent = arguments.socket.empty() ? agent_socket(*settings) : Address{arguments.socket};
  const auto opened = Publisher::open({.agent = agent, .name = "ingest", .continues_after_restarts = true},
                                      {.logger = make_logger(settings->log_level)});
  if (!opened) return tl::unexpected(opened.error());
  Publisher& publisher = **opened;
  bool stopping = false;
  publisher.plan_closings(false);  // a stream ends alike whether its encoder was stopped or has crashed
  const auto stop = [&](int /*signal*/ = 0) {
    stopping = true;
    publisher.plan_closings(true);
  };
  const auto signals = publisher.host().watch_signals({SIGINT, SIGTERM}, stop);
  const auto ingest = media::Ingest::open(*options, publisher);
  if (!ingest) return tl::unexpected(ingest.error());
  const auto keep_going = [&] {
    const std::optional<Arguments> fresh = take_reload<Arguments>(declare);
    if (fresh && fresh->declared_delay_ms.has_value() != arguments.declared_delay_ms.has_value()) {
      stop();  // its frames are now timed in another way, so its agent starts it afresh
    } else if (fresh) {
      (*ingest)->trim(from_ms(fresh->offset_ms), fresh->declared_delay());
    }
    return !stopping;
  };
  return (*ingest)->run(keep_going).map([&] {
    const bool saved = publisher.finish(kFinishWithin);
    publisher.host().log(Severity::info, fmt::format("{}: {} of {} frames are saved", options->camera,
                                                     publisher.counts().saved, publisher.counts().offered));
    return saved ? kSuccess : kFailure;
  });
}

const Subcommand kIngest(kIngestCommand.name, kIngestCommand.summary, [](CLI::App& app) -> Run {
  const auto arguments = std::make_shared<Arguments>();
  declare(app, *arguments);
  return [arguments] { return run(*arguments); };
});

}  // namespace
}  // namespace framealign::cli
