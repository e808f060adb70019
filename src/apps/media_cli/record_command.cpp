#include "apps/cli/media_subcommands.h"
#include "apps/media_cli/options.h"
#include "media/out/record.h"

namespace framealign::cli {
namespace {

struct Arguments {
  SelectionOptions selection;
  DestinationOptions to;
  double rewind_s = 0;
};

const Subcommand kRecord(kRecordCommand.name, kRecordCommand.summary, [](CLI::App& app) -> Run {
  const auto arguments = std::make_shared<Arguments>();
  arguments->selection.add_to(app);
  arguments->to.add_to(app, "A new folder, or that of a recording to continue");
  app.add_option("--rewind-s", arguments->rewind_s, "Start a new recording this long ago")
      ->check(CLI::Range(0.0, to_seconds(24h)));
  return [arguments] {
    return arguments->selection.resolve()
        .and_then([&](const media::Selection& selection) {
          return record(selection, arguments->to.resolve(), from_seconds(arguments->rewind_s));
        })
        .map([] { return kSuccess; });
  };
});

}  // namespace
}  // namespace framealign::cli
