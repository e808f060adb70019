#include "testbed/sim/recording/show_file.h"

#include <fmt/ranges.h>

#include "apps/cli/media_subcommands.h"
#include "base/core/track_name.h"

namespace framealign::sim {
namespace {

constexpr Duration kEdgeDoubt = 100ms;  // a recorder's clock is coarse

const std::string& nth_of(const std::set<std::string>& names, uint32_t number) {
  return *std::next(names.begin(), static_cast<ptrdiff_t>(number % names.size()));
}

// As the planner makes it, which needs the program that has libav.
show::Task task_of(const ShowFile::Output& output, const std::string& machine) {
  show::Task task{output.name, machine, Runner::gateway, std::string(cli::kRecordCommand.name)};
  if (output.no_audio) task.words.emplace_back("--no-audio");
  if (output.rewind > 0s) task.words.push_back(fmt::format("--rewind-s={}", to_seconds(output.rewind)));
  task.words.push_back("--to=" + output.to);
  task.fixed_words = task.words;
  task.words.insert(task.words.end(), {"--name=" + output.name, "--"});
  if (output.by_pattern) {
    task.words.emplace_back("camera-*");
  } else {
    task.words.insert(task.words.end(), output.cameras.begin(), output.cameras.end());
  }
  task.place = output.to;
  return task;
}

}  // namespace

ShowFile::ShowFile(const Plan& plan) : plan_(plan), ended_(plan.cameras.size()) {
  for (const CameraPlan& camera : plan.cameras) pictures_.insert(camera_of(camera.name));
  for (const RecordingPlan& planned : plan.recordings) {
    Output& output = outputs_.emplace_back(Output{fresh_name("iso"), planned.index, fresh_name("folder")});
    for (const uint32_t camera : planned.cameras) output.cameras.insert(camera_of(plan.cameras[camera].name));
    output.by_pattern = planned.by_pattern;
    output.rewind = planned.rewind;
    output.off = planned.is_off;
  }
}

bool ShowFile::wants(const Output& output, uint32_t camera) const {
  const std::string& name = plan_.cameras[camera].name;
  return !output.off && output.cameras.contains(camera_of(name)) && (!output.no_audio || camera_of(name) == name);
}

void ShowFile::edit(const EditBlock& edit, TrueTime now) {
  ++edits_;
  const size_t place = edit.output % outputs_.size();
  if (edit.new_folder || edit.kind == EditKind::no_audio) outputs_[place].to = fresh_name("folder");
  change(place, edit);
  for (Output& output : outputs_) {
    for (const auto& [camera, since] : std::exchange(output.owed_since, {})) {
      if (wants(output, camera)) {
        output.owed_since.emplace(camera, since);
      } else if (since < now - kEdgeDoubt) {
        ended_[camera].add({since, now - kEdgeDoubt});
      }
    }
  }
  const bool drops = edit.kind == EditKind::drop_camera || edit.kind == EditKind::no_audio ||
                     edit.kind == EditKind::off || edit.kind == EditKind::merge;
  has_dropped_any_ |= drops && !edit.after_safe;
}

void ShowFile::change(size_t place, const EditBlock& edit) {
  Output& output = outputs_[place];
  switch (edit.kind) {
    case EditKind::nothing:
      return;
    case EditKind::drop_camera:
      if (output.cameras.size() == 1) return;
      output.cameras.erase(std::string(nth_of(output.cameras, edit.camera)));
      output.by_pattern = false;
      return;
    case EditKind::add_camera: {
      std::set<std::string> others;
      std::ranges::set_difference(pictures_, output.cameras, std::inserter(others, others.end()));
      if (!others.empty()) output.cameras.insert(nth_of(others, edit.camera));
      return;
    }
    case EditKind::no_audio:
      output.no_audio = !output.no_audio;
      return;
    case EditKind::off:
      output.off = !output.off;
      return;
    case EditKind::rename:
      output.name = fresh_name("iso");
      return;
    case EditKind::move:
      output.machine = (output.machine + 1) % static_cast<uint32_t>(plan_.recordings.size());
      return;
    case EditKind::split: {
      if (output.cameras.size() == 1) return;
      output.by_pattern = false;
      Output part = output;
      part.name = fresh_name("iso");
      part.to = fresh_name("folder");
      part.cameras = {nth_of(output.cameras, edit.camera)};
      output.cameras.erase(*part.cameras.begin());
      return outputs_.push_back(std::move(part));
    }
    case EditKind::merge: {
      if (outputs_.size() == 1) return;
      const auto other = outputs_.begin() + static_cast<ptrdiff_t>((place + 1) % outputs_.size());
      output.cameras.merge(other->cameras);
      for (const auto& [camera, since] : other->owed_since) {
        TrueTime& own = output.owed_since.try_emplace(camera, since).first->second;
        own = std::min(own, since);
      }
      outputs_.erase(other);
    }
  }
}

show::Plan ShowFile::plan() const {
  show::Plan plan{.modified = WallTime(edits_ * 1s)};
  for (const CameraPlan& camera : plan_.cameras) {
    if (pictures_.contains(camera.name)) plan.tasks.push_back({camera.name, plan_.machines[camera.machine].name});
  }
  for (const Output& output : outputs_) {
    if (!output.off) plan.tasks.push_back(task_of(output, plan_.recordings[output.machine].name));
  }
  return plan;
}

std::string ShowFile::text() const {
  std::vector<std::string> lines;
  for (const show::Task& task : plan().tasks) {
    if (is_recording(task)) lines.push_back(fmt::format("{}: {}", task.machine, fmt::join(task.words, " ")));
  }
  return fmt::format("{}", fmt::join(lines, "; "));
}

void ShowFile::note_taken_on(uint32_t machine, TrueTime since) {
  for (Output& output : outputs_) {
    for (const CameraPlan& camera : plan_.cameras) {
      if (output.machine == machine && wants(output, camera.index))
        output.owed_since.try_emplace(camera.index, since + kEdgeDoubt);
    }
  }
}

void ShowFile::end_all(TrueTime end) {
  for (Output& output : outputs_) {
    for (const auto& [camera, since] : std::exchange(output.owed_since, {})) {
      if (since < end) ended_[camera].add({since, end});
    }
  }
}

std::vector<checking::Spans> ShowFile::owed() const {
  std::vector<checking::Spans> owed = ended_;
  for (const Output& output : outputs_) {
    for (const auto& [camera, since] : output.owed_since) owed[camera].add({since, checking::kNever});
  }
  return owed;
}

}  // namespace framealign::sim
