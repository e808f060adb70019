#include "apps/cli/media_subcommands.h"
#include "apps/media_cli/options.h"
#include "media/framing/packet.h"
#include "media/out/clip.h"
#include "media/out/timecode.h"

namespace framealign::cli {
namespace {

struct Arguments {
  SelectionOptions selection;
  DestinationOptions to;
  std::string start;
  std::string end;
  double last_s = 0;
  double patience_s = to_seconds(media::ClipTimes().patience);
};

Result<media::ClipTimes> times_of(const Arguments& arguments) {
  media::ClipTimes times{.last = from_seconds(arguments.last_s), .patience = from_seconds(arguments.patience_s)};
  if (times.last > 0ns) return times;
  if (arguments.start.empty()) return failure("give --last-s, or --start and --end");
  const WallTime now(read_clock(media::SenderClock::wall));
  return media::parse_time_of_day(arguments.start, now).and_then([&](WallTime start) {
    return media::parse_time_of_day(arguments.end, start).map([&](WallTime end) {
      times.between = {start, end};
      return times;
    });
  });
}

Result<int> run(const Arguments& arguments) {
  const Result<media::ClipTimes> times = times_of(arguments);
  if (!times) return tl::unexpected(times.error());
  return arguments.selection.resolve()
      .and_then([&](const media::Selection& selection) { return clip(selection, arguments.to.resolve(), *times); })
      .map([] { return kSuccess; });
}

const Subcommand kClip(kClipCommand.name, kClipCommand.summary, [](CLI::App& app) -> Run {
  const auto arguments = std::make_shared<Arguments>();
  arguments->selection.add_to(app);
  arguments->to.add_to(app, "A new folder for the files");
  auto* start = app.add_option("--start", arguments->start, "A local time of day")->type_name("HH:MM:SS[.F]");
  auto* end = app.add_option("--end", arguments->end, "A local time of day")->type_name("HH:MM:SS[.F]");
  start->needs(end);
  app.add_option("--last-s", arguments->last_s, "Or this many seconds, up to now")
      ->check(CLI::Range(0.0, to_seconds(24h)))
      ->excludes(start, end);
  app.add_option("--patience-s", arguments->patience_s, "How long to wait for a camera that is stalled")
      ->check(CLI::Range(1.0, to_seconds(1h)))
      ->capture_default_str();
  return [arguments] { return run(*arguments); };
});

}  // namespace
}  // namespace framealign::cli
