#include "testbed/sim/recording/show_editor.h"

namespace framealign::sim {
namespace {

constexpr Duration kLongestFinish = 30s;
constexpr Duration kTimeToKeepClosures = 3s;  // as `finish` has
constexpr Duration kTimeToTakeOn = 3s;        // a gateway that dies sooner may have told nobody of a new camera
constexpr Duration kUpsetOfALastingEvent = 10s;

}  // namespace

ShowEditor::ShowEditor(const Plan& plan, SimStage& stage, Host& host, TrueTime capture_start)
    : plan_(plan),
      stage_(stage),
      host_(host),
      start_(capture_start),
      file_(plan),
      edits_(plan.scenario.edits),
      has_the_file_(plan.recordings.size(), true),
      calm_since_(plan.recordings.size()) {
  std::ranges::stable_sort(edits_, {}, &EditBlock::at_s);
  for (const RecordingPlan& machine : plan.recordings) gateway(machine.index).install(file_.plan());
  host_.log(Severity::info, "the show file is " + file_.text());
}

GatewayMachine& ShowEditor::gateway(uint32_t machine) {
  return dynamic_cast<GatewayMachine&>(stage_.recording(machine));
}

void ShowEditor::note_event(const EventInfo& info) {
  const Target& target = info.event.target;
  const TrueTime end = info.until == checking::kNever ? info.from + kUpsetOfALastingEvent : info.until;
  for (uint32_t machine = 0; machine < calm_since_.size(); ++machine) {
    if (target.kind == TargetKind::node || (target.kind == TargetKind::recording && target.first == machine))
      calm_since_[machine] = std::max(calm_since_[machine], end);
  }
}

void ShowEditor::note_what_is_taken_on() {
  const bool has_conductor =
      std::ranges::any_of(plan_.nodes, [this](const NodePlan& node) { return stage_.standing(node.index).leading; });
  for (uint32_t machine = 0; machine < calm_since_.size(); ++machine) {
    if (!has_conductor || std::ranges::count(stopped_, machine) > 0)
      calm_since_[machine] = std::max(calm_since_[machine], stage_.now());
    const TrueTime since = std::max(calm_since_[machine], gateway(machine).read_at());
    if (has_the_file_[machine] && since <= stage_.now() - kTimeToTakeOn) file_.note_taken_on(machine, since);
  }
}

void ShowEditor::look() {
  while (!chores_.empty() && chores_.begin()->first <= stage_.now()) chores_.extract(chores_.begin()).mapped()();
  note_what_is_taken_on();
  if (next_ == edits_.size()) return;
  const Duration waited = stage_.now() - phase_began_;
  switch (phase_) {
    case Phase::waiting:
      if (stage_.now() >= start_ + from_seconds(edit().at_s)) begin();
      return;
    case Phase::finishing:
      return await_safe();
    case Phase::closing:
      if (inquiry_->closures_are_kept() || waited > kTimeToKeepClosures) stop_gateways();
      return;
    case Phase::stopping:
      if (!std::ranges::all_of(stopped_, [this](uint32_t machine) { return gateway(machine).has_ended(); })) return;
      apply();
      return enter(Phase::stopped);
    case Phase::stopped:
      if (waited >= from_seconds(edit().stopped_s.value_or(0))) end_edit();
  }
}

void ShowEditor::enter(Phase phase) {
  phase_ = phase;
  phase_began_ = stage_.now();
}

void ShowEditor::begin() {
  if (edit().after_safe) {
    inquiry_ = std::make_unique<FinishInquiry>(host_, stage_.nodes_to_call(), FinishTerms{});
    return enter(Phase::finishing);
  }
  if (edit().stopped_s) {
    stopped_ = {file_.output_of(edit()).machine};
    return stop_gateways();
  }
  apply();
  end_edit();
}

void ShowEditor::await_safe() {
  if (inquiry_->verdict().safety == Safety::safe) {
    host_.log(Severity::info, "`finish` says safe, so the day ends");
    host_.count("show_day_ended");
    inquiry_->publish_closures();
    file_.end_all(phase_began_);
    for (const RecordingPlan& machine : plan_.recordings) stopped_.push_back(machine.index);
    enter(Phase::closing);
  } else if (stage_.now() - phase_began_ > kLongestFinish) {
    host_.log(Severity::info, "`finish` has not said safe, so the day goes on");
    end_edit();
  }
}

void ShowEditor::stop_gateways() {
  inquiry_.reset();
  for (const uint32_t machine : stopped_) {
    host_.log(Severity::info, fmt::format("{} {}", edit().pulls_power ? "pulls the power of" : "stops the gateway of",
                                          plan_.recordings[machine].name));
    edit().pulls_power ? gateway(machine).pull_power() : gateway(machine).stop();
  }
  enter(Phase::stopping);
}

void ShowEditor::apply() {
  const ShowFile::Output before = file_.output_of(edit());
  RecordDisk& disk = gateway(before.machine).disk();
  if (edit().folder != FolderFate::kept) {
    host_.log(Severity::info, fmt::format("{} is {}", before.to, kFolderFateNames.at(size_t(edit().folder))));
    disk.befall(before.to, edit().folder);
  }
  if (edit().folder_for_s) {
    chores_.emplace(stage_.now() + from_seconds(*edit().folder_for_s), [this, &disk, path = before.to] {
      host_.log(Severity::info, path + " is mended");
      disk.befall(path, FolderFate::kept);
    });
  }
  if (edit().kind == EditKind::nothing && !edit().new_folder) return;
  file_.edit(edit(), stage_.now());
  host_.log(Severity::info, "the show file is " + file_.text());
  for (uint32_t machine = 0; machine < has_the_file_.size(); ++machine) {
    const auto install = [this, machine] {
      if (!has_the_file_[machine]) gateway(machine).install(file_.plan());
      has_the_file_[machine] = true;
    };
    has_the_file_[machine] = false;
    if (machine == before.machine || edit().late_s == 0) {
      install();
    } else {
      chores_.emplace(stage_.now() + from_seconds(edit().late_s), install);
    }
  }
}

void ShowEditor::end_edit() {
  inquiry_.reset();
  for (const uint32_t machine : std::exchange(stopped_, {})) {
    host_.log(Severity::info, "starts the gateway of " + plan_.recordings[machine].name);
    gateway(machine).switch_on();
  }
  ++next_;
  enter(Phase::waiting);
}

void ShowEditor::mend_folders_in_use() {
  for (const ShowFile::Output& output : file_.outputs())
    gateway(output.machine).disk().befall(output.to, FolderFate::kept);
}

void ShowEditor::mend_old_folders() {
  if (!file_.has_dropped_any()) return;
  host_.log(Severity::info, "mends every disk, and brings back the folders");
  for (const RecordingPlan& machine : plan_.recordings) gateway(machine.index).disk().mend_all();
}

}  // namespace framealign::sim
