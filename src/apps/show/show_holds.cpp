#include "apps/show/show_holds.h"

#include <algorithm>
#include <ranges>

#include "apps/show/amendments.h"
#include "base/wire/owed.h"
#include "time/clock/era_map.h"
#include "time/clock/time_of_day.h"

namespace framealign::show {
namespace {

// Also the time that a running recorder gets to speak for itself, and that a new one waits for silent nodes.
constexpr Duration kLookInterval = 2s;
constexpr Duration kLongestAmendment = 10s;  // a disk may never confirm one

// Holds a recording's debts until the gateway of its machine has read the file.
HoldId homeless_hold_of(const Task& task) { return show_hold_id("no folder yet", task.name); }

bool is_running(RecorderState state) { return state > RecorderState::stopped; }

bool shares_cameras(const Task& one, const Task& other) {
  return !share_of(asked_by(one, {}), cameras_of(other)).empty();
}

void add(Debts& all, const Debts& more) {
  for (const Debt& debt : more) {
    if (!without({debt}, all).empty()) all.push_back(debt);
  }
}

// Those that begin later are of a later edit.
void cut_at(Debts& debts, ClusterTime end) {
  for (Debt& debt : debts) {
    if (debt.since < end) debt.until = std::min(debt.until, end);
  }
}

}  // namespace

void ShowHolds::recall(const std::vector<Task>& show) {
  for (const Task& task : show | std::views::filter(is_recording)) {
    show_.push_back(task);
    if (task.machine == machine_) succeed(task, true);
  }
}

void ShowHolds::succeed(const Task& recording, bool was_failing) {
  recordings_[hold_id_of(recording)] = {
      .task = recording, .since = host_.now(), .is_left_over = true, .may_be_sealed = !was_failing};
}

void ShowHolds::restore(RecordingsWishes saved) {
  const HoldId id = hold_id_of(saved.recording);
  if (!recordings_.contains(id)) succeed(saved.recording, true);
  recordings_[id].task = std::move(saved.recording);
  recordings_[id].wishes = std::move(saved.wishes);
}

std::vector<RecordingsWishes> ShowHolds::wishes() const {
  std::vector<RecordingsWishes> all;
  for (const Recording& recording : recordings_ | std::views::values) {
    if (!recording.wishes.empty()) all.push_back({recording.task, recording.wishes});
  }
  return all;
}

bool ShowHolds::has_told_the_nodes() const {
  return std::ranges::none_of(recordings_ | std::views::values,
                              [](const Recording& each) { return each.is_wanted && !each.wishes.empty(); });
}

void ShowHolds::follow(const std::vector<Task>& own, const std::vector<Task>& show) {
  edited_at_ = next_look_ = host_.now();
  looking_since_.reset();
  const std::vector<Task> before = std::exchange(show_, {});
  shows_cameras_.clear();
  std::set<HoldId> wanted;
  for (const Task& task : show) {
    if (task.runner == Runner::agent) shows_cameras_.insert(task.name);
    if (!is_recording(task)) continue;
    show_.push_back(task);
    wanted.insert(hold_id_of(task));
  }
  for (auto& [id, recording] : recordings_) {
    if (!wanted.contains(id) && (recording.is_wanted || recording.is_left_over || recording.must_go_on))
      leave(recording);
  }
  for (const Task& gone : before) {
    if (gone.machine == machine_ || wanted.contains(hold_id_of(gone))) continue;
    look_after(homeless_hold_of(gone), gone, Kind::homeless);
    const auto goes_on_here = [&](const Task& task) { return is_recording(task) && shares_cameras(gone, task); };
    if (std::ranges::none_of(own, goes_on_here)) continue;
    look_after(hold_id_of(gone), gone, Kind::elsewhere);
    leave(recordings_.at(hold_id_of(gone)));
  }
  for (const Task& task : own | std::views::filter(is_recording)) want(task);
  for (const Task& task : show_) {
    if (task.machine == machine_) continue;
    recordings_.erase(hold_id_of(task));
    look_after(homeless_hold_of(task), task, Kind::homeless);
  }
}

void ShowHolds::want(const Task& task) {
  const auto has_had_its_folder = [&](const auto& each) {
    return each.second.kind == Kind::own && has_its_folder(task, each.second.task);
  };
  const Duration rewind = std::ranges::any_of(recordings_, has_had_its_folder) ? 0ns : rewind_of(task);
  const HoldId id = hold_id_of(task);
  Recording& recording = recordings_[id];
  if (!std::exchange(recording.is_wanted, true)) {
    std::tie(recording.since, recording.rewind) = std::pair(edited_at_, rewind);
    recording.is_passed_on = recording.may_be_sealed = false;
    look_after(hold_of_added_cameras(id), task, Kind::homeless);
  }
  look_after(homeless_hold_of(task), task, Kind::homeless);
  recording.task = task;
  recording.is_refused = false;
  std::set<std::string> cameras;
  std::ranges::copy(cameras_of(task), std::inserter(cameras, cameras.end()));
  for (Wish& wish : recording.wishes) {
    if (wish.until == MachineTime::max() && cameras.erase(wish.cameras) == 0) wish.until = edited_at_;
  }
  for (const std::string& each : cameras) recording.wishes.push_back({each, edited_at_, recording.rewind});
}

void ShowHolds::leave(Recording& recording) const {
  for (Wish& wish : recording.wishes) wish.until = std::min(wish.until, edited_at_);
  recording.since = edited_at_;
  recording.is_wanted = recording.is_left_over = recording.is_passed_on = recording.is_refused = false;
  recording.arrears = Arrears::untold;
  recording.must_go_on = std::ranges::any_of(
      show_, [&](const Task& task) { return task.machine != machine_ && shares_cameras(recording.task, task); });
}

void ShowHolds::look_after(HoldId id, const Task& task, Kind kind) {
  recordings_[id] = {.task = task, .kind = kind, .since = edited_at_};
}

void ShowHolds::note(HoldId recording, RecorderState state) {
  const auto found = recordings_.find(recording);
  if (found == recordings_.end() || std::exchange(found->second.recorder, state) == state) return;
  found->second.recorder_changed_at = next_look_ = host_.now();
  found->second.arrears = Arrears::untold;
}

bool ShowHolds::may_start(HoldId recording) const {
  const auto found = recordings_.find(recording);
  if (amendments_.contains(recording)) return false;
  if (found == recordings_.end() || found->second.is_passed_on) return true;
  const Recording& own = found->second;
  // A recorder that reached the nodes first would begin when it was started. If the wish cannot last, its folder helps.
  const auto is_the_last_gateways = [&](const Wish& wish) { return wish.since < own.since; };
  if (do_wishes_last_ && (!own.is_left_over || std::ranges::any_of(own.wishes, is_the_last_gateways))) return false;
  const auto has_a_share_for_it = [&](const Recording& former) {
    return !former.is_wanted && former.kind != Kind::homeless && shares_cameras(former.task, own.task);
  };
  return host_.now() - own.since >= kLookInterval &&
         (own.is_left_over || std::ranges::none_of(recordings_ | std::views::values, has_a_share_for_it));
}

Arrears ShowHolds::arrears_of(HoldId former) const {
  const auto found = recordings_.find(former);
  if (amendments_.contains(former)) return Arrears::untold;
  return found != recordings_.end() ? found->second.arrears : Arrears::none;
}

void ShowHolds::maintain(const View& view) {
  if (!amendments_.empty()) speak(view);
  const auto is_in_step = [](const Recording& each) { return each.is_wanted && each.wishes.empty(); };
  if (amendments_.empty() && std::ranges::all_of(recordings_ | std::views::values, is_in_step)) {
    reader_.reset();
    looking_since_.reset();
    return times_.clear();
  }
  if (amendments_.empty() && !looking_since_ && host_.now() >= next_look_) begin_look();
  if (reader_) reader_->maintain(view);
  if (looking_since_ && reader_->has_read_all()) take_a_step(view);
}

void ShowHolds::begin_look() {
  std::set<HoldId> ids;
  for (const HoldId id : recordings_ | std::views::keys) ids.insert(id);
  for (const Task& task : show_) ids.insert({hold_id_of(task), homeless_hold_of(task)});
  if (!reader_) reader_.emplace(host_, machine_);
  reader_->read({ids.begin(), ids.end()});
  looking_since_ = host_.now();
  next_look_ = host_.now() + kLookInterval;
}

// Debts are begun in one step and ended in a later one, which has read them back.
void ShowHolds::take_a_step(const View& view) {
  const MachineTime now = host_.now();
  const std::optional<ClusterTime> present = reader_->cluster_time_at(now);
  if (!present || view.era == 0) return begin_look();
  const auto date = [&](MachineTime then) {
    if (!times_.contains(then)) times_[then] = rewound(view, *present, now - then);
  };
  times_[MachineTime::max()] = ClusterTime::max();
  date(edited_at_);
  for (const Recording& recording : recordings_ | std::views::values) {
    date(recording.since);
    for (const Wish& wish : recording.wishes) {
      for (const MachineTime then : {wish.since - wish.rewind, wish.since, wish.until}) date(then);
    }
  }
  for (auto& [id, recording] : recordings_) {
    if (recording.is_wanted) begin_debts(id, recording);
  }
  send_elsewhere();
  if (amendments_.empty()) {
    for (auto next = recordings_.begin(); next != recordings_.end();) {
      const bool is_over = !next->second.is_wanted && end_debts(next->first, next->second, view);
      if (is_over && next->second.kind == Kind::own) note_last_word(next->first, *present);
      next = is_over ? recordings_.erase(next) : std::next(next);
    }
  }
  looking_since_.reset();
  amending_since_ = now;
  if (!amendments_.empty()) next_look_ = now;
}

void ShowHolds::note_last_word(HoldId id, ClusterTime now) {
  const Hold& word = reader_->answer_for(id).hold;
  if (word.version != 0 && (word.state == HoldState::complete || word.state == HoldState::released))
    last_words_.push_back({word, now});
}

// Each is of one version. If the recorder or another gateway has spoken since, the next look begins again.
void ShowHolds::speak(const View& view) {
  for (auto next = amendments_.begin(); next != amendments_.end();) {
    auto& [keeper, word, of_version] = next->second;
    keeper->maintain(view);
    const bool may_speak = word && keeper->knows_earlier_word();
    const bool is_outdated = may_speak && keeper->earlier_word().value_or(Hold{}).version > of_version;
    if (may_speak && !is_outdated) keeper->publish(*std::exchange(word, std::nullopt));
    const bool is_over = !keeper->refusal().empty() || keeper->is_stored();
    if (is_over) note_amended(next->first, *keeper);
    const bool is_done = is_over || is_outdated || host_.now() - amending_since_ > kLongestAmendment;
    next = is_done ? amendments_.erase(next) : std::next(next);
  }
}

void ShowHolds::note_amended(HoldId id, const HoldKeeper& keeper) {
  const auto found = recordings_.find(id);
  if (found == recordings_.end()) return;
  Recording& recording = found->second;
  recording.is_refused = !keeper.refusal().empty();
  if (recording.is_refused)
    host_.log(Severity::error, fmt::format("the nodes keep nothing for {}: {}", recording.task.name, keeper.refusal()));
  if (edited_at_ > amending_since_) return;
  if (recording.is_wanted || !keeper.is_overruled()) recording.wishes.clear();
  recording.is_passed_on |= recording.is_wanted;
  if (recording.kind == Kind::elsewhere) recordings_.erase(found);  // its own gateway may still run it
}

void ShowHolds::amend(HoldId id, const std::string& name, Hold word) {
  amendments_[id] = {std::make_unique<HoldKeeper>(host_, id, name), std::move(word),
                     reader_->answer_for(id).hold.version};
  amendments_[id].keeper->give_way();
}

Hold ShowHolds::word_of(HoldId id) const {
  const HoldAnswer& answer = reader_->answer_for(id);
  Hold word = answer.hold;
  if (word.written_through == ClusterTime{}) word.written_through = answer.lacks_from;
  return word;
}

// A used folder's files cannot be rewound behind their end.
Debts ShowHolds::wishes_of(const Recording& recording, const Hold& word) const {
  const ClusterTime used_until = word.to != Hold::kOpenEnded && has_begun(word) ? word.to : ClusterTime{};
  Debts debts;
  for (const auto& [cameras, since, rewind, until] : recording.wishes) {
    const ClusterTime earliest = times_.at(word.is_open() ? since : since - rewind);
    debts.push_back({cameras, std::max(earliest, std::min(used_until, times_.at(since))), times_.at(until)});
  }
  return new_to(word, between(std::move(debts), {}));
}

Debts ShowHolds::lacked_by(HoldId id, const Recording& former) const {
  const Hold word = word_of(id);
  const bool is_whole = word.state == HoldState::complete && reader_->answer_for(id).arrears == Arrears::none;
  Debts debts = is_whole ? Debts() : debts_left_by(word, cameras_of(former.task));
  // Nothing tells when the file gave it a camera that its hold lacks, so that is owed from where its files stop.
  const bool may_lack_cameras = former.kind != Kind::homeless && (former.is_left_over || !former.is_wanted);
  if (may_lack_cameras && word.is_open() && word.to == Hold::kOpenEnded && has_begun(word))
    add(debts, new_to(word, asked_by(former.task, std::max(word.from, word.written_through))));
  add(debts, wishes_of(former, word));
  return debts;
}

// Even a recorder that seems well may never write its last seconds. Nothing else can write what was meant for this very
// folder, or for a recording of this name that never began.
Debts ShowHolds::offered_to(const Task& task, bool is_news) const {
  Debts of_its_folder;
  Debts of_others;
  std::optional<Hold> folders_word;
  for (const auto& [id, former] : recordings_) {
    if (former.is_wanted || (former.recorder >= RecorderState::recording && !is_news)) continue;
    const Debts lacked = lacked_by(id, former);
    if (has_its_folder(task, former.task) && former.kind != Kind::homeless) {
      if (has_begun(word_of(id))) folders_word = word_of(id);
      if (former.recorder < RecorderState::recording) add(of_its_folder, lacked);
    } else {
      const bool takes_all =
          has_its_folder(task, former.task) || (task.name == former.task.name && !has_begun(word_of(id)));
      add(of_others, takes_all ? lacked : share_of(lacked, cameras_of(task)));
    }
  }
  add(of_its_folder, folders_word ? new_to(*folders_word, of_others) : of_others);
  return of_its_folder;
}

// The nodes may have let go of the first frames of a debt that it takes on, since the former folder has those.
Hold ShowHolds::with_what_others_wrote(Hold word) const {
  HeldCameras cameras(word);
  std::vector<WrittenRange> written;
  for (const auto& [id, former] : recordings_) {
    if (former.is_wanted) continue;
    std::ranges::copy_if(reader_->answer_for(id).hold.written, std::back_inserter(written),
                         [&](const WrittenRange& each) { return cameras.includes(each.log); });
  }
  word.written = joined(std::move(word.written), written);
  return word;
}

void ShowHolds::begin_debts(HoldId id, Recording& recording) {
  Hold word = word_of(id);
  Debts more = wishes_of(recording, word);
  if (!is_running(recording.recorder)) add(more, new_to(word, offered_to(recording.task, !recording.is_passed_on)));
  more = new_to(word, ended_but_for(std::move(more), cameras_of(recording.task), times_.at(edited_at_)));
  const Debts lacked = lacked_by(
      id,
      {.task = recording.task, .is_wanted = true, .is_left_over = recording.is_left_over && !recording.is_passed_on});
  Debts debts = ended_but_for(lacked, cameras_of(recording.task), times_.at(edited_at_));
  const bool is_given_up = !word.is_open() && recording.wishes.empty();
  if (recording.is_refused || is_given_up || (more.empty() && (has_begun(word) || debts == lacked))) {
    recording.wishes.clear();
    recording.is_passed_on = true;
    return;
  }
  if (is_running(recording.recorder) && has_begun(word) && host_.now() - edited_at_ < kLookInterval) return;
  if (!word.is_open() && lacked.empty()) word = {};
  add(debts, more);
  add(debts, asked_by(recording.task, times_.at(edited_at_)));  // a pattern that has just ended may have had them
  amend(id, recording.task.name,
        with_what_others_wrote(amended(word, debts, has_sound(recording.task), HoldState::expected)));
}

bool ShowHolds::awaits_its_gateway(const Task& task) const {
  const HoldId id = hold_id_of(task);
  return task.machine != machine_ && std::ranges::count(show_, id, hold_id_of) > 0 &&
         !reader_->answer_for(id).hold.is_open();
}

// A hold with no folder cannot stand in meanwhile: its recording may leave the show before it has begun.
bool ShowHolds::has_yet_to_take_on(const Task& task, const Task& former) const {
  if (task.machine == machine_) return false;
  const Hold& word = reader_->answer_for(hold_id_of(task)).hold;
  const ClusterTime from_now_on = ClusterTime::max() - 1ns;
  Debts taken = word.is_open() ? debts_of(word) : Debts();
  for (const Task& own : show_) {
    if (!word.is_open() && own.machine == machine_ && former.machine == machine_ &&
        (has_sound(own) || !has_sound(former)))
      std::ranges::move(asked_by(own, from_now_on), std::back_inserter(taken));
  }
  return !not_among(share_of(asked_by(former, from_now_on), cameras_of(task)), taken).empty();
}

// Another machine's gateway may read the file much later.
void ShowHolds::send_elsewhere() {
  for (const Task& task : show_) {
    if (!awaits_its_gateway(task)) continue;
    Debts debts;
    bool is_news = false;
    for (const Recording& former : recordings_ | std::views::values) {
      if (former.is_wanted || former.is_passed_on || !shares_cameras(former.task, task)) continue;
      is_news = true;
      if (former.kind != Kind::homeless)
        add(debts, share_of(asked_by(former.task, times_.at(former.since)), cameras_of(task)));
    }
    if (!is_news) continue;
    add(debts, ended_but_for(offered_to(task, true), {}, times_.at(edited_at_)));
    const Hold word = word_of(homeless_hold_of(task));
    Debts held = debts_left_by(word, {});
    if (without(debts, held).empty()) continue;
    add(held, debts);
    amend(homeless_hold_of(task), task.name,
          with_what_others_wrote(hold_for(held, has_sound(task), HoldState::expected)));
  }
  for (Recording& former : recordings_ | std::views::values) {
    // A hold that the nodes refuse must not keep the others from being ended.
    if (!former.is_wanted && (amendments_.empty() || host_.now() - former.since > kLongestAmendment))
      former.is_passed_on = true;
  }
}

// A hold with no folder lets nobody off, since the next gateway may begin without having seen it.
Debts ShowHolds::owed_to_others(const Recording& former, bool with_sound) const {
  Debts debts;
  const auto count = [&](HoldId id) {
    const Hold& word = reader_->answer_for(id).hold;
    if (word.is_open() && !word.is_reminder() && (has_sound(word) || !with_sound))
      std::ranges::copy(debts_of(word), std::back_inserter(debts));
  };
  for (const Task& task : show_) count(hold_id_of(task));
  for (const auto& [id, other] : recordings_) {
    if (former.kind == Kind::homeless && other.kind == Kind::own && !other.is_wanted) count(id);
  }
  return debts;
}

Hold ShowHolds::trimmed(HoldId id, const Recording& former) const {
  Hold word = word_of(id);
  Debts rest = lacked_by(id, former);
  if (rest.empty() && word.to != Hold::kOpenEnded) return word;
  const bool with_sound = word.is_honoured() && !word.is_reminder() ? has_sound(word) : has_sound(former.task);
  const Debts taken = owed_to_others(former, with_sound);
  if (id == homeless_hold_of(former.task) && word.is_open())  // the folders that it came from are still owed the past
    std::erase_if(rest, [](const Debt& debt) { return debt.until != ClusterTime::max(); });
  if (id == homeless_hold_of(former.task) && std::ranges::count(show_, former.task.name, &Task::name) == 0)
    cut_at(rest, times_.at(former.since));  // a gateway that read the edit a moment later may have spoken first
  rest = ended_but_for(without(rest, taken), {}, times_.at(former.since));
  if (const ClusterTime seal = reader_->answer_for(id).sealed_at; former.may_be_sealed && seal != ClusterTime{})
    rest = between(std::move(rest), {}, seal);
  return ended(word, rest, with_sound, taken, shows_cameras_);
}

// Returns whether there is nothing more to do for it.
bool ShowHolds::end_debts(HoldId id, Recording& former, const View& view) {
  if (former.recorder_changed_at > looking_since_) return false;
  const HoldAnswer& answer = reader_->answer_for(id);
  const Hold word = word_of(id);
  if (former.kind == Kind::homeless && word.is_open() && awaits_its_gateway(former.task)) return false;
  former.must_go_on &=
      std::ranges::any_of(show_, [&](const Task& task) { return has_yet_to_take_on(task, former.task); });
  if (former.must_go_on && word.is_open() && word.to == Hold::kOpenEnded) return false;
  former.must_go_on = false;
  const bool is_stuck = former.recorder == RecorderState::finishing && word.is_open() && word.to == Hold::kOpenEnded &&
                        host_.now() - former.recorder_changed_at >= kLookInterval;
  if (is_running(former.recorder) && !is_stuck) return false;
  Hold next = trimmed(id, former);
  const bool has_its_terms =
      std::tie(next.to, next.debts, next.progress) == std::tie(word.to, word.debts, word.progress);
  if (next.is_honoured()) {  // only an open hold has its recorder make a folder again
    const bool will_be_run = former.kind == Kind::elsewhere ? word.state == HoldState::expected &&
                                                                  word.to != Hold::kOpenEnded && !next.debts.empty()
                                                            : has_its_terms && former.recorder != RecorderState::absent;
    next.state = will_be_run && answer.arrears == Arrears::some ? HoldState::expected : HoldState::complete;
  }
  if ((!has_its_terms || next.state != word.state) && !former.is_refused) {
    if (next.to != word.to && next.is_honoured()) next.end = occasion_at(view, next.to);
    amend(id, word.version != 0 ? word.name : former.task.name, std::move(next));
    former.arrears = Arrears::untold;  // a last run that began now might find its hold complete, and write nothing
    return false;
  }
  former.arrears = answer.arrears;
  return former.recorder == RecorderState::absent;
}

}  // namespace framealign::show
