#include "apps/cli/media_subcommands.h"
#include "apps/cli/reload.h"
#include "apps/media_cli/options.h"
#include "media/out/record/record.h"
#include "platform/objects/s3_settings.h"

namespace framealign::cli {
namespace {

struct Arguments {
  SelectionOptions selection;
  DestinationOptions to;
  double rewind_s = 0;
  HoldId hold = 0;
  bool keeps_archive = false;
  std::optional<Address> archive_listen;
  std::string copy_to;
};

void declare(CLI::App& app, Arguments& arguments) {
  arguments.selection.add_to(app);
  reloadable(app.get_option("cameras"))->description("The cameras' names, or patterns such as 'player-*'");
  arguments.to.add_to(app, "A new folder, or that of a recording to continue");
  app.get_option("--to")->check([](const std::string& text) {
    return is_in_s3(text) ? fmt::format("a recorder writes to a folder; give one, and --copy-to {}", text) : "";
  });
  app.add_option("--rewind-s", arguments.rewind_s, "Start a new recording this long ago")
      ->check(CLI::Range(0.0, to_seconds(24h)));
  app.add_flag("--keep-ledger", arguments.keeps_archive, "Also keep an archive, from which any moment can be replayed");
  add_archive_address_option(app, "--archive-listen", arguments.archive_listen);
  add_copy_option(app, arguments.copy_to, "Keep an archive, and copy it there as it grows, with the marks and cuts");
  app.add_option("--hold", arguments.hold)->group("");  // from a gateway
}

std::optional<std::vector<std::string>> take_new_cameras() {
  const std::optional<Arguments> fresh = take_reload<Arguments>(declare);
  return fresh ? std::optional(fresh->selection.cameras()) : std::nullopt;
}

Result<int> run(const Arguments& arguments) {
  media::RecordOptions options{arguments.to.resolve(), from_seconds(arguments.rewind_s), arguments.hold};
  options.is_retired = is_retired;
  options.on_begun = report_begun;
  if (is_supervised()) options.take_new_cameras = take_new_cameras;
  options.keeps_archive = arguments.keeps_archive;
  options.copy_to = arguments.copy_to;
  options.archive_listen = arguments.archive_listen;
  return arguments.selection.resolve(SelectionOptions::KeyOf::node)
      .and_then([&](const media::Selection& as_a_server) {
        options.archive_key_file = as_a_server.host.key_file;
        return arguments.selection.resolve();
      })
      .and_then([&](const media::Selection& selection) { return record(selection, options); })
      .map([] { return kSuccess; });
}

const Subcommand kRecord(kRecordCommand.name, kRecordCommand.summary, [](CLI::App& app) -> Run {
  const auto arguments = std::make_shared<Arguments>();
  declare(app, *arguments);
  return [arguments] { return run(*arguments); };
});

}  // namespace
}  // namespace framealign::cli
