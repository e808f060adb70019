#include "node/store/serve/subscription.h"

#include <algorithm>
#include <ranges>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr size_t kPrefetchedEntries = 10;
constexpr size_t kNoticesPerMessage = 4096;
// A shed camera's headers go as late as they safely can, so that it can return with the frames that are not yet due.
constexpr Duration kShedHeaderLead = 250ms;
constexpr Duration kLeftOutLead = 400ms;  // likewise, on a node whose turns are long
constexpr Duration kLongestTrip = 25ms;   // from an agent whose frames could serve a reader in haste

// Across a jump in time, a frame's instant makes it look far from due, but its age does not.
Duration left_by_age(const Held& held, const Advance& credit) {
  ArrivalAge age = held.age;
  if (age == kNoAge && held.in_memory != nullptr)
    age = arrival_age(std::chrono::microseconds(held.in_memory->header.age_us));
  return std::chrono::milliseconds(credit.in_time_below - age);
}

// After a node's death, agents send its share again. A reader in haste has had those frames from the other holder, and
// they would hold up its new ones.
bool is_stale_copy(const Held& held, const Advance& credit) {
  if (!credit.in_haste() || held.age == kNoAge || held.age <= credit.in_time_below) return false;
  return held.age * 1ms > held.in_memory->header.age_us * 1us + kLongestTrip;
}

// As a store does that stood in for another for a while.
bool holds_part_but_not_the_end(const StoredCamera& camera, const RunStanding& standing) {
  const auto holds_any_from = [&](uint64_t index) {
    const std::optional<StoredCamera::Item> found = camera.first_from({standing.listed.run, index});
    return found && found->position.run == standing.listed.run;
  };
  return standing.entries > 0 && holds_any_from(0) && !holds_any_from(standing.entries - 1);
}

}  // namespace

Subscription::Subscription(const Context& context, StoredCamera& camera, const Subscribe& request)
    : camera(camera),
      context_(context),
      sender_(context.sender),
      slot_(request.slot),
      from_(request.from),
      from_time_(request.from_time),
      from_keyframe_(request.from_keyframe),
      next_(request.from),
      is_relayed_(request.relayed && context.supplier != nullptr) {
  camera.watchers.push_back(this);
  set_at_end(true);
  set_source(request.source);
  for (const Range& range : camera.dropped.ranges()) Subscription::on_dropped(range);
  if (is_relayed_) context_.supplier->add(*this, request);
  Subscription::on_presence();
}

Subscription::~Subscription() {
  if (is_relayed_) context_.supplier->remove(*this);
  context_.store.overload().remove(stream_);
  set_at_end(false);
  set_source(false);
  std::erase(camera.watchers, static_cast<Watcher*>(this));
  context_.store.forget_if_unused(camera);
}

void Subscription::tell_of_run(RunId run) {
  told_run_ = run;
  sender_.notices().gone.push_back({slot_, {run, 0, 0}});
  if (run < from_.run) tell_of_arrivals({run, 0, UINT64_MAX});
}

// A whole run can pass, or be overwritten, while a reader cannot hear its holders. It is owed a gap all the same.
void Subscription::tell_of_earlier_runs() {
  if (camera.last_forgotten_run > from_.run && camera.forgotten_runs_end >= from_time_)
    sender_.notices().gone.push_back({slot_, {}});
  for (const auto& [run, end] : camera.run_ends) {
    if (run != from_.run && end >= from_time_) tell_of_run(run);
  }
  // A store that has restarted knows only the runs that its ring still has, but their agents have listed them all.
  for (const RunStanding& standing : context_.sources.catalog().runs_of(camera.name)) {
    const ManifestRun& run = standing.listed;
    if (!run.on_air) continue;
    // A displaced source that is cut off goes on capturing, and its backlog may come only after the reader has left.
    if (camera.claim.has_standby() && !standing.is_final() &&
        tenure_of(run.run) < tenure_of(camera.claim.newest_run())) {
      tell_of_run(run.run);
      continue;
    }
    if (run.run == from_.run) continue;
    if (std::max(run.earliest, run.latest) < from_time_) {
      if (from_.run != 0 || !standing.is_final()) continue;
      runs_over_.push_back(run.run);
      // Its reader would take it for a run that may go on, in an era whose times say nothing.
      if (holds_part_but_not_the_end(camera, standing)) next_ = std::max(next_, {run.run + 1, 0});
    } else if (standing.entries > 0 && !camera.run_ends.contains(run.run)) {
      tell_of_run(run.run);
    }
  }
}

