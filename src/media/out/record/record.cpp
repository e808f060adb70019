#include "media/out/record/record.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/core/name_pattern.h"
#include "base/core/track_name.h"
#include "media/out/record/former_hold.h"
#include "media/out/record/sound_names.h"
#include "playout/copier/copier.h"
#include "time/clock/time_of_day.h"

namespace framealign::media {
namespace {

constexpr Duration kCheckpointInterval = 1s;
constexpr Duration kLookInterval = 50ms;
constexpr Duration kPicturesWithin = 15s;
constexpr Duration kLongestRewind = 24h;
// These decide only when a stopped command exits, and with which code. Repeating it gets whatever came later.
constexpr Duration kPatienceWhenStopped = 15s;
constexpr Duration kLastWordWithin = 3s;

Result<Checkpoint> load_or_begin(const Selection& selection, const RecordOptions& options, RecordFolder& folder,
                                 WallTime now) {
  const Destination& to = options.to;
  const Result<std::optional<Checkpoint>> saved = folder.load();
  if (!saved) return tl::unexpected(saved.error());
  Checkpoint fresh{.container = to.container, .with_sound = selection.with_sound, .asked_from = now - options.rewind};
  if (!*saved) return folder.create_empty().map([&] { return fresh; });
  const Checkpoint& checkpoint = **saved;
  if (checkpoint.start == ClusterTime{}) {
    if (checkpoint.asked_from != WallTime{})
      fresh.asked_from = std::clamp(checkpoint.asked_from, fresh.asked_from - kLongestRewind, fresh.asked_from);
    return fresh;
  }
  const auto goes_on = [&](const CameraState& camera) {
    return camera.last_part() == 0 || selection.selects(camera.name);
  };
  if ((!options.take_new_cameras && !std::ranges::all_of(checkpoint.cameras, goes_on)) ||
      checkpoint.container != to.container || checkpoint.with_sound != selection.with_sound) {
    return failure("{} holds a recording with other cameras or options; repeat its command, or choose a new folder",
                   to.folder.string());
  }
  return checkpoint;
}

// Decides which cameras a recording has, and when it starts and ends.
class Recorder {
 public:
  Recorder(LedgerClient& client, Selection& selection, const RecordOptions& options, Checkpoint& state,
           RecordFolder& folder)
      : client_(client),
        host_(client.host()),
        selection_(selection),
        options_(options),
        state_(state),
        folder_(folder) {}

  Result<> run() {
    if (auto begun = begin(); !begun) return begun;
    MachineTime due = host_.now();
    const MachineTime patient_until = host_.now() + kPicturesWithin;
    bool warned = false;
    while (!is_done()) {
      client_.wait([this] { return copier_->is_full(); }, kLookInterval);
      if (auto followed = folder_.hold().and_then([this] { return follow_orders(); }); !followed) return followed;
      release_former_holds();
      if (host_.now() < due && !copier_->is_full() && !has_all_that_will_come()) continue;
      if (auto saved = checkpoint(false); !saved) return saved;
      if (copier_->has_only_failures()) return failure("{}", copier_->failures().front());
      due = host_.now() + kCheckpointInterval;
      if (due > patient_until && !std::exchange(warned, true)) warn_of_absent_cameras();
    }
    return finish();
  }

 private:
  bool knows_its_start() const {
    if (!client_.now() || client_.reader().cluster() == 0) return false;
    const bool needs_its_word =
        may_be_a_copy() || state_.is_a_shows || options_.hold != 0 || !state_.former_holds.empty();
    if (needs_its_word && !keeper_->knows_earlier_word()) return false;
    return state_.cluster == 0 || client_.reader().continues(state_.cluster).has_value();
  }

  void speak_for(HoldId hold, bool is_inherited) {
    state_.hold = hold;
    keeper_ = std::make_unique<HoldKeeper>(host_, hold, selection_.output.name);
    if (options_.hold == 0) keeper_->part_from_others(is_inherited);
  }

  // Under the same name, it may be the recording itself on another disk.
  bool is_a_copy() const {
    const std::optional<Hold>& word = keeper_->earlier_word();
    return may_be_a_copy() && word && word->name != selection_.output.name;
  }

