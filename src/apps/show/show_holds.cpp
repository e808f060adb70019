#include "apps/show/show_holds.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace framealign::show {
namespace {

bool has_sound(const Task& task) { return std::ranges::count(task.words, "--no-audio") == 0; }

Duration rewind_of(const Task& task) {
  constexpr std::string_view kOption = "--rewind-s=";
  const auto word =
      std::ranges::find_if(task.words, [&](const std::string& each) { return each.starts_with(kOption); });
  return word != task.words.end() ? from_seconds(std::strtod(word->c_str() + kOption.size(), nullptr)) : 0ns;
}

std::vector<Task> recordings_only_in(std::vector<Task> tasks, const std::vector<Task>& others) {
  std::set<HoldId> ids;
  for (const Task& task : others | std::views::filter(is_recording)) ids.insert(hold_id_of(task));
  std::erase_if(tasks, [&](const Task& task) { return !is_recording(task) || ids.contains(hold_id_of(task)); });
  return tasks;
}

}  // namespace

void ShowHolds::succeed(const std::vector<Task>& recordings) {
  for (const Task& task : recordings) {
    const auto [place, is_new] = recordings_.try_emplace(
        hold_id_of(task), Recording{.task = task, .asked_at = host_.now(), .is_left_over = true});
    if (is_new) enter(place->second, Stage::withdrawing);
  }
}

void ShowHolds::follow_moves(const std::vector<Task>& before, const std::vector<Task>& after,
                             const std::string& machine) {
  const std::vector<Task> come = recordings_only_in(after, before);
  for (const Task& gone : recordings_only_in(before, after)) {
    const auto replaces_it = [&](const Task& task) { return replaces(task, gone); };
    const bool comes_here =
        std::ranges::any_of(come, [&](const Task& task) { return task.machine == machine && replaces_it(task); });
    if (comes_here && gone.machine != machine) succeed({gone});
    const auto heir = std::ranges::find_if(come, replaces_it);
    if (comes_here || gone.machine != machine || heir == come.end()) continue;
    Recording elsewhere{.task = *heir, .asked_at = host_.now(), .is_elsewhere = true};
    enter(recordings_[hold_id_of(*heir)] = std::move(elsewhere), Stage::registering);
  }
}

bool ShowHolds::is_handing_over() const {
  return std::ranges::any_of(recordings_ | std::views::values, [this](const Recording& each) {
    return each.is_left_over ||
           (each.stage == Stage::registering && (each.inherited_start || awaits_predecessor(each)));
  });
}

void ShowHolds::follow(const std::vector<Task>& tasks) {
  std::map<HoldId, const Task*> wanted;
  for (const Task& task : tasks | std::views::filter(is_recording)) wanted[hold_id_of(task)] = &task;
  for (auto& [id, recording] : recordings_) {
    if (!wanted.contains(id) && !recording.is_elsewhere && recording.stage != Stage::withdrawing)
      enter(recording, Stage::withdrawing);
  }
  for (const auto& [id, task] : wanted) {
    const auto [place, is_new] = recordings_.try_emplace(id, Recording{*task, host_.now()});
    Recording& recording = place->second;
    if (recording.stage == Stage::withdrawing) recording.asked_at = host_.now();
    if (is_new || recording.stage == Stage::withdrawing || recording.task.words != task->words) {
      recording.task = *task;
      recording.is_left_over = false;
      enter(recording, Stage::registering);
    }
  }
}

void ShowHolds::enter(Recording& recording, Stage stage) {
  recording.stage = stage;
  recording.has_spoken = recording.has_handed_over = false;
  recording.keeper = stage == Stage::registered
                         ? nullptr
                         : std::make_unique<HoldKeeper>(host_, hold_id_of(recording.task), recording.task.name);
}

void ShowHolds::maintain(const View& view) {
  for (auto next = added_.begin(); next != added_.end();)
    next = next->second.maintain(view) ? std::next(next) : added_.erase(next);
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
    if (!is_leaving && awaits_predecessor(recording)) return true;
    if (is_leaving && !hand_over(recording)) return true;
    is_leaving ? withdraw_hold(recording) : register_hold(recording);
  }
  if (const std::string refusal = keeper->refusal(); !refusal.empty()) {
    host_.log(Severity::error, fmt::format("the nodes keep nothing for {}: {}", recording.task.name, refusal));
  } else if (recording.has_spoken && !keeper->is_stored()) {
    return true;
  }
  enter(recording, Stage::registered);
  recording.inherited_start.reset();
  return !is_leaving && !recording.is_elsewhere;
}

bool ShowHolds::awaits_predecessor(const Recording& recording) const {
  return std::ranges::any_of(recordings_ | std::views::values, [&](const Recording& each) {
    return each.stage == Stage::withdrawing && !each.has_handed_over && replaces(recording.task, each.task);
  });
}

void ShowHolds::register_hold(Recording& recording) {
  const std::optional<Hold>& earlier = recording.keeper->earlier_word();
  const Task& task = recording.task;
  if (recording.is_elsewhere && !recording.inherited_start) return;
  if (earlier && earlier->state == HoldState::recording) {
    if (recording.is_elsewhere) return note_successor_began(task, earlier->from);
    added_.erase(earlier->id);
    added_.try_emplace(earlier->id, host_, earlier->id, task.name, cameras_of(task), has_sound(task));
    return;
  }
  const ClusterTime asked_at = recording.keeper->cluster_time_at(recording.asked_at).value_or(ClusterTime{});
  ClusterTime from = std::max(asked_at - rewind_of(recording.task), ClusterTime{});
  if (earlier && earlier->state == HoldState::expected) from = std::min(from, earlier->from);
  from = std::min(from, recording.inherited_start.value_or(from));
  recording.keeper->publish({.cameras = has_sound(task) ? with_their_sound(cameras_of(task)) : cameras_of(task),
                             .from = from,
                             .state = HoldState::expected});
  recording.has_spoken = true;
}

// True once its successors have their starts.
bool ShowHolds::hand_over(Recording& former) {
  const Hold word = former.keeper->earlier_word().value_or(Hold{.state = HoldState::released});
  ClusterTime start = word.state == HoldState::expected ? word.from : ClusterTime::max();
  if (former.is_left_over && word.is_open() && word.to == Hold::kOpenEnded && word.written_through != ClusterTime{})
    start = word.written_through;
  former.has_handed_over = true;
  bool is_done = true;
  for (Recording& other : recordings_ | std::views::values) {
    if (start == ClusterTime::max() || other.stage != Stage::registering || !replaces(other.task, former.task))
      continue;
    other.inherited_start = std::min(start, other.inherited_start.value_or(start));
    is_done = false;
  }
  return is_done;
}

void ShowHolds::note_successor_began(const Task& task, ClusterTime start) {
  for (Recording& former : recordings_ | std::views::values) {
    if (former.stage == Stage::withdrawing && replaces(task, former.task)) former.owed_until = start;
  }
}

// A recording that has begun is run once more, and ends its own hold. After a reload it overlaps its successor.
void ShowHolds::withdraw_hold(Recording& recording) {
  const std::optional<Hold>& earlier = recording.keeper->earlier_word();
  if (!earlier || earlier->state != HoldState::expected) return;
  Hold last{.from = earlier->from, .state = HoldState::released};
  if (recording.owed_until > earlier->from)
    last = {
        .cameras = earlier->cameras, .from = earlier->from, .to = recording.owed_until, .state = HoldState::complete};
  recording.keeper->publish(std::move(last));
  recording.has_spoken = true;
}

}  // namespace framealign::show
