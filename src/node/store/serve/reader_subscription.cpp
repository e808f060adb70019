#include <algorithm>
#include <ranges>

#include "base/core/limits.h"
#include "node/store/serve/reader_session.h"

// One reader's walk through one camera's log.
namespace framealign {
namespace {

constexpr size_t kPrefetchedEntries = 10;
constexpr size_t kNoticesPerMessage = 4096;
// A frame with less to spare is read and sent at once. That leaves time for the other holder to stand in.
constexpr Duration kUrgent = 500ms;
// A shed camera's headers go as late as they safely can, so that it can return with the frames that are not yet due.
constexpr Duration kShedHeaderLead = 250ms;
// After so long, a recorder that waits for a later silence has also waited its time for the camera's last machine.
constexpr Duration kOwnMachineFirst = 3 * kLeastHistory;

// Across a jump in time, a frame's instant makes it look far from due, but its age does not.
bool is_young(const Held& held, const Advance& credit) {
  ArrivalAge age = held.age;
  if (age == kNoAge && held.in_memory != nullptr)
    age = arrival_age(std::chrono::microseconds(held.in_memory->header.age_us));
  return std::chrono::milliseconds(credit.in_time_below - age) > kUrgent / 2;
}

}  // namespace

ReaderSession::Subscription::Subscription(ReaderSession& session, StoredCamera& camera, const Subscribe& request)
    : camera(camera),
      session_(session),
      slot_(request.slot),
      from_(request.from),
      from_time_(request.from_time),
      from_keyframe_(request.from_keyframe),
      next_(request.from) {
  camera.watchers.push_back(this);
  session.in_order_.push_back(this);
  set_at_end(true);
  set_source(request.source);
  for (const Range& range : camera.dropped.ranges()) Subscription::on_dropped(range);
  Subscription::on_presence();
}

ReaderSession::Subscription::~Subscription() {
  set_at_end(false);
  set_source(false);
  std::erase(session_.in_order_, this);
  std::erase(camera.watchers, static_cast<Watcher*>(this));
  session_.store_.forget_if_unused(camera);
}

void ReaderSession::Subscription::tell_of_run(RunId run) {
  told_run_ = run;
  session_.notices_.gone.push_back({slot_, {run, 0, 0}});
  if (run < from_.run) tell_of_arrivals({run, 0, UINT64_MAX});
}

// A whole run can pass, or be overwritten, while a reader cannot hear its holders. It is owed a gap all the same.
void ReaderSession::Subscription::tell_of_earlier_runs() {
  const bool gets_them_anyway = !session_.live() && session_.store_.ring().horizon() < from_time_;
  if (camera.last_forgotten_run > from_.run && camera.forgotten_runs_end >= from_time_ && !gets_them_anyway)
    session_.notices_.gone.push_back({slot_, {}});
  for (const auto& [run, end] : camera.run_ends) {
    if (run != from_.run && end >= from_time_) tell_of_run(run);
  }
  // A store that has restarted knows only the runs that its ring still has, but their agents have listed them all.
  for (const RunStanding& standing : session_.catalog_.runs_of(camera.name)) {
    const ManifestRun& run = standing.listed;
    if (run.on_air && run.run != from_.run && standing.entries > 0 && !camera.run_ends.contains(run.run) &&
        std::max(run.earliest, run.latest) >= from_time_)
      tell_of_run(run.run);
  }
}

// With no later entry to leave a hole before it, a reader could not tell that it has missed anything.
void ReaderSession::Subscription::tell_of_lost_end() {
  const auto run = camera.run_ends.find(camera.newest.run);
  const Range last = Range::of(camera.newest);
  if (session_.live() || run == camera.run_ends.end() || run->second < from_time_) return;
  if (std::exchange(told_lost_, last.limit()) != last.limit()) session_.notices_.gone.push_back({slot_, last});
}

void ReaderSession::Subscription::set_source(bool is_source) {
  if (std::exchange(source, is_source) == is_source) return;
  camera.demand.sources += is_source ? 1 : -1;
  session_.sources_ += is_source ? 1 : -1;
  count_if_live_source();
}

void ReaderSession::Subscription::count_if_live_source() {
  const bool is = source && session_.live();
  if (std::exchange(live_source_, is) != is) camera.demand.live_sources += is ? 1 : -1;
}

void ReaderSession::Subscription::prefetch_itself() const {
  for (const void* field : std::initializer_list<const void*>{this, &next_, &keyframe_found_})
    __builtin_prefetch(field);
}

LogIndex::Stretch ReaderSession::Subscription::stretch_ahead() const {
  return next_ > camera.newest ? LogIndex::Stretch{} : camera.index.stretch_from(next_);
}

LogIndex::Stretch ReaderSession::Subscription::prefetch_index() const {
  const LogIndex::Stretch ahead = stretch_ahead();
  for (const Held& held : ahead.entries | std::views::take(kPrefetchedEntries)) __builtin_prefetch(&held);
  return ahead;
}

void ReaderSession::Subscription::prefetch_entries(const LogIndex::Stretch& ahead) const {
  for (const Held& held : ahead.entries | std::views::take(kPrefetchedEntries)) {
    if (held.in_memory == nullptr || held.time > session_.credit_.until) break;
    __builtin_prefetch(&held.in_memory->header.bundle_size);
    if (!source) continue;
    __builtin_prefetch(&held.in_memory->header);
    __builtin_prefetch(&held.in_memory->payload);
  }
}

void ReaderSession::Subscription::want(const Want& request) {
  if (!std::exchange(shed_, request.shed) && shed_) {
    session_.queue_.erase_if([&](const Queued& item) {
      if (item.slot == slot_ && item.position < next_) std::tie(next_, last_time_) = std::tie(item.position, item.time);
      return item.slot == slot_;
    });
  }
  if (request.broken_from < broken_until_) return;
  broken_from_ = broken_until_ = request.broken_from;
  keyframe_found_ = false;
}

ClusterTime ReaderSession::Subscription::limit(MachineTime now) const {
  const ClusterTime until = session_.credit_.until;
  if (!shed_) return until;
  return std::min(until, session_.falling_due(now) + kShedHeaderLead + 3 * session_.flow_.meter().facts().round_trip);
}

void ReaderSession::Subscription::catch_up(MachineTime now) {
  const ClusterTime until = limit(now);
  if (until == ClusterTime{}) return;
  if (!began_) {
    count_if_live_source();
    tell_of_earlier_runs();
  }
  walk_until(until, now);
  began_ = true;
}

// A live reader never waits for the disk. It is told of some frames that are too old for it.
bool ReaderSession::Subscription::find_start() {
  const ClusterTime time =
      session_.live() ? from_time_ : camera.own_time_of(from_time_, session_.store_.ring().skips());
  const auto [start, shelved_in] = camera.last_before(time, from_keyframe_, next_);
  if (shelved_in && !session_.live()) {
    session_.catch_up_after_loading(*shelved_in);
    return false;
  }
  next_ = start;
  return true;
}

void ReaderSession::Subscription::walk_until(ClusterTime until, MachineTime now) {
  if (last_time_ < from_time_ && !find_start()) return;
  while (next_ <= camera.newest) {
    const LogIndex::Stretch stretch = stretch_ahead();
    const Shelf::Piece* piece = camera.shelf.first_from(next_);
    if (piece != nullptr && (stretch.entries.empty() || std::max(next_, piece->entries.start()) < stretch.start)) {
      if (last_time_ > until && piece->oldest != last_time_) return set_at_end(false);
      notice_cold_stretch(std::max(next_, piece->entries.start()));
      continue;
    }
    if (stretch.entries.empty()) {
      tell_of_lost_end();
      break;
    }
    Position position = stretch.start;
    for (const Held& held : stretch.entries) {
      if (last_time_ > until && held.time != last_time_) return set_at_end(false);
      if (held.in_memory == nullptr) {
        notice_cold_stretch(position);
        break;
      }
      source ? session_.offer(*this, slot_, held, now) : notice(position, held);
      ++position.index;
      next_ = position;
      last_time_ = held.time;
    }
  }
  set_at_end(true);
}

void ReaderSession::Subscription::notice(Position position, const Held& held) {
  append_range(session_.notices_.held, slot_, Range::of(position));
  tell_if_in_time(position, held);
}

void ReaderSession::Subscription::tell_if_in_time(Position position, const Held& held) {
  if (held.age >= session_.credit_.in_time_below) return;
  Range range = Range::of(position);
  // The rest of its bundle may have been noticed before it was whole.
  if (const Entry* entry = held.in_memory; entry != nullptr && entry->header.bundle_size > 1)
    range = part_in_time(entry->header, held.age, session_.credit_.in_time_below);
  if (range.end == position.index + 1) append_range(session_.notices_.in_time, slot_, range);
}

void ReaderSession::Subscription::notice_cold_stretch(Position start) {
  next_ = camera.end_of_cold_stretch(start, session_.credit_.until);
  last_time_ = camera.first_from({next_.run, next_.index - 1}).value_or(StoredCamera::Item{}).held.time;
  append_range(session_.notices_.held, slot_, {next_.run, start.index, next_.index});
  tell_of_arrivals({next_.run, start.index, next_.index});
  // A live reader names this whole run once it has a later one's frame, and must know by then which came in time.
  const bool missed_whole_run = from_ <= Position{start.run, 0} && start.run < camera.newest.run;
  if (session_.live() && missed_whole_run) session_.notices_go_first_ = true;
}

void ReaderSession::Subscription::tell_of_arrivals(Range range) {
  for (const Shelf::Piece* piece = camera.shelf.first_from(range.start());
       piece != nullptr && piece->entries.start() < range.limit();
       piece = camera.shelf.first_from(piece->entries.limit())) {
    if (piece->worst_age < session_.credit_.in_time_below)
      append_range(session_.notices_.in_time, slot_, piece->entries);
  }
  for (Position next = range.start(); next < range.limit();) {
    const auto [start, entries] = camera.index.stretch_from(next);
    if (entries.empty() || start >= range.limit()) return;
    next = start;
    for (const Held& held : entries) {
      if (next == range.limit()) return;
      if (held.age < session_.credit_.in_time_below) append_range(session_.notices_.in_time, slot_, Range::of(next));
      ++next.index;
    }
  }
}

void ReaderSession::Subscription::set_at_end(bool at_end) {
  if (std::exchange(at_end_, at_end) != at_end) camera.watchers_at_end += at_end ? 1 : -1;
}

bool ReaderSession::Subscription::in_a_hurry() const {
  return at_end_ && session_.live() && last_time_ < session_.credit_.since + kUrgent;
}

bool ReaderSession::Subscription::wants_payload_at(ClusterTime time) const {
  return time >= session_.credit_.since || (from_keyframe_ && time < from_time_);
}

// An entry that is not here may be a keyframe, which the reader can get elsewhere.
bool ReaderSession::Subscription::undecodable(Position position) {
  while (!keyframe_found_ && broken_until_ <= position) {
    const Held* held = camera.index.find(broken_until_);
    keyframe_found_ = held == nullptr || held->key;
    if (!keyframe_found_) ++broken_until_.index;
  }
  return broken_from_ <= position && position < broken_until_;
}

std::optional<LeftOut> ReaderSession::Subscription::reason_to_leave_out(const EntryHeader& header, MachineTime now) {
  if (shed_) return LeftOut::shed;
  if (from_keyframe_ && header.instant < from_time_) return std::nullopt;
  if (undecodable(header.position())) return LeftOut::undecodable;
  return header.instant < session_.too_late_before(now) ? std::optional(LeftOut::too_late) : std::nullopt;
}

void ReaderSession::Subscription::deliver(const Entry& entry, ArrivalAge age, std::optional<LeftOut> left_out,
                                          MachineTime now) {
  const auto bytes = static_cast<uint32_t>(entry.payload.size());
  if (session_.notices_go_first_) session_.send_notices_so_far();
  if (!left_out) session_.store_.note_sent(bytes);
  session_.send(Delivery{slot_, !left_out, entry.header, age, left_out.value_or(LeftOut::too_late), bytes}, now,
                left_out ? Bytes() : entry.payload);
}

// Whether an entry has time to wait for others. If so, it goes with the next catch_up_all().
bool ReaderSession::batches(ClusterTime time) {
  if (time >= batched_from_ && time - falling_due(catch_up_at_) > kUrgent) return true;
  const MachineTime now = host_.now();
  const Duration to_spare = time - falling_due(now);
  if (to_spare <= kUrgent) return false;
  batched_from_ = std::min(batched_from_, time);
  catch_up_by(now + longest_batching(to_spare));
  return true;
}

void ReaderSession::Subscription::on_entry(Position position, ClusterTime time) {
  if (position >= next_) {
    if (!at_end_ && position == camera.newest) return;  // it has stopped before an earlier one
    if (last_time_ > session_.credit_.until && time != last_time_) return;
    if (session_.live() && is_young(*camera.index.find(position), session_.credit_) && session_.batches(time))
      return set_at_end(false);
    catch_up(session_.host_.now());
  } else if (position >= from_ || time >= from_time_) {
    notice(position, *camera.index.find(position));
    // An older run can turn up after the reader has subscribed, from the disk or by repair.
    if (position.run < next_.run && time >= from_time_ && position.run != told_run_) tell_of_run(position.run);
  }
  // News of frames that are too old for this reader can wait for its next Advance.
  const size_t waiting = session_.notices_.held.size();
  if ((waiting > 0 && time >= session_.credit_.since - 1s) || waiting > kNoticesPerMessage)
    session_.send_notices_soon();
}

void ReaderSession::Subscription::on_dropped(Range range) {
  append_range(session_.notices_.dropped, slot_, range);
  session_.send_notices_soon();
}

// Its next take may be on any machine, but is most likely where the last one was.
ReaderSession::Subscription::Silences ReaderSession::Subscription::silences_while_idle() const {
  const AgentRoll& agents = session_.store_.agents();
  const std::optional<MachineTime> any = agents.any_silent_since();
  if (camera.claim.state() == AgentState::unknown) return {any};
  if (camera.claim.state() != AgentState::released) return {};
  const std::optional<MachineTime> own = agents.silent_since(camera.claim.released_by());
  return {own, any && own && *any - *own < kOwnMachineFirst ? std::nullopt : any};
}

void ReaderSession::Subscription::on_presence() {
  Presence presence{slot_, camera.claim.state(), camera.claim.newest_run(), camera.demand.spread(),
                    camera.claim.sole_store()};
  presence.catching_up = session_.store_.caught_up() ? 0 : 1;
  presence.lacks_a_machine = presence.agent == AgentState::unknown && session_.store_.agents().any_silent() ? 1 : 0;
  if (session_.credit_.since == ClusterTime{}) {
    presence.outstanding = camera.outstanding;
    presence.ended_run = camera.ended_run;
    presence.asking = camera.claim.is_only_asked_for() ? 1 : 0;
    presence.displaced = camera.claim.displaced_runs();
  }
  const Silences silences = silences_while_idle();
  if (told_ && *told_ == presence && told_silences_ == silences) return;
  told_ = presence;
  told_silences_ = silences;
  const auto length_of = [now = session_.host_.now()](std::optional<MachineTime> since) {
    return since ? static_cast<uint64_t>(std::max(now - *since, 1ns).count()) : 0;
  };
  presence.unheard_ns = length_of(silences.unheard);
  presence.any_unheard_ns = length_of(silences.any_unheard);
  presence.found_until_ns = static_cast<uint64_t>(session_.store_.found_until().time_since_epoch() / 1ns);
  presence.listening = session_.store_.listening_for();
  session_.send(presence, session_.host_.now());
}

}  // namespace framealign
