#include "playout/complete/run_supply.h"

#include <algorithm>
#include <ranges>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr uint64_t kFewestEntries = 8;  // that are read ahead; at first too, for a quick first frame
constexpr uint64_t kMostEntries = 256;
constexpr uint64_t kMostAtOnce = 64;
constexpr uint64_t kBytesAtOnce = uint64_t{1} << 20;
// Groups that only name overdue frames step on by 1 ns, so a reach that is a guess leaves them this much room.
constexpr Duration kRoomForSweeps = 1ms;
// A source's watermark goes by capture times, and an instant may be earlier than that.
constexpr Duration kInstantLead = kHalfWindow;
// An encoder that has stalled can open a run at a new agent, and then fill it with frames that are this old.
constexpr Duration kLongestHeldAcrossRestart = 10s;

GapReason reason_of(Standing standing) {
  if (standing == Standing::dropped) return GapReason::agent_overflow;
  return standing == Standing::expired ? GapReason::expired : GapReason::lost;
}

}  // namespace

bool is_straggler(const EntryHeader& frame) {
  return frame.kind == EntryKind::unsynced && !frame.is_placed() && frame.basis != Basis::none && !frame.key &&
         frame.index < kMaxBundleFrames && frame.capture + std::chrono::microseconds(frame.bound_us) < frame.instant;
}

void RunSupply::follow(const ListedRun& listed) {
  listed_ = listed;
  doubt_unproven_losses();
  split_holes_at_what_is_in_hand();
  date_holes_by_what_is_in_hand();
  if (may_split_) keep_to_own_part();
  // The reader has found a later keyframe before the start.
  if (listed.first() > next_) {
    hand_.erase(hand_.begin(), hand_.lower_bound(listed.first()));
    next_ = listed.first();
    next_seq_ = std::max(next_seq_, next_);
  }
  // A run that no manifest lists seems to end with the last entry that is saved.
  is_used_up_ = has_seen_end_;
  make_steps();
}

// The reader takes an old run that no manifest lists for an earlier release's, whose holes will never fill. A header
// can show that it has a source after all, which no node knows of, and which may come back with the rest.
void RunSupply::doubt_unproven_losses() {
  if (listed_.source != 0 || !has_had_a_manifest_) return;
  for (Stretch& stretch : listed_.stretches) {
    if (stretch.standing == Standing::lost) stretch.standing = Standing::unavailable;
  }
}

// The rings may have overwritten entries since they were fetched, and going on past such a hole would make those late.
void RunSupply::split_holes_at_what_is_in_hand() {
  std::vector<Stretch>& stretches = listed_.stretches;
  for (const auto& [index, entry] : hand_) {
    const auto hole = std::ranges::upper_bound(stretches, index, {}, &Stretch::end);
    if (hole == stretches.end() || hole->first > index || hole->standing == Standing::held || is_gone(hole->standing))
      continue;
    const ClusterTime time = entry.header.bundle_time;
    std::vector<Stretch> parts{
        *hole, {.first = index, .end = index + 1, .standing = Standing::held, .earliest = time, .latest = time}, *hole};
    std::tie(parts.front().end, parts.front().latest) = std::pair(index, std::max(time, hole->earliest));
    std::tie(parts.back().first, parts.back().earliest) = std::pair(index + 1, std::min(time, hole->latest));
    std::erase_if(parts, [](const Stretch& part) { return part.first == part.end; });
    stretches.insert(stretches.erase(hole), parts.begin(), parts.end());
  }
}

// A listing dates a hole that the rings have only just made by the end of all that its store had.
void RunSupply::date_holes_by_what_is_in_hand() {
  for (Stretch& stretch : listed_.stretches) {
    if (stretch.standing == Standing::held) continue;
    if (const auto after = hand_.lower_bound(stretch.end); after != hand_.end())
      stretch.latest = std::min(stretch.latest, std::max(after->second.header.bundle_time, stretch.earliest));
  }
}

void RunSupply::keep_to_own_part() {
  std::vector<Stretch>& stretches = listed_.stretches;
  while (stretches.size() > 1 && stretches.front().end <= next_) stretches.erase(stretches.begin());
  std::erase_if(stretches, [&](const Stretch& stretch) { return stretch.first >= limit_; });
  listed_.entries = std::min(listed_.entries, limit_);
  if (!stretches.empty()) stretches.back().end = std::min(stretches.back().end, limit_);
  has_seen_end_ |= stretches.empty();
}

const Stretch* RunSupply::held_behind_hole() const {
  const Stretch* hole = obstacle();
  if (hole == nullptr || hole->standing == Standing::held) return nullptr;
  const auto held = std::ranges::find_if(listed_.stretches, [&](const Stretch& stretch) {
    return stretch.standing == Standing::held && stretch.first >= hole->end;
  });
  return held != listed_.stretches.end() ? &*held : nullptr;
}

