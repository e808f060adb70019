#include <unistd.h>

#include <algorithm>

#include "apps/cli/media_subcommands.h"
#include "apps/show/planner.h"
#include "apps/show/show_option.h"

namespace framealign::cli {
namespace {

struct Arguments {
  std::string file;
  std::string settings;
  std::string machine;
  bool quiet = false;
  bool plan = false;
};

// Where another machine has its agent's socket is not known here.
std::string pipe_of(const show::Task& task, const Settings& settings) {
  const std::filesystem::path pipe = show::camera_pipe(agent_socket(settings), task.name);
  const bool is_here = task.machine == (settings.agent.name.empty() ? machine_name() : settings.agent.name);
  return is_here ? pipe : pipe.parent_path().filename() / pipe.filename();
}

void print(const show::Plan& plan, const std::string& machine, const Settings& settings) {
  std::vector<show::Task> tasks = plan.tasks;
  std::erase_if(tasks, [&](const show::Task& task) { return !machine.empty() && task.machine != machine; });
  std::ranges::stable_sort(tasks, {}, &show::Task::machine);
  size_t machine_width = 0;
  size_t name_width = 0;
  for (const show::Task& task : tasks) {
    machine_width = std::max(machine_width, task.machine.size());
    name_width = std::max(name_width, task.name.size());
  }
  for (const show::Task& task : tasks) {
    const std::string place = task.reads_pipe ? pipe_of(task, settings) : task.place;
    fmt::print("{:{}}  {:{}}  {}{}{}{}\n", task.machine, machine_width, task.name, name_width,
               task.command.empty() ? "library" : task.command, place.empty() ? "" : " ", place,
               task.encoder.empty() ? "" : ", and its encoder");
  }
  const auto cameras = std::ranges::count(tasks, Runner::agent, &show::Task::runner);
  fmt::print("cameras: {}, outputs: {}\n", cameras, std::ssize(tasks) - cameras);
}

Result<int> run(const Arguments& arguments) {
  const std::filesystem::path file =
      arguments.file.empty() ? show::usual_show_file(settings_file(arguments.settings)) : arguments.file.c_str();
  if (file.empty()) return failure("name a show file, or give --settings");
  std::error_code error;
  if (arguments.quiet && arguments.file.empty() && !std::filesystem::exists(file, error) && !error) return kSuccess;
  const Result<show::Plan> plan = show::make_plan(file);
  if (!plan) return tl::unexpected(plan.error());
  if (arguments.plan) return Descriptor(::dup(STDOUT_FILENO)).write(wire::encode(*plan)).map([] { return kSuccess; });
  if (arguments.quiet) return kSuccess;
  return find_settings(arguments.settings).map([&](const Settings& settings) {
    print(*plan, arguments.machine, settings);
    return kSuccess;
  });
}

const Subcommand kShow(kShowCommand.name, kShowCommand.summary, [](CLI::App& app) -> Run {
  const auto arguments = std::make_shared<Arguments>();
  app.add_option("file", arguments->file, "Default: show.toml beside the settings")->type_name("FILE");
  app.add_option("--machine", arguments->machine, "List only this one's")->type_name("NAME");
  app.add_flag("--quiet", arguments->quiet, "Only check it, if there is one");
  app.add_option("--settings", arguments->settings, "The settings file")->type_name("FILE");
  app.add_flag("--plan", arguments->plan, "Write it for an agent or a gateway")->group("");
  return [arguments] { return run(*arguments); };
});

}  // namespace
}  // namespace framealign::cli
