#include "media/out/record.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "base/core/name_pattern.h"
#include "media/out/camera_scout.h"
#include "media/out/folder_lock.h"
#include "media/out/recording.h"
#include "playout/barrier/cursor.h"

namespace framealign::media {
namespace {

constexpr Duration kCheckpointInterval = 1s;
constexpr Duration kCatchUpWithin = 15s;
constexpr Duration kLastStretch = 5s;  // of that, in which it waits for no machine
constexpr int kGoodSpeed = 2;          // times the show's, at which it may take further stretches
constexpr Duration kPicturesWithin = 15s;
constexpr Duration kLookForTimeInterval = 5ms;
constexpr Duration kLongestRewind = 24h;

Result<Checkpoint> load_or_begin(const Selection& selection, const RecordOptions& options, WallTime now) {
  const Destination& to = options.to;
  const Result<std::optional<Checkpoint>> saved = load_checkpoint(to.folder);
  if (!saved) return tl::unexpected(saved.error());
  Checkpoint fresh{.container = to.container, .with_sound = selection.with_sound};
  fresh.asked_from = now - options.rewind;
  if (!*saved) {
    fresh.reached_end = options.is_retired();  // it has been moved away
    return fresh.reached_end ? fresh : to.create_empty().map([&] { return fresh; });
  }
  const Checkpoint& checkpoint = **saved;
  if (checkpoint.start == ClusterTime{} && checkpoint.asked_from != WallTime{}) {
    fresh.asked_from = std::clamp(checkpoint.asked_from, fresh.asked_from - kLongestRewind, fresh.asked_from);
    return fresh;
  }
  const auto goes_on = [&](const FileState& file) { return selection.selects(file.reel.camera); };
  if ((!options.take_new_cameras && !std::ranges::all_of(checkpoint.files, goes_on)) ||
      checkpoint.container != to.container || checkpoint.with_sound != selection.with_sound) {
    return failure("{} holds a recording with other cameras or options; repeat its command, or choose a new folder",
                   to.folder.string());
  }
  return checkpoint;
}

// Decides which cameras a recording has, and when it starts and ends.
class Recorder {
 public:
  Recorder(Feed& feed, Selection selection, const RecordOptions& options, Checkpoint& state, Recording& recording,
           FolderLock& lock, Duration rewind)
      : feed_(feed),
        selection_(std::move(selection)),
        options_(options),
        state_(state),
        recording_(recording),
        lock_(lock),
        scout_(feed, selection_.output.name),
        begins_in_the_past_(state.start != ClusterTime{} || rewind > 0ns) {}

  Result<> run() {
    if (auto begun = follow_selection().and_then([this] { return begin(); }); !begun) return begun;
    MachineTime due = feed_.host().now() + kCheckpointInterval;
    const MachineTime patient_until = feed_.host().now() + kPicturesWithin;
    bool warned = false;
    while (!done()) {
      if (auto stepped = step(); !stepped) return stepped;
      if (feed_.host().now() < due && !recording_.holds_much()) continue;
      if (auto saved = checkpoint(false); !saved) return saved;
      due = feed_.host().now() + kCheckpointInterval;
      if (due > patient_until && !std::exchange(warned, true)) warn_of_absent_cameras();
    }
    return checkpoint(true).and_then([this] { return finish(); });
  }

 private:
  // The start is saved as soon as the output knows it, which can be long before its first group.
  Result<> begin() {
    if (auto saved = state_.start == ClusterTime{} ? save() : Result<>(); !saved) return saved;
    while (!feed_.output().now() || feed_.output().cursor().empty()) {
      if (feed_.stopping()) return shortfall();
      feed_.wait_until(feed_.host().now() + kLookForTimeInterval);
    }
    if (state_.start == ClusterTime{}) state_.start = decode_cursor(feed_.output().cursor())->last_instant + 1ns;
    silent_until_ = feed_.output().now().value_or(ClockReading{}).estimate;  // for all that this run knows
    for (Selected& each : state_.selected) each.since = std::max(each.since, state_.start);
    if (!options_.is_retired()) state_.end = {};
    state_.reached_end = false;
    return save().map(options_.on_begun);
  }

  Result<> step() {
    if (auto cameras = options_.take_new_cameras ? options_.take_new_cameras() : std::nullopt) {
      selection_.cameras = std::move(*cameras);
      if (auto followed = follow_selection(); !followed) return followed;
    }
    if (auto noted = note_end(); !noted) return noted;
    wind_up();
    drop_the_unselected();
    if (awaits_cameras() && state_.end != ClusterTime{}) watch_silent_machines();
    if (must_scout_) {
      if (auto added = add_found_cameras(); !added) return added;
      if (!scout_.has_seen_past(std::max(recording_.instant(), state_.start))) {
        scout_.wait();
        return {};
      }
    }
    if (has_all_known_cameras()) {
      scout_.wait();  // the files stay at their end meanwhile
    } else if (const Group* group = feed_.next()) {
      recording_.take(*group);
    }
    return feed_.output().is_refused() ? failure("{}", feed_.output().problem()) : Result<>();
  }