// Only a header tells where a bundle begins. The rest of one that the hole cuts stays with the hole.
std::optional<Range> RunSupply::next_fetch_behind_hole() {
  const Stretch* held = held_behind_hole();
  if (held == nullptr) return std::nullopt;
  const auto first = hand_.find(held->first);
  Range wanted{run_, held->first,
               first == hand_.end() ? held->first + 1 : std::min(first->second.header.bundle_end(), held->end)};
  // A take's last few frames are then safe from the rings, so the output can go on waiting for its backlog.
  if (held->end - held->first <= kMostAtOnce) wanted.end = held->end;
  while (wanted.first < wanted.end && is_had(wanted.first)) ++wanted.first;
  if (wanted.first == wanted.end) return std::nullopt;
  fetching_.add(wanted);
  return wanted;
}

bool RunSupply::awaits_an_answer_at_hole() const {
  const Stretch* hole = obstacle();
  if (hole == nullptr) return false;
  const std::optional<Range> asked = fetching_.first_from({run_, std::max(hole->first, next_)});
  if (asked && asked->first < hole->end) return true;
  if (hole->hindrance != Hindrance::unconfirmed) return false;
  const Stretch* held = held_behind_hole();
  const bool cuts_a_bundle = !hand_.empty() && hand_.begin()->first < hole->end;
  return cuts_a_bundle || (held != nullptr && !hand_.contains(held->first));
}

std::optional<uint64_t> RunSupply::bundle_behind_hole(ClusterTime until) const {
  const Stretch* held = held_behind_hole();
  const auto first = held != nullptr ? hand_.find(held->first) : hand_.end();
  if (first == hand_.end() || first->second.header.bundle_time > until) return std::nullopt;
  const EntryHeader& header = first->second.header;
  const uint64_t index = header.bundle_offset == 0 ? header.index : header.bundle_end();
  return index < listed_.stretches.back().end ? std::optional(index) : std::nullopt;
}

void RunSupply::end_at(uint64_t index) {
  invariant(may_split_ && next_ < index && index < limit_);
  limit_ = index;
  hand_.erase(hand_.lower_bound(index), hand_.end());
  keep_to_own_part();
}

void RunSupply::note_unlisted(bool is_unwanted) {
  if (is_unwanted || listed_.stretches.empty() || hand_.empty()) is_used_up_ = true;
  // No answer will come for these now, and no patience runs while one is expected.
  for (Stretch& stretch : listed_.stretches) {
    if (stretch.hindrance == Hindrance::unconfirmed) stretch.hindrance = Hindrance::none;
  }
}

bool RunSupply::is_had(uint64_t index) const {
  return hand_.contains(index) || fetching_.contains(Range::of({run_, index}));
}

std::optional<Range> RunSupply::next_fetch(const Limits& limits) {
  if (is_used_up_ || listed_.stretches.empty()) return std::nullopt;
  const uint64_t by_size = limits.bytes / std::max<uint64_t>(listed_.usual_entry_bytes, 1);
  uint64_t most = std::clamp(std::min(by_size, 2 * fetched_), kFewestEntries, kMostEntries);
  const uint64_t at_once =
      std::clamp<uint64_t>(kBytesAtOnce / std::max<uint64_t>(listed_.usual_entry_bytes, 1), 1, kMostAtOnce);
  const uint64_t window = most;
  if (steps_.empty() && fetching_.empty()) most += std::min<uint64_t>(hand_.size(), kMaxBundleFrames);  // a long bundle

  // Nothing behind a hole that may still fill is of use yet, and it must leave room for that hole's entries.
  uint64_t taken = steps_.size();
  bool follows_hole = false;
  const auto is_behind = [&](const Stretch& stretch) { return stretch.end <= next_; };
  for (const Stretch& stretch : listed_.stretches | std::views::drop_while(is_behind)) {
    if (stretch.standing != Standing::held) {
      if (!is_gone(stretch.standing) && stretch.end > given_up_before_) break;
      follows_hole = true;
      continue;
    }
    if (stretch.earliest > limits.until && !follows_hole) break;
    uint64_t first = std::max(stretch.first, next_);
    for (; first < stretch.end && is_had(first); ++first) ++taken;
    if (taken + std::min(window / 4, at_once) > most) break;
    uint64_t end = first;
    const uint64_t count = std::min({most - taken, most / 2, at_once});
    while (end < stretch.end && end - first < count && !is_had(end)) ++end;
    if (first == end) continue;
    fetching_.add({run_, first, end});
    return Range{run_, first, end};
  }
  return std::nullopt;
}

void RunSupply::note_fetched(Range asked, std::vector<Entry> entries) {
  fetching_.remove(asked);
  note_fetched_some(std::move(entries));
}

