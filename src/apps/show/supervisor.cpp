#include "apps/show/supervisor.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "apps/cli/media_subcommands.h"
#include "apps/cli/reload.h"
#include "platform/access/files.h"

namespace framealign::show {
namespace {

namespace fs = std::filesystem;

constexpr Duration kInputsHeadStart = 500ms;  // an encoder that calls in would otherwise find nobody there
constexpr Duration kRetiredAreReportedFor = 1min;
constexpr Duration kTakesOverlap = 2s;  // at least
constexpr int kPipeBytes = 1 << 20;     // a second of a camera, for while its input restarts
constexpr auto kForTheGroup =
    fs::perms::owner_read | fs::perms::owner_write | fs::perms::group_read | fs::perms::group_write;

// The first part ends the whole group if the supervisor dies, whatever the command has started.
constexpr auto kEncoderScript =
    R"(exec 3<&0 </dev/null; { read -r _ <&3; kill -KILL 0; } >&- 2>&- & exec /bin/sh -c "$0" 3<&-)";

// Holds a pipe open until a while after the supervisor has gone. An encoder that is not ours would die of a broken
// pipe.
constexpr auto kPipeKeeperScript = "exec 2>&-; read -r _; exec sleep 30";

struct SavedTakes {
  std::vector<Task> unfinished;
  std::vector<std::string> standing_in;  // their keys
  std::vector<std::string> whole;        // only an earlier release lists any
  std::vector<std::string> failing;
  FRAMEALIGN_FIELDS(unfinished, wire::kMayEnd, standing_in, wire::kMayEnd, whole, wire::kMayEnd, failing)
};

// A pipe stays when its camera is retired: an encoder that opened its path would otherwise fill the disk.
Result<Descriptor> open_pipe(const fs::path& path, int access) {
  const auto folder_access = fs::perms::owner_all | fs::perms::group_read | fs::perms::group_exec;
  if (auto made = make_folder(path.parent_path(), folder_access); !made) return tl::unexpected(made.error());
  std::error_code error;
  if (!fs::is_fifo(path, error) && ::mkfifo(path.c_str(), 0) != 0) {
    return failure("cannot make the pipe {}: {}", path.string(), errno_text());
  }
  fs::permissions(path, kForTheGroup, error);
  Result<Descriptor> pipe = Descriptor::open(path, access == O_RDONLY ? access | O_NONBLOCK : access);
  if (pipe) ::fcntl(pipe->get(), F_SETPIPE_SZ, kPipeBytes);
  return pipe;
}

}  // namespace

Supervisor::Running::Running(Shell& shell, const Task& first)
    : name(first.name),
      records(is_recording(first)),
      last_task(first),
      command(shell, name),
      encoder(shell, name + "'s encoder") {}

// `record` would refuse the folder, and nothing would be recorded.
Result<> Supervisor::check_recordings_go_on(const std::vector<Task>& tasks) {
  if (!saved_takes_) load_takes();
  for (const Task& task : tasks) {
    const auto found = running_.find(key_of(task));
    if (found == running_.end() || !changes_its_files(found->second.last_task, task)) continue;
    if (found->second.is_unfinished && shell_.exists(options_.folder / task.place / "record.state"))
      return failure("output {}: a recording keeps its format and no_audio; to change them, give it a new `to`",
                     task.name);
  }
  return {};
}

void Supervisor::follow(const std::vector<Task>& tasks) {
  if (!saved_takes_) load_takes();
  const MachineTime now = host_.now();
  std::map<std::string, const Task*> wanted;
  for (const Task& task : tasks) {
    wanted[key_of(task)] = &task;
    running_.try_emplace(key_of(task), shell_, task);
  }
  for (auto& [key, running] : running_) {
    const auto task = wanted.find(key);
    if (running.task.has_value() != (task != wanted.end())) {
      running.since = now;
      running.is_finishing = running.has_begun = false;
    }
    running.task = task != wanted.end() ? std::optional(*task->second) : std::nullopt;
    if (running.task) running.last_task = *running.task;
    running.stands_in &= !running.task;
    set_up(running);
  }
}

std::vector<TaskReport> Supervisor::stop() {
  is_stopping_ = true;
  std::vector<TaskReport> cut_short;
  for (auto& [key, running] : running_) {
    if (running.records && (running.task || running.is_unfinished)) {
      TaskReport& report = cut_short.emplace_back(report_of(running));
      report.retired = false;
      if (report.failure.empty() && !running.is_unfinished) report.failure = "it had not begun";
    }
    if (!running.pipe_keeper) continue;
    running.pipe_keeper->let_go();
    last_pipe_keepers_.push_back(std::move(running.pipe_keeper));
  }
  follow({});
  return cut_short;
}

KeptShow Supervisor::keep() {
  KeptShow kept{options_.words};
  for (auto& [key, running] : running_) {
    if (!running.task) continue;
    kept.cameras.push_back({*running.task, keep_open(running.pipe),
                            running.pipe_keeper ? running.pipe_keeper->keep() : Child::Kept{}, running.command.keep(),
                            running.encoder.keep()});
  }
  return kept;
}

void Supervisor::adopt(const KeptShow& kept) {
  for (const KeptShow::Camera& camera : kept.cameras) {
    Running& running = running_.try_emplace(key_of(camera.task), shell_, camera.task).first->second;
    running.task = camera.task;
    running.since = host_.now();
    running.pipe = Descriptor(camera.pipe);
    running.pipe_keeper = shell_.adopt(camera.pipe_keeper, [](std::string_view /*line*/) {});
    set_up(running);
    running.encoder.adopt(camera.encoder);
    // New settings may name another socket.
    if (kept.words != options_.words) running.command.want(std::nullopt);
    running.command.adopt(camera.command);
    set_up(running);
  }
}

// The show file may have changed while this was not running, or just before it stopped.
void Supervisor::load_takes() {
  const std::string saved = shell_.read(options_.takes).value_or("");
  const auto takes = wire::decode<SavedTakes>(bytes_of(saved)).value_or(SavedTakes());
  saved_takes_ = wire::encode(takes);
  for (const Task& task : takes.unfinished) {
    Running& running = running_.try_emplace(key_of(task), shell_, task).first->second;
    running.since = host_.now();
    running.is_unfinished = true;
    running.stands_in = std::ranges::count(takes.standing_in, key_of(task)) > 0;
    running.is_failing = std::ranges::count(takes.failing, key_of(task)) > 0;
  }
}

std::vector<Task> Supervisor::unfinished() {
  if (!saved_takes_) load_takes();
  std::vector<Task> tasks;
  for (const auto& [key, running] : running_) {
    if (running.is_unfinished) tasks.push_back(running.last_task);
  }
  return tasks;
}

void Supervisor::succeed(const std::vector<Task>& last_share) {
  for (const Task& task : unfinished()) holds_.succeed(task, running_.at(key_of(task)).is_failing);
  for (const Task& task : last_share) {
    if (is_recording(task)) running_.try_emplace(key_of(task), shell_, task).first->second.since = host_.now();
  }
}

void Supervisor::save_takes() {
  if (!saved_takes_) return;
  SavedTakes takes{unfinished()};
  for (const auto& [key, running] : running_) {
    if (!running.is_unfinished) continue;
    if (running.stands_in) takes.standing_in.push_back(key);
    if (running.is_failing) takes.failing.push_back(key);
  }
  const std::vector<std::byte> bytes = wire::encode(takes);
  if (!saved_takes_ || std::exchange(*saved_takes_, bytes) == bytes) return;
  const Result<> kept = shell_.write(options_.takes, text_of(bytes));
  if (!kept) host_.log(Severity::warning, "cannot keep the list of recordings: " + kept.error());
}

// A recording goes on until those that replace it have begun. It is then run, again if need be, until it has reached
// that moment: it may be minutes behind, waiting for a silent machine.
void Supervisor::wind_down(Running& running) {
  const bool overlaps = running.records && host_.now() - running.since < kTakesOverlap;
  // A retired camera's input outlasts its encoder, and so gets its last frames.
  if (overlaps || !running.encoder.is_idle()) return;
  // No new gateway can take over until the recordings have ended, so live outputs stay on air until then.
  const auto is_recording_still = [](const auto& entry) {
    return entry.second.records && !entry.second.command.is_idle();
  };
  if (is_stopping_ && !running.records && std::ranges::any_of(running_, is_recording_still)) return;
  const auto folder_of = [this](const Running& each) {
    return shell_.canonical(options_.folder / each.last_task.place / "") / "";
  };
  bool awaits_successor = holds_.must_go_on(hold_id_of(running.last_task));
  bool passes_its_folder = false;  // to another name
  for (const auto& [key, other] : running_) {
    if (!running.is_unfinished || !other.task || !other.records) continue;
    if (folder_of(other) == folder_of(running)) {
      if (!other.has_begun && !holds_.may_start(hold_id_of(other.last_task))) return;
      if (!other.has_begun) return running.command.want(std::nullopt);
      passes_its_folder = true;
    }
    awaits_successor |= !other.has_begun && (other.name == running.name || other.since >= running.since);
  }
  if (!running.is_unfinished || is_stopping_) return running.command.want(std::nullopt);
  // One that was stopped along with its gateway, as on another day, is over.
  running.stands_in = awaits_successor && !passes_its_folder && !running.never_began && !running.is_finishing &&
                      (running.stands_in || !running.command.is_idle());
  stand_in_or_finish(running);
}

// A folder that cannot be written is let off once the nodes know of nothing that only it is owed. They know
// nothing of its copy.
void Supervisor::stand_in_or_finish(Running& running) const {
  if (running.is_finishing) {
    const auto asks_for_a_copy = [](const std::string& word) { return word.starts_with("--copy-to="); };
    if (running.command.has_given_up() && holds_.arrears_of(hold_id_of(running.last_task)) == Arrears::none &&
        std::ranges::none_of(running.last_task.words, asks_for_a_copy))
      running.command.want(std::nullopt);
    running.is_unfinished = !running.command.is_idle();
  } else if (running.stands_in) {
    if (running.command.is_idle()) running.command.want(command_for(running.last_task));
  } else {
    Program program = command_for(running.last_task);
    program.words.emplace(program.words.begin(), cli::kRetiredWord);
    program.runs_to_its_end = running.is_finishing = true;
    running.command.want(std::move(program));
  }
}

void Supervisor::set_up(Running& running) {
  running.pipe_problem.clear();
  // An encoder of the user's is the only writer, so that the input can tell when it has gone.
  const int access = running.task && running.task->encoder.empty() ? O_RDONLY : O_RDWR;
  if (running.task && running.task->reads_pipe &&
      (!running.pipe || (::fcntl(running.pipe.get(), F_GETFL) & O_ACCMODE) != access)) {
    Result<Descriptor> pipe = open_pipe(pipe_of(*running.task), access);
    if (pipe) {
      running.pipe = std::move(*pipe);
    } else {
      host_.log(Severity::error, running.pipe_problem = pipe.error());
    }
  }
  keep_pipe(running);
  const Task* task = running.task && running.pipe_problem.empty() ? &*running.task : nullptr;
  if (task != nullptr) running.command.want(task->command.empty() ? std::nullopt : std::optional(command_for(*task)));
  if (task == nullptr || task->encoder.empty()) return running.encoder.want(std::nullopt);
  running.encoder.want(Program{.arguments = {"/bin/sh", "-c", kEncoderScript, task->encoder},
                               .folder = options_.folder,
                               .output = task->reads_pipe ? running.pipe.get() : -1},
                       kInputsHeadStart);
}

void Supervisor::keep_pipe(Running& running) {
  const bool wanted = running.task && running.task->keeps_its_pipe() && running.pipe;
  if (!wanted) running.pipe_keeper.reset();
  if (!wanted || running.pipe_keeper) return;
  auto keeper = shell_.start({.arguments = {"/bin/sh", "-c", kPipeKeeperScript},
                              .folder = "/",
                              .output = running.pipe.get(),
                              .on_line = [](std::string_view /*line*/) {}});
  if (keeper) {
    running.pipe_keeper = std::move(*keeper);
  } else {
    host_.log(Severity::warning, fmt::format("{}'s pipe will close with the agent: {}", running.name, keeper.error()));
  }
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

bool Supervisor::may_start(const Running& running) const {
  if (!running.records) return true;
  const HoldId id = hold_id_of(running.last_task);
  if (running.task) return holds_.may_start(id);
  const Arrears arrears = holds_.arrears_of(id);
  return running.stands_in || (running.is_finishing && (arrears == Arrears::none || arrears == Arrears::some));
}

RecorderState Supervisor::state_of(const Running& running) {
  const Job& command = running.command;
  if (!command.is_running()) return running.is_unfinished ? RecorderState::stopped : RecorderState::absent;
  if (running.is_finishing) return RecorderState::finishing;
  return command.has_begun() && command.failure().empty() ? RecorderState::recording : RecorderState::ailing;
}

void Supervisor::tend() {
  for (auto& [key, running] : running_) {
    if (running.task && running.command.has_begun()) {
      running.is_unfinished = running.has_begun = true;
      running.never_began = false;
    }
    // Even one that never began is owed its time in the show.
    if (!running.task && running.records && !running.is_unfinished && !running.is_finishing && !is_stopping_)
      running.is_unfinished = running.never_began = true;
    if (!running.task) wind_down(running);
    if (running.command.is_running() || may_start(running)) running.command.tend();
    if (running.task && running.is_unfinished) running.is_failing = !running.command.failure().empty();
    if (running.records) holds_.note(hold_id_of(running.last_task), state_of(running));
    running.encoder.tend();
    const bool needs_pipe = (running.task && running.task->reads_pipe) || !running.encoder.is_idle();
    if (!needs_pipe) running.pipe = Descriptor();
  }
  std::erase_if(running_, [this](const auto& entry) {
    const Running& running = entry.second;
    return !running.task && !running.is_unfinished && running.command.is_idle() &&
           host_.now() - running.since > kRetiredAreReportedFor;
  });
  save_takes();
}

bool Supervisor::is_idle() const {
  return std::ranges::all_of(
      running_, [](const auto& entry) { return entry.second.command.is_idle() && entry.second.encoder.is_idle(); });
}

TaskReport Supervisor::report_of(const Running& running) const {
  const MachineTime now = host_.now();
  // Status passes over a retired task, and must tell of a recording that cannot be finished.
  const bool is_retired = !running.task && (!running.is_unfinished || running.command.failure().empty());
  TaskReport report{running.name, now - running.since, is_retired, running.pipe_problem};
  if (!running.command.failure().empty()) {
    report.failure = running.command.failure();
    report.failing_for = now - running.command.failing_since();
  } else if (!running.encoder.failure().empty()) {
    report.failure = "its encoder: " + running.encoder.failure();
    report.failing_for = now - running.encoder.failing_since();
  }
  return report;
}

std::vector<TaskReport> Supervisor::report() const {
  std::vector<TaskReport> reports;
  reports.reserve(running_.size());
  for (const auto& [key, running] : running_) reports.push_back(report_of(running));
  return reports;
}

}  // namespace framealign::show
