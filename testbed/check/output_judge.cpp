#include "testbed/check/output_judge.h"

#include <ranges>

#include "base/core/limits.h"
#include "testbed/check/audit.h"

namespace framealign::checking {
namespace {

constexpr Duration kMaxSpread = 2 * kHalfWindow;
constexpr Duration kMaxEarly = 12ms;  // a frame's place in its window, and the error of an output's own clock
constexpr Duration kHandOverSlack = 100ms;
constexpr Duration kTimeToSubscribe = 1s;
constexpr Duration kInstantError = 2 * kHalfWindow + 1ms;
constexpr double kMaxTimebaseError = 600e-6;
// An automatic delay that moves no faster than this cannot be seen.
constexpr double kMaxDelaySlew = 0.02;
constexpr Duration kMaxDelayStep = 1ms;

Duration scaled(Duration span, double factor) { return from_seconds(to_seconds(std::chrono::abs(span)) * factor); }

}  // namespace

OutputJudge::OutputJudge(Findings& findings, std::deque<Ledger>& ledgers, uint32_t index)
    : findings_(findings),
      ledgers_(ledgers),
      state_{index, findings.run.outputs[index], findings.faults.output(index),
             findings.run.outputs[index].delay.value_or(kDefaultDelay)},
      grouping_(findings, index),
      track_by_camera_(ledgers.size()) {}

void OutputJudge::judge_queued(TrueTime before, TrueTime give_up) {
  for (; !queue_.empty() && queue_.front().received < before; queue_.pop_front()) {
    OutputBatch& batch = queue_.front();
    if (std::erase_if(batch.rows, [&](const OutputRow& row) { return row.camera >= ledgers_.size(); }) > 0) {
      findings_.report(Breach::altered, batch.received, "output {}: group {} names a camera that does not exist",
                       state_.index, batch.group);
    }
    for (OutputRow& row : batch.rows) row.camera = source_of(row);
    if (!knows_frames(batch) && batch.received >= give_up) return;
    repeat_for_standbys(batch);
    if (batch.is_group) {
      judge_group(batch);
    } else {
      judge_requests(batch);
    }
  }
}

// An output knows a camera's two sources by one name, and only the run tells them apart.
uint32_t OutputJudge::source_of(const OutputRow& row) {
  const std::optional<uint32_t> partner = ledgers_[row.camera].air().partner();
  return partner && ledgers_[*partner].has_run(row.run) ? *partner : row.camera;
}

void OutputJudge::repeat_for_standbys(OutputBatch& batch) {
  for (size_t place = 0, rows = batch.rows.size(); place < rows; ++place) {
    OutputRow row = batch.rows[place];
    const std::optional<uint32_t> partner = ledgers_[row.camera].air().partner();
    if (!partner || row.has_payload() || ledgers_[row.camera].has_run(row.run)) continue;
    row.camera = *partner;
    batch.rows.insert(batch.rows.begin() + static_cast<ptrdiff_t>(++place), row);
    places_.emplace(places_.begin() + static_cast<ptrdiff_t>(place));
    ++rows;
  }
}

bool OutputJudge::knows_frames(const OutputBatch& batch) {
  bool known = true;
  places_.clear();
  for (const OutputRow& row : batch.rows) {
    std::optional<uint64_t>& place = places_.emplace_back();
    if (!row.has_payload()) continue;
    place = ledgers_[row.camera].place_of({row.run, row.seq});
    known = known && place && *place < ledgers_[row.camera].end();
  }
  return known;
}

CameraAudit& OutputJudge::track_of(uint32_t camera) {
  CameraAudit*& track = track_by_camera_[camera];
  if (track != nullptr) return *track;
  if (const CameraInfo& info = ledgers_[camera].info(); !info.standby_of || !state_.live()) {
    state_.traffic.mbps += info.mbps;
    state_.traffic.keyframe_megabits += info.keyframe_megabits;
  }
  track = &tracks_.try_emplace(camera, findings_, state_, ledgers_[camera]).first->second;
  return *track;
}

void OutputJudge::judge_requests(const OutputBatch& batch) {
  const Duration rewind = std::exchange(hears_requests_, true) ? 0s : state_.info.rewind;
  for (const OutputRow& row : batch.rows) {
    CameraAudit& track = track_of(row.camera);
    if (row.kind == RowKind::asked_to_add) {
      if (!track.subscribed() && !track.asked_to_add) {
        track.asked_to_add = batch.received - rewind;
        track.want_from(*track.asked_to_add + kTimeToSubscribe);
      }
      last_frames_received_ = std::max(last_frames_received_, batch.received + kMaxLiveAge);  // its encoder may be slow
    } else {
      track.may_drop = track.subscribed() || track.asked_to_add;
      if (state_.live() || batch.received >= findings_.run.end)
        check_add_was_prompt(row.camera, batch.received - kMaxLiveAge);
      if (track.asked_to_add && batch.received < findings_.run.end) track.want_until(batch.received - kMaxLiveAge);
      track.asked_to_add.reset();
    }
  }
}

void OutputJudge::judge_group(const OutputBatch& group) {
  ++findings_.figures().groups;
  if (!hears_requests_ && !last_instant_) infer_first_requests(group);
  check_order(group);
  if (state_.live() && !state_.info.delay) state_.note_delay(group.due - group.instant);
  if (const std::optional<Span> captured = check_frames(group)) {
    if (state_.live()) {
      check_delay(group);
      check_hand_over(group, *captured);
    } else {
      check_recorder_pause(group);
      passed_ = std::max(passed_, captured->from - kHandOverSlack);
    }
    check_true_order(group, *captured);
    check_timebase(group, captured->from);
    last_frames_received_ = group.received;
  }
  const Span instant = true_time_of(group);
  last_dropped_.clear();
  for (size_t row = 0; row < group.rows.size(); ++row) {
    if (places_[row]) {
      CameraAudit& track = track_of(group.rows[row].camera);
      group.rows[row].kind == RowKind::frame ? track.on_frame(*places_[row]) : track.on_reference(*places_[row]);
    }
    judge_row(group.rows[row], instant);
  }
  if (state_.live()) passed_ = group.received - kMaxLiveAge - kHandOverSlack;
}

// A record does not have the application's requests.
void OutputJudge::infer_first_requests(const OutputBatch& first_group) {
  const TrueTime asked = findings_.run.start + (state_.info.start > 0s ? state_.info.start : -kLeadIn);
  for (const OutputRow& row : first_group.rows) {
    if (row.kind == RowKind::add) track_of(row.camera).want_from(asked - state_.info.rewind + kTimeToSubscribe);
  }
}

void OutputJudge::check_order(const OutputBatch& group) {
  if (last_instant_ && (group.instant <= *last_instant_ || group.group <= state_.group)) {
    findings_.report(Breach::disordered, group.received, "output {}: group {} at instant {} follows group {} at {}",
                     state_.index, group.group, to_ns(group.instant), state_.group, to_ns(*last_instant_));
  }
  if (std::exchange(said_closed_, false)) {
    findings_.report(Breach::mismarked, group.received, "output {}: group {} follows a gap that called it closed",
                     state_.index, group.group);
  }
  last_instant_ = group.instant;
  state_.group = group.group;
  state_.received = group.received;
}

// Two windows may overlap, so true time can go back by as much as a group spans, and no fault excuses more.
void OutputJudge::check_true_order(const OutputBatch& group, Span captured) {
  const Duration back = latest_captured_ - captured.from;
  if (back > kMaxSpread + findings_.reference_error) {
    findings_.report(Breach::disordered, group.received, "output {}: group {} goes back {:.1f} ms in true capture time",
                     state_.index, group.group, to_ms(back));
  }
  latest_captured_ = captured.until;
}

// Gives the span of the frames' capture times, if there are any.
std::optional<Span> OutputJudge::check_frames(const OutputBatch& group) {
  const OutputRow* earliest = nullptr;
  const OutputRow* latest = nullptr;
  Span captured{kNever, TrueTime::min()};
  findings_.figures().frames_released +=
      static_cast<uint64_t>(std::ranges::count(group.rows, RowKind::frame, &OutputRow::kind));
  for (size_t number = 0; number < group.rows.size(); ++number) {
    const OutputRow& row = group.rows[number];
    if (!row.has_payload()) continue;
    const auto complain = [&](Breach breach, std::string_view what) {
      findings_.report(breach, group.received, "output {} group {}: camera {} run {} seq {} {}", state_.index,
                       group.group, row.camera, row.run, row.seq, what);
    };
    Ledger& ledger = ledgers_[row.camera];
    std::optional<uint64_t>& place = places_[number];
    if (!place || *place < ledger.begin()) {
      place ? complain(Breach::repeated, "is older than any frame that the output could still be owed")
            : complain(Breach::altered, "was never captured");
      place.reset();
      continue;
    }
    Fact& fact = ledger.at(*place);
    if (fact.hash != row.hash) complain(Breach::altered, "has other bytes than were captured");
    if (row.kind == RowKind::reference) {
      check_reference(group, row, fact);
      continue;
    }
    if (fact.instant == ClusterTime{}) fact.instant = group.instant;
    if (fact.instant != group.instant) complain(Breach::shifted, "had another instant when it was first released");
    grouping_.on_frame(group, ledger, fact, row.bound);
    if (fact.captured < captured.from) std::tie(captured.from, earliest) = std::pair(fact.captured, &row);
    if (fact.captured > captured.until) std::tie(captured.until, latest) = std::pair(fact.captured, &row);
  }
  if (earliest == nullptr || latest == nullptr) return std::nullopt;

  const Duration spread = captured.until - captured.from;
  raise_to(findings_.figures().worst_spread, spread);
  if (spread > kMaxSpread + findings_.reference_error) {
    findings_.report(Breach::misaligned, captured.from,
                     "output {} group {}: camera {} seq {} was captured {:.3f} ms before camera {} seq {}",
                     state_.index, group.group, earliest->camera, earliest->seq, to_ms(spread), latest->camera,
                     latest->seq);
  }
  return captured;
}

void OutputJudge::check_reference(const OutputBatch& group, const OutputRow& row, const Fact& fact) {
  const auto complain = [&](Breach breach, std::string_view what) {
    findings_.report(breach, group.received, "output {} group {}: camera {} run {} seq {} came as a late reference, {}",
                     state_.index, group.group, row.camera, row.run, row.seq, what);
  };
  if (!state_.info.late_references || !state_.live()) complain(Breach::unheeded, "which the output did not ask for");
  const Span instant = true_time_of(group);
  if (fact.instant != ClusterTime{} ? fact.instant > group.instant : fact.captured > instant.until + kHalfWindow)
    complain(Breach::mismarked, "but its own group was still to come");
  const Duration age = group.received - fact.captured;
  if (age > kMaxLiveAge &&
      state_.faults.pause_starts.overlaps({instant.from + state_.delay - kMaxEarly, group.received}))
    return;
  raise_to(findings_.figures().worst_age, age);
  if (age > kMaxLiveAge + findings_.reference_error) complain(Breach::overdue, "over 1.5 s after its capture");
}

void OutputJudge::check_delay(const OutputBatch& group) {
  const Duration delay = group.due - group.instant;
  const bool automatic = !state_.info.delay;
  const Duration before = state_.info.delay.value_or(checked_delay_);
  const Duration allowed =
      automatic && landmark_ ? kMaxDelayStep + scaled(group.instant - landmark_->instant, kMaxDelaySlew) : 0s;
  if ((!automatic || landmark_) && std::chrono::abs(delay - before) > allowed) {
    findings_.report(Breach::shifted, group.received, "output {} group {}: the delay went from {:.3f} to {:.3f} ms",
                     state_.index, group.group, to_ms(before), to_ms(delay));
  }
  if (automatic) checked_delay_ = delay;
}

void OutputJudge::check_hand_over(const OutputBatch& group, Span captured) {
  const Duration age = group.received - captured.from;
  const TrueTime due = captured.from + state_.delay;
  // A process can be stopped between the library's last look at the clock and the application's first.
  if (age > kMaxLiveAge && state_.faults.pause_starts.overlaps({due - kMaxEarly, captured.from + kMaxLiveAge})) return;
  raise_to(findings_.figures().worst_age, age);
  if (age > kMaxLiveAge + findings_.reference_error) {
    findings_.report(Breach::overdue, group.received, "output {} group {}: handed over {:.1f} ms after capture",
                     state_.index, group.group, to_ms(age));
  }
  if (troubled({captured.from, group.received})) return;
  findings_.lateness.add(group.received - due);
  const Duration early = captured.until + state_.delay - group.received;
  if (early > kMaxEarly + unavoidably_early(group.received) + findings_.reference_error) {
    findings_.report(Breach::shifted, group.received, "output {} group {}: handed over {:.1f} ms before it was due",
                     state_.index, group.group, to_ms(early));
  }
}

// Instants must keep pace with true time, whichever node keeps the timebase. Only a new era may jump.
void OutputJudge::check_timebase(const OutputBatch& group, TrueTime captured) {
  const std::optional<Landmark> last = std::exchange(landmark_, Landmark{group.instant, captured, group.received});
  if (state_.live()) findings_.landmark = landmark_;
  if (!last ||
      findings_.faults.cluster().unsettled.overlaps({last->captured, std::max(group.received, captured + kMaxLiveAge)}))
    return;
  const Duration elapsed = captured - last->captured;
  const Duration jump = (group.instant - last->instant) - elapsed;
  if (std::chrono::abs(jump) <= kInstantError + scaled(elapsed, kMaxTimebaseError) + findings_.reference_error) return;
  findings_.report(Breach::shifted, group.received, "output {} group {}: instants jumped {:.1f} ms against true time",
                   state_.index, group.group, to_ms(jump));
}

// A recorder has no due times, so its resuming after a node's fault is measured between its groups.
void OutputJudge::check_recorder_pause(const OutputBatch& group) {
  if (!landmark_) {
    const Span start{findings_.run.start + state_.info.start, group.received};
    if (state_.info.rewind > 0s && state_.info.start > 0s && !troubled(start))
      findings_.figures().replay_starts.push_back(wait_of(start));
    return;
  }
  const Span pause{last_frames_received_, group.received};
  const Duration length = pause.until - pause.from;
  const bool is_its_longest = !longest_pause_ || length > longest_pause_->length;
  const bool counts_for_failover = length > std::min(kMaxFreeze, findings_.figures().recorder_pause) &&
                                   findings_.faults.cluster().one_node.overlaps(pause);
  if ((!is_its_longest && !counts_for_failover) || is_excused(pause)) return;
  if (is_its_longest) longest_pause_ = wait_of(pause);
  if (!counts_for_failover) return;
  raise_to(findings_.figures().recorder_pause, length);
  if (!pause.longer_than(kMaxFreeze)) return;
  findings_.report(Breach::frozen, pause.from,
                   "output {}: the recorder got no frame for {:.2f} s around a node's fault", state_.index,
                   to_seconds(length));
}

bool OutputJudge::is_excused(Span pause) const {
  if (troubled(pause) || findings_.faults.cluster().cannot_save.overlaps(pause)) return true;
  const Span waited{landmark_.value().captured, pause.until};
  return std::ranges::any_of(tracks_, [&](const auto& entry) {
    const Ledger& ledger = ledgers_[entry.first];
    const MachineFaults& machine = findings_.faults.machine(ledger.info().machine);
    const CameraFaults& encoder = findings_.faults.camera(entry.first);
    // A camera that has closed is a silent one, and may have closed a period before the others.
    const bool had_closed = waited.from + 2 * ledger.period() >= findings_.run.end;
    return had_closed || ledger.clock_in_doubt(waited) || machine.too_small(waited) ||
           machine.link.hold_up(waited) > kMaxFreeze / 2 || encoder.stalls.overlaps(waited) ||
           encoder.silences.overlaps(waited) || ledger.period() * (ledger.info().b_frames + 1) > kMaxFreeze / 2;
  });
}

OutputWait OutputJudge::wait_of(Span span) const {
  return {span.until - span.from, span.from - findings_.run.start, state_.index};
}

void OutputJudge::judge_row(const OutputRow& row, Span instant) {
  if (row.has_payload()) return;
  CameraAudit& track = track_of(row.camera);
  if (row.kind == RowKind::gap) {
    track.on_gap(row);
    said_closed_ |= row.reason == GapReason::closed;
    // A recorder that is working through the frames before a new camera's keyframe is not standing still.
    if (row.reason == GapReason::awaiting_keyframe) last_frames_received_ = state_.received;
  } else if (row.kind == RowKind::late) {
    if (state_.received > findings_.run.start + state_.delay && instant.until < findings_.run.end) {
      ++findings_.figures().late_marks;
    }
    track.on_late(instant);
  } else if (row.kind == RowKind::add && !track.subscribed()) {
    check_add_was_prompt(row.camera, instant.from);
    track.asked_to_add.reset();
    track.subscribe(instant);
  } else if (row.kind == RowKind::drop && track.subscribed()) {
    if (hears_requests_ && !std::exchange(track.may_drop, false) &&
        !state_.faults.restarts.overlaps({{}, state_.received})) {
      findings_.report(Breach::unheeded, state_.received, "output {} group {}: camera {} was dropped unasked",
                       state_.index, state_.group, row.camera);
    }
    track.unsubscribe(instant.from);
    last_dropped_.push_back(row.camera);
  }
}

// An output could look perfect by never starting, so a subscription must cover what was captured soon after asking.
void OutputJudge::check_add_was_prompt(uint32_t camera, TrueTime from) {
  const std::optional<TrueTime> asked = track_of(camera).asked_to_add;
  if (!asked) return;
  const TrueTime wanted = std::max({*asked, findings_.run.start, *asked + state_.info.rewind - findings_.run.history});
  const Span missed{wanted, std::min(from, findings_.run.end)};
  // A new output has no time until a conductor is elected, so it has as long as one that resumes after a failure.
  const Duration limit = findings_.faults.cluster().one_node.overlaps({*asked, *asked}) ? kMaxFreeze : kTimeToSubscribe;
  if (!missed.longer_than(limit) || troubled({*asked, std::max(from, state_.received)})) return;
  findings_.report(Breach::unheeded, wanted, "output {}: camera {} was still not added {:.2f} s after it was asked for",
                   state_.index, camera, to_seconds(missed.until - missed.from));
}

// Where a group's instant lies in true time.
Span OutputJudge::true_time_of(const OutputBatch& group) const {
  const Duration error = kInstantError + findings_.reference_error;
  if (!landmark_) {
    const TrueTime latest = group.received - (group.due - group.instant);
    if (troubled({findings_.run.start, group.received})) return {findings_.run.start - 1s, group.received + error};
    // The output's own clock, which gave `due`, is only roughly set while its probes queue.
    const bool rough = findings_.faults.cluster().one_node.overlaps({findings_.run.start, group.received});
    // A recorder may have waited long for its first group, while cluster time drifted against true time.
    const Duration doubt = error + scaled(group.due - group.instant, state_.live() ? 0 : kMaxTimebaseError);
    Span span{latest - kHandOverSlack - doubt,
              latest + doubt + std::max(rough ? kHandOverSlack : 0s, unavoidably_early(group.received))};
    // It can also have begun fast, for a cause that no event shows. Another output's frames tell.
    const std::optional<Landmark>& other = findings_.landmark;
    if (other && state_.live() && !findings_.faults.cluster().unsettled.overlaps({other->captured, group.received}))
      span.until = std::max(span.until, other->captured + (group.instant - other->instant) + error);
    return span;
  }
  const Duration since = group.instant - landmark_->instant;
  if (since != 0s && findings_.faults.cluster().unsettled.overlaps({landmark_->captured, group.received})) {
    return {landmark_->captured - error, group.received};
  }
  const Duration doubt = error + scaled(since, kMaxTimebaseError);
  return {landmark_->captured + since - doubt, landmark_->captured + since + doubt};
}

// No probe can tell a standing queue from a wrong time, and a far output must stay under the age limit whatever its
// error.
Duration OutputJudge::unavoidably_early(TrueTime time) const {
  const Duration queued = (state_.faults.link.floor_at(time) + findings_.faults.floor_at_every_node(time)) / 2;
  const Duration doubt = state_.info.round_trip / 2 + queued;
  return queued + (state_.live() && doubt > (kMaxLiveAge - state_.delay) / 2 ? doubt : 0ns);
}

bool OutputJudge::troubled(Span span) const {
  return state_.faults.trouble.overlaps(span) || findings_.faults.cluster().trouble.overlaps(span);
}

bool OutputJudge::long_dead() const { return state_.faults.dead_from < findings_.now - kSurvivableCut; }

// A recorder rightly waits for its own cameras' old frames while some of them are still being saved.
TrueTime OutputJudge::trickles_from(TrueTime lately) const {
  TrueTime oldest = kNever;
  bool trickles = false;
  for (const auto& [camera, track] : tracks_) {
    oldest = std::min(oldest, ledgers_[camera].first_unsaved_at(lately));
    trickles |= ledgers_[camera].last_saved() > lately;
  }
  constexpr Duration kWaitsBefore = 1s;  // it stands at the last frame that came
  return trickles && oldest != kNever ? oldest - kWaitsBefore : kNever;
}

// An output says nothing while it is stopped, as overnight.
TrueTime OutputJudge::before_stops(TrueTime overdue) const {
  for (const Span& span : state_.faults.restarts.all() | std::views::reverse) {
    const TrueTime until = std::min(span.until, findings_.now);
    if (until > overdue) overdue -= std::max(until - span.from, 0ns);
  }
  return overdue;
}

TrueTime OutputJudge::settle(TrueTime overdue, TrueTime lately, std::vector<uint64_t>& first_needed) {
  overdue = before_stops(overdue);
  if (!state_.live() && overdue > findings_.run.start) overdue = std::min(overdue, trickles_from(lately));
  if (long_dead()) overdue = std::max(overdue, findings_.now - kSurvivableCut);
  for (auto& [camera, track] : tracks_) {
    track.settle(passed_, overdue);
    first_needed[camera] = std::min(first_needed[camera], track.first_needed());
  }
  return overdue;
}

void OutputJudge::finish() {
  judge_queued(kNever, kNever);
  if (Figures& figures = findings_.figures(); longest_pause_)
    (state_.info.rewind > 0s ? figures.replay_pauses : figures.complete_pauses).push_back(*longest_pause_);
  // Closing ends every subscription wherever the output had got to, which must not excuse what it never reached.
  // A recorder may rightly still be waiting for a machine, a link or a cluster whose fault never ends.
  state_.closed_waiting = !state_.live() && std::ranges::any_of(last_dropped_, [&](uint32_t camera) {
    return findings_.faults.machine(ledgers_[camera].info().machine).outages.overlaps({kNever, kNever}) &&
           !ledgers_[camera].all_saving_decided();
  });
  const TrueTime start = findings_.run.start + state_.info.start;
  const bool waited_from_the_start = std::ranges::any_of(last_dropped_, [&](uint32_t camera) {
    const Spans& outages = findings_.faults.machine(ledgers_[camera].info().machine).outages;
    const std::optional<Span> endless = outages.first_overlap({kNever, kNever});
    return endless && endless->from < start + kMachineRecovery;
  });
  const bool cannot_go_on = !state_.live() && troubled({kNever, kNever});
  for (const uint32_t camera : last_dropped_) {
    if (state_.received >= findings_.run.end && !state_.closed_waiting && !cannot_go_on) track_of(camera).resubscribe();
    // With no frame released, nothing ties its instants to true time, and it had got nowhere.
    if (state_.closed_waiting && !landmark_ && waited_from_the_start) track_of(camera).unsubscribe(findings_.run.start);
  }
  for (auto& [camera, track] : tracks_) {
    check_add_was_prompt(camera, findings_.now);
    track.settle(kNever, kNever);
  }
  if (state_.live() && !state_.had_timely_frames) findings_.verdict.live_outputs_not_judged.push_back(state_.index);
  if (!hears_requests_ && !last_instant_ && start + kTimeToSubscribe < findings_.run.end &&
      !troubled({start, findings_.now})) {
    findings_.report(Breach::unheeded, start, "output {} was never given a group", state_.index);
  }
}

TrueTime OutputJudge::may_subscribe_from() const {
  if (long_dead()) return kNever;
  return std::max(passed_, findings_.run.start + state_.info.start - state_.info.rewind - kMaxLiveAge);
}

bool OutputJudge::is_catching_up() const {
  constexpr Duration kLongestPause = 10s;
  const Span now{findings_.now, findings_.now};
  const bool is_hindered = state_.faults.trouble.overlaps(now) || state_.faults.link.slowed(now);
  return !state_.live() && is_hindered && landmark_ && findings_.now - landmark_->received < kLongestPause;
}

bool OutputJudge::drained() {
  const TrueTime now = findings_.now;
  if (state_.faults.dead_from <= now) return true;
  const std::optional<Span> trouble = state_.faults.trouble.first_overlap({now, now});
  if ((trouble && trouble->until != kNever) || state_.faults.restarts.overlaps({now, now})) return false;
  if (now < findings_.run.start + state_.info.start + kTimeToSubscribe) return false;
  // A live output has had its chance once everything is past due, and close() names the rest.
  if (state_.live()) return true;
  // Frames that are not yet judged may show that a subscription began earlier, and so is owed more.
  const auto has_frames = [](const OutputBatch& batch) {
    return std::ranges::any_of(batch.rows, [](const OutputRow& row) { return row.kind == RowKind::frame; });
  };
  return std::ranges::none_of(queue_, has_frames) &&
         std::ranges::all_of(tracks_, [](auto& entry) { return entry.second.all_accounted_for(); });
}

}  // namespace framealign::checking