void RunSupply::note_fetched_some(std::vector<Entry> entries) {
  fetched_ += entries.size();
  for (Entry& entry : entries) {
    has_had_a_manifest_ |= entry.header.basis != Basis::none;
    if (const uint64_t index = entry.header.index; next_ <= index && index < limit_)
      hand_.emplace(index, std::move(entry));
  }
  doubt_unproven_losses();
  date_holes_by_what_is_in_hand();
  make_steps();
}

uint64_t RunSupply::first_lacking() const {
  uint64_t index = next_;
  for (auto entry = hand_.begin();;) {
    if (entry != hand_.end() && entry->first == index) {
      ++entry;
      ++index;
      continue;
    }
    const Stretch* stretch = listed_.stretch_at(index);
    if (stretch == nullptr || !reason_for(index)) return index;
    index = std::min(is_gone(stretch->standing) ? stretch->end : given_up_before_,
                     entry != hand_.end() ? entry->first : Stretch::kToEndOfRun);
  }
}

const Stretch* RunSupply::obstacle() const {
  if (is_used_up_ || listed_.stretches.empty()) return nullptr;
  return listed_.stretch_at(first_lacking());
}

std::optional<GapReason> RunSupply::reason_for(uint64_t index) const {
  const Stretch* stretch = listed_.stretch_at(index);
  if (fetching_.contains(Range::of({run_, index}))) return std::nullopt;
  if (stretch != nullptr && is_gone(stretch->standing)) return reason_of(stretch->standing);
  return index < given_up_before_ ? std::optional(given_up_reason_) : std::nullopt;
}

bool RunSupply::give_up_obstacle(GapReason reason) {
  const Stretch* stretch = obstacle();
  if (stretch == nullptr || stretch->standing == Standing::held) return false;
  uint64_t end = stretch->end;
  // A source that is open will yet tell what became of its last frames.
  if (end == Stretch::kToEndOfRun) end = stretch->standing == Standing::unavailable ? listed_.entries : 0;
  if (end <= std::max(given_up_before_, first_lacking())) return false;
  given_up_before_ = end;
  given_up_reason_ = reason;
  make_steps();
  return true;
}

ClusterTime RunSupply::reach() const {
  const Stretch* stretch = listed_.stretch_at(next_);
  if (is_used_up_ || stretch == nullptr) return reach_;
  if (const auto first = hand_.begin(); first != hand_.end() && first->second.header.bundle_first() <= next_)
    return std::max(reach_, first->second.header.bundle_time - kRoomForSweeps);
  const Duration lead = stretch->standing == Standing::pending ? kInstantLead : 0ns;
  return std::max(reach_, stretch->earliest - lead - kRoomForSweeps);
}

bool RunSupply::awaits_encoder() const {
  const Stretch* stretch = listed_.stretch_at(next_);
  return !is_used_up_ && stretch != nullptr && stretch->standing == Standing::pending &&
         stretch->first >= listed_.entries;
}

ClusterTime RunSupply::sure_reach() const {
  if (!awaits_encoder()) return reach();
  if (reach_ != ClusterTime{}) return reach_;
  return std::min(reach(), std::max(listed_.earliest - kLongestHeldAcrossRestart, ClusterTime{}));
}

ClusterTime RunSupply::oldest_unfetched() const {
  const uint64_t first = first_lacking();
  const auto held = std::ranges::find_if(listed_.stretches, [&](const Stretch& stretch) {
    return stretch.standing == Standing::held && stretch.end > first && !hand_.contains(stretch.end - 1);
  });
  return held != listed_.stretches.end() ? held->earliest : ClusterTime::max();
}

uint64_t RunSupply::lacking() const {
  uint64_t count = 0;
  for (const Stretch& stretch : listed_.stretches) {
    if (stretch.standing != Standing::held && !is_gone(stretch.standing))
      count += std::clamp(listed_.entries, stretch.first, stretch.end) - stretch.first;
  }
  return count;
}

void RunSupply::make_steps() {
  while (!is_used_up_ && !listed_.stretches.empty()) {
    if (hand_.empty() && next_ >= listed_.stretches.back().end) {
      is_used_up_ = true;
      has_seen_end_ |= next_ >= limit_;
      return;
    }
    const EntryHeader* first = hand_.empty() ? nullptr : &hand_.begin()->second.header;
    const bool begins_bundle = first != nullptr && first->bundle_first() <= next_;
    if (!(begins_bundle ? make_steps_of_bundle(EntryHeader(*first)) : make_step_of_hole())) return;
  }
}

