#include "playout/barrier/live/camera_release.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/core/limits.h"
#include "playout/output/timing.h"

// Walking the log and judging its frames. camera_release_gaps.cpp turns those decisions into a group's records.
namespace framealign {
namespace {

constexpr size_t kMaxEntriesInHand = 65536;
constexpr size_t kMaxWindows = 256;

Duration longest_step(const Progress& progress) { return progress.rate.period() * 3 / 2; }

bool is_guessed(const EntryHeader& entry) { return entry.kind == EntryKind::unsynced && !entry.is_placed(); }

// A guessed instant errs early.
ClusterTime latest_time_of(const EntryHeader& frame) {
  if (!is_guessed(frame)) return frame.instant;
  return std::max(frame.instant, frame.capture + std::chrono::microseconds(frame.bound_us));
}

// An agent that never had the camera's name dates its frames as if the slowest encoder had buffered them.
bool is_of_orphans(const EntryHeader& entry) { return entry.age_us == UINT32_MAX; }

}  // namespace

CameraRelease::CameraRelease(TrackState state, uint32_t number, const ReleaseRules& rules)
    : state_(std::move(state)), camera_{state_.camera, number}, rules_(rules) {}

void CameraRelease::subscribe(ClusterTime from) {
  state_.drop_wanted = false;
  if (subscribed()) return;
  if (owes_nothing()) {
    state_.lapse = {};
    lead_in_from_ = {};
    began_by_era_ = UINT32_MAX;
  }
  if (!owes_nothing() && state_.windows.back().to > from) {
    state_.windows.back().to = from;
    dropped_in_era_ = 0;
  }
  stretched_from_.reset();
  // The decoder of a camera that was dropped is gone, so its picture starts from a keyframe again.
  if (Progress& progress = state_.progress; rules_.instant_picture && owes_nothing() && !progress.ended) {
    state_.wound_back_from = std::max(state_.wound_back_from, {progress.run, progress.seq});
    progress = {.run = progress.run, .rate = progress.rate};
  }
  if (state_.windows.size() == kMaxWindows) {
    state_.windows[1].from = state_.windows[0].from;  // so it names a few frames that it need not
    state_.windows.erase(state_.windows.begin());
  }
  state_.windows.push_back({from});
  state_.announced = false;
  outlook_.reset();
}

void CameraRelease::unsubscribe() {
  if (!subscribed()) return;
  state_.drop_wanted = state_.announced;
  if (!std::exchange(state_.announced, true)) state_.windows.pop_back();
  outlook_.reset();
}

std::optional<ClusterTime> CameraRelease::unannounced_start() const {
  return state_.announced ? std::nullopt : std::optional(state_.windows.back().from);
}

// A store with holes in its log, or one that is being repaired, also offers frames from long before that keyframe.
void CameraRelease::note_keyframe(const EntryHeader& header) {
  if (!rules_.instant_picture || state_.announced || state_.windows.size() > 1) return;
  if (header.instant >= state_.windows.back().from || !rules_.vouch_for(header) || may_be_subscribed_in(header.era))
    return;
  lead_in_from_ = std::max(lead_in_from_, {header.run, header.bundle_first()});
  outlook_.reset();
}

void CameraRelease::accept(Entry entry, std::optional<LeftOut> left_out) {
  if (entry.header.key && !left_out) note_keyframe(entry.header);
  const Position position = entry.header.position();
  const bool has_payload = !left_out;
  const bool shed = left_out == LeftOut::shed;
  const bool came_late = left_out == LeftOut::too_late || entry.header.instant <= rules_.sealed;
  if (position < state_.progress.next()) {
    note_run(position.run);
  } else if (hand_.empty() || hand_.back().entry.header.position() < position) {
    follow_encoder(entry.header);
    if (hand_.size() < kMaxEntriesInHand) hand_.push_back({std::move(entry), has_payload, came_late, shed});
    if (outlook_ && !outlook_->release) outlook_.reset();
  } else if (const size_t place = in_hand_before(position); hand_[place].entry.header.position() != position) {
    hand_.insert(hand_.begin() + static_cast<ptrdiff_t>(place), {std::move(entry), has_payload, came_late, shed});
    outlook_.reset();
  } else if (has_payload && !hand_[place].has_payload) {
    hand_[place] = {std::move(entry), has_payload, came_late, shed};
    outlook_.reset();
  }
}

size_t CameraRelease::in_hand_before(Position position) const {
  const auto found =
      std::ranges::lower_bound(hand_, position, {}, [](const InHand& item) { return item.entry.header.position(); });
  return static_cast<size_t>(found - hand_.begin());
}

// No group takes a lead-in until all of it is in hand, or the frames behind a hole that the output has gone past.
size_t CameraRelease::read_ahead_before(Position position) {
  const size_t before = in_hand_before(position);
  const auto through = [&](ClusterTime time) {
    const auto is_by_then = [&](const InHand& item) { return item.entry.header.bundle_time <= time; };
    return std::min(before, static_cast<size_t>(std::ranges::partition_point(hand_, is_by_then) - hand_.begin()));
  };
  if (const auto start = unannounced_start()) return before - through(*start);
  return before;
}

bool CameraRelease::has_hole_in_hand() const {
  const Position next = state_.progress.next();
  if (hand_.empty() || hand_.back().entry.header.run != next.run) return false;
  return hand_.back().entry.header.index - next.index >= hand_.size();
}

ClusterTime CameraRelease::time_before(Position position) const {
  const bool is_newest = hand_.empty() || hand_.back().entry.header.position() < position;
  const size_t before = is_newest ? hand_.size() : in_hand_before(position);
  return before == 0 ? state_.progress.last_time : hand_[before - 1].entry.header.bundle_time;
}

Position CameraRelease::last_in_hand_by(ClusterTime time) const {
  const auto is_by_then = [&](const InHand& item) { return item.entry.header.bundle_time <= time; };
  const auto end = std::ranges::partition_point(hand_, is_by_then);
  if (end == hand_.begin()) return state_.progress.next();
  const EntryHeader& last = std::prev(end)->entry.header;
  return {last.run, last.bundle_end() - 1};
}

// A machine may have entered the era before we did, so frames from before the last drop can have any instant up to now.
void CameraRelease::enter_era(ClusterTime present) {
  std::vector<Window>& windows = state_.windows;
  if (!owes_nothing() && !subscribed()) {
    windows.back().to = std::max(stretched_from_.value_or(windows.back().to), present);
  } else if (!state_.announced && windows.size() > 1) {
    Window& dropped = windows[windows.size() - 2];
    dropped.to = std::max(dropped.to, present);
    windows.back().from = std::max(windows.back().from, dropped.to);
  }
  entered_era_at_ = present;
  stretched_from_.reset();
  outlook_.reset();
}

// A machine that has not heard of a new era stamps its frames before every subscription that began in it.
bool CameraRelease::may_be_subscribed_in(uint32_t era) const { return era < rules_.subscribing_era && !owes_nothing(); }

// An era that nobody told of our times may have begun below them, so its frames only seem to precede the subscription.
bool CameraRelease::is_below_its_start(uint32_t era, ClusterTime instant) const {
  return era > began_by_era_ && !owes_nothing() && instant < state_.windows.front().from;
}

// A frame that a later era has stamped, but not vouched for, may have been captured before its camera was dropped. That
// era's present is surely after the drop, and so is the first frame that is vouched for.
void CameraRelease::stretch_window_over(const EntryHeader& next, ClusterTime present) {
  std::vector<Window>& windows = state_.windows;
  const auto later = std::ranges::upper_bound(windows, next.instant, {}, &Window::from);
  if (later == windows.begin() || std::prev(later)->open() || next.kind == EntryKind::end) return;
  ClusterTime& to = std::prev(later)->to;
  const ClusterTime before = to;
  if (rules_.vouch_for(next)) {
    if (later == windows.end() && stretched_from_ && next.instant >= *stretched_from_) {
      to = std::min(to, next.instant);
      stretched_from_.reset();
    }
  } else if (later != windows.end()) {
    to = std::max(to, later->from);
  } else if (next.era > dropped_in_era_) {
    stretched_from_ = stretched_from_.value_or(to);
    const bool era_is_known = next.era <= rules_.present_era;
    to = std::max(to, era_is_known ? present : next.instant + kEncoderAllowance);
    if (era_is_known) dropped_in_era_ = rules_.present_era;
  }
  if (to != before) outlook_.reset();
}

const CameraRelease::InHand* CameraRelease::next_entry(const Walk& walk, std::optional<Hole>& hole) const {
  hole.reset();
  if (walk.at == hand_.size()) return nullptr;
  const EntryHeader& head = hand_[walk.at].entry.header;
  const Position start{head.run, head.bundle_first()};
  if (start > walk.progress.next()) {
    // The end of a run has the instant of its last frame.
    ClusterTime reach = head.bundle_time + (head.kind == EntryKind::end ? head.rate.period() : 0ns);
    // A new agent's guessed times can be earlier than the frames that the old run still had to come.
    const Progress& progress = walk.progress;
    if (!head.is_placed() && start == Position{first_run_of(tenure_of(head.run)), 0}) reach += kEncoderAllowance;
    if (progress.run != 0 && progress.run != head.run && !progress.ended)
      reach = std::max(reach, progress.last_time + progress.rate.period());
    hole = hole_at(head, start, head.bundle_time, reach);
    return nullptr;
  }
  const size_t end = walk.at + head.bundle_size;
  if (start == walk.progress.next() && head.bundle_offset == 0 && end <= hand_.size() &&
      hand_[end - 1].entry.header.position() == Position{head.run, head.bundle_end() - 1}) {
    const uint64_t seq = walk.progress.ended ? 0 : walk.progress.seq;
    for (size_t at = walk.at; at < end; ++at) {
      const EntryHeader& header = hand_[at].entry.header;
      if (header.seq == seq && header.bundle_end() == head.bundle_end() && header.bundle_size == head.bundle_size) {
        return &hand_[at];
      }
    }
  }
  // A bundle that is not whole is of no use, but it may become whole in time for a frame that is shown later.
  hole = hole_at(head, {head.run, head.bundle_end()}, head.instant,
                 head.bundle_time + head.bundle_size * head.rate.period());
  hole->not_yet_due = head.seq + 1;
  return nullptr;
}

CameraRelease::Hole CameraRelease::hole_at(const EntryHeader& head, Position resume, ClusterTime due,
                                           ClusterTime reach) const {
  return {.resume = resume,
          .due = due,
          .reach = reach + (is_of_orphans(head) ? kEncoderAllowance : 0ns),
          .rate = head.rate,
          .first_in_hand = head.bundle_first(),
          .era = head.era,
          .ends_run = head.kind == EntryKind::end,
          .of_orphans = is_of_orphans(head),
          .vouched_for = rules_.vouch_for(head),
          .sent_late = sent_late(head),
          .doubt = latest_time_of(head) - head.instant,
          .followed = hand_.back().entry.header.position() >= resume};
}

const Window* CameraRelease::first_window_in(ClusterTime after, ClusterTime before) const {
  const auto found = std::ranges::find_if(
      state_.windows, [&](const Window& window) { return after < window.to - 1ns && window.from < before; });
  return found == state_.windows.end() ? nullptr : &*found;
}

bool CameraRelease::may_pass(const Progress& progress, const Hole& hole) const {
  // Nothing waits for a live output's hole until a later entry comes, and by then the store has said whose fault it is.
  if (hole.followed) return true;
  // Frames before the window are not owed, but an instant picture needs those since its keyframe that may yet arrive.
  const bool leads_in = rules_.instant_picture && subscribed();
  return !leads_in && first_window_in(progress.last_time, hole.reach) == nullptr;
}

void CameraRelease::pass(Walk& walk, const Hole& hole) const {
  Progress& progress = walk.progress;
  const bool same_run = hole.resume.run == progress.run;
  // An idle camera gives up its name, so a run that goes on after a still is the first of another tenure.
  const bool skips_nothing =
      progress.ended && hole.resume == Position{first_run_of(tenure_of(hole.resume.run)), 0} &&
      std::ranges::none_of(runs_ahead_, [&](RunId run) { return progress.run < run && run < hole.resume.run; });
  const bool stays_intact = skips_nothing && progress.broken_from == Progress::kIntact;
  progress = {.run = hole.resume.run,
              .bundle = hole.resume.index,
              .seq = hole.resume.index,
              .broken_from = same_run ? std::min(progress.broken_from, progress.bundle) : 0,
              .last_time = std::max(progress.last_time, hole.due - 1ns),
              .rate = hole.rate};
  if (stays_intact) progress.broken_from = Progress::kIntact;
  while (walk.at < hand_.size() && hand_[walk.at].entry.header.position() < hole.resume) ++walk.at;
}

// B-frames that have left need the rest of their bundle, though the output may have changed era since.
bool CameraRelease::admits_era(const Walk& walk, const EntryHeader& header) const {
  const Progress& progress = walk.progress;
  if (rules_.admit_era_of(header)) return true;
  if (!progress.inside_bundle()) return false;
  if (progress.broken_from >= header.bundle_end() && !rules_.order.reaches_back(header)) return true;
  // Otherwise only a frame that has left, and needs this one, can excuse it.
  const auto decoded_later = hand_ | std::views::drop(walk.at + header.bundle_offset) |
                             std::views::take(header.bundle_size - header.bundle_offset);
  return std::ranges::any_of(decoded_later, [&](const InHand& item) {
    return item.entry.header.seq < progress.seq && item.entry.header.index < progress.broken_from;
  });
}

bool CameraRelease::references_are_given(const Walk& walk, const EntryHeader& header) const {
  if (header.key) return true;
  if (walk.progress.ended && walk.progress.broken_from != Progress::kIntact) return false;
  if (header.index >= walk.progress.broken_from) return false;
  // References that are shown later have not been judged yet.
  for (size_t at = walk.at; at < walk.at + header.bundle_offset; ++at) {
    const EntryHeader& reference = hand_[at].entry.header;
    const bool keeps_its_place = reference.era == header.era || !rules_.order.may_be_overtaken(reference, header.era);
    const bool aligned = reference.is_placed() && keeps_its_place && admits_era(walk, reference);
    const bool given = aligned && hand_[at].has_payload;
    if (reference.seq > header.seq && !given) return false;
  }
  return true;
}

bool CameraRelease::misses_next_frame() {
  return outlook().release.value_or(ClusterTime::max()) > state_.progress.last_time + longest_step(state_.progress);
}

CameraRelease::Verdict CameraRelease::judge_outside_windows(const Walk& walk, const InHand& item) const {
  const EntryHeader& header = item.entry.header;
  if (may_be_subscribed_in(header.era) || is_below_its_start(header.era, header.instant))
    return {Fate::gap, GapReason::unsynced};
  const bool leads_in = rules_.instant_picture && subscribed() && header.instant < state_.windows.back().from &&
                        header.position() >= lead_in_from_;
  const bool decodes = leads_in && item.has_payload && references_are_given(walk, header);
  return {decodes ? Fate::decode_only : Fate::ignore};
}

CameraRelease::Verdict CameraRelease::judge(const Walk& walk, const InHand& item) const {
  const EntryHeader& header = item.entry.header;
  if (header.kind == EntryKind::end) return {Fate::ignore};
  const ClusterTime latest = latest_time_of(header);
  const Window* window = first_window_in(header.instant - 1ns, latest + 1ns);
  if (window == nullptr) return judge_outside_windows(walk, item);
  if (is_guessed(header)) return {Fate::gap, GapReason::unsynced};
  // By this era's clock, the frames of an earlier one look late even when they are not.
  if (rules_.outlived_its_era(header.era, header.instant) && !admits_era(walk, header))
    return {Fate::gap, GapReason::unsynced};
  if (item.shed) return {Fate::gap, reason_for_shed(header, item.came_late)};
  if (!window->open() && !admits_era(walk, header)) return {Fate::gap, GapReason::unsynced};
  if (item.came_late || !window->open()) return {Fate::gap, reason_for_missing(header)};
  if (!admits_era(walk, header)) return {Fate::gap, GapReason::unsynced};
  if (header.instant <= rules_.sealed) return {Fate::gap, reason_for_missing(header)};
  if (!item.has_payload || !references_are_given(walk, header)) {
    // A frame can come after it is due and still before the next group.
    return {Fate::gap, sent_late(header) ? GapReason::late : GapReason::awaiting_keyframe};
  }
  if (header.instant <= walk.progress.last_time) return {Fate::gap, GapReason::unsynced};  // it would break the order
  return {Fate::release};
}

void CameraRelease::step_over(Walk& walk, const EntryHeader& header, Fate fate) {
  Progress& progress = walk.progress;
  // After a long still, a run with no keyframe at its start goes on from the last.
  const bool is_intact = header.key || progress.broken_from == Progress::kIntact;
  if (progress.ended) progress = {.run = header.run, .last_time = progress.last_time};
  if (is_intact) progress.broken_from = Progress::kIntact;
  if (fate != Fate::release && fate != Fate::decode_only && header.kind != EntryKind::end) {
    progress.broken_from = std::min(progress.broken_from, header.index);
  }
  progress.ended = header.kind == EntryKind::end;
  progress.rate = header.rate;
  // A guessed instant does not rule out a later frame at that very instant.
  progress.last_time = std::max(progress.last_time, header.instant - (header.is_placed() ? 0ns : 1ns));
  if (++progress.seq == header.bundle_end()) {
    progress.bundle = progress.seq;
    walk.at += header.bundle_size;
  }
}

const CameraRelease::Outlook& CameraRelease::outlook() {
  if (outlook_) return *outlook_;
  Walk walk{state_.progress};
  std::optional<Hole> hole;
  for (;;) {
    if (const InHand* item = next_entry(walk, hole)) {
      const EntryHeader& header = item->entry.header;
      const Fate fate = judge(walk, *item).fate;
      if (fate == Fate::release) return outlook_.emplace(Outlook{header.instant});
      step_over(walk, header, fate);
    } else if (hole && may_pass(walk.progress, *hole)) {
      pass(walk, *hole);
    } else {
      return outlook_.emplace(Outlook{std::nullopt, walk.progress, hole});
    }
  }
}

}  // namespace framealign