  bool may_be_a_copy() const { return options_.hold == 0 && state_.inode != 0 && state_.inode != folder_.inode(); }

  Result<> answer_rival() {
    if (keeper_->is_deposed()) keeper_->answer_rival();
    return std::exchange(state_.hold, keeper_->id()) == keeper_->id() ? Result<>() : save();
  }

  Result<> note_when_it_was_asked() {
    if (is_turned_on_again() && state_.turned_on_at == WallTime{}) state_.turned_on_at = host_.wall_now();
    const WallTime asked = is_turned_on_again() ? state_.turned_on_at : state_.asked_from;
    asked_from_ = host_.now() - std::max(host_.wall_now() - asked, 0ns);
    return state_.start == ClusterTime{} || is_turned_on_again() ? save() : Result<>();
  }

  Result<> begin() {
    speak_for(state_.hold, may_be_a_copy());
    if (auto saved = note_when_it_was_asked(); !saved) return saved;
    while (!client_.wait([this] { return knows_its_start(); }, kLookInterval)) {
      if (client_.stopping()) return shortfall("may end early");
      keeper_->maintain(client_.reader().view());
    }
    if (state_.cluster != 0 && client_.reader().continues(state_.cluster) == false)
      return failure("{} holds a recording from another cluster; choose a new folder", options_.to.folder.string());
    state_.cluster = client_.reader().cluster();
    if (is_a_copy()) speak_for(host_.random() | 1, false);
    keeper_->maintain(client_.reader().view());
    state_.hold = keeper_->id();
    state_.is_a_shows &= !may_be_a_copy() && keeper_->earlier_word().value_or(Hold{}).is_open();
    state_.inode = folder_.inode();
    if (auto agreed = agree_with(show_hold()); !agreed) return agreed;
    state_.is_a_shows = options_.hold != 0 || (state_.is_a_shows && !state_.is_retired);
    state_.is_retired = options_.is_retired();
    state_.reached_end = false;
    state_.turned_on_at = {};
    if (!options_.is_retired()) follow_selection();
    return start_copying().and_then([this] { return save(); }).map(options_.on_begun);
  }

  Result<> agree_with(const Hold& word) {
    const bool is_new = state_.start == ClusterTime{};
    const bool is_told = word.is_open() && (is_new || word.state == HoldState::expected);
    const Debts owed = is_told ? debts_left_by(word, selection_.cameras) : Debts();
    const bool has_an_end = options_.is_retired() && word.to != Hold::kOpenEnded;
    if (auto left = leave_what_it_has_passed(word); !left) return left;
    if (is_new) begin_afresh(word);
    if (is_new && has_an_end && !owed.empty()) state_.terms.clear();
    if (is_turned_on_again()) begin_after_the_break(owed);
    if (has_an_end && state_.is_retired && state_.end != ClusterTime{}) {  // it may have come and gone again
      for (Term& term : state_.terms) term.until = std::min(term.until, state_.end);
    }
    take_on(state_.terms, owed, client_.reader().view());
    if (!owed.empty()) note_other_folders(word);
    for (const Term& term : state_.terms) state_.start = std::min(state_.start, term.since);
    if (!options_.is_retired()) state_.end = {};
    if (has_an_end) end_as_told(word);
    return {};
  }

  // What the hold says of a camera that has files here may be this folder's own word, which a damaged file would belie.
  void note_other_folders(const Hold& word) {
    std::set<std::string> begun;
    for (const CameraState& camera : state_.cameras) {
      if (!camera.reels.empty()) begun.insert(camera.name);
    }
    std::vector<WrittenRange> news = word.written;
    std::erase_if(news, [&](const WrittenRange& each) {
      return begun.contains(each.log) || begun.contains(camera_of(each.log));
    });
    state_.in_other_folders = joined(std::move(state_.in_other_folders), news);
  }

