#include "apps/show/show_holds.h"

#include <algorithm>
#include <ranges>

namespace framealign::show {
namespace {

std::vector<std::string> cameras_of(const Task& task) {
  const bool has_sound = std::ranges::count(task.words, "--no-audio") == 0;
  std::vector<std::string> cameras;
  const std::ranges::subrange rest(std::ranges::find(task.words, "--"), task.words.end());
  for (const std::string& camera : rest | std::views::drop(1)) {
    cameras.push_back(camera);
    if (has_sound) cameras.push_back(camera + ".audio*");
  }
  return cameras;
}

Duration rewind_of(const Task& task) {
  constexpr std::string_view kOption = "--rewind-s=";
  const auto word =
      std::ranges::find_if(task.words, [&](const std::string& each) { return each.starts_with(kOption); });
  return word != task.words.end() ? from_seconds(std::strtod(word->c_str() + kOption.size(), nullptr)) : 0ns;
}

}  // namespace

void ShowHolds::follow(const std::vector<Task>& tasks) {
  std::map<HoldId, const Task*> wanted;
  for (const Task& task : tasks | std::views::filter(is_recording)) wanted[hold_id_of(task)] = &task;
  for (auto& [id, recording] : recordings_) {
    if (!wanted.contains(id) && recording.stage != Stage::withdrawing) enter(recording, Stage::withdrawing);
  }
  for (const auto& [id, task] : wanted) {
    const auto [place, is_new] = recordings_.try_emplace(id, Recording{*task, host_.now()});
    Recording& recording = place->second;
    if (recording.stage == Stage::withdrawing) recording.asked_at = host_.now();
    if (is_new || recording.stage == Stage::withdrawing || recording.task.words != task->words) {
      recording.task = *task;
      enter(recording, Stage::registering);
    }
  }
}

void ShowHolds::enter(Recording& recording, Stage stage) {
  recording.stage = stage;
  recording.has_spoken = false;
  recording.keeper = stage == Stage::registered
                         ? nullptr
                         : std::make_unique<HoldKeeper>(host_, hold_id_of(recording.task), recording.task.name);
}

void ShowHolds::maintain(const View& view) {
  for (Recording& recording : recordings_ | std::views::values) {
    if (recording.keeper) recording.keeper->maintain(view);
  }
  for (auto next = recordings_.begin(); next != recordings_.end();)
    next = advance(next->second) ? std::next(next) : recordings_.erase(next);
}

// Returns whether it is still of interest.
bool ShowHolds::advance(Recording& recording) {
  const HoldKeeper* keeper = recording.keeper.get();
  if (keeper == nullptr || !keeper->knows_earlier_word() || !keeper->cluster_time_at(recording.asked_at)) return true;
  const bool is_leaving = recording.stage == Stage::withdrawing;
  if (!recording.has_spoken) {
    // One that is mended by a new folder takes over the start of the one that it replaces.
    if (!is_leaving && is_withdrawing(recording.task.name)) return true;
    is_leaving ? withdraw_hold(recording) : register_hold(recording);
  }
  if (const std::string refusal = keeper->refusal(); !refusal.empty()) {
    host_.log(Severity::error, fmt::format("the nodes keep nothing for {}: {}", recording.task.name, refusal));
  } else if (recording.has_spoken && !keeper->is_stored()) {
    return true;
  }
  enter(recording, Stage::registered);
  return !is_leaving;
}

bool ShowHolds::is_withdrawing(const std::string& name) const {
  return std::ranges::any_of(recordings_ | std::views::values, [&](const Recording& each) {
    return each.stage == Stage::withdrawing && !each.has_spoken && each.task.name == name;
  });
}

void ShowHolds::register_hold(Recording& recording) {
  const std::optional<Hold>& earlier = recording.keeper->earlier_word();
  if (earlier && earlier->state == HoldState::recording) return;
  const ClusterTime asked_at = recording.keeper->cluster_time_at(recording.asked_at).value_or(ClusterTime{});
  ClusterTime from = std::max(asked_at - rewind_of(recording.task), ClusterTime{});
  if (earlier && earlier->state == HoldState::expected) from = std::min(from, earlier->from);
  from = std::min(from, std::exchange(recording.inherited_start, std::nullopt).value_or(from));
  recording.keeper->publish({.cameras = cameras_of(recording.task), .from = from, .state = HoldState::expected});
  recording.has_spoken = true;
}

// A recording that has begun ends its own hold.
void ShowHolds::withdraw_hold(Recording& recording) {
  const std::optional<Hold>& earlier = recording.keeper->earlier_word();
  if (!earlier || earlier->state != HoldState::expected) return;
  for (Recording& other : recordings_ | std::views::values) {
    if (other.stage == Stage::registering && other.task.name == recording.task.name)
      other.inherited_start = earlier->from;
  }
  recording.keeper->publish({.from = earlier->from, .state = HoldState::released});
  recording.has_spoken = true;
}

}  // namespace framealign::show
