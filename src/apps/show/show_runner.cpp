#include "apps/show/show_runner.h"

#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <ranges>

#include "apps/cli/media_subcommands.h"
#include "media/common/codec.h"
#include "platform/access/files.h"

namespace framealign::show {
namespace {

namespace fs = std::filesystem;

constexpr Duration kReportInterval = 1s;
constexpr Duration kTimeToPlan = 60s;

// It is not there, or holds only comments, as `init` leaves it.
bool says_nothing(const fs::path& file) {
  if (std::error_code error; !fs::exists(file, error) && !error) return true;
  const Result<std::string> text = read_file(file);
  return text && text->find('#') != std::string::npos &&
         std::ranges::all_of(std::views::split(*text, '\n'), [](auto line) { return line.empty() || line[0] == '#'; });
}

std::optional<Plan> read_plan(const Descriptor& file) {
  std::vector<std::byte> bytes(static_cast<size_t>(std::max<off_t>(::lseek(file.get(), 0, SEEK_END), 0)));
  if (::pread(file.get(), bytes.data(), bytes.size(), 0) != std::ssize(bytes)) return std::nullopt;
  return wire::decode<Plan>(bytes);
}

}  // namespace

Result<std::unique_ptr<ShowRunner>> ShowRunner::start(Options options) {
  options.host.coalesce = {};
  options.host.punctual = options.host.timers_gather = false;
  return RealHost::create(options.host).map([&](std::unique_ptr<RealHost>&& host) {
    return std::make_unique<ShowRunner>(std::move(options), std::move(host));
  });
}

ShowRunner::ShowRunner(Options options, std::unique_ptr<RealHost> host)
    : options_(std::move(options)),
      host_(std::move(host)),
      hangups_(host_->watch_signals({SIGHUP}, [this](int /*signal*/) { must_load_ = true; })),
      report_{.name = options_.machine, .instance = host_->random(), .runner = options_.runner},
      thread_([this] { run(); }) {}

ShowRunner::~ShowRunner() {
  phase_ = Phase::abandoned;
  host_->stop();
  thread_.join();
}

void ShowRunner::finish(RealHost& callers_host, const std::function<bool()>& hurry) {
  constexpr Duration kLookInterval = 10ms;
  phase_ = Phase::finishing;
  host_->stop();
  while (!finished_ && !hurry()) callers_host.run_until(callers_host.now() + kLookInterval);
}

void ShowRunner::run() {
  supervisor_.emplace(
      *host_,
      Supervisor::Options{cli::media_program(), options_.file.parent_path(), options_.agent_socket, options_.words,
                          options_.last_good.string() + ".takes", std::bind_front(&ShowHolds::last_run_of, &holds_)});
  while (phase_ == Phase::running) {
    if (std::exchange(must_load_, false)) load();
    tend();
  }
  const MachineTime stopped_at = host_->now();
  std::vector<TaskReport> cut_short = supervisor_->stop();
  while (phase_ == Phase::finishing && !supervisor_->is_idle()) tend();
  report_.process.goodbye = supervisor_->is_idle();
  report_.tasks = supervisor_->report();
  std::erase_if(report_.tasks, [&](const TaskReport& task) {
    return std::ranges::count(cut_short, task.name, &TaskReport::name) > 0;
  });
  for (TaskReport& recording : cut_short) recording.since = host_->now() - stopped_at;
  std::ranges::copy(cut_short, std::back_inserter(report_.tasks));
  report_.roll = {};
  supervisor_.reset();
  if (follower_) send_report();
  host_->run_until(MachineTime::min());
  finished_ = true;
}

void ShowRunner::follow(const std::vector<Task>& tasks) {
  supervisor_->follow(tasks);
  const std::scoped_lock lock(names_mutex_);
  std::ranges::transform(tasks, std::back_inserter(new_names_.emplace()), &Task::name);
  piped_tracks_.clear();
  for (const Task& task : tasks) {
    if (!task.keeps_its_pipe()) continue;
    piped_tracks_.insert(piped_tracks_.end(), {task.name, task.name + ".audio"});
    for (size_t track = 2; track < media::kMaxTracks; ++track)
      piped_tracks_.push_back(fmt::format("{}.audio{}", task.name, track));
  }
}

std::vector<std::string> ShowRunner::tracks_with_kept_pipes() {
  const std::scoped_lock lock(names_mutex_);
  return piped_tracks_;
}

std::optional<std::vector<std::string>> ShowRunner::take_new_names() {
  const std::scoped_lock lock(names_mutex_);
  return std::exchange(new_names_, std::nullopt);
}

void ShowRunner::tend() {
  supervisor_->hold_back_recordings(holds_.is_handing_over());
  supervisor_->tend();
  const MachineTime now = host_->now();
  if (follower_) {
    follower_->maintain(now);
    if (follower_->in_touch()) holds_.maintain(follower_->view());  // an old view would misdate them
  }
  if (follower_ && follower_->in_touch() && now >= next_report_) {
    next_report_ = now + kReportInterval;
    report_.tasks = supervisor_->report();
    send_report();
  }
  host_->run_until(now + Supervisor::kTendInterval);
}

void ShowRunner::send_report() {
  ++report_.number;
  report_.process.uptime = host_->now() - began_;
  follower_->report(report_);
}

void ShowRunner::load() {
  if (!follower_ && options_.may_be_absent && says_nothing(options_.file)) {
    take_over_recordings();
    follow({});  // an earlier show may have left recordings to finish
    std::error_code usually_absent;
    if (fs::remove(options_.last_good, usually_absent) || !supervisor_->report().empty()) begin_reporting();
    return;
  }
  if (!follower_) begin_reporting();
  const Result<Plan> plan = ask_for_plan().and_then(
      [&](const Plan& next) { return supervisor_->check_recordings_go_on(share_of(next)).map([&] { return next; }); });
  if (phase_ != Phase::running) return;
  if (plan) {
    report_.problem.clear();
    adopt(*plan);
    const Result<> saved = make_private_folder(options_.last_good.parent_path()).and_then([&] {
      return write_private_file(options_.last_good, text_of(wire::encode(*plan)), IfExists::replace);
    });
    if (!saved) host_->log(Severity::warning, "cannot keep a copy of the show: " + saved.error());
    return;
  }
  if (const std::optional<Plan> old = has_plan_ ? std::nullopt : last_good_plan()) adopt(*old);
  report_.problem = fmt::format("{}; it runs {}", plan.error(), has_plan_ ? "the last good file" : "none of the show");
  host_->log(Severity::error, report_.problem);
}

std::optional<Plan> ShowRunner::last_good_plan() const {
  const Result<std::string> kept = read_private_file(options_.last_good);
  return kept ? wire::decode<Plan>(bytes_of(*kept)) : std::nullopt;
}

bool ShowRunner::folder_is_there(const Task& recording) const {
  std::error_code counts_as_gone;
  return fs::exists(options_.file.parent_path() / recording.place / "record.state", counts_as_gone);
}

// One that never began is only in the last plan.
void ShowRunner::take_over_recordings() {
  const Plan last = last_good_plan().value_or(Plan{});
  holds_.succeed(supervisor_->unfinished());
  holds_.succeed(share_of(last));
  all_tasks_ = last.tasks;
}

void ShowRunner::begin_reporting() {
  follower_.emplace(*host_, options_.nodes, Hello{.name = options_.machine, .instance = report_.instance}, [] {});
}

std::vector<Task> ShowRunner::share_of(const Plan& plan) const {
  std::vector<Task> tasks;
  std::ranges::copy_if(plan.tasks, std::back_inserter(tasks), [this](const Task& task) {
    return task.machine == options_.machine && task.runner == options_.runner;
  });
  return tasks;
}

// Only framealign-media knows its commands' options. The tasks are tended while it reads the file.
Result<Plan> ShowRunner::ask_for_plan() {
  const Descriptor answer(::memfd_create("plan", MFD_CLOEXEC));
  if (!answer) return failure("{}", errno_text());
  const std::string prefix = fmt::format("framealign {}: ", cli::kShowCommand.name);
  std::string complaint;
  const auto planner = Child::start(
      *host_, {.arguments = {cli::media_program(), std::string(cli::kShowCommand.name), "--plan", options_.file},
               .output = answer.get(),
               .on_line = [&](std::string_view line) {
                 complaint += line.substr(line.starts_with(prefix) ? prefix.size() : 0);
               }});
  if (!planner) return tl::unexpected(planner.error());
  const MachineTime deadline = host_->now() + kTimeToPlan;
  std::optional<Child::Ending> ending;
  while (!(ending = (*planner)->ending()) && phase_ == Phase::running && host_->now() < deadline) tend();
  const bool succeeded = ending && !ending->by_signal && ending->number == 0;
  if (!succeeded && !complaint.empty()) return failure("{}", complaint);
  const std::optional<Plan> plan = succeeded ? read_plan(answer) : std::nullopt;
  if (!plan) return failure("{} could not be read", options_.file.string());
  return *plan;
}

// Nodes hide such cameras from a pattern. One that is asked for by name is refused, and status says so.
void ShowRunner::name_uncovered_cameras(const Plan& plan, Task& task) const {
  constexpr std::string_view kKeyOption = "--key=";
  fs::path file = options_.host.key_file;
  for (const std::string& word : task.words) {
    if (word.starts_with(kKeyOption)) file = options_.file.parent_path() / word.substr(kKeyOption.size());
  }
  const Result<Key> key = Key::load(file);
  if (!key) return;  // the cluster has none, or the recorder will say why
  std::ranges::copy(uncovered_cameras(plan, task, key->grant.identity), std::back_inserter(task.words));
}

void ShowRunner::adopt(const Plan& plan) {
  std::vector<Task> tasks = share_of(plan);
  for (Task& task : tasks | std::views::filter(is_recording)) {
    name_uncovered_cameras(plan, task);
    task.words.insert(task.words.begin(), fmt::format("--hold={}", hold_id_of(task)));
  }
  report_.roll = plan.roll();
  report_.digest = 0;
  for (const ShowPart& part : report_.roll.parts) {
    if (part.machine == options_.machine && part.runner == options_.runner) report_.digest = part.digest;
  }
  host_->log(tasks.empty() && !plan.tasks.empty() ? Severity::warning : Severity::info,
             fmt::format("this machine is called {}, and has {} {}{} in {}", options_.machine, tasks.size(),
                         block_name(options_.runner), tasks.size() == 1 ? "" : "s", options_.file.string()));
  if (!has_plan_) take_over_recordings();
  if (options_.runner == Runner::gateway)
    holds_.follow_moves(std::exchange(all_tasks_, plan.tasks), plan.tasks, options_.machine);
  holds_.follow(tasks);
  follow(tasks);
  has_plan_ = true;
}

}  // namespace framealign::show