  // Its gateway has ended the hold while it could not run. Other folders have the cameras that are no longer in it.
  void end_as_told(const Hold& word) {
    const ClusterTime reached = std::max({state_.start, state_.written_through, state_.end});
    const bool goes_further = word.is_honoured() && word.to > reached;
    const Debts owed = goes_further ? debts_of(word) : Debts();
    for (Term& term : state_.terms) {
      ClusterTime until = std::max(reached, term.since);
      for (const Debt& debt : share_of(owed, {term.cameras})) until = std::max(until, debt.until);
      if (goes_further) term.until = std::min(term.until, until);
    }
    if (const ClusterTime end = goes_further ? word.to : reached; std::exchange(state_.end, end) != end)
      state_.era_of_end = occasion_at(client_.reader().view(), end).era;
  }

  Result<> start_copying() {
    Result<std::unique_ptr<RecordFiles>> files = folder_.open_files(client_, state_);
    if (!files) return tl::unexpected(files.error());
    files_ = std::move(*files);
    copier_.emplace(host_, client_.reader(), keeper_.get(), files_->chunks(), files_->sink(),
                    CopierOptions{.terms = state_.terms,
                                  .sound = sound_names(selection_.with_sound),
                                  .settled_through = state_.settled_through,
                                  .seen_through = std::max(state_.seen_through, state_.written_through),
                                  .in_other_folders = state_.in_other_folders,
                                  .passed_over = state_.passed_over});
    copier_->await_encoders(options_.is_retired());
    for (const CameraState& camera : state_.cameras) copier_->take_up(camera.name);
    if (state_.end != ClusterTime{}) copier_->end_at(state_.end, state_.era_of_end);
    return {};
  }

  // A gateway registers a show's recording before it starts it, in case the command cannot even make its folder. If
  // the hold is further on, the files have been moved away, and the new ones begin where those stop.
  Hold show_hold() const {
    Hold word = keeper_->earlier_word().value_or(Hold{});
    if (options_.hold == 0 || word.version == 0) return {.state = HoldState::released};
    if (word.written_through == ClusterTime{}) word.written_through = keeper_->lacks_from();
    return word;
  }

  // Files cannot be given frames from before their start, so another hold keeps those, and `finish` names them.
  Result<> leave_what_it_has_passed(const Hold& word) {
    if (word.state != HoldState::expected) return {};
    Debts passed;
    for (const Term& term : state_.terms)
      std::ranges::copy(between(share_of(debts_of(word), {term.cameras}), {}, term.since), std::back_inserter(passed));
    passed = not_among(std::move(passed), debts_of(state_.terms));
    if (passed.empty()) return {};
    std::ranges::copy(passed, std::back_inserter(state_.passed_over));
    return FormerHold(client_, hash_of(wire::encode(passed), word.id) | 1, selection_.output.name)
        .leave_owing(passed, selection_.with_sound);
  }

  void begin_afresh(const Hold& word) {
    if (word.state == HoldState::recording) asked_from_ += options_.rewind;  // its earlier files have that
    const auto [since, start] = find_start(ClusterTime::max());
    state_.start = since;
    select_cameras(state_.terms, selection_.cameras, since, since, start);
  }

  std::pair<ClusterTime, Occasion> find_start(ClusterTime owed) const {
    const View& view = client_.reader().view();
    const ClockReading now = client_.reader().now().value_or(ClockReading{});
    const Duration ago = host_.now() - asked_from_;
    const ClusterTime asked = rewound(view, now.estimate, ago);
    if (owed < asked) return {std::max(owed, ClusterTime(1ns)), occasion_at(view, owed)};
    return {std::max(asked, ClusterTime(1ns)), occasion_before(view, now, ago)};
  }

  bool is_turned_on_again() const {
    return state_.is_retired && state_.end != ClusterTime{} && options_.hold != 0 && !options_.is_retired();
  }

  void begin_after_the_break(const Debts& owed) {
    ClusterTime asked = ClusterTime::max();
    for (const Debt& debt : owed) asked = std::min(asked, debt.until == ClusterTime::max() ? debt.since : asked);
    const auto [since, start] = find_start(asked);
    if (since <= state_.end) return;
    for (Term& term : state_.terms) term.until = std::min(term.until, state_.end);
    if (state_.reached_end) {
      state_.terms.clear();
      folder_.excuse_holes(state_, start.day);
    }
    for (const std::string& cameras : selection_.cameras)
      state_.terms.push_back(
          {cameras, since, ClusterTime::max(), start, state_.reached_end ? state_.end : ClusterTime{}});
    state_.written_through = std::max(state_.written_through, state_.reached_end ? since : ClusterTime{});
  }

