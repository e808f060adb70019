#pragma once

#include <optional>
#include <string>
#include <vector>

#include "apps/cli/subcommand.h"

// A command that an agent or a gateway runs for the show file is started as `PROGRAM COMMAND --supervised NAME`. Its
// options come as a message on standard input, where no other user can read them, and again after each reload.
namespace framealign::cli {

inline constexpr std::string_view kSupervisedFlag = "--supervised";
// The first word for a recorder that the show no longer has. It records up to that moment, and exits with 0.
inline constexpr std::string_view kRetiredWord = "--retired";
inline constexpr size_t kMaxOptionBytes = 100'000;  // what a local socket is sure to take as one message

// A reload that changes only such options leaves the command running. One that cannot follow it may exit with 0,
// and is started again.
CLI::Option* reloadable(CLI::Option* option);
bool is_reloadable(const CLI::Option& option);

bool is_supervised();
// Both give the words last first, as CLI11 takes them.
std::vector<std::string> become_supervised();  // from then on, this process ends when its parent does
std::optional<std::vector<std::string>> take_new_words();
bool is_retired();    // by the last words taken
void report_begun();  // a recorder has its start on the disk, so the one that it replaces may end

// The command's arguments, if a reload has changed them. It never blocks, and is cheap enough for every frame.
// `declare(app, arguments)` declares the command's options.
template <class Arguments, class Declare>
std::optional<Arguments> take_reload(const Declare& declare) {
  std::optional<std::vector<std::string>> words = take_new_words();
  if (!words) return std::nullopt;
  CLI::App app;
  Arguments arguments;
  declare(app, arguments);
  app.parse(*words);  // the same parser has passed them already
  return arguments;
}

}  // namespace framealign::cli
