#include "playout/output/true_order.h"

#include <algorithm>
#include <utility>

#include "base/core/limits.h"
#include "playout/output/timing.h"
#include "time/clock/jump_mark.h"

namespace framealign {
namespace {

constexpr Duration kLongestBundle = 500ms;

// Until then a recorder has nothing that was captured after the jump, and the measurement may be on its way.
constexpr bool awaits_measurement(const Skip& skip, ClusterTime present) {
  if (present < skip.to) present += most_of(skip);  // its clock has yet to hear of the jump
  return !skip.measured && present < takes_over_at(skip) + kRecorderTrail - 2 * kHalfWindow;
}

constexpr bool precedes(const Skip& skip, ClusterTime time) {
  return time + most_of(skip) < takes_over_at(skip) + kHalfWindow;
}

// A machine that missed the jump cannot know where the others put an exposure whose window reaches across it.
bool precedes(const Skip& skip, const EntryHeader& frame) {
  const bool may_be_alone = skip.measured && knew_of_no_jump(frame);
  return precedes(skip, frame.capture + (may_be_alone ? 2 * kHalfWindow + frame.bound_us * 1us : 0ns));
}

// As `without_overlaps` leaves it.
constexpr bool is_counted_in_a_later_one(const Skip& skip) { return skip.measured && skip.length == 0ns; }

// The frames of one exposure change era together, by their instant in the later era.
constexpr bool follows(const Skip& skip, const EntryHeader& frame) {
  const Duration overlap = std::max(-most_of(skip), 0ns);  // it began below a time that nobody had heard of
  return frame.instant + kInstantGrain >= takes_over_at(skip) + overlap;
}

// The new era began below the former one's time, so both have such instants.
constexpr bool is_in_overlap(const Skip& skip, const EntryHeader& frame) {
  return frame.era >= skip.era && frame.instant + kInstantGrain >= takes_over_at(skip) && !follows(skip, frame);
}

}  // namespace

bool TrueOrder::learn(std::span<const Skip> published) { return merge_skips(published_, published) && combine(); }

bool TrueOrder::learn_fresh_starts(const View& view) {
  const std::vector<ClusterTime> starts = std::exchange(fresh_starts_, fresh_starts(view));
  const std::vector<FirstEra> eras = std::exchange(first_eras_, first_eras(view));
  return starts != fresh_starts_ || eras != first_eras_;
}

// Frames have been judged by whichever measurement came first, so that one stands. Ours may also span two jumps.
bool TrueOrder::note_measured(const Skip& skip) {
  const auto covers_it = [&](const Skip& known) {
    return known.measured && (known.era == skip.era || (known.era < skip.era && known.to > skip.to - skip.length));
  };
  return std::ranges::none_of(published_, covers_it) && merge_skips(measured_, {&skip, 1}) && combine();
}

bool TrueOrder::combine() {
  std::vector<Skip> all = published_;
  for (const Skip& own : measured_) {
    const auto same = std::ranges::find(all, own.era, &Skip::era);
    if (same == all.end()) {
      merge_skips(all, {&own, 1});
    } else if (!is_stand_in(*same) && std::chrono::abs(own.to - same->to) < kJumpNotice) {
      // The published one may have come to stand for brief eras before it too.
      const bool was_stretched = same->longest > same->length && (same->measured || all.size() == kMaxSkips);
      const Duration longest = was_stretched && same + 1 != all.end() ? std::max(same->longest, own.length) : 0ns;
      separate(all, own);
      *same = own;
      same->longest = longest;
    }
  }
  if (all.size() == kMaxSkips) known_from_era_ = std::max(known_from_era_, all.front().era);
  const std::vector<Skip> before = std::exchange(skips_, without_overlaps(std::move(all)));
  return skips_ != before;
}

bool TrueOrder::note_present(uint32_t era, ClusterTime now) {
  if (era > after_release_.era) after_release_ = {era, now};
  const ClusterTime before = std::exchange(present_, std::max(present_, now));
  return before == ClusterTime{} || std::ranges::any_of(skips_, [&](const Skip& skip) {
           return awaits_measurement(skip, before) != awaits_measurement(skip, present_);
         });
}

void TrueOrder::note_released(uint32_t era, ClusterTime instant) {
  released_era_ = era;
  released_ = instant;
  after_release_ = {};
}

bool TrueOrder::end_eras_before(uint32_t era, ClusterTime instant) {
  constexpr Duration kLeastNews = 1ms;
  if (era == coming_.era && std::chrono::abs(instant - coming_.time) < kLeastNews) return false;
  coming_ = {era, instant};
  return true;
}

bool TrueOrder::admits(const EntryHeader& frame) const {
  if (frame.era < coming_.era && frame.instant > coming_.time) return false;
  if (frame.era == entered_.era && frame.instant < entered_.time) return false;
  if (released_era_ != 0 && frame.era != released_era_ && frame.era < known_from_era_) return false;
  if (is_unlisted(frame.era) || is_of_a_forgotten_time(frame)) return false;
  return std::ranges::all_of(skips_, [&](const Skip& skip) {
    if (is_of_another_history(skip, frame.instant)) return frame.era != skip.era;
    return frame.era < skip.era ? is_before(skip, frame) : is_after(skip, frame);
  });
}

// A machine that was cut off while every node lost its disk goes on with a time that nothing ties to the new one.
bool TrueOrder::is_of_a_forgotten_time(const EntryHeader& frame) const {
  return std::ranges::any_of(first_eras_, [&](const FirstEra& first) {
    if (frame.era == first.era || frame.era == 0 || frame.instant < first.from || frame.instant >= first.until)
      return false;
    const bool may_be_a_branch = frame.era > first.era && !is_begun_afresh(frame.era) && !is_first_era(frame.era);
    return !may_be_a_branch && std::ranges::find(first.successors, frame.era) == first.successors.end();
  });
}

// Across a fresh start, eras' numbers say nothing of their order. An old disk can bring both sides together.
bool TrueOrder::is_of_another_history(const Skip& skip, ClusterTime time) const {
  return std::ranges::any_of(fresh_starts_, [&](ClusterTime start) { return (skip.to < start) != (time < start); });
}

bool TrueOrder::reaches_back(const EntryHeader& frame) const {
  return std::ranges::any_of(skips_, [&](const Skip& skip) { return skip.era <= frame.era && !follows(skip, frame); });
}

bool TrueOrder::is_overtaken_in(const Skip& skip, const EntryHeader& frame) const {
  const bool is_still_ahead =
      skip.measured && released_era_ == skip.era && frame.capture + most_of(skip) + kHalfWindow >= released_;
  return most_of(skip) < 0ns && released_era_ >= skip.era && !is_still_ahead;
}

bool TrueOrder::is_overtaken(const EntryHeader& frame) const {
  return std::ranges::any_of(skips_, [&](const Skip& skip) {
    return frame.era < skip.era && is_overtaken_in(skip, frame) && !is_of_another_history(skip, frame.instant);
  });
}

bool TrueOrder::overlaps_former_era(const EntryHeader& frame) const {
  return std::ranges::any_of(skips_, [&](const Skip& skip) { return is_in_overlap(skip, frame); });
}

bool TrueOrder::needs_measurement_from(uint32_t era) const {
  return std::ranges::any_of(skips_,
                             [&](const Skip& skip) { return skip.era > era && !skip.measured && skip.to < released_; });
}

// A skip that is not measured may turn out to be part of a longer one, which lets the earlier era go on.
bool TrueOrder::may_be_overtaken(const EntryHeader& frame, uint32_t earlier_era) const {
  const auto is_unsure = [&](const Skip& skip) {
    return skip.era > earlier_era && skip.era <= frame.era && !skip.measured;
  };
  return reaches_back(frame) || (!is_live() && std::ranges::any_of(skips_, is_unsure));
}

// Only a recorder can tell, since it waits for the view of any era that it meets.
bool TrueOrder::is_unlisted(uint32_t era) const {
  if (is_live() || !is_begun_afresh(era) || era == released_era_ || era < known_from_era_) return false;
  return std::ranges::find(skips_, era, &Skip::era) == skips_.end();
}

bool TrueOrder::precedes_jumps(uint32_t era, ClusterTime time, uint32_t jumped_era) const {
  if (era < jumped_era && (skips_.empty() || skips_.back().era < jumped_era)) return false;
  return std::ranges::all_of(skips_, [&](const Skip& skip) {
    return skip.era <= era || precedes(skip, time) || is_of_another_history(skip, time);
  });
}

ClusterTime TrueOrder::true_place_of(ClusterTime instant) const {
  for (const Skip& skip : skips_) {
    const bool was_crossed = skip.measured || (released_era_ != 0 && released_era_ < skip.era);
    if (was_crossed && instant + most_of(skip) > takes_over_at(skip)) instant = std::max(instant, takes_over_at(skip));
  }
  return instant;
}

SkippedTime TrueOrder::skipped_between(ClusterTime from, ClusterTime until) const {
  return skipped_by(skips_, [&](const Skip& skip) { return from < skip.to && skip.to <= until; });
}

bool TrueOrder::is_before(const Skip& skip, const EntryHeader& frame) const {
  if (is_overtaken_in(skip, frame)) return false;
  return (is_live() ? !skip.measured : awaits_measurement(skip, present_)) || precedes(skip, frame);
}

bool TrueOrder::is_after(const Skip& skip, const EntryHeader& frame) const {
  if (follows(skip, frame)) {
    // A recorder that hears of a jump late has released frames from after it.
    const bool may_have_overrun = released_era_ != 0 && released_era_ < skip.era && !is_stand_in(skip);
    const bool is_captured_since = after_release_.era >= skip.era && frame.instant >= after_release_.time;
    return !may_have_overrun || is_captured_since ||
           frame.instant + kInstantGrain + 2 * kHalfWindow >= released_ + most_of(skip);
  }
  // The overlap is the former era's for as long as that has frames to fill it.
  if (!is_live() && is_in_overlap(skip, frame) && released_era_ != 0)
    return released_era_ >= skip.era || frame.instant > released_ + kLongestBundle;
  // Until a recorder has released something, nothing shows that the frame is from after its start.
  if (skip.measured && (is_live() || released_era_ == 0)) return false;
  // Nothing says how far back it reaches, unless its era includes the jump that was measured together with this one.
  const auto is_between = [&](const Skip& later) { return later.era > skip.era && later.era <= frame.era; };
  if (is_counted_in_a_later_one(skip) && std::ranges::none_of(skips_, is_between)) return false;
  // The new era may reach back, as an agent that has lost the old time does, but not past what has been released.
  if (released_era_ == 0) return true;
  ClusterTime earliest = frame.instant;
  for (const Skip& between : skips_) {
    if (between.era > released_era_ && between.era <= frame.era)
      earliest = std::max(earliest - most_of(between), ClusterTime{});
  }
  return earliest >= released_ || (released_era_ >= skip.era && !skip.measured);
}

}  // namespace framealign