  // A camera that is no longer selected is recorded up to the moment of that change.
  void follow_selection() {
    const ClusterTime since = std::max(state_.start, state_.written_through);
    warn_of_uncovered_patterns();
    client_.warn_of_uncovered_sound(selection_.cameras);
    select_cameras(state_.terms, selection_.cameras, client_.now().value_or(since), since,
                   occasion_at(client_.reader().view(), since));
  }

  // Until its own hold is stored, they are what keeps the frames that it lacks.
  void release_former_holds() {
    if (state_.former_holds.empty()) return;
    if (!former_hold_ && keeper_->is_stored())
      former_hold_.emplace(client_, state_.former_holds.back(), selection_.output.name);
    if (!former_hold_ || !former_hold_->try_to_release()) return;
    former_hold_.reset();
    state_.former_holds.pop_back();
  }

  Result<> follow_orders() {
    const std::optional<ClusterTime> now = client_.now();
    if (auto cameras = options_.take_new_cameras ? options_.take_new_cameras() : std::nullopt) {
      if (std::exchange(selection_.cameras, *cameras) != *cameras) {
        follow_selection();
        copier_->set_terms(state_.terms);
        if (auto saved = save(); !saved) return saved;
      }
    }
    if (client_.stopping() && !moved_at_) {
      host_.log(Severity::info, "recording up to this moment; a second signal stops it at once");
      copier_->set_patience(kPatienceWhenStopped);
      moved_at_ = host_.now();
    }
    if (moved_at_ && std::exchange(fetched_, copier_->entries_fetched()) != copier_->entries_fetched())
      moved_at_ = host_.now();
    copier_->await_encoders(options_.is_retired());
    const bool ends = client_.stopping() || options_.is_retired();
    if (ends == (state_.end != ClusterTime{}) || !now) return {};
    state_.is_retired = options_.is_retired();
    state_.end = ends ? *now : ClusterTime{};
    state_.era_of_end = ends ? client_.reader().now().value_or(ClockReading{}).era : 0;
    if (state_.is_a_shows && ends && !options_.is_retired()) {
      copier_->pause_at(*now, state_.era_of_end);  // the show still wants the rest
    } else {
      copier_->end_at(ends ? *now : ClusterTime::max(), state_.era_of_end);
    }
    return save();
  }

  std::vector<const ListedSource*> silent_sources() const {
    std::vector<const ListedSource*> silent;
    for (const ListedSource& source : client_.listing().sources | std::views::values) {
      if (source.matters && !source.closed && !source.heard) silent.push_back(&source);
    }
    return silent;
  }

  // The outlook may be older than the listing. So this counts only just after a checkpoint, which renews it.
  bool has_all_that_will_come() const {
    const std::optional<ClusterTime> now = client_.now();
    return moved_at_ && now && copier_->outlook() == Copier::Outlook::has_what_answers &&
           std::ranges::none_of(silent_sources(),
                                [&](const ListedSource* each) { return *now - each->through < kPatienceWhenStopped; });
  }

  // A retired recording has no time limit. A stopped one gives a machine that has only just fallen silent a moment.
  bool is_done() const {
    if (copier_->outlook() == Copier::Outlook::whole || client_.stopping_at_once()) return true;
    if (!moved_at_) return false;
    if (!client_.now() || host_.now() - *moved_at_ > kPatienceWhenStopped + kCheckpointInterval) return true;
    return has_all_that_will_come();
  }

