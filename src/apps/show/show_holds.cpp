#include "apps/show/show_holds.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/core/name_pattern.h"

namespace framealign::show {
namespace {

// A node of an earlier release keeps no debts, so its answer may never match.
constexpr unsigned kMostWords = 4;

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

Debts asked_by(const Task& task, ClusterTime since) {
  Debts debts;
  for (const std::string& cameras : cameras_of(task)) debts.push_back({cameras, std::max(since, ClusterTime{})});
  return debts;
}

bool is_heir(const Task& task, const Task& former) {
  return task.name == former.name || has_its_folder(task, former) ||
         !share_of(asked_by(former, {}), cameras_of(task)).empty();
}

void add(Debts& all, const Debts& more) { std::ranges::copy(not_among(more, all), std::back_inserter(all)); }

// A hold can leave only named cameras out of a pattern.
std::vector<HeldCamera> cameras_taken_from(const Debts& lacked, const Debts& taken, std::set<std::string> known) {
  for (const Debt& debt : taken) known.insert(debt.cameras);
  std::set<std::string> names;
  for (const std::string& camera : known) {
    const Debts share = share_of(lacked, {camera});
    if (!is_pattern(camera) && !share.empty() && not_among(share, taken).empty())
      names.insert({camera, camera + ".audio"});
  }
  std::vector<HeldCamera> cameras;
  for (const std::string& name : names) {
    if (check_name(name)) cameras.push_back({.name = name, .floor = INT64_MAX});
  }
  return cameras;
}

}  // namespace

void ShowHolds::succeed(const std::vector<Task>& recordings) {
  for (const Task& task : recordings | std::views::filter(is_recording)) {
    const auto [place, is_new] =
        recordings_.try_emplace(hold_id_of(task), Recording{.task = task, .is_left_over = true});
    if (is_new) enter(place->second, Stage::withdrawing);
  }
}

void ShowHolds::follow_moves(const std::vector<Task>& before, const std::vector<Task>& after,
                             const std::string& machine) {
  shows_cameras_.clear();
  for (const Task& task : after) {
    if (task.runner == Runner::agent) shows_cameras_.insert(task.name);
  }
  elsewhere_ = after;
  std::erase_if(elsewhere_, [&](const Task& task) { return !is_recording(task) || task.machine == machine; });
  const std::vector<Task> come = recordings_only_in(after, before);
  new_elsewhere_.clear();
  for (const Task& task : come) {
    if (task.machine != machine) new_elsewhere_.insert(hold_id_of(task));
  }
  for (const Task& gone : recordings_only_in(before, after)) {
    const auto is_its_heir_here = [&](const Task& task) { return task.machine == machine && is_heir(task, gone); };
    if (gone.machine == machine) continue;
    // Its own gateway may never have heard of one that this gateway has registered.
    if (recordings_.erase(hold_id_of(gone)) == 0 && std::ranges::none_of(come, is_its_heir_here)) continue;
    succeed({gone});
    recordings_.at(hold_id_of(gone)).is_elsewhere = true;
  }
}

bool ShowHolds::is_handing_over() const {
  return std::ranges::any_of(recordings_ | std::views::values, [this](const Recording& each) {
    return each.is_left_over ||
           (each.stage == Stage::registering && (!each.inherited.empty() || awaits_predecessor(each)));
  });
}

LastRun ShowHolds::last_run_of(const Task& former, bool is_whole) const {
  const auto found = withdrawn_.find(hold_id_of(former));
  const Heirs heirs = found != withdrawn_.end() ? found->second : Heirs::none;
  if (heirs == Heirs::have_all || (is_whole && heirs == Heirs::none)) return LastRun::may_be_gone;
  if (is_whole && heirs == Heirs::have_their_shares) return LastRun::owes_more_if_there;
  return heirs == Heirs::none ? LastRun::needs_its_folder : LastRun::owes_more;
}

void ShowHolds::follow(const std::vector<Task>& tasks) {
  std::map<HoldId, const Task*> wanted;
  for (const Task& task : tasks | std::views::filter(is_recording)) wanted[hold_id_of(task)] = &task;
  for (auto& [id, recording] : recordings_) {
    if (!wanted.contains(id) && !recording.is_elsewhere && recording.stage != Stage::withdrawing)
      enter(recording, Stage::withdrawing);
  }
  for (const auto& [id, task] : wanted) {
    const auto [place, is_new] = recordings_.try_emplace(id, Recording{*task});
    Recording& recording = place->second;
    if (is_new || recording.stage == Stage::withdrawing || recording.task.words != task->words) {
      recording.task = *task;
      recording.is_left_over = false;
      withdrawn_.erase(id);
      enter(recording, Stage::registering);
    }
  }
  call_heirs_elsewhere();
}

void ShowHolds::call_heirs_elsewhere() {
  for (const Task& task : elsewhere_) {
    Recording heir{.task = task, .is_elsewhere = true};
    const auto known = recordings_.find(hold_id_of(task));
    if (known != recordings_.end() && known->second.stage == Stage::withdrawing) recordings_.erase(known);
    if (!awaits_predecessor(heir)) continue;
    Recording& recording = recordings_.try_emplace(hold_id_of(task), std::move(heir)).first->second;
    recording.task = task;
    recording.is_new_elsewhere |= new_elsewhere_.contains(hold_id_of(task));
    enter(recording, Stage::registering);
  }
}

void ShowHolds::enter(Recording& recording, Stage stage) {
  // One that has yet to be registered keeps its start.
  if (!recording.keeper || recording.stage != stage) {
    const bool is_unheard = recording.keeper && !recording.asked;
    if (is_unheard && stage == Stage::withdrawing) recording.unregistered_for = host_.now() - recording.asked_at;
    const bool never_left = is_unheard && stage == Stage::registering && recording.unregistered_for > 0ns;
    recording.asked_at = never_left ? recording.asked_at - recording.unregistered_for : host_.now();
    if (stage == Stage::registering) recording.unregistered_for = {};
    recording.asked.reset();
  }
  recording.stage = stage;
  recording.words = 0;
  recording.has_handed_over = false;
  ask_nodes(recording);
}

void ShowHolds::ask_nodes(Recording& recording) {
  recording.has_spoken = false;
  recording.keeper = std::make_unique<HoldKeeper>(host_, hold_id_of(recording.task), recording.task.name);
}

void ShowHolds::maintain(const View& view) {
  for (auto next = added_.begin(); next != added_.end();)
    next = next->second.maintain(view) ? std::next(next) : added_.erase(next);
  for (Recording& recording : recordings_ | std::views::values) {
    if (recording.keeper) recording.keeper->maintain(view);
  }
  for (auto next = recordings_.begin(); next != recordings_.end();)
    next = advance(next->second, view) ? std::next(next) : recordings_.erase(next);
}

// Returns whether it is still of interest.
bool ShowHolds::advance(Recording& recording, const View& view) {
  const HoldKeeper* keeper = recording.keeper.get();
  if (keeper == nullptr || !keeper->knows_earlier_word()) return true;
  if (!recording.asked) recording.asked = time_before(*keeper, view, host_.now(), recording.asked_at);
  if (!recording.asked) return true;
  const ClusterTime asked = *recording.asked;
  const bool is_leaving = recording.stage == Stage::withdrawing;
  if (!recording.has_spoken && is_leaving) {
    if (!std::exchange(recording.has_handed_over, true)) hand_over(recording, asked);
    if (std::ranges::count(heirs_of(recording), Stage::registering, &Recording::stage) > 0) return true;
    withdraw_hold(recording, asked);
  } else if (!recording.has_spoken) {
    if (awaits_predecessor(recording)) return true;
    register_hold(recording, asked);
  }
  if (const std::string refusal = keeper->refusal(); !refusal.empty()) {
    host_.log(Severity::error, fmt::format("the nodes keep nothing for {}: {}", recording.task.name, refusal));
  } else if (recording.has_spoken) {
    if (!keeper->is_stored()) return true;
    if (!is_leaving) ask_nodes(recording);  // its recorder or another gateway may have spoken first
    return !is_leaving;
  }
  recording.stage = Stage::registered;
  recording.keeper.reset();
  recording.inherited.clear();
  return !is_leaving;
}

std::vector<ShowHolds::Recording*> ShowHolds::heirs_of(const Recording& former) {
  std::vector<Recording*> heirs;
  for (Recording& other : recordings_ | std::views::values) {
    if (other.stage != Stage::withdrawing && is_heir(other.task, former.task)) heirs.push_back(&other);
  }
  return heirs;
}

bool ShowHolds::awaits_predecessor(const Recording& recording) const {
  return std::ranges::any_of(recordings_ | std::views::values, [&](const Recording& each) {
    return each.stage == Stage::withdrawing && !each.has_handed_over && is_heir(recording.task, each.task);
  });
}

void ShowHolds::watch_added_cameras(const Task& task) {
  const HoldId id = hold_id_of(task);
  added_.erase(id);
  added_.try_emplace(id, host_, id, task.name, cameras_of(task), has_sound(task));
}

void ShowHolds::register_hold(Recording& recording, ClusterTime asked) {
  const Hold word = recording.keeper->earlier_word().value_or(Hold{.state = HoldState::released});
  const Task& task = recording.task;
  const bool never_began =
      word.state == HoldState::complete && word.written_through == ClusterTime{} && !word.debts.empty();
  recording.debts = word.is_open() ? debts_of(word) : Debts();
  if (word.state == HoldState::recording) {
    if (!recording.is_elsewhere) watch_added_cameras(task);
    return;
  }
  if (recording.is_elsewhere && not_among(recording.inherited, recording.debts).empty()) return;
  const std::vector<std::string> own = cameras_of(task);
  Debts debts = never_began ? debts_of(word) : recording.debts;
  for (Debt& debt : debts) {
    if (std::ranges::count(own, debt.cameras) == 0) debt.until = std::min(debt.until, asked);
  }
  if (word.state == HoldState::complete && !never_began) recording.goes_on_at = std::max(recording.goes_on_at, word.to);
  add(debts, asked_by(task, std::clamp(recording.goes_on_at, asked - rewind_of(task), asked)));
  add(debts, recording.inherited);
  if (debts == recording.debts || ++recording.words > kMostWords) return;
  recording.keeper->publish(hold_for(debts, has_sound(task), HoldState::expected));
  recording.has_spoken = true;
}

// One that is running goes on until its heirs here have begun. So does one whose hold does not say where its files
// stop. Another machine's gateway may read the file much later, so a new heir there is owed the time from now on.
void ShowHolds::hand_over(Recording& former, ClusterTime asked) {
  const Hold word = former.keeper->earlier_word().value_or(Hold{.state = HoldState::released});
  if (!former.is_elsewhere && !added_.contains(hold_id_of(former.task))) watch_added_cameras(former.task);
  former.debts = between(debts_left_by(word, cameras_of(former.task)), {}, asked);
  if (word.state != HoldState::recording) {
    add(former.debts, former.inherited);
    add(former.debts, between(asked_by(former.task, asked - former.unregistered_for), {}, asked));
  }
  const bool has_stopped = former.is_left_over && word.to == Hold::kOpenEnded && word.written_through != ClusterTime{};
  const bool goes_on = word.state == HoldState::recording && !has_stopped;
  const Debts left = goes_on ? between(asked_by(former.task, asked), {}, asked + 1ns) : former.debts;
  // What a silent machine holds from before that stays with the old folder, if that can still take it.
  const bool keeps_backlog = !former.is_elsewhere && folder_is_there_ && folder_is_there_(former.task);
  const Debts later = between(left, keeps_backlog ? std::min(word.heard_through, asked - 1ns) : ClusterTime{});
  const bool is_of_an_earlier_release =
      former.is_left_over && word.written_through == ClusterTime{} && !word.is_reminder();
  for (Recording* heir : heirs_of(former)) {
    if (has_its_folder(heir->task, former.task)) {
      heir->goes_on_at = asked;
      // Its last run cannot fetch the downtime into a folder that is now the heir's.
      if (goes_on && is_of_an_earlier_release) {
        add(heir->inherited, between(former.debts, former.keeper->lacks_from()));
        enter(*heir, Stage::registering);
      }
    }
    if (goes_on && !heir->is_new_elsewhere) continue;
    // Nothing else can write what was meant for that folder, or for a recording that never began.
    const bool takes_all = has_its_folder(heir->task, former.task) ||
                           (word.state != HoldState::recording && heir->task.name == former.task.name);
    add(heir->inherited, takes_all ? left : share_of(later, cameras_of(heir->task)));
    if (!heir->inherited.empty()) enter(*heir, Stage::registering);
  }
}

// A recording that has begun is run once more, and ends its own hold. Any other is still owed what no heir took on.
void ShowHolds::withdraw_hold(Recording& former, ClusterTime asked) {
  Debts taken;
  Heirs heirs = Heirs::none;
  bool leave_out_sound = false;
  for (const Recording* heir : heirs_of(former)) {
    const Debts share = share_of(former.debts, cameras_of(heir->task));
    if (heirs != Heirs::lack_some)
      heirs = not_among(share, heir->debts).empty() ? Heirs::have_their_shares : Heirs::lack_some;
    leave_out_sound |= has_sound(former.task) && !has_sound(heir->task);
    add(taken, heir->debts);
  }
  if (heirs == Heirs::have_their_shares && !leave_out_sound && not_among(former.debts, taken).empty())
    heirs = Heirs::have_all;
  if (!former.is_elsewhere) withdrawn_[hold_id_of(former.task)] = heirs;
  const std::optional<Hold>& word = former.keeper->earlier_word();
  if (!word || word->state != HoldState::expected) return;
  Hold last{.from = word->from, .state = HoldState::released};
  if (const Debts lacked = not_among(former.debts, taken); !lacked.empty()) {
    last = hold_for(lacked, has_sound(former.task), HoldState::complete);
    last.to = asked;
    last.progress = cameras_taken_from(lacked, taken, shows_cameras_);
  }
  former.keeper->publish(std::move(last));
  former.has_spoken = true;
}

}  // namespace framealign::show
