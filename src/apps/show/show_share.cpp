#include "apps/show/show_share.h"

#include <ranges>

namespace framealign::show {
namespace {

namespace fs = std::filesystem;

constexpr Duration kReportInterval = 1s;

void name_its_hold(Task& recording) {
  recording.words.insert(recording.words.begin(), fmt::format("--hold={}", hold_id_of(recording)));
}

}  // namespace

ShowShare::ShowShare(Shell& shell, Options options, fs::path program, OnShare on_share)
    : shell_(shell),
      host_(shell.host()),
      options_(std::move(options)),
      on_share_(std::move(on_share)),
      report_{.name = options_.machine, .instance = host_.random(), .runner = options_.runner} {
  supervisor_.emplace(shell, holds_,
                      Supervisor::Options{std::move(program), options_.file.parent_path(), options_.agent_socket,
                                          options_.words, options_.last_good.string() + ".takes"});
  supervisor_->adopt(options_.kept);
}

KeptShow ShowShare::keep() {
  KeptShow kept = supervisor_->keep();
  supervisor_.reset();
  return kept;
}

void ShowShare::stop() {
  stopped_at_ = host_.now();
  waiting_share_.reset();
  cut_short_ = supervisor_->stop();
}

void ShowShare::say_goodbye() {
  report_.process.goodbye = supervisor_->is_idle();
  report_.tasks = supervisor_->report();
  std::erase_if(report_.tasks, [&](const TaskReport& task) {
    return std::ranges::count(cut_short_, task.name, &TaskReport::name) > 0;
  });
  for (TaskReport& recording : cut_short_) recording.since = host_.now() - stopped_at_;
  std::ranges::copy(cut_short_, std::back_inserter(report_.tasks));
  report_.roll = {};
  supervisor_.reset();
  if (follower_) send_report();
}

void ShowShare::follow(const Plan& share) {
  on_share_(share);
  supervisor_->follow(share.tasks);
}

// A recorder must not drop a camera before something lasting says who is owed it from then on.
bool ShowShare::keep_wishes() {
  if (!has_taken_over_) return true;
  const bool are_saved = wish_file_.save(holds_.wishes());
  holds_.note_wishes_last(are_saved);
  return are_saved || holds_.has_told_the_nodes();
}

void ShowShare::tend_holds(const View& view) {
  holds_.maintain(view);
  for (LastWord& word : holds_.take_last_words()) last_words_.keep(std::move(word));
  last_words_.maintain(view);
}

void ShowShare::tend() {
  if (keep_wishes() && waiting_share_) follow(*std::exchange(waiting_share_, std::nullopt));
  supervisor_->tend();
  const MachineTime now = host_.now();
  if (follower_) {
    follower_->maintain(now);
    if (follower_->in_touch()) tend_holds(follower_->view());  // an old view would misdate them
  }
  if (follower_ && follower_->in_touch() && now >= next_report_) {
    next_report_ = now + kReportInterval;
    report_.tasks = supervisor_->report();
    send_report();
  }
}

void ShowShare::send_report() {
  ++report_.number;
  report_.process.uptime = host_.now() - began_;
  follower_->report(report_);
}

void ShowShare::load_nothing() {
  take_over_recordings();
  holds_.follow({}, {});
  follow({});  // an earlier show may have left recordings to finish
  if (shell_.remove(options_.last_good) || !supervisor_->report().empty()) begin_reporting();
}

void ShowShare::load(const Result<Plan>& planned) {
  const Result<Plan> plan = planned.and_then(
      [&](const Plan& next) { return supervisor_->check_recordings_go_on(share_of(next)).map([&] { return next; }); });
  if (plan) {
    report_.problem.clear();
    adopt(*plan);
    if (const Result<> saved = shell_.write(options_.last_good, text_of(wire::encode(*plan))); !saved)
      host_.log(Severity::warning, "cannot keep a copy of the show: " + saved.error());
    return;
  }
  if (const std::optional<Plan> old = has_plan_ ? std::nullopt : last_good_plan()) adopt(*old);
  report_.problem = fmt::format("{}; it runs {}", plan.error(), has_plan_ ? "the last good file" : "none of the show");
  host_.log(Severity::error, report_.problem);
}

std::optional<Plan> ShowShare::last_good_plan() const {
  const Result<std::string> kept = shell_.read(options_.last_good);
  return kept ? wire::decode<Plan>(bytes_of(*kept)) : std::nullopt;
}

// One that never began is only in the last plan.
void ShowShare::take_over_recordings() {
  if (options_.runner != Runner::gateway) return;
  const Plan last = last_good_plan().value_or(Plan{});
  holds_.recall(last.tasks);
  std::vector<Task> share = share_of(last);
  for (Task& task : share | std::views::filter(is_recording)) name_its_hold(task);
  std::vector<RecordingsWishes> wished = wish_file_.load();
  std::ranges::transform(wished, std::back_inserter(share), &RecordingsWishes::recording);
  supervisor_->succeed(share);
  for (RecordingsWishes& each : wished) holds_.restore(std::move(each));
  last_words_.load();
  has_taken_over_ = true;
}

void ShowShare::begin_reporting() {
  if (!follower_)
    follower_.emplace(host_, options_.nodes, Hello{.name = options_.machine, .instance = report_.instance}, [] {});
}

std::vector<Task> ShowShare::share_of(const Plan& plan) const {
  std::vector<Task> tasks;
  std::ranges::copy_if(plan.tasks, std::back_inserter(tasks), [this](const Task& task) {
    return task.machine == options_.machine && task.runner == options_.runner;
  });
  return tasks;
}

// Nodes hide such cameras from a pattern. One that is asked for by name is refused, and status says so.
void ShowShare::name_uncovered_cameras(const Plan& plan, Task& task) const {
  constexpr std::string_view kKeyOption = "--key=";
  fs::path file = options_.host.key_file;
  for (const std::string& word : task.words) {
    if (word.starts_with(kKeyOption)) file = options_.file.parent_path() / word.substr(kKeyOption.size());
  }
  const Result<Key> key = Key::load(file);
  if (!key) return;  // the cluster has none, or the recorder will say why
  std::ranges::copy(uncovered_cameras(plan, task, key->grant.identity), std::back_inserter(task.words));
}

void ShowShare::adopt(const Plan& plan) {
  std::vector<Task> tasks = share_of(plan);
  for (Task& task : tasks | std::views::filter(is_recording)) {
    name_uncovered_cameras(plan, task);
    name_its_hold(task);
  }
  report_.roll = plan.roll();
  report_.digest = 0;
  for (const ShowPart& part : report_.roll.parts) {
    if (part.machine == options_.machine && part.runner == options_.runner) report_.digest = part.digest;
  }
  host_.log(tasks.empty() && !plan.tasks.empty() ? Severity::warning : Severity::info,
            fmt::format("this machine is called {}, and has {} {}{} in {}", options_.machine, tasks.size(),
                        block_name(options_.runner), tasks.size() == 1 ? "" : "s", options_.file.string()));
  if (!has_plan_) take_over_recordings();
  for (const Task& task : tasks | std::views::filter(is_recording)) last_words_.forget(hold_id_of(task));
  if (options_.runner == Runner::gateway) holds_.follow(tasks, plan.tasks);
  waiting_share_ = {.tasks = tasks, .standbys = plan.standbys};
  if (keep_wishes() || !has_plan_) follow(*std::exchange(waiting_share_, std::nullopt));
  has_plan_ = true;
}

}  // namespace framealign::show