void Subscription::set_source(bool is_source) {
  if (std::exchange(is_source_, is_source) == is_source) return;
  camera.demand.sources += is_source ? 1 : -1;
}

// A reader that turns to another store should not get the queued frames twice.
void Subscription::choose_source(bool is_source) {
  set_source(is_source);
  if (is_source) return;
  awaits_keyframe_ = false;
  withdraw_queued();
}

void Subscription::withdraw_queued() {
  for (const LiveSender::Queued& item : sender_.withdraw(slot_)) {
    if (const Held* held = camera.index.find(item.position)) notice(item.position, *held);
  }
  if (!sender_.notices().held.empty()) sender_.send_notices_soon();
}

// The walk will come to them again.
void Subscription::take_back_queued() {
  for (const LiveSender::Queued& item : sender_.withdraw(slot_)) {
    if (item.position < next_) std::tie(next_, last_time_) = std::tie(item.position, item.time);
  }
}

Overload::Stream::Standing Subscription::standing(MachineTime now) const {
  const Advance& credit = sender_.credit();
  const Held* newest = is_source_ ? camera.index.find(camera.newest) : nullptr;
  return {credit.priority,
          importance_,
          slot_,
          camera.demand.rate(),
          is_source_ && !shed_,
          is_left_out_,
          awaits_keyframe_,
          std::chrono::milliseconds(newest != nullptr ? std::max(credit.in_time_below - newest->age, 0) : 0),
          sender_.latest_wait(),
          is_left_out_ ? 0ns : sender_.wait_for_cpu(now)};
}

void Subscription::leave_out(bool is_left_out) {
  // Until its first credit, nobody knows how much its output matters.
  if (std::exchange(is_left_out_, is_left_out && began_) || !is_left_out_) return;
  take_back_queued();
}

void Subscription::prefetch_itself() const {
  for (const void* field : std::initializer_list<const void*>{this, &next_, &keyframe_found_})
    __builtin_prefetch(field);
}

LogIndex::Stretch Subscription::stretch_ahead() const {
  return next_ > camera.newest ? LogIndex::Stretch{} : camera.index.stretch_from(next_);
}

LogIndex::Stretch Subscription::prefetch_index() const {
  const LogIndex::Stretch ahead = stretch_ahead();
  for (const Held& held : ahead.entries | std::views::take(kPrefetchedEntries)) __builtin_prefetch(&held);
  return ahead;
}

void Subscription::prefetch_entries(const LogIndex::Stretch& ahead) const {
  for (const Held& held : ahead.entries | std::views::take(kPrefetchedEntries)) {
    if (held.in_memory == nullptr || held.time > sender_.credit().until) break;
    __builtin_prefetch(&held.in_memory->header.bundle_size);
    if (!is_source_ || is_left_out_) continue;
    __builtin_prefetch(&held.in_memory->header);
    __builtin_prefetch(&held.in_memory->payload);
  }
}

void Subscription::want(const Want& request) {
  importance_ = request.importance;
  if (!std::exchange(shed_, request.shed) && shed_) take_back_queued();
  if (request.broken_from < broken_until_) return;
  broken_from_ = broken_until_ = request.broken_from;
  keyframe_found_ = false;
}

ClusterTime Subscription::limit(MachineTime now) const {
  const ClusterTime until = sender_.credit().until;
  if (!shed_ && !is_left_out_) return until;
  const Duration lead = is_left_out_ ? kLeftOutLead : kShedHeaderLead;
  return std::min(until, sender_.falling_due(now) + lead + 3 * sender_.round_trip());
}

void Subscription::catch_up(MachineTime now) {
  const ClusterTime until = limit(now);
  if (until == ClusterTime{}) return;
  if (!began_) {
    tell_of_earlier_arrivals();
    tell_of_earlier_runs();
  }
  walk_until(until, now);
  began_ = true;
}

