#include "node/store/ring/retention.h"

#include <algorithm>
#include <ranges>

#include "node/store/index/saved_between.h"

namespace framealign {
namespace {

constexpr Duration kReviewInterval = 500ms;
constexpr size_t kReviewsForRate = 20;

// A mark must never stop new frames from being saved.
bool has_lapsed(const Hold& hold, const Ring& ring) { return hold.state == HoldState::marked && !ring.can_grow(); }

void lower(std::optional<ClusterTime>& least, ClusterTime time) { least = std::min(time, least.value_or(time)); }

}  // namespace

// Each review asks this of every hold and every log.
bool Retention::Honoured::covers(const StoredCamera& log) {
  if (log.id >= covered.size()) covered.resize(log.id + 1);
  auto& [serial, is_covered] = covered[log.id];
  if (std::exchange(serial, log.serial) != log.serial)
    is_covered = cameras.includes(std::string(camera_of_log(log.name)));
  return is_covered;
}

RangeSet Retention::lacked_in(Honoured& honoured, const StoredCamera& log) {
  const Hold& hold = honoured.hold;
  if (log.saved.empty() || !honoured.covers(log)) return {};
  const std::string camera(camera_of_log(log.name));
  const HeldCamera* progress = hold.progress_of(camera);
  const RangeSet unsettled = owed(progress, log.saved);
  RangeSet lacked = saved_between(log, unsettled, hold.start_of(camera), hold.to);
  if (const auto runs = honoured.wanted_at_any_time.find(camera); runs != honoured.wanted_at_any_time.end())
    lacked.add(unsettled.shared_with(runs->second));
  if (hold.state != HoldState::complete) return lacked;
  // The mark of a run's end can come long after its last frame, and is no reason to run a recorder again.
  for (const Range& range : std::vector(lacked.ranges())) {
    const auto item = range.size() == 1 ? log.index.first_from(range.start()) : std::nullopt;
    if (item && item->position == range.start() && item->held->payload_bytes == 0) lacked.remove(range);
  }
  return lacked;
}

RangeSet Retention::kept_in(Honoured& honoured, const StoredCamera& log, RangeSet lacked) {
  if (!log.saved.empty() && honoured.covers(log))
    lacked.add(owed_on_resuming(honoured.hold.progress_of(std::string(camera_of_log(log.name))), log.saved));
  return lacked;
}

void Retention::follow(std::vector<Hold> holds) {
  for (Hold& hold : holds) {
    if (!hold.is_honoured()) {
      awake_.erase(hold.id);
      honoured_.erase(hold.id);
      continue;
    }
    Honoured& honoured = *(awake_[hold.id] = &honoured_[hold.id]);
    if (!has_same_cameras(honoured.hold, hold)) {
      honoured.cameras = HeldCameras(hold);
      honoured.covered.clear();
    }
    honoured.standing.id = hold.id;
    honoured.standing.name = hold.name;
    honoured.standing.state = hold.state;
    honoured.hold = std::move(hold);
  }
}

void Retention::also_keep(HoldId id, RunsByCamera runs) {
  const auto found = honoured_.find(id);
  if (found == honoured_.end()) return;
  found->second.wanted_at_any_time = std::move(runs);
  awake_[id] = &found->second;
}

void Retention::wake_for_what_turned_up() {
  if (turned_up_ == kNoTimes) return;
  const auto [earliest, latest] = std::exchange(turned_up_, kNoTimes);
  for (auto& [id, honoured] : honoured_) {
    if (honoured.hold.overlaps(earliest, latest)) awake_[id] = &honoured;
  }
}

// If no hold lacks them, then what the holds have filled the peers with is in their way.
void Retention::note_homeless(const std::map<uint32_t, RangeSet>& entries) {
  const auto is_of_an_output = [](const Honoured* honoured) { return honoured->hold.state != HoldState::marked; };
  auto of_outputs = awake_ | std::views::values | std::views::filter(is_of_an_output);
  bool is_any_lacked = false;
  for (Honoured* honoured : of_outputs) {
    honoured->standing.lacks_room_for_copies = std::ranges::any_of(entries, [&](const auto& each) {
      return !kept_in(*honoured, cameras_[each.first]).shared_with(each.second).empty();
    });
    is_any_lacked |= honoured->standing.lacks_room_for_copies;
  }
  if (entries.empty() || is_any_lacked || of_outputs.empty()) return;
  const auto lacked_for = [](const Honoured* honoured) { return honoured->standing.lacked_for; };
  std::ranges::max(of_outputs, {}, lacked_for)->standing.lacks_room_for_copies = true;
}

void Retention::maintain(MachineTime now) {
  if (now < next_review_) return;
  next_review_ = now + kReviewInterval;
  measure_writing(now);
  if (ring_.recovered()) review();
}

void Retention::measure_writing(MachineTime now) {
  written_.emplace_back(now, ring_.written());
  if (written_.size() > kReviewsForRate) written_.pop_front();
  const auto [then, written_then] = written_.front();
  bytes_per_second_ =
      static_cast<double>(ring_.written() - written_then) / to_seconds(std::max(now - then, kReviewInterval));
}

void Retention::review() {
  wake_for_what_turned_up();
  std::optional<ClusterTime> lowest;
  Duration time_left = kNoEndInSight;
  std::optional<ClusterTime> kept_from;
  std::optional<ClusterTime> needed_from;
  for (auto next = awake_.begin(); next != awake_.end();) {
    Honoured& honoured = *next->second;
    const std::optional<ClusterTime> rank = review(honoured);
    // Nobody may ever take it up, so it must not stop a full disk's repairs for good.
    const bool is_forlorn =
        honoured.hold.state == HoldState::put_down && honoured.standing.time_left < 1s && !ring_.refuses_when_full();
    if (rank && !is_forlorn && !has_lapsed(honoured.hold, ring_)) {
      lowest = std::min(*rank, lowest.value_or(*rank));
      time_left = std::min(time_left, honoured.standing.time_left);
      lower(kept_from, honoured.standing.oldest_lacked);
      if (honoured.needed_from) lower(needed_from, *honoured.needed_from);
    }
    if (rank || honoured.hold.is_open() || !honoured.wanted_at_any_time.empty()) {
      ++next;
      continue;
    }
    last_end_ = std::max(last_end_, honoured.hold.to);
    honoured.cameras.forget_answers();
    honoured.covered = std::vector<Honoured::Answer>();
    next = awake_.erase(next);
  }
  ring_.note_lacked_from(lowest, time_left);
  ring_.note_hold_times(kept_from.value_or(ClusterTime{}), needed_from.value_or(ClusterTime{}));
}

std::optional<Retention::Whereabouts> Retention::whereabouts_of(StoredCamera& log, Position position) {
  const std::optional<Held> held = log.about_saved(position);
  if (!held) return std::nullopt;
  if (const Shelf::Piece* piece = log.shelf.find(position))
    return Whereabouts{chapters_.first_beside(piece->segment), piece->oldest};
  return Whereabouts{held->offset / kSegmentBytes, held->time};
}

// Returns the lowest rank among the segments that it lacks. That goes by the first entry of each range, which is
// nearly always the first to have been written. The ring asks again about each segment before it reuses it.
std::optional<ClusterTime> Retention::review(Honoured& honoured) {
  HoldStanding& standing = honoured.standing;
  standing.lacked_entries = 0;
  honoured.needed_from.reset();
  std::optional<ClusterTime> oldest;
  ClusterTime lowest = ClusterTime::max();
  ClusterTime first_saved_at = ring_.newest();
  for (StoredCamera& log : cameras_) {
    if (log.name.empty() || !honoured.covers(log)) continue;
    const RangeSet lacked = lacked_in(honoured, log);
    const RangeSet kept = kept_in(honoured, log, lacked);
    standing.lacked_entries += lacked.size();
    for (const Range& range : kept.ranges()) {
      const std::optional<Whereabouts> first = whereabouts_of(log, range.start());
      if (!first) continue;
      lowest = std::min(lowest, ring_.segment(first->segment).rank);
      lower(oldest, first->time);
    }
    // What is kept only for an older cursor does not put its output behind.
    for (const Range& range : lacked.ranges()) {
      const std::optional<Whereabouts> first = whereabouts_of(log, range.start());
      if (!first) continue;
      lower(honoured.needed_from, first->time);
      // It may be a backlog.
      first_saved_at = std::min(first_saved_at, std::max(first->time, ring_.segment(first->segment).first_rank));
    }
  }
  standing.lacked_for = ring_.newest() - first_saved_at;
  standing.time_left = kNoEndInSight;
  standing.oldest_lacked = oldest.value_or(ClusterTime{});
  const bool was_overwriting = std::exchange(standing.squeeze, Squeeze::none) == Squeeze::overwrites_its_frames;
  if (!oldest) return std::nullopt;
  const uint64_t room = ring_.room_before(lowest);
  const uint64_t left = room - std::min(room, ring_.queued_bytes(Ring::Origin::agent) + ring_.reserve());
  if (left == 0 && ring_.is_in_its_reserve()) standing.squeeze = Squeeze::refuses_new_frames;
  if (left == 0 && was_overwriting) standing.squeeze = Squeeze::overwrites_its_frames;
  const double seconds = static_cast<double>(left) / std::max(bytes_per_second_, 1e-9);
  if (seconds < to_seconds(24h * 365)) standing.time_left = from_seconds(seconds);
  return lowest;
}

bool Retention::has_any_of(Honoured& honoured, const Ring::Segment& segment, bool with_its_trail) {
  std::map<uint32_t, RangeSet> by_camera;
  for (const auto& [camera_id, entries] : segment.stretches) {
    const StoredCamera& log = cameras_[camera_id];
    if (!honoured.covers(log)) continue;
    const auto [kept, is_new] = by_camera.try_emplace(camera_id);
    if (is_new) kept->second = with_its_trail ? kept_in(honoured, log) : lacked_in(honoured, log);
    const std::optional<Range> first = kept->second.first_from(entries.start());
    if (first && first->start() < entries.limit()) return true;
  }
  return false;
}

bool Retention::lacks_any_of(const Ring::Segment& segment) {
  wake_for_what_turned_up();
  return std::ranges::any_of(awake_ | std::views::values, [&](Honoured* honoured) {
    return !has_lapsed(honoured->hold, ring_) && has_any_of(*honoured, segment, true);
  });
}

void Retention::note_overwriting(const Ring::Segment& segment) {
  for (Honoured* honoured : awake_ | std::views::values) {
    if (has_any_of(*honoured, segment, false)) honoured->standing.squeeze = Squeeze::overwrites_its_frames;
  }
}

RangeSet Retention::lacked_in(const StoredCamera& log, bool with_put_down) {
  wake_for_what_turned_up();
  RangeSet lacked;
  for (Honoured* honoured : awake_ | std::views::values) {
    const HoldState state = honoured->hold.state;
    if (state != HoldState::marked && (with_put_down || state != HoldState::put_down))
      lacked.add(kept_in(*honoured, log));
  }
  return lacked;
}

RangeSet Retention::only_marked_in(const StoredCamera& log) {
  wake_for_what_turned_up();
  RangeSet marked;
  for (Honoured* honoured : awake_ | std::views::values) {
    if (honoured->hold.state == HoldState::marked) marked.add(lacked_in(*honoured, log));
  }
  return marked.empty() ? marked : marked.without(lacked_in(log));
}

bool Retention::may_lack(const StoredCamera& log, const EntryHeader& entry) {
  const std::string camera(camera_of_log(log.name));
  // One from before a hold's start may be the keyframe of its run's later ones, which are copied first.
  const auto run_end = log.run_ends.find(entry.run);
  const ClusterTime reach =
      run_end != log.run_ends.end() ? std::max(run_end->second, entry.bundle_time) : ClusterTime::max();
  const RangeSet itself = set_of({Range::of(entry.position())});
  return std::ranges::any_of(
             honoured_ | std::views::values,
             [&](Honoured& each) {
               return !has_lapsed(each.hold, ring_) &&
                      (each.hold.overlaps(entry.bundle_time, reach) || each.wanted_at_any_time.contains(camera)) &&
                      each.cameras.includes(camera) && !owed(each.hold.progress_of(camera), itself).empty();
             }) ||
         std::ranges::any_of(awake_ | std::views::values, [&](const Honoured* each) {
           return !owed_on_resuming(each->hold.progress_of(camera), itself).empty();
         });
}

bool Retention::has_an_open_hold() const {
  return std::ranges::any_of(awake_ | std::views::values, [](const Honoured* each) { return each->hold.is_open(); });
}

bool Retention::keeps_nothing_for(HoldId id) {
  wake_for_what_turned_up();
  const auto found = awake_.find(id);
  return found == awake_.end() || (ring_.recovered() && !review(*found->second));
}

ClusterTime Retention::lacks_from(HoldId id) {
  return keeps_nothing_for(id) ? ClusterTime::max() : awake_.at(id)->standing.oldest_lacked;
}

bool Retention::any_hold_on(const std::string& camera, const std::function<bool(const Hold&)>& test) {
  return std::ranges::any_of(awake_ | std::views::values, [&](Honoured* each) {
    return each->hold.state != HoldState::marked && each->cameras.includes(camera) && test(each->hold);
  });
}

Duration Retention::time_left_for(HoldId id) const {
  const auto found = awake_.find(id);
  return found != awake_.end() ? found->second->standing.time_left : kNoEndInSight;
}

std::vector<HoldStanding> Retention::standings() const {
  std::vector<HoldStanding> standings;
  for (const Honoured* honoured : awake_ | std::views::values) {
    if (honoured->hold.is_open() || honoured->standing.lacked_entries > 0) standings.push_back(honoured->standing);
  }
  return standings;
}

}  // namespace framealign
