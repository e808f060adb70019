#include "testbed/check/camera_audit.h"

#include "base/core/limits.h"
#include "cluster/links/placement.h"
#include "playout/output/timing.h"

namespace framealign::checking {
namespace {

constexpr Duration kHandOverSlack = 100ms;  // a fault this soon after a due time may still catch the hand-over
constexpr Duration kGuessError = 1s;        // of an unsynced frame's instant
constexpr Duration kLookBack = 2s;          // from where a subscription certainly began to where it may have
constexpr Duration kFirstFrames = 500ms;    // of a run
constexpr uint64_t kNoHole = UINT64_MAX;
constexpr std::string_view kProgramWasRunning = "the output's program was running";

std::string_view unless(bool plausible, std::string_view objection) {
  return plausible ? std::string_view() : objection;
}

// The reference that a B-frame lacks may be the one that was unsynced.
bool blames_clock(GapReason reason) { return reason == GapReason::unsynced || reason == GapReason::awaiting_keyframe; }

}  // namespace

void OutputState::note_delay(Duration in_force) {
  constexpr Duration kRemembered = 10min;
  delay = in_force;
  delays.emplace_hint(delays.end(), received - delay, delay);
  delays.erase(delays.begin(), std::prev(delays.upper_bound(std::max(received - kRemembered, delays.begin()->first))));
}

Duration OutputState::delay_for(TrueTime captured) const {
  const auto after = delays.upper_bound(captured + kHalfWindow);
  return delays.empty() ? delay : (after == delays.begin() ? after : std::prev(after))->second;
}

void CameraAudit::subscribe(Span start) {
  if (subscriptions_.empty()) {
    const TrueTime from = std::min(start.from, output_.received - output_.delay);
    next_ = std::max(next_, ledger_.first_place_from(from - kLookBack));
    first_hole_ = 0;
    last_released_.reset();
  }
  subscriptions_.push_back({start.until, kNever});
  arrivals_.want_from(start.until);
}

void CameraAudit::unsubscribe(TrueTime until) {
  subscriptions_.back().until = until;
  arrivals_.want_until(until);
}

void CameraAudit::resubscribe() {
  if (!subscriptions_.empty()) subscriptions_.back().until = kNever;
  arrivals_.want_until(kNever);
}

// Says whether it may have its place.
bool CameraAudit::admit(uint64_t place, Fate fate) {
  const Fact& fact = ledger_.at(place);
  const TrueTime received = output_.received;
  if (released_.find(fact.name) != nullptr) {
    findings_.report(Breach::repeated, received, "{} was released twice", describe(fact));
    return false;
  }
  released_.add({fact.name, fact.name});
  last_run_ = std::max(last_run_, fact.name.run);
  if (gaps_.find(fact.name) != nullptr) {
    findings_.report(Breach::repeated, received, "{} was released after {}", describe(fact), describe_gap(fact));
  }
  if (!subscribed()) {
    findings_.report(Breach::unheeded, received, "{} was released with no subscription", describe(fact));
    return false;
  }
  if (place < next_ || (fate == Fate::member && std::exchange(last_frame_group_, output_.group) == output_.group)) {
    findings_.report(Breach::disordered, received, "{} was released out of capture order", describe(fact));
    return false;
  }
  return true;
}

void CameraAudit::pass_through(uint64_t place, Fate fate) {
  for (next_ = std::max(next_, ledger_.begin()); next_ <= place; ++next_)
    pass(ledger_.at(next_), next_ == place ? fate : Fate::absent);
}

void CameraAudit::on_reference(uint64_t place) {
  if (!admit(place, Fate::reference)) return;
  arrivals_.on_reference(ledger_.at(place).name);
  pass_through(place, Fate::reference);
}

void CameraAudit::on_frame(uint64_t place) {
  if (!admit(place, Fate::member)) return;
  const Fact& fact = ledger_.at(place);
  if (!output_.live() && ledger_.air().partner()) check_exposure_is_new(fact);
  // Where a first group came long after its instant, only its frames show when the subscription began.
  if (!output_.live()) subscriptions_.back().from = std::min(subscriptions_.back().from, fact.captured);
  arrivals_.want_from(fact.captured);
  arrivals_.on_frame(place);
  pass_through(place, Fate::member);
}

bool CameraAudit::had_from_partner(Span captured) const {
  const auto partner = output_.exposures.find(ledger_.air().partner().value_or(UINT32_MAX));
  return partner != output_.exposures.end() && partner->second.overlaps(captured);
}

void CameraAudit::check_exposure_is_new(const Fact& fact) {
  const Duration same = ledger_.period() / 4 - findings_.reference_error;
  if (same > 0ns && had_from_partner({fact.captured - same, fact.captured + same}))
    findings_.report(Breach::repeated, output_.received, "{} is an exposure that the other source had given",
                     describe(fact));
  Spans& own = output_.exposures[ledger_.camera()];
  own.add({fact.captured, fact.captured});
  if (fact.key) own.forget_before(fact.captured - 2 * std::max(findings_.run.history, kDefaultPatience));
}

void CameraAudit::on_gap(const OutputRow& row) {
  const bool later_runs = row.run == OutputRow::kLaterRuns;
  if (later_runs && (row.reason == GapReason::lost || row.reason == GapReason::missed)) {
    lost_runs_named_at_ = output_.received;
    unheard_runs_.reason = row.reason;
    return;
  }
  const FrameRanges::Range gap{{later_runs ? last_run_ + 1 : row.run, row.seq},
                               {later_runs ? UINT64_MAX : row.run, row.last_seq},
                               row.reason,
                               output_.received};
  last_run_ = std::max(last_run_, row.run);
  const auto complain = [&](Breach breach, std::string_view what, const FrameRanges::Range& other) {
    findings_.report(breach, output_.received, "output {} camera {}: the {} gap of run {} seq {} to {} {} {}",
                     output_.index, ledger_.camera(), name_of(row.reason), row.run, row.seq,
                     static_cast<int64_t>(row.last_seq), what, std::max(row.seq, other.first.seq));
  };
  if (row.last_seq < row.seq) {
    complain(Breach::disordered, "runs backwards from seq", gap);
    return;
  }
  if (const auto* both = released_.first_overlap(gap.first, gap.last)) {
    complain(Breach::repeated, "names a released frame, seq", *both);
  }
  if (const auto* twice = gaps_.first_overlap(gap.first, gap.last)) {
    complain(Breach::repeated, "repeats an earlier gap from seq", *twice);
  }
  gaps_.add(gap);
  arrivals_.on_gap(gap);
}

void CameraAudit::on_late(Span instant) {
  if (last_frame_group_ == output_.group) {
    findings_.report(Breach::mismarked, output_.received, "output {} camera {}: marked late in group {}, which has it",
                     output_.index, ledger_.camera(), output_.group);
  }
  late_marks_.add({instant.from - ledger_.period(), instant.until + ledger_.period()});
}

void CameraAudit::settle(TrueTime passed, TrueTime overdue) {
  const TrueTime until = std::max(passed, overdue);
  arrivals_.settle(until);
  next_ = std::max(next_, ledger_.begin());
  for (; !subscriptions_.empty() && next_ < ledger_.end() && ledger_.at(next_).captured < until; ++next_) {
    pass(ledger_.at(next_), Fate::absent);
  }
  // A live output need not name a frame until some node has it, however long its backlog took.
  const auto is_overdue = [&](const Fact& fact) {
    return output_.live() && fact.saved ? fact.saved_at <= overdue : fact.captured < overdue;
  };
  while (!debts_.empty() && close_debt(debts_.front(), is_overdue(ledger_.at(debts_.front().place))))
    debts_.pop_front();
  if (ledger_.begin() == ledger_.end() || !ledger_.at(ledger_.begin()).taken()) return;
  const Fact& oldest = ledger_.at(ledger_.begin());
  released_.forget_before(ledger_.least_name());
  gaps_.forget_before(ledger_.least_name());
  late_marks_.forget_before(oldest.captured);
}

uint64_t CameraAudit::first_needed() const {
  const uint64_t first_unjudged = subscriptions_.empty() ? UINT64_MAX : next_;
  return std::min(debts_.empty() ? first_unjudged : debts_.front().place, arrivals_.first_needed());
}

bool CameraAudit::all_accounted_for() {
  for (uint64_t place = std::max(next_, ledger_.begin()); place < ledger_.end(); ++place) {
    const Fact& fact = ledger_.at(place);
    // Closing now would part B-frames from their reference, which need not have been acknowledged.
    const bool awaited =
        place <= next_ + ledger_.info().b_frames && fact.name.seq > fact.index && last_released_ > fact.index;
    const bool owed = (awaited && subscribed()) || (fact.saved && subscription_of(fact) != nullptr);
    if (owed && gap_of(fact) == nullptr) return false;
  }
  return !asked_to_add;
}

const Span* CameraAudit::subscription_of(const Fact& fact) const {
  for (const Span& span : subscriptions_) {
    if (fact.captured < span.from || fact.captured > span.until) continue;
    const bool at_an_edge = fact.captured - kGuessError < span.from || fact.captured + kGuessError > span.until;
    return at_an_edge && ledger_.clock_in_doubt({fact.captured, fact.handed}) ? nullptr : &span;
  }
  return nullptr;
}

// A late reference serves a decoder and needs no gap. In all else it counts as a frame that did not come.
void CameraAudit::pass(const Fact& fact, Fate fate) {
  if (!fact.taken()) return;
  const bool released = fate == Fate::member;
  const bool after_hole = follow_gop(fact, fate != Fate::absent);
  if (output_.live() && (!fact.on_air || ledger_.air().is_displaced(fact))) frozen_since_.reset();
  if (output_.live() && !fact.on_air) {
    if (fate != Fate::absent)
      findings_.report(Breach::unheeded, output_.received, "{} was released off air", describe(fact));
    return;
  }
  const bool was_frozen = frozen_since_.has_value();
  const Span* subscription = subscription_of(fact);
  const bool releasable = subscription != nullptr && (released || !ledger_.air().is_displaced(fact)) &&
                          fact.gop_start >= subscription->from && fact.needs_until <= subscription->until;
  if (output_.live()) {
    judge_live(fact, releasable, released);
    // The mark may be in the next group, and there is none after a subscription's last frame.
    if (subscription != nullptr && !released && fact.captured + ledger_.period() <= subscription->until)
      check_late_mark(fact);
  }
  if (subscription != nullptr && !released) {
    const bool owed = releasable && !after_hole;
    debts_.push_back({.place = next_,
                      .passed = findings_.now,
                      .owed_to_recorder = owed && !output_.live(),
                      .began_freeze = frozen_since_ && !was_frozen,
                      .after_hole = after_hole || fact.gop_start < subscription->from,  // a drop ends its decoder
                      .owed_if_synced =
                          owed && output_.live() && ledger_.info().can_lock && !is_timely(fact) && left_in_time(fact)});
  }
  while (!subscriptions_.empty() && subscriptions_.front().until < fact.captured - kLookBack) {
    subscriptions_.erase(subscriptions_.begin());
  }
}

// Says whether a frame before this one in its GOP's decode order was not released.
bool CameraAudit::follow_gop(const Fact& fact, bool released) {
  if (fact.key) {
    first_hole_ = kNoHole;
    gop_broke_in_last_run_ = false;
    last_released_.reset();
  } else if (fact.name.seq == 0 && !fact.on_air) {  // a source leaves the air in the middle of a GOP
    gop_broke_in_last_run_ = first_hole_ != kNoHole;
    if (gop_broke_in_last_run_) first_hole_ = 0;
    last_released_.reset();
  }
  const bool was_whole = !last_released_ || *last_released_ < first_hole_;
  if (released) {
    last_released_ = std::max(last_released_.value_or(0), fact.index);
  } else {
    first_hole_ = std::min(first_hole_, fact.index);
  }
  // A B-frame leaves before its reference does, and the output's own fault can come between them.
  // So can the close of a recorder that is waiting for a cluster or a machine that never comes back.
  const bool stranded = !output_.live() && findings_.now >= findings_.run.end &&
                        (output_.closed_waiting || faults_.cluster().trouble.overlaps({kNever, kNever}));
  const bool interrupted = !released && (stranded || output_.faults.trouble.overlaps({fact.captured, findings_.now}));
  // Or a recorder's change of source, after which the reference goes only to the decoder.
  const bool was_displaced = !released && !output_.live() && may_be_superseded(fact);
  if (was_whole && last_released_ && *last_released_ >= first_hole_ && !interrupted && !was_displaced) {
    findings_.report(Breach::undecodable, output_.received, "{}: decode index {} was released, but not one before it",
                     describe(fact), *last_released_);
  }
  return first_hole_ < fact.index || gop_broke_in_last_run_;
}

void CameraAudit::judge_live(const Fact& fact, bool releasable, bool released) {
  const TrueTime due = due_time(fact);
  if (releasable && is_timely(fact)) {
    tally(findings_.figures().timely, released);
    output_.had_timely_frames = true;
    if (!released) findings_.count(Breach::withheld);
    if (!frozen_since_) frozen_since_ = due;
  }
  if (!frozen_since_) return;
  note_freeze(released ? output_.received : due + ledger_.period());
  if (released || subscription_of(fact) == nullptr) {
    frozen_since_.reset();
    freeze_reported_ = false;
  }
}

Span CameraAudit::time_at_source(const Fact& fact) const {
  return {fact.gop_start, fact.needs_until + output_.delay_for(fact.captured)};
}

// A scenario that owes fewer frames does not make a false reason true.
Duration CameraAudit::margin_for_reasons() const {
  return std::min(findings_.run.timely + output_.info.transit, kDefaultTimely);
}

bool CameraAudit::is_timely(const Fact& fact) const {
  return !ledger_.clock_in_doubt(time_at_source(fact)) && left_in_time(fact);
}

bool CameraAudit::left_in_time(const Fact& fact) const {
  const CameraInfo& camera = ledger_.info();
  const Duration delay = output_.delay_for(fact.captured);
  const Span at_source = time_at_source(fact);
  const Span at_output{fact.gop_start + delay, at_source.until + kHandOverSlack};
  const MachineFaults& machine = faults_.machine(camera.machine);
  const ClusterFaults& cluster = faults_.cluster();
  if (machine.stoppages.overlaps(at_source) || cluster.trouble.overlaps(at_source) ||
      output_.faults.stoppages.overlaps(at_output) || faults_.may_yield_cpu(output_.info, at_source))
    return false;
  // B-frames cannot be numbered until the next frame is out, and a capped link is slow to clear a stall's burst.
  const CameraFaults& encoder = faults_.camera(ledger_.camera());
  const Span unnumbered{fact.gop_start, fact.handed + 2 * ledger_.period() * (camera.b_frames + 1)};
  if (camera.b_frames > 0 && (encoder.stalls.overlaps(unnumbered) || encoder.silences.overlaps(unnumbered)))
    return false;
  Duration burst{};
  for (const Span& stall : encoder.stalls.all()) {
    if (stall.from <= at_source.until && stall.until >= at_source.from - kMachineRecovery)
      burst += stall.until - stall.from;
  }
  burst = std::min<Duration>(burst, kMaxLiveAge);
  // Where the nodes' links set an output's share, the loss of one shrinks it.
  const bool share_shrank =
      findings_.run.capped_nodes && cluster.one_node.overlaps({at_output.from - kTimeToShed, at_output.until});
  const std::optional<Duration> short_by = output_.faults.shortages.hold_up(
      at_output, {output_.traffic, ranked_mbps_, output_.info.shares_link || share_shrank, burst});
  const std::optional<Duration> short_at_source =
      machine.shortages.hold_up(at_source, {machine.traffic, encoder.ranked_mbps, false, burst});
  if (!short_by || !short_at_source) return false;
  const double share = to_seconds(burst) / to_seconds(kMaxLiveAge);
  // TCP takes some round trips to reach a rate that nobody could foresee: a run's first frames', or a stall's burst's.
  const Duration into_run = ledger_.period() * fact.name.seq - (fact.captured - fact.gop_start);
  const auto time_to_speed_up = [&](const auto& path) {
    const Duration round_trips = kRoundTripsToResend * path.round_trip;
    const bool is_cold = path.round_trip >= kFarPath && (into_run < kFirstFrames || burst > 0ns);
    return is_cold && path.transit < round_trips ? round_trips : 0ns;  // a lossy path has them already
  };
  const Duration transit = camera.transit + output_.info.transit +
                           from_seconds(to_seconds(camera.burst_transit) * share) + time_to_speed_up(camera) +
                           time_to_speed_up(output_.info);
  const bool awaits_beat =
      into_run < kWaitForFirstBeat && faults_.may_lack_a_beat(ledger_.camera(), fact.gop_start - into_run);
  const Duration hold_up = (awaits_beat ? kWaitForFirstBeat - into_run : 0ns) + machine.link.hold_up(at_source) +
                           output_.faults.link.hold_up(at_source) + *short_by + *short_at_source +
                           cluster.hold_up(at_source);
  const Duration longest_lag = delay - findings_.run.timely - transit - hold_up - findings_.reference_error;
  const bool way_is_clear = transit + hold_up == 0ns;
  return fact.worst_lag <= longest_lag || (way_is_clear && needs_only_late_references(fact, longest_lag));
}

// It left in time itself, and those that it needs were no later than the output takes them.
bool CameraAudit::needs_only_late_references(const Fact& fact, Duration longest_lag) const {
  if (!output_.info.late_references || findings_.run.capped_nodes || output_.info.link_mbps > 0) return false;
  // A reference is handed over in the first group after it has come.
  const Duration reach = late_reach_at(output_.delay_for(fact.captured), kUsualLateReach) - 2 * ledger_.period();
  return fact.handed - fact.captured <= longest_lag && fact.worst_lag <= longest_lag + reach;
}

void CameraAudit::check_late_mark(const Fact& fact) {
  const TrueTime due = due_time(fact);
  const Span waiting{fact.captured - ledger_.period(), fact.handed};
  if (fact.handed < due + kHalfWindow + findings_.reference_error ||
      late_marks_.overlaps({fact.captured, fact.captured}))
    return;
  // The next group cannot bear the mark if it has the camera's next frame.
  if (fact.handed < due + kHalfWindow + ledger_.period() &&
      released_.find({fact.name.run, fact.name.seq + 1}) != nullptr)
    return;
  if (faults_.camera(ledger_.camera()).openings.overlaps({due, due}) || ledger_.air().is_displaced(fact)) return;
  // It cannot await a source that has yet to take over, and has the next frame in hand just before a change.
  if (ledger_.air().changes_in({fact.captured - (fact.handed - due), due}) ||
      ledger_.air().was_yet_to_take_over(fact, due))
    return;
  if (faults_.cluster().trouble.overlaps({due, due + ledger_.period()})) return;  // the next group says `blind`
  const bool may_be_unsynced =
      ledger_.clock_in_doubt(waiting) || faults_.may_lack_a_clear_path(ledger_.camera(), waiting);
  if (may_be_unsynced || output_.faults.trouble.overlaps({due, due + kHandOverSlack})) return;
  findings_.report(Breach::mismarked, due, "{} left its encoder after it was due, but no group marked the camera late",
                   describe(fact));
}

void CameraAudit::check_reason(const Fact& fact, const Debt& debt, GapReason reason) {
  const std::string_view objection = objection_to(reason, fact, debt);
  if (objection.empty()) return;
  const TrueTime due = due_time(fact);
  const std::string text = fmt::format("{} got {}, but {}", describe(fact), describe_gap(fact), objection);
  if (reason != GapReason::shed && objection != kProgramWasRunning)
    return findings_.report(Breach::mismarked, due, "{}", text);
  const auto whose = reason == GapReason::shed ? std::nullopt : std::optional(output_.index);
  const int64_t second = (due - findings_.run.start) / 1s;
  ++findings_.doubted.try_emplace({whose, second}, Findings::Doubted{0, due, text}).first->second.frames;
}

// An outage is no shortage, unless it leaves the output to a node whose link is capped, throttled or congested.
bool CameraAudit::link_was_small(Span span) const {
  const ClusterFaults& cluster = faults_.cluster();
  return output_.faults.shortages.too_small(span, output_.traffic.mbps) ||
         output_.faults.link.queues().overlaps(span) ||
         (cluster.trouble.overlaps(span) &&
          (findings_.run.capped_nodes || cluster.narrow_node.overlaps({span.from - kClusterRecovery, span.until})));
}

// A program that has started again takes no group until it has the time.
bool CameraAudit::program_may_have_been_behind(const Fact& fact) const {
  const TrueTime due = due_time(fact);
  const Spans& halts = output_.faults.halts;
  if (halts.overlaps({due - kTimeToResume, due + kHandOverSlack})) return true;
  // It resumes from its last group that had any rows, so it has not kept those of an outage before its death.
  const bool was_in_an_outage =
      output_.faults.stoppages.overlaps({due, due}) || faults_.cluster().trouble.overlaps({due, due});
  if (was_in_an_outage && output_.faults.restarts.overlaps({due, output_.received})) return true;
  const auto restart = output_.faults.restarts.last_overlap({TrueTime{}, due});
  return restart && (faults_.cluster().trouble.overlaps({restart->until, restart->until}) ||
                     output_.faults.trouble.overlaps({restart->until + 1ns, restart->until + 1ns}));
}

// Nothing tells the times of a run that passed unseen while its machine was away, or was displaced.
bool CameraAudit::passed_unseen(const Fact& fact, Span until_named) const {
  const FrameRanges::Range* gap = gaps_.find(fact.name);
  const bool is_unseen = gap != nullptr && gap->first.seq == 0 && gap->last.seq == UINT64_MAX;
  const Span since_its_start{fact.captured - ledger_.period() * fact.name.seq, until_named.until};
  return is_unseen &&
         (faults_.machine(ledger_.info().machine).stoppages.overlaps(since_its_start) || ledger_.air().partner());
}

// The program was stopped as the frame fell due, and the stores that had it in time could say so afterwards.
// After a node's fault, the first store to be heard may be one that never had it.
bool CameraAudit::was_plainly_the_programs_fault(const Fact& fact, const Debt& debt, Span until_named) const {
  const TrueTime due = due_time(fact);
  const std::optional<Span> halt = output_.faults.halts.first_overlap({due, due});
  if (!halt || output_.faults.stoppages.overlaps({kNever, kNever}) || passed_unseen(fact, until_named)) return false;
  // A relay has forgotten by then, and has asked the nodes on behalf of other readers' delays.
  if ((output_.info.site || output_.info.shares_link) && halt->longer_than(kMaxLiveAge)) return false;
  if (faults_.may_bring_an_earlier_era(until_named)) return false;  // so stores cannot tell how old those came
  const bool is_noticed = halt->longer_than(kHandOverSlack) || output_.faults.restarts.overlaps({due, due});
  return is_noticed && fact.saved && !ledger_.bundle_may_be_broken(debt.place) &&
         ledger_.bundle_saved_at(debt.place) + margin_for_reasons() <= due &&
         !until_named.longer_than(findings_.run.history) && !output_.faults.site_trouble.overlaps(until_named) &&
         !faults_.cluster().trouble.overlaps(until_named) && !faults_.cluster().one_node.overlaps(until_named);
}

// And the output heard its stores promptly, so it must have known that.
bool CameraAudit::was_plainly_late(const Fact& fact, Span until_named) const {
  const OutputFaults& faults = output_.faults;
  if (passed_unseen(fact, until_named)) return false;
  const FrameRanges::Range* gap = gaps_.find(fact.name);
  // A gap to the end of a run also names frames that may yet come in time.
  if (gap != nullptr && gap->last.seq == UINT64_MAX && gap->named_at < due_time(fact)) return false;
  return fact.saved && fact.handed > due_time(fact) && output_.info.transit == 0ns &&
         !faults.trouble.overlaps(until_named) && !faults.link.slowed(until_named) &&
         !faults_.cluster().one_node.overlaps(until_named) && !faults_.cluster().trouble.overlaps(until_named);
}

// Its bundle overlaps frames of the other source, which outrank it or were given in its place.
bool CameraAudit::may_be_superseded(const Fact& fact) const {
  const AirLog& air = ledger_.air();
  if (had_from_partner({fact.captured - ledger_.period() - kHalfWindow, fact.captured + kHalfWindow})) return true;
  if (!fact.on_air) return air.partner_has_frames_in({fact.captured, fact.needs_until});
  return air.is_displaced(fact) || (!output_.live() && air.partner_was_on_air_at(fact.captured));
}

// What shows a gap's reason to be false, if anything does.
std::string_view CameraAudit::objection_to(GapReason reason, const Fact& fact, const Debt& debt) const {
  const CameraInfo& camera = ledger_.info();
  const TrueTime due = due_time(fact);
  const Span until_named{fact.captured, std::max({debt.passed, due, output_.received})};
  const bool nodes_were_out = faults_.cluster().trouble.overlaps(until_named);
  const bool output_was_out = output_.faults.trouble.overlaps(until_named);
  const bool saved_whole = fact.saved && !ledger_.bundle_may_be_broken(debt.place);
  switch (reason) {
    case GapReason::late:
    case GapReason::source_ended: {
      // An early acknowledgement proves that the frame reached a node in time, whatever befell the output.
      const Duration margin = margin_for_reasons() + findings_.reference_error;
      return unless(!saved_whole || ledger_.bundle_saved_at(debt.place) + margin > due || nodes_were_out,
                    "it was saved well before it was due");
    }
    case GapReason::slow_output:
      if (!output_.live()) return "that reason is for the other kind of output";
      if (fact.handed > due + findings_.reference_error) return "it left its encoder after it was due";
      return unless(program_may_have_been_behind(fact), kProgramWasRunning);
    case GapReason::shed:
      return unless(link_was_small({fact.captured - kMaxFreeze, due}) ||
                        faults_.cluster().short_of_cpu.overlaps({fact.captured, due}),
                    "no link was too small");
    case GapReason::awaiting_keyframe:
      return unless(debt.after_hole || fact.index != fact.name.seq || (camera.b_frames > 1 && !fact.key),
                    "it lacked no reference");
    case GapReason::superseded:
      if (may_be_superseded(fact)) return {};
      [[fallthrough]];  // a wrong time can make two runs overlap
    case GapReason::unsynced:
      // An output that was out of touch may not yet have heard of a new era.
      return unless(ledger_.clock_in_doubt(until_named) ||
                        faults_.may_lack_a_clear_path(ledger_.camera(), until_named) ||
                        (output_was_out && faults_.cluster().trouble.overlaps({{}, due})),
                    "nothing was wrong with its clock");
    case GapReason::agent_overflow:
      return unless(!fact.saved, "it was saved");
    case GapReason::expired:
      return unless(findings_.now - fact.captured > findings_.run.history, "it was still within the history");
    case GapReason::closed:
      return unless(!output_.live(), "it is no recorder");
    case GapReason::lost:
      // It needs proof, which neither an outage nor a silent node gives.
      return unless(!saved_whole || faults_.cluster().disks_lost_since(fact.captured) >= kCopies,
                    "it was saved, and two disks were not lost");
    case GapReason::unavailable:
    case GapReason::missed: {
      if (output_.live() != (reason == GapReason::missed)) return "that reason is for the other kind of output";
      if (output_.live()) return objection_to_missed(fact, debt, until_named);
      return objection_to_unproven(fact, until_named, saved_whole);
    }
  }
  return {};
}

// It blames nobody, so it is wrong only where the output had the evidence for more.
std::string_view CameraAudit::objection_to_missed(const Fact& fact, const Debt& debt, Span until_named) const {
  if (was_plainly_late(fact, until_named)) return "it left its encoder after it was due";
  return unless(!was_plainly_the_programs_fault(fact, debt, until_named), "a node had it, and the program was stopped");
}

std::string_view CameraAudit::objection_to_unproven(const Fact& fact, Span until_named, bool saved_whole) const {
  const bool nodes_were_out = faults_.cluster().trouble.overlaps(until_named);
  const bool output_was_out = output_.faults.trouble.overlaps(until_named);
  // An output that comes back can ask the stores, for as long as they have the frame.
  const bool found_no_store =
      output_.faults.stoppages.overlaps({kNever, kNever}) || until_named.longer_than(findings_.run.history);
  return unless(!saved_whole || fact.saved_at > due_time(fact) || (output_was_out && found_no_store) ||
                    nodes_were_out || faults_.cluster().copies_lost.overlaps(until_named),
                "a node that could be reached had it");
}

void CameraAudit::note_freeze(TrueTime until) {
  const Duration freeze = until - *frozen_since_;
  raise_to(findings_.figures().picture_freeze, freeze);
  if (freeze <= kMaxFreeze || std::exchange(freeze_reported_, true)) return;
  findings_.report(Breach::frozen, *frozen_since_, "output {} camera {}: the picture stood still for more than 2 s",
                   output_.index, ledger_.camera());
}

// Says whether the account is closed.
bool CameraAudit::close_debt(const Debt& debt, bool overdue) {
  const Fact& fact = ledger_.at(debt.place);
  // A run that nobody had heard of may yet turn up, and get a gap of its own.
  const FrameRanges::Range* gap = overdue ? gap_of(fact) : gaps_.find(fact.name);
  const bool undecided = ledger_.may_yet_be_saved(fact);
  if (!overdue && (gap == nullptr ? fact.saved || undecided : debt.owed_to_recorder && undecided)) return false;

  if (debt.began_freeze) {
    const TrueTime due = due_time(fact);
    findings_.explain(Breach::withheld, due, "{} left its encoder {:.0f} ms before it was due, but got {}",
                      describe(fact), to_ms(due - fact.handed), describe_gap(fact));
  }
  if (released_.find(fact.name) != nullptr) return true;
  if (gap != nullptr) check_reason(fact, debt, gap->reason);
  if (gap != nullptr && debt.owed_if_synced && !blames_clock(gap->reason)) {
    findings_.report(Breach::withheld, due_time(fact),
                     "{} left {:.0f} ms early with only its clock in doubt, but got {}", describe(fact),
                     to_ms(due_time(fact) - fact.handed), describe_gap(fact));
  }
  if (!fact.saved) return true;
  // An output that is killed for good says nothing more, and its cursor tells how far it had got.
  if (gap == nullptr && output_.faults.dead_from == kNever) {
    if (std::exchange(last_missing_, debt.place) + 1 == debt.place) {
      findings_.count(Breach::missing);
    } else {
      findings_.report(Breach::missing, fact.captured, "{} was saved, but neither released nor named in a gap",
                       describe(fact));
    }
  }
  if (!debt.owed_to_recorder) return true;
  if (!recorder_excused(fact, debt, gap)) {
    findings_.report(Breach::incomplete, fact.captured, "{} was saved, but got {}", describe(fact), describe_gap(fact));
  }
  return true;
}

// Whether, by `until`, the frame's copies were lost, or the output or the cluster was out for longer than `outage`.
bool CameraAudit::beyond_reach(const Fact& fact, TrueTime until, Duration outage) const {
  const Span waiting{fact.captured, until};
  const auto lasts = [&](const Spans& trouble) {
    return std::ranges::any_of(trouble.all(), [&](const Span& span) {
      return span.from <= until && Span{std::max(span.from, waiting.from), span.until}.longer_than(outage);
    });
  };
  return lasts(output_.faults.trouble) || lasts(faults_.cluster().trouble) ||
         faults_.cluster().copies_lost.overlaps(waiting);
}

bool CameraAudit::recorder_excused(const Fact& fact, const Debt& debt, const FrameRanges::Range* gap) const {
  const Duration patience = std::min(kDefaultPatience, findings_.run.history);
  const Span at_source{fact.captured, fact.handed + kTimeToSave};
  // A spool's frames count as saved from its agent's restart, but that agent may still be cut off.
  const Spans& outages = faults_.machine(ledger_.info().machine).outages;
  const std::optional<Span> cut =
      fact.only_spooled ? outages.first_overlap({fact.saved_at, fact.saved_at}) : std::nullopt;
  const TrueTime saved_at = std::max(fact.saved_at, cut ? cut->until - kMachineRecovery : fact.saved_at);
  const bool saved_too_late = saved_at - fact.captured > patience - kMachineRecovery;
  const std::optional<Span> disks_full = faults_.cluster().cannot_save.first_overlap({fact.captured, debt.passed});
  const bool outwaited =
      gap != nullptr && gap->reason == GapReason::late && disks_full &&
      Span{disks_full->from, std::min(disks_full->until, debt.passed)}.longer_than(kDefaultPatience - kMachineRecovery);
  if (beyond_reach(fact, debt.passed, findings_.run.history) || saved_too_late || outwaited) return true;
  if (ledger_.bundle_may_be_broken(debt.place)) return true;
  if (gap == nullptr) return false;
  if (gap->reason == GapReason::superseded && may_be_superseded(fact)) return true;
  if (gap->reason == GapReason::late && ledger_.air().is_spare(fact)) return true;
  // A replay does not wait for a silent machine that has a standby, and so lacks a picture until that one's keyframe.
  const TrueTime began = findings_.run.start + output_.info.start;
  if (gap->reason == GapReason::late && output_.info.rewind > 0s && fact.captured < began && saved_at > debt.passed &&
      outages.overlaps({began, began}) && ledger_.air().partner_has_frames_in({fact.captured, fact.needs_until}))
    return true;
  if (gap->reason == GapReason::expired) {
    const Span waiting{fact.captured, debt.passed};
    const bool fell_behind = output_.info.rewind > 0s || output_.faults.trouble.overlaps(waiting) ||
                             faults_.cluster().cannot_save.overlaps(waiting) ||
                             faults_.cluster().narrow_node.overlaps(waiting);
    return fell_behind && debt.passed - fact.captured > findings_.run.history;
  }
  // Its instant may lie far ahead of its capture, so a recorder can pass later frames before it comes to read this one.
  const bool lost_unread =
      gap->reason == GapReason::lost && faults_.cluster().copies_lost.overlaps({fact.captured, output_.received});
  // A wrong time can put it among the other source's frames.
  const bool may_be_misplaced = gap->reason == GapReason::superseded && !fact.on_air;
  return (blames_clock(gap->reason) || lost_unread || may_be_misplaced) && ledger_.clock_in_doubt(at_source) &&
         !faults_.must_coast(ledger_.camera(), fact.captured, at_source.until);
}

// Its `lost` gap of run 0 is true of what the wipe took, and says nothing of this frame, which it had yet to reach.
bool CameraAudit::died_before_a_frame_that_outlasted_a_wipe(const Fact& fact) const {
  const ClusterFaults& cluster = faults_.cluster();
  return unheard_runs_.reason == GapReason::lost && output_.faults.dead_from != kNever &&
         cluster.copies_lost.overlaps({TrueTime{}, lost_runs_named_at_}) &&
         cluster.disks_lost_since(fact.captured) < kCopies;
}

const FrameRanges::Range* CameraAudit::gap_of(const Fact& fact) const {
  if (const FrameRanges::Range* gap = gaps_.find(fact.name)) return gap;
  const FrameName first{fact.name.run, 0};
  const FrameName last{fact.name.run, UINT64_MAX};
  const bool unheard_of =
      gaps_.first_overlap(first, last) == nullptr && released_.first_overlap(first, last) == nullptr;
  if (!unheard_of || fact.captured >= lost_runs_named_at_) return nullptr;
  if (died_before_a_frame_that_outlasted_a_wipe(fact)) return nullptr;
  // No node may know the run of a machine that is away.
  const auto away = faults_.machine(ledger_.info().machine).stoppages.first_overlap({fact.captured, fact.captured});
  if (output_.live() && away && away->until >= lost_runs_named_at_) return &unheard_runs_;
  // A run can be named unless its stores are away, or have forgotten it.
  const Span until_named{fact.captured, lost_runs_named_at_};
  const bool may_be_forgotten =
      until_named.longer_than(findings_.run.history) || faults_.cluster().copies_lost.overlaps(until_named) ||
      faults_.cluster().trouble.overlaps({lost_runs_named_at_, lost_runs_named_at_}) ||
      output_.faults.stoppages.overlaps({kNever, kNever}) ||
      (output_.live() && output_.faults.trouble.overlaps({lost_runs_named_at_, lost_runs_named_at_}));
  return may_be_forgotten ? &unheard_runs_ : nullptr;
}

std::string CameraAudit::describe(const Fact& fact) const {
  return fmt::format("output {} camera {} (machine {}): run {} seq {}, captured at {:.4f} s,", output_.index,
                     ledger_.camera(), ledger_.info().machine, fact.name.run, fact.name.seq,
                     findings_.seconds(fact.captured));
}

std::string CameraAudit::describe_gap(const Fact& fact) const {
  const FrameRanges::Range* gap = gap_of(fact);
  if (gap == nullptr && released_.find(fact.name) != nullptr) return "no group, and came only for decoding";
  return gap != nullptr ? fmt::format("a gap ({})", name_of(gap->reason)) : "no gap";
}

}  // namespace framealign::checking
