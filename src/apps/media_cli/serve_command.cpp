#include <unistd.h>

#include "apps/cli/media_subcommands.h"
#include "apps/media_cli/options.h"
#include "base/wire/fair_play.h"
#include "media/out/ts/replay.h"
#include "media/out/ts/serve.h"

namespace framealign::cli {
namespace {

struct Arguments {
  SelectionOptions selection;
  EndpointOptions to;
  StreamOptions stream;
  media::PastTimes span;
  double speed = 1;
  double behind_s = 0;

  bool replays() const { return !span.start.empty() || span.ago > 0ns; }
};

void judge(const Arguments& arguments) {
  const media::Endpoint to = arguments.to.outline();
  media::Selection selection = arguments.selection.outline();
  arguments.stream.rank_into(selection);
  require_valid("--to", media::check_stream(selection, to));
  const auto places = require_valid("cameras", selection.places());
  for (const auto& [camera, importance] : selection.output.importance) {
    if (!places.contains(camera))
      throw CLI::ValidationError("--importance", camera + " is not among the output's cameras");
  }
  if (arguments.replays()) return;
  if (arguments.selection.reads_an_archive()) throw CLI::ValidationError("--from needs --start or --rewind-s");
  if (arguments.speed != 1 || !arguments.span.end.empty())
    throw CLI::ValidationError("--speed and --end need --start or --rewind-s");
  require_valid("--delay-ms", live_stream_options(selection, to, arguments.stream.delay()));
}

Result<int> run(const Arguments& arguments) {
  const Result<media::Endpoint> to = arguments.to.resolve();
  if (!to) return tl::unexpected(to.error());
  if (to->kind == media::Endpoint::Kind::pipe) {
    if (to->path.empty() && ::isatty(STDOUT_FILENO) != 0)
      return failure("pipe the stream into a program, or give --to");
    std::error_code missing;
    if (!to->path.empty() && !std::filesystem::is_fifo(to->path, missing)) {
      return failure("{} is not a named pipe; for files, use record", to->path);
    }
  }
  return arguments.selection.resolve()
      .and_then([&](media::Selection selection) {
        arguments.stream.rank_into(selection);
        selection.output.behind = from_seconds(arguments.behind_s);
        if (const Identity key = selection.identity();
            key.least_delay > 0ns && arguments.behind_s == 0 && !arguments.replays())
          return Result<>(failure("{}; give --behind-s", key.why_it_may_not_watch()));
        return arguments.replays() ? replay(selection, *to, arguments.span, arguments.speed)
                                   : serve(selection, *to, arguments.stream.delay());
      })
      .map([] { return kSuccess; });
}

const Subcommand kServe(kServeCommand.name, kServeCommand.summary, [](CLI::App& app) -> Run {
  const auto arguments = std::make_shared<Arguments>();
  arguments->selection.add_to(app);
  arguments->selection.add_from_to(app);
  arguments->to.add_to(app, "--to", "-, a named pipe, udp://HOST:PORT or srt://HOST:PORT");
  arguments->stream.add_to(app);
  add_past_options(app, arguments->span, "--rewind-s", "Or start this many seconds ago");
  app.add_option("--speed", arguments->speed, "Of a replay; there is sound only at 1")
      ->check(CLI::Range(media::kSlowestReplay, media::kFastestReplay))
      ->capture_default_str();
  app.add_option("--behind-s", arguments->behind_s, "For fair play: stay this far behind the show")
      ->check(CLI::Range(to_seconds(kFairPlayLead), to_seconds(kLongestFairPlayDelay)))
      ->excludes("--start", "--rewind-s", "--delay-ms");
  app.callback([arguments] { judge(*arguments); });
  return [arguments] { return run(*arguments); };
});

}  // namespace
}  // namespace framealign::cli
