#include "node/store/ring/retention.h"

#include <algorithm>

#include "base/wire/manifest.h"

namespace framealign {
namespace {

constexpr Duration kReviewInterval = 500ms;
constexpr size_t kReviewsForRate = 20;

// A run that was under way at `from` is needed from its keyframe.
Position start_of_interest(const StoredCamera& log, ClusterTime from) {
  const Position first = log.first_reaching(from).position;
  const Position keyframe = log.last_before(from, true, {}).position;
  return keyframe.run == first.run ? std::min(first, keyframe) : first;
}

}  // namespace

RangeSet Retention::lacked_in(Honoured& honoured, const StoredCamera& log) const {
  const Hold& hold = honoured.hold;
  if (log.saved.empty()) return {};
  const auto camera = [&] { return std::string(camera_of_log(log.name)); };
  const auto [is_covered, is_new] = honoured.covered.try_emplace(log.name);
  if (is_new) is_covered->second = hold.covers(camera());
  if (!is_covered->second) return {};

  RangeSet lacked = log.saved;
  if (const HeldCamera* progress = hold.progress_of(camera())) lacked.remove(progress->settled());
  if (lacked.empty()) return lacked;
  RangeSet at_any_time;
  if (const auto runs = wanted_at_any_time_.find(hold.id);
      runs != wanted_at_any_time_.end() && runs->second.contains(camera()))
    at_any_time = lacked.shared_with(runs->second.at(camera()));
  if (hold.to != Hold::kOpenEnded) {
    RangeSet later = lacked;
    later.remove_before(log.first_reaching(hold.to + 1ns).position);
    lacked.remove(later);
  }
  lacked.remove_before(start_of_interest(log, hold.start_of(camera())));
  lacked.add(at_any_time);
  return lacked;
}

void Retention::follow(std::vector<Hold> holds) {
  std::vector<Honoured> before = std::exchange(honoured_, {});
  for (Hold& hold : holds) {
    if (!hold.is_honoured()) continue;
    const auto known = std::ranges::find(before, hold.id, [](const Honoured& each) { return each.hold.id; });
    Honoured& honoured = honoured_.emplace_back(known != before.end() ? std::move(*known) : Honoured{});
    if (honoured.hold.cameras != hold.cameras || honoured.hold.key_cameras != hold.key_cameras)
      honoured.covered.clear();
    honoured.standing.id = hold.id;
    honoured.standing.name = hold.name;
    honoured.standing.state = hold.state;
    honoured.hold = std::move(hold);
  }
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
  std::optional<ClusterTime> lowest;
  for (Honoured& honoured : honoured_) {
    const std::optional<ClusterTime> rank = review(honoured);
    // Nobody may ever take it up, so it must not stop a full disk's repairs for good.
    const bool is_forlorn = honoured.hold.state == HoldState::put_down && honoured.standing.time_left < 1s;
    if (rank && !is_forlorn) lowest = std::min(*rank, lowest.value_or(*rank));
  }
  ring_.note_lacked_from(lowest);
}

// Returns the lowest rank among the segments that it lacks. That goes by the first entry of each range, which is
// nearly always the first to have been written. The ring asks again about each segment before it reuses it.
std::optional<ClusterTime> Retention::review(Honoured& honoured) {
  HoldStanding& standing = honoured.standing;
  standing.lacked_entries = 0;
  standing.oldest_lacked = {};
  ClusterTime lowest = ClusterTime::max();
  ClusterTime first_saved_at = ring_.newest();
  for (StoredCamera& log : cameras_) {
    const RangeSet lacked = lacked_in(honoured, log);
    for (const Range& range : lacked.ranges()) {
      const std::optional<Held> first = log.about_saved(range.start());
      if (!first) continue;
      const Shelf::Piece* piece = log.shelf.find(range.start());
      const uint64_t segment =
          piece != nullptr ? chapters_.first_beside(piece->segment) : first->offset / kSegmentBytes;
      const ClusterTime time = piece != nullptr ? piece->oldest : first->time;
      lowest = std::min(lowest, ring_.segment(segment).rank);
      first_saved_at =
          std::min(first_saved_at, std::max(time, ring_.segment(segment).first_rank));  // it may be a backlog
      standing.oldest_lacked = standing.lacked_entries == 0 ? time : std::min(standing.oldest_lacked, time);
      standing.lacked_entries += range.size();
    }
  }
  standing.lacked_for = ring_.newest() - first_saved_at;
  standing.time_left = kNoEndInSight;
  if (standing.lacked_entries == 0) return std::nullopt;
  const double seconds = static_cast<double>(ring_.room_before(lowest)) / std::max(bytes_per_second_, 1e-9);
  if (seconds < to_seconds(24h * 365)) standing.time_left = from_seconds(seconds);
  return lowest;
}

bool Retention::lacks_any_of(const Ring::Segment& segment) {
  for (Honoured& honoured : honoured_) {
    for (const auto& [camera_id, entries] : segment.stretches) {
      const std::optional<Range> lacked = lacked_in(honoured, cameras_[camera_id]).first_from(entries.start());
      if (lacked && lacked->start() < entries.limit()) return true;
    }
  }
  return false;
}

RangeSet Retention::lacked_in(const StoredCamera& log) {
  RangeSet lacked;
  for (Honoured& honoured : honoured_) lacked.add(lacked_in(honoured, log));
  return lacked;
}

bool Retention::may_lack(const std::string& log, Position position) const {
  const std::string camera(camera_of_log(log));
  return std::ranges::any_of(honoured_, [&](const Honoured& each) {
    const HeldCamera* progress = each.hold.progress_of(camera);
    return each.hold.covers(camera) && (progress == nullptr || !progress->settled().contains(Range::of(position)));
  });
}

Duration Retention::time_left_for(HoldId id) const {
  const auto found = std::ranges::find(honoured_, id, [](const Honoured& each) { return each.hold.id; });
  return found != honoured_.end() ? found->standing.time_left : kNoEndInSight;
}

std::vector<HoldStanding> Retention::standings() const {
  std::vector<HoldStanding> standings;
  standings.reserve(honoured_.size());
  for (const Honoured& honoured : honoured_) standings.push_back(honoured.standing);
  return standings;
}

}  // namespace framealign