void Subscription::walk_until(ClusterTime until, MachineTime now) {
  // It never waits for the disk, so it is told of some frames that are too old for it.
  if (last_time_ < from_time_) next_ = camera.last_before(from_time_, from_keyframe_, next_).position;
  while (next_ <= camera.newest) {
    const LogIndex::Stretch stretch = stretch_ahead();
    const Shelf::Piece* piece = camera.shelf.first_from(next_);
    if (piece != nullptr && (stretch.entries.empty() || std::max(next_, piece->entries.start()) < stretch.start)) {
      if (last_time_ > until && piece->oldest != last_time_) return set_at_end(false);
      notice_cold_stretch(std::max(next_, piece->entries.start()));
      continue;
    }
    if (stretch.entries.empty()) break;
    Position position = stretch.start;
    for (const Held& held : stretch.entries) {
      if (last_time_ > until && held.time != last_time_) return set_at_end(false);
      if (held.in_memory == nullptr) {
        notice_cold_stretch(position);
        break;
      }
      pass_on(position, held, now);
      ++position.index;
      next_ = position;
      last_time_ = held.time;
    }
  }
  set_at_end(true);
}

void Subscription::pass_on(Position position, const Held& held, MachineTime now) {
  awaits_keyframe_ = is_source_ && (is_left_out_ || (awaits_keyframe_ && !held.key));
  const bool sends = is_source_ && !awaits_keyframe_ && !is_stale_copy(held, sender_.credit());
  sends ? sender_.offer(*this, held, now) : notice(position, held);
}

void Subscription::notice(Position position, const Held& held) {
  // The end of a run has no payload, and without it the reader could never name the frames before it.
  const bool is_shed = (is_left_out_ || awaits_keyframe_) && held.payload_bytes > 0;
  append_range(is_shed ? sender_.notices().shed : sender_.notices().held, slot_, Range::of(position));
  tell_if_in_time(position, held);
}

// From a relay.
void Subscription::tell_in_time(const Arrivals& arrivals) {
  if (sender_.credit().until == ClusterTime{}) {
    if (untold_.size() < kNoticesPerMessage) untold_.push_back(arrivals);
  } else if (arrivals.below <= sender_.credit().in_time_below) {
    append_range(sender_.notices().in_time, slot_, arrivals.seqs);
  }
}

void Subscription::tell_of_earlier_arrivals() {
  for (const Arrivals& arrivals : std::exchange(untold_, {})) tell_in_time(arrivals);
  if (camera.hearsay == nullptr || from_.run == 0) return;
  for (const Arrivals& arrivals : camera.hearsay->earlier_arrivals) {
    if (arrivals.seqs.limit() > from_) tell_in_time(arrivals);
  }
}

void Subscription::tell_if_in_time(Position position, const Held& held) {
  if (held.age >= sender_.credit().in_time_below) return;
  Range range = Range::of(position);
  // The rest of its bundle may have been noticed before it was whole.
  if (const Entry* entry = held.in_memory; entry != nullptr && entry->header.bundle_size > 1)
    range = part_in_time(entry->header, held.age, sender_.credit().in_time_below);
  if (range.end == position.index + 1) append_range(sender_.notices().in_time, slot_, range);
}

void Subscription::notice_cold_stretch(Position start) {
  next_ = camera.end_of_cold_stretch(start, sender_.credit().until);
  last_time_ = camera.first_from({next_.run, next_.index - 1}).value_or(StoredCamera::Item{}).held.time;
  append_range(sender_.notices().held, slot_, {next_.run, start.index, next_.index});
  tell_of_arrivals({next_.run, start.index, next_.index});
  // A live reader names these once it has a later frame, and must know by then which came in time.
  sender_.send_notices_before_next_frame();
}

void Subscription::tell_of_arrivals(Range range) {
  for (const Shelf::Piece* piece = camera.shelf.first_from(range.start());
       piece != nullptr && piece->entries.start() < range.limit();
       piece = camera.shelf.first_from(piece->entries.limit())) {
    if (piece->worst_age < sender_.credit().in_time_below)
      append_range(sender_.notices().in_time, slot_, piece->entries);
  }
  for (Position next = range.start(); next < range.limit();) {
    const auto [start, entries] = camera.index.stretch_from(next);
    if (entries.empty() || start >= range.limit()) return;
    next = start;
    for (const Held& held : entries) {
      if (next == range.limit()) return;
      if (held.age < sender_.credit().in_time_below) append_range(sender_.notices().in_time, slot_, Range::of(next));
      ++next.index;
    }
  }
}

void Subscription::set_at_end(bool at_end) {
  if (std::exchange(at_end_, at_end) != at_end) camera.watchers_at_end += at_end ? 1 : -1;
}

bool Subscription::in_a_hurry() const {
  return at_end_ && sender_.has_credit() && last_time_ < sender_.credit().since + LiveSender::kUrgent;
}

bool Subscription::wants_payload_at(ClusterTime time) const {
  return time >= sender_.credit().since || (from_keyframe_ && time < from_time_);
}