  Result<> finish() {
    if (auto saved = checkpoint(true); !saved) return saved;
    state_.reached_end = copier_->outlook() == Copier::Outlook::whole;
    files_->tidy();
    warn_of_absent_cameras();
    if (auto saved = save(); !saved) return saved;
    // A show's hold tells what it lacks, and another name may go on with its folder.
    report(state_.reached_end || (options_.hold != 0 && keeper_->is_taken()));
    const std::string what = what_it_lacks();
    if (!client_.stopping_at_once()) client_.wait([this] { return keeper_->is_stored(); }, kLastWordWithin);
    if (!state_.reached_end) return shortfall(what);
    // The last release could go on after a plain file only from the next keyframe.
    if (options_.is_retired() || (!state_.is_a_shows && keeper_->cluster_has(Feature::plain_files))) close_files();
    if (options_.is_retired() && !keeper_->is_stored() && keeper_->refusal().empty())
      return failure("the nodes have yet to hear that the recording is over");
    std::set<std::string> silent = copier_->cameras_that_may_bring_more();
    for (const std::string& camera : copier_->hold().cameras_silent_at_the_end()) silent.insert(camera);
    if (!silent.empty()) {
      host_.log(Severity::warning,
                fmt::format("{} sent nothing around the end. If that was a stalled encoder and not a still, the nodes "
                            "keep its late frames, and `finish` will say to repeat this command",
                            fmt::join(silent, ", ")));
    }
    // A gateway would only start it again, and status tells of these.
    return options_.take_new_cameras ? Result<>() : check_for_missing_cameras();
  }

  // A second signal ends it.
  void close_files() {
    const auto goes_on = [this] {
      client_.wait([] { return true; }, 0s);
      return !client_.stopping_at_once();
    };
    for (const std::string& warning : folder_.make_plain(state_, goes_on)) host_.log(Severity::warning, warning);
  }

  Result<> check_for_missing_cameras() const {
    if (const std::vector<std::string>& forbidden = client_.listing().forbidden; !forbidden.empty())
      return failure("the files lack {}, which this key may not watch", fmt::join(forbidden, ", "));
    const std::vector<std::string> unwritten = files_->unwritten_cameras();
    if (unwritten.empty()) return {};
    return failure("the files lack {}, whose frames no file can take; those are kept in {}", fmt::join(unwritten, ", "),
                   (options_.to.folder / Leftovers::kFolderName).string());
  }

  std::string what_it_lacks() const {
    std::set<std::string> machines;
    for (const ListedSource* source : silent_sources()) machines.insert(source->machine);
    const std::vector<std::string>& nodes = client_.listing().silent_members;
    if (!copier_->failures().empty())
      return fmt::format("lack what could not be written: {}", copier_->failures().front());
    if (!machines.empty())
      return fmt::format("may lack what a silent machine has captured: {}", fmt::join(machines, ", "));
    if (copier_->outlook() == Copier::Outlook::has_what_answers) {
      if (const std::set<std::string> cameras = copier_->cameras_that_may_bring_more();
          nodes.empty() && !cameras.empty())
        return fmt::format("may lack what a silent encoder holds: {}", fmt::join(cameras, ", "));
      return nodes.empty() ? "lack a backlog that has not come"
                           : fmt::format("may lack what a silent node holds: {}", fmt::join(nodes, ", "));
    }
    const Duration early = state_.end - std::max(state_.start, copier_->written_through());
    return early > 0ns ? fmt::format("end {:.0f} s early", std::ceil(to_seconds(early))) : "may end early";
  }

  static Result<> shortfall(const std::string& what) {
    return failure("the files {}; repeat the command to get the rest", what);
  }

  // Nodes do not tell of cameras that a key may not watch.
  void warn_of_uncovered_patterns() const {
    const Identity key = selection_.identity();
    for (const std::string& each : selection_.cameras) {
      if (!is_pattern(each) || key.may(Action::watch_the_past, each)) continue;
      host_.log(Severity::warning,
                fmt::format("{} takes only the cameras that this key covers: {}", each, fmt::join(key.cameras, ", ")));
    }
  }

  void warn_of_absent_cameras() const {
    for (const std::string& each : selection_.cameras) {
      const auto has_it = [&](const CameraState& camera) {
        return camera.last_part() > 0 && selects(each, camera.name);
      };
      if (std::ranges::any_of(state_.cameras, has_it) || selection_.has_with_its_picture(each)) continue;
      host_.log(Severity::warning, is_pattern(each) ? fmt::format("no camera has matched {}; check the pattern", each)
                                                    : fmt::format("no picture has come from {}; check its name", each));
    }
  }

