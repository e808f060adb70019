#include "playout/barrier/live/frame_account.h"

#include <algorithm>

namespace framealign {

void FrameAccount::count(RunId run, uint64_t first, uint64_t last) {
  invariant(Position{run, first} > last_);
  last_ = {run, last};
}

void FrameAccount::release(Group& group, const Entry& frame) {
  const EntryHeader& header = frame.header;
  invariant(group.frames.empty() || group.frames.back().camera != &camera_);
  count(header.run, header.seq, header.seq);
  group.era = header.era;
  group.frames.push_back({&camera_, header, frame.payload});
}

void FrameAccount::give_beside_group(Group& group, const EntryHeader& frame) {
  count(frame.run, frame.seq, frame.seq);
  group.gaps.push_back({&camera_, frame.run, frame.seq, frame.seq, GapReason::unsynced, true});
}

void FrameAccount::give_late(Group& group, const Entry& frame, GapReason reason) {
  count(frame.header.run, frame.header.seq, frame.header.seq);
  group.late_references.push_back({{&camera_, frame.header, frame.payload}, reason});
}

void FrameAccount::add_gap(Group& group, RunId run, uint64_t first, uint64_t last, GapReason reason) {
  if (run == state_.wound_back_from.run) first = std::max(first, state_.wound_back_from.index);
  if (first > last) return;
  if (run != Gap::kLaterRuns) count(run, first, last);
  if (!group.gaps.empty()) {
    Gap& previous = group.gaps.back();
    if (previous.camera == &camera_ && run != Gap::kLaterRuns && previous.run == run && previous.reason == reason &&
        !previous.is_assumed && first > 0 && previous.last_seq == first - 1) {
      previous.last_seq = last;
      return;
    }
  }
  group.gaps.push_back({&camera_, run, first, last, reason});
}

}  // namespace framealign
