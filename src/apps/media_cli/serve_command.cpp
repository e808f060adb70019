#include <unistd.h>

#include "apps/cli/media_subcommands.h"
#include "apps/cli/rank_options.h"
#include "apps/media_cli/options.h"
#include "media/out/serve.h"

namespace framealign::cli {
namespace {

struct Arguments {
  SelectionOptions selection;
  EndpointOptions to;
  OutputOptions rank;
  double delay_ms = to_ms(kDefaultDelay);
};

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
        selection.output.priority = arguments.rank.priority;
        selection.output.importance = arguments.rank.importance;
        return serve(selection, *to, from_ms(arguments.delay_ms));
      })
      .map([] { return kSuccess; });
}

const Subcommand kServe(kServeCommand.name, kServeCommand.summary, [](CLI::App& app) -> Run {
  const auto arguments = std::make_shared<Arguments>();
  arguments->selection.add_to(app);
  arguments->to.add_to(app, "--to", "-, a named pipe, udp://HOST:PORT or srt://HOST:PORT");
  app.add_option("--delay-ms", arguments->delay_ms, "From capture to the reader's decoder")
      ->check(CLI::Range(to_ms(kMinDelay), to_ms(kMaxDelay)))
      ->capture_default_str();
  add_rank_options(app, arguments->rank);
  return [arguments] { return run(*arguments); };
});

}  // namespace
}  // namespace framealign::cli
