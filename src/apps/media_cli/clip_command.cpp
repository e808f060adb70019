#include "apps/cli/media_subcommands.h"
#include "apps/media_cli/options.h"
#include "base/core/name_pattern.h"
#include "media/out/record/clip.h"
#include "media/out/record/upload.h"

namespace framealign::cli {
namespace {

struct Arguments {
  SelectionOptions selection;
  DestinationOptions to;
  media::PastTimes span;
  double patience_s = to_seconds(media::ClipTimes().patience);
};

Result<int> run(const Arguments& arguments) {
  if (arguments.span.ago == 0ns && arguments.span.end.empty()) return failure("give --last-s, or --start and --end");
  const media::ClipTimes times{arguments.span, from_seconds(arguments.patience_s)};
  return arguments.selection.resolve()
      .and_then([&](const media::Selection& selection) {
        const auto cut = [&](const media::Destination& to) { return clip(selection, to, times); };
        return fill_folder_or_bucket(arguments.to.resolve(), cut).map_error([&](const std::string& error) {
          const auto pattern = std::ranges::find_if(selection.cameras, [&](const std::string& name) {
            return is_pattern(name) && error.find(name) != std::string::npos;
          });
          if (pattern == selection.cameras.end()) return error;
          return fmt::format("no camera is called \"{}\", and `clip` takes no patterns; name each camera", *pattern);
        });
      })
      .map([] { return kSuccess; });
}

const Subcommand kClip(kClipCommand.name, kClipCommand.summary, [](CLI::App& app) -> Run {
  const auto arguments = std::make_shared<Arguments>();
  arguments->selection.add_to(app);
  arguments->selection.add_from_to(app);
  arguments->to.add_to(app, "A new folder for the files, or s3://BUCKET/PREFIX");
  add_past_options(app, arguments->span, "--last-s", "Or this many seconds, up to now")->excludes("--end");
  app.get_option("--end")->needs("--start");
  app.add_option("--patience-s", arguments->patience_s, "How long to wait for a camera that is stalled")
      ->check(CLI::Range(1.0, to_seconds(1h)))
      ->capture_default_str();
  return [arguments] { return run(*arguments); };
});

}  // namespace
}  // namespace framealign::cli