  void report(bool says_goodbye) {
    LedgerClient::Progress progress{state_.written_through, copier_->entries_fetched(), &files_->gaps()};
    for (const CameraState& camera : state_.cameras)
      std::ranges::copy(camera.lacks, std::back_inserter(progress.lacks));
    progress.says_goodbye = says_goodbye;
    client_.report(selection_.cameras, progress);
  }

  Result<> save() const {
    return folder_.hold().and_then([this] { return folder_.save(state_); });
  }

  Result<> checkpoint(bool last) {
    if (auto answered = answer_rival(); !answered) return answered;
    state_.terms = copier_->terms();
    if (state_.end != ClusterTime{})
      std::tie(state_.end, state_.era_of_end) = std::tie(copier_->end().time, copier_->end().era);
    const Result<> done = folder_.hold().and_then([this] { return files_->prepare_write(); }).and_then([&] {
      return copier_->checkpoint(last);
    });
    if (done) files_->keep_notes();
    if (copier_->written_through() != ClusterTime{}) state_.written_through = copier_->written_through();
    state_.terms = copier_->terms();
    state_.seen_through = copier_->seen_through();
    state_.settled_through = copier_->settled_through();
    if (const std::string refusal = keeper_->refusal(); std::exchange(refusal_, refusal) != refusal && !refusal.empty())
      host_.log(Severity::warning, fmt::format("the nodes will not keep frames for this recording: {}", refusal));
    report(false);
    return done;
  }