// An entry that is not here may be a keyframe, which the reader can get elsewhere.
bool Subscription::undecodable(Position position) {
  while (!keyframe_found_ && broken_until_ <= position) {
    const Held* held = camera.index.find(broken_until_);
    keyframe_found_ = held == nullptr || held->key;
    if (!keyframe_found_) ++broken_until_.index;
  }
  return broken_from_ <= position && position < broken_until_;
}

std::optional<LeftOut> Subscription::reason_to_leave_out(const EntryHeader& header, MachineTime now) {
  if (shed_) return LeftOut::shed;
  if (const auto lacking = camera.hearsay != nullptr ? camera.hearsay->left_out(header.position()) : std::nullopt)
    return lacking;
  if (from_keyframe_ && header.instant < from_time_) return std::nullopt;
  if (undecodable(header.position())) return LeftOut::undecodable;
  return header.instant < sender_.too_late_before(now) ? std::optional(LeftOut::too_late) : std::nullopt;
}

void Subscription::deliver(const Entry& entry, ArrivalAge age, std::optional<LeftOut> left_out, MachineTime now) {
  const auto bytes = static_cast<uint32_t>(entry.payload.size());
  // The reader names frames that a relay lacks once it has a later one, and must know by then which came in time.
  if (camera.hearsay != nullptr) {
    const Position position = entry.header.position();
    const bool follows_a_hole = std::exchange(after_delivered_, Range::of(position).limit()) != position;
    if (follows_a_hole && !sender_.notices().in_time.empty()) sender_.send_notices_before_next_frame();
  }
  sender_.deliver({slot_, !left_out, entry.header, age, left_out.value_or(LeftOut::too_late), bytes},
                  left_out ? Bytes() : entry.payload, now);
}

// Repair brings such runs. Of times, only one that is vouched for, and of the present era, proves that a run was over.
bool Subscription::is_of_an_earlier_take(Position position) const {
  if (std::ranges::count(runs_over_, position.run) > 0) return true;
  const Entry* entry = camera.index.find(position)->in_memory;
  return from_.run < position.run && position.run < next_.run && entry != nullptr &&
         (entry->header.is_placed() || entry->header.kind == EntryKind::end) &&
         camera.era_ends.upper_bound(entry->header.era) == camera.era_ends.end() && entry->header.instant < from_time_;
}

void Subscription::on_entry(Position position, const Held& held, MachineTime now) {
  const ClusterTime time = held.time;
  if (position >= next_) {
    if (!at_end_ && position == camera.newest) return;  // it has stopped before an earlier one
    if (last_time_ > sender_.credit().until && time != last_time_) return;
    const Duration left = left_by_age(held, sender_.credit());
    if (left > LiveSender::kUrgent / 2 && sender_.batches(time, now)) return set_at_end(false);
    if (!sender_.holds_briefly(time, left, now)) catch_up(now);
  } else if (time >= from_time_ || (position >= from_ && !is_of_an_earlier_take(position))) {
    notice(position, held);
    // An older run can turn up after the reader has subscribed, from the disk or by repair.
    if (position.run < next_.run && time >= from_time_ && position.run != told_run_) tell_of_run(position.run);
  }
  // News of frames that are too old for this reader can wait for its next Advance.
  const size_t waiting = sender_.notices().held.size();
  if ((waiting > 0 && time >= sender_.credit().since - 1s) || waiting > kNoticesPerMessage) sender_.send_notices_soon();
}

void Subscription::on_dropped(Range range) {
  append_range(sender_.notices().dropped, slot_, range);
  sender_.send_notices_soon();
}

void Subscription::on_presence() {
  const NameClaim& claim = camera.claim;
  Presence presence{.slot = slot_,
                    .agent = claim.state(),
                    .newest_run = claim.newest_run(),
                    .spread = camera.demand.spread(),
                    .sole = claim.sole_store(),
                    .unlisted = context_.sources.unlisted_runs(camera.name, claim.newest_run(), claim.is_free()),
                    .has_standby = claim.has_standby()};
  if (const Hearsay* hearsay = camera.hearsay) {
    if (!hearsay->presence) return;
    presence = *hearsay->presence;
    presence.slot = slot_;
  }
  if (std::exchange(told_, presence) == presence) return;
  presence.listening = camera.hearsay != nullptr ? context_.host.now() - camera.hearsay->listening_since
                                                 : context_.store.listening_for();
  sender_.send(presence, context_.host.now());
}

}  // namespace framealign
