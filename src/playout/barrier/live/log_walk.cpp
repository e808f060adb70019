#include "playout/barrier/live/log_walk.h"

#include <algorithm>
#include <ranges>

#include "playout/output/timing.h"

namespace framealign {
namespace {

// An agent that never had the camera's name dates its frames as if the slowest encoder had buffered them.
bool is_of_orphans(const EntryHeader& entry) { return entry.age_us == UINT32_MAX; }

bool was_given(const EntryHeader& frame, const Progress& progress) {
  return frame.seq < progress.seq && frame.index < progress.broken_from;
}

// Two agents can give one exposure instants that are a whole window apart, but they nearly agree on its capture.
ClusterTime first_exposure_in_bundle(const EntryHeader& entry) {
  if (!entry.is_placed()) return entry.bundle_time;
  return entry.capture - entry.rate.period() * static_cast<int64_t>(entry.seq - entry.bundle_first());
}

}  // namespace

const InHand* LogWalk::next_entry(std::optional<Hole>& hole) const {
  hole.reset();
  if (at_ == hand_.size()) return nullptr;
  const EntryHeader& head = hand_[at_].entry.header;
  const Position start{head.run, head.bundle_first()};
  if (const EntryHeader* first = successor_of(head)) {
    const ClusterTime passed = hand_.time_before(first->position());
    hole =
        hole_at(*first, {first->run, first->bundle_first()}, first->bundle_time, std::max(first->bundle_time, passed));
    if (head.run == progress_.run) hole->superseded_from = head.bundle_first();
    return nullptr;
  }
  if (start > progress_.next()) {
    // The end of a run has the instant of its last frame.
    ClusterTime reach = head.bundle_time + (head.kind == EntryKind::end ? head.rate.period() : 0ns);
    // A new agent's guessed times can be earlier than the frames that the old run still had to come.
    if (!head.is_placed() && start == Position{first_run_of(tenure_of(head.run)), 0}) reach += kEncoderAllowance;
    if (progress_.run != 0 && progress_.run != head.run && !progress_.ended)
      reach = std::max(reach, progress_.last_time + progress_.rate.period());
    hole = hole_at(head, start, head.bundle_time, reach);
    return nullptr;
  }
  const size_t end = at_ + head.bundle_size;
  if (start == progress_.next() && head.bundle_offset == 0 && end <= hand_.size() &&
      hand_[end - 1].entry.header.position() == Position{head.run, head.bundle_end() - 1}) {
    const uint64_t seq = progress_.ended ? 0 : progress_.seq;
    for (size_t at = at_; at < end; ++at) {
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

// Another source's first keyframe, if it can be shown and this bundle reaches its exposure.
const EntryHeader* LogWalk::successor_of(const EntryHeader& head) const {
  if (tenure_of(hand_.back().entry.header.run) == tenure_of(head.run)) return nullptr;
  if (head.kind == EntryKind::end || progress_.inside_bundle()) return nullptr;
  const InHand& first = hand_[hand_.count_before({first_run_of(tenure_of(head.run) + 1), 0})];
  const EntryHeader& keyframe = first.entry.header;
  // An output that joins just after a change is too late for that keyframe, and still gets the old source's backlog.
  if (progress_.run == 0)
    return rules_.vouch_for(keyframe) &&
                   keyframe.bundle_time <= head.bundle_time + head.bundle_size * head.rate.period()
               ? &keyframe
               : nullptr;
  const bool can_be_shown = keyframe.key && keyframe.index == 0 && first.has_payload && !first.came_late &&
                            keyframe.bundle_time > std::max(progress_.last_time, rules_.sealed) &&
                            keyframe.era == head.era && rules_.vouch_for(keyframe);
  const Duration period = head.rate.period();
  const Duration to_last = (head.bundle_size - 1) * period;
  const bool overlaps = first_exposure_in_bundle(head) + to_last + period / 2 > first_exposure_in_bundle(keyframe) ||
                        head.bundle_time + to_last >= keyframe.bundle_time;
  return can_be_shown && overlaps ? &keyframe : nullptr;
}

Hole LogWalk::hole_at(const EntryHeader& head, Position resume, ClusterTime due, ClusterTime reach) const {
  const Duration doubt = latest_time_of(head) - head.instant;
  return {.resume = resume,
          .due = due,
          .reach = reach + (is_of_orphans(head) ? kEncoderAllowance : doubt),
          .rate = head.rate,
          .first_in_hand = head.bundle_first(),
          .era = head.era,
          .ends_run = head.kind == EntryKind::end,
          .of_orphans = is_of_orphans(head),
          .vouched_for = rules_.vouch_for(head),
          .doubt = doubt,
          .followed = hand_.back().entry.header.position() >= resume};
}

void LogWalk::pass(const Hole& hole, bool skips_a_run) {
  const bool same_run = hole.resume.run == progress_.run;
  // An idle camera gives up its name, so a run that goes on after a still is the first of another tenure.
  const bool skips_nothing =
      progress_.ended && hole.resume == Position{first_run_of(tenure_of(hole.resume.run)), 0} && !skips_a_run;
  const bool stays_intact = skips_nothing && progress_.broken_from == Progress::kIntact;
  progress_ = {.run = hole.resume.run,
               .bundle = hole.resume.index,
               .seq = hole.resume.index,
               .broken_from = same_run ? std::min(progress_.broken_from, progress_.bundle) : 0,
               .last_time = std::max(progress_.last_time, hole.due - 1ns),
               .rate = hole.rate};
  if (stays_intact) progress_.broken_from = Progress::kIntact;
  while (at_ < hand_.size() && hand_[at_].entry.header.position() < hole.resume) ++at_;
}

void LogWalk::step_over(const EntryHeader& header, bool is_given) {
  // After a long still, a run with no keyframe at its start goes on from the last.
  const bool is_intact = header.key || progress_.broken_from == Progress::kIntact;
  if (progress_.ended) progress_ = {.run = header.run, .last_time = progress_.last_time};
  if (is_intact) progress_.broken_from = Progress::kIntact;
  if (!is_given && header.kind != EntryKind::end) {
    progress_.broken_from = std::min(progress_.broken_from, header.index);
  }
  progress_.ended = header.kind == EntryKind::end;
  progress_.rate = header.rate;
  // A guessed instant does not rule out a later frame at that very instant.
  progress_.last_time = std::max(progress_.last_time, header.instant - (header.is_placed() ? 0ns : 1ns));
  if (++progress_.seq == header.bundle_end()) {
    progress_.bundle = progress_.seq;
    at_ += header.bundle_size;
  }
}

// B-frames that have left need the rest of their bundle, though the output may have changed era since.
bool LogWalk::admits_era(const EntryHeader& header) const {
  if (rules_.admit_era_of(header)) return true;
  if (!progress_.inside_bundle()) return false;
  if (progress_.broken_from >= header.bundle_end() && !rules_.order.reaches_back(header)) return true;
  // Otherwise only a frame that has left, and needs this one, can excuse it.
  const auto decoded_later = hand_ | std::views::drop(at_ + header.bundle_offset) |
                             std::views::take(header.bundle_size - header.bundle_offset);
  return std::ranges::any_of(decoded_later, [&](const InHand& item) {
    return item.entry.header.seq < progress_.seq && item.entry.header.index < progress_.broken_from;
  });
}

bool LogWalk::references_are_given(const EntryHeader& header) const {
  if (header.key) return true;
  for (size_t at = at_; at < at_ + header.bundle_offset; ++at) {
    if (hand_[at].entry.header.seq > header.seq && !hand_[at].has_payload) return false;
  }
  return !has_lost_a_reference(header);
}

bool LogWalk::has_lost_a_reference(const EntryHeader& header) const {
  if (header.key) return false;
  if (progress_.ended && progress_.broken_from != Progress::kIntact) return true;
  if (header.index >= progress_.broken_from) return true;
  // References that are shown later have not been judged yet.
  for (size_t at = at_; at < at_ + header.bundle_offset; ++at) {
    const EntryHeader& reference = hand_[at].entry.header;
    const bool keeps_its_place = reference.era == header.era || !rules_.order.may_be_overtaken(reference, header.era);
    const bool aligned = reference.is_placed() && keeps_its_place && admits_era(reference);
    if (reference.seq > header.seq && !aligned) return true;
  }
  return false;
}

// The frames of the current bundle that have left need those before this index.
uint64_t LogWalk::references_end() const {
  uint64_t end = 0;
  for (const InHand& item : hand_ | std::views::drop(at_)) {
    const EntryHeader& header = item.entry.header;
    if (Position{header.run, header.bundle_first()} != progress_.next()) break;
    if (was_given(header, progress_)) end = header.index;
  }
  return end;
}

// B-frames leave before their references, which a close or a gap would then keep from them.
void LogWalk::offer_pending_references(const Camera& camera, Group& group) {
  const uint64_t end = references_end();
  for (const InHand& item : hand_ | std::views::drop(at_)) {
    const EntryHeader& header = item.entry.header;
    if (header.run != progress_.run || header.index >= end) break;
    if (header.index >= progress_.decoded && item.has_payload && !was_given(header, progress_))
      group.to_decode.push_back({&camera, header, item.entry.payload});
  }
  progress_.decoded = std::max(progress_.decoded, end);
}

void LogWalk::feed_decoder(const EntryHeader& header, size_t bundle_at, const Camera& camera, Group& group) {
  uint64_t& decoded = progress_.decoded;
  for (decoded = std::max(decoded, header.key ? header.index : header.bundle_first()); decoded <= header.index;
       ++decoded) {
    const Entry& entry = hand_[bundle_at + (decoded - header.bundle_first())].entry;
    group.to_decode.push_back({&camera, entry.header, entry.payload});
  }
}

}  // namespace framealign