  Result<> follow_selection() {
    scout_.forget();
    warn_of_uncovered_patterns();
    changed_at_ = ClusterTime::max();
    const std::vector<Selected> before = std::exchange(state_.selected, {});
    for (const std::string& each : selection_.cameras) {
      const auto known = std::ranges::find(before, each, &Selected::cameras);
      const ClusterTime reached = std::max({state_.start, state_.noted_until, recording_.instant()});
      state_.selected.push_back(known != before.end() ? *known : Selected{each, reached});
    }
    std::vector<std::string> cameras;
    for (const FileState& file : state_.files) {
      if (selection_.selects(file.reel.camera)) cameras.push_back(file.reel.camera);
    }
    std::ranges::copy_if(selection_.cameras, std::back_inserter(cameras), [&](const std::string& each) {
      return !is_pattern(each) && !selection_.has_with_its_picture(each);
    });
    for (const std::string& camera : cameras) {
      if (auto added = add_camera(camera); !added) return added;
    }
    must_scout_ = std::ranges::any_of(selection_.cameras, is_pattern) || state_.files.size() > kCamerasAskedForAllSound;
    return {};
  }

  Result<> add_found_cameras() {
    const ClusterTime since = std::ranges::min(state_.selected, {}, &Selected::since).since;
    for (const std::string& name : scout_.look(since)) {
      const std::string camera = selection_.selects(camera_of(name)) ? camera_of(name) : name;
      if (!selection_.selects(camera)) continue;
      if (auto added = add_camera(camera).and_then([&] { return feed_.expect(name, owed_since(camera)); }); !added)
        return added;
    }
    return {};
  }

  // A camera that is no longer selected is recorded up to the moment of that change.
  void drop_the_unselected() {
    if (const auto now = changed_at_ == ClusterTime::max() ? feed_.output().now() : std::nullopt) {
      changed_at_ = now->estimate;
      for (size_t place = 0; place < state_.files.size(); ++place) {
        if (!selection_.selects(state_.files[place].reel.camera)) feed_.stop_waiting_for_machine_of(place);
      }
    }
    if (!changed_at_ || recording_.instant() < *changed_at_) return;
    changed_at_.reset();
    for (size_t place = 0; place < state_.files.size(); ++place) {
      if (!selection_.selects(state_.files[place].reel.camera) && dropped_.insert(place).second)
        feed_.drop_camera(place);
    }
  }

  // From when it was first selected, however late it turns up: its machine may have been cut off, or its nodes down.
  ClusterTime owed_since(const std::string& camera) const {
    ClusterTime since = ClusterTime::max();
    for (const Selected& each : state_.selected) {
      if (state_.start != ClusterTime{} && selects(each.cameras, camera)) since = std::min(since, each.since);
    }
    return since;
  }

  // A camera is in the checkpoint before any cursor that has it.
  Result<> add_camera(const std::string& camera) {
    return recording_.place_for(camera).and_then([&](size_t place) {
      dropped_.erase(place);
      return feed_.add_camera(selection_, camera, place, owed_since(camera));
    });
  }

  // A recording runs some seconds behind the show, and must still reach the moment at which it was stopped.
  Result<> note_end() {
    const std::optional<ClockReading> now = feed_.output().now();
    if (feed_.stopping() && !give_up_at_) {
      give_up_at_ = feed_.host().now() + kCatchUpWithin;
      feed_.host().log(Severity::info, "recording up to this moment; a second signal stops it at once");
    }
    const bool ends = feed_.stopping() || options_.is_retired();
    if (ends == (state_.end != ClusterTime{}) || !now) return {};
    state_.end = ends ? now->estimate : ClusterTime{};
    return save();
  }

  // One dead machine may have kept all the files minutes behind.
  void wind_up() {
    const MachineTime now = feed_.host().now();
    if (!give_up_at_ || now < *give_up_at_ - kLastStretch) return;
    feed_.output().stop_waiting_for_machines();
    if (!stretch_began_at_) stretch_began_at_ = std::max(recording_.instant(), state_.start);
    if (has_passed_the_end() || recording_.instant() < *stretch_began_at_ + kGoodSpeed * kLastStretch) return;
    stretch_began_at_ = recording_.instant();
    give_up_at_ = now + kLastStretch;
  }

  bool awaits_cameras() const {
    const auto is_unseen = [this](const FileState& file) {
      return file.reel.part == 0 && selection_.selects(file.reel.camera);
    };
    return must_scout_ || std::ranges::any_of(state_.files, is_unseen);
  }

  // The output waits for a silent machine's known cameras. One that began in the silence shows only after it.
  void watch_silent_machines() {
    if (!must_scout_) scout_.look(state_.end);
    const std::optional<ClockReading> now = feed_.output().now();
    // A retired recording has no time limit, so it would wait for a dead machine for ever.
    const bool lost_one = feed_.stopping() && scout_.has_lost_a_machine_since(state_.start);
    awaits_machine_ = now && (lost_one || scout_.may_be_owed_cameras_from_before(state_.end));
    if (awaits_machine_) silent_until_ = now->estimate;
  }

