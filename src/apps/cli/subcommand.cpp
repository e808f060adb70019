#include "apps/cli/subcommand.h"

#include <map>
#include <string>

#include "apps/cli/reload.h"
#include "base/wire/session.h"

namespace framealign::cli {
namespace {

constexpr auto kSummary = "Aligns many cameras' encoded frames by the instant at which they were captured.";
constexpr auto kFooter = "Run 'framealign SUBCOMMAND --help' for a subcommand's options.";

struct Definition {
  std::string_view summary;
  Subcommand::Configure configure = nullptr;
};

std::map<std::string_view, Definition>& definitions() {
  static std::map<std::string_view, Definition> by_name;
  return by_name;
}

int exit_code_of(std::string_view name, const Result<int>& result) {
  if (!result) fmt::print(stderr, "framealign {}: {}\n", name, result.error());
  return result.value_or(kBadUsage);
}

}  // namespace

Subcommand::Subcommand(std::string_view name, std::string_view summary, Configure configure) noexcept {
  invariant(definitions().emplace(name, Definition{summary, configure}).second);
}

CLI::Option* add_list(CLI::App& app, const std::string& option, std::vector<std::string>& words,
                      const std::string& description) {
  return app.add_option(option, words, description)
      ->delimiter(',')
      ->allow_extra_args(false)
      ->transform([](const std::string& word) { return CLI::detail::trim_copy(word); });
}

// An option that allows extra words reads "[a]" as a list. So this one is always short of words, and takes any number.
CLI::Option* add_names(CLI::App& app, const std::string& title, std::vector<std::string>& names,
                       const std::string& description) {
  return app.add_option(title, names, description)
      ->expected(CLI::detail::expected_max_vector_size, CLI::detail::expected_max_vector_size)
      ->allow_extra_args(false)
      ->take_all()
      ->type_name("NAME");
}

bool declare_subcommand(std::string_view name, CLI::App& app, Run& run) {
  const auto found = definitions().find(name);
  if (found != definitions().end()) run = found->second.configure(app);
  return found != definitions().end();
}

int run_program(int argc, const char* const* argv) {
  CLI::App app(kSummary, "framealign");
  const std::string version = fmt::format("framealign {}", kRelease);
  app.set_version_flag("--version", version);
  app.require_subcommand(0, 1);

  std::map<std::string, Run> runs;
  for (const auto& [name, definition] : definitions()) {
    CLI::App& subcommand = *app.add_subcommand(std::string(name), std::string(definition.summary));
    subcommand.set_version_flag("--version", version);
    runs.emplace(name, definition.configure(subcommand));
  }
  app.footer(kFooter);  // only now, or the subcommands would inherit it

  try {
    if (argc > 2 && argv[2] == kSupervisedFlag) {
      std::vector<std::string> words = become_supervised();
      words.emplace_back(argv[1]);
      app.parse(words);
    } else {
      app.parse(argc, argv);
    }
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? kSuccess : kBadUsage;
  }
  if (app.get_subcommands().empty()) {
    fmt::print(stderr, "{}", app.help());
    return kBadUsage;
  }
  const std::string& name = app.get_subcommands().front()->get_name();
  return exit_code_of(name, runs.at(name)());
}

}  // namespace framealign::cli
