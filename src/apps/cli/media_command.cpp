#include <unistd.h>

#include <cerrno>
#include <vector>

#include "apps/cli/media_subcommands.h"
#include "apps/cli/subcommand.h"
#include "base/files/descriptor.h"

namespace framealign::cli {
namespace {

Result<int> exec_media_program(const CLI::App& app) {
  const std::string program = media_program();
  std::vector<std::string> words = app.remaining();
  words.insert(words.begin(), {program, app.get_name()});
  std::vector<char*> arguments;
  arguments.reserve(words.size() + 1);
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  ::execv(program.c_str(), arguments.data());
  return failure("cannot run {}: {}", program, errno_text());
}

// Every argument goes to the other program, --help too.
Run hand_over(CLI::App& app) {
  app.prefix_command();
  app.set_help_flag();
  return [&app] { return exec_media_program(app); };
}

const Subcommand kShow(kShowCommand.name, kShowCommand.summary, hand_over);
const Subcommand kIngest(kIngestCommand.name, kIngestCommand.summary, hand_over);
const Subcommand kServe(kServeCommand.name, kServeCommand.summary, hand_over);
const Subcommand kRouter(kRouterCommand.name, kRouterCommand.summary, hand_over);
const Subcommand kSrtUrl(kSrtUrlCommand.name, kSrtUrlCommand.summary, hand_over);
const Subcommand kRecord(kRecordCommand.name, kRecordCommand.summary, hand_over);
const Subcommand kClip(kClipCommand.name, kClipCommand.summary, hand_over);
const Subcommand kArchive(kArchiveCommand.name, kArchiveCommand.summary, hand_over);
const Subcommand kExport(kExportCommand.name, kExportCommand.summary, hand_over);
const Subcommand kMultiview(kMultiviewCommand.name, kMultiviewCommand.summary, hand_over);

}  // namespace
}  // namespace framealign::cli