  bool has_passed_the_end() const { return state_.end != ClusterTime{} && recording_.instant() >= state_.end; }
  bool has_all_known_cameras() const {
    return has_passed_the_end() && !may_lack_cameras() && !feed_.output().owes_frames_before(state_.end);
  }
  bool has_all() const {
    return has_all_known_cameras() && !feed_.output().has_passed_silent_machine(state_.end) &&
           (!awaits_cameras() || scout_.has_seen_past(silent_until_));
  }

  // Nodes that it has never heard may have the only copies of a camera from before it began to ask.
  bool may_lack_cameras() const {
    return must_scout_ && begins_in_the_past_ && scout_.may_have_missed_cameras() &&
           recording_.instant() < state_.end + kSilenceLimit;
  }

  bool done() const {
    if (has_all()) return true;
    return feed_.stopping_at_once() || (give_up_at_ && (!feed_.output().now() || feed_.host().now() > *give_up_at_));
  }

  Result<> finish() {
    state_.reached_end = has_all();
    warn_of_absent_cameras();
    if (auto saved = save(); !saved) return saved;
    if (!state_.reached_end) return shortfall();
    feed_.output().close();  // one that is not closed shows in `framealign finish` as having stopped early
    return {};
  }

  Result<> shortfall() const {
    std::string what = "may end early";
    if (awaits_machine_ || has_all_known_cameras()) {
      what = "may lack what a silent machine has captured";
    } else if (has_passed_the_end()) {
      what = may_lack_cameras() ? "may lack cameras, since several nodes have not answered"
                                : "lack a backlog that is still coming";
    } else if (state_.end != ClusterTime{} && recording_.instant() != ClusterTime{}) {
      what = fmt::format("end {:.0f} s early", std::ceil(to_seconds(state_.end - recording_.instant())));
    }
    return failure("the files {}; repeat the command while the cluster's history still has the rest", what);
  }

  // Nodes do not tell of cameras that a key may not watch.
  void warn_of_uncovered_patterns() const {
    const Identity key = selection_.identity();
    for (const std::string& each : selection_.cameras) {
      if (!is_pattern(each) || key.may(Action::watch, each)) continue;
      feed_.host().log(Severity::warning, fmt::format("{} takes only the cameras that this key covers: {}", each,
                                                      fmt::join(key.cameras, ", ")));
    }
  }

  void warn_of_absent_cameras() const {
    if (state_.files.empty()) feed_.host().log(Severity::warning, "no camera has matched; check the patterns");
    for (const FileState& file : state_.files) {
      if (file.reel.part > 0) continue;
      feed_.host().log(Severity::warning, fmt::format("no picture has come from {}; check its name", file.reel.camera));
    }
  }

  Result<> save() const {
    return lock_.hold().and_then([this] { return save_checkpoint(options_.to.folder, state_, true); });
  }

  Result<> checkpoint(bool last) {
    return lock_.hold().and_then([&] { return recording_.checkpoint(dropped_, last); });
  }

  Feed& feed_;
  Selection selection_;
  const RecordOptions& options_;
  Checkpoint& state_;
  Recording& recording_;
  FolderLock& lock_;
  CameraScout scout_;
  bool begins_in_the_past_;
  bool must_scout_ = false;
  bool awaits_machine_ = false;
  ClusterTime silent_until_{};             // a machine that may have begun a camera before the end
  std::optional<ClusterTime> changed_at_;  // of the selection, until the files reach that; the most, until it is known
  std::set<size_t> dropped_;
  std::optional<MachineTime> give_up_at_;
  std::optional<ClusterTime> stretch_began_at_;
};

}  // namespace

Result<> record(const Selection& selection, const RecordOptions& options) {
  const Destination& to = options.to;
  if (auto named = selection.places(); !named) return tl::unexpected(named.error());
  if (std::error_code error; options.is_retired() && !std::filesystem::exists(to.folder, error) && !error) return {};
  FolderLock lock(to.folder);
  if (auto held = lock.hold(); !held) return held;
  const WallTime began(std::chrono::system_clock::now().time_since_epoch());
  Result<Checkpoint> state = load_or_begin(selection, options, began);
  if (!state) return tl::unexpected(state.error());
  if (options.is_retired() && state->reached_end) return {};

  OutputOptions output = RecordingFolder::options_for(selection);
  output.knows_its_end = true;
  output.cursor = state->cursor;
  if (state->start == ClusterTime{}) {
    output.rewind = state->asked_from == WallTime{} ? options.rewind : began - state->asked_from;
  } else if (output.cursor.empty()) {
    output.start = state->start;
  }
  Selection so_far = selection;
  so_far.cameras.clear();
  for (const FileState& file : state->files) so_far.cameras.push_back(file.reel.camera);
  return Feed::open(so_far, output).and_then([&](const std::unique_ptr<Feed>& feed) {
    return Recording::open(*feed, to, *state).and_then([&](const std::unique_ptr<Recording>& recording) {
      return Recorder(*feed, selection, options, *state, *recording, lock, output.rewind).run();
    });
  });
}

}  // namespace framealign::media
