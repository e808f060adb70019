#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/wire/entry.h"
#include "base/wire/reports.h"

namespace framealign {

// Owned by the output, and valid for as long as it lives.
struct Camera {
  std::string name;
  uint32_t number = 0;  // dense, in the order of first subscription
};

struct Frame {
  const Camera* camera = nullptr;
  EntryHeader header;
  Bytes payload;
};

// It missed its group, and is given only so that the frames after it can be decoded.
struct LateReference : Frame {
  GapReason reason = GapReason::late;  // that its gap would have had
};

// These frames will not be released at this output.
struct Gap {
  static constexpr uint64_t kToEndOfRun = UINT64_MAX;
  // In the last group of an output that cannot hear the cluster: any runs after those that it has released or named.
  // With the reason `lost`, in any group: any runs so far that it neither releases nor names.
  static constexpr RunId kLaterRuns = 0;
  const Camera* camera = nullptr;
  RunId run = 0;
  uint64_t first_seq = 0;
  uint64_t last_seq = 0;
  GapReason reason = GapReason::late;
  bool is_assumed = false;  // nothing is wrong but that the frame's time is only assumed, so decoders still get it
};

// All that an output is told about one instant. One with no frames is a heartbeat.
struct Group {
  uint64_t number = 0;  // counts on across a restart from a cursor
  ClusterTime instant{};
  ClusterTime due{};  // instant + delay; for a complete output, when it was sealed
  uint32_t era = 0;
  std::vector<Frame> frames;  // at most one for each camera
  std::vector<Gap> gaps;      // about frames at or before this instant; they precede `frames` in each camera's order
  std::vector<const Camera*> late;     // the group left without these
  std::vector<const Camera*> blind;    // no store of these can be heard, so nobody knows whether they are late
  std::vector<const Camera*> added;    // the first group with these
  std::vector<const Camera*> dropped;  // the first group without these; their gaps may still follow

  // With OutputOptions::decode_order: what to feed the decoders now, in order. It holds the references of `frames`
  // ahead of their own groups. With `instant_picture`, it also holds the frames back to the last keyframe before a
  // camera was added. Those have instants before the `added` group's, and are for decoding only.
  // Without the option, it has only the references that a gap or the close would keep from earlier B-frames.
  std::vector<Frame> to_decode;
  // With OutputOptions::keep_unaligned: the frames that `gaps` names and that exist, in each camera's capture order.
  std::vector<Frame> unaligned;
  // With OutputOptions::late_reach: frames from before this instant that are in no group and no gap, in each camera's
  // capture order. `to_decode` has them, now or already. Their pictures are not aligned with this group's.
  std::vector<LateReference> late_references;

  // Empties it, and keeps its memory.
  void begin(uint64_t its_number, ClusterTime its_instant, ClusterTime its_due, uint32_t its_era) {
    std::tie(number, instant, due, era) = std::tie(its_number, its_instant, its_due, its_era);
    for (auto* each : {&frames, &to_decode, &unaligned}) each->clear();
    for (auto* cameras : {&late, &blind, &added, &dropped}) cameras->clear();
    gaps.clear();
    late_references.clear();
  }

  // The seqs of a gap's frames that are in `unaligned`, in order.
  std::vector<uint64_t> kept_of(const Gap& gap) const {
    std::vector<uint64_t> seqs;
    for (const Frame& frame : unaligned) {
      const uint64_t seq = frame.header.seq;
      if (frame.camera == gap.camera && frame.header.run == gap.run && gap.first_seq <= seq && seq <= gap.last_seq)
        seqs.push_back(seq);
    }
    return seqs;
  }
};

}  // namespace framealign
