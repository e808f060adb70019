#include <unistd.h>

#include "apps/cli/media_subcommands.h"
#include "apps/media_cli/options.h"
#include "base/files/descriptor.h"
#include "media/project/project.h"

namespace framealign::cli {
namespace {

struct Arguments {
  std::string folder;
  std::string format = "fcpxml";
};

Result<int> run(const Arguments& arguments) {
  prepare_libav(Severity::error);
  bool lacks_a_file = false;
  const auto warn = [&](const std::string& text) {
    fmt::print(stderr, "{}\n", text);
    lacks_a_file = true;
  };
  return media::read_project(arguments.folder, warn)
      .map(arguments.format == "otio" ? media::otio_of : media::fcpxml_of)
      .and_then([](const std::string& text) { return Descriptor(::dup(STDOUT_FILENO)).write(bytes_of(text)); })
      .map([&] { return lacks_a_file ? kFailure : kSuccess; });
}

const Subcommand kExport(kExportCommand.name, kExportCommand.summary, [](CLI::App& app) -> Run {
  const auto arguments = std::make_shared<Arguments>();
  app.add_option("folder", arguments->folder, "Of a recording or a clip")->type_name("FOLDER")->required();
  app.add_option("--format", arguments->format, "Final Cut Pro's XML, or OpenTimelineIO")
      ->check(CLI::IsMember({"fcpxml", "otio"}))
      ->capture_default_str();
  return [arguments] { return run(*arguments); };
});

}  // namespace
}  // namespace framealign::cli
