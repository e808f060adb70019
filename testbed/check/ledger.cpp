#include "testbed/check/ledger.h"

#include <ranges>

#include "base/core/limits.h"

namespace framealign::checking {
namespace {

constexpr size_t kRunsKept = 64;  // beyond those that still have frames here
constexpr Duration kLastRowsAfterDeath = 1s;
constexpr Duration kTimeToSpool = 1s;
constexpr Duration kTimeToSpoolInANewEra = 1500ms;  // while its clock has yet to lock again
static_assert(kLastRowsAfterDeath <= kTimeToSpool, "a spooled frame must not be taken for lost meanwhile");

}  // namespace

Ledger::Ledger(Findings& findings, uint32_t camera)
    : findings_(findings),
      camera_(camera),
      info_(findings.run.cameras[camera]),
      machine_(findings.faults.machine(info_.machine)),
      period_(info_.rate.period()),
      last_retired_(findings.run.start) {}

bool Ledger::begins_or_continues_run(const TakenRow& row) {
  // An off-air run may be numbered by a wrong time of day.
  if (!has_run(row.run) && (!row.on_air || row.run > last_on_air_)) {
    whole_end_ = begin_ + facts_.size();
    runs_.push_back({.id = row.run, .first_place = whole_end_, .on_air = row.on_air});
    if (row.on_air) last_on_air_ = row.run;
  }
  if (runs_.empty()) return false;
  const Run& run = runs_.back();
  const uint64_t place = run.first_place + row.seq;
  return row.run == run.id && row.index == run.taken && row.on_air == run.on_air &&
         (row.key || run.taken > 0 || !run.on_air) && row.seq < run.taken + kMaxBundleFrames && place >= whole_end_ &&
         (row.seq >= run.places || !at(place).taken());
}

void Ledger::add(const TakenRow& row) {
  if (!begins_or_continues_run(row)) {
    findings_.report(Breach::disordered, row.handed, "camera {}: its agent misnamed a frame as run {} seq {} index {}",
                     camera_, row.run, row.seq, row.index);
    return;
  }
  Run& run = runs_.back();
  for (; run.places <= row.seq; ++run.places) facts_.emplace_back();
  if (++run.taken == run.places) whole_end_ = run.first_place + run.places;

  const Duration lag = row.handed - row.captured;
  last_taken_ = {.name = {row.run, row.seq},
                 .index = row.index,
                 .hash = row.hash,
                 .captured = row.captured,
                 .handed = row.handed,
                 .gop_start = row.key ? row.captured : last_taken_.gop_start,
                 .needs_until = row.key ? row.captured : std::max(row.captured, last_taken_.needs_until),
                 .worst_lag = row.key ? lag : std::max(lag, last_taken_.worst_lag),
                 .key = row.key,
                 .on_air = row.on_air};
  air_.add(row);
  at(run.first_place + row.seq) = last_taken_;
  ++findings_.figures().saved.whole;
}

void Ledger::add(const SavedRow& row) {
  Run* run = find_run(row.run);
  if (run == nullptr) return;
  last_saved_ = std::max(last_saved_, row.heard);
  run->first_saved_at = std::min(run->first_saved_at, row.heard);
  // Reordering moves a frame's seq no further from its index than this.
  const uint64_t reach = info_.b_frames;
  const uint64_t first = std::max(begin_, run->first_place + std::max(row.first, reach) - reach);
  const uint64_t end = run->first_place + std::min(run->places, std::min(row.end, run->places) + reach);
  for (uint64_t place = first; place < end; ++place) {
    Fact& fact = at(place);
    if (!fact.taken() || fact.saved || fact.index < row.first || fact.index >= row.end) continue;
    fact.saved = true;
    fact.saved_at = row.heard;
    ++findings_.figures().saved.part;
    findings_.ack_latency.add(row.heard - fact.handed);
  }
}

const Ledger::Run* Ledger::find_run(RunId id) const {
  for (const Run& run : std::views::reverse(runs_)) {
    if (run.id == id) return &run;
  }
  return nullptr;
}

FrameName Ledger::least_name() {
  FrameName least = at(begin_).name;
  for (const Run& run : runs_) {
    if (run.first_place > begin_) least = std::min(least, {run.id, 0});
  }
  return least;
}

std::optional<uint64_t> Ledger::place_of(FrameName name) const {
  const Run* run = find_run(name.run);
  if (run == nullptr || name.seq >= run->places) return std::nullopt;
  const uint64_t place = run->first_place + name.seq;
  if (place >= begin_ && !facts_[place - begin_].taken()) return std::nullopt;
  return place;
}

uint64_t Ledger::first_place_from(TrueTime time) const {
  const auto found = std::ranges::find_if(facts_, [&](const Fact& fact) { return fact.captured >= time; });
  return std::min(whole_end_, begin_ + static_cast<uint64_t>(found - facts_.begin()));
}

bool Ledger::may_yet_be_saved(const Fact& fact) const {
  return fact.taken() && !fact.saved && !machine_.deaths.overlaps({fact.handed, findings_.now - kTimeToSave});
}

bool Ledger::all_saving_decided() const {
  return std::ranges::none_of(facts_, [&](const Fact& fact) { return may_yet_be_saved(fact); });
}

TrueTime Ledger::first_unsaved_at(TrueTime time) const {
  const auto found = std::ranges::find_if(
      facts_, [&](const Fact& fact) { return fact.saved ? fact.saved_at > time : may_yet_be_saved(fact); });
  return found != facts_.end() ? found->captured : kNever;
}

// Until its clock has first locked, an agent holds each frame a while longer before it takes it.
Duration Ledger::time_to_spool(const Fact& fact) const {
  if (!info_.can_lock) return kTimeToSave;
  const std::optional<Span> death = machine_.deaths.last_overlap({TrueTime{}, fact.handed});
  const bool era_may_be_new = findings_.faults.cluster().trouble.overlaps({fact.handed, fact.handed});
  const Duration usual = era_may_be_new ? kTimeToSpoolInANewEra : kTimeToSpool;
  if (!death) return usual;
  // Its own death is trouble until it has had the time to lock, and any further trouble draws that out.
  constexpr Duration kStep = 1s;
  TrueTime locked = later_by(death->until, kMachineRecovery + 1ns);
  while (locked < fact.handed && clock_in_doubt({locked, locked})) locked += kStep;
  return locked < fact.handed ? usual : kTimeToSave;
}

bool Ledger::agent_died_soon_after(const Fact& fact) const {
  const Duration settling = period_ * (info_.b_frames + 1);
  return machine_.deaths.overlaps({fact.handed, fact.handed + settling + time_to_spool(fact) + info_.transit});
}

bool Ledger::bundle_may_be_broken(uint64_t place) const {
  const uint64_t first = std::max(begin_ + info_.b_frames, place) - info_.b_frames;
  for (uint64_t other = first; other <= place + info_.b_frames && other < begin_ + facts_.size(); ++other) {
    const Fact& near = facts_[other - begin_];
    if (!near.saved && (!near.taken() || near.needs_until == facts_[place - begin_].needs_until)) return true;
  }
  return info_.b_frames > 0 && agent_died_soon_after(facts_[place - begin_]);
}

// The frames of a bundle all need its last one.
TrueTime Ledger::bundle_saved_at(uint64_t place) const {
  const Fact& fact = facts_[place - begin_];
  TrueTime latest = fact.saved_at;
  const uint64_t first = std::max(begin_ + info_.b_frames, place) - info_.b_frames;
  for (uint64_t at = first; at <= place + info_.b_frames && at < begin_ + facts_.size(); ++at) {
    const Fact& other = facts_[at - begin_];
    if (other.needs_until == fact.needs_until) latest = std::max(latest, other.saved_at);
  }
  return latest;
}

bool Ledger::clock_in_doubt(Span span) const {
  return !info_.can_lock || machine_.trouble.overlaps(span) || findings_.faults.cluster().trouble.overlaps(span) ||
         findings_.faults.coasted_too_long(camera_, span) || findings_.faults.could_not_lock(camera_, span);
}

// The encoder never hears that such a frame is saved, but outputs owe it all the same. The record does not say when a
// frame was taken, so that is inferred: at once, by an agent that is awake and has had a frame of that run saved.
void Ledger::count_on_spool(const Span& death) {
  const Span for_good{kNever, kNever};
  if (machine_.outages.overlaps(for_good) || findings_.faults.cluster().cannot_save.overlaps(for_good)) return;
  Spans pauses;
  for (const EventInfo& info : findings_.run.events) {
    const Target& target = info.event.target;
    if (info.event.kind == EventKind::pause && target.kind == TargetKind::machine && target.first == info_.machine)
      pauses.add({info.from, info.until});
  }
  for (Fact& fact : facts_) {
    const Run* run = fact.taken() && !fact.saved && fact.handed > last_death_ ? find_run(fact.name.run) : nullptr;
    if (run == nullptr || agent_died_soon_after(fact)) continue;
    const TrueTime taken = std::max(fact.handed, run->first_saved_at);
    const auto pause = pauses.last_overlap({taken, death.from});
    const bool had_time = later_by(taken, time_to_spool(fact)) < death.from;
    const bool slept = pause && later_by(pause->until, time_to_spool(fact)) >= death.from;
    if (!had_time || slept) continue;
    fact.saved = fact.only_spooled = true;
    fact.saved_at = std::max(death.until, fact.handed + kMaxLiveAge);  // nothing shows that it was in time to be live
  }
}

// An agent that was due back can be killed for good before it starts.
void Ledger::write_off_spool() {
  const std::optional<Span> for_good = machine_.deaths.last_overlap({kNever, kNever});
  if (!for_good) return;
  for (Fact& fact : facts_) {
    if (fact.only_spooled && machine_.deaths.first_overlap({fact.handed, kNever})->from == for_good->from)
      fact.saved = fact.only_spooled = false;
  }
}

void Ledger::retire(uint64_t place, TrueTime time, TrueTime overdue) {
  write_off_spool();
  for (const Span& death : machine_.deaths.all()) {
    if (death.from <= last_death_ || later_by(death.from, kLastRowsAfterDeath) > findings_.now) continue;
    count_on_spool(death);
    last_death_ = death.from;
  }
  for (; begin_ < std::min(place, whole_end_); ++begin_, facts_.pop_front()) {
    const Fact& fact = facts_.front();
    if (!fact.taken()) continue;
    if (fact.captured >= overdue && (fact.captured >= time || may_yet_be_saved(fact))) break;
    check_nothing_skipped(fact.captured, fact.handed);
    check_saved(fact);
    air_.check(fact);
  }
  while (runs_.size() > kRunsKept && runs_[kRunsKept].first_place <= begin_) runs_.pop_front();
}

void Ledger::finish() {
  whole_end_ = begin_ + facts_.size();
  retire(whole_end_, kNever, kNever);
  check_nothing_skipped(findings_.run.end, findings_.now);
}

void Ledger::check_saved(const Fact& fact) {
  const bool repeats = std::exchange(last_was_unsaved_, false);
  if (fact.saved || agent_died_soon_after(fact)) return;
  const Faults& faults = findings_.faults;
  // The frames of a burst are recorded a nanosecond apart, so just after their stall.
  const Span saving{fact.handed - 1ms, fact.handed + kTimeToSave + info_.transit};
  const bool held_up =
      info_.slow_link || machine_.outages.overlaps(saving) || faults.cluster().cannot_save.overlaps(saving) ||
      faults.camera(camera_).stalls.overlaps(saving) || faults.camera(camera_).silences.overlaps(saving);
  if (held_up && machine_.deaths.overlaps({fact.handed, findings_.now})) return;
  if (faults.cut_off_too_long(camera_, saving, kSurvivableCut)) return;
  last_was_unsaved_ = true;
  if (repeats) {
    findings_.count(Breach::unsaved);
  } else {
    findings_.report(Breach::unsaved, fact.handed, "camera {} (machine {}): run {} seq {} was never acknowledged",
                     camera_, info_.machine, fact.name.run, fact.name.seq);
  }
}

// An agent could look perfect by taking no frames, so every exposure must be accounted for.
void Ledger::check_nothing_skipped(TrueTime next_captured, TrueTime next_handed) {
  const TrueTime last = std::exchange(last_retired_, next_captured);
  if (next_captured - last < period_ * 3 / 2) return;
  const Faults& faults = findings_.faults;
  const Span skipped{last, next_handed};
  if (faults.cut_off_too_long(camera_, skipped, kSurvivableCut)) return;

  TrueTime excused_until = last;
  if (const auto silence = faults.camera(camera_).silences.last_overlap(skipped)) {
    excused_until = later_by(silence->until, period_ + 100ms);
  }
  if (const auto death = machine_.deaths.last_overlap(skipped)) {
    // A new agent takes no frame until the stores agree that the old one is gone.
    TrueTime back = death->until;
    const Span asking{back, later_by(back, kMachineRecovery)};
    if (const auto trouble = faults.cluster().trouble.last_overlap(asking)) back = std::max(back, trouble->until);
    if (const auto outage = machine_.outages.last_overlap(asking))
      back = std::max(back, outage->until - kMachineRecovery);
    excused_until = std::max(excused_until, later_by(back, kMachineRecovery + (period_ * info_.gop_frames)));
  }
  if (next_captured <= excused_until) return;
  findings_.report(Breach::unsaved, last, "camera {} (machine {}): the agent took no frame from {:.3f} s to {:.3f} s",
                   camera_, info_.machine, findings_.seconds(last), findings_.seconds(next_captured));
}

}  // namespace framealign::checking