  LedgerClient& client_;
  Host& host_;
  Selection& selection_;
  const RecordOptions& options_;
  Checkpoint& state_;
  RecordFolder& folder_;
  std::unique_ptr<HoldKeeper> keeper_;
  std::optional<FormerHold> former_hold_;
  std::unique_ptr<RecordFiles> files_;
  std::optional<Copier> copier_;
  MachineTime asked_from_;  // since the time of day may be set while it waits for the nodes
  std::string refusal_;
  std::optional<MachineTime> moved_at_;  // once it is stopped: when it last got a frame
  uint64_t fetched_ = 0;
};

Result<> go_on_from_the_folder(LedgerClient& client, Selection& selection, const RecordOptions& options,
                               RecordFolder& folder) {
  Result<Checkpoint> state = load_or_begin(selection, options, folder, client.host().wall_now());
  if (!state) return tl::unexpected(state.error());
  if (options.hold != 0 && state->hold != options.hold) {
    std::erase(state->former_holds, options.hold);
    const bool may_be_a_copy = state->hold != 0 && state->inode != 0 && state->inode != folder.inode();
    const std::string& name = selection.output.name;
    const auto is_named_so = [&](const Hold& word) { return word.name == name; };
    const Result<bool> is_its_own =
        may_be_a_copy ? FormerHold(client, state->hold, name).read().map(is_named_so) : true;
    if (!is_its_own) return tl::unexpected(is_its_own.error());
    if (state->hold != 0 && *is_its_own) state->former_holds.push_back(state->hold);
    state->hold = options.hold;
  }
  state->keeps_archive |= options.keeps_archive || !options.copy_to.empty();
  if (state->hold == 0) state->hold = client.host().random() | 1;
  return Recorder(client, selection, options, *state, folder).run();
}

// Under a gateway, a command that ended would be started again, and would record under the mount point.
Result<> record_while_mounted(LedgerClient& client, Selection selection, const RecordOptions& options,
                              RecordFolder& folder) {
  while (true) {
    Result<> outcome = go_on_from_the_folder(client, selection, options, folder);
    if (outcome || !folder.disk_is_unmounted()) return outcome;
    client.host().log(Severity::error, outcome.error() + "; the nodes keep its frames until it is back");
    while (folder.disk_is_unmounted()) {
      if (client.stopping()) return failure("{}; repeat the command to get the rest", outcome.error());
      client.wait([] { return false; }, kCheckpointInterval);
      if (options.take_new_cameras) selection.cameras = options.take_new_cameras().value_or(selection.cameras);
    }
    folder.let_go();
    if (auto held = folder.hold(); !held) return held;
  }
}

// Of a retired recording. A folder that has gone is made again only for frames that no other folder is owed.
Result<bool> has_nothing_to_write(const Selection& selection, const RecordOptions& options, const RecordFolder& folder,
                                  const OpenClient& open_client) {
  const Result<std::optional<Checkpoint>> found = folder.peek();
  if (!found) return tl::unexpected(found.error());
  const std::optional<Checkpoint>& state = *found;
  if (options.hold == 0) return !state || state->reached_end;
  const bool is_anothers = state && state->hold != options.hold && state->hold != 0;
  const bool is_finished = state && state->reached_end && state->is_retired;
  if (state && !is_anothers && !is_finished) return false;
  return open_client().and_then([&](const std::unique_ptr<LedgerClient>& client) {
    FormerHold hold(*client, options.hold, selection.output.name);
    return hold.read().and_then([&](const Hold& word) -> Result<bool> {
      if (!word.is_open() || (!state && debts_left_by(word, selection.cameras).empty())) return true;
      if (!is_anothers || is_finished) return false;
      return FormerHold(*client, state->hold, selection.output.name)
          .read()
          .and_then([&](const Hold& its) -> Result<bool> {
            if (its.is_open()) return failure("{} has passed to another recording", options.to.folder.string());
            return false;
          });
    });
  });
}

// Its last run may have been killed after its end, but before its files were plain or its copy was whole.
Result<> tidy_after_the_end(const RecordOptions& options, RecordFolder& folder) {
  const auto finished = [&] {
    const std::optional<Checkpoint> state = folder.peek().value_or(std::nullopt);
    return state && state->reached_end && state->hold == options.hold ? state : std::nullopt;
  };
  std::optional<Checkpoint> state = finished();
  if (state && folder.hold()) {
    state = finished();
    if (state) folder.make_plain(*state, [] { return true; });
    folder.let_go();
  }
  if (!state || !state->keeps_archive || options.copy_to.empty()) return {};
  folder.begin_copy();
  return folder.finish_copy({});
}

// How a recorder's run ended.
struct Ending {
  Result<> outcome;
  // For its copy. There is no limit unless a user is in a hurry, or a gateway waits to start the next run.
  std::optional<Duration> patience;
};

Ending record_in_folder(const Selection& selection, const RecordOptions& options, RecordFolder& folder,
                        const OpenClient& open_client) {
  const Result<std::unique_ptr<LedgerClient>> opened = open_client();
  if (!opened) return {tl::unexpected(opened.error()), 0ns};
  LedgerClient& client = **opened;
  const Result<> outcome = record_while_mounted(client, selection, options, folder);
  if (client.stopping_at_once() || (!outcome && !client.stopping())) return {outcome, 0ns};
  if (options.hold != 0 && (client.stopping() || !outcome)) return {outcome, kLastWordWithin};
  return {outcome};
}

Result<> finish_copy(RecordFolder& folder, const Ending& ending, const Logger& log) {
  if (!ending.outcome && ending.patience == 0ns) return ending.outcome;  // which says to repeat the command
  if (!ending.patience) log(Severity::info, "the files are written; finishing the copy, unless a signal stops that");
  const Result<> copied = folder.finish_copy(ending.patience);
  if (!ending.outcome && !copied) log(Severity::error, copied.error());
  return ending.outcome ? copied : ending.outcome;
}

}  // namespace

Result<> record(const Selection& selection, const RecordOptions& options, RecordFolder& folder,
                const OpenClient& open_client) {
  if (auto named = selection.places(); !named) return tl::unexpected(named.error());
  const Result<bool> is_over =
      options.is_retired() ? has_nothing_to_write(selection, options, folder, open_client) : false;
  if (is_over != false) return is_over.and_then([&](bool /*it_is*/) { return tidy_after_the_end(options, folder); });
  if (auto mounted = folder.check_mounted(); !mounted && !folder.peek().value_or(std::nullopt)) return mounted;
  if (auto held = folder.hold(); !held) return held;
  if (!options.copy_to.empty()) folder.begin_copy();
  const Ending ending = record_in_folder(selection, options, folder, open_client);
  folder.let_go();
  return options.copy_to.empty() ? ending.outcome : finish_copy(folder, ending, selection.host.logger);
}

}  // namespace framealign::media
