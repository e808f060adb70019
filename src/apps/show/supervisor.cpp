#include "apps/show/supervisor.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "apps/cli/media_subcommands.h"
#include "apps/cli/reload.h"
#include "base/files/durable.h"

namespace framealign::show {
namespace {

namespace fs = std::filesystem;

constexpr Duration kInputsHeadStart = 500ms;  // an encoder that calls in would otherwise find nobody there
constexpr Duration kRetiredAreReportedFor = 1min;
constexpr Duration kTakesOverlap = 2s;  // for a new recorder to start
constexpr int kPipeBytes = 1 << 20;     // a second of a camera, for while its input restarts
constexpr auto kForTheGroup =
    fs::perms::owner_read | fs::perms::owner_write | fs::perms::group_read | fs::perms::group_write;

// The first part ends the whole group if the supervisor dies, whatever the command has started.
constexpr auto kEncoderScript =
    R"(exec 3<&0 </dev/null; { read -r _ <&3; kill -KILL 0; } >&- 2>&- & exec /bin/sh -c "$0" 3<&-)";

bool is_recording(const Task& task) { return task.command == cli::kRecordCommand.name; }

// A recording that moves to another folder is a new one, which must not wait for the old one to end.
std::string key_of(const Task& task) { return is_recording(task) ? task.name + '\n' + task.place : task.name; }

// A pipe stays when its camera is retired: an encoder that opened its path would otherwise fill the disk.
Result<Descriptor> open_pipe(const fs::path& path) {
  const auto folder_access = fs::perms::owner_all | fs::perms::group_read | fs::perms::group_exec;
  if (auto made = make_folder(path.parent_path(), folder_access); !made) return tl::unexpected(made.error());
  std::error_code error;
  if (!fs::is_fifo(path, error) && ::mkfifo(path.c_str(), 0) != 0) {
    return failure("cannot make the pipe {}: {}", path.string(), errno_text());
  }
  fs::permissions(path, kForTheGroup, error);
  Result<Descriptor> pipe = Descriptor::open(path, O_RDWR);
  if (pipe) ::fcntl(pipe->get(), F_SETPIPE_SZ, kPipeBytes);
  return pipe;
}

}  // namespace

Supervisor::Running::Running(RealHost& host, const Task& first)
    : name(first.name), records(is_recording(first)), command(host, name), encoder(host, name + "'s encoder") {}

void Supervisor::follow(const std::vector<Task>& tasks) {
  std::map<std::string, const Task*> wanted;
  for (const Task& task : tasks) {
    wanted[key_of(task)] = &task;
    running_.try_emplace(key_of(task), host_, task);
  }
  for (auto& [key, running] : running_) {
    const auto task = wanted.find(key);
    if (running.task.has_value() != (task != wanted.end())) running.since = host_.now();
    running.task = task != wanted.end() ? std::optional(*task->second) : std::nullopt;
    set_up(running);
  }
}

void Supervisor::set_up(Running& running) {
  running.pipe_problem.clear();
  if (running.task && running.task->reads_pipe && !running.pipe) {
    Result<Descriptor> pipe = open_pipe(pipe_of(*running.task));
    if (pipe) {
      running.pipe = std::move(*pipe);
    } else {
      host_.log(Severity::error, running.pipe_problem = pipe.error());
    }
  }
  const Task* task = running.task && running.pipe_problem.empty() ? &*running.task : nullptr;
  if (task != nullptr) running.command.want(task->command.empty() ? std::nullopt : std::optional(command_for(*task)));
  if (task == nullptr || task->encoder.empty()) return running.encoder.want(std::nullopt);
  running.encoder.want(Program{.arguments = {"/bin/sh", "-c", kEncoderScript, task->encoder},
                               .folder = options_.folder,
                               .output = task->reads_pipe ? running.pipe.get() : -1},
                       kInputsHeadStart);
}

Program Supervisor::command_for(const Task& task) const {
  Program program{.arguments = {options_.program, task.command, std::string(cli::kSupervisedFlag), task.name},
                  .fixed_words = task.fixed_words,
                  .folder = options_.folder};
  for (const std::string& word : options_.words) {
    const std::string option = word.substr(0, word.find('=') + 1);
    if (std::ranges::none_of(task.words, [&](const std::string& own) { return own.starts_with(option); })) {
      program.words.push_back(word);
    }
  }
  if (task.reads_pipe) program.words.push_back("--from=" + pipe_of(task).string());
  program.words.insert(program.words.end(), task.words.begin(), task.words.end());
  return program;
}

fs::path Supervisor::pipe_of(const Task& task) const { return camera_pipe(options_.agent_socket, task.name); }

void Supervisor::tend() {
  for (auto& [key, running] : running_) {
    // A retired camera's input outlasts its encoder, and so gets its last frames.
    const bool overlaps = running.records && host_.now() - running.since < kTakesOverlap;
    if (!running.task && running.encoder.is_idle() && !overlaps) running.command.want(std::nullopt);
    running.command.tend();
    running.encoder.tend();
    const bool needs_pipe = (running.task && running.task->reads_pipe) || !running.encoder.is_idle();
    if (!needs_pipe) running.pipe = Descriptor();
  }
  std::erase_if(running_, [this](const auto& entry) {
    const Running& running = entry.second;
    return !running.task && running.command.is_idle() && host_.now() - running.since > kRetiredAreReportedFor;
  });
}

bool Supervisor::is_idle() const {
  return std::ranges::all_of(
      running_, [](const auto& entry) { return entry.second.command.is_idle() && entry.second.encoder.is_idle(); });
}

std::vector<TaskReport> Supervisor::report() const {
  const MachineTime now = host_.now();
  std::vector<TaskReport> reports;
  for (const auto& [key, running] : running_) {
    TaskReport& report =
        reports.emplace_back(TaskReport{running.name, now - running.since, !running.task, running.pipe_problem});
    if (!running.command.failure().empty()) {
      report.failure = running.command.failure();
      report.failing_for = now - running.command.failing_since();
    } else if (!running.encoder.failure().empty()) {
      report.failure = "its encoder: " + running.encoder.failure();
      report.failing_for = now - running.encoder.failing_since();
    }
  }
  return reports;
}

}  // namespace framealign::show