// Any part of a bundle is of use once the rest will not come.
bool RunSupply::make_steps_of_bundle(const EntryHeader& any) {
  const uint64_t first = any.bundle_first();
  const uint64_t end = any.bundle_end();
  // A hole may have taken its first entries. Otherwise it is of a run that no manifest lists, and that stops short.
  GapReason reason = first < next_ ? last_hole_reason_ : GapReason::source_ended;
  for (uint64_t index = next_; index < end; ++index) {
    if (hand_.contains(index)) continue;
    if (index >= listed_.stretches.back().end && listed_.source != 0) continue;
    const std::optional<GapReason> why = reason_for(index);
    if (!why && index < listed_.stretches.back().end) return false;
    if (why && index < listed_.entries) reason = *why;
  }
  const auto bundle = std::make_shared<Bundle>(Bundle{first, std::vector<std::optional<Entry>>(end - first)});
  std::vector<const Entry*> by_seq(end - first);
  while (!hand_.empty() && hand_.begin()->first < end) {
    Entry entry = std::move(hand_.extract(hand_.begin()).mapped());
    const EntryHeader& header = entry.header;
    if (header.bundle_first() != first || header.bundle_end() != end) continue;
    by_seq[header.seq - first] = &bundle->entries[header.index - first].emplace(std::move(entry));
  }
  ClusterTime time = any.bundle_time - kRoomForSweeps;
  reach_ = std::max(reach_, time);
  for (uint64_t seq = std::max(first, next_seq_); seq < end; ++seq) {
    const Entry* entry = by_seq[seq - first];
    if (entry == nullptr) {
      steps_.push_back(
          {seq, seq + 1, time, bundle, nullptr, reason, time, time + any.bundle_size * any.rate.period(), any});
      continue;
    }
    const EntryHeader& header = entry->header;
    // A guessed instant does not rule out a later frame at that very instant.
    time = header.instant - (header.is_placed() ? 0ns : kRoomForSweeps);
    if (is_straggler(header)) time = header.instant + 1ns;  // after the picture that it refers to
    steps_.push_back({seq, seq + 1, time, bundle, entry});
    reach_ = std::max(reach_, time);
    has_seen_end_ |= header.kind == EntryKind::end;
  }
  seen_through_ = reach_;
  next_ = end;
  next_seq_ = std::max(next_seq_, end);
  is_used_up_ = has_seen_end_;
  return true;
}

// Whole bundles have the same seqs as indexes, and only the entry after a hole tells where the last whole one ends.
bool RunSupply::make_step_of_hole() {
  const std::optional<GapReason> reason = reason_for(next_);
  const Stretch* stretch = listed_.stretch_at(next_);
  if (!reason || stretch == nullptr) return false;
  uint64_t end = is_gone(stretch->standing) ? stretch->end : std::min(stretch->end, given_up_before_);
  const EntryHeader* after = hand_.empty() ? nullptr : &hand_.begin()->second.header;
  if (after != nullptr && after->bundle_first() <= end) {
    end = after->bundle_first();
  } else if (const Stretch* next = listed_.stretch_at(end); next != nullptr && !reason_for(end)) {
    if (next->standing == Standing::held) return false;
    after = nullptr;
  }
  const ClusterTime earliest = std::max(stretch->earliest, seen_through_);
  const ClusterTime latest = after != nullptr ? after->bundle_time : stretch->latest;
  if (end < listed_.stretches.back().end || after != nullptr || (end == limit_ && end != Stretch::kToEndOfRun)) {
    add_missing(end, *reason, earliest, latest, after);
  } else {
    // A run's last entry is usually no frame, and nobody knows of any frame beyond those that were counted.
    const uint64_t frames = end == Stretch::kToEndOfRun ? listed_.entries : end - 1;
    add_missing(frames, *reason, earliest, latest, nullptr);
    const bool may_have_been_saved = end == Stretch::kToEndOfRun && *reason == GapReason::expired;
    add_missing(Step::kToEndOfRun, may_have_been_saved ? *reason : GapReason::source_ended, earliest, latest, nullptr);
    is_used_up_ = has_seen_end_ = true;
  }
  last_hole_reason_ = *reason;
  next_ = end;
  return true;
}

void RunSupply::add_missing(uint64_t end_seq, GapReason reason, ClusterTime earliest, ClusterTime latest,
                            const EntryHeader* neighbour) {
  if (end_seq <= next_seq_) return;
  Step& step =
      steps_.emplace_back(Step{.first_seq = std::exchange(next_seq_, end_seq),
                               .end_seq = end_seq,
                               .time = (neighbour != nullptr ? latest : std::max(earliest, reach_)) - kRoomForSweeps,
                               .reason = reason,
                               .earliest = earliest,
                               .latest = latest});
  reach_ = std::max(reach_, step.time);
  if (neighbour != nullptr) step.neighbour = *neighbour;
}

}  // namespace framealign
