#include "playout/copier/reel_plan.h"

#include <algorithm>
#include <ranges>

namespace framealign {
namespace {

// Guessed times can put a run's start a little before the end of the one that it comes after.
constexpr Duration kMostOverlap = 500ms;
constexpr Duration kOneFrame = 20ms;
constexpr Duration kLongestSoundAlone = 30s;  // before the pictures of its reel

bool in_one_run(const Piece& left, const Piece& right) {
  return left.log == right.log && left.entries.run == right.entries.run;
}

bool has_room_for(const Reel& reel, const Piece& piece, const EntryHeader& first) {
  const Span* last = reel.current(*piece.log);
  if (last == nullptr) return true;
  if (last->entries.run == first.run) return last->entries.end <= first.index;
  const bool truly_overlaps = first.is_placed() && last->source != piece.source;
  return last->last_time <= first.bundle_time + (truly_overlaps ? kOneFrame : kMostOverlap);
}

// The reel with the highest rank, of those that have one.
template <class Rank>
size_t best_of(size_t reels, const Rank& rank_of) {
  size_t best = ReelPlan::kNewReel;
  decltype(rank_of(0)) highest;
  for (size_t reel = 0; reel < reels; ++reel) {
    if (const auto rank = rank_of(reel); rank > highest) std::tie(best, highest) = std::tie(reel, rank);
  }
  return best;
}

}  // namespace

ReelPlan::ReelPlan(const std::string& camera, const std::vector<Reel>& reels, std::span<const Piece> pieces,
                   bool passes_holes)
    : camera_(camera), reels_(reels), pieces_(pieces), passes_holes_(passes_holes) {
  for (const Piece& piece : pieces) places_.push_back(is_passed(piece) ? Place{} : find_place(piece));
}

bool ReelPlan::is_coming(const Piece& piece) {
  if (piece.is_here() || piece.is_gone()) return false;
  return piece.standing == Standing::held || (piece.is_heard && !piece.is_stalled);
}

bool ReelPlan::is_passed(const Piece& piece) const {
  return piece.is_gone() || (passes_holes_ && !piece.is_here() && !is_coming(piece));
}

ReelPlan::Place ReelPlan::find_place(const Piece& piece) const {
  const Piece* first = &piece;
  for (; first != pieces_.data() && in_one_run(first[-1], piece) && first[-1].entries.end == first->entries.first;
       --first) {
    if (!is_passed(first[-1])) return {.is_behind_a_hole = true};
  }
  const Position before = first->follows;
  if (before.run == 0) return {reel_at(piece, first->entries.start())};
  if (const std::optional<size_t> reel = reel_at(piece, {before.run, before.index + 1})) return {reel};
  const auto leads_here = [&](const Piece& other) {
    return other.log == piece.log && other.entries.run == before.run && other.entries.first <= before.index &&
           !is_passed(other);
  };
  return {.is_behind_a_hole = std::ranges::any_of(pieces_, leads_here)};
}

// Whose last frame of the piece's log is the one before `limit`. The run's end may have come too.
std::optional<size_t> ReelPlan::reel_at(const Piece& piece, Position limit) const {
  const uint64_t slack = limit.run == piece.entries.run ? 0 : 1;
  for (size_t reel = 0; reel < reels_.size(); ++reel) {
    const Span* last = reels_[reel].current(*piece.log);
    if (last != nullptr && last->entries.run == limit.run && last->entries.end - limit.index <= slack) return reel;
  }
  return std::nullopt;
}

const Piece* ReelPlan::waiting_in(size_t reel, const std::string& log) const {
  const auto found =
      std::ranges::find_if(pieces_, [&](const Piece& each) { return place_of(each).reel == reel && *each.log == log; });
  return found == pieces_.end() ? nullptr : &*found;
}

bool ReelPlan::holds_up(const Piece& awaited, const Piece& piece) const {
  if (awaited.is_here() || is_passed(awaited)) return false;
  if (in_one_run(awaited, piece) && awaited.entries.first > piece.entries.first) return false;
  const std::optional<size_t> its_reel = place_of(awaited).reel;
  if (its_reel && place_of(piece).reel.value_or(*its_reel) != *its_reel) return false;
  // A source that sent later frames a moment ago is about to send its backlog, even if no node has said so yet.
  return is_coming(awaited) || (!awaited.is_stalled && awaited.log == piece.log && awaited.source == piece.source);
}

std::optional<ClusterTime> ReelPlan::may_go_through(const Piece& piece, ClusterTime first) const {
  const bool begins = !place_of(piece).reel;
  ClusterTime limit = ClusterTime::max();
  for (const Piece& other : pieces_) {
    if (&other == &piece) continue;
    const bool is_awaited = holds_up(other, piece);
    if (is_awaited) limit = std::min(limit, other.time);
    if (!begins || other.log != piece.log || !(is_awaited || other.is_here())) continue;
    // Only once the frames before it have gone does it show whether this piece can follow them.
    const bool goes_first =
        in_one_run(other, piece) ? is_awaited : place_of(other).reel && other.time < first + kMostOverlap;
    if (goes_first) return std::nullopt;
  }
  return first <= limit ? std::optional(limit) : std::nullopt;
}

size_t ReelPlan::reel_for_picture(const Piece& piece, const EntryHeader& first) const {
  if (const std::optional<size_t> reel = place_of(piece).reel) return *reel;
  return best_of(reels_.size(), [&](size_t number) -> std::optional<std::pair<bool, ClusterTime>> {
    const Reel& reel = reels_[number];
    if (waiting_in(number, camera_) != nullptr || !has_room_for(reel, piece, first)) return std::nullopt;
    return std::pair(!reel.spans.empty() && reel.spans.back().source == piece.source, reel.last_time());
  });
}

bool ReelPlan::waits_for_another_source(size_t reel, const Piece& sound) const {
  const Piece* other_sound = waiting_in(reel, *sound.log);
  const Piece* pictures = waiting_in(reel, camera_);
  return (other_sound != nullptr && other_sound != &sound) ||
         (pictures != nullptr && pictures->source != sound.source && !pictures->is_heard);
}

size_t ReelPlan::reel_for_sound(const Piece& piece, const EntryHeader& header, Sink& sink) const {
  const ClusterTime time = header.bundle_time;
  using Rank = std::optional<std::tuple<bool, bool, ClusterTime, ClusterTime>>;
  const auto rank_of = [&](size_t number) -> Rank {
    const Reel& reel = reels_[number];
    const Span* sound = reel.current(*piece.log);
    if ((sound == nullptr || sound->source != piece.source) && waits_for_another_source(number, piece))
      return std::nullopt;
    const Span* before = reel.last_begun_by(camera_, time);
    const Span* picture = before != nullptr ? before : reel.last_begun_by(camera_, time + kLongestSoundAlone);
    if (picture == nullptr && reel.current(camera_) != nullptr) return std::nullopt;
    return std::tuple(picture != nullptr && picture->source == piece.source, picture != nullptr,
                      before != nullptr ? std::min(before->last_time, time) : ClusterTime{},
                      sound != nullptr ? sound->last_time : ClusterTime{});
  };
  const auto has_room = [&](size_t reel) {
    return has_room_for(reels_[reel], piece, header) && !sink.has_passed(camera_, reel, header);
  };
  const size_t with_its_pictures = best_of(reels_.size(), rank_of);
  if (with_its_pictures == kNewReel || has_room(with_its_pictures)) return with_its_pictures;
  return best_of(reels_.size(), [&](size_t reel) {
    return has_room(reel) && reels_[reel].current(camera_) == nullptr ? rank_of(reel) : std::nullopt;
  });
}

bool ReelPlan::follows_on(const Piece& piece, const EntryHeader& header, const Reel& reel) const {
  const Span* last = reel.current(*piece.log);
  if (last == nullptr || header.index != 0) return last != nullptr && last->entries.limit() == header.position();
  if (const Position before = piece.follows; before.run != 0)
    return last->entries.run == before.run && last->entries.end > before.index;
  // An earlier release listed no runs. Its encoders went on with no keyframe only if all of their last run was saved.
  return piece.source == 0 && !piece.awaits_its_manifest && !header.key &&
         std::ranges::none_of(pieces_, [&](const Piece& other) {
           return other.log == piece.log && other.entries.start() == last->entries.limit() &&
                  (other.entries.end != Stretch::kToEndOfRun || !other.is_gone());
         });
}

ClusterTime ReelPlan::awaits_nothing_before(size_t reel) const {
  ClusterTime time = ClusterTime::max();
  for (const Piece& piece : pieces_) {
    const Place& place = place_of(piece);
    const bool is_awaited = piece.is_here() ? !place.is_behind_a_hole : is_coming(piece);
    if (is_awaited && place.reel.value_or(reel) == reel) time = std::min(time, piece.time);
  }
  return time;
}

}  // namespace framealign
