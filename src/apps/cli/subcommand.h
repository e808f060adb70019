#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>
#include <string_view>

#include "base/core/result.h"

namespace framealign::cli {

inline constexpr int kSuccess = 0;
inline constexpr int kFailure = 1;   // it ran, and the answer is no: a broken promise, a failed check
inline constexpr int kBadUsage = 2;  // it could not run: a bad option, file or setting

inline constexpr double kLongestSeconds = 1e7;  // for options that are spans of time

// Gives the exit code. An error is printed, and exits with kBadUsage.
using Run = std::function<Result<int>()>;

// Define one at namespace scope, in a file of its own, and the program that links the file has that subcommand:
//
//   const Subcommand kGreet("greet", "Say hello", configure_greet);
//
// `configure` declares the options, and returns what to run once they are parsed.
class Subcommand {
 public:
  using Configure = Run (*)(CLI::App&);
  Subcommand(std::string_view name, std::string_view summary, Configure configure) noexcept;
};

// For CLI::App::callback(), where a command judges all that its words alone decide, so that a show file is refused
// before anything is stopped.
template <class T>
T require_valid(const std::string& option, const Result<T>& result) {
  if (!result) throw CLI::ValidationError(option, result.error());
  if constexpr (!std::is_void_v<T>) return *result;
}

// Takes words that commas separate, without the spaces around them.
CLI::Option* add_list(CLI::App& app, const std::string& option, std::vector<std::string>& words,
                      const std::string& description);
// Takes all positional words as they are.
CLI::Option* add_names(CLI::App& app, const std::string& title, std::vector<std::string>& names,
                       const std::string& description);

// Gives `app` the options of one subcommand, if the program has it. They are good for as long as `run` is kept.
bool declare_subcommand(std::string_view name, CLI::App& app, Run& run);

// Parses the command line, runs the chosen subcommand, and returns the exit code.
int run_program(int argc, const char* const* argv);

}  // namespace framealign::cli
