#include "apps/multiview/reel_filler.h"

#include <ranges>

namespace framealign::multiview {
namespace {

constexpr Duration kHeartbeatInterval = 100ms;
constexpr int kMostHeartbeats = 100;  // between two frames; the time can jump by days

GapReason reason_for(Standing standing) {
  switch (standing) {
    case Standing::pending:
      return GapReason::late;
    case Standing::unavailable:
      return GapReason::unavailable;
    case Standing::dropped:
      return GapReason::agent_overflow;
    default:
      return standing == Standing::expired ? GapReason::expired : GapReason::lost;
  }
}

}  // namespace

std::vector<Group> ReelFiller::take_groups() {
  std::vector<Group> groups;
  if (!tape_->covers(through_) || (has_begun_ && tape_->through() == through_)) return groups;
  if (const Entry* first = std::exchange(has_begun_, true) ? nullptr : tape_->frame_at(through_)) {
    Group& lead_in = groups.emplace_back(group_of(*first, through_));
    if (!lead_in.frames.empty()) add_earlier_of_bundle(first->header, lead_in);
    if (first->header.instant < through_) lead_in.frames.clear();
    // A camera may have died long before, and its last frame's trouble is then over.
    if (first->header.instant < through_ - 2 * first->header.rate.period()) lead_in.gaps.clear();
  }
  for (const Entry* frame = tape_->frame_after(through_); frame != nullptr && tape_->covers(frame->header.instant);
       frame = tape_->frame_after(through_)) {
    if (const ClusterTime due = frame->header.instant - 2 * frame->header.rate.period(); due > through_)
      pass_time(due, groups);
    groups.push_back(group_of(*frame, through_ = frame->header.instant));
  }
  pass_time(tape_->through(), groups);
  tape_->forget_before(through_, 1);
  return groups;
}

void ReelFiller::pass_time(ClusterTime until, std::vector<Group>& groups) {
  const Duration step = std::max(kHeartbeatInterval, (until - through_) / kMostHeartbeats);
  while (through_ < until) {
    Group& group = groups.emplace_back(Group{.instant = through_ = std::min(through_ + step, until)});
    if (const Tape::Hole* hole = tape_->hole_within(through_, through_))
      group.gaps.push_back({&camera_, hole->entries.run, 0, 0, reason_for(hole->standing)});
  }
}

Group ReelFiller::group_of(const Entry& frame, ClusterTime instant) {
  Group group{.instant = instant};
  const EntryHeader& header = frame.header;
  if (header.is_placed() && add_with_references(frame, group)) {
    group.frames.push_back({&camera_, header, frame.payload});
  } else {
    const GapReason reason = header.is_placed() ? GapReason::awaiting_keyframe : GapReason::unsynced;
    group.gaps.push_back({&camera_, header.run, header.seq, header.seq, reason});
  }
  return group;
}

// A page steps back as far as its first keyframe. If a keyframe comes next, no later frame would bring these.
void ReelFiller::add_earlier_of_bundle(const EntryHeader& first, Group& group) {
  for (Position each = first.position(); each.index < first.bundle_end(); ++each.index) {
    const Entry* frame = tape_->find(each);
    if (frame != nullptr && frame->header.instant < first.instant) add_with_references(*frame, group);
  }
}

bool ReelFiller::add_with_references(const Entry& frame, Group& group) {
  if (frame.header.run == decoded_.run && frame.header.index <= decoded_.index) return true;
  std::vector<const Entry*> needed;
  for (const Entry* each = &frame; each == nullptr || each->header.position() != decoded_;
       each = tape_->decoded_before(*each)) {
    if (each == nullptr || !each->header.is_placed()) return false;
    needed.push_back(each);
    if (each->header.key && each->header.instant <= frame.header.instant) {
      start_ = each->header;
      break;
    }
  }
  for (const Entry* each : needed | std::views::reverse) {
    // In an open GOP, the pictures before the keyframe need ones that the decoder has not had.
    if (each->header.instant >= start_.instant) group.to_decode.push_back({&camera_, each->header, each->payload});
  }
  decoded_ = frame.header.position();
  return true;
}

}  // namespace framealign::multiview
