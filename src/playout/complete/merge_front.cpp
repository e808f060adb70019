#include "playout/complete/merge_front.h"

#include <algorithm>

#include "base/core/limits.h"
#include "playout/output/timing.h"

namespace framealign {

void MergeFront::follow_encoder(const Patience& patience) {
  if (!runs_.lanes().empty() && runs_.lanes().front().supply.awaits_encoder()) {
    handover_ = Handover{runs_.lanes().front().place.run, runs_.lanes().front().own_reach(), patience.mark()};
  } else if (handover_ && (patience.mark() - handover_->last_open >= kEncoderAllowance ||
                           (!runs_.lanes().empty() && runs_.lanes().front().place.run > handover_->run))) {
    handover_.reset();
  }
}

// Patience runs from the frames' capture, so a replay does not wait again for an encoder that died long ago.
void MergeFront::follow_expected(const Listing& listing, const std::string& camera, ClusterTime owed_from,
                                 const Patience& patience) {
  expected_from_ = ClusterTime::max();
  for (const ExpectedFrames& frames : listing.expected) {
    const bool is_of_use = frames.to + kHalfWindow >= std::max(rules_.sealed, owed_from);
    if (frames.camera == camera && is_of_use && rules_.now - frames.from < patience.limit())
      expected_from_ = std::min(expected_from_, frames.from);
  }
}

// How far some run leaves no room for another that is unknown.
ClusterTime MergeFront::cover() const {
  ClusterTime cover{};
  for (const Lane& lane : runs_.lanes()) {
    const std::deque<Step>& steps = lane.supply.steps();
    const bool is_about_to = !steps.empty() && steps.front().entry != nullptr &&
                             steps.front().entry->header.is_placed() &&
                             steps.front().time <= rules_.sealed + Lane::kNextToOutput;
    // A standby has frames all along, but they are worth nothing before its next keyframe.
    const bool has_a_picture =
        lane.place.on_air || choice_.is_playing(lane) || (is_about_to && steps.front().entry->header.key);
    // Its time is in doubt for now, but it still supersedes any run of lower rank.
    const bool goes_on = lane.place.on_air && lane.place.first_time != ClusterTime{} &&
                         lane.era == rules_.present_era && lane.is_giving();
    if (has_a_picture && (lane.covers() || goes_on || is_about_to)) cover = std::max(cover, lane.supply.reach());
  }
  return cover;
}

ClusterTime MergeFront::watermark() const {
  ClusterTime next_run_after = rules_.unknown_runs_after;
  if (const ClusterTime from = std::min(handover_ ? handover_->reach : ClusterTime::max(), expected_from_);
      from != ClusterTime::max()) {
    ClusterTime reach = std::max({from, choice_.covered_through(), rules_.floor});
    for (const Lane& lane : runs_.lanes()) {
      // A run with no frame yet may begin with those that are expected, however old they are.
      if (lane.supply.listed().entries == 0 && from == expected_from_) continue;
      reach = std::max(reach, lane.supply.awaits_encoder() ? lane.reach() : lane.supply.reach());
    }
    next_run_after = std::min(next_run_after, reach);
  }
  ClusterTime watermark = std::max(next_run_after, cover());
  ClusterTime covered{};
  for (const Lane& lane : runs_.lanes()) {
    // A run with no frame yet is not expected to overlap another.
    const bool is_empty = lane.supply.awaits_encoder() && lane.supply.listed().entries == 0;
    watermark = std::min(watermark, std::max(lane.reach(), is_empty ? cover() : covered));
    if (choice_.is_inside_bundle(lane) ||
        (choice_.is_playing(lane) && lane.is_of_another_machine_than(runs_.lanes().front().place.machine)))
      watermark = std::min(watermark, lane.reach());
    // Its first frame may be of the same exposure as the other source's next.
    const Stretch* obstacle = lane.supply.obstacle();
    if (lane.place.seq == 0 && lane.supply.steps().empty() && obstacle != nullptr &&
        obstacle->standing == Standing::held && lane.is_of_another_machine_than(choice_.given_by()))
      watermark = std::min(watermark, std::max(lane.reach() - Lane::kNextToOutput, covered));
    if (lane.covers()) covered = std::max(covered, lane.supply.reach());
  }
  return watermark;
}

}  // namespace framealign
